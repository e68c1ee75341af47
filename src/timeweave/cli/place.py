"""`timeweave place`: propose hosts and a rank order for a job."""

from __future__ import annotations

import io
import json
from contextlib import closing
from dataclasses import replace
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING

import click

from timeweave.cli.options import FOLDER, PATH, json_option, note, refuse_to_overwrite
from timeweave.errors import InputError

if TYPE_CHECKING:
    from timeweave.model.mix import Mix
    from timeweave.model.topology import Topology
    from timeweave.model.workload import Collective, Workload
    from timeweave.plan.place.search import Placement

DEFAULT_BLOCK_BYTES = 1 << 20


@click.command("place")
@click.argument("source", type=PATH, required=False)
@click.option("--dir", "state_dir", type=FOLDER, help="Place it on this running cluster.")
@click.option("--job", "own_job", default="", help="With --dir: this job's hosts count as free.")
@click.option(
    "--free",
    multiple=True,
    metavar="LIST",
    help="The free hosts, as a Slurm host list.  [default: all]",
)
@click.option("--hosts", type=click.IntRange(1), help="How many hosts the job needs.")
@click.option("--ranks", type=click.IntRange(1), help="How many ranks the job needs.")
@click.option("--matrix", type=PATH, help="The job's all-to-all traffic, ranks x ranks bytes.")
@click.option("--collective", type=click.Choice(["all-to-all", "all-gather", "reduce-scatter"]))
@click.option("--size", help="Bytes of one rank's larger buffer.  [default: 1MiB for each rank]")
@click.option("--regroup", is_flag=True, help="Also move single ranks of the matrix between hosts.")
@click.option("--hostfile", type=PATH, help="Write each rank's host on a line, for SLURM_HOSTFILE.")
@click.option("-o", "--output", type=PATH, help="Write the placed job as a new workload folder.")
@json_option
def place_command(
    source: Path | None,
    state_dir: Path | None,
    own_job: str,
    free: tuple[str, ...],
    hosts: int | None,
    ranks: int | None,
    matrix: Path | None,
    collective: Collective | None,
    size: str | None,
    regroup: bool,
    hostfile: Path | None,
    output: Path | None,
    as_json: bool,
) -> None:
    """Propose hosts and a rank order that lower a job's bound, and print them as a host list.

    SOURCE is a topology, with --hosts, --ranks or --matrix for the job; or a workload folder.
    With --dir it may be left out: the topology is then the cluster's, as it is now.
    """
    from timeweave.model import hostlist
    from timeweave.model.documents import require, write_atomically
    from timeweave.model.mix import Mix
    from timeweave.model.workload_file import load_calls, load_run
    from timeweave.plan.mix.placement import place_mix
    from timeweave.plan.place.search import place

    shapes = sum(option is not None for option in (hosts, ranks, matrix))
    require(source or state_dir, "give a topology, a workload folder or --dir")
    require(state_dir or not own_job, "--job goes with --dir")
    is_folder = bool(source and source.is_dir())
    require(shapes == 1 or (not shapes and is_folder), "give one of --hosts, --ranks and --matrix")
    require(
        shapes or not (size or collective), "--size and --collective go with --hosts or --ranks"
    )
    require(
        not regroup or as_json or output, "--regroup needs --json or -o, to give the ranks' roles"
    )
    if output and output.exists():
        require(
            output.is_dir() and not any(output.iterdir()), f"{output} exists; choose a new folder"
        )
    for given in (source, matrix):
        refuse_to_overwrite(given, hostfile)
    topology, spare = _ground(source, state_dir, own_job, free)
    if shapes:
        job: Workload | Mix = _job(
            topology, list(spare), hosts, ranks, matrix, collective or "all-to-all", size
        )
        if source and (source / "workload.json").exists():
            click.echo(
                f"note: the flags describe the job, so only {source}'s topology is read", err=True
            )
    else:
        assert source
        job = load_calls(source, topology)
    if isinstance(job, Mix):
        require(not regroup, "--regroup goes with a matrix, not with groups")
        (first, before_s), (placed, after_s) = place_mix(job, spare, note)
        start_hosts, names = first.hosts, [topology.names[host] for host in placed.hosts]
        if output and source:
            _save_groups(job, names, source, output)
    else:
        beside = () if shapes or not source else load_run(source, topology).side_by_side[1:]
        others = [host for group in beside for host in group]  # only the first group moves
        before, after = place(job, [host for host in spare if host not in others], regroup)
        before_s, after_s = before.bound_s, after.bound_s
        start_hosts, names = (
            before.workload.hosts,
            [topology.names[host] for host in (*after.workload.hosts, *others)],
        )
        if output:
            _save(after, job, names, None if shapes else source, regroup, output)
    if hostfile:
        lines = (f"{name}\n" * topology.hosts[topology.index[name]].ranks for name in names)
        write_atomically(hostfile, "".join(lines).encode())
    if as_json:
        bounds = {"bound_before_s": before_s, "bound_s": after_s}
        roles = {"roles": after.roles.tolist()} if regroup else {}
        click.echo(
            json.dumps({"hosts": names, "hostlist": hostlist.compress(names)} | bounds | roles)
        )
        return
    start = (
        "as the workload stands"
        if not shapes and start_hosts == job.hosts
        else "on the first free hosts"
    )
    click.echo(
        f"bound: {before_s * 1e3:.5g} ms {start}, {after_s * 1e3:.5g} ms as placed",
        err=True,
    )
    click.echo(hostlist.compress(names))


