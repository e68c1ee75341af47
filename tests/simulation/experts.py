"""Simulated dispatches and combines, for the same histories as the other collectives."""

from __future__ import annotations

from dataclasses import replace
from itertools import chain

import numpy as np

from tests.simulation.job import Job, StepData
from timeweave.client.experts.reference import on_trees
from timeweave.model.experts import Experts, Rule
from timeweave.model.routing import ROUTED_AT, Routing, busiest_host
from timeweave.model.workload import Workload
from timeweave.protocol.calls import RankCall

EXPERTS = Experts(64, 4, 24, 256)
SIDE_BYTES = 12


def routing_of(experts: int, busiest: int, tokens: list[int], targets: np.ndarray) -> Routing:
    """With every token's record, so it serves any host."""
    routing = Routing.blank(experts, targets.shape[1], busiest, tokens, len(targets))
    routing.records["number"], routing.records["targets"] = np.arange(len(targets)), targets
    return routing


def with_experts(workload: Workload, seed: int) -> Workload:
    """With domains drawn at random, since any valid rule must work. Most tokens are relayed."""
    hosts = list(workload.hosts)
    roomy = workload.topology.relay_buffer[hosts] >= EXPERTS.least_buffer_bytes
    drawn = np.random.default_rng(seed).integers(2, size=len(hosts))
    labels = np.where(workload.may_relay[hosts] & roomy, drawn, 2 + np.arange(len(hosts))).tolist()
    return replace(
        workload,
        collective="all-to-all",
        size=EXPERTS.size(sum(workload.ranks)),
        matrix=None,
        varying=True,
        experts=EXPERTS,
        rule=Rule(tuple(map(labels.index, labels))),
    )


def whole_routing(ranks: np.ndarray, tokens: np.ndarray, ids: np.ndarray) -> Routing:
    """For hosts with so many ranks, ranks with so many tokens, and one expert on each rank."""
    size, hosts = len(tokens), np.arange(len(ranks))
    host_of, sources = np.append(hosts.repeat(ranks), -1), np.arange(size).repeat(tokens)
    wanted = host_of[np.column_stack((sources, ids)), None] == hosts
    wants = np.zeros((size, len(ranks)), int)
    np.add.at(wants, sources, wanted.any(axis=1))
    busiest = busiest_host(wants, np.cumsum([0, *ranks]))
    return routing_of(size, busiest, tokens.tolist(), ids % (size + 1))


def token_words(routing: np.ndarray, sides: list[bytes]) -> list[np.ndarray]:
    """What each of a host's ranks gives beside its buffers."""
    given = routing.tobytes() + sides[0], *sides[1:]
    return [np.frombuffer(each + bytes(-len(each) % 8), np.int64) for each in given]


class TokenJob(Job):
    """`shape(step)` is "dispatch" or "combine". Every step has a routing of its own."""

    def step(self, number: int) -> StepData:
        if number not in self.steps:
            rng, size, kind = self._rng, self.size, self._shape(number)
            tokens = rng.integers(EXPERTS.tokens, 2 * EXPERTS.tokens, size) * (
                rng.random(size) < 0.9
            )
            ids = EXPERTS.draw([0], [rng.integers(1 << 30)], tokens.sum()) % size
            ids[rng.random(ids.shape) < 0.1] = -1
            wanted = [np.flatnonzero((ids == rank).any(axis=1)) for rank in range(size)]
            ranks = [len(member.ranks) for member in self.membership.members]
            routing, starts = whole_routing(ranks, tokens, ids), tokens.cumsum()[:-1]
            if kind == "dispatch":
                whole = rng.integers(256, size=(len(ids), EXPERTS.token_bytes + SIDE_BYTES))
                datas, sides = (
                    np.split(each.astype(np.uint8), starts)
                    for each in np.split(whole, [EXPERTS.token_bytes], axis=1)
                )
                right = [_buffer(whole[each]) for each in wanted]
                outs = [~each for each in right]
            else:
                width = EXPERTS.token_bytes // self.dtype.itemsize
                datas = [(rng.random((len(w), width)) * 120).astype(self.dtype) for w in wanted]
                sides = [np.zeros(0)] * size
                outs, right = [np.zeros((count, width), self.dtype) for count in tokens], None
            words = routing.encode(EXPERTS.token_bytes, SIDE_BYTES * (kind == "dispatch"))
            by_host = np.split(np.arange(size), np.cumsum(ranks)[:-1])
            words = [token_words(words, [sides[r].tobytes() for r in own]) for own in by_host]
            self.steps[number] = step = StepData(datas, outs, list(chain(*words)), kind)
            step.ids, step.right = np.split(ids, starts), right
        return self.steps[number]

    def expected(self, step: StepData) -> list[np.ndarray]:
        schedule = self.network.controller.versions[step.version].schedule
        return step.right or on_trees(schedule, step.ids, step.data, num_experts=self.size)

    def rank_call(self, number: int, step: StepData, rank: int) -> RankCall:
        data, out = (each[rank].reshape(-1).view(np.uint8).data for each in (step.data, step.out))
        what = step.op, step.data[rank].dtype.name, "", f"rows{ROUTED_AT}{number}"
        return RankCall(number, *what, data.toreadonly(), out, step.counts[rank])


def _buffer(rows: np.ndarray) -> np.ndarray:
    parts = np.split(rows.astype(np.uint8), [EXPERTS.token_bytes], axis=1)
    return np.concatenate([part.ravel() for part in parts])
