"""A rank that shares no call with the lost one hears of it in time, and by its name."""

import numpy as np
import pytest

from tests.client.simulation.programs import Script, keywords, staged
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import CollectiveError, connect

SIZE = 4


def neighbours(group):
    firsts = range(max(group.rank - 1, 0), min(group.rank + 1, SIZE - 1))
    return [group.subgroup([first, first + 1]) for first in firsts]


def lose(stage, programs, rank, kind):
    programs[rank].freeze() if kind == "silent" else programs[rank].die()
    if kind == "dead":
        stage.cluster.agents[f"h{rank}"].die()


def there_and_back(group):
    data, rank = np.zeros(1), group.rank
    if rank:
        group.recv(data, rank - 1)
    if rank < group.size - 1:
        group.send(data, rank + 1)
        group.recv(data, rank + 1)
    if rank:
        group.send(data, rank - 1)


def serve_any(group):
    data = np.zeros(1)
    if group.rank:
        group.send(data, 0)
        group.recv(data, 0)
        return
    for _ in range(1, SIZE):
        group.recv(data)
    for peer in range(1, SIZE):
        group.send(data, peer)


ROUNDS = {
    "pipeline": lambda group, pairs: there_and_back(group),
    "server": lambda group, pairs: serve_any(group),
    "calls in subgroups": lambda group, pairs: [each.barrier() for each in pairs],
    "messages in subgroups": lambda group, pairs: list(map(there_and_back, pairs)),
}


@pytest.mark.parametrize("reaction", ["close", "with", "exit", "reform"])
@pytest.mark.parametrize("kind", ["left", "dead", "silent"])
@pytest.mark.parametrize("shape", ROUNDS)
def test_every_error_names_the_lost_host_within_30_s(shape, kind, reaction):
    def work(group):
        pairs = neighbours(group)
        try:
            while True:
                ROUNDS[shape](group, pairs)
                stage.sleep(0.7)
        except CollectiveError as error:
            errors.append(error)
            if reaction == "with":
                group.__exit__(type(error), error, None)
            elif reaction == "exit":
                group._say_why_leaving()  # as Python does on its way out
                stage.cluster.world.after(0.05, programs[group.rank].die)
            else:
                getattr(group, reaction)()

    errors = []
    with staged(SIZE) as stage:
        programs = stage.launch(work, range(SIZE), timeout_s=600)
        stage.kernel.run(3)
        lose(stage, programs, 3, kind)
        assert stage.kernel.run(30, lambda: len(errors) == SIZE - 1), errors
        stage.kernel.run(1)
    assert {(each.kind, each.ranks, each.hosts) for each in errors} == {(kind, (3,), ("h3",))}
    assert all("h3" in str(each) for each in errors)


@pytest.mark.parametrize("how", ["it has started its call", "another thread waits"])
def test_a_subgroup_outlasts_a_rank_that_reforms_the_parent_if_nothing_is_stuck(how):
    def work(group):
        subgroup = group.subgroup(range(3))
        subgroup.barrier()
        if how == "another thread waits":
            waiting = Script(stage.cluster, subgroup.barrier) if group.rank == 0 else None
            stage.sleep(20 * bool(waiting))
            group.reform()
            return bool(stage.sleep(5) or waiting.result if waiting else subgroup.barrier())
        stage.sleep(20 * (group.rank == 2))
        pending = subgroup.start.barrier()
        if group.rank != 1:
            pending.wait()
        group.reform()
        return bool(pending.wait())

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [True] * 3


def test_nor_is_a_rank_stuck_that_has_only_polled_its_send():
    def work(group):
        subgroup = group.subgroup(range(2))
        there_and_back(subgroup)
        if group.rank:
            group.reform()
            return bool(subgroup.recv(np.zeros(1), 0))
        sending = subgroup.isend(np.zeros(1), 1)
        stage.sleep(0.1)
        sending.done()
        stage.sleep(12)
        group.reform()
        return bool(sending.wait())

    with staged(2) as stage:
        assert stage.results(stage.launch(work, range(2))) == [True] * 2


@pytest.mark.parametrize("then", ["an exit handler calls", "another rank exits"])
def test_an_error_that_was_handled_neither_fails_nor_explains_later_calls(then):
    def work(group):
        first, second = group.subgroup(range(3)), group.subgroup(range(3))
        if group.rank == 2:
            first.abort()
        with pytest.raises(CollectiveError):
            first.barrier()
        if then == "an exit handler calls":
            group._say_why_leaving()
            return bool(group.barrier())
        second.barrier()
        if group.rank == 1:
            group._say_why_leaving()
            stage.cluster.world.after(0.05, programs[1].die)
            return True
        with pytest.raises(CollectiveError) as caught:
            second.barrier()
        return caught.value.hosts == ("h1",)

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        assert stage.results(programs) == [True] * 3


