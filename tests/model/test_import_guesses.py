"""`timeweave import` merges, invents and drops nothing in silence, and a stated role holds."""

import json

import pytest
import yaml

from tests.model.test_import import run  # noqa: F401
from tests.model.test_import_ethernet import RATES, read  # noqa: F401

# ruff: noqa: F811
HOST_RATE = RATES[:2]


def heard(port, name, number, far_port):
    chassis = {"id": {"type": "mac", "value": f"02:{number:02}"}}
    far = {"id": {"type": "ifname", "value": far_port}}
    return {port: {"via": "LLDP", "chassis": {name: chassis} if name else chassis, "port": far}}


def dump(machines):
    return json.dumps({name: {"lldp": {"interface": own}} for name, own in machines.items()})


def under(*leaves):
    return {f"g{n}": [heard("eth1", name, n, "swp1")] for n, name in enumerate(leaves)}


@pytest.mark.parametrize(
    ("names", "switches"),
    [(("a.pod0", "a.pod1"), ("a.pod0", "a.pod1")), (("new", "new"), ("new-02-00", "new-02-01"))],
)
def test_neighbours_that_share_a_name_stay_apart(read, names, switches):
    links, notes = read(dump(under(*names)), *HOST_RATE)
    assert links == [f"g{n} {name} 100" for n, name in enumerate(switches)]
    assert "share a name" in notes


def test_a_file_must_say_which_of_two_namesakes_it_is_from(read):
    own = [heard("swp1", "g0", 7, "eth1"), heard("swp9", "a.pod1", 1, "swp9")]
    links, error = read(dump(under("a.pod0", "a.pod1") | {"a": own}), *RATES)
    assert links is None and "a.pod[0-1]" in error
    links, _ = read(dump(under("a.pod0", "a.pod1") | {"a.pod0": own}), *RATES)
    assert links == ["a.pod0 a.pod1 400", "g0 a.pod0 100", "g1 a.pod1 100"]


def test_a_port_may_hear_several_neighbours(read):
    machines = {f"g{n}": [heard("eth1", "leaf", 9, f"swp{n}")] for n in range(3)}
    for n in range(3):
        machines[f"g{n}"] += [heard("eno1", f"g{k}", k, "eno1") for k in range(3) if k != n]
    machines["leaf"] = [heard(f"swp{n}", f"g{n}", n, "eth1") for n in range(3)]
    machines["leaf"].append(heard("swp0", "", 50, "adapter"))
    links, notes = read(dump(machines), *HOST_RATE)
    assert links == [f"g{n} leaf 100" for n in range(3)]
    assert "several neighbours" in notes and "02-50" in notes


FABRIC = """s1 [function=spine]; s2 [function=spine]; h:eth1 -- leaf:swp1
leaf:swp2 -- s1:swp1; leaf:swp3 -- s2:swp1"""
CABLES = ["h leaf 100", "leaf s1 400", "leaf s2 400"]


@pytest.mark.parametrize("fabric", [FABRIC, FABRIC.replace("function=spine", "")])
def test_a_spine_stays_if_the_management_switch_is_plugged_into_it(read, fabric):
    extra = "m:swp1 -- leaf:eth0; m:swp2 -- s2:eth0; m:eth0 -- s2:swp9"
    assert read(f"graph {{ {fabric}; {extra} }}", *RATES)[0] == CABLES


def test_no_traffic_is_planned_through_a_management_port(read):
    links, notes = read(f"graph {{ {FABRIC}; leaf:eth0 -- s2:swp9 }}", *RATES)
    assert links == CABLES and "management ports of leaf" in notes


@pytest.mark.parametrize("port", ["eth1", "swp1"])
def test_a_fake_device_is_left_out(read, port):
    links, notes = read(f"graph {{ {FABRIC}; x [function=fake]; leaf:swp7 -- x:{port} }}", *RATES)
    assert links == CABLES and "fake: x" in notes


@pytest.mark.parametrize("head", ["/* a\nb */ graph G", "graph G // a\n", "graph /* a */ G\n# b\n"])
def test_comments_may_stand_anywhere_in_a_graphs_head(read, head):
    assert read(f"{head} {{ {FABRIC} }}", *RATES)[0] == CABLES


def test_slurms_keys_may_come_in_any_order(read):
    text = "- cluster_default: true\n  topology: t\n  tree: {switches: [{nodes: a, switch: s}]}"
    assert read(text, *HOST_RATE)[0] == ["a s 100"]


