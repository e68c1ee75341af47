"""How a call ends, for each last thing that its agent can do."""

import contextlib
import errno
import gc
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import timeweave
from tests.client.scripted import MEMBERS, ScriptedAgent
from tests.waiting import eventually
from timeweave import CollectiveError, Group, InputError, OutcomeUnknown, UnwrittenResult
from timeweave.agent import ipc
from timeweave.client.buffers.memory import locate
from timeweave.client.collectives import operations, programs
from timeweave.client.session import joining, resuming
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import MAX_FAILURE_LENGTH, Answer, Progress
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


@pytest.fixture
def two_steps(monkeypatch):
    monkeypatch.setattr(programs, "ONE_STEP_BYTES", 0)


def buffers(empty=np.empty):
    out, data = empty(8, np.uint8), empty(8, np.uint8)
    out[:], data[:] = 0, 1
    return out, data


def reform(agent, state, settled_step):
    """Reform against a controller that settles the old generation at this step."""
    successor, asked = ScriptedAgent(state, attach=False), []

    def join(request):
        asked.append(request)
        members = (Member("a", 1, (0,)),)
        answer = Answer(Membership("job", "g", 1, members, settled_step), settled_step)
        return successor.client, answer

    agent.group._joiner.join = join
    successor.socket.close()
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
def test_an_input_in_doubt_is_kept_and_its_error_has_the_result(
    agent, state, empty, counts, two_steps
):
    _, data = buffers(empty)
    pending = agent.group.start.all_reduce(data, data)
    assert agent.hold().collective == "reduce-scatter"
    agent.send(ipc.Committed(0))
    assert agent.hold().collective == "all-gather"
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    assert data.tolist() == [1] * 8
    reformed, _ = reform(agent, state, 1 if counts else 0)
    assert data.tolist() == [1] * 8
    if counts:
        assert pending.error.result.tolist() == [7] * 8
        with pytest.raises(UnwrittenResult) as raised:  # as after Ctrl-C, with no error to ask
            reformed.counted  # noqa: B018
        assert raised.value.result.tolist() == [7] * 8
        assert not isinstance(raised.value, CollectiveError)
    else:
        assert (pending.error.result, pending.error.counted) == (None, False)
        assert (reformed.counted, reformed.committed_step) == (False, 0)


def test_no_answer_about_a_later_call_hides_an_earlier_ones_unwritten_result(agent, state):
    (_, data), (out, other) = buffers(), buffers()
    first, second = (agent.group.start.all_to_all(*it) for it in [(data, data), (out, other)])
    agent.hold(), agent.hold()
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        second.wait()
    reformed, _ = reform(agent, state, 1)
    for holder, name in (
        (reformed, "counted"),
        (reformed, "committed_step"),
        (second.error, "counted"),
    ):
        with pytest.raises(UnwrittenResult):
            getattr(holder, name)
    assert second.error.result is out and first.error.result.tolist() == [7] * 8


def test_a_commit_that_is_seen_does_not_return_but_is_told_to_reform(agent, state):
    pending = agent.group.start.all_to_all(*buffers())
    agent.hold()
    agent.send(ipc.Decided(0))
    agent.socket.close()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    assert reform(agent, state, 0)[1] == Progress(committed=0, held=0)


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("word", [ipc.Decided, ipc.Committed])
def test_a_rank_short_of_memory_never_goes_on_without_the_result_that_counts(
    agent, state, monkeypatch, in_place, word
):
    sent = threading.Event()

    def fail(_):
        sent.wait(60)
        raise MemoryError

    for name in "deliver", "deliver_apart":
        monkeypatch.setattr(operations.Operation, name, fail)
    out, data = buffers()
    out = data if in_place else out
    pending = agent.group.start.all_to_all(out, data)
    agent.hold()
    agent.send(word(0))
    agent.socket.close()
    sent.set()
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    reformed, _ = reform(agent, state, 0)
    with pytest.raises(CollectiveError, match="counts, but its result could not be kept"):
        pending.error.result  # noqa: B018
    for name in "counted", "committed_step":
        with pytest.raises(UnwrittenResult):
            getattr(reformed, name)


