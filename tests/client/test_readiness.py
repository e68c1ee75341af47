"""How `connect()` waits for its agent to prepare a submitted job."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from tests.client.scripted import ScriptedAgent
from timeweave import CollectiveError, Group
from timeweave.agent import ipc
from timeweave.client.buffers import memory
from timeweave.client.session import channel
from timeweave.remote.statedir import StateDir

CALL_BYTES = 4 << 20


@pytest.fixture
def asked(tmp_path, monkeypatch):
    """An agent that has been asked to get ready, and the wait for its answer."""
    monkeypatch.setattr(memory, "_expected_bytes", 0)
    monkeypatch.setattr(channel, "READY_S", 60)
    agent = ScriptedAgent(StateDir.create(tmp_path, ["127.0.0.1:1"]))
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(agent.group._channel.get_ready)
        assert agent.receive() == ipc.GetReady()
        yield agent, waiting
        agent.socket.close()
    agent.group.close()


def test_it_waits_for_the_answer_and_then_only_the_jobs_buffers_get_memory_at_once(asked):
    agent, waiting = asked
    assert wait([waiting], 0.05).not_done
    agent.send(ipc.Ready(CALL_BYTES))
    waiting.result(10)
    arrays = [Group.empty(CALL_BYTES, np.uint8) for _ in range(4)]
    files = [memory.locate(array).file for array in arrays]
    assert [os.fstat(file.descriptor).st_blocks > 0 for file in files] == [True] * 3 + [False]
    assert not any(array.any() for array in arrays)


def test_a_failure_ends_the_wait_and_is_raised_by_the_first_call(asked):
    agent, waiting = asked
    agent.send(ipc.Failed("host b is dead"))
    waiting.result(10)
    with pytest.raises(CollectiveError, match="host b is dead"):
        agent.group.barrier()
