"""Why a schedule takes as long as it does, as figures and as sentences."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, Literal

import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.share import Share
from timeweave.model.topology import BYTES_PER_S_PER_GBPS
from timeweave.model.units import format_size, format_time
from timeweave.plan.blind import blind_times_s
from timeweave.report.experts import Copies, compare_copies
from timeweave.report.measured import Measured
from timeweave.report.upgrades import Upgrade, healthy_rates, rank_upgrades
from timeweave.report.usage import link_usage
from timeweave.verify import Verdict
from timeweave.verify.bound import flight_bound, transfer_bound

Limit = Literal["links", "latency", "message cost", "nothing"]
Table = list[tuple[str, ...]]  # the first row is the heading
LISTED_LINKS = 8
PRICED = 0.05  # of the highest price; below it a link's price is noise from the solver


@dataclass(frozen=True, eq=False)
class Explanation:
    schedule: Schedule
    verdict: Verdict
    limit: Limit
    floors_s: dict[Limit, float]  # what each limit alone would allow
    bottleneck: np.ndarray  # the links that the bound rests on, slow ones first
    usage: np.ndarray  # links x slots of time
    healthy_rate: np.ndarray
    blind_s: dict[str, float]
    upgrades: list[Upgrade]
    measured: Measured | None
    copies: Copies | None = None  # for a dispatch

    def title(self) -> str:
        workload = self.schedule.workload
        size = "a matrix" if workload.size is None else format_size(workload.size)
        what = self.copies.title if self.copies else f"{workload.collective.capitalize()} of {size}"
        return f"{what}, {sum(workload.ranks):,} ranks on {len(workload.hosts):,} hosts"

    def summary(self) -> list[str]:
        if self.limit == "nothing":
            return ["No byte crosses between hosts, so there is nothing to schedule."]
        verdict = self.verdict
        name, blind_s = min(self.blind_s.items(), key=lambda item: item[1])
        lines = [
            f"The schedule takes {format_time(verdict.finish_s)}, {verdict.ratio - 1:.2%} above "
            f"the lower bound of {format_time(verdict.bound_s)}."
            + " It is a fallback."
            * self.schedule.fallback,
            self._limit_sentence(),
            f"The best topology-blind sender ({name}) would take {format_time(blind_s)}, "
            f"{blind_s / verdict.finish_s:.2f} times as long.",
            self._upgrade_sentence(),
        ]
        if isinstance(self.schedule.workload.topology, Share):
            lines.append("Its rates and times are for its own share of each link.")
        lines += self.copies.sentences() if self.copies else []
        return lines + ([self.measured.sentence(verdict.ratio)] if self.measured else [])

    def _limit_sentence(self) -> str:
        floor = format_time(self.floors_s[self.limit])
        if self.limit == "latency":
            return f"Latency limits it: the farthest pair of hosts is {floor} apart."
        if self.limit == "message cost":
            return (
                f"The cost of messages limits it: the busiest host needs {floor} to start its own."
            )
        topology, links = self.schedule.workload.topology, self.bottleneck
        slow = np.count_nonzero(self.healthy_rate[links] > topology.rate[links])
        busy = np.average(self.usage[links].mean(axis=1), weights=topology.rate[links])
        which = topology.link_name(links[0])
        which = f"{len(links):,} links, among them {which}," if len(links) > 1 else f"link {which}"
        sentence = (
            f"Bandwidth limits it: {which} must carry {floor} of traffic, at {busy:.1%} load."
        )
        return sentence + f" Slow links among them: {slow}." * bool(slow)

    def _upgrade_sentence(self) -> str:
        if self.limit != "links":
            return "Faster links would not move that limit."
        if not self.upgrades:
            return "None of the repairs and upgrades that were tried would lower the bound."
        best = self.upgrades[0]
        planned = f", and a new plan takes {format_time(best.finish_s)}" if best.finish_s else ""
        return (
            f"Start here: {best.action[0].lower()}{best.action[1:]}. "
            f"It lowers the bound by {best.saving:.1%}{planned}."
        )

    def bottleneck_table(self) -> Table:
        topology = self.schedule.workload.topology
        rows: Table = [("bottleneck link", "Gb/s", "neighbours' Gb/s", "load")]
        for link in self.bottleneck[:LISTED_LINKS]:
            gbps = np.array([topology.rate[link], self.healthy_rate[link]]) / BYTES_PER_S_PER_GBPS
            usual = f"{gbps[1]:.4g}" if gbps[1] > gbps[0] else ""
            load = f"{self.usage[link].mean():.1%}"
            rows.append((topology.link_name(link), f"{gbps[0]:.4g}", usual, load))
        if (more := len(self.bottleneck) - LISTED_LINKS) > 0:
            rows.append((f"and {more:,} more", "", "", ""))
        return rows

    def senders_s(self) -> dict[str, float]:
        fastest_first = sorted(self.blind_s.items(), key=lambda item: item[1])
        return {"this schedule": self.verdict.finish_s, **dict(fastest_first)}

    def sender_table(self) -> Table:
        heading: Table = [("sender", "time", "ratio")]
        return heading + [
            (name, format_time(time_s), f"{time_s / self.verdict.bound_s:.3f}")
            for name, time_s in self.senders_s().items()
        ]

    def upgrade_table(self) -> Table:
        return upgrade_table(self.upgrades)

    def tables(self) -> list[Table]:
        if self.limit == "nothing":
            return []
        tables = self.bottleneck_table(), self.sender_table(), self.upgrade_table()
        copies = [self.copies.table()] if self.copies else []
        return [table for table in (*copies, *tables) if len(table) > 1]

    def to_json(self) -> dict[str, Any]:
        topology = self.schedule.workload.topology
        return {
            **vars(self.verdict),
            "limit": self.limit,
            "floors_s": self.floors_s,
            "bottleneck": [
                {"link": topology.link_name(link), "load": float(self.usage[link].mean())}
                for link in self.bottleneck
            ],
            "blind_s": self.blind_s,
            **({"dispatch": vars(self.copies)} if self.copies else {}),
            "upgrades": [vars(upgrade) for upgrade in self.upgrades],
            "measured_ratio": self.measured.median_ratio() if self.measured else None,
        }


def upgrade_table(upgrades: list[Upgrade]) -> Table:
    heading: Table = [("change", "cables", "new bound", "saves", "new plan")]
    return heading + [
        (
            each.action,
            f"{each.cables:,}",
            format_time(each.bound_s),
            f"{each.saving:.1%}",
            format_time(each.finish_s) if each.finish_s else "",
        )
        for each in upgrades
    ]


def _bottleneck_weights(schedule: Schedule) -> np.ndarray:
    """Each link's price in the certificate, or 1 if it crosses the certificate's cut."""
    workload, topology = schedule.workload, schedule.workload.topology
    if workload.collective == "all-to-all":
        price = schedule.certificate * (workload.rate > 0)
        return np.where(price >= PRICED * price.max(), price, 0.0)
    sending = schedule.certificate.astype(bool) != (workload.collective == "reduce-scatter")
    return (sending[topology.tail] & ~sending[topology.head] & (workload.rate > 0)).astype(float)


def explain(schedule: Schedule, verdict: Verdict, measured: Measured | None = None) -> Explanation:
    """`verdict` is the verifier's, for this schedule."""
    workload, topology = schedule.workload, schedule.workload.topology
    healthy = healthy_rates(topology)
    if not verdict.sends:
        none, idle = np.zeros(0, np.int64), np.zeros((len(healthy), 1))
        return Explanation(schedule, verdict, "nothing", {}, none, idle, healthy, {}, [], None)
    floors_s: dict[Limit, float] = {
        "links": transfer_bound(workload, schedule.certificate),
        "latency": flight_bound(workload),
        "message cost": float(schedule.messages_s.max()),
    }
    limit = max(floors_s, key=floors_s.__getitem__)
    weight = _bottleneck_weights(schedule)
    listed = np.count_nonzero(weight) if limit == "links" else 0
    return Explanation(
        schedule,
        verdict,
        limit,
        floors_s,
        bottleneck=np.lexsort((-weight, healthy == topology.rate, weight == 0))[:listed],
        usage=link_usage(schedule, verdict.finish_s),
        healthy_rate=healthy,
        blind_s=blind_times_s(workload),
        upgrades=rank_upgrades(workload, weight) if limit == "links" else [],
        measured=measured,
        copies=compare_copies(workload) if workload.experts else None,
    )
