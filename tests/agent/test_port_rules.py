"""Two ports in one subnet, on real interfaces in a namespace of their own."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from timeweave.testbed.linux import program

pytestmark = pytest.mark.cluster

SEPARATE = """
from timeweave.agent.port_rules import separate_ports
from timeweave.model.routes import RouteTable
from timeweave.model.topology import Host, Link, Switch, Topology

ends = [("a", "10.0.0.10"), ("a", "{second}"), ("b", "10.0.0.11"), ("b", "10.0.0.21")]
links = tuple(Link(host, "s", 1, tail_address=address) for host, address in ends)
topology = Topology((Host("a"), Host("b")), links, (Switch("s"),), "ecmp")
print(int(all([separate_ports(topology, RouteTable(topology), 0) for _ in range(2)])))
"""
UNPRIVILEGED = "setpriv --bounding-set=-net_admin --inh-caps=-net_admin"


def separate(folder, prefix="", second="10.0.0.20"):
    """Its verdict, the second address's interface, the rules that were added, and `arp_filter`."""
    (folder / "separate.py").write_text(SEPARATE.format(second=second))
    script = [
        "for each in all default; do for key in rp_filter arp_filter arp_ignore; do",
        "echo 0 > /proc/sys/net/ipv4/conf/$each/$key; done; done",
        *(f"ip link add name eth{k} type veth peer name far{k}" for k in (0, 1)),
        *(f"ip address add 10.0.0.{k + 1}0/24 dev eth{k}" for k in (0, 1)),
        *(f"ip link set dev {name}{k} up" for name in ("eth", "far") for k in (0, 1)),
        f"{prefix} {sys.executable} separate.py",
        "ip -json route get 10.0.0.21 from 10.0.0.20",
        "ip -json rule",
        "cat /proc/sys/net/ipv4/conf/eth[01]/arp_filter",
    ]
    path = f"{Path(program('ip')).parent}:{os.environ['PATH']}"
    command = ["unshare", "-Urn", "sh", "-ec", "\n".join(script)]
    said = subprocess.check_output(command, cwd=folder, env={"PATH": path})
    verdict, route, rules, *filters = map(json.loads, said.splitlines())
    sources = sorted(rule["src"] for rule in rules if rule["src"] != "all")
    return bool(verdict), route[0]["dev"], sources, filters


def test_each_address_gets_its_own_port_once(tmp_path):
    assert separate(tmp_path) == (True, "eth1", ["10.0.0.10", "10.0.0.20"], [1, 1])


def test_an_agent_that_may_not_change_routes_says_that_the_port_is_shared(tmp_path):
    assert separate(tmp_path, UNPRIVILEGED) == (False, "eth0", [], [0, 0])


def test_an_interface_that_is_no_port_is_left_alone(tmp_path):
    assert separate(tmp_path, second="10.9.0.20") == (True, "eth0", [], [0, 0])
