"""Tries the rules of `membership.history` on a small launch, in every order of events.

The controllers may restart on any earlier state of their disks. A process may stay away from any
reform, be left out though it came, miss its admission for good, or exit. Spares and replacements
take any rank whose process is not kept, even a live one's, and so do processes that were left out.
The launch has gone on twice if two generations have made steps and neither descends from the other.
A reform always keeps a member: replacing every rank makes a new launch. A subgroup is a launch in
which nobody is replaced.

`python -m tests.control.test_one_history RANKS REFORMS MIN_SIZE` tries a larger launch.
"""

import sys
from functools import cache
from itertools import combinations, groupby, permutations, product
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
    hosts: tuple = ()  # of each rank; by default each has its own
    takes_back: str = "if current"  # or "always", against rule 2
    doubts: bool = True  # rule 4
    keeps_earlier_quorums: bool = True  # rule 2
    counts_newcomers: bool = False  # against rule 1
    counts_those_left_out: bool = False  # likewise


@cache
def subsets(ranks):
    return [frozenset(it) for n in range(len(ranks) + 1) for it in combinations(ranks, n)]


def places_of(ranks, rules):
    host_of = rules.hosts.__getitem__ if rules.hosts else int
    return tuple(tuple(its) for _, its in groupby(sorted(ranks), host_of))


def seatings(world, old, new):
    """Yields which processes of earlier generations take some of the `new` ranks."""
    idle = [(index, rank) for index in old.line[:-1] for rank in sorted(world[index].present)]
    for count in range(min(len(idle), len(new)) + 1):
        for chosen in permutations(idle, count):
            yield dict(zip(chosen, sorted(new), strict=False))


def taking_back(quorum, seated):
    own = {rank: seat for (index, rank), seat in seated.items() if quorum.origin == (index, "")}
    return quorum.taking_back(own) if own else quorum


def reforms(world, stored, rules, size):
    """Yields what each leaves of its generation, and the next one's ranks and quorums."""
    # Only the latest generation can be on a disk that has never gone back.
    old, is_current = world[stored], stored == len(world) - 1
    places, takes_back = places_of(old.ranks, rules), is_current or rules.takes_back == "always"
    unproven = old.unproven if old.unentered and rules.keeps_earlier_quorums else ()
    for exiting, came in product(subsets(old.present), repeat=2):
        exited, working = old.exited | exiting, old.present - old.asked
        doubted = old.ranks - came - working - exited
        in_doubt = rules.doubts and may_have_gone_on(places, doubted, exited, rules.min_size)
        if came & exiting or (in_doubt and not is_current):
            continue
        before = old._replace(asked=old.asked | came, exited=exited)
        for stayed in subsets(came)[1:]:
            vacant = sorted(set(range(size)) - stayed) * rules.replaces
            for new in (frozenset(vacant[:count]) for count in range(len(vacant) + 1)):
                counted = came if rules.counts_those_left_out else stayed
                counted |= new if rules.counts_newcomers else NONE
                after = after_reform(unproven, places, (stored, ""), counted, exited)
                # Unless it counts, one that comes back is as good as a new process.
                for seated in seatings(world, old, new) if takes_back and unproven else [{}]:
                    held = tuple(taking_back(each, seated) for each in after)
                    if (held != after or not seated) and all(
                        each.holds(rules.min_size) for each in held
                    ):
                        yield before, stayed, new, seated, held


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
            for before, stayed, new, seated, held in reforms(world, stored, rules, size):
                formed = Generation(stayed | new, held, (*old.line, len(world)), NONE)
                if rivals:
                    return (rivals[0], formed), len(seen)
                movers = {(stored, rank): rank for rank in stayed} | seated
                for deaf in subsets(formed.ranks):
                    following = [*world[:stored], before, *world[stored + 1 :]]
                    for (index, rank), seat in movers.items():
                        if seat not in deaf:
                            its = following[index]
                            following[index] = its._replace(left=its.left | {rank})
                    last = formed._replace(unentered=deaf, unproven=held if deaf else ())
                    if (following := (*following, last)) not in seen:
                        seen.add(following)
                        todo.append(following)
    return None, len(seen)


@pytest.mark.parametrize(
    ("size", "rules"),
    [
        (2, Rules()),
        (3, Rules(min_size=1)),
        (3, Rules()),
        (3, Rules(hosts=(0, 0, 1))),
        (4, Rules(replaces=False)),
    ],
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


def test_so_it_can_if_a_process_counts_again_on_a_record_that_is_not_current():
    assert split(3, 4, Rules(takes_back="always"))[0]


if __name__ == "__main__":
    ranks, reforms_at_most, least = map(int, sys.argv[1:])
    sides, states = split(ranks, reforms_at_most, Rules(least))
    print(f"goes on twice: {sides}" if sides else f"safe in all {states:,} states")


@pytest.mark.parametrize(
    ("doubted", "may"), [({0}, False), ({0, 1}, True), ({2, 3}, False), ({2, 3, 4}, True)]
)
def test_half_of_the_hosts_may_have_gone_on_though_they_have_few_ranks(doubted, may):
    assert may_have_gone_on(((0,), (1,), (2, 3, 4)), frozenset(doubted), frozenset(), 0) == may
