"""Messages on the simulated cluster: each arrives once or is reported, and no wait is endless.

Each story comes with the old bug that it would catch.
"""

from math import inf
from random import Random

import numpy as np
import pytest

from tests.client.simulation.agreement import Node
from tests.client.simulation.planting import nothing, planting
from tests.client.simulation.programs import staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError
from timeweave.client.messages import pairs, route
from timeweave.client.session import errors_met
from timeweave.control.groups.membership import generations, reachability, verdicts
from timeweave.remote.rendezvous import Message

PROMISE_S = 30


class Streams:
    """Rank i sends 0, 1, 2... to rank i + 2, going by `counted`. Ranks 4 on only reform."""

    def __init__(self, stage, size: int, listens: bool = False) -> None:
        self.stage, self.size, self.listens = stage, size, listens
        self.done = [0] * size
        self.programs = stage.launch(self._work, range(size), timeout_s=600)

    def _work(self, group) -> None:
        me, number = group.rank, np.zeros(1, np.int64)
        while True:
            if self.listens and me < 2 and group.size == self.size:
                group.irecv(np.zeros(1), me + 2, tag=9)
            try:
                while group.size == self.size:
                    if me < 2:
                        group.send(np.array([self.done[me]]), me + 2)
                    elif me < 4:
                        group.recv(number, me - 2)
                    else:
                        group.recv(number, 0, tag=9)
                    self._count(me, number)
                self.stage.sleep(1)
                group._reform(admit=True)
            except CollectiveError:
                if group._reform(admit=True).counted:
                    self._count(me, number)

    def _count(self, me: int, number: np.ndarray) -> None:
        if 2 <= me < 4:
            require(number[0] == self.done[me], f"message {self.done[me]} was {number[0]}")
        self.done[me] += 1

    def go_on(self) -> None:
        due = [each + 3 for each in self.done[:4]]
        moved = self.stage.kernel.run(200, lambda: all(np.greater(self.done[:4], due)))
        ended = [each.result for each in self.programs if each.ended]
        require(moved and not ended, f"the streams stand still: {ended}")
        self.stage.kernel.run(0.05 * self.stage.kernel.random.random())


def crash_agent(stage, host: str) -> None:
    stage.cluster.agents[host].die()
    stage.cluster.start_agent(host)


def agents_crash_under_streams(seed=0, listens=False):
    with staged(4, seed) as stage:
        streams = Streams(stage, 4, listens)
        for number in range(16):
            streams.go_on()
            crash_agent(stage, f"h{number % 4}")
        streams.go_on()


def senders_also_have_a_receive_open():
    agents_crash_under_streams(listens=True)


def cut_for_a_while(stage, hosts, for_s: float) -> None:
    for host in hosts:
        stage.cluster.agents[host].cut_s = stage.kernel.now()
    stage.kernel.run(for_s)
    for host in hosts:
        stage.cluster.agents[host].cut_s = inf


def receivers_are_left_out_and_admitted():
    with staged(5) as stage:
        streams = Streams(stage, 5)
        for _ in range(12):
            streams.go_on()
            cut_for_a_while(stage, ["h2", "h3"], 45)
        streams.go_on()


def a_pipelines_first_rank_dies_before_it_sends():
    def work(group):
        stages = group.subgroup(range(group.size))
        stages.barrier()
        if not group.rank:
            stage.sleep(1000)
        with pytest.raises(CollectiveError):
            stages.recv(np.zeros(1), group.rank - 1)
        return stage.kernel.now()

    with staged(5) as stage:
        programs = stage.launch(work, range(5), timeout_s=600)
        stage.kernel.run(5)
        programs[0].die()
        due_s = stage.kernel.now() + PROMISE_S
        require(max(stage.results(programs[1:])) < due_s, "a stage heard of it late")


def the_sender_of_a_first_message_fails_in_a_collective():
    def work(group):
        group.barrier()
        with pytest.raises(CollectiveError):
            stage.sleep(1000 * (group.rank == 2))
            group.recv(np.zeros(1), 0) if group.rank else group.barrier()
        return stage.kernel.now()

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(5)
        programs[2].die()
        due_s = stage.kernel.now() + PROMISE_S
        require(max(stage.results(programs[:2])) < due_s, "the receiver heard of it late")


def a_rank_with_nothing_to_send_closes():
    def work(group):
        with group:
            group.barrier()
            stage.sleep([0, 40, 1][group.rank])
            if group.rank == 1:
                group.send(np.ones(1), 0)
            elif group.rank == 0:
                group.recv(out := np.zeros(1))
                return out[0]

    with staged(3) as stage:
        found = stage.results(stage.launch(work, range(3), timeout_s=120))
        require(found == [1, None, None], f"they ended with {found}")


def a_receiver_sticks_after_the_header():
    def work(group):
        group.barrier()
        group.arrival_timeout_s, data = 5, np.zeros(1000)
        if group.rank:
            group.irecv(data, 0)
            stage.sleep(1000)
        stage.sleep(10)
        group.send(data, 1)

    with staged(2) as stage:
        programs = stage.launch(work, range(2))
        stage.kernel.run(5)
        programs[1].stop()
        (error,) = stage.results(programs[:1], within_s=15)
        require("late: the send" in str(error), f"it ended with {error!r}")