def nodes(*places):
    keys = [f"topology.kubernetes.io/{tier}" for tier in ("region", "zone", "rack")]
    labels = ({k: v for k, v in zip(keys, place, strict=True) if v != "?"} for place in places)
    items = [{"metadata": {"name": f"g{n}", "labels": own}} for n, own in enumerate(labels)]
    return json.dumps({"items": items})


def test_a_node_that_lacks_a_label_joins_its_rack_or_is_named(read):
    whole = read(nodes("ezr", "ezr", "ezs"), *RATES)[0]
    for odd in "?zr", "e?r":
        links, notes = read(nodes("ezr", odd, "ezs"), *RATES)
        assert links == whole and "g1" in notes
    assert "g1" in read(nodes("ezr", "e?r", "eyr"), *RATES)[1]


def cloud(spine, leaf, **more):
    """Sixteen nodes of one zone, under four leaves and two spines."""
    zone = {"topology.kubernetes.io/region": "north", "topology.kubernetes.io/zone": "north-1"}
    labels = (
        {**zone, spine: f"spine{n // 8}", leaf: f"leaf{n // 4}", "kubernetes.io/hostname": f"g{n}"}
        | {key: value(n) for key, value in more.items()}
        for n in range(16)
    )
    items = [{"metadata": {"name": f"g{n}", "labels": own}} for n, own in enumerate(labels)]
    return json.dumps({"items": items})


def switches_of_hosts(links):
    return {host: switch for host, switch, _ in map(str.split, links) if host.startswith("g")}


LEAVES = {f"g{n}": f"leaf{n // 4}" for n in range(16)}


@pytest.mark.parametrize(
    "labels",
    [
        ("oci.oraclecloud.com/rdma.network_block_id", "oci.oraclecloud.com/rdma.local_block_id"),
        ("ib.coreweave.cloud/superpod", "ib.coreweave.cloud/leafgroup"),
        ("backend.coreweave.cloud/superpod", "backend.coreweave.cloud/leafgroup"),
        ("topology.nebius.com/tier-2", "topology.nebius.com/tier-1"),
    ],
)
def test_a_clouds_own_labels_outrank_its_zones(read, labels):
    links, notes = read(cloud(*labels), *RATES)
    assert switches_of_hosts(links) == LEAVES and "divide the nodes" not in notes
    trunks = {tuple(it.split()[:2]) for it in links if it.startswith("leaf")}
    assert trunks == {(f"leaf{n}", f"spine{n // 2}") for n in range(4)}


def test_a_zone_is_not_taken_for_a_switch_if_unknown_labels_divide_it(read):
    text = cloud("example.com/pod", "example.com/tor")
    links, error = read(text, *RATES)
    assert links is None and "example.com/tor (4 values), example.com/pod (2 values)" in error
    links, _ = read(text, *RATES, "--labels", "example.com/pod,example.com/tor")
    assert switches_of_hosts(links) == LEAVES


@pytest.mark.parametrize(
    "fabric",
    [
        "topology.nebius.com/gpu-cluster-id",
        "backend.coreweave.cloud/fabric",
        "oci.oraclecloud.com/rdma.hpc_island_id",
    ],
)
def test_nor_is_a_whole_fabric(read, fabric):
    whole = {fabric: lambda _: "all"}
    links, error = read(cloud("example.com/pod", "example.com/tor", **whole), *RATES)
    assert links is None and "example.com/tor (4 values)" in error
    for leaf in "topology.kubernetes.io/rack", "ib.coreweave.cloud/leafgroup":
        links, _ = read(cloud("example.com/pod", leaf, **whole), *RATES)
        assert switches_of_hosts(links) == LEAVES


@pytest.mark.parametrize("null", ["", "~", "null", "NULL"])
def test_no_spelling_of_null_names_a_switch(read, null):
    document = json.loads(cloud("topology.nebius.com/tier-2", "topology.nebius.com/tier-1"))
    links, _ = read(yaml.safe_dump(document | {"kind": "List"}).replace("leaf3", null), *RATES)
    assert switches_of_hosts(links) == LEAVES | {f"g{n}": "spine1" for n in range(12, 16)}


@pytest.mark.parametrize("has_libyaml", [True, False])
def test_a_list_that_python_wrote_may_have_aliases(read, monkeypatch, has_libyaml):
    if not has_libyaml:
        monkeypatch.delattr(yaml, "CBaseLoader", raising=False)
    document = json.loads(cloud("topology.nebius.com/tier-2", "topology.nebius.com/tier-1"))
    spec = {"taints": []}
    text = yaml.safe_dump(
        {"kind": "List", "items": [n | {"spec": spec} for n in document["items"]]}
    )
    assert "*id001" in text and switches_of_hosts(read(text, *RATES)[0]) == LEAVES


