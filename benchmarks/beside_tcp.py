"""How an all-to-all behind ECMP switches shares its uplinks with another program's TCP flows.

    python -m benchmarks.beside_tcp [--flows 4] [--control cubic] [--queue-bytes 1MiB]

Two leaves have three hosts each, and two uplinks, which limit everything. Two hosts of each step
without a pause. The third ones send to each other as fast as TCP lets them. Figures are shares of
the uplinks' rate in one direction. The job has four pairs of hosts that way.
"""

from __future__ import annotations

import socket
import sys
import tempfile
import threading
import time
from pathlib import Path

import click
import numpy as np

import timeweave
from timeweave.model.units import parse_size
from timeweave.testbed import api

UPLINK_BYTES_PER_S, PORT, BLOCK_BYTES = 25e6, 5001, 4 << 20
WARM_UP_S, TIMED_S = 5.0, 10.0
TOPOLOGY = f"""
routing: ecmp
hosts: ['h[0-5]']
switches: ['leaf[0-1]', 'spine[0-1]']
links:
- {{for: {{n: 0-5}}, from: 'h{{n}}', to: 'leaf{{n % 2}}', gbps: {UPLINK_BYTES_PER_S * 32e-9}}}
- {{from: 'leaf[0-1]', to: 'spine[0-1]', gbps: {UPLINK_BYTES_PER_S * 8e-9}}}
"""
ME = sys.executable, "-m", "benchmarks.beside_tcp"


def _receive(log: str) -> None:
    def read(sock: socket.socket) -> None:
        while count := len(sock.recv(1 << 20)):
            file.write(f"{time.monotonic()} {count}\n".encode())

    with open(log, "ab", buffering=0) as file, socket.create_server(("", PORT)) as listener:
        while True:
            threading.Thread(target=read, args=listener.accept()[:1], daemon=True).start()


def _send(address: str, flows: str, control: str) -> None:
    def write() -> None:
        with socket.socket() as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
            sock.connect((address, PORT))
            while True:
                sock.sendall(bytes(1 << 20))

    time.sleep(1)  # for the listener
    for _ in range(int(flows)):
        threading.Thread(target=write).start()


def _step(log: str) -> None:
    with timeweave.connect() as group, open(log, "ab", buffering=0) as file:
        data, out = np.empty((2, group.size, BLOCK_BYTES), np.uint8)
        block = np.random.default_rng(0).integers(256, size=BLOCK_BYTES, dtype=np.uint8)
        data[:] = block + group.rank
        while True:
            group.all_to_all(out, data)
            if not all(np.array_equal(got, block + rank) for rank, got in enumerate(out)):
                raise SystemExit("a wrong result")
            if not group.rank:
                file.write(f"{time.monotonic()} {4 * BLOCK_BYTES}\n".encode())


def _shares(*logs: Path) -> list[float]:
    """Over the next seconds."""
    time.sleep(WARM_UP_S)
    began_s, shares = time.monotonic(), []
    time.sleep(TIMED_S)
    for log in logs:
        rows = np.array([line.split() for line in log.read_text().split("\n")[:-1]], float)
        times_s, sizes = rows[np.searchsorted(rows[:, 0], began_s) - 1 :].T
        shares.append(sizes[1:].sum() / (np.ptp(times_s) or np.inf) / (2 * UPLINK_BYTES_PER_S))
    return shares


@click.command(help=__doc__)
@click.option("--flows", type=click.IntRange(1), default=4)
@click.option("--control", default="cubic", help="Of the TCP flows' congestion.")
@click.option("--queue-bytes", default="1MiB")
def main(flows: int, control: str, queue_bytes: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        topology, job, tcp, state = (Path(name, it) for it in ("t.yaml", "job", "tcp", "state"))
        topology.write_text(TOPOLOGY)
        job.touch()
        with api.up(topology, state, workers=1, queue_bytes=parse_size(queue_bytes)) as bed:
            ranks = bed.launch([*ME, "step", str(job)], hosts="h[0-3]")
            while not job.read_text():
                time.sleep(0.1)
            click.echo(f"The job alone: {_shares(job)[0]:.2f}")
            sending = [*ME, "send", bed.addresses["h5"], str(flows), control]
            with (
                bed.launch([*ME, "receive", str(tcp)], hosts="h5"),
                bed.launch(sending, hosts="h4"),
            ):
                with ranks:
                    click.echo("Together: the job {:.2f}, TCP {:.2f}".format(*_shares(job, tcp)))
                click.echo(f"TCP alone: {_shares(tcp)[0]:.2f}")


if __name__ == "__main__":
    roles = {"receive": _receive, "send": _send, "step": _step}
    roles[sys.argv[1]](*sys.argv[2:]) if set(sys.argv[1:2]) & roles.keys() else main()