def test_half_of_an_operation_does_not_count(agent, state, two_steps):
    pending = agent.group.start.all_reduce(*buffers())
    agent.hold()
    agent.socket.close()
    pending.join()
    assert type(pending.error) is CollectiveError
    reformed, _ = reform(agent, state, 0)
    assert (reformed.committed_step, reformed.counted) == (0, False)


def test_time_that_runs_out_between_two_beats_calls_no_agent_frozen(agent, monkeypatch):
    monkeypatch.setattr("timeweave.client.session.deadline.LAST_CHANCE_S", 0.9)
    pending = agent.group.start.all_to_all(*buffers(np.empty))
    agent.send(ipc.Beat(left_s=0.9, trouble="host b gave no sign of life"))
    with pytest.raises(CollectiveError, match=r"host b gave no sign.*no verdict in time"):
        pending.wait()


@ALLOCATORS
def test_a_frozen_agent_that_wakes_cannot_touch_the_callers_memory(agent, empty, monkeypatch):
    monkeypatch.setattr("timeweave.client.session.deadline.SILENCE_S", 1)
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
    monkeypatch.setattr("timeweave.client.session.deadline.SILENCE_S", 1)
    pending = agent.group.start.barrier()
    for _ in range(12):
        time.sleep(0.2)
        agent.send(ipc.Beat())
    agent.commit()
    assert pending.wait().step == 0


def test_one_groups_failure_does_not_hide_anothers_result_in_the_same_array(agent, state):
    other, array = ScriptedAgent(state, name="other"), Group.empty(32, np.uint8)
    pending = agent.group.start.all_to_all(array[:8], array[8:16])
    other.group.start.all_to_all(array[16:24], array[24:])
    other.group.abort()
    agent.commit()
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
    agent.commit()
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
    "byte order": lambda g: g.all_reduce(np.zeros(4, ">i4"), np.zeros(4, ">i4")),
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


def test_a_repeated_call_is_compiled_once_and_moves_fresh_data(agent, monkeypatch):
    compiled, compiler = [], operations.Compiler
    monkeypatch.setattr(operations, "Compiler", lambda *a: compiled.append(1) or compiler(*a))
    for step in range(6):
        out, data = np.zeros(8, np.uint8), np.full(8, step, np.uint8)
        pending = agent.group.start.all_to_all(out, data)
        assert agent.view(agent.commit(step + 10).buffers[0].data).tolist() == [step] * 8
        pending.wait()
        assert out.tolist() == [step + 10] * 8
    assert len(compiled) == 2  # a call that is seen only once is not kept
    with pytest.raises(CollectiveError, match="read-only"):
        agent.group.all_to_all(read_only(out), data)


@pytest.mark.parametrize("line", range(0, 60, 3))
def test_ctrl_c_at_any_line_of_reading_loses_no_word(agent, state, line):
    """The result is held and decided before the caller reads, so a reform must hear of both."""
    out, data = buffers()
    lines = iter(range(line + 1))

    def interrupt(frame, event, _):
        if event == "line" and next(lines) == line:
            raise KeyboardInterrupt
        return interrupt

    def trace(frame, event, _):
        reads = frame.f_code.co_name in ("_read", "fetch", "_on_held", "note_held", "deliver")
        return interrupt if reads else None

    pending = agent.group.awaited.all_to_all(out, data)
    agent.hold()
    agent.send(ipc.Decided(0))
    agent.socket.shutdown(socket.SHUT_WR)
    sys.settrace(trace)
    with contextlib.suppress(KeyboardInterrupt):
        pending.join()
    sys.settrace(None)
    assert isinstance(pending.error, OutcomeUnknown) and out.tolist() == [7] * 8
    assert reform(agent, state, 0)[1].committed == 0


def test_a_signals_handler_may_abort_the_call_that_it_interrupts(agent):
    before = signal.signal(signal.SIGUSR1, lambda *_: agent.group.abort("told to stop"))
    threading.Timer(0.1, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]).start()
    with pytest.raises(CollectiveError, match="told to stop"):
        agent.group.barrier()
    signal.signal(signal.SIGUSR1, before)


