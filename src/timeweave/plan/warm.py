"""Compile the kernels by planning small workloads. `python -m timeweave.plan.warm` fills the cache.

Numba compiles one function at a time in a process, so that command gives each part its own.
"""

from __future__ import annotations

import logging
import multiprocessing
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from timeweave.logs import reminding
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Collective, Workload
from timeweave.plan import api, gather
from timeweave.plan.options import Options
from timeweave.plan.place.search import place
from timeweave.plan.small.planner import SmallPlanner
from timeweave.plan.small.sends import assemble
from timeweave.plan.small.shapes import cut_chunks
from timeweave.verify import verify
from timeweave.verify.joint_bound import joint_bound

log = logging.getLogger(__name__)


def _samples(*collectives: Collective) -> Iterator[Workload]:
    """Two racks with a spare cable and tight buffers, and a ring that only relays can cross."""
    hosts = tuple(Host(f"h{i}", relay_buffer_bytes=1 << 20) for i in range(4))
    racks = [Link(host.name, f"s{i // 2}", 100, 1) for i, host in enumerate(hosts)]
    racks += [Link("s0", "s1", 25, 1)]
    ring = [Link(hosts[i - 1].name, host.name, 100, 1) for i, host in enumerate(hosts)]
    switches = (Switch("s0"), Switch("s1"))
    for collective in collectives:
        for links in (racks, racks + ring[:1], ring):
            topology = Topology(hosts, tuple(links), switches if links is not ring else ())
            yield Workload(topology, collective, (0, 1, 2, 3), (1,) * 4, size=4 << 20)


def _plan_samples(*collectives: Collective) -> None:
    for workload in _samples(*collectives):
        api.plan_on_grid(workload, api.NO_OPTIONS)
        api.plan_quickly(workload)
    api.plan_on_grid(replace(workload, message_cost_s=1e-6), api.NO_OPTIONS)


def _warm_all_to_all() -> None:
    """Splits, varying counts and replans have kernels that only an uneven cluster reaches."""
    hosts = tuple(Host(f"h{number}") for number in range(16))
    links = tuple(
        Link(host.name, plane, 100 + number) for number, host in enumerate(hosts) for plane in "ab"
    )
    topology = Topology(hosts, (*links, Link("a", "b", 50)), (Switch("a"), Switch("b")))
    workload = Workload(topology, "all-to-all", tuple(range(16)), (1,) * 16, 1 << 20, varying=True)
    first = api.plan_on_grid(workload, Options(chunks=3, epochs=2))
    api.plan_on_grid(workload, Options(epochs=2, previous=first))
    _plan_samples("all-to-all")


def _warm_gather() -> None:
    gather.warm_up()
    _plan_samples("all-gather", "reduce-scatter")


def _warm_groups() -> None:
    """The search is in C, but its certificates are checked by kernels."""
    *_, ring = _samples("reduce-scatter")
    joint_bound([ring], np.ones(len(ring.rate)))


def _warm_small() -> None:
    workload = next(_samples("all-gather"))
    SmallPlanner(workload, api.NO_OPTIONS, np.zeros(0), 1e-4).attempt(1, "free")


def _warm_verifier() -> None:
    cable = Topology((Host("a"), Host("b")), (Link("a", "b", 100, 1),))
    workload = Workload(cable, "all-to-all", (0, 1), (1, 1), size=2)
    both = np.arange(2)
    routes, times_ps = (np.arange(3), both), (np.zeros(2, np.int64), np.full(2, 1000))
    chunks = cut_chunks(workload, 1)
    verify(assemble(workload, chunks, routes, (both, both), times_ps, np.ones(2), "by hand"))


def _warm_placement() -> None:
    job = replace(next(_samples("all-to-all")), hosts=(0, 2), ranks=(1, 1))
    place(job, range(4))


PARTS: tuple[Callable[[], None], ...] = (
    _warm_all_to_all,
    _warm_gather,
    _warm_groups,
    _warm_small,
    _warm_verifier,
)


def warm_up() -> None:
    """Compile every kernel, or load it from the cache, so that no later plan waits for that."""

    def say(taken_s: int) -> None:
        log.info("compiling", extra={"done": done, "of": len(PARTS), "taken_s": taken_s})

    done = 0
    with reminding(say):
        for part in PARTS:
            part()
            done += 1


def main() -> None:
    parts = (*PARTS, _warm_placement)  # a controller does not need the last
    with ProcessPoolExecutor(len(parts), multiprocessing.get_context("spawn")) as pool:
        futures = [pool.submit(part) for part in parts]

        def say(taken_s: int) -> None:
            done = f"{sum(future.done() for future in futures)} of {len(parts)} parts"
            print(f"Compiling the planner: {done} done after {taken_s} s", file=sys.stderr)

        with reminding(say):
            for future in futures:
                future.result()


if __name__ == "__main__":
    main()
