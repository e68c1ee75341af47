"""The clocks that a client keeps for its call, and aborts that must never wait or raise."""

import os
import signal
from math import inf

import numpy as np
import pytest

import timeweave
from tests.client.scripted import MEMBERS, ScriptedAgent
from tests.client.test_channel import agent, state  # noqa: F401
from timeweave.agent import ipc
from timeweave.client.session import joining
from timeweave.client.session.deadline import LAST_CHANCE_S, Deadline
from timeweave.errors import CollectiveError, InputError
from timeweave.model.cause import Cause
from timeweave.model.membership import Membership
from timeweave.remote.rendezvous import Answer


class Stopwatch:
    def __init__(self, timeout_s: float = 30.0) -> None:
        self.now_s = 0.0
        self.deadline = Deadline(lambda: self.now_s, timeout_s)

    def beats_until_it_is_up(self, beat: ipc.Beat) -> float:
        began_s = self.now_s
        while not self.deadline.note_beat(beat) and self.now_s < began_s + 100:
            self.now_s += 0.25
        return self.now_s - began_s


def test_an_agent_that_wakes_with_old_news_has_a_moment_to_correct_it():
    assert Stopwatch().beats_until_it_is_up(ipc.Beat(-70)) == LAST_CHANCE_S


@pytest.mark.parametrize(("quiet_s", "lasts_s"), [(inf, 10), (3, 100)])
def test_only_proof_ends_a_trouble_from_before_a_restart(quiet_s, lasts_s):
    watch = Stopwatch()
    watch.deadline.note_beat(ipc.Beat(15, trouble="host b fell silent"))
    watch.deadline.interrupt(moving=False)
    for _ in range(5):
        watch.now_s += 1
        assert not watch.deadline.note_resuming(0.5)
    assert watch.deadline.resume(has_calls=True, moving=False).unwatched_s == 19.25
    assert watch.beats_until_it_is_up(ipc.Beat(29, ready_s=0, quiet_s=quiet_s)) == lasts_s
    assert bool(watch.deadline.trouble) == (quiet_s == inf)


@pytest.mark.parametrize(
    ("moving", "is_late", "lasts_s"), [(False, False, 29), (True, True, 29), (False, True, 100)]
)
def test_a_resumption_has_more_time_only_while_a_rank_is_late(moving, is_late, lasts_s):
    deadline = (watch := Stopwatch()).deadline
    deadline.interrupt(moving)
    while watch.now_s < 100:
        if deadline.note_resuming(0.5, watch.now_s if is_late else -inf, watch.now_s):
            break
        watch.now_s += 0.5
    assert watch.now_s == lasts_s


@pytest.mark.parametrize("moving", [False, True])
def test_the_next_agent_hears_how_long_a_call_has_waited(agent, state, monkeypatch, moving):  # noqa: F811
    successor = ScriptedAgent(state, attach=False)
    answer = Answer(Membership("job", "g", 1, MEMBERS), -1, resumptions=1)
    monkeypatch.setattr(joining.Joiner, "join", lambda *_, **__: (successor.client, answer))
    pending = agent.group.start.barrier()
    assert not pending.join(0.2)
    if moving:
        agent.send(ipc.AllCalled(0))
    agent.send(ipc.Failed("restarting", resumable=True))
    clocks = successor.receive().clocks
    assert clocks.unwatched_s >= 0.2
    assert (clocks.moving, clocks.waited_s >= 0.2) == (moving, not moving)
    successor.commit()
    pending.wait()
    successor.socket.close()


def test_the_first_of_a_calls_two_steps_says_so(agent):  # noqa: F811
    data = np.ones(1 << 18)
    pending = agent.group.start.all_reduce(data, data)
    assert [agent.commit().leads for _ in range(2)] == [True, False]
    pending.wait()


