"""`timeweave why` and `timeweave trace`."""

from __future__ import annotations

import re
from pathlib import Path
from urllib.parse import urlencode

import click
import msgspec

from timeweave.cli.options import FILE
from timeweave.cli.service import Service, on_service
from timeweave.errors import InputError
from timeweave.model.documents import write_atomically
from timeweave.remote.health import JobLosses
from timeweave.remote.rendezvous import name_ranks
from timeweave.remote.telemetry import Trace, Wait, Why
from timeweave.report.health import describe_losses, describe_sick, name_loss
from timeweave.report.trace import chrome_trace
from timeweave.report.why import NAMED, causes, describe, describe_wait

job_option = click.option(
    "--job", default="", help="As given to `launch`.  [default: the last to step]"
)

UNITS_S = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}


def _seconds(text: str) -> float:
    found = re.fullmatch(r"([0-9]{1,4}(?:\.[0-9]+)?|[0-9]{1,8}(?=s?$))([smhd]?)", text)
    if not found or float(found[1]) < 0.001:
        raise InputError(f"--since is {text!r}, not a time such as 90s, 10m or 2h")
    return float(found[1]) * UNITS_S[found[2]]


@click.command()
@job_option
@click.option("--step", type=click.IntRange(0), help="A receipt's.  [default: the slowest lately]")
@click.option("--since", default="10m", show_default=True, help="Such as 90s, 10m or 2h.")
@on_service()
def why(service: Service, job: str, step: int | None, since: str) -> None:
    """Say what is wrong with a job now, what it has lost time to, and why a step was slow."""
    asked = {"job": job, "step": "" if step is None else step, "since_s": f"{_seconds(since):.3f}"}
    query = urlencode(asked)
    answer = service.call("GET", f"/v1/why?{query}")
    waits = msgspec.convert(answer.get("waits", []), list[Wait])
    lines = [describe_wait(wait) for wait in waits[:NAMED]]
    if "job" in answer:
        losses = msgspec.convert(answer["job"], JobLosses)
        for entry, lost in zip(answer["job"]["lost"], losses.lost, strict=True):
            entry["words"] = name_loss(lost)
        if losses.missing and not any(wait.step < 0 for wait in waits):
            lines.append(
                f"missing now: the job {losses.job!r} goes on without {name_ranks(losses.missing)}"
            )
        lines += map(describe_sick, losses.sick[:NAMED])
        lines += describe_losses(losses) if step is None else ()
    if "step" in answer:
        found = msgspec.convert(answer, Why)
        answer["causes"] = [{"cost_s": it.cost_s, "cause": str(it)} for it in causes(found)]
        lines.append(describe(found))
    service.show(answer, "\n".join(lines))


@click.command()
@job_option
@click.option("-o", "--output", type=FILE, default="trace.json", show_default=True)
@on_service()
def trace(service: Service, job: str, output: Path) -> None:
    """Write a job's latest step, over all of its hosts, for ui.perfetto.dev."""
    found: Trace = service.call("GET", f"/v1/trace?{urlencode({'job': job})}", into=Trace)
    write_atomically(output, msgspec.json.encode(chrome_trace(found)))
    hosts, missing = list(found.hosts), found.missing
    lacking = f"; missing: {', '.join(missing)}" if missing else ""
    what = ", of ".join(filter(None, [found.hosts[hosts[0]].call, found.members]))
    service.show(
        {"job": found.job, "step": found.step, "hosts": hosts, "missing": missing},
        f"{output}: step {found.step} of the job {found.job!r} on {len(hosts)} hosts: "
        f"{what}{lacking}",
    )
