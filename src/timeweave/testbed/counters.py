"""What the kernel has counted in a testbed: processor time, TCP's resends and queues' drops."""

from __future__ import annotations

import os
import socket
import struct
import time
from collections.abc import Iterable
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec

from timeweave.testbed.linux import Namespace

_GET_QDISC, _DUMP_REQUEST, _DONE, _STATISTICS = 38, 0x301, 3, 3
_QDISC_HEADER_BYTES = 16 + 20
_PARENT, _ROOT = struct.Struct("28xI"), 0xFFFFFFFF
_DROPS = struct.Struct("12xI")  # after the bytes and the packets


class Counters(msgspec.Struct):
    """Each has only grown since the testbed started."""

    agents_cpu_s: dict[int, float]  # by pid
    delay_cpu_s: dict[int, float]  # by pid; this includes the receivers' TCP
    machine_cpu_s: float  # all that ran on the testbed's cores, to the nearest clock tick
    retransmissions: int  # TCP segments; when unshaped, the whole machine's
    drops: int  # at full queues, where a burst of segments that travel as one counts once


class Reader:
    def __init__(self) -> None:
        self._hosts: dict[Namespace | None, int] = {}
        self._nodes: dict[Namespace, socket.socket] = {}

    def retransmissions(self, hosts: Iterable[Namespace | None]) -> int:
        """None stands for the caller's own namespace."""
        total = 0
        for host in hosts:
            if host not in self._hosts:
                with host.entered() if host else nullcontext():
                    self._hosts[host] = os.open("/proc/thread-self/net/snmp", os.O_RDONLY)
            lines = os.pread(self._hosts[host], 1 << 14, 0).splitlines()
            names, values = (line.split() for line in lines if line.startswith(b"Tcp:"))
            total += int(values[names.index(b"RetransSegs")])
        return total

    def drops(self, nodes: Iterable[Namespace]) -> int:
        return sum(map(self._drops_in, nodes))

    def _drops_in(self, node: Namespace) -> int:
        if node not in self._nodes:
            with node.entered():
                self._nodes[node] = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        channel, total = self._nodes[node], 0
        channel.send(struct.pack("IHH28x", _QDISC_HEADER_BYTES, _GET_QDISC, _DUMP_REQUEST))
        while True:
            reply, start = channel.recv(1 << 16), 0
            while start < len(reply):
                length, kind = struct.unpack_from("IH", reply, start)
                if kind <= _DONE:
                    return total
                is_root = (
                    _PARENT.unpack_from(reply, start)[0] == _ROOT
                )  # it counts its classes' too
                place, start = start + _QDISC_HEADER_BYTES, start + length
                while is_root and place < start:
                    size, attribute = struct.unpack_from("HH", reply, place)
                    if attribute == _STATISTICS:
                        total += _DROPS.unpack_from(reply, place + 4)[0]
                    place += size + -size % 4


def cpu_s(pids: Iterable[int]) -> dict[int, float]:
    """Of all of each process's threads. One that has just ended is left out."""
    found = {}
    for pid in pids:
        with suppress(OSError):
            found[pid] = time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid makes it
    return found


def machine_cpu_s() -> float:
    """Idle time is kept exactly and the rest only by samples, so this is the time less the idle."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    idle_ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in ours)
    return len(ours) * time.monotonic() - idle_ticks / os.sysconf("SC_CLK_TCK")


class Costs(msgspec.Struct):
    """What the counters gained over some time."""

    agents_cpu_s: float
    testbed_cpu_s: float
    machine_cpu_s: float
    retransmissions: int
    drops: int

    @classmethod
    def between(cls, before: Counters, after: Counters) -> Costs:
        def used_s(old: dict[int, float], new: dict[int, float]) -> float:
            return sum(seconds - old.get(pid, 0) for pid, seconds in new.items())

        return cls(
            used_s(before.agents_cpu_s, after.agents_cpu_s),
            used_s(before.delay_cpu_s, after.delay_cpu_s),
            max(after.machine_cpu_s - before.machine_cpu_s, 0),
            after.retransmissions - before.retransmissions,
            after.drops - before.drops,
        )
