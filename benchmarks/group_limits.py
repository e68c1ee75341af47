"""Whether a job's groups together keep to a link's `max_gbps` and to the relays' buffers.

Four hosts stand in a line, and the middle cable has the ceiling. Many groups of all four sum at
once, so the inner hosts hold partial sums for each. The kernel counts the cable's bytes and the
agents' memory, which has their tables and spare frames too.

python -m benchmarks.group_limits --groups 8
"""

import json
import re
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import click
import numpy as np

import timeweave
from timeweave.model.topology import Host, Link, Topology
from timeweave.testbed import api

MIB, SLOWDOWN, ROUNDS = 1 << 20, 100, 4
HOSTS, RELAYS = ("h0", "h1", "h2", "h3"), ("h1", "h2")


def line(buffer_bytes: int) -> Topology:
    hosts = tuple(Host(name, relay_buffer_bytes=buffer_bytes) for name in HOSTS)
    links = (Link(*ends, 100, max_gbps=10 if ends == RELAYS else None) for ends in pairwise(HOSTS))
    return Topology(hosts, tuple(links))


def own_memory_bytes(pid: int) -> int:
    """Without the ranks' buffers, which are shared."""
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) << 10


def capped_cable_bytes() -> np.ndarray:
    """Received and sent, on a host at one of its ends."""
    found = re.findall(r"\b(?:link|port|peer)1:(.*)", Path("/proc/net/dev").read_text())
    return np.array(found[0].split() if found else [0] * 9, np.int64)[[0, 8]]


def rank(groups: int, size: int, folder: str) -> None:
    with timeweave.connect(120) as world:
        noise = np.random.default_rng(0).integers(0, 1 << 60, (world.size, size // 32))
        data, outs = world.empty(noise.shape, np.int64), world.empty((groups, size // 32), np.int64)
        data[:] = noise
        parts = [world.subgroup(range(world.size)) for _ in range(groups)]
        for number in range(ROUNDS):
            world.barrier()
            Path(folder, "began").touch()
            before, began_s = capped_cable_bytes(), time.monotonic()
            for call in [it.start.reduce_scatter(outs[n], data) for n, it in enumerate(parts)]:
                call.wait()
            took_s, carried = time.monotonic() - began_s, (capped_cable_bytes() - before).max()
            assert (outs == world.size * noise[world.rank]).all()
            if world.rank == 1:
                Path(folder, f"round{number}").write_text(json.dumps([took_s, int(carried)]))


@click.command(help=__doc__)
@click.option("--groups", default=8)
@click.option("--size-mib", default=32, help="Of each rank's input to each group.")
@click.option("--buffer-mib", default=16)
def main(groups: int, size_mib: int, buffer_mib: int) -> None:
    topology = line(buffer_mib * MIB)
    with tempfile.TemporaryDirectory() as at, api.up(topology, at, slowdown=SLOWDOWN) as bed:
        pids = [bed.describe().pids[name] for name in RELAYS]
        code = f"from benchmarks.group_limits import rank; rank({groups}, {size_mib * MIB}, {at!r})"
        with bed.launch([sys.executable, "-c", code]) as ranks:

            def most_memory_until(name: str) -> np.ndarray:
                samples, until_s = [list(map(own_memory_bytes, pids))], time.monotonic() + 300
                while not (Path(at, name).exists() or time.monotonic() > until_s):
                    time.sleep(0.02)
                    samples.append(list(map(own_memory_bytes, pids)))
                return np.max(samples, axis=0)

            idle = most_memory_until("began")
            grown = [(most_memory_until(f"round{n}") - idle).max() for n in range(ROUNDS)]
            if any(ranks.wait().values()):
                sys.exit("a rank failed")
        for number, most in enumerate(grown):
            took_s, carried = json.loads(Path(at, f"round{number}").read_text())
            rate = carried / took_s / (topology.ceiling.min() / SLOWDOWN)
            held = f"a relay's memory grew by {most / MIB / buffer_mib:.2f} of its buffer"
            print(f"round {number}: {took_s:.1f} s at {rate:.2f} of the ceiling; {held}")


if __name__ == "__main__":
    main()
