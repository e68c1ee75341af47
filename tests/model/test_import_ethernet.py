"""`timeweave import` of Ethernet and cloud fabrics. Real lldpd 1.0.16 wrote the LLDP samples."""

import json
import re

import pytest
import yaml
from click.testing import CliRunner

from tests.model.test_import import SAMPLES, links_in, run  # noqa: F401
from timeweave.cli import main

RATES = ["--host-gbps", "100", "--uplink-gbps", "400"]
PLAN, LINKS, NODES, INSTANCES = (
    (SAMPLES / name).read_text()
    for name in ("plan.dot", "links.csv", "nodes.json", "instances.json")
)
HOSTS = ["gpu1 leaf1 100", "gpu2 leaf1 100", "gpu3 leaf2 100"]
LAB = [*HOSTS, "leaf1 spine 200", "leaf1 spine 200", "leaf2 spine 400"]


@pytest.fixture
def read(run):  # noqa: F811
    return run


def test_a_cabling_plan_keeps_parallel_cables_and_drops_the_management_network(read):
    links, notes = read(PLAN, *RATES)
    assert links == LAB
    assert "management network: oob-mgmt-switch" in notes


def test_a_plan_with_no_functions_goes_by_the_names_of_ports(read):
    bare = re.sub(r'\[function="[\w-]+"\]', "[]", PLAN)
    links, notes = read(bare.replace("}", 'leaf1:eth0 -- "oob-mgmt-switch":swp3 }'), *RATES)
    assert links == LAB
    assert "by the names of their ports: gpu[1-3]" in notes


def test_devices_that_could_be_anything_need_the_hosts_named(read):
    plan = "graph { {a b} -- s; c -- t; s -- t }"
    links, error = read(plan, *RATES)
    assert links is None and "name all the hosts with --hosts" in error
    links, _ = read(plan, *RATES, "--hosts", "a,b,c")
    assert links == ["a s 100", "b s 100", "c t 100", "s t 400"]


def rows(text):
    return text.splitlines(keepends=True)


@pytest.mark.parametrize(
    "text",
    [
        LINKS,
        "\ufeffLab cabling\r\n\r\n" + LINKS.replace("\n", "\r\n") + ",,,,\r\n",
        LINKS.replace(",", ";"),
        LINKS.replace("StartDevice", "start device").replace("0000,", "0000.0,"),
        LINKS.replace("100000", "1.00E+05"),
        LINKS + rows(LINKS)[0] + "gpu1,enp1s0f0,leaf1,Ethernet0,100000\n",
    ],
    ids=["plain", "title", "semicolons", "spelling", "exponent", "from both ends"],
)
def test_sonics_links_give_their_own_rates(read, text):
    assert read(text)[0] == LAB


def import_files(tmp_path, *arguments):
    out = tmp_path / "out.json"
    result = CliRunner().invoke(main, ["import", *map(str, arguments), "-o", str(out)])
    return links_in(out) if result.exit_code == 0 else None, result.stderr


def heard(**ports):
    """As `lldpctl -f json` prints it on a switch. Each port hears "device:port"."""
    interfaces = []
    for name, far in ports.items():
        device, port = far.split(":")
        chassis = {device: {"id": {"type": "mac", "value": "00:00:00:00:00:01"}}}
        port = {"id": {"type": "ifname", "value": port}}
        interfaces.append({name: {"via": "LLDP", "chassis": chassis, "port": port}})
    return {"lldp": {"interface": interfaces}}


def test_lldp_joins_the_files_of_hosts_and_switches_and_counts_a_cable_once(tmp_path):
    files = list((SAMPLES / "lldp").iterdir())
    hosts = ["gpu1 leaf1 100", "gpu1 leaf1 100", "gpu2 leaf1 100"]
    assert import_files(tmp_path, *files, "--host-gbps", "100")[0] == hosts
    leaf = heard(swp1="gpu1.lab.example:enp1s0", swp3="gpu2:enp1s0", swp9="spine:Ethernet0")
    (tmp_path / "leaf1.json").write_text(json.dumps(leaf))
    links, _ = import_files(tmp_path, *files, tmp_path / "leaf1.json", *RATES)
    assert links == [*hosts, "leaf1 spine 400"]


