"""What a call costs its rank, against a stand-in agent that commits every step at once.

    python -m benchmarks.client_cost [--size BYTES] [--calls N] [--cold]

The stand-in is a process that moves no data and never sleeps, so this is the client's share of a
short step: its own work, and one round trip on the local socket. `--cold` empties the core's caches
before each call, as the computation between a training step's calls does.
"""

from __future__ import annotations

import importlib.util
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import timedelta

import click
import msgspec
import numpy as np

from timeweave.agent import ipc
from timeweave.client.group import Group
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.environment import Identity
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import Answer, Join
from timeweave.remote.statedir import StateDir

CACHE_BYTES = 64 << 20


def stand_in(listener: socket.socket) -> None:
    encode, step = msgspec.msgpack.encode, 0
    with listener.accept()[0] as client, suppress(ConnectionError):
        client.send(encode(ipc.Welcome("a", 1, ipc.PROTOCOL)))
        client.setblocking(False)
        while True:
            try:
                packet = client.recv(4096)
            except BlockingIOError:
                os.sched_yield()
                continue
            if not packet:
                return
            if b"Call" in packet[:12]:
                for word in ipc.Held(step, "v", False), ipc.Decided(step), ipc.Committed(step):
                    client.send(encode(word))
                step += 1


def forms(group: Group, size: int) -> dict[str, Callable[[], object]]:
    plain, shared = np.zeros((2, size), np.uint8), group.empty((2, size), np.uint8)
    out, data, scalar = plain[0].copy(), plain[1].copy(), np.zeros(1)
    shared_out, shared_data = shared
    firsts = iter(np.random.default_rng(0).integers(size, size=1 << 20).tolist())

    def with_new_counts() -> None:
        counts = [first := next(firsts), size - first]
        group.all_to_all(out, data, counts, counts)

    def with_callback() -> None:
        pending = group.start.all_to_all(out, data)
        pending.add_done_callback(lambda _: None)
        pending.wait()

    return {
        "group.empty": lambda: group.all_to_all(shared_out, shared_data),
        "plain arrays": lambda: group.all_to_all(out, data),
        "started, then awaited": lambda: group.start.all_to_all(out, data).wait(),
        "with a callback": with_callback,
        "new counts": with_new_counts,
        "scalar all-reduce": lambda: group.all_reduce(scalar, scalar),
    } | (torch_forms(group, size, firsts) if importlib.util.find_spec("torch") else {})


def torch_forms(group: Group, size: int, firsts: Iterator[int]) -> dict[str, Callable[[], object]]:
    import torch
    import torch.distributed as dist

    from timeweave.client.torch.backend.process_group import TimeweaveProcessGroup
    from timeweave.client.torch.backend.runner import Runner

    runner = Runner(group, [0, 1], [0, 1], timedelta(minutes=1))
    ours = TimeweaveProcessGroup(runner, dist.HashStore())
    (out, data), scalar = torch.zeros(2, size, dtype=torch.uint8), torch.zeros(1)

    def with_new_counts() -> None:
        counts = [first := next(firsts), size - first]
        dist.all_to_all_single(out, data, counts, counts, ours)

    return {
        "PyTorch": lambda: dist.all_to_all_single(out, data, group=ours),
        "PyTorch, new counts": with_new_counts,
        "PyTorch, all-reduce": lambda: dist.all_reduce(scalar, group=ours),
    }


@click.command(help=__doc__)
@click.option("--size", default=4096, show_default=True)
@click.option("--calls", default=5000, show_default=True)
@click.option("--cold", is_flag=True)
def main(size: int, calls: int, cold: bool) -> None:
    ballast = np.zeros(CACHE_BYTES * cold, np.uint8)
    with (
        tempfile.TemporaryDirectory() as folder,
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener,
    ):
        state = StateDir.create(folder, ["127.0.0.1:1"])
        listener.bind(state.agent_socket("a"))
        listener.listen()
        multiprocessing.get_context("fork").Process(target=stand_in, args=[listener]).start()
        membership = Membership("job", "g", 0, (Member("a", 1, (0,)), Member("b", 1, (1,))))
        identity = Identity(state, "a", "job", "g", (0,), 2, 0.0)
        request = Join("job", "g", "", "a", 1, (0,), 2)
        with Group(identity, request, (AgentSocket(state, "a", 10), Answer(membership))) as group:
            for name, call in forms(group, size).items():
                times_s, used_s = [], []
                for _ in range(calls):
                    ballast += 1
                    before_s, start_s = time.process_time(), time.perf_counter()
                    call()
                    times_s.append(time.perf_counter() - start_s)
                    used_s.append(time.process_time() - before_s)
                used_us = statistics.median(used_s) * 1e6
                p50, p99 = (statistics.quantiles(times_s, n=100)[at] * 1e6 for at in (49, 98))
                click.echo(f"{name:22} p50 {p50:5.0f} us, p99 {p99:5.0f}, processor {used_us:5.0f}")


if __name__ == "__main__":
    main()
