"""`group.start.dispatch` and `group.start.combine`."""

import re
import threading
from functools import partial
from itertools import count

import numpy as np
import pytest

import timeweave
from tests.client.ranks import Job, everywhere, same_bits, star, succeed, values
from tests.client.test_experts import (  # noqa: F401
    EXPERTS,
    IDS,
    RANKS,
    X,
    bed,
    check_dispatch,
    draw,
    groups,
    interrupting,
    on_trees,
    pytestmark,
)
from tests.waiting import eventually
from timeweave import CollectiveError
from timeweave.client.experts import routing
from timeweave.model.faults import parse_fault
from timeweave.testbed import api

# ruff: noqa: F811


def start(group, given, **options):
    own = (each[group.rank] for each in (given.x, given.ids, given.weights))
    return group.start.dispatch(*own, num_experts=EXPERTS, **options)


def check_sums(given, outcomes, sums):
    x = np.concatenate(given.x)
    copies = np.bincount(np.concatenate(check_dispatch(given, outcomes)), minlength=len(x))
    assert same_bits(np.concatenate(sums), x * copies[:, None].astype(x.dtype))


def test_calls_return_before_any_other_rank_has_called_and_end_with_no_wait(groups):
    """One thread plays every rank, so a start that waited for another rank would never return."""
    batches = [draw(seed, dtype=np.int16) for seed in range(4)]
    totals, ended = np.zeros((len(groups), len(batches), 1), np.int64), []
    dispatches = [[] for _ in batches]
    for group in groups:
        for number, given in enumerate(batches):
            dispatches[number].append(pending := start(group, given))
            pending.add_done_callback(ended.append)
            group.start.all_reduce(totals[group.rank, number], np.array([number]))
        if group is groups[0]:
            assert not (pending.done() or pending.join(0.01) or pending.error)
    eventually(lambda: len(ended) == len(groups) * len(batches))
    assert set(ended) == {pending for each in dispatches for pending in each}

    for given, pendings in reversed(list(zip(batches, dispatches, strict=True))):
        outcomes = [pending.wait() for pending in pendings]
        pairs = list(zip(groups, outcomes, strict=True))
        combines = [group.start.combine(got[0], got[3]) for group, got in pairs]
        again = [g.start.dispatch(given.x[g.rank], handle=got[3]) for g, got in pairs]
        check_sums(given, outcomes, [pending.wait() for pending in combines])
        assert all(same_bits(p.wait()[0], got[0]) for p, got in zip(again, outcomes, strict=True))
    assert (totals[..., 0] == len(groups) * np.arange(len(batches))).all()


@pytest.mark.parametrize("per_host", [False, True])
def test_ranks_may_differ_in_which_calls_block(bed, per_host):
    """The sizes make the blocks for the routing grow and shrink, which all must do alike."""
    sizes = [2, 90, 90, 300, 2, 300, 0, 90]
    batches = [draw(seed, [size] * 8, np.int16) for seed, size in enumerate(sizes)]

    def work(group):
        made = []
        for number, given in enumerate(batches):
            own = [[each[rank] for rank in group.ranks] for each in vars(given).values()]
            blocks = number % 3 == 2 or (group.rank + number) % 2
            made.append((group if blocks else group.start).dispatch(*own, num_experts=EXPERTS))
        made = [each if isinstance(each, tuple) else each.wait() for each in made]
        return [(*each[:3], group.combine(each[0], each[3])) for each in made]

    with Job(bed, RANKS, per_host).groups() as groups:
        found = succeed(work, groups)
    for number, given in enumerate(batches):
        outcomes = [own for each in found for own in zip(*each[number], strict=True)]
        check_sums(given, outcomes, [each[3] for each in outcomes])


def test_only_a_dispatch_that_outgrows_the_last_ones_takes_a_third_step(bed):
    """Each rank starts them all before the next rank starts any, so later calls move up."""
    batches = [draw(n, [size] * 3, np.int16, size=3) for n, size in enumerate([2, 2, 300, 300, 9])]
    with Job(bed, [1, 1, 1]).groups() as groups:
        calls = [[(start(g, given), g.start.barrier()) for given in batches] for g in groups]
        for own in calls:
            assert [each.wait()[3].receipt.step for each, _ in own] == [1, 4, 8, 11, 14]
            assert [barrier.wait().step for _, barrier in own] == [2, 5, 9, 12, 15]
        for given, *pairs in zip(batches, *calls, strict=True):
            check_dispatch(given, [each.wait() for each, _ in pairs])


