"""What a survey makes of fabrics that differ from their files."""

import json
from collections import Counter
from dataclasses import replace
from ipaddress import IPv4Network
from itertools import count

import msgspec
import pytest
from click.testing import CliRunner

from tests.survey.model import Model
from timeweave.cli import main
from timeweave.errors import TimeweaveError
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_file import load_topology
from timeweave.remote.obstacles import Obstacle
from timeweave.remote.survey import Delivery, Trail
from timeweave.testbed import api
from timeweave.testbed.linux import program


def fabric(links, routing="ecmp"):
    names = dict.fromkeys(name for link in links for name in (link.tail, link.head))
    hosts = tuple(Host(name) for name in names if name.startswith("h"))
    switches = tuple(Switch(name) for name in names if not name.startswith("h"))
    return Topology(hosts, tuple(links), switches, routing)


def leaves(count=3, per_leaf=4, spines=2, parallel=1, routing="ecmp"):
    ports = [Link(f"h{i}", f"L{i // per_leaf}", 100, 2) for i in range(count * per_leaf)]
    trunks = [Link(f"L{i}", f"S{k}", 60, 3) for i in range(count) for k in range(spines)]
    return fabric(ports + trunks * parallel, routing)


def three_tiers():
    ports = [Link(f"h{i}", f"L{i // 3}", 100, 2) for i in range(12)]
    lower = [Link(f"L{i}", f"A{i // 2}{k}", 60, 3) for i in range(4) for k in range(2)]
    upper = [Link(f"A{p}{k}", f"C{k}{c}", 25, 3) for p in (0, 1) for k in (0, 1) for c in (0, 1)]
    return fabric(ports + lower + upper)


def changed(topology, **changes):
    """Each keyword is `c` and a cable's number."""
    links = list(topology.links)
    for cable, fields in changes.items():
        links[int(cable[1:])] = msgspec.structs.replace(links[int(cable[1:])], **fields)
    return replace(topology, links=tuple(links))


def cables(topology):
    return Counter((*sorted((k.tail, k.head)), k.gbps, k.back_gbps) for k in topology.links)


def shape(topology):
    """Equal for topologies that differ only in their switches' names."""
    label = {name: name * name.startswith("h") for name in topology.names}
    ends = [(a, b, k.gbps) for k in topology.links for a, b in ((k.tail, k.head), (k.head, k.tail))]
    for _ in range(4):
        label = {
            name: hash((own, *sorted((str(label[b]), gbps) for a, b, gbps in ends if a == name)))
            for name, own in label.items()
        }
    return sorted(label.values())


@pytest.mark.parametrize("answers", ["link", "switch"])
@pytest.mark.parametrize("stated", [leaves(), leaves(2), three_tiers()], ids=["3", "2", "tiers"])
def test_a_true_file_has_no_differences(stated, answers):
    found, report = Model(stated, answers).survey(stated)
    assert (report.differences, report.unreached, report.notes) == ([], [], [])
    assert report.obstacles == []
    assert cables(found) == cables(stated)


@pytest.mark.parametrize("answers", ["link", "switch"])
def test_rates_above_and_below_the_file_are_found(answers):
    stated = leaves()
    truth = changed(
        stated, c0={"gbps": 40}, c13={"gbps": 15}, c14={"gbps": 120}, c5={"back_gbps": 50}
    )
    found, report = Model(truth, answers).survey(stated)
    assert cables(found) == cables(truth)
    assert len(report.differences) == 4


@pytest.mark.parametrize("bonds", [(2,) * 12, (1, 2, 1, 1) * 3, (4,) * 4 + (1,) * 8])
@pytest.mark.parametrize("is_stated", [False, True])
def test_bonds_are_found_and_keep_their_whole_rate(bonds, is_stated):
    truth = changed(leaves(), **{f"c{k}": {"bond": bond} for k, bond in enumerate(bonds)})
    found, report = Model(truth).survey(truth if is_stated else leaves())
    assert cables(found) == cables(truth)
    assert [link.bond for link in found.links[:12]] == list(bonds)
    assert [each.bond for each in report.differences] == [b for b in bonds if b > 1 > is_stated]


def test_a_port_at_half_of_its_rate_is_no_bond_and_makes_none_of_its_peers():
    truth = changed(leaves(), c0={"gbps": 50})
    found, _ = Model(truth).survey(changed(leaves(), c5={"bond": 2}))
    assert cables(found) == cables(truth) and set(found.bond) == {1}


