"""Puts old bugs back, to show that a story would catch them."""

from math import inf

from timeweave.client.subgroups import standstill
from timeweave.control.groups.liveness.presence import Sightings
from timeweave.control.groups.membership import generations


def planting(owner, name, replacement):
    return lambda monkeypatch: monkeypatch.setattr(owner, name, replacement)


def together(*plantings):
    return lambda monkeypatch: [plant(monkeypatch) for plant in plantings]


def outsiders_oust_members(monkeypatch):
    def admissible(record, members, outsiders):
        present = generations.ranks_of(members)
        return generations._latest(j for j in outsiders if present.isdisjoint(j.ranks))

    def reform(record, members, outsiders, alive, quiet_s, *rest, real=generations._reform):
        whole = generations.ranks_of(members + outsiders) >= generations.ranks_of(
            record.membership.members
        )
        return real(record, members, outsiders, alive, inf if whole else quiet_s, *rest)

    monkeypatch.setattr(generations, "_admissible", admissible)
    monkeypatch.setattr(generations, "_reform", reform)


def nothing(*_, **__):
    return None


blocked_threads_wait = planting(standstill, "PATIENCE_S", inf)
every_host_has_spoken = planting(Sightings, "heard_s", lambda *_: inf)
no_holdings = together(planting(Sightings, "note_holdings", nothing), every_host_has_spoken)
