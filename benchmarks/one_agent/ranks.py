"""The real host's ranks: they start its agent and the other hosts, and time checked steps."""

from __future__ import annotations

import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic, process_time
from typing import NamedTuple

import numpy as np

from benchmarks.one_agent import mirror
from benchmarks.one_agent.others import Others
from benchmarks.one_agent.scene import Scene
from timeweave.client.group import Group
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.environment import Identity
from timeweave.machine import peak_private_bytes
from timeweave.remote.rendezvous import Answer, Join
from timeweave.remote.statedir import StateDir

START_S = 60


class Timed(NamedTuple):
    step_s: float
    first_byte_s: float
    last_byte_s: float  # at the other hosts
    sent_gb: float
    python_s: float  # of processor time, as are the next three
    pump_s: float
    ranks_s: float
    others_s: float
    agent_bytes: int
    connections: int
    repeated: int  # frames


def timed_steps(scene: Scene, count: int, others_cores: list[int]) -> Iterator[Timed]:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        state, name = StateDir.create(folder, ["127.0.0.1:1"]), scene.names[scene.real]
        given = scene.topology, scene.real, scene.coordinator, scene.packed_slice(scene.real)
        Path(folder, "agent").write_bytes(pickle.dumps(given))
        command = [sys.executable, "-m", "benchmarks.one_agent.agent", folder]
        agent = stack.enter_context(subprocess.Popen(command))
        stack.callback(agent.kill)
        with closing(AgentSocket(state, name, START_S)) as first:
            scene.incarnation = first.incarnation

        pipe, far_end = multiprocessing.Pipe()
        arguments = scene, state, far_end, others_cores
        others = multiprocessing.get_context("fork").Process(target=_be_others, args=arguments)
        others.start()
        stack.callback(others.join)
        stack.callback(others.kill)
        far_end.close()
        pipe.recv()

        ranks, size = scene.membership.members[scene.real].ranks, scene.hosts * scene.ranks
        identity = Identity(state, name, "job", "launch", ranks, size, 0.0)
        request = Join("job", "group", "", name, 0, ranks, size, patience_s=30.0)
        admission = AgentSocket(state, name, START_S), Answer(scene.membership)
        group = stack.enter_context(closing(Group(identity, request, admission)))
        stack.callback(others.kill)  # before they hear that the ranks have left
        empty = np.empty if scene.case.plain else group.empty
        room = scene.size + scene.size // 8 * scene.case.varying
        buffers = [[empty(room, np.uint8) for _ in ranks] for _ in range(2)]
        for step in range(count):
            yield _step(scene, group, step, buffers, pipe, others.pid)


def _be_others(scene: Scene, state: StateDir, pipe: Connection, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    Others(scene, state, pipe).serve()


def _step(
    scene: Scene, group: Group, step: int, buffers: list[list], pipe: Connection, others_pid: int
) -> Timed:
    counts = scene.counts(step)
    datas, outs = (
        [array[:length] for array, length in zip(arrays, own.sum(axis=1), strict=True)]
        for arrays, own in zip(buffers, counts, strict=True)
    )
    _fill_or_check(scene, datas, counts[0], step, fill=True)
    pipe.send(step)
    pipe.recv()
    pids = group.agent_pid, others_pid
    before_s, ranks_s, start_s = [_processor_s(pid) for pid in pids], process_time(), monotonic()
    group.all_to_all(outs, datas, *((counts[1], counts[0]) if scene.case.varying else ()))
    end_s, ranks_s, theirs = monotonic(), process_time() - ranks_s, pipe.recv()
    agent_s, others_s = np.array([_processor_s(pid) for pid in pids]) - before_s
    if theirs.wrong or _fill_or_check(scene, outs, counts[1], step, fill=False):
        sys.exit(f"step {step} delivered wrong bytes")
    times_s = (at_s - start_s for at_s in (max(end_s, theirs.end_s), *theirs[:2]))
    sent_gb = (counts[0].sum() - counts[0][:, group.ranks].sum()) / 1e9
    sizes = peak_private_bytes(group.agent_pid), theirs.connections, theirs.repeated
    return Timed(*times_s, sent_gb, *agent_s, ranks_s, others_s.sum(), *sizes)


def _fill_or_check(scene: Scene, arrays: list, counts: np.ndarray, step: int, fill: bool) -> int:
    """Counts the wrong blocks. A stream is its blocks by sending rank, then by receiving rank."""
    addresses = np.cumsum(counts, axis=1) - counts + [[array.ctypes.data] for array in arrays]
    shape, turn = (scene.ranks, scene.hosts, scene.ranks), (1, 0, 2) if fill else (1, 2, 0)
    addresses, sizes = (
        each.reshape(shape).transpose(turn).reshape(scene.hosts, -1) for each in (addresses, counts)
    )
    peers = np.broadcast_to(np.arange(scene.hosts)[:, None], sizes.shape)
    places = np.cumsum(sizes, axis=1) - sizes
    rows = np.ascontiguousarray(np.stack([addresses, sizes, peers, places], axis=-1))
    return mirror.library().mirror_blocks(rows.ctypes.data, sizes.size, step, fill)


def _processor_s(pid: int) -> tuple[float, float]:
    """Of its first thread, and of the others."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    used_ns = {int(task.name): int((task / "schedstat").read_text().split()[0]) for task in tasks}
    return used_ns.pop(pid) / 1e9, sum(used_ns.values()) / 1e9
