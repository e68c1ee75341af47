"""What copying tokens gains, on one skewed step drawn from a dispatch's workload."""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np

from timeweave.model.experts import copies
from timeweave.model.units import format_size, format_time
from timeweave.model.workload import Workload
from timeweave.plan import api
from timeweave.plan.experts import likely_cuts
from timeweave.verify.experts import token_bound

MOST_DRAWS = 1 << 25  # tokens x experts; a larger step is sampled, and scaled up
LISTED_DOMAINS = 4


@dataclass(frozen=True)
class Copies:
    title: str
    domains: list[list[str]]  # those of several hosts
    times_s: dict[str, float]  # how long the busiest link is busy, on the best routes
    token_bound_s: float

    def sentences(self) -> list[str]:
        if not self.domains:
            return ["Each host gets its own copy of a token: no relay would gain enough."]
        some = [f"{len(hosts)} with {hosts[0]}" for hosts in self.domains[:LISTED_DOMAINS]]
        more = ", ..." * (len(self.domains) > LISTED_DOMAINS)
        own_s, blind_s = self.times_s["this rule"], self.times_s["one copy a host"]
        gain = f"Without them, a skewed step would take {blind_s / (own_s or 1):.2f} times as long."
        return [
            f"A token enters each of {len(self.domains)} domains once, and is copied there. "
            f"Their hosts: {', '.join(some)}{more}.",
            f"The blind senders are given those copies too. {gain}",
        ]

    def table(self) -> list[tuple[str, ...]]:
        rows = {"each token counted once (bound)": self.token_bound_s} | self.times_s
        own_s = self.times_s["this rule"]
        heading: list[tuple[str, ...]] = [("a skewed step", "time", "over this rule")]
        return heading + [
            (name, format_time(time_s), f"{time_s / own_s:.2f}" if own_s else "")
            for name, time_s in rows.items()
        ]


def compare_copies(workload: Workload) -> Copies:
    assert workload.experts
    experts, size, hosts = workload.experts, sum(workload.ranks), np.array(workload.hosts)
    tokens = min(experts.tokens, max(MOST_DRAWS // (size * experts.count), 1))
    token_bytes = experts.token_bytes * experts.tokens / tokens
    host_of = np.repeat(np.arange(len(hosts)), workload.ranks)
    sources = np.repeat(np.arange(size), tokens)
    targets = experts.draw([0], [1], len(sources)) * size // experts.count
    firsts = np.cumsum((0, *workload.ranks[:-1]))
    by_rank = np.add.reduceat(copies(range(size), sources, targets), firsts)
    sent = {
        "this rule": copies(workload.domains, host_of[sources], host_of[targets]),
        "one copy a host": copies(range(len(hosts)), host_of[sources], host_of[targets]),
        "one copy a rank (plain all-to-all)": np.add.reduceat(by_rank, firsts, axis=1),
    }
    plain = replace(workload, ranks=(1,) * len(hosts), size=None, experts=None, rule=None)
    ends = hosts[host_of[sources]], hosts[host_of[targets]]
    names, domains = np.array(workload.topology.names)[hosts], np.array(workload.domains)
    return Copies(
        f"Dispatch of {experts.tokens:,} tokens of {format_size(experts.token_bytes)} a rank "
        f"to the top {experts.top_k} of {experts.count:,} experts",
        [names[domains == first].tolist() for first in np.flatnonzero(np.bincount(domains) > 1)],
        {
            name: api.bound_s(replace(plain, matrix=(counts * token_bytes).astype(np.int64)))
            for name, counts in sent.items()
        },
        token_bound(workload, likely_cuts(workload), *ends) * token_bytes,
    )
