"""A group's way from a generation that an agent's restart has ended into the next.

It needs every member, so it waits as a step does: for the arrival timeout while those who are
missing are known to be alive, and for RESUME_S after one of them last was, unless it is known to
have died. A call also ends if a host's data links stay cut. A process that stops waiting
says why, or the others would take it for the cause.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Collection
from math import inf

from msgspec.structs import replace

from timeweave.client.session.bell import Bell
from timeweave.client.session.joining import Admission, Seat
from timeweave.errors import TimeweaveError
from timeweave.model.cause import Cause, Kind
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import QUOTING, Progress, renumber

RESUME_S = 22.0  # a pause of 15 s must pass, and a sign of life may be 2 s before or after a fault
CUT_S = 25.0  # of data links; a cut of 15 s must pass, though only a new leader hears that it has
INHERITED_S = 10.0  # of a silence from before the wait; a host that has come back has the rest
CONTACT_S = 10.0  # by when the controllers have tested the data links, and would name a cut
STALL_S = 2.0  # between two ticks, which shows that this process itself was paused or busy
MAX_NAMED_HOSTS = 8
LINGER_S = 2.0  # for which a process's exit waits until it has said why it will not resume


class Resumption:
    """Joins on a thread of its own, so that an abort need not wait for a controller."""

    def __init__(self, seat: Seat, progress: Progress, when_ended: Callable[[], None]) -> None:
        self.ended = False
        self.unreachable: tuple[str, ...] = ()  # the hosts to blame, if it is overdue
        self._found: Cause | None = None  # here, and not by the controllers
        self.joiner = seat.new_joiner()
        self.admission: Admission | None = None
        self._seat, self._progress, self._when_ended = seat, progress, when_ended
        self._began_s = self._start_s = self._asked_s = time.monotonic()
        self._reason = ""  # why it has been given up
        self._departed, self._bell = False, Bell()
        self._lock = threading.Lock()

    def start(self) -> None:
        self._began_s = self._start_s = self._asked_s = time.monotonic()
        self._spawn(self._join)

    @property
    def problem(self) -> str:
        """The controllers speak of rank ids, and a call's error of the group's ranks."""
        members, (theirs, *quoted) = self._seat.members, self.joiner.waiting.partition(QUOTING)
        ranks = {launch_id: rank for rank, launch_id in enumerate(members)}
        by_id = [ranks.get(each, each) for each in range(max(members) + 1)]
        return renumber(theirs, by_id) + "".join(quoted)

    @property
    def cause(self) -> Cause | None:
        return self._found or self.joiner.answer.cause

    def _blame(self, kind: Kind, hosts: Collection[str]) -> None:
        members = [each for each in self._seat.membership.members if each.host in hosts]
        ranks = sorted(rank for each in members for rank in each.ranks)
        self._found = Cause(kind, tuple(ranks), tuple(each.host for each in members))

    @property
    def silent_since_s(self) -> float:
        """When all who are missing were last known to be alive."""
        alive_s = self.joiner.alive_s
        return self._start_s if alive_s is None else max(alive_s, self._start_s - INHERITED_S)

    @property
    def proofs_s(self) -> tuple[float, float]:
        """When some rank was last known to be late, and when all were known to be alive.

        No rank counts as late before RESUME_S, since it may just have yet to hear of the restart.
        """
        alive_s, waited_s = self.joiner.alive_s, time.monotonic() - self._began_s
        if alive_s is None or waited_s < CONTACT_S:
            return -inf, -inf
        is_late = self.cause and self.cause.kind == "late" and waited_s > RESUME_S
        late_s = alive_s if is_late else -inf
        if self.joiner.cut_off:
            alive_s = min(alive_s, self.joiner.contact_s or -inf)
        return late_s, alive_s

    def overdue(self, called_s: float | None, is_due: bool) -> str:
        """Why it can wait no longer, if so. Ask at every tick.

        `called_s` is since when an open call has waited for late ranks, before the restart too.
        `is_due` says that this call has run out of time.
        """
        agents, members = set(self.joiner.dead_agents), self._seat.membership.members
        if dead := [each.host for each in members if each.incarnation in agents]:
            self._blame("dead", set(dead))
            return f"host {dead[0]} is dead: its agent has stopped"
        now_s = time.monotonic()
        if now_s > self._asked_s + STALL_S:
            self._start_s = now_s
        self._asked_s = now_s
        if is_due or now_s > self.silent_since_s + RESUME_S:
            if self.cause and self.cause.kind == "late":  # they are alive, and have had no time
                self._found = Cause("slow")
            return self.problem
        in_contact_s = max(self.joiner.contact_s or self._start_s, self._start_s)
        if called_s is not None and self.joiner.cut_off and now_s > in_contact_s + CUT_S:
            self.unreachable = self.joiner.cut_off
            self._blame("silent", set(self.unreachable))
            hosts = ", ".join(self.unreachable[:MAX_NAMED_HOSTS])
            return f"host{'s' * bool(self.unreachable[1:])} {hosts} gave no sign of life: cut off"
        timeout_s = self._seat.arrival_timeout_s
        if called_s is not None and now_s > max(called_s + timeout_s, self._start_s + RESUME_S):
            return f"late: {self.problem} within {timeout_s:g} s"
        return ""

    def give_up(self, reason: str, departure: Departure = Departure.NONE) -> None:
        """Returns at once. The others hear, whether they have resumed by now or not."""
        with self._lock:
            self._reason, admission, self.admission = reason, self.admission, None
        if admission:
            admission[0].close()
        self._spawn(lambda: self._depart(departure))
        self._spawn(lambda: self._bell.until(lambda: self._departed, LINGER_S), daemon=False)

    @staticmethod
    def _spawn(work: Callable[[], object], daemon: bool = True) -> None:
        threading.Thread(target=work, name="timeweave", daemon=daemon).start()

    def _join(self) -> None:
        request = self._seat.request(progress=self._progress, resuming=True)
        try:
            admission = self.joiner.join(request, lambda: bool(self._reason), self._seat.offspring)
            with self._lock:
                if self._reason:
                    admission[0].close()
                else:
                    self.admission = admission
        except TimeweaveError as error:
            self.joiner.waiting = str(error)
        finally:
            self.ended = True
            self._when_ended()

    def _depart(self, departure: Departure) -> None:
        seat = self._seat
        with contextlib.suppress(OSError, TimeweaveError):
            farewell = seat.request(
                self._reason, resuming=True, withdrawn=True, departure=departure
            )
            if admission := seat.new_joiner().depart(farewell, RESUME_S):
                with contextlib.closing(admission[0]) as agent:
                    agent.send(replace(seat.attachment(), membership=admission[1].membership))
        self._departed = True
        self._bell.ring()
