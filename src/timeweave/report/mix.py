"""Why calls that run together take as long as they do."""

from __future__ import annotations

from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from timeweave.model.mix import Mix, MixSchedule
from timeweave.model.topology import BYTES_PER_S_PER_GBPS
from timeweave.model.units import format_time
from timeweave.plan.mix.planner import repriced
from timeweave.plan.mix.prices import mix_bound_s, price_mix
from timeweave.report.explanation import LISTED_LINKS, PRICED, Table, upgrade_table
from timeweave.report.upgrades import Upgrade, rank_changes
from timeweave.verify.joint_bound import bound_shares_s, joint_bound
from timeweave.verify.mix import MixVerdict


@dataclass(frozen=True)
class Kind:
    """The groups of one entry of the workload."""

    name: str
    collective: str
    groups: int
    alone_s: float  # their bound, if the other entries were idle
    bottleneck_s: float  # what they add to the joint bound
    finish_s: float


@dataclass(frozen=True, eq=False)
class MixExplanation:
    mix: Mix
    verdict: MixVerdict
    kinds: list[Kind]
    bottleneck: np.ndarray  # the links that the bound rests on; none if it is a latency
    upgrades: list[Upgrade]
    messages_s: float = 0.0  # that the busiest host needs to start its sends, if that is the limit

    def title(self) -> str:
        mix = self.mix
        return f"{len(mix.calls):,} groups of {sum(mix.ranks):,} ranks on {len(mix.hosts):,} hosts"

    def summary(self) -> list[str]:
        verdict = self.verdict
        if not verdict.sends:
            return ["No byte crosses between hosts, so there is nothing to schedule."]
        lines = [
            f"Together they take {format_time(verdict.finish_s)}, {verdict.ratio - 1:.2%} above "
            f"the lower bound of {format_time(verdict.bound_s)}."
        ]
        if self.messages_s:
            busy = f"one host needs {format_time(self.messages_s)} to start its sends"
            return [*lines, f"The cost of messages limits them: {busy}."]
        if not len(self.bottleneck):
            return [*lines, "Latency limits them, so faster links would not lower the bound."]
        most = max(self.kinds, key=lambda kind: kind.bottleneck_s)
        lines.append(
            f"Bandwidth limits them: {len(self.bottleneck):,} links, among them "
            f"{self.mix.topology.link_name(self.bottleneck[0])}. "
            f"{most.bottleneck_s / verdict.bound_s:.0%} of their load is from {most.name}."
        )
        if any(call.skew for call in self.mix.calls):
            lines.append("These are for the expected counts; a step's own skew adds to them.")
        return lines

    def tables(self) -> list[Table]:
        kinds: Table = [
            ("entry", "collective", "groups", "bound alone", "of the joint bound", "ends")
        ]
        for kind in self.kinds:
            times = map(format_time, (kind.alone_s, kind.bottleneck_s, kind.finish_s))
            kinds.append((kind.name, kind.collective, f"{kind.groups:,}", *times))
        links: Table = [("bottleneck link", "Gb/s")]
        for link in self.bottleneck[:LISTED_LINKS]:
            gbps = self.mix.rate[link] / BYTES_PER_S_PER_GBPS
            links.append((self.mix.topology.link_name(link), f"{gbps:.4g}"))
        if (more := len(self.bottleneck) - LISTED_LINKS) > 0:
            links.append((f"and {more:,} more", ""))
        return [table for table in (kinds, links, upgrade_table(self.upgrades)) if len(table) > 1]

    def to_json(self) -> dict[str, Any]:
        return asdict(self.verdict) | {
            "entries": list(map(vars, self.kinds)),
            "bottleneck": [{"link": self.mix.topology.link_name(link)} for link in self.bottleneck],
            "upgrades": list(map(vars, self.upgrades)),
        }


def explain_mix(plan: MixSchedule, verdict: MixVerdict) -> MixExplanation:
    mix, kinds = plan.mix, []
    entries = {
        name: Mix(mix.hosts, mix.ranks, tuple(call for call in mix.calls if call.kind == name))
        for name in dict.fromkeys(call.kind for call in mix.calls)
    }
    prices = {name: price_mix(own).price for name, own in entries.items()}
    plan, verdict = repriced(plan, verdict, price_mix(mix).price, *prices.values())
    for name, own in entries.items():
        alone_s = joint_bound(own.workloads, prices[name])
        share_s = float(bound_shares_s(own.workloads, plan.price).sum()) if own.workloads else 0.0
        finish_s = max(verdict.groups[call.name].finish_s for call in own.calls)
        collective = own.calls[0].workload.collective
        kinds.append(Kind(name, collective, len(own.calls), alone_s, share_s, finish_s))
    sends = np.bincount(np.concatenate([each.send_source for each in plan.schedules]), minlength=1)
    messages_s = float(sends.max() - 1) * mix.calls[0].workload.message_cost_s
    if messages_s > verdict.bound_s:
        return MixExplanation(mix, verdict, kinds, np.zeros(0, np.int64), [], messages_s)
    if not verdict.sends or sum(kind.bottleneck_s for kind in kinds) < verdict.bound_s * (1 - 1e-9):
        return MixExplanation(mix, verdict, kinds, np.zeros(0, np.int64), [])
    price = plan.price * (mix.rate > 0)
    weight = np.where(price >= PRICED * price.max(), price, 0.0)
    upgrades = rank_changes(
        mix.topology, weight, lambda changed: mix_bound_s(mix.changed(topology=changed))
    )
    bottleneck = np.argsort(-weight, kind="stable")[: np.count_nonzero(weight)]
    return MixExplanation(mix, verdict, kinds, bottleneck, [upgrade for upgrade, _ in upgrades])
