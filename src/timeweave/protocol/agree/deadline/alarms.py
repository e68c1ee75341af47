"""Tells the ranks that wait for an absent one that it has met a loss in another group.

An alarm answers a summons, and the root passes it on. It ends nothing:
`client/torch/backend/alarms.py` says when a rank gives one, and when a waiting rank heeds it.
"""

from __future__ import annotations

from collections.abc import Mapping
from functools import partial
from itertools import product
from typing import Protocol, runtime_checkable

from cachetools import TTLCache

from timeweave.model.cause import Cause
from timeweave.protocol.agree import limits
from timeweave.protocol.agree.group import Group
from timeweave.protocol.agree.messages import Summons
from timeweave.protocol.datagrams import Datagram
from timeweave.protocol.site import Site

LASTS_S = 1.5  # unless its rank gives it again
MOST_KEPT = 1 << 16


class Alarm(Datagram, tag=47):
    group: int
    cause: Cause
    age_s: float  # of the loss


@runtime_checkable
class Listener(Protocol):
    def alarmed(self, cause: Cause, age_s: float) -> None: ...


class Alarms:
    def __init__(self, site: Site, groups: Mapping[int, Group]) -> None:
        self._site, self._groups, self._now = site, groups, site.world.now
        self._given: TTLCache[tuple[str, int], dict[Cause, float]]  # dates, by scope and rank
        self._given = TTLCache(MOST_KEPT, LASTS_S, self._now)
        self._asked: TTLCache[int, tuple[Summons, tuple[int, ...]]]  # by group, with who is absent
        self._asked = TTLCache(limits.REMEMBERED_GROUPS, 2 * limits.SUMMONS_S, self._now)
        self._passed: TTLCache[tuple[int, Cause], None]
        self._passed = TTLCache(limits.REMEMBERED_GROUPS, limits.SUMMONS_S / 2, self._now)

    def give(self, scopes: tuple[str, ...], rank: int, cause: Cause, age_s: float) -> None:
        """As in `ipc.GiveAlarm`."""
        is_new = any(cause not in self._given.get((scope, rank), {}) for scope in scopes)
        for scope in scopes:
            dates_s = self._given[scope, rank] = self._given.get((scope, rank), {})
            dates_s[cause] = self._now() - age_s
        for group in list(self._asked) if is_new else ():
            if asked := self._asked.get(group):
                self._answer(*asked)

    def on_summons(self, summons: Summons, absent: tuple[int, ...]) -> None:
        self._asked[summons.group] = summons, absent
        if self._given:
            self._answer(summons, absent)

    def _answer(self, summons: Summons, absent: tuple[int, ...]) -> None:
        group, launch = self._groups.get(summons.group), summons.launch.rpartition("/")[2]
        name = summons.family or (group.context.roster.membership.group if group else "")
        dates_s: dict[Cause, float] = {}
        for key in product((name, f"{launch}/"), absent):
            dates_s |= self._given.get(key, {})
        for cause, date_s in dates_s.items():
            alarm = Alarm(summons.group, cause, self._now() - date_s)
            if summons.way_back:
                self._site.post(summons.way_back, alarm)
            else:
                self._site.world.after(0, partial(self.on_alarm, alarm))

    def on_alarm(self, alarm: Alarm) -> None:
        group, key = self._groups.get(alarm.group), (alarm.group, alarm.cause)
        if not group or key in self._passed:
            return
        self._passed[key] = None
        if group.root:
            group.root.roll.post(list(range(len(group.context.roster.hosts))), alarm)
        for client in group.member.callers.waiting:
            if isinstance(client, Listener):
                client.alarmed(alarm.cause, alarm.age_s)
