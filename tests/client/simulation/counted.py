"""Every order in which a program can meet errors, against the manual's rule for `counted`.

`python -m tests.client.simulation.counted N [FIRST]` runs many. The first `len(CASES)` are all
orders of up to two errors, and the rest are random longer ones.
"""

from __future__ import annotations

import contextlib
from itertools import product
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from tests.client.simulation import story
from tests.client.simulation.programs import staged
from tests.simulation.job import require
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import clients

GROUPS = "own", "subgroup", "sibling"
HANDLES = "sum", "next sum", "receive"  # open in each group at the fault; the second never begins
REFUSED = "blocking sum", "start", "blocking send", "isend"
ENDS = "open", "closed", "reformed"  # the subgroups, when their parent reforms


class Event(NamedTuple):
    group: str
    call: str
    way: str = "raises"

    @property
    def counts(self) -> bool:
        return self.call in ("sum", "receive")

    @property
    def is_message(self) -> bool:
        return self.call in ("receive", "blocking send", "isend")

    @property
    def is_refused_start(self) -> bool:
        return self.call in ("start", "isend")


EVENTS = [Event(*each) for each in product(GROUPS, HANDLES, ["raises", "polled"])]
EVENTS += [Event(*each) for each in product(GROUPS, REFUSED)]
ORDERS = [order for length in (0, 1, 2) for order in product(EVENTS, repeat=length)]
CASES = list(product(ORDERS, ENDS))


def expected(order: tuple[Event, ...], end: str) -> bool | None:
    """None for unknown."""
    fresh = [each for each in order if each.group == "own" or end != "reformed"] or list(order)
    met = [each for each in fresh if each.way == "raises"] or fresh
    firsts: dict[tuple, Event] = {}
    for each in met:
        place = each.group, each.is_message and each.way == "raises"
        if (*place, False) not in firsts:  # after a refused start, the next may be meant too
            firsts.setdefault((*place, each.is_refused_start), each)
    verdicts = {
        None if each.call == "receive" and each.group != "own" and end == "open" else each.counts
        for each in firsts.values()
    }
    return None if len(verdicts) > 1 else next(iter(verdicts), None)  # some have failed unseen


def _open_calls(group) -> dict:
    calls = {name: group.start.all_reduce(np.zeros(1), np.ones(1)) for name in HANDLES[:2]}
    calls["receive"] = group.irecv(np.zeros(1), 0) if group.rank else group.isend(np.ones(1), 1)
    return calls


def _meet(event: Event, group, calls: dict) -> None:
    if event.way == "polled":
        require(calls[event.call].error, "it has not failed")
        return
    refused = {
        "blocking sum": group.barrier,
        "start": group.start.barrier,
        "blocking send": lambda: group.send(np.ones(1), 0),
        "isend": lambda: group.isend(np.ones(1), 0),
    }
    with contextlib.suppress(CollectiveError):
        (refused.get(event.call) or calls[event.call].wait)()
        require(False, "it has not failed")


def run_case(order: tuple[Event, ...], end: str) -> None:
    def hear_alone(client, step, real=clients.Connection.decided):
        if client._node.site.host == "h0":
            real(client, step)
        stage.cluster.world.after(1, client._member._end, "a link is dead", ())
        return False

    def work(own):
        groups = {"own": own} | {name: own.subgroup(range(2), name) for name in GROUPS[1:]}
        calls = {name: _open_calls(group) for name, group in groups.items()}
        stage.sleep(3)
        for event in order * own.rank:
            _meet(event, groups[event.group], calls[event.group])
        for name in GROUPS[1:] * (end != "open"):
            groups[name].close() if end == "closed" else groups[name].reform()
        outcome = own.reform()
        for error in (its["sum"].error for its in calls.values() if own.rank):
            require(error.counted and error.result[0] == 2, "an error has no verdict")
        with contextlib.suppress(OutcomeUnknown):
            return bool(outcome.counted)

    with staged(2) as stage, patch.object(clients.Connection, "decided", hear_alone):
        told = stage.results(stage.launch(work, range(2)))[1]
    require(told is expected(order, end), f"{order}, {end}: {told!r}")


def run_story(seed: int) -> None:
    random = Random(f"counted {seed}")
    longer = tuple(random.choices(EVENTS, k=random.randint(3, 5))), random.choice(ENDS)
    run_case(*(CASES[seed] if seed < len(CASES) else longer))


if __name__ == "__main__":
    story.main(run_story)
