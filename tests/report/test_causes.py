"""What `why` blames for a step whose data came late."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.testbed.meter import two_racks
from timeweave.control.api.why import _add_wiring, dead_switches, healed_links
from timeweave.control.groups.metrics.slowness import Slowness
from timeweave.control.state.twins import twins_of
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.remote.health import JobLosses, Lost
from timeweave.remote.telemetry import SlowStep, Why
from timeweave.report.health import describe_losses
from timeweave.report.why import causes, describe

STEP = SlowStep("job", "", 1, "", "v", 10, 2.0, 1.0, "h0", 0, 0, 0, "h0", 0, {})


@pytest.mark.parametrize(
    ("known", "words"),
    [
        ({"stalls": {"h1": 0.1}}, "processors may be busy"),
        ({}, "no agent known to be busy"),
        ({"losses": {"h0": 0.01, "h1": 0.05}}, "lost packets from h1 (5.0%), h0 (1.0%)"),
        (
            {"slow_links": {"h0->s": 0.0}, "unplanned": ["h0->s"], "flapping": {"h0->s": 3}},
            "held up by the flapping link h0->s",
        ),
        (
            {"slow_links": {"l->s": 0.2}, "unplanned": ["l->s"], "twins": {"l->s": ["s->m"]}},
            "the link l->s at 20% (or else s->m)",
        ),
        ({"shared_ports": ["h1"]}, "one interface for several ports of h1"),
        ({"bonds": {"h0->s": 2}}, "bonds such as h0->s, whose 2 cables"),
        ({"long_link": ("e->w", 0.02)}, "the long link e->w, whose round trip of 20 ms"),
        (
            {"slow_links": {"h0->s": 0.5}, "unplanned": ["h0->s"], "bonds": {"h0->s": 2}},
            "the link h0->s at 50%, a bond",
        ),
        (
            {"slow_links": {"l->s": 0.0}, "unplanned": ["l->s"], "dead_switches": ["r", "s"]},
            "held up by the dead switch s",
        ),
    ],
)
def test_processors_are_blamed_only_when_an_agent_has_stalled(known, words):
    (cause,) = causes(Why(STEP, 0, **{"stalls": {}} | known))
    assert words in cause.words
    assert ("processors" in cause.words) == ("stalls" in known)


def test_a_link_that_only_loses_packets_is_named():
    leader, links = Mock(), np.arange(len(two_racks().rate))
    leader.cluster = Mock(topology=two_racks(), factors=np.ones(len(links)))
    leader.telemetry.obstacles.return_value = []
    why = Why(STEP, 0, {}, losses={"a": 0.05})
    _add_wiring(why, Mock(facts=Mock(used=links, load=(links, np.ones(len(links))))), leader)
    assert "a->L" in causes(why)[0].words
    why.lossy_links = {"L->S": 0.04, "elsewhere": 0.5}
    _add_wiring(why, Mock(facts=Mock(used=links, load=(links, np.ones(len(links))))), leader)
    assert causes(why)[0].words == "the link L->S lost 4.0% of its packets"


def test_a_link_that_is_rated_only_after_the_step_that_it_struck_is_named():
    def met(*later):
        steps = [replace(it, step=n, committed_s=n) for n, it in enumerate([STEP, *later])]
        slowness = Slowness()
        slowness.hear(Mock(counters=Mock(lost_share=0, stalls=[], slow_steps=steps), now_s=9))
        return slowness.why("job", 0)[0].step.slow_links

    rated = replace(STEP, slow_links={"h0->s": 0.2})
    assert met(STEP, rated) == rated.slow_links
    assert met(replace(STEP, took_s=STEP.planned_s), rated) == {}  # all was well in between


def test_a_switch_is_dead_once_most_of_its_cables_are():
    topology = two_racks()

    def found(*names):
        dead = [topology.link_name(link) in names for link in range(len(topology.rate))]
        return dead_switches(topology, np.array(dead))

    assert found("L->S", "S->L") == found("a->L", "b->L") == []
    assert found("L->S", "S->M") == ["S"]
    assert found("a->L", "b->L", "S->L") == ["L"]


def test_a_link_that_was_dead_for_a_part_of_the_step_is_named():
    def met(took_s):
        step = replace(STEP, took_s=took_s)
        counters = Mock(lost_share=0, stalls=[], slow_steps=[step])
        slowness.hear(Mock(counters=counters, now_s=step.committed_s))
        return slowness.why("job", step.step)[0].step.slow_links

    slowness = Slowness()
    slowness.note_dead(["h0->s"])
    assert met(took_s=60) == {"h0->s": 0}
    assert met(took_s=0) == {}


def test_a_link_flaps_from_its_second_death_and_few_lost_packets_are_no_news():
    def why(lost_share):
        counters = Mock(lost_share=lost_share, stalls=[], slow_steps=[STEP])
        slowness.hear(Mock(counters=counters, now_s=STEP.committed_s, agent=Mock(host="h0")))
        return slowness.why("job", STEP.step)[0]

    slowness = Slowness()
    slowness.note_dead(["h0->s", "h1->s"])
    assert (why(0.001).flapping, why(0.001).losses) == ({}, {})
    slowness.note_dead(["h0->s"])
    assert (why(0.03).flapping, why(0.02).losses) == ({"h0->s": 2}, {"h0": 0.03})


@pytest.mark.parametrize(
    ("stalls", "words"),
    [
        ({"h0": 0.9}, "the host h0 stood still"),
        ({"h0": 0.1, "h1": 0.9}, "rank 0 on h0 called last"),
    ],
)
def test_a_rank_is_not_blamed_for_the_time_that_its_host_was_frozen(stalls, words):
    assert [it.words for it in causes(Why(replace(STEP, late_s=1.0), 0, stalls))] == [words]


@pytest.mark.parametrize(
    ("leaves", "in_use", "twins"),
    [
        ("AB", "AB", {"A->S": ["S->B"], "T->A": ["B->T"]}),
        ("AB", "", {"A->S": ["S->B"], "T->A": ["B->T"]}),
        ("ABC", "AC", {"A->S": ["S->C"], "T->A": ["C->T"]}),
        ("ABC", "ABC", {}),
        ("ABC", "", {}),
    ],
)
def test_links_that_carry_the_same_frames_are_named_together(leaves, in_use, twins):
    ports = [Link(f"{leaf}{i}", leaf, 1) for leaf in leaves for i in range(2)]
    links = *ports, *(Link(leaf, spine, 1) for leaf in leaves for spine in "ST")
    hosts, switches = (Host(port.tail) for port in ports), map(Switch, leaves + "ST")
    topology = Topology(tuple(hosts), links, tuple(switches))
    claim = np.array([2 * i for i, link in enumerate(links) if link.tail[0] in in_use], int)
    assert twins_of(topology, ["A->S", "T->A", "A0->A", "gone->S"], [claim]) == twins


def test_a_link_has_not_healed_just_because_one_later_step_lacks_its_rating():
    struck = replace(STEP, slow_links={"a": 0.2})
    latest = replace(STEP, step=2, committed_s=STEP.committed_s + 1, took_s=1.0)
    slowness, counters = Slowness(), Mock(lost_share=0, stalls=[], slow_steps=[struck, latest])
    slowness.hear(Mock(counters=counters, now_s=30))
    assert not slowness.why("job", None)[0].healed


def test_a_link_has_healed_once_neither_the_latest_step_nor_the_controllers_rate_it_slow():
    struck = replace(STEP, slow_links={"a": 0.1, "b": 0.5, "c": 0.5})
    latest = replace(STEP, step=2, committed_s=30, took_s=1.0, slow_links={"b": 0.5})
    slowness, counters = Slowness(), Mock(lost_share=0, stalls=[], slow_steps=[struck, latest])
    slowness.hear(Mock(counters=counters, now_s=30))
    (why,) = slowness.why("job", None)
    why.slow_links, why.unplanned = struck.slow_links | {"planned for": 0.5}, ["a"]
    why.healed = healed_links(why, rated_slow={"c"})
    assert [line.strip() for line in describe(why).splitlines()[1:]] == [
        "1.00 s  its data was held up by the link a at 10%, which has since healed",
        "slow links: b at 50%, c at 50%",
    ]


@pytest.mark.parametrize(
    ("yielded_s", "costs_s"), [(0.95, [0.95]), (3, [1]), (0.75, [0.75, 0.25])], ids=str
)
def test_time_that_was_given_to_a_higher_priority_is_not_put_down_to_the_network(
    yielded_s, costs_s
):
    found = causes(Why(replace(STEP, yielded_s=yielded_s), 0, {}))
    assert "higher priority" in found[0].words and [it.cost_s for it in found] == costs_s


def test_time_that_nothing_explains_is_listed_after_the_causes_that_are_known():
    """On busy processors, the commits of very short steps can cost more than a late rank."""
    lost = [
        Lost("other", 6.0),
        Lost("late", 5.0, where="h0", rank=0),
        Lost("planning", 4.0, ago_s=30),
    ]
    _, *lines = describe_losses(JobLosses("job", 60, [], lost, []))
    assert [line.split()[0] for line in lines] == ["5.00", "6.00", "4.00"]
