"""Which hosts a reform keeps, from their answers on whether they reach the anchor."""

from math import inf

import pytest
from msgspec.structs import replace

from timeweave.control.groups.membership.reachability import (
    CROWD,
    GUESS_S,
    PATIENCE_S,
    QUIET_S,
    Asking,
    Muster,
)
from timeweave.remote.release import PROTOCOL
from timeweave.remote.rendezvous import Anchor, Join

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


def guessing(joins, cut_off=""):
    answers = (
        replace(it, anchor=Anchor("h0", 1), reaches_anchor=it.host != cut_off or None)
        for it in joins
    )
    return [Asking(join, 0.0, 0.0) for join in answers]


def test_hosts_that_come_with_their_answers_are_not_asked():
    muster, came = Muster({1}), guessing(JOINS)
    assert muster.contacts(JOINS[1:], came[1:], (), 0.1) is None and not muster.anchor
    assert len(muster.contacts(JOINS, came, (), 0.2).reached) == 5
    assert not any(muster.has_question_for(it.join) for it in came)


def test_a_host_that_does_not_reach_its_guess_is_asked_and_awaited():
    muster, came = Muster({1}), guessing(JOINS, cut_off="h3")
    assert muster.contacts(JOINS, came, (), 0.1) is None
    assert [it.join.host for it in came if muster.has_question_for(it.join)] == ["h3"]


def test_a_guess_that_does_not_come_gives_way():
    muster, came = Muster({1}), guessing(JOINS[1:])
    assert muster.contacts(JOINS[1:], came, (), GUESS_S) is None and muster.anchor.host == "h1"
    assert all(muster.has_question_for(it.join) for it in came)


@pytest.mark.parametrize(("late", "anchor"), [(2 * CROWD - 9, "h0"), (1, "h1")])
def test_an_anchor_is_replaced_for_its_own_silence_and_not_for_the_leaders_queue(late, anchor):
    """The first `late` hosts' repeated requests have yet to be read."""
    joins = [replace(JOINS[0], ticket=f"t{n}", host=f"h{n}", ranks=(n,)) for n in range(2 * CROWD)]
    muster, now_s = Muster(), QUIET_S + 1
    assert muster.contacts(joins, [Asking(join, 0.0, 0.0) for join in joins], (), 0.0) is None
    came = [Asking(join, 0.0, now_s * (n >= late)) for n, join in enumerate(joins)]
    assert muster.contacts(joins, came, (), now_s) is None and muster.anchor.host == anchor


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


@pytest.mark.parametrize("blamed", [(), {"h0"}, {"h2", "h3", "h4"}])
@pytest.mark.parametrize(
    "sides", ["h0 h1,h2 h3,h4", "h0 h1,h2,h3,h4", "h0,h1,h2,h3,h4", "h0,h1,h2 h3,h4"]
)
def test_a_split_with_no_half_is_not_left_to_the_blame(sides, blamed):
    """That takes all who blame the root for one side."""
    contacts, _ = settle(sides := sides.split(","), blamed)
    assert " ".join(sorted(contacts.reached)) in sides
    assert len(contacts.reached) == max(len(side.split()) for side in sides)
    assert len(contacts.reached | contacts.beyond) == 5


def test_all_are_told_of_an_agent_whose_address_they_may_lack():
    muster, members = Muster({1}), JOINS[:-1]
    restarted = replace(JOINS[-1], incarnation=2)
    muster.contacts(members, [Asking(each, 0, 0) for each in members], (), 0)
    answered = replace(members[0], anchor=muster.anchor, reaches_anchor=True)
    assert not muster.has_question_for(answered)
    muster.contacts(members, [Asking(each, 0, 0) for each in (*members, restarted)], (), 0)
    assert muster.anchor.fresh == ((restarted.host, 2),)
    assert muster.has_question_for(answered)


@pytest.mark.parametrize("keeps_asking", [False, True], ids=["paused", "unplugged"])
@pytest.mark.parametrize("back_s", [4.6, 7, inf])
def test_an_anchor_that_fails_midway_takes_no_late_host_with_it(keeps_asking, back_s):
    """h0 is away from 0.5 s, when h3 and h4 come. A try fails after 4 s."""
    muster, joins, began_s = Muster({1}), list(JOINS), {}
    for tick in range(300):
        now_s = tick / 10
        is_away = 0.5 <= now_s < back_s
        for i, join in enumerate(joins[: 3 if now_s < 0.5 else 5] if muster.anchor else ()):
            since_s = began_s.setdefault((i, muster.anchor), now_s)
            is_cut = is_away and (i == 0) != (muster.anchor.host == "h0")
            if join.anchor != muster.anchor or not join.reaches_anchor:
                answer = not is_cut or (False if now_s > since_s + 4 else None)
                if i or keeps_asking or not is_away:
                    joins[i] = replace(join, anchor=muster.anchor, reaches_anchor=answer)
        quiet = is_away and not keeps_asking
        came = [Asking(each, 0, 0.5 if quiet and not i else now_s) for i, each in enumerate(joins)]
        contacts = muster.contacts(joins, came[: 3 if now_s < 0.5 else 5], (), now_s)
        if contacts is not None and now_s >= 0.5:
            break
    assert contacts is not None and contacts.beyond <= {"h0"}


def test_a_majority_that_comes_after_the_cut_off_hosts_still_goes_on():
    joins = [replace(JOINS[0], ticket=f"t{i}", host=f"h{i}", ranks=(i,)) for i in range(10)]
    muster, majority = Muster({1}), {join.host for join in joins[4:]}
    for tick in range(60):
        now_s, came = tick / 2, joins[: 4 if tick < 30 else 10]
        contacts = muster.contacts(came, [Asking(each, 0, now_s) for each in came], (), now_s)
        side = majority if muster.anchor.host in majority else {muster.anchor.host}
        joins = [replace(j, anchor=muster.anchor, reaches_anchor=j.host in side) for j in joins]
    assert contacts.reached == majority