def test_a_call_that_was_open_at_the_reform_excuses_no_later_one():
    def work(group):
        subgroup = group.subgroup(range(2))
        subgroup.barrier()
        if group.rank:
            subgroup.start.barrier()
            return group.reform()
        stage.sleep(2)
        subgroup.barrier()
        with pytest.raises(CollectiveError, match="reformed the parent"):
            subgroup.barrier()
        return group.reform()

    with staged(2) as stage:
        results = stage.results(stage.launch(work, range(2), timeout_s=600), within_s=30)
        assert [each.generation for each in results] == [1, 1]


@pytest.mark.parametrize("wait", ["a receive from any rank", "a join with a timeout"])
def test_no_long_wait_in_a_subgroup_outlasts_the_parents_reform(wait):
    def work(group):
        subgroup = group.subgroup(range(3))
        subgroup.barrier()
        if group.rank:
            return group.reform()
        if "receive" in wait:
            return subgroup.recv(np.zeros(1))
        return (pending := subgroup.start.barrier()).join(300) and pending.error

    with staged(3) as stage:
        (error,) = stage.results(stage.launch(work, range(3), timeout_s=600)[:1], 30)
        assert "reformed the parent group" in str(error)


@pytest.mark.parametrize("wait", ["a receive from any rank", "a short join", "an ended join"])
def test_but_one_that_can_still_end_is_spared(wait):
    def work(group):
        subgroup = group.subgroup(range(3))
        subgroup.barrier()
        if "receive" in wait:
            if group.rank == 0:
                subgroup.recv(np.zeros(1))
            elif group.rank == 1:
                stage.sleep(40)
                subgroup.send(np.zeros(1), 0)
        pending = None if group.rank else subgroup.start.barrier()
        if pending and "join" in wait:
            assert not pending.join(15 if "short" in wait else 40)
        if "ended" in wait:
            stage.sleep(45)
        group.reform()
        return bool((pending or subgroup.start.barrier()).wait())

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3), timeout_s=600)) == [True] * 3


def test_a_route_that_opens_as_its_group_fails_passes_on_the_lost_host():
    """The failure has missed it, so it is only closed."""

    def work(group):
        if group.rank == 2:
            return stage.sleep(60)
        route = group._open_route(group._pairs.route_name(1 - group.rank, group.rank > 0), 0, 1, 60)
        with pytest.raises(CollectiveError) as raised:
            (group if group.rank else route).barrier()
        route.close()
        return raised.value.hosts

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        stage.kill(2, programs[2])
        assert stage.results(programs[:2], 30) == [("h2",)] * 2


@still_open("only Python's exit passes it on", "^some name only a healthy host")
def test_a_rank_that_ends_abruptly_after_an_error_passes_on_the_lost_host():
    def work(group):
        pairs = neighbours(group)
        try:
            while all(each.barrier() for each in pairs):
                stage.sleep(0.7)
        finally:
            stage.cluster.world.after(0.05, programs[group.rank].die)

    with staged(SIZE) as stage:
        programs = stage.launch(work, range(SIZE))
        stage.kernel.run(3)
        stage.kill(3, programs[3])
        errors = stage.results(programs[:3], 30)
        assert all(error.hosts == ("h3",) or error.kind == "left" for error in errors)
        require(all(error.hosts == ("h3",) for error in errors), "some name only a healthy host")


@pytest.mark.parametrize("kind", ["left", "dead", "silent"])
def test_an_exit_passes_the_lost_host_on_to_groups_made_as_pytorch_makes_them(kind):
    collectives = pytest.importorskip("timeweave.client.torch.backend.collectives")

    def work(group):
        pairs = [collectives.subgroup_apart(group, [0, peer], "pair") for peer in (2, 1)]
        try:
            while all(each.barrier() for each in pairs if each):
                stage.sleep(0.7)
        finally:
            if group.rank == 0:
                group._say_why_leaving()
                stage.cluster.world.after(0.05, programs[0].die)

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        lose(stage, programs, 2, kind)
        errors = stage.results(programs[:2], 30)
    assert {(each.kind, each.ranks, each.hosts) for each in errors} == {(kind, (2,), ("h2",))}


