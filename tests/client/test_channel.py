"""How a call ends, for each last thing that its agent can do."""

import errno
import gc
import os
import socket
import subprocess
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import timeweave
from tests.client.scripted import ScriptedAgent
from tests.waiting import eventually
from timeweave import CollectiveError, Group, InputError, OutcomeUnknown
from timeweave.agent import ipc
from timeweave.client import channel
from timeweave.client.agent_socket import AgentSocket
from timeweave.client.environment import identify
from timeweave.client.memory import locate
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import Answer, Progress
from timeweave.remote.statedir import StateDir

ALLOCATORS = pytest.mark.parametrize("empty", [np.empty, Group.empty], ids=["plain", "shared"])


@pytest.fixture
def state(tmp_path):
    return StateDir.create(tmp_path, ["127.0.0.1:1"])


@pytest.fixture
def agent(state):
    scripted = ScriptedAgent(state)
    yield scripted
    scripted.socket.close()
    scripted.group.close()


def buffers(empty=np.empty):
    out, data = empty(8, np.uint8), empty(8, np.uint8)
    out[:], data[:] = 0, 1
    return out, data


def reform(agent, state, settled_step):
    """Reform against a controller that settles the old generation at this step."""
    successor, asked = ScriptedAgent(state, name="next"), []

    def join(request):
        asked.append(request)
        members = (Member("a", 1, (0,)),)
        answer = Answer(Membership("job", "g", 1, members, settled_step), settled_step)
        return successor.group._channel._agent, answer

    agent.group._joiner.join = join
    successor.socket.close()
    successor.group._channel._thread.join()  # only one thread may read the socket that it lends
    return agent.group.reform(), asked[0].progress


@ALLOCATORS
def test_a_call_returns_only_once_it_commits(agent, empty):
    out, data = buffers(empty)
    pending = agent.group.start.all_to_all(out, data)
    agent.hold()
    time.sleep(0.05)
    assert not pending.done()
    agent.send(ipc.Committed(0))
    assert (pending.wait().version, out.tolist()) == ("v0", [7] * 8)


def test_shared_buffers_are_not_copied_and_are_unshared_when_dropped(agent):
    out, data = buffers(Group.empty)
    pending = agent.group.start.all_to_all(out[2:], data[:6])
    call = agent.hold()
    data[0] = 42
    assert agent.view(call.buffers[0].data)[0] == 42
    agent.send(ipc.Committed(0))
    pending.wait()
    assert out.tolist() == [0, 0] + [7] * 6
    file = weakref.ref(locate(out).file)
    del out, data, pending
    eventually(lambda: (gc.collect(), file())[1] is None)  # the group's thread lets go a bit later
    agent.group.start.barrier()
    agent.send(ipc.Failed("enough"))
    agent.group.close()
    agent.receive()
    with pytest.raises(Exception, match="truncated"):  # the end of the connection
        agent.receive()
    assert call.buffers[0].out.segment not in agent.segments


@ALLOCATORS
@pytest.mark.parametrize("held", [False, True])
def test_a_certain_failure_poisons_the_output_and_breaks_the_group(agent, empty, held):
    out, data = buffers(empty)
    pending = agent.group.start.all_to_all(out, data)
    agent.hold() if held else agent.receive()
    agent.send(ipc.Failed("host b is dead"))
    with pytest.raises(CollectiveError, match="host b is dead") as raised:
        pending.wait()
    assert not isinstance(raised.value, OutcomeUnknown)
    assert (out.tolist(), data.tolist()) == ([255] * 8, [1] * 8)
    with pytest.raises(CollectiveError, match=r"until reform\(\)"):
        agent.group.barrier()


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize("counts", [False, True])
def test_a_held_result_with_no_verdict_is_settled_by_reform(agent, state, dies, counts):
    out, data = buffers()
    first = agent.group.start.all_to_all(out, data)
    second = agent.group.start.barrier()  # unread, so that a dying agent resets the connection
    agent.hold()
    agent.socket.close() if dies else agent.send(ipc.Failed("cut off", certain=False))
    with pytest.raises(OutcomeUnknown):
        first.wait()
    second.join()
    assert type(second.error) is CollectiveError
    with pytest.raises(CollectiveError):
        agent.group.all_to_all(out, data)
    reformed, progress = reform(agent, state, 0 if counts else -1)
    assert progress == Progress(committed=-1, held=0, failed=False)
    assert (reformed.counted, out.tolist(), agent.group.size) == (counts, [7] * 8, 1)


@ALLOCATORS
@pytest.mark.parametrize("counts", [False, True])
def test_an_input_is_overwritten_only_by_a_result_that_counts(agent, state, empty, counts):
    _, data = buffers(empty)
    pending = agent.group.start.all_reduce(data, data)
    assert agent.hold().collective == "reduce-scatter"
    agent.send(ipc.Committed(0))
    assert agent.hold().collective == "all-gather"
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    assert data.tolist() == [1] * 8
    assert reform(agent, state, 1 if counts else 0)[0].counted == counts
    assert data.tolist() == [7 if counts else 1] * 8


