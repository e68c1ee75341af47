"""How soon one host's first row leaves in a dispatch and a combine, and a rank's sum by expert.

    python -m benchmarks.first_token [two-racks four-racks]

The host has its whole load: 8 ranks with 4,096 tokens of 7 KiB each, top 8 of 256 experts with a
skew, and every token of the group that wants it. So that one machine can run the group, each other
host has one rank and only those tokens, with only the choices that concern this host.
Agents and bytes are real, and every sum is checked.
A time runs from the ranks' call. By "rank" they have had any routing steps,
have found memory, and have handed over their rows. "agent" is the rest.
"""

from __future__ import annotations

import contextlib
import multiprocessing
import os
import tempfile
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from unittest.mock import patch

import click
import ml_dtypes
import numpy as np

import timeweave
from benchmarks import clusters
from timeweave.client.experts.rows import Grouping, contribute
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.model.experts import Experts
from timeweave.model.topology import Host, Topology
from timeweave.remote.telemetry import Trace
from timeweave.testbed import api

CASES = {"two-racks": (2, 4), "four-racks": (4, 8)}  # racks, and hosts in each
RANKS, EXPERTS = 8, Experts(256, 8, 4096, 7168, 0.6)
WIDTH, BFLOAT16 = EXPERTS.token_bytes // 2, ml_dtypes.bfloat16
WARM_UP_STEPS, START_S = 2, 0.05
TARGETS = "targets: first row 10 ms, sum 30 ms"


