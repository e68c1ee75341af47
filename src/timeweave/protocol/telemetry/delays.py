"""A root's sums of what each host has cost its group, from one heartbeat to the next."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from timeweave.model.topology import Topology
from timeweave.protocol.calls import Roster
from timeweave.protocol.slices import LINK, Summary
from timeweave.remote.health import GroupDelays, HostDelay, Symptom
from timeweave.remote.rendezvous import launch_name

# The steps that span a multiple of this are samples, so short ones pay next to nothing for them.
SAMPLE_GAP_S = 0.197  # no round number, with which a program's rhythm might keep time
LISTED_HOSTS = 32  # for each symptom: a rack or two
LISTED_SHARE = 0.02  # of the time, at least
BORNE_OUT = 0.75  # of the time that a guess at rates predicts. Ratings err by a quarter
WHOLE = 1.15  # times its plan, that a step on whole links may take
CROWDED = 1.6  # and on busy cores. A rating that the step belies explains none of that
MOST = 0.75  # of the hosts. What so many lose is the job's nature, and no sickness


def usual(values: np.ndarray) -> float:
    """What most hosts do not exceed."""
    place = int(MOST * (len(values) - 1))
    return float(np.partition(values, place)[place])


def is_sample(previous_s: float, committed_s: float) -> bool:
    return previous_s // SAMPLE_GAP_S < committed_s // SAMPLE_GAP_S


@dataclass
class Sample:
    """A step, on the root's clock."""

    summary: Summary
    called_s: np.ndarray  # by position, less what other groups are to blame for
    previous_s: float  # when the step before it committed
    committed_s: float
    planned_s: float
    last_s: float = float("-inf")  # the last call, if other groups made it later
    away_s: float = 0.0  # the median host's, in other groups
    planning_s: float = 0.0
    uneven_s: float = 0.0


class Delays:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.span_s = self.computing_s = self.overrun_s = self.uneven_s = self.planning_s = 0.0
        self.links_s, self.slowest_link, self.busiest_host = 0.0, "", ""
        self.has_dead_trunk = False
        self.late_ranks: dict[int, int] = {}  # by position
        self._lost_s: dict[Symptom, np.ndarray] = {}  # the sums, and the most in one sample

    def add(
        self, step: Sample, since_s: float, topology: Topology, slow: Mapping[int, float]
    ) -> None:
        """It stands for the time since the last sample, and a short one for the steps like it."""
        length_s, called_s = step.committed_s - step.previous_s, step.called_s
        weight = max(SAMPLE_GAP_S / length_s, 1.0)
        median_s = float(np.sort(called_s)[(len(called_s) - 1) // 2])
        began_s = max(step.last_s, float(called_s.max())) + step.planning_s
        moving_s = min(step.committed_s - began_s, length_s)
        over_s = max(moving_s - float(step.planned_s), 0.0)
        self.span_s += step.committed_s - since_s
        self.computing_s += weight * max(median_s - step.previous_s - step.away_s, 0.0)
        self.planning_s += weight * min(step.planning_s, length_s)
        self.uneven_s += weight * min(step.uneven_s, over_s)
        self.overrun_s += weight * max(over_s - step.uneven_s, 0.0)
        self._charge("late", weight * (called_s - median_s).clip(0, length_s))
        if slow:
            self.slowest_link = topology.link_name(min(slow, key=slow.__getitem__))
            dead = [link for link, left in slow.items() if not left]
            ends = np.minimum(topology.tail[dead], topology.head[dead])
            self.has_dead_trunk |= bool((ends >= len(topology.hosts)).any())
        if needs := needs_of(step.summary, topology, slow):
            # A rating may be wrong, so no more is gained than the step has really taken.
            scale = float(step.planned_s / (step.summary.finish_s or 1))
            took_s = (moving_s - step.uneven_s) / scale if scale else 0.0
            own_s = np.where(took_s > BORNE_OUT * needs.alike_s, needs.alike_s, needs.own_s)
            floor_s = needs.floor_s * np.where(took_s > BORNE_OUT * own_s, WHOLE, CROWDED)
            gains_s = weight * scale * (own_s.clip(max=took_s) - floor_s).clip(0)
            self._charge("ports", gains_s)
            in_all_s = weight * scale * (min(needs.all_s, took_s) - needs.whole_s)
            self.links_s += max(in_all_s - float(gains_s.max()), 0.0)

    def _charge(self, symptom: Symptom, lost_s: np.ndarray) -> None:
        """By position."""
        sums = self._lost_s.setdefault(symptom, np.zeros((2, len(lost_s))))
        sums[0] += lost_s
        np.maximum(sums[1], lost_s, out=sums[1])

    def report(self) -> GroupDelays:
        hosts, roster = [], self._roster
        for symptom, (lost_s, longest_s) in self._lost_s.items():
            lost_s = lost_s - max(usual(lost_s), 0)
            for i in np.argsort(-lost_s)[:LISTED_HOSTS].tolist():
                if lost_s[i] > LISTED_SHARE * self.span_s:
                    times_s, rank = (float(lost_s[i]), float(longest_s[i])), self.late_ranks.get(i)
                    rank = roster.membership.members[i].ranks[0] if rank is None else rank
                    hosts.append(HostDelay(roster.hosts[i], symptom, *times_s, rank))
        group = roster.membership.job, launch_name(roster.membership.group), roster.id
        sums_s = self.span_s, self.computing_s, self.overrun_s, self.uneven_s, self.planning_s
        return GroupDelays(
            *group,
            *sums_s,
            self.busiest_host,
            self.links_s,
            self.slowest_link,
            self.has_dead_trunk,
            hosts,
        )


class Needs(NamedTuple):
    """A schedule's times."""

    all_s: float  # as the links are rated
    whole_s: float  # on whole links
    floor_s: float  # on whole ports
    own_s: np.ndarray  # by position: what that host's ports need
    alike_s: np.ndarray  # the same if each is as slow as its slowest, which is often rated first


def needs_of(summary: Summary, topology: Topology, slow: Mapping[int, float]) -> Needs | None:
    """Frames can move among a node's links, so those are one."""
    if not slow or summary.wiring != topology.wiring:
        return None
    planned, rate = np.frombuffer(summary.links, LINK), topology.rate.astype(float)
    rate[list(slow)] *= list(slow.values())
    sizes = np.bincount(planned["link"], planned["bytes"], len(rate))
    ends, hosts = np.array([topology.tail, topology.head]), len(topology.hosts)
    # A host's ports, or a switch's links to other switches.
    counted = (ends < hosts) | (ends.min(axis=0) >= hosts)

    def busy_s(rates: np.ndarray) -> np.ndarray:
        """By node. One with no way left is in no step that commits, so that estimate is wrong."""
        size, width = (
            np.array([np.bincount(ends[i], it * counted[i], len(topology.names)) for i in (0, 1)])
            for it in (sizes, rates)
        )
        return np.divide(size, width, out=np.zeros_like(size), where=width > 0).max(axis=0)

    now_s, whole_s = busy_s(rate), float(busy_s(topology.rate).max())
    places, alike = [topology.index[host] for host in summary.hosts], rate.copy()
    for nodes in ends:
        least = np.ones(len(topology.names))
        for link in (link for link, left in slow.items() if left and nodes[link] < hosts):
            least[nodes[link]] = min(least[nodes[link]], slow[link])
        alike = np.minimum(alike, topology.rate * least[nodes])
    floor_s = float(now_s[hosts:].max(initial=whole_s))
    return Needs(float(now_s.max()), whole_s, floor_s, now_s[places], busy_s(alike)[places])
