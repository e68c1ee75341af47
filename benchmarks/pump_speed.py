"""The most that one host's pump can move: it sends 512 MiB to itself on the loopback, with no pace.

    python -m benchmarks.pump_speed tcp/64KiB tcp/256KiB udp/64KiB udp/64KiB/1500/plain

A case is a transport, a frame's size and, for datagrams, an MTU and whether offloads are off. There
are 256 connections, or channels. Cases take turns, and every byte is compared. Processor time is
for each GB that the host sends while it receives as much.
"""

from __future__ import annotations

import select
import socket
import time

import click
import numpy as np

from timeweave.agent import sockets
from timeweave.agent.carrier import Carrier
from timeweave.agent.lanes import pack_lane
from timeweave.agent.mapping import Mapping, sealed_file
from timeweave.agent.packets import Packets
from timeweave.machine import allow_many_files, cores
from timeweave.model.units import parse_size
from timeweave.protocol.tuning import POLICY
from timeweave.pump.program import Builder
from timeweave.pump.pump import Buffers, Net, Pump, Route, Run
from timeweave.pump.tables import RECEIVE, SEND, Flags

BYTES, LANES, WARM_UP_TURNS = 512 << 20, 256, 2
WINDOW_BYTES = 1 << 20  # for each thread
BYTES_PER_S = 25e9  # as the paths are said to be


def shared() -> np.ndarray:
    mapping = Mapping(sealed_file(BYTES), BYTES)
    mapping.enlarge_pages(0, BYTES)
    return np.asarray(mapping)


class Host:
    def __init__(self, case: str, threads: int, data: np.ndarray, out: np.ndarray) -> None:
        transport, frame, *rest = case.split("/")
        self._pump, frame_bytes = Pump(7, threads), parse_size(frame)
        self._net = Net(self._pump, 2, 1, POLICY)
        lanes = self._connect() if transport == "tcp" else self._spray(*rest)
        for lane in lanes:
            self._net.add_path(0, [0], lane, 1e-6, BYTES_PER_S)
        builder, at = Builder(2), np.arange(0, BYTES, frame_bytes)
        builder.segments([0, 1], 0, BYTES)
        lengths = np.minimum(frame_bytes, BYTES - at)
        builder.rows(SEND, lengths, key=at, source=at, peer=0)
        builder.rows(RECEIVE, lengths, key=at, target=at + BYTES, peer=0)
        window_bytes = max(WINDOW_BYTES, 4 * frame_bytes) * threads
        route = Route(np.arange(len(at)) % LANES, np.zeros(2), np.full(2, window_bytes))
        self._tables = builder.build(), self._net, route, Buffers([data.data, out.data])
        self._pump.open_group(1, 0, 0)

    def _connect(self) -> list[bytes]:
        lanes = [(number + 1).to_bytes(12, "little") for number in range(LANES)]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for lane in lanes:
                near, far = socket.create_connection(listener.getsockname()), listener.accept()[0]
                for name, end in (lane, near), (lane + b"far", far):
                    sockets.tune(end)
                    self._pump.attach(name, end.detach())
        return lanes

    def _spray(self, mtu: str = "9000", plain: str = "") -> list[bytes]:
        bound = socket.socket(type=socket.SOCK_DGRAM)
        bound.bind(("127.0.0.1", 0))
        self._packets, place = Packets(bound), bound.getsockname()
        others = len(self._packets.descriptors)
        self._carrier = Carrier(self._pump, place, others, b"key", offloads=not plain)
        self._carrier.state_mtu(int(mtu))
        self._net.spray(True)
        return [pack_lane(place[0], *place, number) for number in range(LANES)]

    def step(self, number: int) -> tuple[float, float]:
        """Returns its time, and its processor time."""
        whole: list[bool] = []
        began_s, used_s, pace = time.monotonic(), time.process_time(), (1, BYTES_PER_S / BYTES, 1)
        reports = (lambda: whole.append(True)), (lambda: whole.append(False))
        run = Run(*self._tables, (1, number, 0, 0), int(Flags.WIDE), pace, *reports)
        bell = select.poll()
        bell.register(self._pump.doorbell, select.POLLIN)
        while not whole and bell.poll(20_000):
            self._pump.dispatch(None)  # type: ignore[arg-type]
        taken = time.monotonic() - began_s, time.process_time() - used_s
        run.stop(retire=True)
        if whole != [True]:
            raise click.ClickException("a step has stalled, or a frame was refused")
        return taken


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, required=True)
@click.option("--threads", type=click.IntRange(1), help="[default: one for each core]")
@click.option("--turns", type=click.IntRange(1), default=7)
def main(cases: tuple[str, ...], threads: int | None, turns: int) -> None:
    allow_many_files()
    data, out = shared(), shared()
    data[:] = np.random.default_rng(0).integers(1 << 63, size=BYTES // 8).view(np.uint8)
    hosts = {case: Host(case, threads or cores(), data, out) for case in cases}
    taken: dict[str, list[tuple[float, float]]] = {case: [] for case in cases}
    for turn in range(WARM_UP_TURNS + turns):
        for case, host in hosts.items():
            out[:] = turn
            taken[case].append(host.step(turn))
            if not np.array_equal(data.view(np.int64), out.view(np.int64)):
                raise click.ClickException(f"{case} gave a wrong result")
    for case, steps in taken.items():
        times_s, cores_s = np.array(steps[WARM_UP_TURNS:]).T / (BYTES / 1e9)
        least, usual, most = np.percentile(1 / times_s, [0, 50, 100])
        speed = f"{usual:5.2f} GB/s each way ({least:.1f} to {most:.1f})"
        click.echo(f"{case:24}{speed}, {np.median(cores_s):.2f} core-s a GB")


if __name__ == "__main__":
    main()
