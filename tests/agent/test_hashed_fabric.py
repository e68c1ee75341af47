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
from timeweave.agent.ecmp.book import MIRRORED, Book
from timeweave.cli import main
from timeweave.model.faults import Fault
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
# Prints the ends of each connection that this host has dialled to an agent.
DIALLED = """
import json, os, socket
rows = [line.split() for line in open("/proc/net/tcp")][1:]
ends = [[end.split(":") for end in row[1:3]] for row in rows if row[3] == "01"]
flows = [[(socket.inet_ntoa(bytes.fromhex(a)[::-1]), int(p, 16)) for a, p in pair] for pair in ends]
mine = [flow for flow in flows if flow[1][1] == 7421]
os.write(1, json.dumps(mine).encode() + b"\\n")  # in one piece, since hosts share the pipe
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
def test_connections_leave_from_ports_that_were_traced_both_ways(tmp_path, quirks, mtus):
    def pages():
        books = [Book(file, bed.topology.wiring) for file in (bed.folder / "cache").glob("ports-*")]
        return {ends: page for book in books for ends, page in book.pages.items()}

    def mirrored():
        return sum(page.state(path) == MIRRORED for page in pages().values() for path in (0, 1))

    with api.up(
        leaves(2, 2), tmp_path / "bed", slowdown=1000, workers=2, quirks=quirks, mtus=mtus
    ) as bed:
        eventually(lambda: mirrored() == 4 * 2 * 2, timeout_s=120)
        step(bed, 3)
        dialled = in_hosts(bed, sys.executable, "-c", DIALLED)
        if "firewall" in quirks:  # takes no probe from the agents' port for a connection's start
            tracked = in_hosts(bed, "cat", "/proc/net/nf_conntrack")
            assert "dport=7421" in tracked
            assert not re.search(r"tcp +6 \d+ \w+ src=\S+ dst=\S+ sport=7421", tracked)
        known = pages()
        assert "blind" not in status(bed)
        assert not any("rehashed" in log.read_text() for log in bed.folder.glob("logs/agent*"))
    flows = [flow for line in dialled.splitlines() for flow in json.loads(line)]
    far = [(known[ends], port) for (own, port), peer in flows if (ends := (own, *peer)) in known]
    assert len(far) >= 4 * 2
    for page, port in far:
        assert MIRRORED in [backs.get(port) for backs in page.ports.values()], (port, page)


@pytest.mark.parametrize(
    ("quirk", "said"), [("no-ports", "changes the link taken at L"), ("unsteady", "several paths")]
)
def test_steps_go_on_where_ports_choose_nothing_and_status_says_why(tmp_path, quirk, said):
    with api.up(leaves(2, 3), tmp_path, slowdown=1000, workers=2, quirks=[quirk]) as bed:
        step(bed, 3)
        eventually(lambda: said in status(bed), timeout_s=120)
        step(bed, 3)


def test_steps_go_on_when_a_firewall_shuts_the_ports_that_were_learned(tmp_path):
    with api.up(leaves(2, 1), tmp_path, slowdown=1000, workers=2, quirks=["firewall"]) as bed:
        logs = list(bed.folder.glob("logs/agent*"))
        eventually(lambda: all('"mirrored": 2' in log.read_text() for log in logs), timeout_s=120)
        in_hosts(bed, program("nft"), "insert rule ip wall in tcp sport 61000-65535 drop")
        step(bed, 3)
        eventually(lambda: "fail from source ports" in status(bed), timeout_s=60)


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


def test_frames_leave_a_drained_uplink_long_before_routes_are_known(tmp_path):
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
