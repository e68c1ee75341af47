"""A benchmark's results for people and for programs."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import numpy as np

from timeweave.bench.conductor import Attempt
from timeweave.bench.results import Result
from timeweave.model.units import format_size
from timeweave.model.workload import Workload

HEADINGS = (
    ("sender", "size", "count", "type", "redop", "time", "algbw", "busbw", "#wrong"),
    ("p50", "p99", "worst", "bound", "ratio", "p99", "summed", "steps", "failed", "repeated"),
)
UNITS = (
    ("", "(B)", "(elements)", "", "", "(us)", "(GB/s)", "(GB/s)", ""),
    ("(ms)", "(ms)", "(ms)", "(ms)", "(p50)", "(ratio)", "(ratio)", "", "", ""),
)


def nccl_columns(workload: Workload, result: Result) -> dict[str, Any]:
    """As nccl-tests defines them, from the mean time. A matrix's size is its mean row."""
    ranks = sum(workload.ranks)
    size = workload.size if workload.matrix is None else int(workload.matrix.sum()) // ranks
    assert size is not None
    dtype = np.dtype(result.dtype)
    algbw = size / result.time_s.mean / 1e9 if result.time_s else None
    return {
        "size": size,
        "count": size // (1 if result.all_reduce else ranks) // dtype.itemsize,
        "type": dtype.name,
        "redop": "sum" if workload.collective == "reduce-scatter" else "none",
        "time_us": result.time_s and result.time_s.mean * 1e6,
        "algbw_gb_per_s": algbw,
        "busbw_gb_per_s": algbw and algbw * (1 + result.all_reduce) * (ranks - 1) / ranks,
    }


def to_json(workload: Workload, result: Result) -> dict[str, Any]:
    fields = msgspec.to_builtins(result)
    steps = fields.pop("steps")
    return fields | nccl_columns(workload, result) | {"steps": steps}


def _number(value: float | None, form: str, scale: float = 1) -> str:
    return "-" if value is None else format(value * scale, form)


def align(rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]).rstrip()
        for row in rows
    )


def tables(workload: Workload, results: Sequence[Result]) -> str:
    return sweep_tables([(workload, result) for result in results])


def sweep_tables(runs: Sequence[tuple[Workload, Result]]) -> str:
    """nccl-tests' columns, and then the spread of the steps against the bound, row for row."""
    first: list[Sequence[str]] = [HEADINGS[0], UNITS[0]]
    for workload, result in runs:
        *plain, time_us, algbw, busbw = nccl_columns(workload, result).values()
        speeds = _number(time_us, ".0f"), _number(algbw, ".3g"), _number(busbw, ".3g")
        first.append((result.sender, *map(str, plain), *speeds, str(result.wrong_bytes)))
    second = _spread_rows([result for _, result in runs])
    if len({row[1] for row in first[2:]}) > 1:
        second = [(*own[:2], *row[1:]) for own, row in zip(first, second, strict=True)]
    return f"{align(first)}\n\n{align(second)}"


def spread_table(results: Sequence[Result]) -> str:
    return align(_spread_rows(results))


def _spread_rows(results: Sequence[Result]) -> list[Sequence[str]]:
    rows: list[Sequence[str]] = [("sender", *HEADINGS[1]), ("", *UNITS[1])]
    for result in results:
        time_s, ratio = result.time_s, result.ratio
        times_s = (time_s.p50, time_s.p99, time_s.worst) if time_s else (None, None, None)
        ratios = (ratio.p50, ratio.p99) if ratio else (None, None)
        rows.append(
            (
                result.sender,
                *(_number(value, ".2f", 1e3) for value in (*times_s, result.bound_s)),
                *(_number(value, ".3f") for value in (*ratios, result.summed_ratio)),
                *map(str, (result.completed_steps, result.failed_steps, result.repeated_steps)),
            )
        )
    return rows


def costs(result: Result) -> str:
    parts = ("ranks", "agents", "testbed", "machine")
    used = ", ".join(f"{part} {result.mean(f'{part}_cpu_s'):.3g}" for part in parts)
    lost = f"{result.mean('retransmissions'):.0f} segments resent, {result.mean('drops'):.0f} drops"
    return f"a step: {lost}; core-s: {used}"


def notes(results: Sequence[Result]) -> list[str]:
    lines = []
    for result in results:
        warm_ups = sum(step.warm_up for step in result.steps)
        line = f"{result.sender}: checked {format_size(result.checked_bytes)}"
        line += f", {result.wrong_bytes} bytes wrong; {warm_ups} warm-up step(s) not in the table"
        if fallbacks := sum(step.fallback and not step.warm_up for step in result.steps):
            line += f"; {fallbacks} step(s) ran on a FALLBACK schedule"
        if result.agent_peak_bytes:
            line += f"; largest agent {format_size(result.agent_peak_bytes)} beyond its buffers"
        lines.append(line)
        if (wire := result.wire_ratio) and (share := result.mean("packed_share")) < 1:
            lines.append(
                f"{result.sender}: frames were packed to {share:.1%}; the ratio to the bound for "
                f"those bytes is {wire.p50:.3f} (p50), {wire.p99:.3f} (p99)"
            )
        if result.mean("machine_cpu_s"):
            lines.append(f"{result.sender}: {costs(result)}")
        if result.stopped and result.stopped not in result.problems:
            lines.append(f"{result.sender}: stopped early: {result.stopped}")
        lines += [f"{result.sender}: PROBLEM: {problem}" for problem in result.problems]
    return lines


def sweep_notes(runs: Sequence[tuple[Workload, Result]]) -> list[str]:
    """Only what a reader of the tables must not miss."""
    lines = [f"checked {format_size(sum(result.checked_bytes for _, result in runs))}"]
    for workload, result in runs:
        name = f"{result.sender} at {nccl_columns(workload, result)['size']} B"
        if any(step.fallback and not step.warm_up for step in result.steps):
            lines.append(f"{name}: steps ran on a FALLBACK schedule")
        if result.stopped and result.stopped not in result.problems:
            lines.append(f"{name}: stopped early: {result.stopped}")
        lines += [f"{name}: PROBLEM: {problem}" for problem in result.problems]
    return lines


def progress_line(sender: str, attempt: Attempt) -> str:
    name = "warm-up" if attempt.step < 0 else f"step {attempt.step}"
    if not attempt.timed:
        return f"{sender} {name}: no rank returned"
    wrong = sum(each.wrong_bytes for each in attempt.checked.values())
    verdict = f"{wrong} BYTES WRONG" if wrong else "exact" if attempt.counts else "FAILED"
    return f"{sender} {name}: {attempt.time_s * 1e3:.1f} ms, {verdict} {attempt.error}".rstrip()


def reporter(sender: str, say: Callable[[str], None]) -> Callable[[Attempt], None]:
    return lambda attempt: say(progress_line(sender, attempt))
