"""Tries the rules of `membership.history` on a small launch, in every order of events.

The controllers may restart on any earlier state of their disks. A process may stay away from any
reform, be left out though it came, miss its admission for good, or exit. Spares and replacements
take any rank whose process is not kept, even a live one's. The launch has gone on twice if two
generations have made steps and neither descends from the other. A reform always keeps a member:
replacing every rank makes a new launch.

`python -m tests.control.test_one_history RANKS REFORMS MIN_SIZE` tries a larger launch.
"""

import sys
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

import pytest

from timeweave.control.groups.membership import quorums

after_reform, may_have_gone_on = cache(quorums.after_reform), cache(quorums.may_have_gone_on)
NONE = frozenset()


class Generation(NamedTuple):
    ranks: frozenset
    unproven: tuple
    line: tuple  # the indices of its ancestors, and its own
    unentered: frozenset  # the ranks that missed their admission
    left: frozenset = NONE  # those that have since entered a later generation
    asked: frozenset = NONE  # those that have stopped working in it
    exited: frozenset = NONE

    @property
    def present(self):
        return self.ranks - self.unentered - self.left - self.exited


class Rules(NamedTuple):
    min_size: int = 0
    replaces: bool = True
    doubts: bool = True  # rule 4
    keeps_earlier_quorums: bool = True  # rule 2
    counts_newcomers: bool = False  # against rule 1
    counts_those_left_out: bool = False  # likewise


@cache
def subsets(ranks):
    return [frozenset(it) for n in range(len(ranks) + 1) for it in combinations(ranks, n)]


def reforms(old, is_current, rules, size):
    """Yields what each leaves of `old`, and the ranks, survivors and quorums of the next."""
    places = tuple((rank,) for rank in sorted(old.ranks))
    unproven = old.unproven if old.unentered and rules.keeps_earlier_quorums else ()
    for exiting, came in product(subsets(old.present), repeat=2):
        exited, working = old.exited | exiting, old.present - old.asked
        doubted = old.ranks - came - working - exited
        in_doubt = rules.doubts and may_have_gone_on(places, doubted, exited, rules.min_size)
        if came & exiting or (in_doubt and not is_current):
            continue
        for stayed in subsets(came)[1:]:
            vacant = sorted(set(range(size)) - stayed) * rules.replaces
            for new in (frozenset(vacant[:count]) for count in range(len(vacant) + 1)):
                counted = came if rules.counts_those_left_out else stayed
                counted |= new if rules.counts_newcomers else NONE
                held = after_reform(unproven, places, counted, exited)
                if all(each.holds(rules.min_size) for each in held):
                    yield old._replace(asked=old.asked | came, exited=exited), stayed, new, held


def split(size, most_reforms, rules):
    """The two generations in which the launch can go on, if it can. Also counts the states."""
    todo = [(Generation(frozenset(range(size)), (), (0,), NONE),)]
    seen = set(todo)
    while todo:
        world = todo.pop()
        for stored, old in enumerate(world):
            rivals = [it for i, it in enumerate(world) if not it.unentered and i not in old.line]
            if len(world) == most_reforms and not rivals:
                continue
            # Only the latest generation can be on a disk that has never gone back.
            for before, stayed, new, held in reforms(old, stored == len(world) - 1, rules, size):
                formed = Generation(stayed | new, held, (*old.line, len(world)), NONE)
                if rivals:
                    return (rivals[0], formed), len(seen)
                for deaf in subsets(formed.ranks):
                    left = before._replace(left=old.left | (stayed - deaf))
                    rest = *world[stored + 1 :], formed._replace(unentered=deaf)
                    if (following := (*world[:stored], left, *rest)) not in seen:
                        seen.add(following)
                        todo.append(following)
    return None, len(seen)


@pytest.mark.parametrize(
    ("size", "rules"),
    [(2, Rules()), (3, Rules(min_size=1)), (3, Rules()), (4, Rules(replaces=False))],
    ids=str,
)
def test_a_launch_never_goes_on_twice(size, rules):
    assert split(size, 3, rules)[0] is None


@pytest.mark.parametrize(
    "rules",
    [
        Rules(doubts=False),
        Rules(keeps_earlier_quorums=False),
        Rules(counts_newcomers=True),
        Rules(counts_those_left_out=True),
    ],
    ids=str,
)
def test_it_can_without_any_one_of_the_rules(rules):
    assert split(3, 3, rules)[0]


if __name__ == "__main__":
    ranks, reforms_at_most, least = map(int, sys.argv[1:])
    sides, states = split(ranks, reforms_at_most, Rules(least))
    print(f"goes on twice: {sides}" if sides else f"safe in all {states:,} states")


@pytest.mark.parametrize(
    ("doubted", "may"), [({0}, False), ({0, 1}, True), ({2, 3}, False), ({2, 3, 4}, True)]
)
def test_half_of_the_hosts_may_have_gone_on_though_they_have_few_ranks(doubted, may):
    assert may_have_gone_on(((0,), (1,), (2, 3, 4)), frozenset(doubted), frozenset(), 0) == may
