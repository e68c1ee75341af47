"""The senders that Timeweave is compared with, and what each needs before it can start."""

from __future__ import annotations

import ctypes.util
import importlib.util
import math
import shlex
import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec

from timeweave.model.addresses import AddressPlan
from timeweave.model.routes import Route, RouteTable
from timeweave.model.workload import Workload
from timeweave.testbed.bench.messages import Endpoints
from timeweave.testbed.bench.sockets import Wiring
from timeweave.testbed.messages import Description
from timeweave.testbed.wires import PLAIN_INTERFACE

BASELINES = {
    "ecmp": "everything at once; switches hash",
    "pairwise": "one partner a round; switches hash",
    "weighted": "everything at once; switches hash, weighted by capacity",
    "spray": "everything at once, split evenly over the shortest routes",
    "adaptive": "spray that moves bytes to the routes that finished first",
    "gloo": "PyTorch's Gloo",
    "mpi": "Open MPI, the fastest of its algorithms",
}
MAX_CONNECTIONS = 300_000  # in all; above that, each pair sprays over a different few routes

# Open MPI's numbers for the algorithms that suit large messages; 0 lets it choose.
MPI_ALGORITHMS = {
    "all-to-all": {"default": 0, "linear": 1, "pairwise": 2},
    "all-gather": {"default": 0, "ring": 4, "neighbour": 5},
    "reduce-scatter": {"default": 0, "halving": 2, "ring": 3},
}
MPI_COLLECTIVES = {
    "all-to-all": ("alltoall", "alltoallv"),
    "all-gather": ("allgather",),
    "reduce-scatter": ("reduce_scatter",),
}


def why_not(name: str, workload: Workload, shaped: bool) -> str:
    """Why a baseline cannot run this workload here; empty if it can."""
    if name == "gloo" and not importlib.util.find_spec("torch"):
        return "PyTorch is not installed"
    if name == "mpi" and not (shutil.which("mpirun") and ctypes.util.find_library("mpi")):
        return "Open MPI is not installed (Debian's package is openmpi-bin)"
    if workload.collective != "all-to-all":
        if name not in ("gloo", "mpi"):
            return "it only does all-to-all"
        if len(set(workload.ranks)) > 1:
            return "it needs the same number of ranks on every host"
    if name in ("weighted", "spray", "adaptive") and not shaped:
        return "an unshaped cluster has no routes"
    return ""


def write_wiring(name: str, workload: Workload, bed: Description, folder: Path) -> None:
    """Tell each host of a socket baseline which connections to open."""
    hosts, topology = workload.hosts, workload.topology
    plain = [bed.addresses[topology.names[host]] for host in hosts]
    sprays = name in ("spray", "adaptive") and bed.address_base
    plan = AddressPlan(topology, bed.address_base or "") if sprays else None
    most = max(2, MAX_CONNECTIONS // len(hosts) ** 2)

    def connections(source: int, target: int) -> list[Endpoints]:
        if source == target:
            return []
        if plan and (routes := _shortest_routes(plan.table, hosts[source], hosts[target])):
            return [plan.endpoints(route) for route in _spread(routes, most, source + target)]
        return [(plain[source], plain[target])]

    everyone = range(len(hosts))
    outgoing = [[connections(source, target) for target in everyone] for source in everyone]
    for index in everyone:
        listen = "0.0.0.0" if bed.settings.shaped else plain[index]
        wiring = Wiring(listen, outgoing[index], sum(len(row[index]) for row in outgoing))
        (folder / f"{index}.json").write_bytes(msgspec.json.encode(wiring))


def _shortest_routes(table: RouteTable, source: int, target: int) -> list[Route]:
    routes = list(table.routes(source, target))
    fewest = min(map(len, routes), default=0)
    return [route for route in routes if len(route) == fewest]


def _spread(routes: list[Route], most: int, turn: int) -> list[Route]:
    """Up to `most` routes, far apart in the list. Over all turns, each is taken equally often."""
    count = len(routes)
    if count <= most:
        return routes
    stride = next(s for s in range(count // most, 2 * count) if math.gcd(s, count) == 1)
    return [routes[(turn + stride * step) % count] for step in range(most)]


def mpirun_command(
    algorithm: str, workload: Workload, pids: Sequence[int], shaped: bool, folder: Path
) -> list[str]:
    """`pids` are processes inside the job's hosts, whose namespaces Open MPI's daemons enter."""
    number = MPI_ALGORITHMS[workload.collective][algorithm]
    settings: dict[str, object] = {
        "pml": "ob1",
        "btl": "tcp,self",
        "btl_tcp_if_include": PLAIN_INTERFACE if shaped else "lo",
        "mpi_yield_when_idle": 1,
        "coll_tuned_use_dynamic_rules": 1,
    }
    for collective in MPI_COLLECTIVES[workload.collective]:
        settings[f"coll_tuned_{collective}_algorithm"] = number
    placement = ["--oversubscribe"]
    if shaped:
        # It stands in for ssh. A host's name ends in the pid to follow, and each has its own
        # name and temporary folder so that the daemons do not take one another for neighbours.
        agent = folder / "enter"
        agent.write_text(
            f'#!/bin/sh\nhost=$1; shift\nexport TMPDIR={shlex.quote(str(folder))}/"$host"\n'
            'mkdir -p "$TMPDIR"\n'
            'exec nsenter --target "${host#host}" --net unshare --uts sh -c "hostname $host; $*"\n'
        )
        agent.chmod(0o700)
        settings |= {
            "plm_rsh_agent": agent,
            "plm_rsh_no_tree_spawn": 1,
            "plm_rsh_num_concurrent": len(pids),
            "routed": "direct",
            "if_base_do_not_resolve": 1,  # the names mean nothing to a resolver
            "oob_tcp_if_include": "management",
            "reachable": "weighted",
        }
        placement = ["--leave-session-attached", "--host", ",".join(f"host{p}" for p in pids)]
    options = [part for name, value in settings.items() for part in ("--mca", name, str(value))]
    # Every user is root in a testbed, so the shared temporary folder's name would collide.
    start = [
        "env",
        f"TMPDIR={folder}",
        "mpirun",
        "--allow-run-as-root",
        "--bind-to",
        "none",
        "-n",
        str(len(pids)),
    ]
    return start + placement + options
