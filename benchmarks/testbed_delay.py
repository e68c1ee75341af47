"""How true the testbed's delays stay under an all-to-all's load, and what they cost.

    python -m benchmarks.testbed_delay examples/larchmont/topology.yaml

Every host sends one frame to every other over TCP in each step, evenly spread. Between frames it
sends a datagram to a neighbour, which compares the kernel's arrival time with the route's latency.
"""

import json
import os
import select
import socket
import struct
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from timeweave.model.addresses import DEFAULT_BASE, AddressPlan
from timeweave.model.topology import PS_PER_S, Topology
from timeweave.model.topology_file import load_topology
from timeweave.testbed import api

PORT, SO_TIMESTAMPNS = 5000, 35


def await_all(folder: Path, stage: str, host: int, count: int) -> None:
    (folder / stage).mkdir(exist_ok=True)
    (folder / stage / str(host)).touch()
    while len(os.listdir(folder / stage)) < count:
        time.sleep(0.1)


def run_host(topology: Topology, folder: Path, frame_bytes: int, step_s: float, steps: int) -> None:
    host, count = topology.index[os.environ["TIMEWEAVE_HOST"]], len(topology.hosts)
    plan = AddressPlan(topology, DEFAULT_BASE)
    listener = socket.create_server(("", PORT), backlog=count)
    probes = socket.socket(type=socket.SOCK_DGRAM)
    probes.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    await_all(folder, "listening", host, count)
    senders = []
    for offset in range(1, count):
        routes = list(plan.table.routes(host, (host + offset) % count))
        shortest = [route for route in routes if len(route) == min(map(len, routes))]
        source, target = plan.endpoints(shortest[(host + offset // 2) % len(shortest)])
        senders.append(socket.create_connection((target, PORT), source_address=(source, 0)))
        senders[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    receivers = [listener.accept()[0] for _ in senders]
    route = next(plan.table.routes(host, host ^ 1))
    source, target = plan.endpoints(route)
    probes.bind((source, PORT))
    latency_s = topology.latency_ps[list(route)].sum() / PS_PER_S
    poller = select.epoll()
    for channel in (probes, *receivers):
        poller.register(channel, select.EPOLLIN)
    await_all(folder, "connected", host, count)

    order = np.random.default_rng(host).permutation(len(senders)).tolist() * steps
    frame, room, late_s = bytes(frame_bytes), bytearray(1 << 16), []
    start = time.monotonic()
    for turn, sender in enumerate(order):
        if turn % 8 == 0:
            probes.sendto(struct.pack("d", time.time() + latency_s), (target, PORT))
        senders[sender].sendall(frame)
        while (left_s := start + (turn + 1) * step_s / len(senders) - time.monotonic()) > 0:
            for fd, _ in poller.poll(left_s):
                if fd != probes.fileno():
                    os.readv(fd, [room])
                    continue
                data, stamps, *_ = probes.recvmsg(8, 64)
                seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
                late_s.append(seconds + nanoseconds / 1e9 - struct.unpack("d", data)[0])
    (folder / f"{host}.json").write_text(json.dumps(late_s))
    await_all(folder, "done", host, count)


def delay_cpu_s(supervisor: int) -> float:
    """The CPU time of its delay workers, which includes the forwarding that they set off."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            _, name, _, parent, *rest = path.read_text().split()
        except OSError:
            continue
        if name == "(timeweave-delay)" and int(parent) == supervisor:
            ticks += int(rest[9]) + int(rest[10])
    return ticks / os.sysconf("SC_CLK_TCK")


@click.command(help=__doc__)
@click.argument("topology_file")
@click.option("--slowdown", default=1000.0)
@click.option("--frame-bytes", default=32768)
@click.option("--step-s", default=3.3)
@click.option("--steps", default=3)
def main(topology_file: str, slowdown: float, frame_bytes: int, step_s: float, steps: int) -> None:
    topology = load_topology(topology_file)
    if "TIMEWEAVE_HOST" in os.environ:
        folder = Path(os.environ["TIMEWEAVE_DIR"])
        return run_host(topology.slowed(slowdown), folder, frame_bytes, step_s, steps)
    start = time.monotonic()
    with (
        tempfile.TemporaryDirectory() as name,
        api.up(topology, name, controllers=0, slowdown=slowdown) as bed,
    ):
        print(f"network built in {time.monotonic() - start:.1f} s")
        ranks = bed.launch([sys.executable, *sys.orig_argv[1:]], per_host=True)
        while len(list(bed.folder.glob("connected/*"))) < len(ranks.processes) == len(ranks.pids()):
            time.sleep(0.1)
        before_s = delay_cpu_s(bed.describe().pid)
        if any(ranks.wait().values()):
            raise click.ClickException("a host failed")
        cores = (delay_cpu_s(bed.describe().pid) - before_s) / (steps * step_s)
        late_s = np.concatenate(
            [json.loads(path.read_text()) for path in bed.folder.glob("*.json")]
        )
    least, median, p99, worst = np.percentile(late_s, [0, 50, 99, 100]) * 1e3
    print(f"delay workers: {cores:.2f} cores")
    print(
        f"{len(late_s)} probes, ms late: least {least:.2f}, median {median:.2f}, "
        f"p99 {p99:.2f}, worst {worst:.2f}"
    )


if __name__ == "__main__":
    main()
