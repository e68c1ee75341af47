"""Which call `counted` is about, when a call that counts has raised beside another."""

import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from tests.client.simulation import counted
from tests.client.simulation.programs import staged
from timeweave import CollectiveError, OutcomeUnknown, UnwrittenResult
from timeweave.agent import clients
from timeweave.client.session import errors_met


def run(work, monkeypatch):
    """The first step after 1 s commits, but only rank 0 hears that. Returns rank 1's result."""

    def hear_alone(client, step, real=clients.Connection.decided):
        if client._node.site.host == "h0":
            real(client, step)
        stage.cluster.world.after(0.5, client._member._end, "a link is dead", ())
        return False

    def program(group):
        part = group.subgroup(range(2))
        stage.sleep(2)
        return work(group, part, stage.sleep)

    with staged(2) as stage:
        programs = stage.launch(program, range(2))
        stage.kernel.run(1)
        monkeypatch.setattr(clients.Connection, "decided", hear_alone)
        return stage.results(programs)[1]


def verdict(outcome):
    try:
        return bool(outcome.counted)
    except OutcomeUnknown:
        return "unknown"
    except UnwrittenResult:
        return "unwritten"


def error_of(call, *arguments):
    with pytest.raises(CollectiveError) as raised:
        call(*arguments)
    return raised.value


@pytest.mark.parametrize("first", range(4))
def test_orders_of_errors_are_answered_by_the_manuals_rule(first):
    for seed in range(first * 10, len(counted.CASES) + 500, 109):
        counted.run_story(seed)


def test_a_failure_that_was_polled_in_a_subgroup_is_not_said_to_count():
    counted.run_case((counted.Event("subgroup", "next sum", "polled"),), "closed")


def test_a_blocking_call_never_gives_way_to_a_background_call(monkeypatch):
    def work(group, _, sleep):
        background = group.start.barrier()
        sleep(2)
        error_of(group.all_reduce, np.zeros(1), np.ones(1))
        with contextlib.suppress(CollectiveError):
            background.wait()
        return verdict(group.reform())

    assert run(work, monkeypatch) is False


@pytest.mark.parametrize("refused_in", ["subgroup", "parent"])
def test_a_refused_start_does_not_hide_a_subgroups_call(refused_in, monkeypatch):
    def work(group, part, sleep):
        first = part.start.all_reduce(total := np.zeros(1), np.ones(1))
        sleep(2)
        if group.rank:
            error_of((group if refused_in == "parent" else part).start.all_reduce, total, total)
            error = error_of(first.wait)
        part.close()
        outcome = group.reform()
        return group.rank and (verdict(outcome), error.counted)

    assert run(work, monkeypatch) == ("unknown", True)


def test_a_refused_send_does_not_hide_a_receive(monkeypatch):
    def work(group, _, sleep):
        first = group.irecv(np.zeros(1), 0) if group.rank else group.isend(np.ones(1), 1)
        sleep(2)
        if group.rank:
            error_of(group.isend, np.ones(1), 0)
            error_of(first.wait)
        return verdict(group.reform()), first.counted

    assert run(work, monkeypatch) == ("unknown", True)


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("met", ["raised", "polled", "reused", "handled", "unseen"])
def test_a_closed_subgroups_call_is_settled_though_the_parents_has_raised(
    met, in_place, monkeypatch
):
    def work(group, part, sleep):
        def recover():
            group.abort()
            error_of(group.barrier)
            part.close()
            told = verdict(group.reform())
            return group.rank and (told, verdict(first.error), total[0])

        first = part.start.all_reduce(total := np.ones(1), total if in_place else np.ones(1))
        sleep(2)
        try:
            if met != "unseen":
                first.error if met == "polled" else first.wait()
        except OutcomeUnknown:
            if met == "handled":
                return recover()
        if met == "reused":
            total[0] = 7
        return recover()

    told = False if met in ("polled", "unseen") else "unknown"  # two have raised, and one counts
    value = 7 if met == "reused" else 1 if in_place else 2
    assert run(work, monkeypatch) == (told, "unwritten" if in_place else True, value)


def test_a_message_is_kept_though_a_parent_makes_a_call_before_it_reforms():
    def work(group):
        mail, other = group.subgroup(range(2)), group.subgroup(range(2))
        for tag in 1, 2:
            if group.rank:
                mail.send(np.zeros(1), 0, tag)
            elif tag == 2:
                mail.recv(np.zeros(1), 1, tag)
        group.barrier()
        other.abort()
        error_of(other.barrier)
        mail.close()
        group.subgroup(range(2)).barrier()
        group.barrier()
        return len(group.reform().unreceived_in_subgroups)

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [1, 0]


