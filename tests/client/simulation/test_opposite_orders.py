"""Two ranks that each wait for the other, in another group."""

import asyncio
import signal
from functools import partial

import numpy as np
import pytest

from tests.client.simulation.kernel import OWNER
from tests.client.simulation.programs import staged
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError


@pytest.mark.parametrize("timeout_s", [20, 60])
def test_calls_in_opposite_orders_fail_in_30_s_whatever_the_timeout(timeout_s):
    def work(group):
        pair = [group.subgroup([0, 1], name, timeout_s) for name in "ab"]
        start_s = stage.kernel.now()
        with pytest.raises(CollectiveError):
            pair[group.rank].barrier()
        return stage.kernel.now() - start_s

    with staged(2) as stage:
        require(max(stage.results(stage.launch(work, range(2)))) <= 30, "it took the timeout")


def test_a_ring_of_three_is_named_once_its_last_rank_has_come():
    def work(group):
        pairs = [group.subgroup([rank, (rank + 1) % 3], "", 1000) for rank in range(3)]
        stage.sleep(40 * group.rank)
        with pytest.raises(CollectiveError, match="opposite orders") as caught:
            pairs[group.rank].barrier()
        return caught.value.kind, caught.value.ranks

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3)), 110) == 3 * [("mismatch", (0, 1, 2))]


def test_a_chain_of_waits_for_a_late_rank_is_no_ring():
    def work(group):
        pairs = [group.subgroup(ranks, "", 1000) for ranks in ([1, 2], [0, 1])]
        stage.sleep(60 * (group.rank == 2))
        return [pair.barrier().step for pair in pairs if pair]

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [[0], [0, 0], [0]]


@pytest.mark.parametrize("maker", ["thread", "callback"])
def test_a_call_that_something_else_may_make_is_waited_for(maker):
    def work(group):
        first, second = (group.subgroup([0, 1], name, 1000) for name in "ab")
        late = group.subgroup([0, 2], "", 1000)
        if group.rank == 2:
            stage.sleep(60)
            return late.barrier().step
        if group.rank == 0:
            pending = late.start.barrier()
            if maker == "thread":
                OWNER.get().spawn(lambda: (stage.sleep(60), second.barrier()))
            else:
                pending.add_done_callback(lambda _: second.start.barrier())
        else:
            second.barrier()
        return first.barrier().step

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [0, 0, 0]


def test_messages_in_opposite_orders_fail_in_30_s_whatever_the_timeout():
    def work(group):
        start_s = stage.kernel.now()
        with pytest.raises(CollectiveError):
            group.recv(np.empty(1), 1 - group.rank)
        return stage.kernel.now() - start_s

    with staged(2) as stage:
        require(max(stage.results(stage.launch(work, range(2)))) <= 30, "it took the timeout")


@pytest.mark.parametrize("timeout_s", [13, 17, 19])
def test_a_ring_that_a_timeout_has_opened_fails_no_other_group(timeout_s):
    def work(group):
        first, last = group.subgroup([0, 1]), group.subgroup([0, 2])
        optional = group.subgroup([1, 2], "", timeout_s)
        stage.sleep(5 * (group.rank == 0))
        if group.rank == 1:
            with pytest.raises(CollectiveError, match="late"):
                optional.barrier()
            stage.sleep(20)
        return all(each.barrier() for each in (first, last) if each)

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3), timeout_s=100)) == [True] * 3


def test_opposite_orders_fail_in_subgroups_that_are_made_at_their_first_use():
    def work(group):
        with pytest.raises(CollectiveError):
            group.subgroup([0, 1], "ab"[group.rank]).barrier()

    with staged(2) as stage:
        stage.results(stage.launch(work, range(2)), within_s=30)


@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("call", ["send", "recv", "recv beside a barrier"])
def test_a_ring_of_messages_is_named(call, is_used):
    def work(group):
        peer, other = (group.rank + 1) % 3, (group.rank - 1) % 3
        for to, source in [(peer, other), (other, peer)] * is_used:
            sending = group.isend(np.zeros(4096), to)
            assert group.recv(np.zeros(4096), source) and sending.wait()
        if "barrier" in call and group.rank:
            return group.barrier()
        return getattr(group, call[:4])(np.zeros(1), peer)

    with staged(3) as stage:
        for error in stage.results(stage.launch(work, range(3), timeout_s=600), 30):
            assert error.kind == "mismatch" and 0 in error.ranks and len(error.ranks) > 1
            assert "opposite orders" in str(error)


