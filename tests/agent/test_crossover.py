"""A host with one port that only sends and one that only receives, on real interfaces."""

import subprocess

import pytest

from tests.client.ranks import Job, run_checked
from tests.waiting import eventually
from timeweave.agent.port_rules import JOINING
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api
from timeweave.testbed.linux import program

pytestmark = pytest.mark.cluster

HOSTS = "h0", "h1", "h2"


def two_leaves(routing="static"):
    links = [Link(node, leaf, 100.0, 0.05) for node in (*HOSTS, "spine") for leaf in "ab"]
    switches = tuple(map(Switch, ["a", "b", "spine"]))
    return Topology(tuple(map(Host, HOSTS)), tuple(links), switches, routing)


def succeeds(bed, host, *command):
    launch = bed.launch(command, hosts=[host], per_host=True, stdout=subprocess.DEVNULL)
    return not any(launch.wait().values())


def is_joined(bed, host):
    listing = f"{program('ip')} rule list {' '.join(JOINING[:2])} | grep from"
    return succeeds(bed, host, "sh", "-c", listing)


def halve(bed, host, deaf, mute):
    """Those two are the entries of its cables in the topology's links."""
    rules = ["add table inet loss", "flush table inet loss"]
    for hook, match in (
        ("prerouting", f"iifname link{deaf}"),
        ("postrouting", f"oifname link{mute}"),
    ):
        rules.append(f"add chain inet loss at_{hook} {{ type filter hook {hook} priority 0; }}")
        rules.append(f"add rule inet loss at_{hook} {match} drop")
    assert succeeds(bed, host, program("nft"), "; ".join(rules))


def heal(bed, host):
    assert succeeds(bed, host, program("nft"), "delete table inet loss")


def test_two_half_ports_are_joined_for_as_long_as_nothing_else_works(tmp_path):
    with (
        api.up(two_leaves(), tmp_path, slowdown=2000, controllers=1, workers=1) as bed,
        Job(bed, [1] * 3).groups() as groups,
    ):
        run_checked(groups, "all-to-all", 0, 5000)
        bed.fault(Fault("pause-host", host="h1", duration_s=6))
        run_checked(groups, "all-to-all", 1, 5000)

        halve(bed, "h0", deaf=0, mute=1)  # the root, whose datagrams find a way by themselves
        for step, collective in enumerate(["all-to-all", "all-gather", "reduce-scatter"], 2):
            run_checked(groups, collective, step, 5000)
        assert is_joined(bed, "h0")

        heal(bed, "h0")
        eventually(lambda: not is_joined(bed, "h0"))
        run_checked(groups, "all-to-all", 5, 5000)
        logs = sorted(bed.folder.glob("logs/agent*"))
        assert ["joined a port" in log.read_text() for log in logs] == [True, False, False]