@pytest.mark.parametrize(("dump", "mebibytes"), [(json.dumps, 65), (yaml.safe_dump, 1.1)])
def test_a_list_of_nodes_may_be_larger_than_other_files(read, dump, mebibytes):
    document = json.loads(cloud("topology.nebius.com/tier-2", "topology.nebius.com/tier-1"))
    for node in document["items"]:
        node["status"] = {"images": ["x" * 1024] * int(mebibytes * 64)}
    assert switches_of_hosts(read(dump(document | {"kind": "List"}), *RATES)[0]) == LEAVES


@pytest.mark.parametrize(
    ("rest", "problem"),
    [
        ("items: &a [*a]", "line 2: an entry contains itself"),
        ("items: " + "[" * 200, "nests more than"),
        ("items: []\nitems: []", "'items' appears twice"),
        ("items: []\n---\nitems: []", "2 YAML documents"),
        ("items: [", "not valid YAML at line"),
    ],
    ids=lambda text: text[:20],
)
def test_yaml_that_kubectl_would_not_write_is_refused(read, rest, problem):
    links, error = read(f"kind: List\n{rest}", *RATES)
    assert links is None and problem in error


def test_a_zone_that_nothing_divides_is_one_switch(read):
    assert switches_of_hosts(read(nodes("ez?", "ez?"), *RATES)[0]) == {"g0": "z", "g1": "z"}


def test_an_unknown_tier_beside_known_ones_is_named(read):
    text = cloud("example.com/pod", "topology.kubernetes.io/rack", twin=lambda n: f"t{n // 4}")
    links, notes = read(text, *RATES)
    assert switches_of_hosts(links) == LEAVES
    assert "example.com/pod (2 values)" in notes and "twin" not in notes


def test_nodes_whose_place_the_cloud_does_not_know_share_no_switch(read):
    tiers = (f"oci.oraclecloud.com/rdma.{it}_block_id" for it in ("network", "local"))
    text = cloud(*tiers).replace("leaf3", "no-imds-data").replace("spine1", "no-imds-data")
    links, notes = read(text, *RATES)
    assert len(switches_of_hosts(links)) == 12 and "not given: g[12-15]" in notes


def test_a_host_may_have_a_chassis_id_for_each_port_and_hear_itself(read):
    machines = {f"leaf{n}": [heard("swp1", "g", n, f"eth{n}")] for n in (1, 2)}
    machines["g"] = [heard(f"eth{n}", f"leaf{n}", 10 + n, "swp1") for n in (1, 2, 3)]
    machines["g"].append(heard("eth3", "g.lab", 1, "eth4"))
    links, notes = read(dump(machines), *HOST_RATE)
    assert links == [f"g leaf{n} 100" for n in (1, 2, 3)] and "for each port: g" in notes


def test_two_management_switches_may_serve_each_other(read):
    extra = "m:swp1 -- leaf:eth0; n:swp1 -- h:eth0; m:eth0 -- n:swp9; n:eth0 -- m:swp9"
    assert read(f"graph {{ {FABRIC}; {extra} }}", *RATES)[0] == CABLES


@pytest.mark.parametrize("name", ["localhost", "localhost.localdomain", "ubuntu"])
def test_hosts_with_a_default_name_stay_apart_whatever_their_ports_are_called(read, name):
    leaf = [heard(f"swp{n}", name, n, f"eth{n}") for n in (1, 2)]
    links, notes = read(dump({"leaf": leaf}), *HOST_RATE)
    assert len(links) == 2 and all(it.endswith(" 100") for it in links) and "share a name" in notes


TWO_IDS = {f"leaf{n}": [heard("swp1", "g7.lab", n, f"eth{n}")] for n in (1, 2)}


@pytest.mark.parametrize("own", [{}, {"g7": []}, {"g7": [heard("eth1", "leaf1", 11, "swp1")]}])
def test_hosts_with_one_numbered_name_are_not_merged_on_a_guess(read, own):
    links, error = read(dump(TWO_IDS | own), *HOST_RATE)
    assert links is None and "one host or several: g7" in error and "--merge" in error


@pytest.mark.parametrize("name", ["g[1-9]", "g7.lab"])
def test_a_host_with_a_chassis_id_for_each_port_needs_no_file_if_the_user_says_so(read, name):
    assert read(dump(TWO_IDS), *HOST_RATE, "--merge", name)[0] == ["g7 leaf1 100", "g7 leaf2 100"]