def test_a_dead_switch_is_named_as_one_cause():
    stated, _ = Model(three_tiers()).survey(three_tiers())  # with its switches' addresses
    # Which twin got which name was the first survey's guess.
    dead = [k for k, link in enumerate(stated.links) if "A10" in (link.tail, link.head)]
    model = Model(three_tiers(), dead=dead)
    address = model.address(2 * dead[0])
    name = next(link.head for link in stated.links if link.head_address == address)
    assert model.survey(stated)[1].notes == [f"Nothing crosses {name}: a whole switch seems dead."]


def missing(report):
    assert {each.kind for each in report.differences} <= {"missing"}
    return [f"{each.tail}:{each.head}" for each in report.differences]


@pytest.mark.parametrize("count", [2, 3])
def test_a_dead_switch_s_cables_are_left_out(count):
    stated = addressed(leaves(count))
    dead = [k for k, link in enumerate(stated.links) if link.head == "S1"]
    found, report = Model(stated, dead=dead).survey(stated)
    assert missing(report) == [f"L{leaf}:S1" for leaf in range(count)]
    assert len(found.links) == len(stated.links) - count


@pytest.mark.parametrize("has_addresses", [False, True])
def test_one_cut_uplink_of_two_leaves_is_no_dead_spine(has_addresses):
    stated = addressed(leaves(2)) if has_addresses else leaves(2)
    _, report = Model(stated, dead=[9]).survey(stated)
    assert (missing(report), report.unreached, report.notes) == (["L0:S1"], ["L1:S1"], [])


@pytest.mark.parametrize("has_addresses", [False, True])
def test_a_dead_one_of_two_parallel_uplinks_lowers_their_sum(has_addresses):
    stated = fabric([*leaves(3, 3).links, Link("L0", "S0", 60, 3)])
    stated = addressed(stated) if has_addresses else stated
    found, report = Model(stated, dead=[9]).survey(stated)
    assert sum(k.gbps for k in found.links if (k.tail, k.head) == ("L0", "S0")) == 60
    assert {(each.tail, each.head) for each in report.differences} == {("L0", "S0")}


def test_a_flow_whose_answers_were_lost_does_not_vouch_for_a_dead_cable():
    class Lossy(Model):
        def trail(self, flow):
            trail = super().trail(flow)
            return trail if next(flows) % 40 else msgspec.structs.replace(trail, hops=[None])

    flows = count()
    assert missing(Lossy(leaves(), dead=[15]).survey(leaves())[1]) == ["L1:S1"]


def test_a_port_that_is_slower_one_way_makes_no_bond():
    stated = changed(leaves(3, 2), c1={"back_gbps": 50}, c2={"back_gbps": 50})
    assert Model(stated).survey(stated)[1].differences == []


def test_a_dead_cable_and_a_moved_one_are_named():
    stated = leaves()
    truth = changed(stated, c1={"head": "L2"})
    found, report = Model(truth, dead=[15]).survey(stated)
    assert {(each.kind, each.tail, each.head) for each in report.differences} == {
        ("missing", "h1", "L0"),
        ("new", "h1", "L2"),
        ("missing", "L1", "S1"),
    }
    assert cables(found) == cables(replace(truth, links=truth.links[:15] + truth.links[16:]))


@pytest.mark.parametrize(
    ("truth", "answers"),
    [
        *(
            (truth, answers)
            for truth in (leaves(), leaves(2), three_tiers())
            for answers in ("link", "switch")
        ),
        (leaves(parallel=2, per_leaf=6), "link"),
    ],
)
def test_a_topology_comes_from_nothing_but_agents(truth, answers):
    truth = changed(truth, c2={"gbps": 40})
    found, _ = Model(truth, answers).survey(None)
    assert shape(found) == shape(truth)
    assert {link.latency_us for link in found.links} == {2, 3}
    # With the addresses that it wrote, a second survey knows every cable.
    assert Model(truth, answers).survey(found)[1].differences == []


def test_a_subnet_gives_hosts_their_second_ports():
    one = leaves(4, 3)
    second = [Link(f"h{i}", f"L{(i // 3) ^ 1}", 100, 2) for i in range(12)]
    truth = fabric([*one.links, *second])
    assert shape(Model(truth).survey(None, subnet=IPv4Network("10.0.0.0/8"))[0]) == shape(truth)


