"""Real agents on a testbed whose switches hash."""

import json
import os
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from tests.survey.test_survey import leaves
from tests.waiting import eventually
from timeweave.cli import main
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api
from timeweave.testbed.linux import program

pytestmark = pytest.mark.cluster

STEPS = """
import sys, numpy as np, timeweave
with timeweave.connect() as group:
    data, out = np.zeros((2, group.size, 1 << 15), np.int64)
    noise = np.random.default_rng(0).integers(-(2**62), 2**62, 1 << 15)  # so that it does not pack
    for step in range(int(sys.argv[1])):
        data[:] = noise + 1000 * step + 10 * group.rank + np.arange(group.size)[:, None]
        group.all_to_all(out, data)
        sent = 1000 * step + 10 * np.arange(group.size)[:, None] + group.rank
        assert (out == noise + sent).all()
"""
FAILURE = """
import numpy as np, time, timeweave
try:
    with timeweave.connect() as group:
        data, out = np.random.default_rng(0).integers(256, size=(2, 1 << 18), dtype=np.uint8)
        while True:
            began_s = time.monotonic()
            group.all_to_all(out, data)
            print("stepped", flush=True)
except timeweave.CollectiveError as error:
    print(f"failed in {time.monotonic() - began_s:.1f} s: {error}")
"""


def step(bed, count):
    assert set(bed.launch([sys.executable, "-c", STEPS, str(count)]).wait().values()) == {0}


def status(bed):
    return CliRunner().invoke(main, ["status", f"--dir={bed.folder}"]).output


def in_hosts(bed, *command):
    """What a command prints on all hosts."""
    with open(bed.folder / "printed", "w") as file:
        assert set(bed.launch(command, per_host=True, stdout=file).wait().values()) == {0}
    return (bed.folder / "printed").read_text()


@pytest.mark.parametrize("silent", [False, True], ids=["answering", "silent"])
def test_steps_are_exact_before_and_after_an_uplink_is_cut(tmp_path, silent):
    with api.up(leaves(2, 2), tmp_path, slowdown=1000, workers=2, silent_switches=silent) as bed:
        step(bed, 3)
        bed.fault(Fault("cut-link", tail="L0", head="S0"))
        step(bed, 5)


@pytest.mark.parametrize(
    ("quirks", "mtus"),
    [
        ([], {}),
        (["firewall", "exit-address"], {}),
        (["one-address", "one-seed"], {"S0": 1500, "h1": 4000}),
    ],
    ids=["plain", "firewall", "unequal"],
)
def test_data_leaves_as_datagrams_from_many_ports_and_fits_every_path(tmp_path, quirks, mtus):
    def counts(name):
        rows = [line.split() for line in in_hosts(bed, "cat", "/proc/net/snmp").splitlines()]
        pairs = (dict(zip(*pair, strict=True)) for pair in zip(rows[::2], rows[1::2], strict=True))
        return sum(int(each.get(name, 0)) for each in pairs)

    with api.up(
        leaves(2, 2), tmp_path / "bed", slowdown=1000, workers=2, quirks=quirks, mtus=mtus
    ) as bed:
        step(bed, 3)
        fragments, datagrams, before = (
            counts("FragCreates"),
            counts("InDatagrams"),
            cable_bytes(bed),
        )
        step(bed, 3)
        uplinks = (cable_bytes(bed) - before)[4:]
        assert uplinks.min() > uplinks.max() / 4
        assert counts("InDatagrams") > datagrams + 3 * 12 * (1 << 18) / 65536
        assert counts("FragCreates") == fragments
        assert "ECMP" not in status(bed)
        assert not any("rehashed" in log.read_text() for log in bed.folder.glob("logs/agent*"))


def test_datagrams_spread_over_the_cables_of_a_bond(tmp_path):
    links = tuple(Link(name, "sw", 40, bond=4) for name in "ab")
    topology = Topology((Host("a"), Host("b")), links, (Switch("sw"),), "ecmp")
    with api.up(topology, tmp_path, slowdown=1000, workers=1) as bed:
        step(bed, 20)
        for line in in_hosts(bed, program("tc"), "-s", "-j", "qdisc").splitlines():
            sent = [q["bytes"] for q in json.loads(line) if q["kind"] == "tbf" and "parent" in q]
            assert len(sent) == 4 and min(sent) > sum(sent) / 16, sent


def test_steps_go_on_where_ports_choose_nothing_and_status_says_why(tmp_path):
    with api.up(leaves(2, 3), tmp_path, slowdown=1000, workers=2, quirks=["no-ports"]) as bed:
        step(bed, 3)
        eventually(lambda: "changes the link taken at L" in status(bed), timeout_s=120)
        step(bed, 3)


