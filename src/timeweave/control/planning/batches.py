"""Which needs of a job are solved as one flow, and what the others put on the links meanwhile."""

from __future__ import annotations

from collections.abc import Collection, Iterable

import numpy as np

from timeweave.control.planning.conditions import SHARE_GAIN
from timeweave.control.planning.needs import Need
from timeweave.control.state.records import Demand, Plan

# A solve of one group takes about a second for every 10,000 links, and each new sibling may cause
# another. So a job is planned jointly from so many groups, or from so many groups times links.
JOINT_FROM_GROUPS, JOINT_FROM_GROUP_LINKS, FEWEST_JOINT_GROUPS = 256, 50_000, 4
MOST_JOINT_HOSTS = 256  # a wider group is solved alone, and holds up no others
MOST_BATCH_PAIRS = 2_500_000  # the distinct calls of a job of 4,096 hosts, in under a gigabyte
# Calls that are smaller by more than this are another flow. Beside the larger ones they would weigh
# nothing, and so would not be spread at all.
SIZE_SPAN = 64

Kind = tuple[object, ...]


def is_joint(groups: int, links: int, was_joint: bool) -> bool:
    """A job stays so while its groups leave, or its end would cause many solves."""
    many = was_joint or groups >= JOINT_FROM_GROUPS or groups * links >= JOINT_FROM_GROUP_LINKS
    return many and groups >= FEWEST_JOINT_GROUPS


def may_join(demand: Demand) -> bool:
    return 1 < len(demand.hosts) <= MOST_JOINT_HOSTS and demand.host_bytes > 0


def go_together(one: Need, other: Need) -> bool:
    """Whether they may be parts of one flow."""
    if not (one.joint and other.joint and one.job == other.job):
        return False
    own, theirs = one.demand.host_bytes, other.demand.host_bytes
    alike = own <= SIZE_SPAN * theirs and theirs <= SIZE_SPAN * own
    return alike and one.demand.place[1:] == other.demand.place[1:]


def batch_of(first: Need, needs: Iterable[Need]) -> list[Need]:
    """`first`, and as many of these as can be solved with it."""
    batch, pairs = [first], len(first.demand.hosts) ** 2
    for need in needs:
        if need is not first and go_together(first, need):
            if (pairs := pairs + len(need.demand.hosts) ** 2) > MOST_BATCH_PAIRS:
                break
            batch.append(need)
    return batch


def kind_of(demand: Demand) -> Kind:
    """Equal for the calls that a parallel job makes at the same time, each in its own group."""
    return demand.collective, len(demand.hosts), demand.size, demand.varying, demand.experts


def loads_of(needs: Iterable[Need], links: int) -> dict[Kind, np.ndarray]:
    """The bytes that these needs' plans put on each link, if they are parts of a flow."""
    loads: dict[Kind, np.ndarray] = {}
    for need in needs:
        if need.plan and need.valid:
            if (kind := kind_of(need.demand)) not in loads:
                loads[kind] = np.zeros(links)
            used, link_bytes = need.plan.facts.link_bytes
            loads[kind][used] += link_bytes * need.copies
    return loads


def overdrawn(needs: Collection[Need], rate: np.ndarray, has_dead_links: bool) -> list[Plan]:
    """The plans on links that one kind's calls, each at its own pace, fill past the job's `rate`.

    Each flow fits, but repairs and their ends leave a job with parts of several flows. With dead
    links, all count at the slowest one's pace, as the coordinator will have them end together.
    A repair allows for that, so the groups that a fault has not touched keep their schedules.
    """
    kinds: dict[Kind, list[Plan]] = {}
    for need in needs:
        if need.plan and need.valid and need.plan.facts.most_load_s:
            kinds.setdefault(kind_of(need.demand), []).append(need.plan)
    found: list[Plan] = []
    for plans in kinds.values():
        least_s = max(plan.facts.most_load_s for plan in plans) * has_dead_links
        paces = np.zeros(len(rate))
        for facts in (plan.facts for plan in plans):
            paces[facts.link_bytes.at] += facts.link_bytes.values / max(facts.most_load_s, least_s)
        over = paces > SHARE_GAIN * rate
        found += (plan for plan in plans if over[plan.facts.used].any())
    return found