def test_lldp_in_one_file_and_a_switch_left_out(read):
    machines = {f"gpu{n}": heard(eth0=f"mgmt:swp{n}", eth1=f"leaf:swp{n}") for n in (1, 2)}
    links, _ = read(json.dumps(machines), "--host-gbps", "100", "--without", "mgmt")
    assert links == ["gpu1 leaf 100", "gpu2 leaf 100"]


@pytest.mark.parametrize("text", [NODES, yaml.safe_dump(json.loads(NODES))], ids=["json", "yaml"])
def test_kubernetes_takes_the_finest_labels_and_reports_nodes_without(read, text):
    links, notes = read(text, *RATES)
    assert links == [*HOSTS, "leaf1 spine 400", "leaf2 spine 400"]
    assert "whose place is not given: control" in notes


def test_racks_of_one_name_in_two_rooms_stay_apart(read):
    nodes = [{"metadata": {"name": f"h{r}", "labels": {"room": r, "rack": "1"}}} for r in "ab"]
    links, _ = read(json.dumps({"items": nodes}), *RATES, "--labels", "room,rack")
    uplinks = {"a-1 a 400", "b-1 b 400", "a core 400", "b core 400"}
    assert set(links) == {"ha a-1 100", "hb b-1 100", *uplinks}


def test_an_instance_hangs_on_the_last_of_its_network_nodes(read):
    links, notes = read(INSTANCES, *RATES)
    assert links[:3] == ["i-1 nn-leaf0 100", "i-2 nn-leaf0 100", "i-3 nn-leaf1 100"]
    assert links[3:] == ["nn-leaf0 nn-mid 400", "nn-leaf1 nn-mid 400", "nn-mid nn-top 400"]
    assert "TIMEWEAVE_HOST" in notes


@pytest.mark.parametrize(
    ("text", "flags", "problem"),
    [
        (PLAN.replace("}", ""), [], "not valid DOT"),
        (PLAN + PLAN, [], "several graphs"),
        (PLAN.replace("swp52", "swp51"), [], "port 'swp51' of 'leaf1' is listed with two cables"),
        (PLAN, ["--labels", "rack"], "--labels goes only with Kubernetes"),
        (PLAN, ["--without", "leaf3"], "unknown host or switch 'leaf3'"),
        (LINKS.replace("400000", "400G"), [], "line 7: BandWidth is '400G'"),
        (LINKS.replace("400000", "400.000"), [], "give whole megabits"),
        (LINKS.replace("spine", "Spine", 1), [], "'Spine' and 'spine' look like one device"),
        (LINKS.replace("p4p1", ""), [], "line 3: EndPort is empty"),
        (LINKS.replace("EndPort", "Port"), [], "no column EndPort"),
        (INSTANCES.replace("null", '"more"'), [], "only one page"),
        (INSTANCES.replace("i-2", "i-1"), [], "'i-1' is listed twice"),
        (NODES.replace('"Node"', '"Pod"'), [], "it lists a Pod"),
        (NODES.replace("topology", "x"), [], "name yours with --labels"),
        (NODES, ["--labels", "rack"], "unknown label 'rack'"),
        ('{"lldp": {"interface": {"eth0": {"via": "LLDP"}}}}', [], "not laid out as"),
        ('{"hosts": []}', [], "not the output of"),
    ],
    ids=lambda value: value if isinstance(value, str) and len(value) < 60 else "",
)
def test_a_bad_file_is_refused_with_its_cause(read, text, flags, problem):
    links, error = read(text, *RATES, *flags)
    assert links is None and problem in error