def test_a_commit_that_is_seen_does_not_return_but_is_told_to_reform(agent, state):
    pending = agent.group.start.all_to_all(*buffers())
    agent.send(ipc.Decided(agent.hold().step))
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    assert reform(agent, state, 0)[1] == Progress(committed=0, held=0)


def test_a_client_that_fails_inside_still_tells_reform_of_a_commit(agent, state, monkeypatch):
    sent = threading.Event()

    def deliver(_):
        sent.wait(60)
        raise MemoryError

    monkeypatch.setattr(channel.Operation, "deliver", deliver)
    pending = agent.group.start.all_to_all(*buffers())
    agent.send(ipc.Decided(agent.hold().step))
    sent.set()
    with pytest.raises(CollectiveError, match="failed inside its client"):
        pending.wait()
    assert reform(agent, state, 0)[1].committed == 0


def test_half_of_an_operation_does_not_count(agent, state):
    pending = agent.group.start.all_reduce(*buffers())
    agent.hold()
    agent.socket.close()
    pending.join()
    assert type(pending.error) is CollectiveError
    reformed, _ = reform(agent, state, 0)
    assert (reformed.committed_step, reformed.counted) == (0, False)


@ALLOCATORS
def test_a_frozen_agent_that_wakes_cannot_touch_the_callers_memory(agent, empty, monkeypatch):
    monkeypatch.setattr(channel, "SILENCE_S", 1)
    out, data = buffers(empty)
    pending = agent.group.start.all_to_all(out, data)
    with pytest.raises(CollectiveError, match="agent of host a is frozen"):
        pending.wait()
    out[:] = data[:] = 3
    call = agent.receive()
    agent.view(call.buffers[0].out)[:] = 9
    assert out.tolist() == [3] * 8
    assert agent.view(call.buffers[0].data).tolist() == [1] * 8
    with pytest.raises(BrokenPipeError):
        agent.send(ipc.Held(0, "v", False))


def test_an_agent_that_drops_a_client_with_a_held_step_cannot_read_later_inputs(agent):
    """Its step goes on until the root's verdict, so it may still send from the input."""
    out, data = buffers(Group.empty)
    pending = agent.group.start.all_to_all(out, data)
    call = agent.hold()
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    data[:] = 3
    assert agent.view(call.buffers[0].data).tolist() == [1] * 8
    assert out.tolist() == [7] * 8


def test_a_failure_loses_no_write_to_the_rest_of_a_shared_array(agent):
    array = Group.empty(16 << 20, np.int64)
    array[:] = 0
    pending = agent.group.start.all_to_all(array[-2:], array[-4:-2])
    call, written = agent.receive(), 0
    threading.Thread(target=agent.group.abort).start()  # the agent does not answer
    while not pending.done():
        array[0] += 1
        written += 1
    assert array[0] == written
    agent.view(call.buffers[0].out)[:] = 9
    assert array[-2:].tolist() == [-1, -1]


@pytest.mark.parametrize("spare", [0, 4096], ids=["all of it", "part of it"])
def test_an_array_that_was_taken_from_a_frozen_agent_serves_later_calls(agent, state, spare):
    array = Group.empty(16 + spare, np.uint8)
    out, data = array[:8], array[8:16]
    agent.group.start.all_to_all(out, data)
    agent.group.abort()
    assert bool(locate(out)) == (not spare)
    data[:] = 5
    successor = ScriptedAgent(state, name="next")
    pending = successor.group.start.all_to_all(out, data)
    call = successor.hold()
    assert successor.view(call.buffers[0].data).tolist() == [5] * 8
    successor.send(ipc.Committed(0))
    pending.wait()
    assert out.tolist() == [7] * 8
    successor.socket.close()
    successor.group.close()


@pytest.mark.parametrize("fails", [False, True])
def test_a_callback_that_exits_does_not_leave_later_calls_open(agent, fails):
    first, second = agent.group.start.barrier(), agent.group.start.barrier()
    first.add_done_callback(lambda _: sys.exit(1))
    if fails:
        agent.send(ipc.Failed("host b is dead"))
    else:
        for step in (0, 1):
            agent.send(ipc.Held(step, "v", False))
            agent.send(ipc.Committed(step))
    eventually(second.done)
    assert bool(second.error) == fails


def test_beats_keep_a_slow_call_alive(agent, monkeypatch):
    monkeypatch.setattr(channel, "SILENCE_S", 1)
    pending = agent.group.start.barrier()
    for _ in range(12):
        time.sleep(0.2)
        agent.send(ipc.Beat())
    agent.send(ipc.Committed(agent.hold().step))
    assert pending.wait().step == 0


