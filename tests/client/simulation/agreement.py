"""A model of what the agents agree on, as their clients see it: the rules, without the messages.

tests/simulation checks the real agreement against the same rules and deadlines.
"""

from __future__ import annotations

from collections import deque
from math import inf
from types import SimpleNamespace

import numpy as np

from tests.client.simulation.kernel import OWNER
from tests.simulation.job import require
from timeweave.errors import InputError
from timeweave.model.cause import Cause
from timeweave.model.membership import Departure
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.liveness.contact import SEARCH_S
from timeweave.protocol.liveness.processes import launch_of
from timeweave.remote.rendezvous import family_of

TICK_S = 0.25


class ContactTest:
    def __init__(self, *agents) -> None:
        self._agents, self._now = agents, agents[0].kernel.now
        self._since_s, self._reached = self._now(), None

    @property
    def reached(self) -> bool | None:
        if all(not agent.stopped and agent.cut_s == inf for agent in self._agents):
            self._reached = True
        return self._reached or (False if self._now() > self._since_s + SEARCH_S else None)

    def close(self) -> None:
        pass


class Node:
    """One agent's, for its real Door."""

    def __init__(self, agent) -> None:
        self._agent, cluster = agent, agent.cluster
        self._kernel, self._generations = cluster.kernel, cluster.generations
        fabric = SimpleNamespace(topology=cluster.topology)
        self.site = SimpleNamespace(host=agent.host, incarnation=agent.pid, fabric=fabric)
        self.services = SimpleNamespace(
            processes=SimpleNamespace(
                attach=self._hold,
                replace=lambda *_: None,
                detach=self.detach,
                gone=self._gone,
            )
        )
        self.known: list[Generation] = []
        self.retiring = ""
        self._holders: dict[object, tuple] = {}
        self._left_s: dict[int, float] = {}
        self.ended: dict[tuple[str, int], Verdict] = {}  # whose messages, by family and rank

    def test_contact(self, agent, survivors, silence_s) -> ContactTest:
        return ContactTest(self._agent, self._kernel.processes[agent[1] - 1])

    def note_exit(self, launch, ranks, generation, error) -> None:
        pass

    def end_messages(self, family, ranks, verdict) -> None:
        for rank in ranks:
            self.ended.setdefault((family, rank), verdict)

    def attach(self, client, membership, ranks, timeout_s, *_, **__) -> Generation:
        if not any(m.incarnation == self.site.incarnation for m in membership.members):
            raise InputError(f"the agent of host {self.site.host} has restarted since it formed")
        if membership not in self._generations:
            self._generations[membership] = Generation(self._agent.cluster, membership)
        self.known.append(generation := self._generations[membership])
        generation.attach(client, self._agent, ranks, timeout_s)
        self._hold(client, launch_of(membership), ranks)
        if self.retiring:
            generation.retire(self.retiring)
        return generation

    def _hold(self, client, launch, ranks) -> None:
        self._holders[client] = ranks

    def detach(self, client) -> None:
        self._left_s |= dict.fromkeys(self._holders.pop(client, ()), self._kernel.now())

    def _gone(self, launch, ranks) -> tuple[None, float]:
        return None, max(map(self.silent_s, ranks))

    def silent_s(self, rank: int) -> float:
        holders = [client for client, ranks in self._holders.items() if rank in ranks]
        return (
            holders[-1].silent_s() if holders else self._kernel.now() - self._left_s.get(rank, -inf)
        )

    def retire(self, reason: str) -> None:
        self.retiring = reason
        for each in self._generations.values():
            if each in self.known or each.agents[0] is self._agent:
                each.retire(reason)

    @property
    def retired(self) -> bool:
        return all(each.verdict for each in self.known)


