"""An agent's crash speaks for the agents that it replaced, and not for those that follow it."""

from math import inf

from timeweave.control.groups.liveness import deaths


def test_an_orderly_stop_soon_after_a_crash_on_its_host_is_no_death(monkeypatch):
    monkeypatch.setattr(deaths, "GRACE_S", -1.0)
    known = deaths.Deaths()
    for incarnation, in_order in (1, True), (2, False), (3, True):
        known.hear_agent("h0", incarnation, connection := object(), stopping=in_order)
        known.note_closed("h0", incarnation, connection)
    assert set(known.agents(lambda _: inf)) == {1, 2}