@pytest.mark.timeout(60)
@pytest.mark.parametrize("ending", ["abort", "close"])
@pytest.mark.parametrize("lock_holder", ["ledger.add", "programs._take"])
def test_a_signals_handler_may_end_the_group_whatever_lock_is_held(
    agent,  # noqa: F811
    monkeypatch,
    lock_holder,
    ending,
):
    group, (part, method) = agent.group, lock_holder.split(".")
    for _ in range(3):  # until its program is kept
        earlier = group.start.barrier()
        agent.commit()
        earlier.wait()
    owner = getattr(group._channel, part)
    real = getattr(owner, method)

    def interrupted(*arguments):
        signal.raise_signal(signal.SIGUSR1)
        return real(*arguments)

    monkeypatch.setattr(owner, method, interrupted)
    before = signal.signal(signal.SIGUSR1, lambda *_: getattr(group, ending)())
    try:
        with pytest.raises(CollectiveError, match=r"aborted|has left"):
            group.barrier()
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_a_reason_that_is_not_utf8_reaches_the_others_escaped(agent):  # noqa: F811
    agent.group.abort("cannot read " + os.fsdecode(b"shard-\xe9.bin"))
    while not isinstance(message := agent.receive(), ipc.Abort):
        pass
    assert message.reason.endswith(r"cannot read shard-\udce9.bin")
    assert agent.group.failure.encode()


@pytest.mark.parametrize(
    ("timeout_s", "ready_s", "quiet_s", "lasts_s"),
    [
        (30, inf, 3, 29.25),
        (30, 3, 3, 100),  # a rank is late
        (30, 3, inf, 29.25),  # and another has stopped
        (60, inf, 3, 59.25),
        (60, inf, inf, 29.25),
        (5, inf, 3, 4.75),
    ],
)
def test_only_proof_puts_off_a_calls_end(timeout_s, ready_s, quiet_s, lasts_s):
    beat = ipc.Beat(29, ready_s=ready_s, quiet_s=quiet_s)
    assert Stopwatch(timeout_s).beats_until_it_is_up(beat) == lasts_s


@pytest.mark.parametrize(("leads", "left_s"), [(True, 9.25), (False, 29.25)])
def test_a_calls_two_steps_share_its_timer(leads, left_s):
    watch = Stopwatch()
    while watch.now_s < 20:
        watch.now_s += 0.25
        watch.deadline.note_beat(ipc.Beat(29))
    watch.deadline.note_commit(leads)
    assert watch.beats_until_it_is_up(ipc.Beat(29)) == left_s


def test_no_rank_is_late_for_a_calls_second_step():
    watch = Stopwatch()
    watch.deadline.note_commit(leads=True)
    assert watch.beats_until_it_is_up(ipc.Beat(29, ready_s=0, quiet_s=3)) == 29.25


@pytest.mark.parametrize(("cleaning_s", "lasts_s"), [(3, 26.25), (20, 9.25), (1000, 0)])
def test_the_timer_leaves_time_to_mark_large_outputs(cleaning_s, lasts_s):
    watch = Stopwatch()
    watch.deadline.cleaning_s = cleaning_s
    assert watch.beats_until_it_is_up(ipc.Beat(29)) == lasts_s


def test_a_call_whose_outputs_take_ten_seconds_to_mark_raises_in_time():
    watch = Stopwatch()
    watch.deadline.cleaning_s = 10
    assert watch.beats_until_it_is_up(ipc.Beat(29)) + 10 <= 30


def test_one_whose_outputs_leave_it_no_time_says_what_to_pass():
    deadline = Stopwatch().deadline
    deadline.cleaning_s = 40
    assert deadline.note_beat(ipc.Beat(29)) and "pass timeout_s=70 " in deadline.reason
    watch = Stopwatch(70)
    watch.deadline.cleaning_s = 40
    assert watch.beats_until_it_is_up(ipc.Beat(29, quiet_s=4)) == 29.25


@pytest.mark.parametrize("given", [0, 2.9, -1, float("nan"), "long"])
def test_a_bad_timeout_is_refused_by_its_name(monkeypatch, given):
    with pytest.raises(InputError, match=r"^timeout_s is .*at least 3 seconds"):
        timeweave.connect(timeout_s=given)
    monkeypatch.setenv("TIMEWEAVE_TIMEOUT_S", str(given))
    with pytest.raises(InputError, match=r"^TIMEWEAVE_TIMEOUT_S is "):
        timeweave.connect()


