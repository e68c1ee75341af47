"""A message or a dispatch has one timer, and is late only if its other end is."""

import numpy as np
import pytest

from tests.client.simulation import agreement
from tests.client.simulation.programs import staged
from tests.client.simulation.test_counted import error_of
from tests.open_bugs import still_open
from tests.simulation.job import require


def move(group, length=1):
    data = np.zeros(length)
    return bool(group.recv(data, 0) if group.rank else group.send(data, 1))


def slow_steps(monkeypatch, stage, for_s):
    """Every step takes this long, and the agents see no trouble in that."""

    def round_later(self, tell, *rest, real=agreement.Generation._round):
        if tell.__name__ != "hold":
            return real(self, tell, *rest)
        for client, seat in self._clients.items():
            seat.agent.after(0, client.all_called, self._step)
        stage.cluster.world.after(for_s, lambda: self.verdict or real(self, tell, *rest))

    monkeypatch.setattr(agreement.Generation, "_round", round_later)


@pytest.mark.parametrize("call", ["message", "dispatch", "started dispatch"])
def test_the_steps_of_one_call_share_its_thirty_seconds(call, monkeypatch):
    def work(group):
        tokens, began_s = (np.ones((2, 2)), np.array([[0], [1]]), None, 2), stage.kernel.now()
        if call == "message":
            error_of(move, group, 1000)
        elif call == "dispatch":
            error_of(group.dispatch, *tokens)
        else:
            error_of(group.start.dispatch(*tokens).wait)
        return stage.kernel.now() - began_s

    def results(calls, real=agreement._results):
        return [b""] * len(calls) if calls[0].collective == "dispatch" else real(calls)

    monkeypatch.setattr(agreement, "_results", results)
    with staged(2) as stage:
        slow_steps(monkeypatch, stage, 20)
        assert all(29 < each < 30 for each in stage.results(stage.launch(work, range(2))))


@pytest.mark.parametrize("call_timeout_s", [800, 30])
def test_a_restart_only_pauses_a_message_that_has_moved_for_longer_than_the_timeout(
    monkeypatch, call_timeout_s
):
    """That is the arrival timeout. At the default `timeout_s`, the message has no time for it."""

    def work(group):
        group.timeout_s, began_s = call_timeout_s, stage.kernel.now()
        if call_timeout_s > 30:
            return move(group)
        return "timeout_s" in str(error_of(move, group)) and stage.kernel.now() < began_s + 30

    monkeypatch.setattr(agreement.Generation, "retire", lambda it, why: it._end(why, (), True))
    with staged(2) as stage:
        slow_steps(monkeypatch, stage, 40)
        programs = stage.launch(work, range(2), timeout_s=30)
        stage.kernel.run(32)
        stage.cluster.restart_agent("h1", away_s=2)
        assert stage.results(programs) == [True] * 2


def test_a_pause_of_its_agent_makes_no_sender_late():
    def work(group):
        move(group)
        stage.sleep(0 if group.rank else 21)
        return move(group)

    with staged(2) as stage:
        stage.cluster.world.after(20, stage.cluster.agents["h1"].freeze)
        stage.cluster.world.after(32, stage.cluster.agents["h1"].thaw)
        assert stage.results(stage.launch(work, range(2), timeout_s=30)) == [True] * 2


def test_a_first_message_outlasts_as_long_a_restart_as_its_group():
    def work(group):
        group.barrier()
        stage.sleep(began_s + 5.2 - stage.kernel.now())
        return move(group)

    with staged(2) as stage:
        began_s = stage.kernel.now()
        stage.cluster.world.after(5, stage.cluster.restart_agent, "h1", 20.6)
        assert stage.results(stage.launch(work, range(2))) == [True] * 2


def test_a_send_that_is_only_polled_meets_its_timeout():
    def work(group):
        send = not group.rank and group.isend(np.ones(1), 1)
        for _ in range(70):
            stage.sleep(0.1)
            if send and send.done():
                return send.error.kind

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2), timeout_s=5)) == ["late", None]


@pytest.mark.parametrize("kind", ["late", "mismatch"])
def test_a_messages_error_names_the_other_end(kind):
    def work(group):
        if group.rank:
            error = error_of(move, group)
            return error.kind, error.ranks, error.hosts
        kind == "late" or move(group, 2)
        stage.sleep(10)

    with staged(2) as stage:
        found = stage.results(stage.launch(work, range(2), timeout_s=5))
    assert found[1] == (kind, (0,), ("h0",))


@pytest.mark.parametrize("fault", ["killed", "frozen", "exited"])
def test_a_host_that_is_lost_during_anothers_restart_is_named_in_the_fields(fault):
    def work(group):
        group.barrier()
        stage.sleep(3)
        error = error_of(group.barrier)
        return error.kind != "other", error.ranks, error.hosts

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(2)
        programs[3].freeze()
        stage.cluster.restart_agent("h2", away_s=2)
        stage.kernel.run(0.5)
        if fault == "frozen":
            stage.cluster.agents["h3"].freeze()
        else:
            stage.kill(3, programs[3]) if fault == "killed" else programs[3].die()
        assert stage.results(programs[:3]) == [(True, (3,), ("h3",))] * 3


needs_python = still_open("its rank must sum between the two steps", "^the call failed")


@pytest.mark.parametrize("call", ["broadcast", pytest.param("sum in order", marks=needs_python)])
def test_a_rank_that_has_started_its_call_is_not_late_while_it_holds_pythons_lock(call):
    def work(group):
        data = np.ones(1 << 16)
        if call == "broadcast":
            pending = group.start.broadcast(data)
        else:
            pending = group.start.all_reduce(data, data, reproducible=True)
        if group.rank == 1:
            programs[1].stop()
            stage.cluster.world.after(35, programs[1].go_on)
        return bool(pending.wait())

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=30)
        results = stage.results(programs)
        is_slow = [getattr(each, "kind", "") in ("slow", "aborted") for each in results]
        require(not all(is_slow), "the call failed")
        assert results == [True] * 3


@still_open("the cut is not yet known", "^its kind is late")
def test_a_cut_just_before_the_arrival_timeout_makes_no_sender_late():
    def work(group):
        move(group)
        if group.rank == 0:
            stage.sleep(29)
            stage.cluster.agents["h0"].cut_s = stage.kernel.now()
        return error_of(move, group).kind

    with staged(2) as stage:
        (kind,) = stage.results(stage.launch(work, range(2), timeout_s=30)[1:])
        require(kind == "silent", f"its kind is {kind}")
