"""One benchmark: a workload on a running testbed, through Timeweave or a baseline."""

from __future__ import annotations

import os
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from timeweave.bench import baselines, mixes, results, tensors, tuning
from timeweave.bench.adaptive import LEARNING_STEPS
from timeweave.bench.bounds import Bounds
from timeweave.bench.conductor import SETUP_S, Attempt, Conductor, Stopped
from timeweave.bench.crew import Crew
from timeweave.bench.judge import judge, timeout_for
from timeweave.bench.messages import SPEC_FILE, Spec
from timeweave.bench.payload import Traffic, element_type
from timeweave.bench.results import Result
from timeweave.bench.table import reporter
from timeweave.bench.timeline import Timeline
from timeweave.bench.tokens import Tokens
from timeweave.bench.wiring import write_wiring
from timeweave.control.state.demands import request_for
from timeweave.errors import Unavailable
from timeweave.machine import cores
from timeweave.model.documents import require
from timeweave.model.faults import Fault
from timeweave.model.mix import Mix
from timeweave.model.units import format_size
from timeweave.model.workload import Workload
from timeweave.remote.admin import JobInfo, VersionInfo
from timeweave.remote.connection import Controllers
from timeweave.testbed.api import Launch, Testbed

RANK_PROGRAM = [sys.executable, "-P", "-m", "timeweave.bench.rank"]
RANK_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
RATE_FAULTS = ("degrade-link", "lossy-link", "slow-host")  # all that a baseline lives through


@dataclass(frozen=True)
class Bench:
    workload: Workload  # at the topology's nominal rates; for a mix, its `whole_job`
    steps: int = 20
    warm_up_steps: int = 1
    reshuffle: bool = False
    faults: Sequence[Fault] = ()
    plain_arrays: bool = False
    reproducible: bool = False
    dtype: str = ""
    combine: bool = False  # with experts: time the combine, not the dispatch
    group_hosts: int = 0  # with experts: so many hosts in a row are a group; 0 for all
    job: str = "bench"
    mix: Mix | None = None
    warm_up_s: float = 0.0  # warm-up steps go on for at least so long
    on_attempt: Callable[[Attempt], None] = lambda attempt: None
    together: Callable[[], object] = lambda: None  # called just before each timed step
    payload: str = tensors.RANDOM
    all_reduce: bool = False  # the workload's reduce-scatter is only the call's first half

    @property
    def collective(self) -> str:
        return "all-reduce" if self.all_reduce else self.workload.collective

    @property
    def hosts(self) -> tuple[str, ...]:
        return tuple(self.workload.topology.names[host] for host in self.workload.hosts)

    def why_not(self, baseline: str, shaped: bool) -> str:
        """Why a baseline cannot run this; empty if it can."""
        if self.mix and baseline not in ("gloo", "torch"):
            return "it has no groups"
        parts = [call.workload for call in self.mix.calls] if self.mix else [self.workload]
        if self.mix and any(each.experts for each in parts):
            return "it has no dispatch among groups"
        return max(baselines.why_not(baseline, each, shaped, self.dtype) for each in parts)


def controllers_needed(faults: Sequence[Fault]) -> int:
    """Enough for a majority to survive the faults that can be in force together."""
    hit = [(fault, len(fault.roles)) for fault in faults]
    most = max(
        (
            sum(count for f, count in hit if f.at_step <= step < _last_step(f))
            for step in {fault.at_step for fault in faults}
        ),
        default=0,
    )
    return min(5, 2 * most + 1)


def _last_step(fault: Fault) -> float:
    return fault.until_step or (fault.at_step + 1 if fault.duration_s else np.inf)


def _buffer_bytes(workload: Workload) -> int:
    if workload.matrix is not None:
        return 2 * int(workload.matrix.sum())
    assert workload.size is not None
    ranks = sum(workload.ranks)
    copies = 1 + (workload.experts.top_k if workload.experts else 0)
    return (
        copies * workload.size * (2 * ranks if workload.collective == "all-to-all" else ranks + 1)
    )