def test_steps_go_on_when_a_firewall_shuts_half_of_the_source_ports(tmp_path):
    with api.up(leaves(2, 1), tmp_path, slowdown=1000, workers=2, quirks=["firewall"]) as bed:
        rule = "insert rule ip wall in udp sport != 7421 udp sport & 1 == 1 drop"
        in_hosts(bed, program("nft"), rule)
        step(bed, 3)


def test_steps_go_on_past_a_filter_of_bursts_with_few_ports_and_no_icmp(tmp_path):
    """The spines' MTU is below the cluster's, and hosts judge a burst by its whole length."""
    rules = (
        "add table ip t; add chain ip t i { type filter hook prerouting priority -400; };"
        "add chain ip t o { type filter hook postrouting priority 0; };"
        "add rule ip t i meta l4proto icmp drop;"
        'add rule ip t o oifname "link*" meta l4proto udp meta length > 9000 drop'
    )
    mtus = {"S0": 1500, "S1": 1500}
    with api.up(leaves(2, 1), tmp_path, slowdown=200, workers=2, mtus=mtus) as bed:
        in_hosts(bed, program("nft"), rules)
        in_hosts(bed, "sh", "-c", "echo 40000 40031 > /proc/sys/net/ipv4/ip_local_port_range")
        bed.fault(Fault("restart-agent", host="h1"))
        log = bed.folder / "logs/agent-h1.log"
        eventually(lambda: log.read_text().count('"event": "ready"') == 2, timeout_s=60)
        step(bed, 5)
        assert "leaves few source ports" in log.read_text()
        assert "a path drops long datagrams or bursts" in log.read_text()


def failures_after(bed, strike):
    """What each rank says, and how long its last call took."""
    printed = bed.folder / "said"
    with (
        open(printed, "a") as file,
        bed.launch([sys.executable, "-c", FAILURE], stdout=file) as job,
    ):
        eventually(lambda: printed.read_text().count("stepped") > 8, timeout_s=60)
        strike()
        job.wait(90)
    found = re.findall(r"failed in (\S+) s: (.*)", printed.read_text())
    return [(float(took_s), words) for took_s, words in found]


def test_a_firewall_that_shuts_out_the_data_is_named_in_time(tmp_path):
    rule = "insert rule ip wall in udp sport != 7421 drop"
    with api.up(leaves(2, 1), tmp_path, slowdown=1000, workers=2, quirks=["firewall"]) as bed:
        failures = failures_after(bed, lambda: in_hosts(bed, program("nft"), rule))
    assert len(failures) == 2
    assert all(took_s < 30 and "UDP" in words for took_s, words in failures), failures


def test_a_killed_agent_is_known_for_dead_at_once(tmp_path):
    with api.up(leaves(2, 2), tmp_path, slowdown=1000, workers=2) as bed:
        failures = failures_after(bed, lambda: bed.fault(Fault("kill-host", host="h2")))
    assert len(failures) == 3
    assert all(took_s < 3 and "h2" in words for took_s, words in failures), failures


def cable_bytes(bed):
    """What each cable has carried, both ways together."""
    namespaces, sent = {}, [0] * len(bed.topology.links)
    for path in Path(f"/proc/{bed.describe().pid}/fd").iterdir():
        with suppress(OSError):
            namespaces[os.readlink(path)] = path
    for path in (path for name, path in namespaces.items() if name.startswith("net:")):
        user = ["-U", "--preserve-credentials", f"-t{path.parts[2]}"] * bool(os.getuid())
        table = subprocess.run(
            ["nsenter", *user, f"--net={path}", "cat", "/proc/net/dev"], capture_output=True
        ).stdout
        for cable, counts in re.findall(rb"\b(?:link|port|peer)(\d+):(.*)", table):
            sent[int(cable)] += int(counts.split()[8])
    return np.array(sent)


def test_datagrams_leave_a_drained_uplink(tmp_path):
    def is_spared():
        before = cable_bytes(bed)
        time.sleep(3)
        drained, *others = (cable_bytes(bed) - before)[uplinks]
        return drained < 0.01 * sum(others)

    with (
        api.up(leaves(2, 4, 12), tmp_path, slowdown=2000, workers=2) as bed,
        bed.launch([sys.executable, "-c", STEPS, "100000"]),
    ):
        eventually(lambda: cable_bytes(bed)[8:20].sum() > 20 << 20, timeout_s=60)
        uplinks = 8 + np.argsort(-cable_bytes(bed)[8:20])
        drain = ["drain", f"L0:S{uplinks[0] - 8}", f"--dir={bed.folder}"]
        assert CliRunner().invoke(main, drain).exit_code == 0
        eventually(is_spared, timeout_s=30)
