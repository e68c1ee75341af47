"""Which hosts a reform keeps, from their answers on whether they reach the anchor."""

from msgspec.structs import replace

from timeweave.control.groups.muster import PATIENCE_S, QUIET_S, Asking, Contacts, Muster
from timeweave.remote.release import PROTOCOL
from timeweave.remote.rendezvous import Join

JOINS = [Join("j", "g", f"t{i}", f"h{i}", 1, (i,), 5, 0, protocol=PROTOCOL) for i in range(5)]


def settle(sides, blamed=(), silent=()):
    """Hosts answer truly for these sides of a split, except the silent ones."""
    muster, joins, now_s = Muster(), JOINS, 0.0
    while True:
        came = [Asking(join, 0.0, now_s * (join.host not in silent)) for join in joins]
        if (contacts := muster.contacts(joins, came, blamed, now_s)) is not None:
            return contacts, now_s
        side = next(side.split() for side in sides if muster.anchor.host in side)
        joins = [
            join
            if join.host in silent
            else replace(join, anchor=muster.anchor, reaches_anchor=join.host in side)
            for join in joins
        ]
        now_s += 0.5
        assert now_s < PATIENCE_S


def test_a_host_that_nobody_blames_is_found_to_be_cut_off():
    assert settle(["h0 h1 h2 h4", "h3"])[0].beyond == {"h3"}


def test_an_anchor_that_is_cut_off_gives_way_to_another():
    assert settle(["h0", "h1 h2 h3 h4"])[0].beyond == {"h0"}


def test_a_blamed_host_that_has_been_reconnected_is_cleared():
    contacts, _ = settle(["h0 h1 h2 h3 h4"], blamed={"h0"})
    assert len(contacts.reached) == 5 and not contacts.beyond


def test_a_busy_process_is_not_waited_for_and_not_judged():
    contacts, took_s = settle(["h0 h1 h2 h3 h4"], silent={"h2"})
    assert "h2" not in contacts.reached | contacts.beyond and took_s <= QUIET_S + 0.5


def test_a_split_with_no_largest_side_is_left_to_the_blame():
    assert settle(["h0 h1", "h2 h3", "h4"])[0] == Contacts()


def test_all_are_told_of_an_agent_whose_address_they_may_lack():
    muster, members = Muster({1}), JOINS[:-1]
    restarted = replace(JOINS[-1], incarnation=2)
    muster.contacts(members, [Asking(each, 0, 0) for each in members], (), 0)
    answered = replace(members[0], anchor=muster.anchor, reaches_anchor=True)
    assert not muster.has_question_for(answered)
    muster.contacts(members, [Asking(each, 0, 0) for each in (*members, restarted)], (), 0)
    assert muster.anchor.fresh == ((restarted.host, 2),)
    assert muster.has_question_for(answered)