@pytest.mark.parametrize("length", [0, 1])
@pytest.mark.parametrize("maker", ["a late rank", "thread", "callback"])
def test_a_message_that_may_yet_be_sent_is_waited_for(maker, length):
    def work(group):
        if group.rank == 2:
            stage.sleep(60)
            return bool(group.send(np.zeros(length), 0))
        if group.rank == 1:
            return bool(group.recv(np.zeros(1), 0) and group.send(np.zeros(1), 0))

        def pass_on(_):
            group.isend(np.zeros(1), 1)

        if maker == "thread":
            OWNER.get().spawn(lambda: pass_on(group.recv(np.zeros(length), 2)))
        elif maker == "callback":
            group.irecv(np.zeros(length), 2).add_done_callback(pass_on)
        else:
            pass_on(group.recv(np.zeros(length)))
        return bool(group.recv(np.zeros(1), 1))

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3), timeout_s=600)) == [True] * 3


@pytest.mark.parametrize("call", ["receive", "collective"])
def test_a_callback_that_is_still_running_may_yet_send(call):
    def work(group):
        def serve(_):
            stage.sleep(25)
            group.isend(np.zeros(1), 0)

        other = group.subgroup([0, 1])
        if group.rank == 0:
            stage.sleep(1)
            group.send(np.zeros(1), 1) if call == "receive" else other.barrier()
            group.recv(np.zeros(1), 1)
        else:
            request = group.irecv(np.zeros(1), 0) if call == "receive" else other.start.barrier()
            request.add_done_callback(serve)
        group.barrier()
        with pytest.raises(CollectiveError, match="opposite orders"):
            group.recv(np.zeros(1), 1 - group.rank)

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2), timeout_s=600), 60) == [None] * 2


def test_a_signals_handler_may_yet_send():
    def work(group):
        if group.rank == 1:
            return bool(group.recv(np.zeros(1), 0) and group.send(np.zeros(1), 0))
        process = OWNER.get()
        process.handlers[signal.SIGALRM] = handler = lambda: group.isend(np.zeros(1), 1)
        process.after(25, process.spawn, handler)
        return bool(group.recv(np.zeros(1), 1))

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2), timeout_s=600)) == [True] * 2


def errors_within(due_s, stage, programs):
    errors, is_prompt = stage.timed_results(programs, due_s)
    assert all(isinstance(each, CollectiveError) for each in errors)
    require(is_prompt, "they failed late")
    return errors


@pytest.mark.parametrize(
    "handler",
    [
        signal.SIG_IGN,
        signal.default_int_handler,
        partial(asyncio.Runner()._on_sigint, main_task=None),
        lambda *_: None,
    ],
    ids=["ignored", "Python's", "asyncio's", "the program's"],
)
def test_a_handler_that_makes_no_call_hides_no_ring(handler):
    def work(group):
        OWNER.get().handlers[signal.SIGINT] = handler
        return group.recv(np.zeros(1), 1 - group.rank)

    with staged(2) as stage:
        errors = errors_within(30, stage, stage.launch(work, range(2), timeout_s=600))
        assert [each.kind for each in errors] == ["mismatch"] * 2


@pytest.mark.parametrize("late_s", [9, 12, 16, 21])
def test_a_subgroup_that_was_used_and_dropped_makes_no_ring(late_s):
    def work(group):
        stage.sleep([0, late_s, 70][group.rank])
        if subgroup := group.subgroup([0, 1]):
            with subgroup:
                subgroup.barrier()
        del subgroup
        return bool(group.barrier())

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3), timeout_s=600)) == [True] * 3


def test_three_ranks_that_all_receive_from_any_fail_in_30_s():
    with staged(3) as stage:
        errors_within(30, stage, stage.launch(lambda group: group.recv(np.zeros(1)), range(3)))


@still_open("a ring must be told of twice", "^they failed late")
def test_a_pause_does_not_put_off_the_error_of_opposite_orders():
    def work(group):
        [group.subgroup([0, 1], name) for name in "ab"][group.rank].barrier()

    with staged(2) as stage:
        programs = stage.launch(work, range(2))
        stage.kernel.run(9.9)
        for each in programs[1], stage.cluster.agents["h1"]:
            each.freeze()
            stage.cluster.world.after(14.5, each.thaw)
        errors_within(20.5, stage, programs)


def test_a_receive_from_any_rank_waits_while_one_rank_may_yet_answer():
    """Ranks 0 and 1 wait for each other, and rank 2 waits for the late rank 3."""

    def work(group):
        if group.rank == 3:
            stage.sleep(60)
        else:
            group.recv(np.zeros(1), [None, 0, 3][group.rank])
        return group.rank == 1 or bool(group.send(np.zeros(1), [1, None, 0, 2][group.rank]))

    with staged(4) as stage:
        assert stage.results(stage.launch(work, range(4), timeout_s=600)) == [True] * 4


def test_a_ring_through_a_receive_from_any_rank_and_a_barrier_is_found():
    def work(group):
        group.barrier()
        return group.barrier() if group.rank else group.recv(np.zeros(1))

    with staged(3) as stage:
        errors = errors_within(30, stage, stage.launch(work, range(3), timeout_s=600))
        assert [each.kind for each in errors] == ["mismatch"] * 3
