"""What a step's start and commit cost the thread of a large group's root, with its system calls.

    python -m benchmarks.commit [--hosts N] [--steps N] [--no-reform]

The root is real, on UDP sockets. Every other host's datagram of a phase is in its socket before it
wakes, which is the worst case, and its answers go to a socket that nobody waits on.
"""

from __future__ import annotations

import socket
import time
from collections.abc import Iterable

import click
import numpy as np
from msgspec import Struct

from benchmarks.agreement import Cluster
from tests.simulation.network import KEY
from timeweave.agent.lanes import pack_lane
from timeweave.agent.packets import Packets
from timeweave.protocol import datagrams
from timeweave.protocol.agree.messages import Call, Confirmation, Status, Vote
from timeweave.protocol.liveness.messages import Reply

LOOPBACK = "127.0.0.1"


def bound() -> socket.socket:
    sock = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
    sock.bind((LOOPBACK, 0))
    return sock


class Rig:
    def __init__(self, hosts: int, can_reform: bool) -> None:
        self._cluster, self._others = Cluster(hosts), range(1, hosts)
        ranks = self._cluster.group("world", can_reform)
        self._cluster.step(ranks)
        self._rank, self._can_reform = ranks[0], can_reform
        self._sink, own = bound(), bound()
        self._address, self._packets = own.getsockname(), Packets(own)
        self._senders = [bound() for _ in range(16)]  # the kernel deals senders among its sockets
        self._rank.host.datagrams = self._packets.send
        self._rank.host.after = lambda *_: None
        self._serial = 1 << 60

    def step(self) -> list[float]:
        """The seconds that each phase takes."""
        rank, group = self._rank, self._rank.group
        number = rank.number
        rank.call()
        own = group.member._status()
        call = Call(own.call.signature, own.call.key, own.call.size, 0, False, 0.4)
        head = own.vote.tag, 0, own.table_ready, 400_000
        times_s = [
            self._phase(self._status(host, own, call) for host in self._others),
            self._phase(
                Vote(group.id, host, number, *head, host, False, self._can_reform)
                for host in self._others
            ),
        ]
        confirmers = group.root._confirmers[1:] if self._can_reform else ()
        times_s.append(self._phase(Confirmation(group.id, host, number) for host in confirmers))
        assert rank.number == number + 1, rank.failure
        return times_s

    def _status(self, host: int, own: Status, call: Call) -> Status:
        self._serial += 1
        lane = pack_lane(LOOPBACK, LOOPBACK, self._sink.getsockname()[1], host % 256)
        head = own.group, host, self._serial, Reply(lane, lane, 0.0003), False, False, own.step
        rest = None, False, False, None, None, "", False
        return Status(*head, own.table_seen, own.table_ready, 30.0, 30.0, 0.0, call, *rest)

    def _phase(self, messages: Iterable[Struct]) -> float:
        for i, message in enumerate(messages):
            sealed = datagrams.seal(b"", datagrams.encode(message), KEY)
            self._senders[i % len(self._senders)].sendto(sealed, self._address)
        node, began_s = self._rank.host.node, time.thread_time()
        for sock in self._packets._sockets:
            self._packets._read(sock, lambda data, _: node.on_datagram(data, self._rank.host.now()))
        took_s = time.thread_time() - began_s
        try:
            while self._sink.recv(1 << 16):
                pass
        except BlockingIOError:
            pass
        return took_s


@click.command(help=__doc__)
@click.option("--hosts", type=click.IntRange(65), default=256)
@click.option("--steps", type=click.IntRange(1), default=200)
@click.option("--no-reform", is_flag=True, help="As under PyTorch.")
def main(hosts: int, steps: int, no_reform: bool) -> None:
    rig = Rig(hosts, not no_reform)
    times_ms = 1e3 * np.array([rig.step() for _ in range(steps)])
    phases = "calls and go-ahead", "votes and commit", "confirmations and release", "all"
    for phase, each_ms in zip(phases, [*times_ms.T, times_ms.sum(axis=1)], strict=True):
        click.echo(
            f"{phase}: p50 {np.median(each_ms):.2f} ms, p99 {np.quantile(each_ms, 0.99):.2f}"
        )


if __name__ == "__main__":
    main()