def test_a_dispatch_that_waits_for_its_turn_is_not_taken_for_an_earlier_one(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        for experts in 6, 6, 6, 9:
            usual(groups[0])
            lasts = [groups[0].start.dispatch(X, IDS, num_experts=experts)]
            lasts += [(usual(group), usual(group))[1] for group in groups[1:]]
            assert all(last.join(30) for last in lasts)
            mismatches = [bool(re.search("not match.*9 experts", str(it.error))) for it in lasts]
            assert mismatches == [experts == 9] * 3


def test_a_later_call_does_not_overwrite_tokens_that_have_yet_to_leave(bed):
    def work(group):
        x = group.empty(X.shape, X.dtype)
        x[...] = group.rank + 1
        pending = group.start.dispatch(x, IDS, num_experts=6)
        group.all_reduce(x, np.zeros_like(x))
        return pending.wait()[0][:, 0].tolist()

    with Job(bed, [1, 1, 1]).groups() as groups:
        assert succeed(work, groups) == [[1, 2, 3]] * 3


def usual(group):
    return group.start.dispatch(X, IDS, num_experts=6)


@pytest.mark.parametrize(
    ("odd", "message"),
    [
        (lambda group: group.start.dispatch(X, IDS + 1, num_experts=6), r"expert_ids\[2, 1\] is 6"),
        (lambda group: group.start.dispatch(X, IDS, num_experts=9), "do not match.*9 experts"),
        (lambda group: group.start.barrier(), "do not match.*barrier"),
        (lambda group: group.start.combine(X, None), "not what dispatch returned"),
        (lambda group: group.abort("enough") or usual(group), "enough"),
    ],
)
def test_one_ranks_mistake_fails_that_call_and_those_behind_it(bed, odd, message):
    def work(group):
        first, out = firsts[group.rank], np.zeros(3)
        with pytest.raises(CollectiveError, match=message) as raised:
            pendings = [(odd if group.rank == 1 else usual)(group)]
            pendings += [usual(group), group.start.all_gather(out, np.ones(1))]
            pendings[0].wait()
        assert "rank 1" in str(raised.value) and len(first.wait()[0]) == 3
        assert not out.any() or np.isnan(out).all()
        outcome = group.reform()
        assert not outcome.counted and outcome.result is None
        with pytest.raises(CollectiveError, match="handle is stale"):
            usual(group).wait(), group.barrier(), group.start.combine(X, first.wait()[3])

    with Job(bed, [1, 1, 1]).groups() as groups:
        firsts = [usual(group) for group in groups]
        assert all(first.join() for first in firsts)
        succeed(work, groups)


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_failure_between_two_steps_is_told_to_every_rank(bed, monkeypatch, is_shared):
    """Rows that are not shared, as in a process that has too many such, fail before any step."""

    def no_memory(_):
        raise MemoryError

    with Job(bed, [1, 1, 1]).groups() as groups:
        x = (groups[1].empty if is_shared else np.empty)(X.shape, X.dtype)
        monkeypatch.setattr(groups[1]._tokens._leases, "take", no_memory)
        errors = everywhere(lambda g: g.start.dispatch(x, IDS, num_experts=6).wait(), groups)
        for error in map(str, errors):
            assert re.search(r"rank 1 .*dispatch: MemoryError", error)


@pytest.fixture
def small_blocks(monkeypatch):
    """So that a dispatch of 50 tokens takes three steps each time, and one of a few takes two."""
    monkeypatch.setattr(routing, "GATHERED_BYTES", 0)


def test_calls_in_flight_outlast_an_agents_restart(bed, small_blocks):
    restarted = threading.Event()
    batches = [draw(seed, [3, n, 9], np.int16, size=3) for seed in range(3) for n in (50, 4)]

    def work(group):
        rounds, stop = [], np.zeros(1, np.uint8)
        while not stop:
            pendings = [start(group, given) for given in batches]
            outcomes = [pending.wait() for pending in pendings]
            pendings = [group.start.combine(each[0], each[3]) for each in outcomes]
            group.all_reduce(stop, np.array([restarted.is_set()], np.uint8), "min")
            rounds.append([(*a[:3], b.wait()) for a, b in zip(outcomes, pendings, strict=True)])
        return rounds[-100:]

    def restart():
        bed.fault(parse_fault('{"kind": "restart-agent", "host": "h1"}'))
        eventually(lambda: groups[1].agent_pid != pid, timeout_s=60)
        restarted.set()

    with Job(bed, [1, 1, 1]).groups() as groups:
        pid = groups[1].agent_pid
        *found, _ = succeed(lambda job: job(), [*(partial(work, g) for g in groups), restart])
    for ranks in zip(*found, strict=True):
        for given, outcomes in zip(batches, zip(*ranks, strict=True), strict=True):
            check_sums(given, outcomes, [each[3] for each in outcomes])


@pytest.mark.parametrize("kind", ["dispatch", "combine"])
def test_wherever_ctrl_c_lands_both_ranks_have_one_verdict_and_its_result(bed, kind):
    ids, together = np.array([[0], [1]]), threading.Barrier(2, timeout=60)

    def work(group, point):
        xs = [values(rank, point, 6, np.float64).reshape(2, 3) for rank in range(2)]
        handle = group.dispatch(xs[group.rank] + 1, ids, None, 2)[3]
        wanted, arguments = np.stack([x[group.rank] for x in xs]), (xs[group.rank], ids, None, 2)
        if kind == "combine":
            arguments, wanted = (wanted, handle), xs[group.rank]
        result, interrupted = None, False
        for _ in range(point % 3):  # each skips a place, so numbers are no longer steps
            group.start.dispatch(xs[group.rank] + 2, ids, None, 2).wait()
        together.wait()
        try:
            with interrupting(point if group.rank else 10**9):
                result = getattr(group.start, kind)(*arguments).wait()
        except (KeyboardInterrupt, CollectiveError) as error:
            interrupted = isinstance(error, KeyboardInterrupt)
        outcome = group.reform()
        if outcome.counted:
            result = outcome.result if result is None else result
            assert same_bits(result[0] if kind == "dispatch" else result, wanted)
        return outcome.counted, interrupted

    with Job(bed, [1, 1]).groups() as groups:
        for point in count(0, 11):
            (theirs, _), (own, interrupted) = succeed(partial(work, point=point), groups)
            assert theirs == own
            if not interrupted:
                break
    assert point and own


def test_a_reform_forgets_the_room_that_earlier_dispatches_needed(bed):
    """Ranks may have heard of different numbers of them."""
    small, large = (draw(size, [size] * 3, np.int16, size=3) for size in (2, 300))
    with Job(bed, [1, 1, 1]).groups() as groups:
        check_dispatch(large, succeed(lambda group: start(group, large).wait(), groups))
        abandoned = [start(groups[0], given) for given in (small, large)]
        groups[1].abort("enough")
        assert all(each.join(30) and each.error for each in abandoned)
        step = succeed(lambda group: group.reform(), groups)[0].committed_step
        outcomes = succeed(lambda group: start(group, large).wait(), groups)
    check_dispatch(large, outcomes)
    assert {each[3].receipt.step for each in outcomes} == {step + 3}


def test_under_run_a_step_commits_after_its_dispatches_and_apply_starts_none(bed):
    job = Job(bed, [1, 1, 1])

    def apply(state, update):
        group, pending = update
        assert pending.done()
        state["rows"][0] += len(pending.wait()[0])
        if state["rows"][0] > 6:
            usual(group)

    def work(process):
        state = timeweave.State(replicated={"rows": np.zeros(1, np.int64)})
        where = {"host": process[0], "ranks": process[1], **job.settings}
        timeweave.run(state, lambda group, _: (group, usual(group)), apply, steps=5, **where)

    for error in everywhere(work, job.processes):
        assert "apply() must be local" in str(error)


def test_under_run_a_commit_in_doubt_is_applied_if_it_counts_after_skipped_places(bed):
    job = Job(bed, [1, 1, 1])

    def work(process):
        computed, applied = [], []

        def compute(group, state):
            channel, commit_step = group._channel, usual(group).wait()[3].receipt.step + 1
            return_up_to = channel._return_up_to
            if group.rank == 1 and state.step == 1 and not group.generation:
                channel._return_up_to = lambda step: (
                    channel.abort("gave up") if step == commit_step else return_up_to(step)
                )
            computed.append(state.step)

        state = timeweave.State(replicated={"unused": np.zeros(1)})
        where = {"host": process[0], "ranks": process[1], **job.settings}
        timeweave.run(state, compute, lambda it, _: applied.append(it.step), steps=3, **where)
        return computed, applied

    for computed, applied in succeed(work, job.processes):
        assert applied == [0, 1, 2] and computed.count(1) == 1


def test_a_result_that_was_taken_after_ctrl_c_is_not_offered_to_a_later_reform(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        pending, *_ = [usual(group) for group in groups]
        assert pending.join(30)
        pending._on_exception(KeyboardInterrupt())
        pending.wait()
        assert succeed(lambda group: group.reform(), groups)[0].result is None


def test_a_host_that_dies_among_calls_in_flight_leaves_the_rest_one_verdict_on_each(
    tmp_path, small_blocks
):
    batches = [draw(seed, [30, 5, 60], np.int16, size=3) for seed in range(12)]
    for seed in range(1, 16, 3):
        batches.insert(seed, draw(seed, [3, 5, 6], np.int16, size=3))

    def result(pending):
        """If the call counts."""
        error = pending.error
        if error and not getattr(error, "counted", False):
            return None
        return error.result if error else pending.wait()

    with (
        api.up(star(1, 1, 1), tmp_path, shaped=False, workers=1) as bed,
        Job(bed, [1, 1, 1]).groups() as groups,
    ):
        calls = [[start(group, given) for given in batches] for group in groups[:2]]
        last = [start(groups[2], given) for given in batches[:-1]]  # the others' last cannot end
        last[2].wait()
        bed.fault(parse_fault('{"kind": "kill-host", "host": "h2"}'))
        assert all(pending.join(30) for own in calls for pending in own)
        assert all("h2" in str(own[-1].error) for own in calls)
        succeed(lambda group: group.reform(), groups[:2])
    results = [[result(pending) for pending in own] for own in calls]
    counted = [each is not None for each in results[0]]
    assert counted == [each is not None for each in results[1]] == sorted(counted, reverse=True)
    assert counted[2] and not counted[-1]
    for given, *own in list(zip(batches, *results, strict=True))[: sum(counted)]:
        x, ids = np.concatenate(given.x), np.concatenate(given.ids)
        for rank, (rows, *_) in enumerate(own):
            assert same_bits(rows, x[(ids // (EXPERTS // 3) == rank).any(axis=1)])