def check_fits(bench: Bench) -> None:
    """Refuse buffers that this machine cannot hold, before its kernel starts killing processes."""
    workload = bench.workload
    if bench.mix:
        mixes.check_runs(bench.mix, bench.dtype)
        needed = sum(_buffer_bytes(call.workload) for call in bench.mix.calls)
    else:
        element_type(workload, bench.dtype)
        needed = _buffer_bytes(workload) * (1 + bench.all_reduce)
    if workload.experts:
        require(not bench.dtype, "--dtype: the rows of a dispatch or a combine have their own")
    needed *= 1 + bench.plain_arrays
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    require(
        needed < 0.8 * memory,
        f"the ranks' buffers take {format_size(needed)}, and this machine has "
        f"{format_size(memory)}: give a smaller --size",
    )


def compare(
    bed: Testbed, bench: Bench, others: Mapping[str, Bench], say: Callable[[str], None]
) -> list[Result]:
    """Timeweave's result, and then each baseline's."""
    with submitted(bed, bench):
        found = [run(bed, replace(bench, on_attempt=reporter("timeweave", say)))]
    for name, other in others.items():
        found.append(run(bed, replace(other, on_attempt=reporter(name, say)), name))
    return found


def submit(controllers: Controllers, bench: Bench) -> JobInfo:
    """Blocks until a schedule for the bench's workload is published."""
    request = request_for(bench.workload)
    return controllers.call(
        "PUT", f"/v1/jobs/{bench.job}", request, into=JobInfo, timeout_s=SETUP_S
    )


@contextmanager
def submitted(bed: Testbed, bench: Bench) -> Iterator[VersionInfo | None]:
    """Have the controllers plan, verify and publish the job's schedule, and forget the job after.

    Counts that change at every step have no schedule of their own: they are planned on first use.
    """
    if (
        bench.mix
        or bench.workload.experts
        or (bench.reshuffle and bench.workload.matrix is not None)
    ):
        yield None
        return
    with bed.controllers() as controllers:
        job = submit(controllers, bench)
        versions = controllers.call("GET", "/v1/schedules", into=list[VersionInfo])
        yield next(each for each in versions if each.version == job.version)
        with suppress(Unavailable):  # the faults may have left no controller
            controllers.call("DELETE", f"/v1/jobs/{bench.job}", timeout_s=5)


def run(bed: Testbed, bench: Bench, sender: str = "timeweave") -> Result:
    """Blocks until the steps are done and checked, and leaves the testbed as it found it."""
    if sender != "timeweave":
        bench = replace(bench, faults=[f for f in bench.faults if f.kind in RATE_FAULTS])
    if variants := baselines.variants(sender, bench.workload, bench.collective):
        tried = [run(bed, bench, variant) for variant in variants]
        # One that got a byte wrong comes first, so that a faster one cannot hide it.
        best = min(tried, key=lambda r: (r.wrong_bytes == 0, r.time_s.p50 if r.time_s else np.inf))
        best.sender = best.variant if sender == "mpi" else sender
        return best
    family = sender.partition("-")[0]
    if family == "adaptive":
        bench = replace(bench, warm_up_steps=max(bench.warm_up_steps, LEARNING_STEPS))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="timeweave-")))
        traffic = Traffic.of(
            bench.workload, bench.reshuffle, folder, "" if bench.mix else bench.dtype, bench.payload
        )
        traffic = msgspec.structs.replace(traffic, all_reduce=bench.all_reduce)
        if bench.workload.experts:
            tokens = Tokens.of(bench.workload, bench.group_hosts, bench.combine)
            traffic = msgspec.structs.replace(traffic, tokens=tokens, reshuffle=True)
        settings = bed.describe().settings
        topology = bench.workload.topology.slowed(settings.slowdown)
        widens = sender in baselines.OURS and not bench.reproducible
        bounds = Bounds(replace(bench.workload, topology=topology), traffic, widens)
        if bench.mix:
            bounds = mixes.JointBounds(bounds.workload, traffic, widens, bench.mix, bench.dtype)
        first_bound_s = bounds.of(bench.hosts, bed.rates(), 0) if settings.shaped else None
        spec = Spec(
            sender,
            traffic,
            bench.hosts,
            bench.plain_arrays,
            bench.reproducible,
            arrival_timeout_s=max(30.0, len(bench.hosts) / cores()),
            timeout_s=timeout_for(bench.faults, first_bound_s),
            calls=mixes.group_calls(bench.mix, folder, bench.dtype, bench.payload)
            if bench.mix
            else (),
        )
        (folder / SPEC_FILE).write_bytes(msgspec.json.encode(spec))
        crew = stack.enter_context(closing(Crew(folder)))
        log = stack.enter_context((folder / "ranks.log").open("ab"))
        if family in baselines.ON_SOCKETS:
            sent, least_s = bounds.workload, first_bound_s
            if traffic.tokens and least_s:
                sent = traffic.tokens.by_host(sent)
                least_s = Bounds(sent, Traffic.of(sent, False, folder)).of(
                    bench.hosts, bed.rates(), 0
                )
            write_wiring(sender, sent, bed.describe(), least_s, folder)
        launch = _start_ranks(stack, bed, bench, sender, folder, log)
        timeline = Timeline(bed, bench.faults)
        stack.callback(timeline.finish)
        conductor = Conductor(
            crew,
            timeline,
            bench.hosts,
            first_bound_s or 0.0,
            bench.on_attempt,
            bench.together,
            bed.counters,
        )
        stopped = ""
        try:
            conductor.gather_ranks(lambda: len(launch.pids()) < len(launch.processes))
            conductor.warm_up(bench.warm_up_steps, bench.warm_up_s)
            for step in range(bench.steps):
                conductor.step(step)
        except Stopped as error:
            last_words = Path(log.name).read_text(errors="replace").strip().splitlines()[-1:]
            stopped = ": ".join([str(error), *last_words])
        if family == "mpi":  # its ranks are not the launch's own, so let them finish
            crew.close()
            with suppress(TimeoutError):
                launch.wait(10)

    result = _result(
        sender,
        conductor.attempts,
        timeline,
        bounds if settings.shaped else None,
        stopped,
        spec.timeout_s,
    )
    result.dtype, result.payload = bench.dtype or traffic.dtype_name, bench.payload
    result.all_reduce = bench.all_reduce
    return result