def test_a_timeout_that_is_set_reaches_the_agent_and_ends_a_call(agent):  # noqa: F811
    agent.group.timeout_s = 3
    assert agent.receive() == ipc.SetTimeout(agent.group.arrival_timeout_s, 3)
    pending = agent.group.start.barrier()
    while not pending.join(0.25):
        agent.send(ipc.Beat(29, quiet_s=3))
    assert "within its timeout_s of 3 s" in str(pending.error) and pending.error.kind == "slow"


@pytest.mark.parametrize("is_queued", [False, True])
def test_the_parts_of_one_call_share_its_deadline(agent, is_queued):  # noqa: F811
    group, deadline = agent.group, agent.group._channel._deadline

    def commit_after_20_s(pending):
        deadline._ready_s += 20
        agent.commit()
        pending.wait()

    def parts():
        first = group.start.barrier()
        second = group.start.barrier() if is_queued else None
        commit_after_20_s(first)
        return second or group.start.barrier()

    last = group._channel.as_one_call(parts)
    assert deadline.left_s < 10
    agent.commit()
    last.wait()
    next_call = group.start.barrier()
    assert deadline.left_s > 20
    agent.commit()
    next_call.wait()


def test_a_call_that_is_too_long_for_the_link_inside_its_host_is_refused(state):  # noqa: F811
    slow = ScriptedAgent(state, rank_bytes_per_s=10)
    pending = slow.group.start.all_to_all(np.zeros(400, np.uint8), np.ones(400, np.uint8))
    while not isinstance(told := slow.receive(), ipc.Abort):
        assert not isinstance(told, ipc.Call)
    slow.send(ipc.Failed(told.reason))
    with pytest.raises(CollectiveError, match=r"too long: .* pass timeout_s=") as raised:
        pending.wait()
    assert raised.value.kind == told.cause.kind == "slow"
    slow.group.close()
    slow.socket.close()


def test_a_rank_that_runs_out_of_time_tells_the_others_why(agent, monkeypatch):  # noqa: F811
    monkeypatch.setattr("timeweave.client.session.ledger.MARKED_BYTES_PER_S", 1)
    pending = agent.group.start.all_to_all(np.zeros(8, np.uint8), np.ones(8, np.uint8))
    agent.send(ipc.Beat(0, trouble="host b fell silent"))
    pending.join()
    while (message := agent.receive()) and not isinstance(message, ipc.LastWords):
        pass
    assert message and "host b fell silent" in message.reason and message.cause.kind == "slow"


def test_its_own_error_has_the_silent_host_in_its_fields(agent, monkeypatch):  # noqa: F811
    monkeypatch.setattr("timeweave.client.session.ledger.MARKED_BYTES_PER_S", 1)
    pending = agent.group.start.all_to_all(np.zeros(8, np.uint8), np.ones(8, np.uint8))
    agent.send(ipc.Beat(0, trouble="host b fell silent", cause=Cause("silent", (1,), ("b",))))
    pending.join()
    assert (pending.error.kind, pending.error.hosts) == ("silent", ("b",))


def test_a_host_that_a_silent_agent_last_named_is_not_called_lost():
    deadline = Stopwatch().deadline
    deadline.note_beat(ipc.Beat(25, trouble="host b fell silent", cause=Cause("silent", (1,))))
    deadline.note_silence(4)
    assert deadline.cause == Cause("slow")


def test_a_call_with_large_outputs_gives_up_on_a_frozen_agent_sooner(agent, monkeypatch):  # noqa: F811
    monkeypatch.setattr("timeweave.client.session.ledger.MARKED_BYTES_PER_S", 1)
    pending = agent.group.start.all_to_all(np.zeros(8, np.uint8), np.ones(8, np.uint8))
    agent.send(ipc.Beat(9, trouble="host b fell silent"))
    pending.join()
    deadline = agent.group._channel._deadline
    assert "fell silent" in str(pending.error) and deadline.left_s + deadline.cleaning_s > 7
