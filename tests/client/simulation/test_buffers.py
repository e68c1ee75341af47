"""Calls and messages on one buffer, and what a reform may write there."""

import contextlib
import gc
import weakref

import numpy as np
import pytest

from tests.client.simulation import mixed
from tests.client.simulation.programs import Program, staged
from tests.client.simulation.test_counted import error_of, run, verdict
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import clients


@pytest.mark.parametrize("seed", range(12))
def test_a_random_program_sees_what_the_model_does(seed):
    mixed.run_story(seed)


def test_a_ring_shifts_in_place_though_one_send_is_held_up():
    def work(group):
        me, buffer = group.rank, np.array([100 + group.rank])
        if me == 0:
            group.isend(np.zeros(1), 1, tag=1)
        stage.sleep(me == 1)
        for each in group.isend(buffer, (me + 1) % 3), group.irecv(buffer, (me - 1) % 3):
            each.wait()
        return buffer[0]

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [102, 100, 101]


@pytest.mark.parametrize("arrives", [False, True])
def test_a_receive_leaves_alone_the_input_of_a_send_that_fails(arrives):
    def work(group):
        buffer = np.array([group.rank])
        if group.rank == 0:
            group.isend(buffer, 1)
            error_of(group.recv, buffer, 2)
        elif group.rank == 2 and arrives:
            group.send(buffer, 0)
        stage.sleep(2)
        group.abort()
        return buffer[0], len(group.reform().unreceived)

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3)))[0] == (0, arrives)


def test_messages_and_collectives_wait_for_each_other():
    def work(group):
        total, got = np.zeros((2, 1))
        stage.sleep(group.rank)
        group.start.all_reduce(total, np.ones(1))
        group.irecv(got, 0) if group.rank else group.isend(total, 1)
        group.all_reduce(got, got)
        return got[0]

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [2, 2]


def test_a_call_behind_a_message_that_nobody_answers_raises():
    def work(group):
        group.irecv(buffer := np.ones(1), 1 - group.rank)
        return str(error_of(group.all_reduce, buffer, buffer))

    with staged(2) as stage:
        for text in stage.results(stage.launch(work, range(2), timeout_s=5), within_s=10):
            assert "on the same buffer" in text and "late" in text


@pytest.mark.parametrize("to_any", [False, True])
def test_a_receive_that_only_listens_may_have_its_buffer_again_after_a_planned_reform(to_any):
    def work(group):
        inbox = np.zeros(1)
        group.irecv(inbox, None if to_any else 1 - group.rank)
        stage.sleep(1 + group.rank)
        told = verdict(group.reform())
        receive = group.irecv(inbox, 1 - group.rank)
        group.send(np.ones(1), 1 - group.rank)
        return told, receive.wait() and inbox[0]

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [(True, 1)] * 2


@pytest.mark.parametrize("reformed", ["parent", "own"])
@pytest.mark.parametrize("asks", ["never", "after another call", "the outcome", "the error"])
def test_a_result_in_doubt_is_written_only_for_a_program_that_wants_it(reformed, asks, monkeypatch):
    def work(group, part, _):
        heads, alone = np.ones(1), group.subgroup([group.rank])
        error = None
        try:
            (part if reformed == "parent" else group).all_reduce(heads, heads)
        except OutcomeUnknown as raised:
            error = raised
        part.close()
        heads[:] = 1
        if asks == "after another call":
            alone.send(heads, 0)
        outcome = group.reform()
        repr(outcome)
        told = asks != "never" and verdict(error or outcome if asks == "the error" else outcome)
        return told, heads[0]

    expected = {"never": (False, 1), "after another call": ("unknown", 1)}.get(asks, (True, 2))
    assert run(work, monkeypatch) == expected


@pytest.mark.parametrize("changes", [False, True])
def test_a_change_is_noticed_in_records_with_padding(changes, monkeypatch):
    def work(group, part, _):
        records = np.zeros(3, np.dtype([("epoch", "i4"), ("rate", "f8", 2)], align=True))
        records["epoch"] = 1 - group.rank
        with contextlib.suppress(CollectiveError):
            part.broadcast(records)
        records["epoch"][2] += 5 * changes
        return verdict(group.reform()), records["epoch"][2]

    assert run(work, monkeypatch) == (("unknown", 5) if changes else (True, 1))


def test_one_ranks_buffer_in_place_withholds_no_other_ranks_result(monkeypatch):
    def work(group):
        datas = [np.ones(1) for _ in group.ranks]
        outs = [datas[0], np.zeros(1)]
        assert isinstance(error_of(group.all_reduce, outs, datas), OutcomeUnknown)
        return [each[0] for each in outs]

    def hear_nothing(client, _):
        client._member._end("a link is dead", ())

    monkeypatch.setattr(clients.Connection, "decided", hear_nothing)
    with staged(2) as stage:
        programs = [Program(stage.cluster, work, (2 * i, 2 * i + 1), 4, i, 60) for i in range(2)]
        assert stage.results(programs) == [[1, 4]] * 2


def test_a_closed_subgroups_failed_call_keeps_no_array_that_the_program_has_dropped():
    def work(group):
        with group.subgroup([group.rank, 1]) as part:
            array = np.ones(1)
            part.start.all_reduce(array, array)
            part.abort()
        array = weakref.ref(array)
        stage.sleep(60)
        gc.collect()
        return array() is None

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2)))[0]


@pytest.mark.parametrize("where", ["own", "subgroup"])
@pytest.mark.parametrize("call", ["all_reduce", "send", "recv"])
@pytest.mark.parametrize("end", ["refused", "failed", "in doubt"])
def test_a_failed_call_keeps_no_array_until_a_garbage_collection(where, call, end, monkeypatch):
    def new():
        made.append(weakref.ref(array := np.ones(1)))
        return array

    def step(group):
        if call == "all_reduce":
            group.all_reduce(new(), new())
        elif (call == "send") == (group.rank == 0):
            group.send(new(), 1 - group.rank)
        else:
            group.recv(new(), 1 - group.rank)

    def work(whole):
        group = whole if where == "own" else whole.subgroup(range(2))
        stage.sleep(group.rank)
        if end == "refused" or (end == "failed" and group.rank):
            group.abort()
        try:
            step(group)
        except CollectiveError:
            group is whole or group.close()
            whole.reform()
        stage.sleep(10)
        return whole.generation, sum(each() is not None for each in made)

    def hear_nothing(client, _):
        client._member._end("a link is dead", ())

    made = []
    monkeypatch.setattr(clients.Connection, "decided", hear_nothing)
    gc.disable()
    try:
        with staged(2) as stage:
            assert stage.results(stage.launch(work, range(2))) == [(1, 0)] * 2
    finally:
        gc.enable()
