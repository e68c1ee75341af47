"""One real agent and its ranks in Larchmont's step at real speed: 1 GiB each way, with 255 peers.

    python -m benchmarks.one_agent [member root coordinator plain varying unpaced]

The agent runs its true slice of the whole plan, over the loopback of a private network namespace.
The other hosts are one cheap process on cores of its own, which keeps their timetables and follows
a script of their datagrams. Every byte is compared at both ends. Processor time is for each GB
that the host sends while it receives as much.
"""

from __future__ import annotations

import os
import subprocess
import sys
from dataclasses import replace

import click
import numpy as np

from benchmarks import clusters
from benchmarks.one_agent import mirror
from benchmarks.one_agent.addresses import MTU
from benchmarks.one_agent.ranks import Timed, timed_steps
from benchmarks.one_agent.scene import Case, Scene
from benchmarks.simulated.packing import share_of
from timeweave.bench.tensors import PAYLOADS, RANDOM
from timeweave.machine import allow_many_files
from timeweave.model.units import parse_size
from timeweave.plan.api import bound_s, plan

CASES = {
    "member": (Case(), "1.03, p99 1.06"),
    "root": (Case("root"), "1.03, p99 1.06"),
    "coordinator": (Case("coordinator"), "1.03, p99 1.06"),
    "plain": (Case(plain=True), "1.05"),
    "varying": (Case(varying=True), "1.05"),
    "unpaced": (Case(haste=10), "none"),
}
WARM_UP_STEPS = 3
MOST_CORES = 10
INSIDE = "TIMEWEAVE_ONE_AGENT_INSIDE"


def describe(steps: list[Timed], paced_s: float, least_s: float) -> str:
    columns = Timed(*np.array(steps).T)
    usual = Timed(*np.median(steps, axis=0))
    p50, p99, worst = np.percentile(columns.step_s, [50, 99, 100]) / paced_s
    agent, python, ranks, others = (
        each / usual.sent_gb
        for each in (usual.python_s + usual.pump_s, usual.python_s, usual.ranks_s, usual.others_s)
    )
    return (
        f"p50 {p50:.3f} p99 {p99:.3f} worst {worst:.3f} of its pace's {paced_s * 1e3:.0f} ms "
        f"(p50 {usual.step_s / least_s:.3f} of the bound, {usual.sent_gb / usual.step_s:.2f} GB/s) "
        f"| first byte {usual.first_byte_s * 1e3:.1f} ms, after the last "
        f"{(usual.step_s - usual.last_byte_s) * 1e3:.1f} | core-s a GB: agent {agent:.2f} "
        f"(Python {python:.3f}), ranks {ranks:.2f}, others {others:.2f} | "
        f"{columns.agent_bytes.max() / 1e6:.0f} MB, {usual.connections:.0f} connections"
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(CASES)))
@click.option("--racks", type=click.IntRange(1, 16), default=16)
@click.option("--size", default="128MiB", help="One rank's buffer.")
@click.option("--steps", type=click.IntRange(1), default=100)
@click.option("--frame", default="0", help="Bytes of a frame, in place of the plan's.")
@click.option("--cores", type=click.IntRange(1), default=MOST_CORES, help="The host's, at most.")
@click.option(
    "--slowdown", type=click.FloatRange(1), default=1.0, help="For a machine of few cores."
)
@click.option("--payload", type=click.Choice(PAYLOADS), default=RANDOM, help="As for `bench`.")
@click.option("-v", "--verbose", is_flag=True, help="Show each step, from the first.")
def main(
    names: tuple[str, ...],
    racks: int,
    size: str,
    steps: int,
    frame: str,
    cores: int,
    slowdown: float,
    payload: str,
    verbose: bool,
) -> None:
    if not os.environ.get(INSIDE):
        command = ["unshare", "-rn", sys.executable, "-m", "benchmarks.one_agent", *sys.argv[1:]]
        os.execvpe(command[0], command, os.environ | {INSIDE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", str(MTU)], check=True)
    allow_many_files()
    mirror.library()
    mirror.use(payload)
    whole = clusters.whole_cluster(clusters.leaf_spine(racks), "all-to-all", parse_size(size))
    schedule, least_s = plan(whole)[0], bound_s(whole)
    usable = sorted(os.sched_getaffinity(0))
    others_cores = usable[-min(max(len(usable) // 2, 1), cores) :]
    os.sched_setaffinity(0, usable[: min(cores, len(usable) - len(others_cores)) or 1])
    for name in names or CASES:
        case, target = CASES[name]
        case = replace(case, haste=case.haste / slowdown, packed_share=share_of(payload))
        scene = Scene(schedule, case, 0 if frame == "0" else parse_size(frame))
        timed = list(timed_steps(scene, WARM_UP_STEPS + steps, others_cores))
        for each in timed if verbose else ():
            click.echo(Timed(*(round(value, 3) for value in map(float, each))))
        figures = describe(timed[WARM_UP_STEPS:], 1 / scene.speed, least_s / case.haste)
        click.echo(f"{name}: {figures} | target {target}")


if __name__ == "__main__":
    main()
