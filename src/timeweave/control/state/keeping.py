"""Which grants are allowed, and when that is safe from every disk. It does no I/O.

No disk is believed to allow a grant, since any disk may be an old one. Agents hold the list in
memory, and it names its *keepers*: the topology's hosts.

1. After most controllers have restarted there is no list. A grant comes back if over half of the
   keepers show that they hold it. An agent that has restarted holds nothing, and so is no help.
2. A list is *confirmed* once at least half of the keepers hold it, and only then is a revocation
   done. Any hosts that satisfy rule 1 include one of those, which has no earlier list.
3. When the topology's hosts change, the list names both sets of keepers until half of the earlier
   set hold it. Rules 1 and 2 apply to every set that is named. So earlier keepers that could bring
   an old list back always include one that points to their successors.
4. Otherwise only the operator's file makes a list.

What a disk or a single agent remembers is used only to keep revoked grants out, and to warn. So a
leader with no list can take grants off an agent's list, but never adds one.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from functools import lru_cache

from timeweave.model.hostlist import expand
from timeweave.remote.grants import MAX_GRANTS, GrantList


@lru_cache(16)
def hosts_in(keepers: str) -> frozenset[str]:
    return frozenset(expand(keepers))


def _is_most(count: int, keepers: str) -> bool:
    return 2 * count > len(hosts_in(keepers))


class Keeping:
    """For one term of a leader. `present` is always the topology's host list, or empty."""

    def __init__(self, stored: GrantList, is_current: bool) -> None:
        """`is_current` says that most controllers have kept running since `stored` was made."""
        self.grants = stored if is_current else None
        self._rumours = {stored.tag: stored}  # by tag, while there is no list
        self._rumour: GrantList | None = None  # all of them together
        self._shown: dict[str, GrantList] = {}  # by host, while there is no list
        self._holders: set[str] = set()  # of `grants`
        self._down: set[str] = set()  # by the operator's word, they hold nothing

    def note_held(self, host: str, held: GrantList | None) -> None:
        """`held` must have been in that host's memory at some time in this term."""
        self._down.discard(host)
        if self.grants is None:
            if held:
                self._shown[host] = held
                if held.tag not in self._rumours:
                    self._rumours[held.tag], self._rumour = held, None
        elif held and held.tag == self.grants.tag:
            self._holders.add(host)

    def note_down(self, is_down: Callable[[str], bool]) -> None:
        self._down.update(filter(is_down, self.unaware()))

    def remembered(self) -> GrantList:
        """The list, or else all that the store and the hosts have shown, which proves nothing."""
        self._rumour = self._rumour or _union(self._rumours.values())
        return self.grants or self._rumour

    def without_revoked(self, held: GrantList) -> GrantList | None:
        """An agent's list less the grants that are known to be revoked. None if it has none."""
        revoked = list(filter(self.remembered().has_revoked, held.allowed))
        return _listed(held.allowed, (*held.revoked, *revoked), held.keepers) if revoked else None

    def recoverable(self, present: str) -> GrantList | None:
        """Rule 1. None until enough hosts have shown a list."""
        if not present or not _is_most(len(self._shown), present):
            return None
        keepers = dict.fromkeys((*_union(self._shown.values()).keepers, present))
        allowed = set((remembered := self.remembered()).allowed)
        for hosts in keepers:
            tags = Counter(self._shown[host].tag for host in hosts_in(hosts) & self._shown.keys())
            if not _is_most(tags.total(), hosts):
                return None
            votes = Counter[str]()
            for tag, count in tags.items():
                votes.update(dict.fromkeys(self._rumours[tag].allowed, count))
            allowed = {grant for grant in allowed if _is_most(votes[grant], hosts)}
        return _listed(allowed, remembered.revoked, keepers)

    def adopt(self, grants: GrantList) -> None:
        if grants != self.grants:
            self.grants = grants
            self._shown.clear()
            self._holders.clear()

    def change(self, allowed: Iterable[str], revoked: Iterable[str], present: str) -> None:
        """Allow just these, unless they were revoked. With no list so far, this is rule 4."""
        old = self.remembered()
        self.adopt(_listed(allowed, (*old.revoked, *revoked), (*old.keepers, present)))

    def keep_out(self, revoked: Iterable[str]) -> None:
        """Add revocations that a host remembers. They count as older than the list's own."""
        if grants := self.grants:
            older = [grant for grant in revoked if not grants.has_revoked(grant)]
            self.adopt(_listed(grants.allowed, (*older, *grants.revoked), grants.keepers))

    def hand_over(self, present: str) -> None:
        """Rule 3."""
        if (grants := self.grants) and present and grants.keepers != (present,):
            earlier = set(grants.keepers) - {present}
            is_over = present in grants.keepers and all(map(self._has_half, earlier))
            keepers = (present,) if is_over else (*grants.keepers, present)
            self.adopt(_listed(grants.allowed, grants.revoked, keepers))

    def is_confirmed(self) -> bool:
        """Rule 2. The caller must then make sure that it still leads."""
        keepers = self.grants.keepers if self.grants else ()
        return bool(keepers) and all(map(self._has_half, keepers))

    def unaware(self) -> set[str]:
        """The keepers that may hold an earlier list."""
        keepers = map(hosts_in, self.grants.keepers if self.grants else ())
        return set[str]().union(*keepers) - self._holders - self._down

    def _has_half(self, keepers: str) -> bool:
        return not _is_most(len(hosts_in(keepers) - self._holders - self._down), keepers)


def _listed(allowed: Iterable[str], revoked: Iterable[str], keepers: Iterable[str]) -> GrantList:
    out = dict.fromkeys(revoked)
    return GrantList(
        tuple(sorted(set(allowed).difference(out))),
        tuple(out)[-MAX_GRANTS:],
        tuple(sorted(set(keepers) - {""})),
    )


def _union(lists: Collection[GrantList]) -> GrantList:
    distinct = {each.tag: each for each in lists}.values()
    return _listed(
        (grant for each in distinct for grant in each.allowed),
        (grant for each in distinct for grant in each.revoked),
        (hosts for each in distinct for hosts in each.keepers),
    )
