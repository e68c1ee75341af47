"""Drains, kept as the operator named them. What they close is worked out for each topology.

A drain ends only with an undo of the same target, even if a topology lacks that target for a while.
`status` names a cable `A->B`, which is the only name of one that is away, so an undo of that ends
every drain between the two.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from itertools import groupby
from typing import Any

import numpy as np

from timeweave.control.state.records import ClusterSettings
from timeweave.errors import InputError
from timeweave.model.documents import require, unknown
from timeweave.model.names import find_cables, named_links
from timeweave.model.recabling import InDoubt, Recabling
from timeweave.model.topology import Topology
from timeweave.remote.admin import Drain, NamedLink


def closed(links: Sequence[NamedLink], settings: ClusterSettings) -> np.ndarray:
    """For each of these links, whether a drain of it or of a switch closes it."""
    switches, pairs = set(settings.drained_switches), set(settings.drained_pairs)
    cables = set(map(_cable, (*settings.drained_cables, *settings.drained_links)))
    if not (switches or pairs or cables):
        return np.zeros(len(links), bool)
    named = map(_cable, links[::2])
    opened = set(settings.opened_cables)
    shut = [
        k in cables or (k[:2] in pairs and k not in opened) or not switches.isdisjoint(k[:2])
        for k in named
    ]
    return np.repeat(np.array(shut, bool), 2)


def absent(topology: Topology, settings: ClusterSettings) -> list[str]:
    """The drained cables that this topology lacks, and the pairs whose cables are all opened."""
    cables = set(map(_cable, named_links(topology))) if _any_cable(settings) else set()
    away = {f"{one}->{other}" for one, other, _ in _any_cable(settings) - cables}
    opened = cables.intersection(settings.opened_cables)
    idle = {cable[:2] for cable in opened} - {cable[:2] for cable in cables - opened}
    return sorted(away.union(map(":".join, idle)))


def changed_settings(topology: Topology, settings: ClusterSettings, drain: Drain) -> dict[str, Any]:
    """The target is a host, a switch, all cables `A:B`, or entry N of `links`."""
    target, node = drain.target, topology.index.get(drain.target)
    if drain.undo and (node is not None or target in settings.drained_nodes):
        return {
            "drained_hosts": _without(settings.drained_hosts, [target]),
            "drained_switches": _without(settings.drained_switches, [target]),
            "drained_links": _unlisted(topology, settings, target),
        }
    if node is not None:
        field = "drained_hosts" if node < len(topology.hosts) else "drained_switches"
        return {field: _with(getattr(settings, field), [target])}
    if target.isdecimal() and len(target) < 10:
        require(int(target) < len(topology.links), f"`links` has no entry {target}")
        return _change_cable(topology, settings, int(target), drain.undo)
    return _change_pair(topology, settings, target, drain.undo)


def carried_over(old: Topology, new: Topology, settings: ClusterSettings) -> dict[str, Any]:
    """The drains of single cables, in a new topology's names. Raises as `follow_all` does."""
    switches = _whole_switches(old, settings.drained_links)
    followed = Recabling(old, new).follow_all
    pairs = _whole_pairs(old, settings.drained_links)
    whole = {k for k in settings.drained_links if switches & {*k[:2]} or k[:2] in pairs}
    listed = followed(set(settings.drained_links) - whole)
    of_pairs = (k for k in named_links(new) if k[:2] in pairs) if pairs else ()
    cables = list(map(_cable, listed))  # or they would pass for a pair's once they are its last
    for pair, of_pair in groupby(sorted(settings.drained_cables), lambda cable: cable[:2]):
        try:
            cables += followed(list(of_pair))
        except InDoubt:
            if pair not in settings.drained_pairs:
                raise
            own = (k for k in (*settings.drained_cables, *named_links(old)) if k[:2] == pair)
            cables += followed(set(own))  # all that it might be, which are closed anyway
    return {
        "opened_cables": followed(settings.opened_cables),
        "drained_cables": _with((), cables),
        "drained_links": _with((*whole, *of_pairs), _links_at(new, switches)),
    }


def _change_cable(
    topology: Topology, settings: ClusterSettings, entry: int, undo: bool
) -> dict[str, Any]:
    cable, cables = _cable(named_links(topology)[2 * entry]), settings.drained_cables
    if not undo:
        return {"drained_cables": _with(cables, [cable])}
    listed = settings.drained_links
    if _whole_switches(topology, listed).isdisjoint(cable[:2]) or not (
        cable in cables or cable[:2] in settings.drained_pairs
    ):
        listed = tuple(k for k in listed if _cable(k) != cable)
    pairs, opened = settings.drained_pairs, settings.opened_cables
    if cable[:2] in pairs:  # the others between these two stay drained
        opened = _with(opened, [cable])
        if _cables_of(topology, cable[:2]).issubset(opened):
            pairs, opened = _without(pairs, [cable[:2]]), _others(opened, cable[:2])
    return {
        "drained_pairs": pairs,
        "opened_cables": opened,
        "drained_cables": _without(cables, [cable]),
        "drained_links": listed,
    }