class Generation:
    awaits_root = is_root_worth_waiting_for = False  # the model's root never pauses

    def __init__(self, cluster, membership) -> None:
        self._kernel, self._membership = cluster.kernel, membership
        self.agents = [cluster.kernel.processes[m.incarnation - 1] for m in membership.members]
        self._order = [rank for member in membership.members for rank in member.ranks]
        self._clients: dict[object, SimpleNamespace] = {}
        self._formed_s, self._called_s = self._kernel.now(), inf
        self._step, self._moving, self._committed = membership.committed_step + 1, False, False
        self._waiting_for: set = set()
        self._posted_s = dict.fromkeys(self.agents, 0.0)
        self._retiring, self.verdict = "", None
        self._late_s = -inf  # when a rank was last known not to have called
        cluster.world.after(TICK_S, self._tick, cluster.world)

    def attach(self, client, agent, ranks, timeout_s) -> None:
        if self.verdict:
            client.failed(self.verdict[0], True, *self.verdict[1:])
        else:
            seat = SimpleNamespace(agent=agent, ranks=ranks, calls=deque(), timeout_s=timeout_s)
            self._clients[client] = seat

    def set_timeouts(self, client, timeouts) -> None:
        if client in self._clients:
            self._clients[client].timeout_s = timeouts.arrival_s

    def call(self, client, calls) -> None:
        if client in self._clients:
            self._clients[client].calls.append(calls)
            if not self.verdict:
                self._begin()

    def leave(
        self, client, reason, resumable=False, blamed=(), departure=Departure.NONE, cause=None
    ) -> None:
        if (seat := self._clients.get(client)) and not hasattr(seat, "has_left"):
            seat.has_left = True  # its first reason stands
            words = f"rank {self._order.index(seat.ranks[0])} on host {seat.agent.host} {reason}"
            if not cause or cause.kind == "other":
                own = Cause("left" if departure else "aborted", seat.ranks, (seat.agent.host,))
                cause = None if blamed else own
            delay_s = self._kernel.random.choice([0, 0.1])  # in which a step may commit
            seat.agent.after(
                delay_s,
                self._post,
                seat.agent,
                lambda: self._end(words, blamed, resumable, departure, cause=cause),
            )

    def give_up(self, reason: str) -> None:
        for client in self._at(OWNER.get()):
            del self._clients[client]
            client.failed(reason, False, ())

    def retire(self, reason: str) -> None:
        self._retiring = reason
        if not self._moving or self._kernel.random.random() < 0.3:
            self._end(reason, (), True)

    def _post(self, agent, action) -> None:
        """In order for each agent, and not while it is cut off."""
        delay_s = self._kernel.random.choice([1e-4, 1e-3, 0.03]) * self._kernel.random.random()
        at_s = self._posted_s[agent] = max(
            self._posted_s[agent] + 1e-5, self._kernel.now() + delay_s
        )
        agent.after(at_s - self._kernel.now(), lambda: agent.cut_s < inf or action())

    def _at(self, agent) -> list:
        return [client for client, seat in self._clients.items() if seat.agent is agent]

    def _begin(self) -> None:
        seats = [seat for seat in self._clients.values() if seat.calls]
        if self._moving or not seats:
            return
        self._called_s = min(self._called_s, self._kernel.now())
        by_id = {i: call for s in seats for i, call in zip(s.ranks, s.calls[0], strict=True)}
        if len(by_id) < len(self._order):
            return
        calls = [by_id[i] for i in self._order]
        require(len({(c.collective, c.label) for c in calls}) == 1, "ranks paired different calls")
        results = dict(zip(self._order, _results(calls), strict=True))
        self._moving, step = True, self._step

        def hold(client) -> bool:
            seat = self._clients[client]
            for rank, call in zip(seat.ranks, seat.calls[0], strict=True):
                if results[rank]:
                    call.out[:] = results[rank]
            return client.held(step, "version", False)

        def decide() -> None:
            self._committed = True
            self._round(lambda client: client.decided(step), self._too_few, self._release)

        self._round(hold, lambda: not self._waiting_for, decide)

    def _round(self, tell, is_enough, then) -> None:
        waiting = self._waiting_for = set(self.agents)

        def visit(agent) -> None:
            if waiting is self._waiting_for and all(map(tell, self._at(agent))):
                waiting.discard(agent)
                if is_enough():
                    self._waiting_for = set()
                    then()

        for agent in self.agents:
            self._post(agent, lambda agent=agent: visit(agent))

    def _too_few(self) -> bool:
        members = dict(zip(self.agents, self._membership.members, strict=True))
        ranks = sum(len(members[agent].ranks) for agent in self._waiting_for)
        return self._membership.share(len(self._waiting_for), ranks) < 0.5

    def _release(self) -> None:
        for client, seat in self._clients.items():
            seat.calls.popleft()
            self._post(seat.agent, lambda client=client, step=self._step: client.committed(step))
        self._step, self._moving, self._committed, self._called_s = (
            self._step + 1,
            False,
            False,
            inf,
        )
        if self._retiring:
            self._end(self._retiring, (), True)
        else:
            self._begin()

    def _end(
        self, reason, blamed, resumable=False, departure=Departure.NONE, gone=False, cause=None
    ) -> None:
        if not self.verdict:
            cause = cause or (self._blame("silent", blamed) if blamed else None)
            self.verdict = reason, blamed, resumable, departure, gone, cause
            self._waiting_for = set()
            certain = not self._committed and self._kernel.random.random() < 0.7
            for client, seat in self._clients.items():
                self._post(
                    seat.agent, lambda c=client: c.failed(reason, certain, *self.verdict[1:])
                )

    def _blame(self, kind: str, hosts: tuple) -> Cause:
        ranks = (rank for m in self._membership.members if m.host in hosts for rank in m.ranks)
        return Cause(kind, tuple(ranks), hosts)

    def _tick(self, world) -> None:
        now_s, earliest_s = self._kernel.now(), self._formed_s - limits.INHERITED_S
        for client, seat in list(self._clients.items()):
            if now_s > max(seat.agent.cut_s, earliest_s) + limits.ROOT_SILENCE_S:
                del self._clients[client]
                blamed = (self.agents[0].host,)
                seat.agent.after(0, client.failed, "heard nothing from the root", False, blamed)
            elif self.verdict and seat.calls and seat.agent.cut_s < inf:
                left_s = max(seat.agent.cut_s, earliest_s) + limits.CLIENT_GIVES_UP_S - now_s
                seat.agent.after(0, client.beat, left_s, "the root fell silent")
        if not self.verdict:
            self._check(now_s, earliest_s)
        if not self.verdict or any(seat.agent.cut_s < inf for seat in self._clients.values()):
            world.after(TICK_S, self._tick, world)

    def _hear_of_unmade_route(self) -> None:
        family, made = (
            family_of(self._membership.group),
            [s.ranks[0] for s in self._clients.values()],
        )
        for agent, member in zip(self.agents, self._membership.members, strict=True):
            for rank in () if agent.stopped or agent.cut_s < inf else member.ranks:
                if rank not in made and (verdict := agent.node.ended.get((family, rank))):
                    how = False, verdict.departure, False, verdict.cause
                    self._end(verdict.reason, verdict.blamed, *how)

    def _check(self, now_s: float, earliest_s: float) -> None:
        silent_s = {}
        for agent, member in zip(self.agents, self._membership.members, strict=True):
            if agent.dead and self._kernel.random.random() < 0.5:
                words = f"host {agent.host} is dead: its agent has stopped"
                self._end(words, (), gone=True, cause=self._blame("dead", (agent.host,)))
            own_s = [] if agent.dead else map(agent.node.silent_s, member.ranks)
            silent_s[agent.host] = max(now_s - min(agent.frozen_s, agent.cut_s), 0, *own_s)
        host = max(silent_s, key=silent_s.get)
        since_s = max(now_s - silent_s[host], earliest_s)
        if self._called_s == inf:
            return
        self._hear_of_unmade_route()
        if now_s > since_s + limits.SILENCE_S:
            self._end(f"host {host} gave no sign of life", (host,))
        elif now_s > self._called_s + max(seat.timeout_s for seat in self._clients.values()):
            self._end("late", ())
        trouble = f"host {host} fell silent" * (now_s > since_s + 3)
        left_s = limits.CLIENT_GIVES_UP_S - (now_s - since_s) * bool(trouble)
        if not self._moving and not trouble:
            self._late_s = now_s
        ages_s = now_s - self._late_s, now_s - since_s
        for client, seat in self._clients.items():
            if seat.calls and not seat.agent.stopped:
                seat.agent.after(0, client.beat, left_s, trouble, *ages_s)


def _results(calls) -> list[bytes]:
    datas, size = [bytes(call.data) for call in calls], len(calls)
    if calls[0].collective == "all-gather":
        return [b"".join(datas)] * size
    require(calls[0].collective == "all-to-all", "the model has no other collective")
    blocks = []
    for call, data in zip(calls, datas, strict=True):
        counts = [len(data) // size] * size if call.counts is None else call.counts[:size]
        ends = np.cumsum([0, *counts])
        blocks.append([data[ends[i] : ends[i + 1]] for i in range(size)])
    return [b"".join(column) for column in zip(*blocks, strict=True)]
