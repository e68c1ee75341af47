"""Calls that share a buffer, in any of a process's groups; and the programs that calls share."""

import contextlib
import enum
import gc
import threading
import weakref

import numpy as np
import pytest

from tests.client.ranks import Job, succeed
from tests.client.scripted import ScriptedAgent
from tests.waiting import eventually
from timeweave import CollectiveError
from timeweave.agent import ipc
from timeweave.remote.statedir import StateDir


@pytest.fixture
def agents(tmp_path):
    """Of two groups that `connect()` made in one process."""
    state = StateDir.create(tmp_path, ["127.0.0.1:1"])
    both = ScriptedAgent(state), ScriptedAgent(state, name="other")
    yield both
    for agent in both:
        agent.socket.close()
        agent.group.close()


def catch(pending):
    with contextlib.suppress(CollectiveError):
        pending.wait()


def on_another_thread(pending):
    (thread := threading.Thread(target=catch, args=[pending])).start()
    thread.join()


LOOKS = {
    "nobody": lambda pending: None,
    "reading": lambda pending: pending.error,
    "a late callback that reads": lambda pending: pending.add_done_callback(lambda p: p.error),
    "a late callback that waits": lambda pending: pending.add_done_callback(catch),
    "another thread": on_another_thread,
}


@pytest.mark.parametrize("look", LOOKS)
def test_a_later_call_fails_whoever_has_looked_at_the_earlier_ones_error(agents, look):
    first, second = agents
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    pending = first.group.start.all_to_all(out, data)
    pending.add_done_callback(catch)
    first.send(ipc.Failed("host b is dead"))
    pending.join()
    LOOKS[look](pending)
    with pytest.raises(CollectiveError, match="earlier call on the same buffer failed"):
        second.group.start.all_to_all(np.zeros(8, np.uint8), out)


def test_a_later_call_may_overwrite_a_failed_calls_buffer_once_that_has_raised(agents):
    first, second = agents
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    pending = first.group.start.all_to_all(out, data)
    first.send(ipc.Failed("host b is dead"))
    catch(pending)
    later = second.group.start.all_to_all(out, data)
    second.commit(7)
    later.wait()
    assert out.tolist() == [7] * 8


def test_until_then_it_is_told_to_wait_for_that_call(agents):
    """Else a program that repeats the failed call would overwrite the later one's result."""
    first, second = agents
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    pending = first.group.start.all_to_all(out, data)
    first.send(ipc.Failed("host b is dead"))
    pending.join()
    with pytest.raises(
        CollectiveError, match=r"keeps it until its wait\(\) raises.*host b is dead"
    ):
        second.group.start.all_to_all(out, data)


def test_closing_a_group_does_not_hide_its_failed_call(agents, monkeypatch):
    first, second = agents
    monkeypatch.setattr("timeweave.client.group._open_groups", {first.group, second.group})
    first.group.start.all_to_all(out := np.zeros(8, np.uint8), np.ones(8, np.uint8))
    first.send(ipc.Failed("host b is dead"))
    first.group.close()
    with pytest.raises(CollectiveError, match="earlier call on the same buffer failed"):
        second.group.start.all_to_all(np.zeros(8, np.uint8), out)


def test_such_a_call_keeps_no_scratch_memory(agents, monkeypatch):
    first, second = agents
    monkeypatch.setattr("timeweave.client.group._open_groups", {first.group, second.group})
    first.group.start.all_to_all(out := np.zeros(1 << 20, np.uint8), np.ones(1 << 20, np.uint8))
    (call,) = first.group._channel.ledger.open
    scratch, call = weakref.ref(call.operation.program.scratch[0].segment), None
    first.send(ipc.Failed("host b is dead"))
    first.group.close()
    eventually(lambda: gc.collect() >= 0 and scratch() is None, timeout_s=3)
    with pytest.raises(CollectiveError, match="earlier call on the same buffer failed"):
        second.group.start.all_to_all(np.zeros_like(out), out)


def test_only_a_later_connection_may_reuse_a_failed_calls_buffer(agents, tmp_path):
    first, second = agents
    out, data = np.zeros(8, np.uint8), np.ones(8, np.uint8)
    first.group.start.all_to_all(out, data)
    first.group.abort()
    with contextlib.closing((later := ScriptedAgent(StateDir(tmp_path), name="later")).group):
        pending = later.group.start.all_to_all(out, data)
        later.commit()
        pending.wait()
        later.socket.close()
    with pytest.raises(CollectiveError, match="earlier call on the same buffer failed"):
        second.group.start.all_to_all(np.zeros(8, np.uint8), out)


def test_a_call_on_the_buffer_of_another_connections_open_call_is_refused(agents):
    first, second = agents
    middle, out = np.zeros((2, 8), np.uint8)
    pending = first.group.start.all_to_all(middle, np.ones(8, np.uint8))
    with pytest.raises(ValueError, match="another group's call is still using its buffer"):
        second.group.start.all_to_all(out, middle)
    first.commit(7)
    assert pending.wait() and (middle.tolist(), out.tolist()) == ([7] * 8, [255] * 8)


@pytest.mark.cluster
def test_ops_from_an_enumeration_are_told_apart(bed):
    ops = enum.Enum("Op", {"SUM": "sum", "MAX": "max", "MIN": "min"}, type=str)

    def work(group):
        out, data, found = np.zeros(2), np.full(2, group.rank + 1.0), []
        for op in ops.SUM, ops.SUM, ops.SUM, ops.MAX, ops.MIN:
            group.all_reduce(out, data, op.value if group.rank else op)
            found.append(out[0])
        return found

    with Job(bed, [1, 1]).groups() as groups:
        assert succeed(work, groups) == [[3, 3, 3, 2, 1]] * 2


@pytest.mark.parametrize("data", [np.float64(3), [1.0, 2.0], None])
def test_a_call_that_is_refused_for_its_data_marks_its_output(agents, data):
    with pytest.raises(CollectiveError, match="data must be a numpy array"):
        agents[0].group.all_reduce(out := np.ones(2), data)
    assert np.isnan(out).all()


@pytest.mark.parametrize("wrap", [np.ma.masked_array, memoryview, lambda out: [out, out]])
def test_refused_data_that_shares_the_output_is_not_destroyed(agents, wrap):
    with pytest.raises(CollectiveError, match="data"):
        agents[0].group.all_reduce(out := np.ones(2), wrap(out))
    assert out.tolist() == [1, 1]