def draw(step: int, shape: tuple[int, int], rank: int) -> tuple[np.ndarray, np.ndarray]:
    """A rank's ids and the placement. The measured host is the last, of middling popularity."""
    hosts = shape[0] * shape[1]
    each = EXPERTS.count // hosts
    sample = EXPERTS.draw([step], [step], 1 << 14)
    middling = np.bincount(sample.ravel() // each).argsort()[hosts // 2]
    host_of = (np.arange(EXPERTS.count) // each + hosts - 1 - middling) % hosts
    placement = host_of + (host_of == hosts - 1) * (np.arange(EXPERTS.count) % each * RANKS // each)
    if rank >= hosts - 1:
        return EXPERTS.draw([step], [step, rank], EXPERTS.tokens), placement
    ids = EXPERTS.draw([step], [step, rank], RANKS * EXPERTS.tokens)
    ids = ids[(host_of[ids] == hosts - 1).any(axis=1)]
    first = hosts - shape[1]  # of its rack, to which it relays tokens from outside
    return np.where(host_of[ids] >= (first if rank < first else hosts - 1), ids, -1), placement


def pin(pids: list[int], measured: bool) -> None:
    """The measured host has half of the cores to itself."""
    half = sorted(os.sched_getaffinity(os.getppid()))
    half = (half[len(half) // 2 :] if measured else half[: len(half) // 2]) or half
    for thread in (int(name) for pid in pids for name in os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, half)


def run_rank(settings: dict, shape: tuple[int, int], shared: bool, parent: Connection) -> None:
    handed_s, send_packet = [], AgentSocket.send_packet

    def marked(agent, packet):
        if b"Call" in packet[:12]:
            handed_s.append(time.monotonic())
        send_packet(agent, packet)

    def timed(call, *arguments, **options):
        parent.send(None)
        time.sleep(max((start_s := parent.recv()) - time.monotonic(), 0))
        result = call(*arguments, **options)
        parent.send([each_s - start_s for each_s in handed_s])
        handed_s.clear()
        parent.recv()  # the trace has been taken
        return result

    marking = patch.object(AgentSocket, "send_packet", marked)
    with timeweave.connect(300, **settings) as group, marking:
        pin([os.getpid(), group.agent_pid], measured=group.rank >= group.size - RANKS)
        memory = (group.empty if shared else np.empty)((RANKS * EXPERTS.tokens, WIDTH), BFLOAT16)
        while (step := parent.recv()) is not None:
            ids, placement = draw(step, shape, group.rank)
            x, values = memory[: len(ids)], ids.sum(axis=1, keepdims=True) % 32
            x.view(np.uint16)[...] = values.astype(BFLOAT16).view(np.uint16)
            weights = np.ones(ids.shape, np.float32)
            rows, _, _, handle = timed(group.dispatch, x, ids, weights, placement=placement)
            targets = np.sort(np.where(ids < 0, -1, placement[ids]))
            values *= np.count_nonzero(np.diff(targets, prepend=-1), axis=1, keepdims=True)
            sums = timed(group.combine, rows, handle)
            assert (sums.view(np.uint16) == values.astype(BFLOAT16).view(np.uint16)).all()
            del rows, sums


def sum_s(step: int, size: int) -> float:
    """Of a rank of middling popularity, which has the machine to itself."""
    ids = EXPERTS.draw([step], [step], 1 << 15)
    ranks = ids * size // EXPERTS.count
    own = ranks == np.bincount(ranks.ravel()).argsort()[size // 2]
    ids = np.tile(np.where(own, ids, -1)[own.any(axis=1)], (size * EXPERTS.tokens >> 15, 1))
    grouping, out = Grouping.of(ids), np.ones((len(ids), WIDTH), BFLOAT16)
    results = np.ones((len(grouping.row), WIDTH), BFLOAT16)
    start_s = time.monotonic()
    contribute(out, results, np.ones(len(results), np.float32), grouping)
    took_s = time.monotonic() - start_s
    assert (out[:, -1] == (ids >= 0).sum(axis=1)).all()
    return took_s


def tell(pipes: Sequence[Connection], message: object) -> None:
    for pipe in pipes:
        pipe.send(message)


def first_row_s(bed: api.Testbed, pipes: Sequence[Connection], host: str) -> list[float]:
    """Of the next call, and then its parts."""
    for pipe in pipes:
        pipe.recv()
    tell(pipes, time.monotonic() + START_S)
    handed_s = np.max([pipe.recv() for pipe in pipes][-RANKS:], axis=0).tolist()
    with bed.controllers() as controllers:
        step = controllers.call("GET", "/v1/trace?job=default", into=Trace).hosts[host]
    assert "routed at" in step.call
    tell(pipes, None)
    agent_s = (min(sent_us for sent_us, _, size, _ in step.frames if size) - step.called_us) / 1e6
    return [handed_s[-1] + agent_s, handed_s[-1], agent_s]


def run(name: str, steps: int, shared: bool) -> str:
    topology = clusters.leaf_spine(*CASES[name], ranks=1)
    *others, last = topology.hosts
    topology = Topology((*others, Host(last.name, RANKS)), topology.links, topology.switches)
    places = [host.name for host in topology.hosts for _ in range(host.ranks)]
    times_s = []
    with tempfile.TemporaryDirectory() as folder, api.up(topology, folder, shaped=False) as bed:
        pipes, ends = zip(*(multiprocessing.Pipe() for _ in places), strict=True)
        for rank, (host, end) in enumerate(zip(places, ends, strict=True)):
            settings = {"state_dir": bed.folder, "host": host, "ranks": [rank], "size": len(places)}
            given = settings | {"launch": name}, CASES[name], shared, end
            multiprocessing.get_context("spawn").Process(
                target=run_rank, args=given, daemon=True
            ).start()
            end.close()
        for step in range(WARM_UP_STEPS + steps):
            tell(pipes, step)
            times_s.append(
                [*first_row_s(bed, pipes, last.name), *first_row_s(bed, pipes, last.name)]
            )
        tell(pipes, None)
    for step, times in enumerate(times_s):
        times.append(sum_s(step, RANKS * len(topology.hosts)))
    times_ms = 1e3 * np.array(times_s[WARM_UP_STEPS:])
    words = "dispatch", "rank", "agent", "combine", "rank", "agent", "sum"
    figures = zip(words, np.median(times_ms, axis=0), times_ms.max(axis=0), strict=True)
    return ", ".join(f"{word} {usual:.1f} ({worst:.1f})" for word, usual, worst in figures)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--steps", default=8, show_default=True)
@click.option("--plain", is_flag=True, help="The tokens are not in `group.empty`.")
def main(names: tuple[str, ...], steps: int, plain: bool) -> None:
    for name in names or CASES:
        click.echo(f"{name}: median (worst) ms: {run(name, steps, not plain)} | {TARGETS}")


if __name__ == "__main__":
    main()
