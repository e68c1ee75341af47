"""Start a stand-in cluster on one machine, or rewire one that runs."""

from __future__ import annotations

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from timeweave.errors import InputError, TimeweaveError, Unavailable
from timeweave.logs import reminding
from timeweave.machine import process_descriptor
from timeweave.model.documents import require
from timeweave.model.names import find_node
from timeweave.model.topology import Topology
from timeweave.model.topology_file import load_topology
from timeweave.testbed import messages, wires
from timeweave.testbed.handle import Testbed, lifelines
from timeweave.testbed.launch import Launch
from timeweave.testbed.linux import CannotShape
from timeweave.testbed.messages import Channel, Gone, Settings
from timeweave.testbed.quirks import QUIRKS

if TYPE_CHECKING:
    from _typeshed import StrPath

__all__ = ["CannotShape", "Gone", "Launch", "Testbed", "apply_topology", "up"]

MAX_NODES = 4096
MAX_QUEUE_BYTES = 1 << 30


def up(
    topology: Topology | StrPath,
    folder: StrPath,
    *,
    controllers: int = 1,
    slowdown: float = 1.0,
    shaped: bool = True,
    weighted_ecmp: bool = False,
    workers: int | None = None,
    queue_bytes: int = wires.SWITCH_QUEUE_BYTES,
    silent_switches: bool = False,
    quirks: Collection[str] = (),
    mtus: Mapping[str, int] | None = None,
    told: Topology | None = None,
    detach: bool = False,
    tls: bool = False,
) -> Testbed:
    """Start a testbed, and block until every agent has registered.

    It stops when this process ends, unless `detach`. With no controllers it is only the network.
    Unless `shaped`, nothing is slowed down. `quirks` are among `quirks.QUIRKS`, and `mtus` lowers
    that of some nodes' cables. The controllers get `told`, if given, in place of the true topology.
    With `tls`, the controllers are reached over TLS, as in a real deployment.
    Raises CannotShape if the machine lacks what shaped links need.
    """
    topology = topology if isinstance(topology, Topology) else load_topology(topology)
    require(0 < slowdown < inf, "the slowdown must be a positive number")
    require(controllers in (0, 1, 3, 5), "a cluster has 1, 3 or 5 controllers")
    require(
        wires.FRAME_BYTES <= queue_bytes <= MAX_QUEUE_BYTES,
        f"a queue holds from one frame of {wires.FRAME_BYTES} bytes to {MAX_QUEUE_BYTES} bytes",
    )
    require(
        told is None or told.wiring == topology.wiring,
        "the topology that the controllers are told may differ only in rates and latencies",
    )
    for quirk in quirks:
        require(quirk in QUIRKS, f"{quirk!r} is none of the quirks {', '.join(QUIRKS)}")
    for node, mtu in (mtus or {}).items():
        find_node(topology, node)
        require(
            wires.LEAST_MTU <= mtu <= wires.MTU,
            f"the MTU of {node} must be from {wires.LEAST_MTU} to {wires.MTU}",
        )
    require(shaped or not (quirks or mtus), "quirks and MTUs need shaped links")
    try:
        os.close(process_descriptor(os.getpid()))
    except OSError as error:
        raise TimeweaveError(f"a testbed needs Linux 5.3 or later: pidfd_open: {error}") from error
    if controllers > 1:
        from timeweave.control.storage.replicated.etcd_process import find_etcd

        find_etcd()
    bed = Testbed(folder)
    settings = Settings(
        _document(topology),
        controllers,
        slowdown if shaped else 1.0,
        shaped,
        weighted_ecmp,
        workers,
        queue_bytes,
        silent_switches,
        list(quirks),
        dict(mtus or {}),
        _document(told or topology),
        tls,
    )
    _mark_as_ours(bed.folder)
    ours, theirs = socket.socketpair()
    with theirs:
        supervisor = subprocess.Popen(
            [sys.executable, "-P", "-m", "timeweave.testbed", str(bed.folder)],
            stdin=theirs.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
    reaper = threading.Thread(target=supervisor.wait, daemon=True)
    reaper.start()
    creator = Channel(ours)
    try:
        try:
            creator.send(settings)
            creator.result(type(None))
        except Gone:
            raise bed.crash_error(messages.SUPERVISOR) from None
        if controllers:
            waiting = "Waiting for the controllers, whose first start compiles the planner:"
            with reminding(lambda taken_s: print(waiting, f"{taken_s} s", file=sys.stderr)):
                bed.wait_for(bed.controllers_started, "the controllers to be ready")
            bed.request(messages.CopyDisks())
            bed.start_agents()
    except BaseException:
        ours.close()
        supervisor.terminate()
        reaper.join()
        raise
    if detach:
        with ours:
            creator.send("detach")
    else:
        lifelines[bed.folder] = ours
    return bed


def _mark_as_ours(folder: Path) -> None:
    """A testbed replaces the folder's secret, so it must not be given a real cluster's folder."""
    mark = folder / "testbed"
    if (folder / "secret").exists() and not mark.is_dir():
        raise InputError(f"{folder} holds the secret of a cluster that is not a testbed")
    folder.mkdir(0o700, parents=True, exist_ok=True)
    mark.mkdir(exist_ok=True)


def _document(topology: Topology) -> msgspec.Raw:
    nodes = len(topology.names)
    require(
        nodes <= MAX_NODES, f"a testbed holds at most {MAX_NODES} hosts and switches, not {nodes}"
    )
    for host in topology.hosts:
        require(messages.is_host(host.name), f"a testbed keeps the name {host.name!r} for itself")
    return msgspec.Raw(topology.to_json())


@contextmanager
def apply_topology(folder: StrPath, topology: Topology) -> Iterator[str | None]:
    """Change a testbed's links and hosts; the block then tells the controllers.

    Yields the wiring's address base. Afterwards new hosts get their agents, or, if the block
    failed, the old topology is put back. Where the folder holds no testbed, nothing is done.
    """
    try:
        bed = Testbed.open(folder)
    except Gone:
        yield None
        return
    old = bed.describe().settings.topology
    base = bed.request(messages.Rewire(_document(topology)))
    try:
        yield base
    except Unavailable:
        raise  # the controllers may have taken it, and applying it again is safe
    except BaseException:
        bed.request(messages.Rewire(old))
        raise
    bed.start_agents()