def test_an_error_that_a_subgroups_reform_has_settled_does_not_answer_for_its_next(monkeypatch):
    def work(group, part, sleep):
        with contextlib.suppress(CollectiveError):
            part.barrier()
        first = verdict(part.reform())
        part.abort()
        error_of(part.barrier)
        part.close()
        return first, verdict(group.reform())

    assert run(work, monkeypatch) == (True, False)


@pytest.mark.parametrize("closes_again", [True, False])
def test_a_close_that_is_interrupted_loses_no_message(closes_again, monkeypatch):
    def interrupted():
        monkeypatch.undo()
        raise KeyboardInterrupt

    def work(group):
        mail = group.subgroup(range(2))
        for tag in 1, 2:
            if group.rank:
                mail.send(np.zeros(1), 0, tag)
            elif tag == 2:
                mail.recv(np.zeros(1), 1, tag)
        group.barrier()
        if not group.rank:
            monkeypatch.setattr(mail._pairs, "_drain", interrupted)
            with pytest.raises(KeyboardInterrupt):
                mail.close()
        if closes_again:
            mail.close()
        return len(group.reform().unreceived_in_subgroups)

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [1, 0]


def test_a_send_just_after_a_failed_receive_is_refused_and_hides_nothing():
    def work(group):
        part = group.subgroup(range(3))
        if group.rank == 2:
            part.send(np.zeros(1), 1)
            stage.sleep(1)
            part.close()
        elif group.rank == 1:
            part.recv(np.zeros(1), 2)
            receive = part.irecv(np.zeros(1), 2)
        stage.sleep(3)
        if group.rank == 1:
            error_of(receive.wait)
            error_of(part.isend, np.zeros(1), 0)
        part.close()
        return verdict(group.reform())

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == ["unknown", False, "unknown"]


def test_an_old_error_in_a_subgroup_does_not_answer_for_a_failure_that_is_polled(monkeypatch):
    def work(group, part, sleep):
        with contextlib.suppress(CollectiveError):
            part.barrier()
        part.close()
        if group.rank:
            pending = group.start.barrier()
            group.abort()
            assert pending.error
        else:
            sleep(5)
        return verdict(group.reform())

    assert run(work, monkeypatch) == "unknown"


@pytest.mark.parametrize("reforms_too", [False, True])
def test_a_parents_reform_writes_no_result_over_a_buffer_that_has_changed(reforms_too, monkeypatch):
    def work(group, part, sleep):
        with contextlib.suppress(CollectiveError):
            part.all_reduce(weights := np.ones(1), weights)
        weights += 1000
        told = [verdict(group.reform()), weights[0]]
        return [*told, verdict(part.reform()), weights[0]] if reforms_too else told

    assert run(work, monkeypatch) == ["unwritten", 1001] * (1 + reforms_too)


@pytest.mark.parametrize("met", ["settled", "tolerated", "in a callback"])
def test_a_side_error_does_not_make_a_planned_reform_say_false(met):
    def work(group):
        side = group.subgroup(range(2))
        pending = side.start.barrier() if group.rank else None
        side.abort()
        if pending and met == "in a callback":
            pending.add_done_callback(lambda it: it.error)
        elif pending:
            error_of(pending.wait)
        if met == "settled":
            side.reform()
        side.close()
        group.barrier()
        return verdict(group.reform())

    with staged(2) as stage:
        told = stage.results(stage.launch(work, range(2)))
    assert told == [True, True if met == "settled" else "unknown"]


def test_nor_does_one_that_counts_answer_for_a_later_one_there(monkeypatch):
    def work(group, part, sleep):
        with contextlib.suppress(CollectiveError):
            part.barrier()
        group.irecv(np.zeros(1), 1 - group.rank)
        error_of(part.barrier)
        return verdict(group.reform())

    assert run(work, monkeypatch) == "unknown"


@pytest.mark.parametrize("failing", [{1}, {0, 1}])
@pytest.mark.parametrize("how", ["argument", "abort", "join", "done", "receive"])
def test_a_step_that_a_rank_gives_up_does_not_count(how, failing):
    def step(group):
        if group.rank not in failing:
            stage.sleep(3)
            group.barrier()
        elif how == "abort":
            return group.abort()
        elif how == "receive":
            assert not group.irecv(np.zeros(1), 1 - group.rank).done()
        elif how != "argument" and group.rank:
            pending = group.start.barrier()
            pending.join(1) if how == "join" else pending.done()
            group.abort()
        raise TimeoutError

    def work(group):
        group.barrier()
        stage.sleep(1)
        try:
            step(group)
        except (CollectiveError, TimeoutError):
            return verdict(group.reform())
        return verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [False, False]


