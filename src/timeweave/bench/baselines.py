"""The senders that Timeweave is compared with, and what each needs before it can start."""

from __future__ import annotations

import ctypes.util
import importlib.util
import shlex
import shutil
from collections.abc import Sequence
from pathlib import Path

from timeweave.model.workload import Workload
from timeweave.testbed.wires import PLAIN_INTERFACE

WINDOWED = ("ecmp", "weighted", "spray", "adaptive")
ON_SOCKETS = (*WINDOWED, "pairwise")
BASELINES = (*ON_SOCKETS, "gloo", "mpi", "torch", "plain")
# Timeweave itself, as PyTorch's backend, and with plain all-to-alls in place of a dispatch.
OURS = ("timeweave", "torch", "plain")
WINDOWS = (4, 8)  # in round trips

MPI_LIBRARY = "libmpi.so.40"
# Open MPI's numbers for the algorithms that suit large messages; 0 lets it choose.
MPI_ALGORITHMS = {
    "all-to-all": {"default": 0, "linear": 1, "pairwise": 2, "windowed": 4},
    "all-gather": {"default": 0, "ring": 4, "neighbour": 5},
    "reduce-scatter": {"default": 0, "halving": 2, "ring": 3},
    "all-reduce": {"default": 0, "ring": 4, "halving": 6},
}
# Its windowed all-to-all holds nothing back unless sends wait for their receivers.
MPI_WINDOW = {
    "coll_tuned_alltoall_algorithm_max_requests": 8,
    "btl_tcp_eager_limit": 1024,
    "btl_tcp_rndv_eager_limit": 1024,
}
MPI_COLLECTIVES = {
    "all-to-all": ("alltoall", "alltoallv"),
    "all-gather": ("allgather",),
    "reduce-scatter": ("reduce_scatter",),
    "all-reduce": ("allreduce",),
}


def variants(name: str, workload: Workload, collective: str) -> list[str]:
    """The settings of a baseline, of which the fastest stands for it. Empty if it has none."""
    if name in WINDOWED:
        return [f"{name}-{round_trips}" for round_trips in WINDOWS]
    if name != "mpi":
        return []
    uneven = workload.matrix is not None or workload.experts or len(set(workload.ranks)) > 1
    algorithms = MPI_ALGORITHMS[collective]
    return [f"mpi-{each}" for each in algorithms if not (uneven and each == "windowed")]


def mpi_library() -> str | None:
    """That of the `mpirun` on the path, which may be in a folder that the loader does not know."""
    if not (mpirun := shutil.which("mpirun")):
        return None
    beside = Path(mpirun).parent.with_name("lib") / MPI_LIBRARY
    return str(beside) if beside.exists() else ctypes.util.find_library("mpi") and MPI_LIBRARY


def why_not(name: str, workload: Workload, shaped: bool, dtype: str = "") -> str:
    """Why a baseline cannot run this workload here; empty if it can."""
    if name in ("gloo", "torch") and not importlib.util.find_spec("torch"):
        return "PyTorch is not installed"
    if name == "mpi" and not mpi_library():
        return "Open MPI is not installed (Debian's openmpi-bin, or conda-forge's openmpi)"
    if name == "plain" and not workload.experts:
        return "it only does a dispatch or a combine"
    if name == "torch" and max(workload.ranks) > 1:
        return "it needs one rank on each host"
    if workload.collective == "reduce-scatter" and dtype == "bfloat16":
        if name == "mpi":
            return "it cannot sum bfloat16"
        if name == "gloo" and len(workload.hosts) > 2**8:
            return "its sums of so many terms are not exact"
    if workload.collective != "all-to-all":
        if name in ON_SOCKETS:
            return "it only does all-to-all"
        if len(set(workload.ranks)) > 1:
            return "it needs the same number of ranks on every host"
    if name in ("weighted", "spray", "adaptive") and not shaped:
        return "an unshaped cluster has no routes"
    return ""


def mpirun_command(
    algorithm: str, collective: str, pids: Sequence[int], shaped: bool, folder: Path
) -> list[str]:
    """`pids` are processes inside the job's hosts, whose namespaces Open MPI's daemons enter."""
    number = MPI_ALGORITHMS[collective][algorithm]
    settings: dict[str, object] = {
        "pml": "ob1",
        "btl": "tcp,self",
        "btl_tcp_if_include": PLAIN_INTERFACE if shaped else "lo",
        "mpi_yield_when_idle": 1,
        "coll_tuned_use_dynamic_rules": 1,
    }
    for name in MPI_COLLECTIVES[collective]:
        settings[f"coll_tuned_{name}_algorithm"] = number
    if algorithm == "windowed":
        settings |= MPI_WINDOW
        del settings["coll_tuned_alltoallv_algorithm"]  # which has no such algorithm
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
        }
        placement = ["--leave-session-attached", "--host", ",".join(f"host{p}" for p in pids)]
    options = [part for name, value in settings.items() for part in ("--mca", name, str(value))]
    # Every user is root in a testbed, so the shared temporary folder's name would collide.
    start = [
        "env",
        f"TMPDIR={folder}",
        "OMPI_MCA_reachable=weighted",  # version 5 keeps this from its ranks if it is an option
        "mpirun",
        "--allow-run-as-root",
        "--bind-to",
        "none",
        "-n",
        str(len(pids)),
    ]
    return start + placement + options
