"""Rules 1 and 2: an account of the seconds that each host has cost each launch."""

from __future__ import annotations

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass
from math import inf
from statistics import median_low
from typing import NamedTuple

import numpy as np

from timeweave.control.health import tuning
from timeweave.protocol.telemetry.delays import usual
from timeweave.remote.health import GroupDelays, Lost, LostTo, Symptom, Vitals

# A host that stands still also calls late and seems to have dead ports, so these are in order.
CAUSES_FIRST: tuple[Symptom, ...] = ("stalls", "packets", "ports", "late")
OWN = -1  # in place of a group, for what hosts say of themselves

Key = tuple[str, Symptom]


@dataclass
class Account:
    """Since the host last owed nothing."""

    host: str
    symptom: Symptom
    since_s: float
    owed_s: float = 0.0  # what it has cost, less the tolerance
    longest_s: float = 0.0
    share: float = 0.0  # of the time, lately
    costly_s: float = -inf  # when it last cost more than the tolerance
    heard_s: float = 0.0
    span_s: float = 0.0  # of the last report

    def charge(self, lost_s: float, longest_s: float, span_s: float, now_s: float) -> None:
        self.owed_s += lost_s - tuning.TOLERANCE * span_s
        self.longest_s = max(self.longest_s, min(longest_s, lost_s))
        weight = span_s / max(min(now_s - self.since_s, tuning.LASTED_S), span_s)
        self.share += weight * (min(lost_s / span_s, 1) - self.share)
        self.heard_s, self.span_s = now_s, span_s
        if lost_s > tuning.TOLERANCE * span_s:
            self.costly_s = now_s

    def pays_for(self, move_s: float) -> bool:
        has_lasted = self.costly_s >= self.since_s + tuning.LASTED_S
        return has_lasted and self.owed_s - self.longest_s >= move_s


class Reading(NamedTuple):
    """One host's last heartbeat."""

    paused: float = 0.0  # a share of the time
    queued: float = 0.0  # likewise, for which its agent waited for a processor
    contention: float = 0.0  # that wait, over its time on one
    lost_packets: float = 0.0  # a share
    load_bytes: float = 0.0


