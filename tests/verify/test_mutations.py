"""Each kind of damage to a tight schedule is refused, with a message that names it."""

from dataclasses import replace

import numpy as np
import pytest

from tests.verify.builders import COLLECTIVES, NS, assemble, with_buffers, with_workload
from timeweave.errors import InvalidSchedule
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.verify import verify

# a - s1 = s2 - relay - b, where s1 and s2 are also joined by way of s3. Only a and b have ranks.
CABLES = ["a s1", "s1 s2", "s2 relay", "relay b", "s1 s3", "s3 s2"]
LINE = Topology(
    (Host("a"), Host("b"), Host("relay", 0, relay_buffer_bytes=200)),
    tuple(Link(*cable.split(), 8, 0.001) for cable in CABLES),
    tuple(map(Switch, ("s1", "s2", "s3"))),
    routing="ecmp",
)
A_RELAY, RELAY_B, B_RELAY, RELAY_A = (0, 2, 4), (6,), (7,), (5, 3, 1)
SENDS = [
    (0, A_RELAY, 0, 60 * NS),
    (1, A_RELAY, 60 * NS, 100 * NS),
    (0, RELAY_B, 63 * NS, 123 * NS),
    (1, RELAY_B, 123 * NS, 163 * NS),
    (2, B_RELAY, 0, 100 * NS),
    (2, RELAY_A, 101 * NS, 201 * NS),
]


def tight(collective="all-to-all", sends=SENDS):
    chunks = [
        (
            -1 if collective == "reduce-scatter" else a,
            -1 if collective == "all-gather" else b,
            *span,
        )
        for a, b, *span in [(0, 1, 0, 60), (0, 1, 60, 40), (1, 0, 0, 100)]
    ]
    return assemble(Workload(LINE, collective, (0, 1), (1, 1), 200), chunks, sends)


def setting(name, entry, value):
    def damage(schedule):
        column = getattr(schedule, name).copy()
        column[entry] = value
        return replace(schedule, **{name: column})

    return damage


def sending(*sends):
    return lambda schedule: tight(schedule.workload.collective, list(sends))


def routing(*links):
    return sending((0, links, 0, 60 * NS), *SENDS[1:])


DAMAGE = {
    "a gap in a stream": (setting("chunk_bytes", 0, 59), "byte 59 of .* no chunk"),
    "the same bytes twice": (setting("chunk_offset", 1, 20), "byte 20 of .* two chunks"),
    "a chunk past its stream": (setting("chunk_offset", 1, 61), "ends at byte 101"),
    "an empty chunk": (setting("chunk_bytes", 0, 0), r"chunk_bytes\[0\] is 0"),
    "a size that overflows": (setting("chunk_bytes", 0, 2**63 - 1), "chunk_bytes"),
    "a negative offset": (setting("chunk_offset", 0, -1), "chunk_offset"),
    "a switch as origin": (setting("chunk_origin", 0, 3), "chunk_origin"),
    "a switch as target": (setting("chunk_target", 0, 3), "chunk_target"),
    "another size": (lambda s: with_workload(s, size=202), "no chunk"),
    "another rank layout": (lambda s: with_workload(s, ranks=(1, 3)), "ends at byte|no chunk"),
    "an unknown chunk": (setting("send_chunk", 0, 3), "send_chunk"),
    "an index that wraps": (setting("send_route", 0, 2**32), "send_route"),
    "a negative index": (setting("route_links", 0, -1), "route_links"),
    "an empty route": (setting("route_offsets", 1, 0), "no links"),
    "a short column": (lambda s: replace(s, send_end_ps=s.send_end_ps[1:]), "5 entries, not 6"),
    "fractional times": (lambda s: replace(s, send_end_ps=s.send_end_ps / 1), "integers"),
    "a start before zero": (setting("send_start_ps", 0, -1), "send_start_ps"),
    "an endless send": (setting("send_end_ps", 5, 2**63 - 1), "send_end_ps"),
    "an instant send": (setting("send_end_ps", 1, 60 * NS), "does not end after"),
    "a route with a gap": (routing(0, 4), "has a gap"),
    "a route to a switch": (routing(0, 2), "at a switch"),
    "a route through a host": (routing(0, 2, 4, 6), "through a host"),
    "a detour that is not installed": (routing(0, 8, 10, 4), "not one that the fabric offers"),
    "a loop among switches": (routing(0, 2, 3, 2, 4), "not one that the fabric offers"),
    "an avoided link": (lambda s: with_workload(s, avoid_links=(2,)), "must be avoided"),
    "a forbidden relay": (lambda s: with_workload(s, no_relay=(2,)), "relay must not relay"),
    "a lost first leg": (sending(*SENDS[1:]), "never receives|lacks the contribution of a"),
    "a lost last leg": (sending(*SENDS[:-1]), "never reaches a|never passes it on"),
    "no sends": (sending(), "never reaches|lacks"),
    "a repeat": (sending(*SENDS, (0, RELAY_B, 900 * NS, 990 * NS)), "twice"),
    "an echo": (sending(*SENDS, (0, RELAY_A, 900 * NS, 990 * NS)), "its origin|twice"),
    "forwarding 1 ps early": (
        sending(*SENDS[:-1], (2, RELAY_A, 101 * NS - 1, 201 * NS)),
        "before .* arrives",
    ),
    "a send 1 ps too fast": (setting("send_end_ps", 5, 201 * NS - 1), "relay->s2 carries 1.00001"),
    "an overlap of 1 ps": (setting("send_start_ps", 1, 60 * NS - 1), "a->s1 carries 1.99"),
    "a buffer 1 byte short": (lambda s: with_buffers(s, 199), "relay holds 200 bytes"),
    "sends too close": (lambda s: with_workload(s, message_cost_s=22.001e-9), "message cost"),
    "a short certificate": (lambda s: replace(s, certificate=s.certificate[1:]), "for each"),
    "an empty certificate": (setting("certificate", slice(None), 0), "no price|none of"),
}


