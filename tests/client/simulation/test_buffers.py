"""Calls and messages on one buffer, and where a failed call's result is after a reform."""

import contextlib
import gc
import weakref

import numpy as np
import pytest

import timeweave
from tests.client.simulation import mixed
from tests.client.simulation.programs import Program, staged
from tests.client.simulation.test_counted import error_of, run, verdict
from tests.docs.pages import printed
from timeweave import CollectiveError, InputError, OutcomeUnknown, UnwrittenResult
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


@pytest.mark.parametrize("ends_by", ["reform", "close"])
def test_a_receive_from_any_rank_breaks_nothing_when_the_others_leave_first(ends_by):
    def work(group):
        inbox, part = np.zeros(1), group.subgroup(range(3))
        if group.rank == 0:
            (group if ends_by == "reform" else part).irecv(inbox)
        stage.sleep(1 if group.rank else 3)
        part.close()
        told = ends_by == "close" or verdict(group.reform())
        group.all_reduce(inbox, np.ones(1))
        return told, inbox[0]

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [(True, 3)] * 3


def test_a_receive_into_some_fields_holds_up_no_send_of_the_others():
    def work(group):
        records = np.full(4, group.rank, [(name, "f8") for name in "abcd"])
        question, answer = records[["a", "b"]], records[["c", "d"]]
        if group.rank:
            group.recv(question, 0)
            group.send(answer, 0)
        else:
            group.irecv(answer, 1)
            group.send(question, 1)
        group.all_reduce(total := np.zeros(4), records["d"])
        return records[3].tolist(), total[3]

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [((0, 0, 1, 1), 2)] * 2


@pytest.mark.parametrize("lengths", [[1], [1, 9, 2, 40]])
def test_each_of_many_receives_on_one_buffer_waits_only_for_the_one_before(lengths):
    def work(group):
        scratch = np.zeros(40)
        receives = [group.irecv(scratch[:n], 1) for n in lengths * 20 if group.rank == 0]
        waits = sum(len(each.callbacks) for each in receives)
        group.barrier()
        for value, length in enumerate(lengths * 20 * group.rank, 1):
            group.send(np.full(length, float(value)), 0)
        for each in receives[-1:]:
            each.wait()
        return waits, scratch[0]

    with staged(2) as stage:
        count = 20 * len(lengths)
        assert stage.results(stage.launch(work, range(2)))[0] == (count - 1, count)


USES = {
    "sum": lambda group, buffer: group.start.all_reduce(buffer, np.ones(1)),
    "receive": lambda group, buffer: group.irecv(buffer, 1),
    "sum of it": lambda group, buffer: group.start.all_reduce(np.zeros(1), buffer),
    "send": lambda group, buffer: group.isend(buffer, 1),
}
READERS = "sum of it", "send"


@pytest.mark.parametrize("second", USES)
@pytest.mark.parametrize("first", USES)
def test_a_buffer_that_another_groups_call_owns_is_refused_and_left_alone(first, second):
    def work(group):
        buffer, part = np.full(1, 5.0), group.subgroup(range(2))
        if group.rank:
            stage.sleep(3)
            if first in ("send", "receive"):
                group.recv(buffer, 0) if first == "send" else group.send(np.full(1, 2.0), 0)
            else:
                group.all_reduce(buffer, np.ones(1))
            return buffer[0], part.failure
        owner = USES[first](group, buffer)
        if is_shared:
            error = error_of(USES[second], part, buffer)
            assert isinstance(error, InputError) and "wait() for that call" in str(error)
        else:
            USES[second](part, buffer)
        held = buffer[0]
        owner.wait()
        return held, buffer[0]

    is_shared = not (first in READERS and second in READERS)
    with staged(2) as stage:
        own, (got, heard) = stage.results(stage.launch(work, range(2)))
    assert own == (5, 5 if first in READERS else 2)
    assert got == {"sum": 2, "sum of it": 6}.get(first, 5)
    assert ("another group's call" in str(heard)) == is_shared


@pytest.mark.parametrize("reformed", ["parent", "own"])
@pytest.mark.parametrize("before", ["nothing", "a change", "another call"])
def test_an_in_place_result_comes_only_from_the_error(reformed, before, monkeypatch):
    def work(group, part, _):
        heads, alone = np.ones(1), group.subgroup([group.rank])
        try:
            with part:
                (part if reformed == "parent" else group).all_reduce(heads, heads)
        except OutcomeUnknown as error:
            heads += 6 * (before == "a change")
            if before == "another call":
                alone.send(heads, 0)
            assert "no reform() has settled it" in str(error_of(getattr, error, "result"))
            outcome = group.reform()
            return error.result[0], verdict(outcome), verdict(error), heads[0]
        return group.reform()

    left = 7 if before == "a change" else 1
    assert run(work, monkeypatch) == (2, "unwritten", "unwritten", left)


@pytest.mark.parametrize("while_handling", [False, True])
@pytest.mark.parametrize("reformed", ["parent", "own"])
def test_a_reform_spares_a_buffer_that_was_filled_with_the_same_bytes(
    reformed, while_handling, monkeypatch
):
    def work(group, part, _):
        def go_on():
            heads[:] = 1
            (group if reformed == "parent" else part).reform()
            return heads[0]

        try:
            part.all_reduce(heads := np.ones(1), heads)
        except OutcomeUnknown:
            if while_handling:
                return go_on()
        return go_on()

    assert run(work, monkeypatch) == 1