def test_an_idle_group_passes_on_its_timeout_and_hears_of_its_failure(agent):
    agent.group.arrival_timeout_s = 600
    assert agent.receive() == ipc.SetTimeout(600)
    agent.send(ipc.Failed("host b is dead"))
    eventually(lambda: agent.group.failure == "host b is dead")


def test_a_silent_agent_gets_only_what_is_left_of_the_time_since_the_first_fault(agent):
    pending = agent.group.start.barrier()
    agent.send(ipc.Beat(left_s=1))
    assert pending.join(10) and "frozen" in str(pending.error)


def raised(call, *arguments):
    with pytest.raises(CollectiveError):
        call(*arguments).wait()


@ALLOCATORS
def test_a_chain_of_failed_calls_spares_every_input(agent, empty):
    """Whichever of them the program repeats, each is read by one and written by a later one."""
    first, second, third = (empty(8, np.uint8) for _ in range(3))
    first[:], third[:] = 1, 3
    pending = agent.group.start.all_to_all(second, first)
    threading.Timer(0.1, agent.send, [ipc.Failed("host b is dead")]).start()
    raised(agent.group.start.all_to_all, first[2:6], second[:4])
    raised(agent.group.start.all_to_all, last := np.zeros(8, np.uint8), third)
    raised(agent.group.start.all_to_all, third, last)
    assert pending.error and (first.tolist(), third.tolist()) == ([1] * 8, [3] * 8)
    assert second.tolist() == last.tolist() == [255] * 8


@pytest.mark.parametrize("seen", [False, True])
def test_a_subgroup_does_not_send_on_what_a_failed_call_left(agent, state, monkeypatch, seen):
    other = ScriptedAgent(state, attach=False)
    monkeypatch.setattr("timeweave.client.session.channel.AgentSocket", lambda *_: other.client)
    subgroup = agent.group.subgroup([0, 1])
    subgroup._joiner.ask_to_be_waited_for = lambda request: False
    out, data = buffers()
    pending = agent.group.start.all_to_all(out, data)
    agent.send(ipc.Failed("host b is dead"))
    assert isinstance(other.receive(), ipc.Attach)
    if seen:  # so the program has put something else there
        raised(lambda: pending)
        later = subgroup.start.all_to_all(data, out)
        other.commit()
        later.wait()
    else:
        pending.join()
        with pytest.raises(CollectiveError, match="earlier call on the same buffer failed"):
            subgroup.all_to_all(data, out)
        assert isinstance(other.receive(), ipc.Abort) and data.tolist() == [1] * 8
    other.socket.close()


def test_a_failed_broadcast_leaves_a_buffer_that_a_retry_may_take_for_the_roots(agent):
    buffer = np.ones(8, np.uint8)
    pending = agent.group.start.broadcast(buffer, root=1)
    agent.hold()
    agent.send(ipc.Failed("host b is dead"))
    raised(lambda: pending)
    assert buffer.tolist() == [1] * 8


@ALLOCATORS
@pytest.mark.parametrize("settled", [-1, 0, 1])
def test_open_calls_go_on_from_the_settled_step_with_the_next_agent(
    agent, state, monkeypatch, two_steps, empty, settled
):
    successor = ScriptedAgent(state, attach=False, next_step=settled + 1)
    answer = Answer(Membership("job", "g", 1, MEMBERS, settled), settled, resumptions=1)
    monkeypatch.setattr(joining.Joiner, "join", lambda *_, **__: (successor.client, answer))
    out, data = buffers(empty)
    calls = agent.group.start.all_reduce(out, data), agent.group.start.barrier()
    agent.hold(5)
    agent.hold(7) if settled > 0 else None
    agent.send(ipc.Failed("restarting", certain=False, resumable=True))
    assert successor.receive().membership == answer.membership
    for step, sent, value in [(0, 1, 5), (1, 5, 7)][settled + 1 :]:
        assert set(successor.view(successor.commit(value).buffers[0].data)) == {sent}, step
    assert successor.commit().label == "barrier"
    assert [call.wait().step for call in calls] == [1, 2]
    assert (out.tolist(), agent.group.generation) == ([7] * 8, 0)
    successor.socket.close()