def test_one_groups_failure_does_not_hide_anothers_result_in_the_same_array(agent, state):
    other, array = ScriptedAgent(state, name="other"), Group.empty(32, np.uint8)
    pending = agent.group.start.all_to_all(array[:8], array[8:16])
    other.group.start.all_to_all(array[16:24], array[24:])
    other.group.abort()
    agent.send(ipc.Committed(agent.hold().step))
    pending.wait()
    assert array[:8].tolist() == [7] * 8
    other.socket.close()


def test_a_call_that_reads_an_open_calls_output_waits_for_it(agent):
    out, data = buffers()
    agent.group.start.all_to_all(out, data)
    agent.hold()
    timer = threading.Timer(0.1, agent.send, [ipc.Committed(0)])
    timer.start()
    agent.group.start.all_to_all(data, out)
    assert agent.view(agent.receive().buffers[0].data).tolist() == [7] * 8


def test_the_link_inside_the_host_is_a_floor(state):
    agent = ScriptedAgent(state, rank_bytes_per_s=40.0)
    start_s = time.monotonic()
    pending = agent.group.start.all_to_all(*buffers())
    agent.send(ipc.Committed(agent.hold().step))
    pending.wait()
    assert time.monotonic() - start_s >= 8 / 40
    agent.group.close()
    agent.socket.close()


def read_only(array):
    array.flags.writeable = False
    return array


FOUR = np.zeros(4)
REFUSALS = {
    "must be a numpy array": lambda g: g.all_to_all(np.zeros(2), [1, 2]),
    "one array for each": lambda g: g.all_to_all([np.zeros(4)] * 2, FOUR),
    "mix float32 and float64": lambda g: g.all_to_all(np.zeros(4), np.zeros(4, np.float32)),
    "read-only": lambda g: g.all_to_all(read_only(np.zeros(4)), FOUR),
    "two elements at one address": lambda g: g.all_to_all(
        np.lib.stride_tricks.as_strided(np.zeros(4), (4,), (0,)), FOUR
    ),
    "dtype object": lambda g: g.all_to_all(np.zeros(4, object), np.zeros(4, object)),
    "byte order": lambda g: g.all_to_all(np.zeros(4, ">f4"), np.zeros(4, ">f4")),
    "do not split among 2": lambda g: g.all_to_all(np.zeros(3), np.zeros(3)),
    "in_counts adds up to 3": lambda g: g.all_to_all(np.zeros(4), FOUR, [2, 2], [1, 2]),
    "out_counts holds -1": lambda g: g.all_to_all(np.zeros(4), FOUR, [5, -1], [2, 2]),
    "must be 2 integers": lambda g: g.all_to_all(np.zeros(4), FOUR, [2.0, 2.0], [2, 2]),
    "needs 8": lambda g: g.all_gather(np.zeros(4), FOUR),
    "op is 'xor'": lambda g: g.reduce_scatter(np.zeros(2), FOUR, "xor"),
    "cannot reduce bool": lambda g: g.all_reduce(np.zeros(4, bool), np.zeros(4, bool)),
    "root is 2": lambda g: g.broadcast(np.zeros(4), 2),
}


@pytest.mark.parametrize("cause", REFUSALS)
def test_a_refused_call_tells_the_peers_why(agent, cause):
    with pytest.raises(CollectiveError, match=cause) as raised:
        REFUSALS[cause](agent.group)
    assert isinstance(raised.value, InputError)
    assert cause in agent.receive().reason
    assert not FOUR.any()


@pytest.mark.parametrize(
    ("variables", "expected"),
    [
        ({"RANK": "3", "WORLD_SIZE": "4", "MASTER_PORT": "29500"}, ((3,), 4, "29500")),
        (
            {"SLURM_PROCID": "1", "SLURM_NTASKS": "2", "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"},
            ((1,), 2, "7-0"),
        ),
        (
            {"TIMEWEAVE_RANKS": "4,5", "TIMEWEAVE_SIZE": "6", "RANK": "2", "TIMEWEAVE_LAUNCH": "x"},
            ((4, 5), 6, "x"),
        ),
    ],
)
def test_launchers_are_recognised(state, monkeypatch, variables, expected):
    monkeypatch.setattr(os, "environ", variables | {"TIMEWEAVE_DIR": str(state.path)})
    identity = identify(*[None] * 6)
    assert (identity.ranks, identity.size, identity.launch) == expected


def test_connect_outside_a_launch_says_what_to_do(monkeypatch):
    monkeypatch.setattr(os, "environ", {})
    with pytest.raises(InputError, match="TIMEWEAVE_DIR must be set"):
        timeweave.connect()


def test_the_client_loads_no_solver():
    program = (
        "import sys, timeweave; assert 'numpy' not in sys.modules;"
        "timeweave.connect, timeweave.reference_reduce_scatter;"
        "assert not {'numba', 'scipy', 'highspy', 'torch', 'aiohttp'} & set(sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", program]).returncode == 0


def test_a_client_without_descriptors_says_so(state, monkeypatch):
    def no_socket(*_):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(socket, "socket", no_socket)
    with pytest.raises(CollectiveError, match="agent of host a: Too many open files"):
        AgentSocket(state, "a", 1)