LOOP_THAT_ASKS_COUNTED = """
while step < steps:
    try:
        group.all_reduce(total, gradient)
    except timeweave.CollectiveError:
        outcome = group.reform()
        if not outcome.counted:
            continue
    apply(total)
    step += 1
"""


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("asks", ["error", "counted"])
def test_a_loop_applies_the_result_in_doubt_or_is_stopped(asks, in_place, monkeypatch):
    def work(group, *_):
        total, applied = np.ones(1), []
        names = {"timeweave": timeweave, "group": group, "step": 0, "steps": 1, "total": total}
        names |= {"gradient": total if in_place else np.ones(1), "apply": applied.extend}
        loop = printed("docs/failures.md", "shrinking.py")
        try:
            exec(loop if asks == "error" else LOOP_THAT_ASKS_COUNTED, names)
        except UnwrittenResult as error:
            return applied, "error.result" in str(error)
        return applied, None

    stopped = in_place and asks == "counted"
    assert run(work, monkeypatch) == (([], True) if stopped else ([2], None))


def test_no_later_reform_lets_a_program_take_its_input_for_the_result(monkeypatch):
    def work(group, part, _):
        with contextlib.suppress(OutcomeUnknown):
            part.all_reduce(heads := np.ones(1), heads)
        told = [verdict(each.reform()) for each in (group, part)]
        outcome = part.reform()
        if group.rank:
            with pytest.raises(UnwrittenResult, match=r"committed_step .* `buffer\[...\] = error"):
                outcome.committed_step  # noqa: B018
        return told, outcome.step, "step=0" in repr(outcome), heads[0]

    assert run(work, monkeypatch) == (["unwritten"] * 2, 0, True, 1)


def test_the_step_is_told_again_once_a_later_call_has_counted(monkeypatch):
    def work(group, *_):
        with contextlib.suppress(OutcomeUnknown):
            group.all_reduce(heads := np.ones(1), heads)
        group.reform()
        monkeypatch.undo()
        return group.barrier().step, group.reform().committed_step

    assert run(work, monkeypatch) == (1, 1)


def test_a_result_in_records_with_padding_is_whole(monkeypatch):
    def work(group, part, _):
        records = np.zeros(3, np.dtype([("epoch", "i4"), ("rate", "f8", 2)], align=True))
        records["epoch"] = 1 - group.rank
        try:
            part.broadcast(records)
        except CollectiveError as error:
            group.reform()
            return error.result["epoch"].tolist(), records["epoch"].tolist()
        return group.reform()

    assert run(work, monkeypatch) == ([1] * 3, [0] * 3)


def gather_in_place(group, grid):
    group.all_gather(grid[:, 0], grid[group.rank, :1])


RESULTS = {  # a call on rank 1's [[10, 11], [12, 13]], and its result there
    "barrier": (lambda group, _: group.barrier(), []),
    "separate": (lambda group, grid: group.all_reduce(grid[0], grid[1]), [14, 16]),
    "in place": (lambda group, grid: group.all_to_all(grid, grid), [[2, 3], [12, 13]]),
    "strided": (gather_in_place, [0, 12]),
    "root": (lambda group, grid: group.broadcast(grid[0], 1), [10, 11]),
    "send": (lambda it, grid: it.send(grid[0], 0) if it.rank else it.recv(grid[0]), [10, 11]),
    "receive": (lambda it, grid: it.recv(grid[0]) if it.rank else it.send(grid[0], 1), [0, 1]),
}


@pytest.mark.parametrize("name", RESULTS)
def test_each_kind_of_call_that_counts_has_a_result(name, monkeypatch):
    def work(group, *_):
        grid = np.arange(4).reshape(2, 2) + 10 * group.rank
        try:
            call(group, grid)
        except CollectiveError as error:
            before = grid.tolist()
            outcome = group.reform()
            assert grid.tolist() == before
            return error.result.tolist(), verdict(outcome)
        return group.reform()

    call, result = RESULTS[name]
    told = "unwritten" if name in ("in place", "strided") else True
    assert run(work, monkeypatch) == (result, told)


def test_one_ranks_buffer_in_place_keeps_back_no_other_ranks_result(monkeypatch):
    def work(group):
        datas = [np.ones(1) for _ in group.ranks]
        outs = [datas[0], np.zeros(1)]
        error = error_of(group.all_reduce, outs, datas)
        assert isinstance(error, OutcomeUnknown)
        held = [each[0] for each in outs]
        assert verdict(group.reform()) == "unwritten" and error.result[1] is outs[1]
        return held, [each[0] for each in error.result], outs[0][0]

    def hear_nothing(client, step, real=clients.Connection.decided):
        if client._node.site.host == "h0":
            real(client, step)
        stage.cluster.world.after(0.5, client._member._end, "a link is dead", ())
        return False

    monkeypatch.setattr(clients.Connection, "decided", hear_nothing)
    with staged(2) as stage:
        programs = [Program(stage.cluster, work, (2 * i, 2 * i + 1), 4, i, 60) for i in range(2)]
        assert stage.results(programs) == [([1, 4], [4, 4], 1)] * 2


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


def test_repeating_the_calls_that_failed_leaves_the_last_ones_result():
    def work(group):
        first, second = group.subgroup(range(3)), group.subgroup([0, 1])
        out, failed = np.zeros(1), []
        if second:
            (pending := first.start.all_reduce(out, np.ones(1))).join()
            try:
                second.all_reduce(out, np.full(1, 10.0))
            except CollectiveError:
                failed.append(second)
            error_of(pending.wait)
        else:
            first.abort()
        for each in first, *failed:
            each.reform()
        first.all_reduce(out, np.ones(1))
        for each in failed:
            each.all_reduce(out, np.full(1, 10.0))
        return out[0]

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [20, 20, 3]