def _result(
    sender: str,
    attempts: list[Attempt],
    timeline: Timeline,
    bounds: Bounds | None,
    stopped: str,
    timeout_s: float,
) -> Result:
    problems = judge(attempts, timeline.injections, stopped, timeout_s)
    timed = [attempt for attempt in attempts if attempt.timed]
    bounds_s = _bounds_s(bounds, timed, timeline) if bounds else [None] * len(timed)
    steps = list(map(results.step_result, timed, bounds_s))
    result = results.summarise(sender, steps, problems, stopped)
    peaks = (each.agent_peak_bytes for attempt in timed for each in attempt.checked.values())
    result.agent_peak_bytes, result.variant = max(peaks, default=0) or None, sender
    return result


def _start_ranks(
    stack: ExitStack, bed: Testbed, bench: Bench, sender: str, folder: Path, log: IO[bytes]
) -> Launch:
    tuned = {} if sender in baselines.OURS else tuning.environment(folder)

    def launch(command: list[str], hosts: Sequence[str] = bench.hosts) -> Launch:
        started = bed.launch(
            command,
            hosts=hosts,
            per_host=True,
            job=bench.job,
            rejoin=True,
            env=RANK_ENVIRONMENT | tuned,
            stdout=log,
            stderr=log,
        )
        return stack.enter_context(started)

    command, description = [*RANK_PROGRAM, str(folder)], bed.describe()
    family, _, algorithm = sender.partition("-")
    if family == "mpi":
        pids = [pid for _, pid in sorted(launch(["sleep", "infinity"]).pids().items())]
        shaped = description.settings.shaped
        mpirun = baselines.mpirun_command(algorithm, bench.collective, pids, shaped, folder)
        # Its ranks spin while they wait, and must not starve the processes that delay packets.
        return launch(["nice", "-n", "19", *mpirun, *command], bench.hosts[:1])
    if family == "weighted":
        bed.weigh_ecmp(True)
        stack.callback(bed.weigh_ecmp, description.settings.weighted_ecmp)
    return launch(command)


def _bounds_s(
    bounds: Bounds, attempts: Sequence[Attempt], timeline: Timeline
) -> list[float | None]:
    """Worked out after the run, so that no solver competes with a step for the processors."""

    def bound_s(attempt: Attempt) -> float | None:
        end_s = max(each.return_s for each in attempt.timed.values())
        rate = timeline.slowest_rates(attempt.start_s, end_s, attempt.hosts)
        return bounds.of(attempt.hosts, rate * Testbed.efficiency, attempt.step)

    with ThreadPoolExecutor(8 if bounds.changes else 1) as threads:
        return list(threads.map(bound_s, attempts))
