"""Tells the controllers which of this host's ranks are alive, once a launch has been disturbed.

Between two generations no agent watches a group, and a rank that holds Python's lock cannot speak
for itself. Its agent knows its pulse. That does not outlive the agent, so one that stops leaves a
list of its clients' beacons, which the next one watches until they attach.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Collection
from math import inf
from pathlib import Path
from typing import Protocol, cast

import msgspec
from cachetools import TTLCache

from timeweave.agent.beacon import Beacon, Watch
from timeweave.agent.crash_notes import CrashNotes
from timeweave.agent.farewells import Farewells
from timeweave.agent.line import Line
from timeweave.agent.sounding import Soundings
from timeweave.errors import TimeweaveError
from timeweave.model.membership import Membership
from timeweave.protocol.liveness.processes import Processes, launch_of
from timeweave.protocol.liveness.timing import WARN_S
from timeweave.remote.line import Kind
from timeweave.remote.rendezvous import (
    EXITED,
    PAUSE_S,
    Holding,
    Presence,
    PresenceAnswer,
    Seated,
    family_of,
    launch_name,
)

LOOK_S = 0.5
REPORT_S = 2.0
URGENT_REPORT_S = 1.0  # while a reform may be counting its grace
HEIR_HOLDS_S = 25.0  # its launch's name, though it has not come back to this agent
MAX_FINISHED = 512  # no more than the controllers keep of one launch
UNUSED_GROUPS, UNUSED_S = 256, 60.0  # how many closed ones are listed, and for how long
EXITED_RANKS, EXITED_S = 256, 600.0  # likewise, so that controllers which were down hear of exits


class Holder(Protocol):
    """A client's process, in one group."""

    beacon: Beacon | None
    membership: Membership | None
    ranks: tuple[int, ...]
    ended: bool  # its generation has
    departed: bool
    joining: bool

    @property
    def troubled(self) -> bool: ...

    def silent_s(self) -> float: ...

    def give_up(self, reason: str) -> None: ...


class _Bequest(msgspec.Struct):
    beacon: str  # empty if the process has ended
    membership: Membership
    ranks: tuple[int, ...]


class Heir:
    """A client of the agent before this one."""

    departed = troubled = joining = False
    ended = True  # unless it is back in other groups, and so has probably left this one

    def __init__(self, bequest: _Bequest, watch: Watch) -> None:
        self.name, self.membership, self.ranks = bequest.beacon, bequest.membership, bequest.ranks
        self.watch, self.client = watch, cast("Holder | None", None)

    def silent_s(self) -> float:
        return self.client.silent_s() if self.client else time.monotonic() - self.watch.alive_s


