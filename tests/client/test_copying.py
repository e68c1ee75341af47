"""Large plain arrays: copies on several threads, and own blocks that skip the agent."""

import numpy as np
import pytest

from tests.client.ranks import Job, run_checked
from tests.client.scripted import ScriptedAgent
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import ipc
from timeweave.client.buffers import copying
from timeweave.client.collectives import programs
from timeweave.remote.statedir import StateDir


@pytest.fixture(autouse=True)
def everything_is_large(monkeypatch):
    monkeypatch.setattr(copying, "SHARE_BYTES", 8)
    monkeypatch.setattr(programs, "OWN_BLOCK_BYTES", 1)


@pytest.fixture
def agent(tmp_path):
    scripted = ScriptedAgent(StateDir.create(tmp_path, ["127.0.0.1:1"]))
    yield scripted
    scripted.socket.close()
    scripted.group.close()


@pytest.fixture
def stalled_helpers(monkeypatch):
    """The shares that were handed to helpers, which have yet to come to them."""
    shares = copying.SimpleQueue()
    monkeypatch.setattr(copying, "_helpers", lambda: shares)
    return shares


@pytest.mark.parametrize("view", [np.s_[...], np.s_[::-1], np.s_[:, ::2], np.s_[:1], np.s_[:0]])
def test_any_strides_are_copied_whole(view):
    source, target = np.arange(7 * 30).reshape(7, 30), np.zeros((7, 30), int)
    expected = target.copy()
    expected[view] = source[view]
    copying.Copy([(target[view], source[view])], threads=4).finish()
    assert np.array_equal(target, expected)


@pytest.mark.cluster
@pytest.mark.parametrize("per_host", [False, True])
def test_own_blocks_of_any_size_land_between_the_others(bed, per_host):
    rng = np.random.default_rng(0)
    with Job(bed, [3, 1, 2], per_host).groups() as groups:
        run_checked(groups, "all-to-all", 0, block=1009)
        for step in range(1, 9):
            matrix = rng.integers(0, 3, (6, 6)) * rng.integers(1, 5000, (6, 6))
            run_checked(groups, "all-to-all", step, matrix=matrix)


def test_a_held_result_has_its_own_block_though_no_helper_came(agent, stalled_helpers):
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    pending = agent.group.start.all_to_all(out, data)
    assert agent.hold().buffers[0].skips_own_block
    agent.send(ipc.Failed("cut off", certain=False))
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    assert out.tolist() == [1] * 4 + [7] * 4


def test_a_late_helper_leaves_a_failed_calls_output_poisoned(agent, stalled_helpers):
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    pending = agent.group.start.all_to_all(out, data)
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(CollectiveError):
        pending.wait()
    stalled_helpers.get_nowait().finish()
    assert out.tolist() == [255] * 8