def test_silent_switches_give_only_the_sum_of_hashed_links():
    stated = leaves(per_leaf=6)
    model = Model(changed(stated, c0={"gbps": 50}, c18={"gbps": 20}), answers=None)
    _, report = model.survey(stated)
    found = {(each.tail, each.head, each.gbps, each.shared) for each in report.differences}
    assert found == {("h0", "L0", 50, False), ("L0", "S0", 40, True), ("L0", "S1", 40, True)}
    with pytest.raises(TimeweaveError, match="switches do not answer"):
        model.survey(None)


def test_a_link_that_hosts_cannot_fill_keeps_its_rate():
    stated = leaves()
    _, report = Model(stated, host_limit=1e8).survey(stated)
    assert (report.differences, report.filled) == ([], 0)
    assert len(report.unfilled) == len(stated.links)


@pytest.mark.cluster
def test_the_command_measures_real_links(tmp_path):
    stated, output = leaves(3, 2, routing="static"), tmp_path / "found.json"
    with api.up(stated, tmp_path / "bed", slowdown=1000, workers=1) as bed:
        bed.fault(Fault("degrade-link", tail="L0", head="S0", factor=0.5))
        bed.fault(Fault("cut-link", tail="h5", head="L2"))
        done = CliRunner().invoke(main, ["survey", f"--dir={bed.folder}", f"-o{output}", "--json"])
    assert done.exit_code == 0, done.output
    gone = [each for each in json.loads(done.stdout)["differences"] if each["kind"] != "rate"]
    assert [(each["kind"], each["from"]) for each in gone] == [("missing", "h5")]
    rates = [link.gbps for link in load_topology(output).links]
    assert rates == pytest.approx([100] * 5 + [30] + [60] * 5, rel=0.1)


@pytest.mark.parametrize("error", [0.8, 1.2])
@pytest.mark.parametrize("bad_round", range(0, 8, 2))
def test_one_round_that_miscounts_changes_nothing(bad_round, error):
    class Noisy(Model):
        def share(self, flows):
            factor = error if next(rounds) == bad_round else 1
            return [Delivery(factor * d.bytes_per_s, d.held_back) for d in super().share(flows)]

    rounds, stated = count(), leaves()
    assert Noisy(stated).survey(stated)[1].differences == []


@pytest.mark.parametrize(("least", "most"), [(0.94, 1.0), (1.0, 1.06), (0.96, 1.05)])
def test_a_rate_differs_only_by_more_than_its_count_is_in_doubt(least, most):
    class Lossy(Model):
        def share(self, flows):
            true = super().share(flows)
            return [
                Delivery(least * d.bytes_per_s, True, (most - least) * d.bytes_per_s) for d in true
            ]

    stated = leaves(per_leaf=6)
    assert Lossy(stated, None).survey(stated)[1].differences == []
    _, report = Lossy(changed(stated, c0={"gbps": 80}), None).survey(stated)
    assert [(each.tail, round(each.gbps / 80)) for each in report.differences] == [("h0", 1)]


def addressed(topology):
    """With every address, as a survey of switches that answer by link writes them."""
    return Model(topology).survey(topology)[0]


@pytest.mark.parametrize("spines", [2, 4])
def test_switches_that_answer_by_the_outgoing_port_are_measured_by_their_addresses(spines):
    stated = addressed(leaves(spines=spines, per_leaf=6))
    truth = changed(stated, c19={"gbps": 15})
    found, report = Model(truth, "exit").survey(stated)
    assert (found.links, report.notes, report.obstacles) == (truth.links, [], [])


@pytest.mark.parametrize("stated", [leaves(per_leaf=6), leaves(2, 6, 3), leaves(3, 6, parallel=2)])
@pytest.mark.parametrize(
    ("quirks", "said"),
    [
        ({"answers": "exit"}, "outgoing port"),
        ({"old": [f"h{i}" for i in range(18)]}, "Linux 5.8"),
        ({"silent": ["S1"]}, "do not answer"),
        ({"hash": "unsteady"}, "several paths"),
    ],
)
def test_a_survey_that_cannot_follow_flows_invents_nothing_and_says_why(stated, quirks, said):
    found, report = Model(stated, **quirks).survey(stated)
    assert (report.differences, cables(found)) == ([], cables(stated))
    assert said in " ".join(report.notes)
    with pytest.raises(TimeweaveError, match=said):
        Model(stated, **quirks).survey(None)