def ring(stage, size: int, wait_s: float = 0.0):
    """Each rank's members after its first reform, or why that has left it out."""

    def work(group):
        with pytest.raises(CollectiveError):
            while True:
                sending = group.isend(np.zeros(1), (group.rank + 1) % size)
                group.recv(np.zeros(1), (group.rank - 1) % size)
                sending.wait()
                stage.sleep(0.5)
        stage.sleep(wait_s)
        return group.reform().members

    programs = stage.launch(work, range(size))
    stage.kernel.run(5)
    return programs


def a_host_of_a_ring_is_unplugged():
    with staged(5) as stage:
        programs = ring(stage, 5)
        stage.cluster.agents["h3"].cut_s = stage.kernel.now()
        found = stage.results(programs)
        require(found[0] == (0, 1, 2, 4), f"they ended with {found}")


def a_cut_heals_before_the_reform():
    with staged(5) as stage:
        programs = ring(stage, 5, wait_s=12)
        cut_for_a_while(stage, ["h3"], 28)
        found = stage.results(programs)
        require(found == [(0, 1, 2, 3, 4)] * 5, f"they ended with {found}")


def _any_commit_settles(monkeypatch):
    def last_messages(self, real=pairs.Pairs.last_messages):
        return tuple(each._replace(number=each.number + 1) for each in real(self))

    monkeypatch.setattr(pairs.Pairs, "last_messages", last_messages)


def _first_failure_counts(monkeypatch):
    def end(self, transfer, outcome, real=pairs.Pairs.end):
        if isinstance(outcome, CollectiveError):
            self._channel.ledger.met.note(
                errors_met.Way.CALL_RAISED, self, min([transfer.number, *self._unfinished])
            )
        real(self, transfer, outcome)

    monkeypatch.setattr(pairs.Pairs, "end", end)


def _only_members_are_heard(monkeypatch):
    def settle(owed, admitted, entered):
        members = [join for join in admitted if join.ranks[0] in entered]
        return verdicts.settle_messages((), members, entered)

    monkeypatch.setattr(generations, "settle_messages", settle)


def _nothing_is_blamed_or_tested(monkeypatch):
    monkeypatch.setattr(route, "Failure", lambda reason, _, departure: pairs.Failure(reason))
    untested(monkeypatch)


untold = planting(Node, "end_messages", nothing)
untested = planting(reachability.Muster, "contacts", lambda *_: reachability.Contacts())
BUGS = {
    agents_crash_under_streams: _any_commit_settles,
    senders_also_have_a_receive_open: _first_failure_counts,
    receivers_are_left_out_and_admitted: _only_members_are_heard,
    a_pipelines_first_rank_dies_before_it_sends: untold,
    the_sender_of_a_first_message_fails_in_a_collective: untold,
    a_rank_with_nothing_to_send_closes: untold,
    a_receiver_sticks_after_the_header: planting(route.Route, "is_late", nothing),
    a_host_of_a_ring_is_unplugged: _nothing_is_blamed_or_tested,
    a_cut_heals_before_the_reform: untested,
}


@pytest.mark.parametrize("story", BUGS, ids=lambda each: each.__name__)
def test_no_promise_breaks(story):
    story()


@pytest.mark.parametrize("story", BUGS, ids=lambda each: each.__name__)
def test_its_planted_bug_is_caught(story, monkeypatch):
    BUGS[story](monkeypatch)
    with pytest.raises(Violation):
        story()


@pytest.mark.parametrize("seed", range(10))
def test_streams_survive_random_faults(seed):
    random = Random(seed)
    with staged(5, seed) as stage:
        streams = Streams(stage, 5, listens=seed % 2 == 1)
        for _ in range(8):
            streams.go_on()
            hosts = [f"h{number}" for number in random.sample(range(1, 5), 2)]
            match random.choice(["crash", "cut", "restart", "restart and crash"]):
                case "crash":
                    crash_agent(stage, hosts[0])
                case "cut":
                    cut_for_a_while(stage, hosts[: random.randint(1, 2)], random.choice([28, 45]))
                case restart:
                    stage.cluster.restart_agent(hosts[0], away_s=0.2)
                    stage.kernel.run(0.3 * random.random())
                    if "crash" in restart:
                        crash_agent(stage, hosts[1])
                    stage.kernel.run(5)
        streams.go_on()


def test_a_route_is_settled_once_for_ends_that_come_apart():
    def end(rank: int, saw: int):
        seen, doubt = Message(0, 0, 1, saw), Message(0, 0, 1, 7)
        return [
            generations.Join("j", "g", "t", "h", 0, (rank,), 2, messages=(seen,), doubts=(doubt,))
        ]

    for first_saw, later_saw in (7, 6), (6, 7):
        first, owed = verdicts.settle_messages((), end(0, first_saw), {0})
        _, owed = verdicts.settle_messages(owed, [], {0})
        later, owed = verdicts.settle_messages(owed, end(1, later_saw), {0})
        assert first == later == (Message(0, 0, 1, 7),) * (first_saw == 7)
        assert verdicts.settle_messages(owed, [], {0, 1}) == ((), ())


def test_a_routine_reform_does_not_hide_a_subgroups_failed_call():
    def work(group):
        partial, part = np.zeros(1), group.subgroup(range(2))
        part.start.all_reduce(partial, np.ones(1)) if group.rank else part.abort()
        stage.sleep(2)
        group.reform()
        group.all_reduce(np.zeros(1), partial)

    with staged(2) as stage:
        for error in stage.results(stage.launch(work, range(2))):
            assert "earlier call on the same buffer failed" in str(error)
