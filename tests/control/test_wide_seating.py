"""Seating spares in a wide job takes work in proportion to its hosts."""

import sys

from timeweave.control.groups.membership.spares import Spares
from timeweave.model.membership import Member
from timeweave.remote.rendezvous import Join

RANKS, SPARES = 8, 32


def lines_run_to_seat(hosts):
    """While only a few members have come, so that nearly every place is vacant."""
    places = [tuple(range(RANKS * n, RANKS * (n + 1))) for n in range(hosts + SPARES)]
    members = [Member(f"h{n}", 1, place) for n, place in enumerate(places[:hosts])]
    idle = [
        Join("job", "group", f"t{n}", f"h{n}", 1, places[n], RANKS * hosts)
        for n in range(hosts, hosts + SPARES)
    ]
    spares, count, before = Spares(places[:hosts], idle, last=members), [0], sys.gettrace()

    def trace(*_):
        count[0] += 1
        return trace

    sys.settrace(trace)
    try:
        seated = spares.seat(members[:4])
    finally:
        sys.settrace(before)
    assert len({join.ranks for join in seated}) == SPARES
    return count[0]


def test_four_times_the_hosts_take_at_most_five_times_the_work():
    assert lines_run_to_seat(1024) <= 5 * lines_run_to_seat(256)