class Diagnosis:
    """One launch's."""

    def __init__(self, job: str) -> None:
        self.job, self.move_s = job, tuning.MOVE_S
        self.heard_s = self.span_s = 0.0
        self._broken_s = -inf  # until when a dead link between switches explains lost packets
        self._accounts: dict[int, dict[Key, Account]] = {}  # by group, or else `OWN`
        self._most_owed: dict[Key, Account] = {}  # of those
        self._overrun = 0, 0.0, -inf  # the group that loses most, its share, and until when
        self._ailing_hosts, self._ailing_s = dict[str, Symptom](), -inf
        self._readings: dict[str, Reading] = {}
        self._loads: dict[str, float] = {}  # the greater of each host's last two
        self._peers, self._peers_s = Reading(), -inf

    def hear_group(self, delays: GroupDelays, now_s: float) -> list[Lost]:
        """Returns the seconds that it has lost, each put down to one cause."""
        self.heard_s, self.span_s = now_s, delays.span_s
        if delays.has_dead_trunk:
            self._broken_s = now_s + max(2 * delays.span_s, tuning.CURRENT_S)
        latest_s = max((it.lost_s for it in delays.hosts if it.symptom == "late"), default=0)
        share = (delays.overrun_s + latest_s) / delays.span_s
        if delays.group_id == self._overrun[0] or share >= self.overrun(now_s):
            until_s = now_s + max(2 * delays.span_s, tuning.CURRENT_S)
            self._overrun = delays.group_id, min(share, 1.0), until_s
        accounts = self._accounts.setdefault(delays.group_id, {})
        costs, charges, ailing = [], {}, self._ailing(now_s)
        for it in delays.hosts:
            key, lost_s = (it.host, it.symptom), it.lost_s
            if it.symptom == "late":
                work = self._load_ratio(it.host, now_s)
                extra_s = tuning.WORK_PER_BYTE * max(work - 1, 0) * delays.computing_s
                # On crowded hosts a root's agent waits longer, and so holds up its own ranks.
                queued = self._readings.get(it.host, Reading()).queued - self._usual(now_s).queued
                extra_s += max(queued, 0) * delays.span_s
                if work >= tuning.HEAVY:
                    accounts.pop(key, None)
                lost_s = 0.0 if work >= tuning.HEAVY else max(lost_s - extra_s, 0)
                excuse: LostTo = "load" if work > 1 + max(queued, 0) else "stalls"
                costs.append(Lost(excuse, it.lost_s - lost_s, it.host, it.rank))
            costs.append(Lost(ailing.get(it.host, it.symptom), lost_s, it.host, it.rank))
            charges[key] = lost_s, it.longest_s
        for key, charge in (dict.fromkeys(accounts, (0.0, 0.0)) | charges).items():
            self._charge(accounts, key, *charge, delays.span_s, now_s)
        return costs + _other_costs(delays, ailing)

    def hear_host(
        self, host: str, vitals: Vitals, lost_packets: float, load_bytes: float, now_s: float
    ) -> None:
        """A `load_bytes` of 0 is of a time with no call that has counts."""
        span_s, before = vitals.span_s, self._readings.get(host, Reading())
        shares = vitals.paused_s / span_s, vitals.queued_s / (vitals.working_s or inf), lost_packets
        own = Reading(
            shares[0], vitals.queued_s / span_s, *shares[1:], load_bytes or before.load_bytes
        )
        self._readings[host] = own
        self._loads[host] = max(own.load_bytes, before.load_bytes)
        peers, overrun, work = (
            self._usual(now_s),
            self.overrun(now_s),
            self._load_ratio(host, now_s),
        )
        queued_s = vitals.queued_s - tuning.CONTENTION_RATIO * peers.contention * vitals.working_s
        stalled_s = max(own.paused - peers.paused, 0) * span_s
        stalled_s += max(queued_s, 0) * (work < tuning.HEAVY)  # or its own rank takes the processor
        crowding = min(max(work, 1), tuning.MOST_CROWDING)
        is_lossy = lost_packets > crowding * tuning.LOSSY + tuning.LOSSY_RATIO * peers.lost_packets
        lossy_s = (is_lossy and now_s > self._broken_s) * overrun * span_s
        accounts = self._accounts.setdefault(OWN, {})
        self._charge(accounts, (host, "stalls"), stalled_s, vitals.longest_stall_s, span_s, now_s)
        self._charge(accounts, (host, "packets"), lossy_s, 0.0, span_s, now_s)

    def forget(self, host: str) -> None:
        """It has left the launch."""
        self._readings.pop(host, None)
        self._loads.pop(host, None)
        for accounts in filter(None, (self._most_owed, *self._accounts.values())):
            for symptom in CAUSES_FIRST:
                accounts.pop((host, symptom), None)

    def overrun(self, now_s: float) -> float:
        """The share of its time that the launch now loses to all hosts and links together."""
        return self._overrun[1] * (now_s < self._overrun[2])

    def shares_beside(self, sick: Account, now_s: float) -> dict[str, float]:
        """Of the launch's time, by each other host that costs more than the tolerance, sick or not.

        Packets that others lose beside slow ports were most likely sent to those.
        """
        found: dict[str, float] = {}
        others = (it for it in self._all() if it.host != sick.host)
        for it in (it for it in others if (sick.symptom, it.symptom) != ("ports", "packets")):
            found[it.host] = max(found.get(it.host, 0.0), self.share_of(it, now_s))
        return found

    def share_of(self, account: Account, now_s: float) -> float:
        """An agent's stalls cost nothing while the ranks compute."""
        return min(account.share, self.overrun(now_s) if account.symptom == "stalls" else 1)

    def sick(self, now_s: float) -> list[Account]:
        """One account for each host, the costliest first."""
        found: dict[str, Account] = {}
        due = (it for it in self._all() if it.pays_for(self.move_s))
        for it in sorted(due, key=lambda it: (CAUSES_FIRST.index(it.symptom), -it.costly_s)):
            if it.symptom != "stalls" or self.overrun(now_s) > tuning.TOLERANCE:
                found.setdefault(it.host, it)
        return sorted(found.values(), key=lambda it: -self.share_of(it, now_s))

    def tidy(self, now_s: float) -> None:
        kept = {
            group: {key: it for key, it in accounts.items() if is_fresh(it, now_s)}
            for group, accounts in self._accounts.items()
        }
        self._most_owed = {key: it for key, it in self._most_owed.items() if is_fresh(it, now_s)}
        self._accounts = {group: accounts for group, accounts in kept.items() if accounts}

    def _all(self) -> Iterator[Account]:
        return (it for accounts in self._accounts.values() for it in accounts.values())

    def _ailing(self, now_s: float) -> dict[str, Symptom]:
        """The hosts that have lately stood still or lost packets, the worst last."""
        if now_s > self._ailing_s + tuning.REVIEW_S:
            own = self._accounts.get(OWN, {}).values()
            lately = (it for it in own if now_s < it.costly_s + tuning.CURRENT_S)
            marked = (it for it in lately if it.share > 2 * tuning.TOLERANCE)
            ordered = sorted(marked, key=lambda it: it.share)
            self._ailing_hosts, self._ailing_s = {it.host: it.symptom for it in ordered}, now_s
        return self._ailing_hosts

    def _charge(
        self,
        accounts: dict[Key, Account],
        key: Key,
        lost_s: float,
        longest_s: float,
        span_s: float,
        now_s: float,
    ) -> None:
        if not (lost_s or key in accounts):
            return
        if key not in accounts and (known := self._most_owed.get(key)):
            # Or each reform would start the evidence anew. No second counts twice.
            accounts[key], new = copy(known), min((now_s - known.heard_s) / span_s, 1)
            lost_s, span_s = new * lost_s, new * span_s
        account = accounts.setdefault(key, Account(*key, since_s=now_s - span_s))
        if span_s > 0:
            account.charge(lost_s, longest_s, span_s, now_s)
        account.owed_s = min(account.owed_s, account.longest_s + self.move_s + tuning.RESERVE_S)
        if account.owed_s <= 0:
            del accounts[key]
            if self._most_owed.get(key) is account:
                del self._most_owed[key]
        else:
            known = self._most_owed.get(key, account)
            is_over = known.heard_s < now_s - tuning.CURRENT_S
            self._most_owed[key] = account if is_over or account.owed_s >= known.owed_s else known

    def _load_ratio(self, host: str, now_s: float) -> float:
        own, median = self._loads.get(host, 0.0), self._usual(now_s).load_bytes
        return own / median if median else tuning.HEAVY * bool(own)

    def _usual(self, now_s: float) -> Reading:
        if self._readings and now_s > self._peers_s + tuning.PEERS_S:
            *shares, loads = np.array(list(self._readings.values())).T
            self._peers = Reading(*map(usual, shares))._replace(
                load_bytes=median_low(loads.tolist())
            )
            self._peers_s = now_s
        return self._peers


def _other_costs(delays: GroupDelays, ailing: dict[str, Symptom]) -> list[Lost]:
    """Steps overrun their plans on slow links too, until those are planned for."""
    ports_s = max((it.lost_s for it in delays.hosts if it.symptom == "ports"), default=0.0)
    rest_s = max(delays.overrun_s - ports_s - delays.links_s, 0.0)
    rest = Lost("links" if delays.slowest_link else "other", rest_s, delays.slowest_link)
    if ailing:
        host = next(reversed(ailing))
        rest = Lost(ailing[host], rest_s, host)
    return [
        Lost("uneven", delays.uneven_s, delays.busiest_host),
        Lost("planning", delays.planning_s),
        Lost("links", delays.links_s, delays.slowest_link),
        rest,
    ]


def is_fresh(reported: Account | Diagnosis, now_s: float) -> bool:
    return now_s < reported.heard_s + max(tuning.STALE_S, 3 * reported.span_s)