@pytest.mark.parametrize("returns", [False, True])
def test_a_restart_does_not_reset_the_first_faults_clock(agent, state, monkeypatch, returns):
    monkeypatch.setattr(resuming, "RESUME_S", 600)
    successor = ScriptedAgent(state, attach=False)
    if returns:
        answer = Answer(Membership("job", "g", 1, MEMBERS), -1, resumptions=1)
        monkeypatch.setattr(joining.Joiner, "join", lambda *_, **__: (successor.client, answer))
    pending = agent.group.start.barrier()
    agent.send(ipc.Beat(left_s=6, trouble="host b fell silent"))
    agent.send(ipc.Failed("restarting", resumable=True))
    with contextlib.suppress(BrokenPipeError):
        for _ in range(100):
            if not pending.join(0.2):
                successor.send(ipc.Beat(left_s=26))  # short of saying that all is well
    assert pending.join(1) and pending.error
    successor.socket.close()


@pytest.mark.parametrize("aborts", [False, True])
def test_calls_fail_if_a_restarting_agent_does_not_return(agent, monkeypatch, aborts):
    monkeypatch.setattr(resuming, "RESUME_S", 600 if aborts else 1.5)
    out, data = buffers()
    pending = agent.group.start.all_to_all(out, data)
    agent.send(ipc.Failed("restarting", resumable=True))
    if aborts:
        threading.Timer(0.3, agent.group.abort).start()
    with pytest.raises(CollectiveError, match="aborted" if aborts else "could not resume"):
        pending.wait()
    assert out.tolist() == [255] * 8


@pytest.mark.parametrize("quotes", [0, 30])
def test_those_who_resume_hear_the_last_words_of_an_agent_that_gave_up(agent, monkeypatch, quotes):
    farewells = []
    monkeypatch.setattr(joining.Joiner, "depart", lambda _, join, __: farewells.append(join))
    pending = agent.group.start.barrier()
    agent.receive()
    agent.send(ipc.Beat(30, "rank 1 on h1 aborted: " * quotes + "host root did not answer"))
    agent.send(ipc.Beat(10))  # a member that has voted may still send one
    agent.socket.close()
    assert pending.join(10)
    eventually(lambda: farewells)
    assert farewells[0].departs and farewells[0].failure.endswith("host root did not answer")
    assert len(farewells[0].failure) <= MAX_FAILURE_LENGTH


def test_a_process_that_exits_on_its_error_first_says_why_it_will_not_resume():
    program = """
import time
from unittest.mock import MagicMock
from timeweave.client.session.resuming import Resumption
seat = MagicMock(request=lambda reason, **_: reason)
seat.new_joiner().depart = lambda reason, _: time.sleep(0.1) or print(reason, flush=True)
Resumption(seat, -1, print).give_up("host h0 is dead")
"""
    assert subprocess.check_output([sys.executable, "-c", program]) == b"host h0 is dead\n"


def test_an_agent_of_another_release_is_named(agent):
    agent.group.close()
    successor = ScriptedAgent(agent.group._identity.state, attach=False)
    successor.send({"type": "Welcome", "host": "a", "incarnation": 1})
    with pytest.raises(CollectiveError, match=r"host a speaks protocol 1.*upgrade the agent"):
        successor.client.greet("", 10)
    successor.socket.close()


def test_connect_outside_a_launch_says_what_to_do(monkeypatch):
    monkeypatch.setattr(os, "environ", {})
    with pytest.raises(InputError, match="TIMEWEAVE_DIR must be set"):
        timeweave.connect()


def test_the_client_loads_no_solver():
    program = (
        "import sys, timeweave; assert 'numpy' not in sys.modules;"
        "timeweave.connect, timeweave.reference_reduce_scatter;"
        "heavy = {'numba', 'scipy', 'highspy', 'torch', 'aiohttp', 'ml_dtypes'};"
        "assert not heavy & set(sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", program]).returncode == 0


def test_a_client_without_descriptors_says_so(state, monkeypatch):
    def no_socket(*_):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(socket, "socket", no_socket)
    with pytest.raises(CollectiveError, match="agent of host a: Too many open files"):
        AgentSocket(state, "a", 1)