ON_THE_SAME_BUFFER = {
    "call": lambda pair, data: pair.all_reduce(data, data),
    "send": lambda pair, data: pair.recv(data, 0) if pair.rank else pair.send(data, 1),
    "receive": lambda pair, data: pair.recv(data, 1 - pair.rank),
    "dispatch": lambda pair, data: pair.dispatch(data, np.zeros((1, 1), int), num_experts=2),
}


@pytest.mark.parametrize("earlier", ["failed", "closed"])
@pytest.mark.parametrize("kind", ["left", "dead", "silent"])
@pytest.mark.parametrize("later", ON_THE_SAME_BUFFER)
def test_a_call_on_a_failed_calls_buffer_names_the_lost_host(later, kind, earlier):
    def work(group):
        first, second = group.subgroup([0, 2]), group.subgroup([0, 1])
        for each in filter(None, (first, second)):
            each.barrier()
        data = np.ones((1, 8), np.float32)
        if group.rank == 2:
            stage.sleep(600)
        elif group.rank == 0:
            first.start.all_reduce(data, data).join()
            if earlier == "closed":
                first.close()
        with pytest.raises(CollectiveError) as caught:
            ON_THE_SAME_BUFFER[later](second, data)
        errors.append(caught.value)
        stage.sleep(5)
        return group.reform().members

    errors = []
    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        lose(stage, programs, 2, kind)
        assert stage.kernel.run(30, lambda: len(errors) == 2), errors
        assert stage.results(programs[:2]) == [(0, 1)] * 2
    assert {(each.kind, each.ranks, each.hosts) for each in errors} == {(kind, (2,), ("h2",))}
    assert not any("rank 1" in str(each) for each in errors)  # the lost one's number in `first`


def test_so_it_does_if_the_failed_call_is_of_another_connection():
    def work(first):
        data = np.ones(8, np.float32)
        first.barrier()
        if first.rank:
            stage.sleep(600)
        with connect(**keywords(stage.cluster, 0, 2, 0) | {"launch": "second"}) as second:
            first.start.all_reduce(data, data).join()
            second.all_reduce(data, data)

    def peer():
        with connect(**keywords(stage.cluster, 1, 2, 1) | {"launch": "second"}) as second:
            second.all_reduce(data := np.ones(8, np.float32), data)

    with staged(3) as stage:
        programs = [Script(stage.cluster, peer), *stage.launch(work, [0, 2])]
        stage.kernel.run(3)
        stage.kill(2, programs[2])
        error, _ = stage.results(programs[:2], 30)
    assert "host h2 is dead" in str(error)
    assert (error.kind, error.hosts, error.ranks) == ("dead", ("h2",), ())


@pytest.mark.parametrize("source", [0, None])
def test_a_reform_leaves_out_no_rank_that_waits_in_a_receive(source):
    def work(group):
        subgroup = group.subgroup(range(3))
        group.barrier()
        if group.rank == 1:
            subgroup.abort()
        stage.sleep(0 if subgroup else 1)
        with pytest.raises(CollectiveError):
            subgroup.barrier() if subgroup else group.recv(np.zeros(1), source)
        if subgroup:
            subgroup.close()
        return group.reform()

    with staged(6) as stage:
        results = stage.results(stage.launch(work, range(6), timeout_s=30))
        sizes = [len(each.members) for each in results[:3]]
        require(sizes == [6] * 3, f"left out: the reforms ended with {sizes} members")


def test_a_receive_from_any_rank_may_be_answered_while_a_reform_waits():
    def work(group):
        group.barrier()
        if group.rank == 1:
            group.recv(np.zeros(1))
        elif group.rank == 2:
            stage.sleep(50)
            group.send(np.zeros(1), 1)
        return len(group.reform().members)

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3), timeout_s=60)) == [3] * 3


def test_survivors_make_a_subgroup_though_an_agent_has_restarted_since_the_loss():
    def work(group):
        group.barrier()
        stage.sleep(1000 if group.rank == 3 else 5)
        with pytest.raises(CollectiveError):
            group.barrier()
        stage.sleep(20 + 10 * (group.rank == 0))
        return bool(group.subgroup(range(3)).barrier())

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(3)
        stage.kill(3, programs[3])
        stage.kernel.run(10)
        stage.cluster.restart_agent("h1", 1)
        assert stage.results(programs[:3]) == [True] * 3


def test_a_paused_controller_puts_off_the_error_of_connect_by_little():
    with staged(2) as stage:
        stage.kernel.run(1)
        stage.cluster.pause_leader(60)
        (error,) = stage.results(stage.launch(lambda _: None, range(2), timeout_s=4)[:1], 8.6)
        assert isinstance(error, CollectiveError)