@pytest.mark.parametrize("waited", [True, False])
def test_a_call_that_succeeds_after_the_programs_exception_is_not_denied(waited):
    def work(group):
        stage.sleep(3 * group.rank)
        try:
            pending = group.start.barrier()
            if group.rank:
                pending.wait()
                group.barrier()
            assert not (waited and pending.join(1))
            raise TimeoutError
        except (CollectiveError, TimeoutError):
            return verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [waited or "unknown", False]


@pytest.mark.parametrize("waited", [True, False])
@pytest.mark.parametrize("old_error", ["left behind", "answered"])
def test_nor_does_an_old_error_in_a_subgroup_hide_that_call(old_error, waited):
    def work(group):
        part = group.subgroup(range(2))
        is_early = old_error == "answered" and group.rank == 0
        pending = group.start.barrier() if is_early else None
        part.abort() if group.rank else error_of(part.barrier)
        part.reform() if old_error == "answered" else part.close()
        if group.rank:
            stage.sleep(3)
            group.barrier()
        else:
            pending = pending or group.start.barrier()
            assert not (waited and pending.join(1))
        stage.sleep(6)
        if not (is_early and waited):
            group.abort()
        return verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2)))[0] is not False


@pytest.mark.parametrize("ending", ["join", "unseen", "unseen, with no abort", "no call"])
@pytest.mark.parametrize("past", ["sibling's error", "thread's error", "lost join", "late join"])
def test_nothing_that_the_program_has_left_behind_answers_for_its_last_step(
    past, ending, monkeypatch
):
    def work(group):
        side, other = group.subgroup(range(2)), group.subgroup(range(2))
        steps = other if past == "sibling's error" else group
        if group.rank:
            stage.sleep(2)
            side.barrier() if past == "late join" else side.abort()
        elif "join" in past:
            assert not side.start.barrier().join(1)
        else:
            with monkeypatch.context() as patch:
                if past == "thread's error":
                    patch.setattr(errors_met, "threading", SimpleNamespace(get_ident=lambda: 1))
                error_of(side.barrier)
        side.close()
        steps.barrier()
        if ending != "no call" and group.rank:
            stage.sleep(3)
            steps.barrier()
        elif ending != "no call":
            pending = steps.start.barrier()
            assert not (ending == "join" and pending.join(1))
        stage.sleep(6)
        if ending != "unseen, with no abort":
            steps.abort()
        return verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2)))[0] in ("unknown", ending != "no call")


def test_a_receive_that_was_lost_with_an_old_error_is_no_news_to_other_ranks():
    def work(group):
        side = group.subgroup(range(2))
        if group.rank:
            side.irecv(np.zeros(1), 0)
            error_of(side.barrier)
        else:
            stage.sleep(1)
            side.abort()
        side.close()
        group.barrier()
        return verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2)))[0] is True


def test_a_rank_that_reforms_in_place_of_its_call_is_not_told_that_it_counts():
    def work(group):
        if group.rank:
            error_of(group.barrier)
        return verdict(group.reform()), verdict(group.reform())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [("unknown", True), (False, True)]


@pytest.mark.parametrize("was_told", [True, False])
def test_a_step_is_not_discarded_in_silence(was_told, monkeypatch):
    def work(group):
        if group.rank:
            group.barrier()
            stage.cluster.world.after(1, stage.kill, group.rank, programs[group.rank])
            return "returned"
        error = error_of(group.barrier)
        if was_told:
            assert isinstance(error_of(group.reform, 1), OutcomeUnknown)
        outcome = group.reform(1, discard=True)
        return verdict(outcome), verdict(error), outcome.committed_step

    def all_but_one(client, step, real=clients.Connection.decided):
        stage.cluster.agents["h0"].cut_s = stage.kernel.now()
        return client._node.site.host != "h0" and real(client, step)

    monkeypatch.setattr(clients.Connection, "decided", all_but_one)
    with staged(3) as stage:
        told = False if was_told else "unknown"
        programs = stage.launch(work, range(3))
        assert stage.results(programs) == [(told, told, -1), "returned", "returned"]