class Reporter:
    def __init__(self, host: str, line: Line, folder: Path, clients: Collection[Holder]) -> None:
        self._host, self._line, self._clients = host, line, clients
        self._folder, self._file = folder, folder / "list"
        self._heirs: list[Heir] = []
        # By its pulse, the last connection that each living process has closed under `run`.
        self.last_places: dict[object, Holder] = {}
        self._disturbed: set[str] = set()  # launches
        self._exits: list[_Bequest] = []  # yet to be reported
        self._finished: deque[tuple[str, int]] = deque(maxlen=MAX_FINISHED)  # likewise
        self._has_farewell = False  # some of those cannot wait
        self._finished_file = folder.with_name(f"{folder.name}-finished")
        self.crash_notes = CrashNotes(folder.name)
        self._farewells = Farewells(folder.with_name(f"{folder.name}-left"))
        self._unused: TTLCache[Holding, None] = TTLCache(UNUSED_GROUPS, UNUSED_S, time.monotonic)
        self._exited: TTLCache[Holding, None] = TTLCache(EXITED_RANKS, EXITED_S, time.monotonic)
        self._started_s = self._reported_s = -inf
        self._sending: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def start(self, processes: Processes, soundings: Soundings) -> None:
        self._processes, self._soundings, self._started_s = processes, soundings, time.monotonic()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            bequests = msgspec.msgpack.decode(self._file.read_bytes(), type=list[_Bequest])
            self._file.unlink()
            watches, ended = self._watch_or_sweep()
            self._heirs = [Heir(b, watches[b.beacon]) for b in bequests if b.beacon in watches]
            for each in bequests:
                if not each.beacon or each.beacon in ended:
                    self.note_exit(each.membership, each.ranks)
        with contextlib.suppress(OSError, msgspec.DecodeError):
            unsaved = self._finished_file.read_bytes()
            self._finished_file.unlink()
            self._finished += msgspec.msgpack.decode(unsaved, type=list[tuple[str, int]])
            self._has_farewell = True
        self.crash_notes.inherit()
        for heir in self._heirs:
            processes.attach(heir, launch_of(heir.membership), heir.ranks)  # type: ignore[arg-type]
        self._look()

    def bequeath(self) -> None:
        """Without the list, a busy rank that misses the next agent's start is taken for lost."""
        bequests = [_Bequest(heir.name, heir.membership, heir.ranks) for heir in self._heirs]
        bequests += self._exits
        self._farewells.bequeath()
        self.crash_notes.close()
        if self._finished:
            with contextlib.suppress(OSError):
                self._folder.parent.mkdir(parents=True, exist_ok=True)
                self._finished_file.write_bytes(msgspec.msgpack.encode(list(self._finished)))
        for each in self._clients:
            its = each.membership
            if each.beacon and its and not each.departed:
                with contextlib.suppress(OSError):
                    self._folder.mkdir(parents=True, exist_ok=True)
                    name = each.beacon.publish(self._folder)
                    bequests.append(_Bequest(name, its, each.ranks))
        if bequests:
            with contextlib.suppress(OSError):
                self._folder.mkdir(parents=True, exist_ok=True)
                self._file.write_bytes(msgspec.msgpack.encode(bequests))

    def _watch_or_sweep(self) -> tuple[dict[str, Watch], set[str]]:
        """Also returns the beacons whose processes have ended."""
        watches, ended = {}, set()
        for file in self._folder.iterdir():
            try:
                watches[file.name] = Watch(self._folder, file.name)
            except ConnectionRefusedError:
                file.unlink()
                ended.add(file.name)
        return watches, ended

    def attached(self, group: str, ranks: tuple[int, ...]) -> None:
        for heir in self._heirs.copy():
            if (heir.membership.group, heir.ranks) == (group, ranks):
                self._forget(heir)
        self.wake()

    def note_exit(self, its: Membership, ranks: tuple[int, ...]) -> None:
        """Their process has ended."""
        if its.group == launch_name(its.group):
            self._exits.append(_Bequest("", its, ranks))
            place = launch_name(its.group) + EXITED, its.generation, ranks
            self._exited[Holding(*place, closed=True, epoch=its.epoch, launch=its.launch)] = None
            self.wake()

    def note_finished(self, family: str, ranks: tuple[int, ...]) -> None:
        """They have no more messages, which must outlast this agent. A subgroup's word can wait."""
        self._finished.extend((family, rank) for rank in ranks)
        if family.count("/") == 1:
            self._has_farewell = True
            self._farewells.note(family, ranks)
            self.wake()

    def note_unused(self, its: Membership, ranks: tuple[int, ...]) -> None:
        """They have closed it with no step made, so nobody should think that they have yet to."""
        if its.group != launch_name(its.group) and not (its.generation or family_of(its.group)):
            self._unused[Holding(its.group, 0, ranks, closed=True)] = None

    def holdings(self, group: str = "") -> list[Holding]:
        """The places that this host's processes hold, in this group or else in any but routes."""
        for note in () if group else self.crash_notes.look():
            self.note_exit(note.membership, note.ranks)
        # An heir may have closed the group while no agent ran, so it counts only until it is back.
        back = {each.beacon.name for each in self._clients if each.beacon}
        heirs = self._heirs if time.monotonic() < self._started_s + HEIR_HOLDS_S else ()
        holders: list[Holder | Heir] = [*self._clients, *(h for h in heirs if h.name not in back)]
        places = [] if group else [*self._unused, *self._exited, *self._farewells.holdings()]
        for each in holders:
            its = each.membership
            if its and not each.joining and group in ("", its.group) and not family_of(its.group):
                place = Holding(
                    its.group, its.generation, each.ranks, ended=each.ended, epoch=its.epoch
                )
                if (silent_s := each.silent_s()) < WARN_S:
                    places.append(place)
                elif not each.ended or (silent_s < PAUSE_S and not group):
                    for_s = int(min(silent_s, PAUSE_S))
                    places.append(msgspec.structs.replace(place, alive=False, silent_s=for_s))
        return places

    def wake(self) -> None:
        """There may be something to report."""
        self._timer = self._timer or asyncio.get_running_loop().call_later(LOOK_S, self._look)

    def _look(self) -> None:
        self._timer, now_s = None, time.monotonic()
        clients = [(each, each.membership) for each in self._clients if each.membership]
        self._watch_heirs({each.beacon.name: each for each, _ in clients if each.beacon})
        holders = clients + [(heir, heir.membership) for heir in self._heirs]
        self._disturbed &= {launch_name(its.group) for _, its in holders}
        self._disturbed |= {
            launch_name(its.group)
            for each, its in holders
            if its.generation or each.ended or each.troubled or isinstance(each, Heir)
        }
        has_news = self._exits or self._has_farewell
        if not self._disturbed and not has_news:
            self._soundings.follow([])
            return
        self.wake()
        urgent = any(each.ended or each.troubled for each, _ in clients)
        seats = [
            Seated(its.group, its.generation, each.ranks, each.ended, each.departed, each.troubled)
            for each, its in holders
            if launch_name(its.group) in self._disturbed and each.silent_s() < WARN_S
        ]
        due_s = self._reported_s + (URGENT_REPORT_S if urgent else REPORT_S) - LOOK_S / 2
        if (has_news or (seats and now_s > due_s)) and not self._sending:
            self._reported_s = now_s
            exits = [
                Seated(e.membership.group, e.membership.generation, e.ranks) for e in self._exits
            ]
            soundings, self._exits = self._soundings, []
            news = soundings.incarnation, soundings.look(), list(self._finished)
            report, self._has_farewell = Presence(self._host, seats, exits, *news), False
            self._sending = asyncio.create_task(self._send(report))
        elif not seats:
            self._soundings.follow([])

    def _watch_heirs(self, clients: dict[str, Holder]) -> None:
        for heir in self._heirs.copy():
            heir.client = clients.get(heir.name)
            heir.ended = not heir.client
            try:
                if not heir.client:
                    heir.watch.look()
            except OSError as error:
                self._forget(heir)
                if isinstance(error, ConnectionRefusedError):
                    self.note_exit(heir.membership, heir.ranks)

    def _forget(self, heir: Heir) -> None:
        self._heirs.remove(heir)
        self._processes.detach(heir)  # type: ignore[arg-type]

    async def _send(self, report: Presence) -> None:
        try:
            answer = await self._line.call(Kind.PRESENCE, report, PresenceAnswer, 2 * REPORT_S)
        except (TimeweaveError, MemoryError, msgspec.DecodeError):
            answer = PresenceAnswer(unsaved=report.finished)
        saved = set(report.finished).difference(answer.unsaved)
        self._finished = deque((it for it in self._finished if it not in saved), MAX_FINISHED)
        self._has_farewell |= bool(answer.unsaved)
        self._sending = None
        self._tell(answer)

    def _tell(self, answer: PresenceAnswer) -> None:
        self._soundings.follow(answer.anchors if self._disturbed else [])
        reasons = {(group, generation): reason for group, generation, reason in answer.abandoned}
        for each in list(self._clients) if reasons else ():
            if (its := each.membership) and (reason := reasons.get((its.group, its.generation))):
                each.give_up(reason)