@pytest.mark.parametrize("flags", [("--without", "g7"), ("--hosts", "g[1-2]")])
def test_nor_does_one_that_is_left_out(read, flags):
    links, _ = read(dump(TWO_IDS | {"g1": beside(1), "g2": beside(2)}), *HOST_RATE, *flags)
    assert links == ["g1 leaf1 100", "g2 leaf2 100"]


@pytest.mark.parametrize(("port", "hosts"), [("eth", "g[1,7]"), ("port", "g1")])
def test_an_unclear_name_that_stays_is_refused_beside_a_list_of_hosts(read, port, hosts):
    """With unknown ports it would stay as a switch."""
    machines = {f"leaf{n}": [heard("swp1", "g7", n, f"{port}{n}")] for n in (1, 2)}
    links, error = read(dump(machines | {"g1": beside(1)}), *RATES, "--hosts", hosts)
    assert links is None and "one host or several: g7" in error


def beside(leaf):
    return [heard("eth1", f"leaf{leaf}", 10 + leaf, "swp2")]


def test_merge_is_refused_where_it_cannot_be_right(read):
    twins = {f"leaf{n}": [heard("swp1", "g7", n, "eth1")] for n in (1, 2)}
    assert "g7 cannot be one host" in read(dump(twins), *HOST_RATE, "--merge", "g7")[1]
    assert "--merge goes only with" in read(f"graph {{ {FABRIC} }}", *RATES, "--merge", "h")[1]


def test_a_namesake_in_another_domain_is_no_echo(read):
    own = [heard("swp1", "g0", 7, "eth1"), heard("swp9", "leaf1.pod1", 1, "swp9")]
    machines = {"leaf1.pod0": own, "g1": [heard("eth1", "leaf1.pod1", 1, "swp2")]}
    links, notes = read(dump(machines), *RATES)
    assert links == ["g0 leaf1.pod0 100", "g1 leaf1.pod1 100", "leaf1.pod0 leaf1.pod1 400"]
    assert "share a name" in notes


def test_namesakes_that_nobody_hears_stay_apart(read):
    machines = {
        f"leaf.pod{n}": [heard("swp1", f"g{n}", n, "eth1"), heard("swp9", "s", 9, f"swp{n}")]
        for n in (0, 1)
    }
    links = ["g0 leaf.pod0 100", "g1 leaf.pod1 100", "leaf.pod0 s 400", "leaf.pod1 s 400"]
    assert read(dump(machines), *RATES)[0] == links


def test_a_file_may_be_named_in_another_domain_than_its_machine(read):
    machines = {"g0.mgmt": [heard("eth1", "leaf", 9, "swp1")]}
    machines["leaf"] = [heard("swp1", "g0.lab", 0, "eth1")]
    assert read(dump(machines), *HOST_RATE)[0] == ["g0 leaf 100"]


def test_what_is_taken_for_an_echo_is_named(read):
    own = [heard("swp1", "g0", 7, "eth1"), heard("swp9", "leaf1.pod1", 1, "swp9")]
    assert "leaf1:swp9" in read(dump({"leaf1": own}), *HOST_RATE)[1]


@pytest.mark.parametrize(
    "extra",
    [
        "s2:eth0 -- leaf:swp9",
        "s1:eth0 -- leaf:swp7; s2:eth0 -- leaf:swp8; other:eth0 -- leaf:swp9",
        "leaf:eth0 -- s2:swp8; other:eth0 -- s2:swp9",
        "m:swp1 -- leaf:eth0; m:swp2 -- other:eth0; m:swp3 -- h:eth0; m:swp8 -- leaf:swp8",
        "m:swp1 -- leaf:eth0; m:swp3 -- h:eth0; m:swp8 -- leaf:swp8",
    ],
)
def test_a_switch_is_of_the_management_network_only_if_most_of_its_cables_are(read, extra):
    other = "g:eth1 -- other:swp1; other:swp2 -- s1:swp2; other:swp3 -- s2:swp2"
    links, _ = read(f"graph {{ {FABRIC.replace('function=spine', '')}; {other}; {extra} }}", *RATES)
    assert links == ["g other 100", *CABLES, "other s1 400", "other s2 400"]


def test_a_switch_that_could_be_a_core_or_an_empty_leaf_is_named(read):
    trunks = (f"sw{n}:swp{k} -- sw{k}:swp{n}" for n in (1, 2, 3) for k in (4, 5))
    text = f"graph {{ g1:eth1 -- sw1:swp9; g2:eth1 -- sw2:swp9; {'; '.join(trunks)} }}"
    assert "empty leaves: sw3" in read(text, *RATES)[1]