def _ground(
    source: Path | None, state_dir: Path | None, own_job: str, free: tuple[str, ...]
) -> tuple[Topology, list[int]]:
    """The topology, and the hosts that the job may have."""
    from timeweave.cli import live_topology
    from timeweave.cli.service import Service
    from timeweave.model.documents import naming, require
    from timeweave.model.names import find_hosts
    from timeweave.model.topology_file import load_topology

    closed: set[str] = set()
    if state_dir:
        require(not source or source.is_dir(), "give a topology or --dir, not both")
        service = Service(state_dir, False, 30.0)
        with closing(service.controllers):
            live = live_topology.fetch(service, own_job)
        topology = live_topology.left_for_a_job(live)
        closed.update(live.out_of_service, () if free else live.taken)
    else:
        assert source
        topology = load_topology(source)
    with naming("--free"):
        hosts = find_hosts(topology, free) if free else range(len(topology.hosts))
    spare = [host for host in hosts if topology.names[host] not in closed]
    require(spare or not closed, "no host is free: each is in a job, drained or without an agent")
    return topology, live_topology.still_joined(live, spare) if state_dir else spare


def _job(
    topology: Topology,
    free: list[int],
    hosts: int | None,
    ranks: int | None,
    matrix_path: Path | None,
    collective: Collective,
    size: str | None,
) -> Workload:
    """The job on the first free hosts that suit it."""
    from timeweave.model.documents import naming, require
    from timeweave.model.matrix_file import load_matrix
    from timeweave.model.matrix_labels import Seating
    from timeweave.model.units import parse_size
    from timeweave.model.workload import Workload
    from timeweave.plan.place.search import usable_hosts
    from timeweave.plan.place.starts import first_hosts

    blank = Workload(topology, collective, (), ())
    matrix = (
        load_matrix(matrix_path, Seating((), topology.names[: len(topology.hosts)]))
        if matrix_path
        else None
    )
    require(matrix is None or size is None, "give --size or --matrix, not both")
    parts = usable_hosts(blank, free)
    for part in *parts, parts[0]:  # if none suits it, the error is about the largest
        try:
            chosen = first_hosts(topology, part, hosts, ranks if matrix is None else len(matrix))
            break
        except InputError as error:
            refusal = error
    else:
        raise refusal
    counts = tuple(topology.hosts[host].ranks for host in chosen)
    with naming("--size"):
        size_bytes = DEFAULT_BLOCK_BYTES * sum(counts) if size is None else parse_size(size)
    return replace(
        blank,
        hosts=chosen,
        ranks=counts,
        size=size_bytes if matrix is None else None,
        matrix=matrix,
    )


def _save(
    placement: Placement,
    job: Workload,
    names: list[str],
    source: Path | None,
    regroup: bool,
    folder: Path,
) -> None:
    """A workload folder that keeps whatever else the source's workload.json said."""
    import numpy as np

    from timeweave.model.documents import parse_json, read_bytes, write_atomically
    from timeweave.model.topology_file import save_topology

    keys = parse_json(read_bytes(source / "workload.json")) if source else {}
    keys = (keys or {"collective": job.collective}) | {"hosts": names}
    if job.matrix is None:
        keys |= {} if job.experts else {"size": job.size}
    else:
        keys["matrix"] = "matrix.npy"
        np.save(matrix := io.BytesIO(), job.matrix[np.ix_(placement.roles, placement.roles)])
        write_atomically(folder / "matrix.npy", matrix.getbuffer())
    if regroup:
        write_atomically(folder / "roles.json", json.dumps(placement.roles.tolist()).encode())
    save_topology(job.topology, folder / "topology.json")
    write_atomically(folder / "workload.json", json.dumps(keys).encode() + b"\n")


def _save_groups(mix: Mix, names: list[str], source: Path, folder: Path) -> None:
    """The same entries on the new hosts. What named hosts now names their ranks, which stay."""
    import numpy as np

    from timeweave.model.documents import parse_json, read_bytes, write_atomically
    from timeweave.model.names import find_hosts
    from timeweave.model.topology_file import save_topology

    keys, firsts = parse_json(read_bytes(source / "workload.json")), np.cumsum((0, *mix.ranks))
    kinds = [list(calls) for _, calls in groupby(mix.calls, lambda call: call.kind)]
    entries = []
    for number, (entry, calls) in enumerate(zip(keys["groups"], kinds, strict=True)):
        if (listed := entry.pop("hosts", None)) is not None:
            seats = map(mix.hosts.index, find_hosts(mix.topology, listed))
            entry["ranks"] = ",".join(f"{firsts[seat]}-{firsts[seat + 1] - 1}" for seat in seats)
        if not entry.get("matrix"):
            entries.append(entry)
            continue
        for place, call in enumerate(calls):  # its labels may have named the old hosts
            np.save(matrix := io.BytesIO(), np.asarray(call.workload.matrix))
            write_atomically(folder / (name := f"matrix-{number}-{place}.npy"), matrix.getbuffer())
            own = {"name": call.kind + f"-{place}" * (len(calls) > 1), "ranks": list(call.ranks)}
            entries.append(own | {"collective": entry["collective"], "matrix": name})
    save_topology(mix.topology, folder / "topology.json")
    keys |= {"hosts": names, "groups": entries}
    write_atomically(folder / "workload.json", json.dumps(keys).encode() + b"\n")