@pytest.fixture(autouse=True, params=[1, 1000])
def sends_per_window(request, monkeypatch):
    monkeypatch.setattr("timeweave.verify.windows.SENDS_PER_WINDOW", request.param)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_a_schedule_at_every_limit_passes(collective):
    verdict = verify(with_workload(tight(collective), message_cost_s=22e-9))
    assert verdict.finish_s == pytest.approx(204e-9)
    assert (verdict.sends, verdict.relayed_sends, verdict.relay_peak_bytes) == (6, 3, 200)
    by_prices = 2 * 100 * 4 / 12  # both streams cross 4 of the 12 links
    assert verdict.bound_s * 1e9 == pytest.approx(by_prices if collective == "all-to-all" else 100)


@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("kind", DAMAGE)
def test_damage_is_refused(kind, collective):
    damage, message = DAMAGE[kind]
    with pytest.raises(InvalidSchedule, match=message):
        verify(damage(tight(collective)))


@pytest.mark.parametrize("price", [-1, np.nan, np.inf])
def test_a_false_price_is_refused(price):
    with pytest.raises(InvalidSchedule, match="negative or not finite"):
        verify(setting("certificate", 8, price)(tight()))


def test_huge_prices_prove_no_more_than_small_ones():
    huge = setting("certificate", slice(None), 1e308)(tight())
    assert verify(huge).bound_s == verify(tight()).bound_s


def test_a_cut_must_split_the_job():
    with pytest.raises(InvalidSchedule, match="holds all"):
        verify(setting("certificate", 1, True)(tight("all-gather")))


def test_latency_bounds_a_tiny_message():
    free_path = setting("certificate", slice(0, 8), 0)(tight())
    assert verify(free_path).bound_s == pytest.approx(4e-9)


@pytest.mark.parametrize(
    ("collective", "extra", "message"),
    [
        ("all-gather", (0, (2,), 50 * NS, 60 * NS), "neither needs nor forwards"),
        ("reduce-scatter", (0, (5,), 0, 10 * NS), "nothing to contribute"),
    ],
)
def test_a_send_that_serves_nobody_is_refused(collective, extra, message):
    links = (Link("a", "b", 8), Link("a", "relay", 8), Link("b", "relay", 8))
    workload = Workload(Topology(LINE.hosts, links), collective, (0, 1), (1, 1), 2)
    owners = [(0, -1), (1, -1)] if collective == "all-gather" else [(-1, 1), (-1, 0)]
    chunks, sends = [(*ends, 0, 1) for ends in owners], [(0, (0,), 0, NS), (1, (1,), 0, NS)]
    assert verify(assemble(workload, chunks, sends)).finish_s == 1e-9
    with pytest.raises(InvalidSchedule, match=message):
        verify(assemble(workload, chunks, [*sends, extra]))


def test_nothing_to_move_needs_no_sends():
    idle = replace(tight().workload, size=0)
    assert verify(assemble(idle, [], [])).ratio == 1
    with pytest.raises(InvalidSchedule, match="nothing to move"):
        verify(replace(tight(), workload=idle))


def test_narrow_strided_and_read_only_arrays_are_accepted():
    schedule = tight()
    schedule.send_end_ps.flags.writeable = False
    other = replace(
        schedule,
        send_chunk=schedule.send_chunk.astype(np.uint8),
        send_route=schedule.send_route.repeat(2)[::2],
    )
    assert verify(other) == verify(tight())