@pytest.mark.parametrize(
    ("stated", "quirks", "kind", "nodes"),
    [
        (leaves(), {"hash": "no-ports"}, "no-ports", "L0 L1 L2"),
        (leaves(3, 1), {"hash": "no-ports"}, "no-ports", "L0 L1 L2"),
        (leaves(), {"hash": "no-ports", "answers": "exit"}, "no-ports", "L0 L1 L2"),
        (leaves(), {"hash": "unsteady"}, "unsteady", "L0 L1 L2"),
        (three_tiers(), {"hash": "one-seed"}, "one-seed", "A00 A01 A10 A11"),
        (leaves(), {"answers": None}, "silent", "L0 L1 L2"),
        (leaves(), {"old": ["h3"]}, "old-kernel", "h3"),
        (leaves(parallel=2), {"answers": "switch"}, "parallel", "L0 L1 L2 S0 S1"),
    ],
)
def test_what_would_keep_connections_blind_is_named(stated, quirks, kind, nodes):
    _, report = Model(stated, **quirks).survey(stated)
    assert report.obstacles == [Obstacle(kind, node) for node in nodes.split()]
    assert report.differences == [] or kind == "one-seed"  # whose spare cables do carry nothing


@pytest.mark.parametrize(
    ("quirks", "note"),
    [
        ({"no_tcp": ["h2"]}, "No TCP reached h2:9."),
        ({"no_udp": ["h2", "h7"]}, "No UDP reached h2:9, h7:9."),
        ({"mtus": {"h2": 1500}}, "held to 1500 bytes on some or all of h2:L0."),
        ({"mtus": {"S1": 1500}}, "held to 1500 bytes on some or all of L0:S1, L1:S1, L2:S1."),
        ({"mtus": {"S1": 0}}, "vanish on some or all of L0:S1, L1:S1, L2:S1."),
        ({"mtus": dict.fromkeys(["L0", "L1", "L2"], 1500)}, "`--mtu 1500`"),
    ],
)
def test_closed_ports_and_small_mtus_are_named_and_not_taken_for_bad_cables(quirks, note):
    _, report = Model(leaves(), **quirks).survey(leaves())
    assert report.differences == []
    assert [note in each for each in report.notes] == [True]


@pytest.mark.cluster
@pytest.mark.calibration
def test_the_command_checks_real_switches_and_hosts(tmp_path):
    stated, quirks = leaves(2, 3), ["firewall", "exit-address", "no-ports"]
    with api.up(
        stated, tmp_path, slowdown=1000, workers=1, quirks=quirks, mtus={"h4": 1500}
    ) as bed:
        block = [program("nft"), "insert rule ip wall in udp dport 7421 drop"]
        assert bed.launch(block, hosts="h1").wait() == {0: 0}
        done = CliRunner().invoke(main, ["survey", f"--dir={tmp_path}", f"-o{tmp_path}/found.json"])
    assert done.exit_code == 0, done.output
    for said in "No UDP reached h1:7421", "1500 bytes on some or all of h4:L1.", "taken at L0, L1.":
        assert said in done.stdout
    rates = [link.gbps for link in load_topology(tmp_path / "found.json").links]
    assert rates == pytest.approx([link.gbps for link in stated.links], rel=0.1)


@pytest.mark.parametrize("quirks", [{}, {"answers": "exit"}, {"hash": "no-ports"}], ids=str)
@pytest.mark.parametrize("size", [(2, 2, 4, 1), (2, 3, 2, 2), (3, 3, 3, 2), (4, 2, 4, 1)], ids=str)
def test_links_that_few_flows_cross_are_not_called_slow_or_new(size, quirks):
    assert Model(leaves(*size), **quirks).survey(leaves(*size))[1].differences == []


def test_a_network_without_routers_is_not_passed_off_as_one_switch():
    class Bridged(Model):
        def trail(self, flow):
            return msgspec.structs.replace(super().trail(flow), hops=[])

    assert "invisible" in Bridged(leaves()).survey(None)[1].notes[0]
    _, report = Bridged(leaves()).survey(leaves())
    assert report.differences == []
    assert report.obstacles == [Obstacle("bridged", "S0"), Obstacle("bridged", "S1")]


def test_one_answer_without_a_name_is_no_old_kernel():
    class Unlucky(Model):
        def trail(self, flow):
            return super().trail(flow) if next(flows) else Trail(1e-5, [None], 9000, True)

    flows = count()
    assert Unlucky(leaves()).survey(leaves())[1].obstacles == []