def _change_pair(
    topology: Topology, settings: ClusterSettings, target: str, undo: bool
) -> dict[str, Any]:
    drained = {cable[:2] for cable in _any_cable(settings)} if undo else set()
    one, other = _two_nodes({*topology.names, *(end for ends in drained for end in ends)}, target)
    pair = _cable((one, other, 0))[:2]
    if pair not in drained:
        find_cables(topology, one, other)
    pairs, listed = settings.drained_pairs, settings.drained_links
    change = {
        "drained_pairs": (_without if undo else _with)(pairs, [pair]),
        "opened_cables": _others(settings.opened_cables, pair),
    }
    # Earlier releases stored the drain of a pair as all of its links.
    was_listed = pair not in pairs and _cables_of(topology, pair).issubset(map(_cable, listed))
    if undo and target == f"{one}->{other}":
        change["drained_cables"], was_listed = _others(settings.drained_cables, pair), True
    if undo and was_listed:
        change["drained_links"] = _others(listed, pair)
    return change


def _cables_of(topology: Topology, pair: tuple[str, str]) -> set[NamedLink]:
    return {link for link in named_links(topology) if link[:2] == pair}


def _others(links: Iterable[NamedLink], pair: tuple[str, str]) -> tuple[NamedLink, ...]:
    return tuple(link for link in links if _cable(link)[:2] != pair)


def _unlisted(topology: Topology, settings: ClusterSettings, switch: str) -> tuple[NamedLink, ...]:
    """`drained_links`, less a switch that it stands for. The other switches keep all of theirs.

    One that got further links since is listed only in part. Its undo can mean nothing else, unless
    it has been drained by name.
    """
    listed = settings.drained_links
    if switch not in {it.name for it in topology.switches} or (
        switch in settings.drained_switches and switch not in _whole_switches(topology, listed)
    ):
        return listed
    whole = _whole_switches(topology, listed) - {switch}
    # One whose neighbours are all drained looks drained itself, and was most likely never named.
    reached = {tail for tail, head, _ in _links_at(topology, whole) if head not in whole | {switch}}
    kept = whole & reached
    return tuple(k for k in listed if switch not in k[:2] or not kept.isdisjoint(k[:2]))


def _whole_switches(topology: Topology, listed: Collection[NamedLink]) -> set[str]:
    """Earlier releases stored a switch's drain as all of its links."""
    if not listed:
        return set()
    unlisted = {tail for tail, _, _ in set(named_links(topology)).difference(listed)}
    return {link[0] for link in listed} & {switch.name for switch in topology.switches} - unlisted


def _whole_pairs(topology: Topology, listed: Collection[NamedLink]) -> set[tuple[str, str]]:
    """And a pair's, likewise. These are in both orders."""
    if not listed:
        return set()
    links = set(named_links(topology))
    return {k[:2] for k in links.intersection(listed)} - {k[:2] for k in links.difference(listed)}


def _links_at(topology: Topology, nodes: set[str]) -> list[NamedLink]:
    return [k for k in named_links(topology) if not nodes.isdisjoint(k[:2])] if nodes else []


def _any_cable(settings: ClusterSettings) -> set[NamedLink]:
    """Each cable that is drained by its own name, and the first of each drained pair."""
    firsts = ((*pair, 0) for pair in settings.drained_pairs)
    return set(map(_cable, (*firsts, *settings.drained_cables, *settings.drained_links)))


def _cable(link: NamedLink) -> NamedLink:
    """The same for both of its directions."""
    tail, head, place = link
    return min(tail, head), max(tail, head), place


def _two_nodes(names: Collection[str], text: str) -> tuple[str, str]:
    for joint in ("<->", "->", ":", ",", "-"):
        parts = text[:1024].split(joint)
        for cut in range(1, len(parts)):
            one, other = joint.join(parts[:cut]).strip(), joint.join(parts[cut:]).strip()
            if one in names and other in names:
                return one, other
    raise InputError(f"{unknown('host or link', text, sorted(names))}; a link is written A:B")


def _with(present: tuple, items: Iterable) -> tuple:
    return tuple(sorted({*present, *items}))


def _without(present: tuple, items: Iterable) -> tuple:
    return tuple(sorted(set(present).difference(items)))
