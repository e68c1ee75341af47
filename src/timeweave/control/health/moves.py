"""Rules 3 and 4: one launch's orders to move ranks to spares, and their limits."""

from __future__ import annotations

import logging
from collections.abc import MutableMapping
from math import inf
from typing import Any

from msgspec.structs import replace

from timeweave.control.groups.membership.generations import Record
from timeweave.control.health import tuning
from timeweave.control.state.records import LaunchMoves
from timeweave.model.membership import Member
from timeweave.remote.health import Move, SickHost

log = logging.getLogger(__name__)

FUTILE = "its ranks lost as much on their last host, so the cause is in their work"


class Moves:
    """A view of the stored ones. A later launch under the same name has none."""

    def __init__(self, table: MutableMapping[str, LaunchMoves], record: Record) -> None:
        self._table, self._record, its = table, record, record.membership
        known = table.get(its.group)
        self.all = list(known.moves) if known and known.launch == its.launch else []

    def leaving(self, now_s: float) -> set[str]:
        return {it.host for it in self.all if self._stands(it, now_s)}

    def shunned(self, now_s: float) -> set[str]:
        """Hosts that are asked to leave together must not take each other's ranks."""
        asked = [it for it in self.all if not it.symptom]
        since_s = min((it.at_s for it in asked if self._stands(it, now_s)), default=inf)
        return {it.host for it in asked if it.at_s >= since_s}

    def _stands(self, move: Move, now_s: float) -> bool:
        """Sickness may have been a process's own, so its order ends with that process."""
        if move.to or abs(now_s - move.at_s) > (tuning.ORDER_S if move.symptom else tuning.ASKED_S):
            return False
        is_same = self._record.entered.get(move.ranks[0], 0) <= move.generation
        return is_same or (not move.symptom and move.ranks[0] in self.ranks_of(move.host))

    def order(self, host: str, reason: str, now_s: float, **evidence: Any) -> Move:
        """The ranks move after the present step, if a spare can take them."""
        its = self._record.membership
        move = Move(its.job, host, self.ranks_of(host), its.generation, now_s, reason, **evidence)
        self.all.append(move)
        self._forget_old(now_s)
        self._save()
        details = {"job": its.job, "host": host, "ranks": move.ranks, "reason": reason}
        log.info("moving ranks to a spare", extra=details)
        return move

    def note_reform(self, formed: Record, now_s: float) -> list[Move]:
        """Returns the moves that this generation has made."""
        host_of = {member.ranks[0]: member.host for member in formed.membership.members}
        leaving, made = self.leaving(now_s), []
        for it in [it for it in self.all if it.host in leaving and not it.to]:
            if (to := host_of.get(it.ranks[0], it.host)) != it.host:
                made.append(self.amend(it, to=to, at_s=now_s))
                log.info("ranks moved", extra={"job": it.job, "host": it.host, "to": to})
        return made

    def note_drain(self, member: Member, formed: Record, now_s: float) -> None:
        """A drain needs no order, so its move is listed only once it has been made."""
        hosts = (it.host for it in formed.membership.members if member.ranks[0] in it.ranks)
        if (to := next(hosts, member.host)) != member.host:
            self.order(member.host, "the host was drained", now_s, to=to)

    @property
    def cost_s(self) -> float:
        return max([tuning.MOVE_S, *[it.cost_s for it in self.all if it.cost_s][-1:]])

    def ranks_of(self, host: str) -> tuple[int, ...]:
        return next((it.ranks for it in self._record.membership.members if it.host == host), ())

    def followed_by(self, sick: SickHost, since_s: float, unseen_s: float) -> Move | None:
        """The move with which this symptom came to its host, at `since_s` or `unseen_s` before."""
        for it in reversed(self.all):
            after_s = since_s - it.at_s - it.cost_s
            if it.to and _is_alike(it, sick) and not it.was_futile:
                if it.to == sick.host and after_s - unseen_s < tuning.FUTILE_S:
                    return it
                is_new = sick.host not in it.others and since_s > it.at_s - tuning.CURRENT_S
                if is_new and after_s < tuning.PASSED_ON_S:
                    return it
        return None

    def objection(self, sick: SickHost, now_s: float) -> str:
        """To moving this host's ranks now."""
        since_s = now_s - tuning.MOVES_PER_S
        lately = [it for it in self.all if it.symptom and it.at_s > since_s]
        if any(it.came_along and _is_alike(it, sick) for it in self.like(sick)):
            return FUTILE
        if any(it.was_futile and not it.came_along and _is_alike(it, sick) for it in lately):
            return "a move for that did not help, since another host then became as slow"
        if sum(it.at_s > since_s for it in self.like(sick)) >= tuning.SAME_RANKS_MOVES:
            return "its ranks have been moved for that twice within an hour"
        if len(lately) >= tuning.MOVES:
            return f"the job has made {tuning.MOVES} moves within an hour"
        if self.leaving(now_s) or any(abs(now_s - it.at_s) < tuning.MOVE_GAP_S for it in lately):
            return "another host is being replaced"
        return ""

    def amend(self, move: Move, **fields: object) -> Move:
        changed = self.all[self.all.index(move)] = replace(move, **fields)
        self._save()
        return changed

    def like(self, sick: SickHost) -> list[Move]:
        """The moves of this host's ranks for the same symptom."""
        ranks = self.ranks_of(sick.host)
        return [it for it in self.all if (it.ranks, it.symptom) == (ranks, sick.symptom)]

    def _forget_old(self, now_s: float) -> None:
        """The lessons of futile moves go last."""
        old = [it for it in self.all if now_s > it.at_s + max(tuning.ASKED_S, tuning.MOVES_PER_S)]
        old.sort(key=lambda it: it.came_along)
        for it in old[: max(len(self.all) - tuning.KEPT_MOVES, 0)]:
            self.all.remove(it)

    def _save(self) -> None:
        its = self._record.membership
        self._table[its.group] = LaunchMoves(its.launch, tuple(self.all))


def _is_alike(move: Move, sick: SickHost) -> bool:
    return move.symptom == sick.symptom and sick.share < move.share + tuning.WORSE
