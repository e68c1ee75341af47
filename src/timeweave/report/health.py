"""Sick hosts, moves, and the time that a job has lost, in words."""

from __future__ import annotations

import time

from timeweave.remote.health import JobLosses, Lost, Move, Port, SickHost
from timeweave.remote.rendezvous import name_ranks
from timeweave.report.why import duration

LISTED = 8
NOTABLE_SHARE = 0.02  # of all that was lost
NOW_S = 7.0  # two heartbeats

_CAUSES = {
    "late": "rank {rank} on {where} called last",
    "load": "rank {rank} on {where} called last, with more data to work on than the others",
    "uneven": "calls had uneven counts, with the most data for the host {where}",
    "ports": "the ports of {where} were slow",
    "packets": "the packets of {where} were lost",
    "stalls": "the agent on {where} was paused or starved",
    "links": "links were slow or dead, such as {where}",
    "planning": "first calls waited for their schedules",
    "failure": "steps failed, or the job waited for lost ranks",
    "other": "steps took longer than their counts need, on links that were not known to be slow",
}


def describe_sick(it: SickHost) -> str:
    outlook = f"Replace it: {it.stays}" if it.stays else "A spare is about to take its ranks"
    return f"sick now: {it.host}, in the job {it.job!r}: {it.evidence}. {outlook}"


def describe_move(it: Move) -> str:
    ago = f"{max(time.time() - it.at_s, 0):,.0f} s ago"
    what = f"{name_ranks(it.ranks)} of {it.job} from {it.host}"
    if not it.to:
        return f"ordered {ago}, and not moved: {what}: {it.reason}"
    return f"moved {ago}: {what} to {it.to}: {it.reason}" + "; that did not help" * it.was_futile


def describe_port(it: Port) -> str:
    lost = f"lost {it.lost:,} of {it.sent:,} packets"
    return f"{it.name} {lost}" + f" and got {it.damaged:,} damaged frames" * bool(it.damaged)


def name_loss(it: Lost) -> str:
    return _CAUSES[it.cause].format(rank=it.rank, where=it.where)


def describe_losses(job: JobLosses) -> list[str]:
    """What is still being lost comes first, and of that, what has a known cause."""
    total_s = sum(it.lost_s for it in job.lost)
    notable = [it for it in job.lost if it.lost_s > NOTABLE_SHARE * total_s][:LISTED]
    lines = [
        f"in the last {job.within_s:,.0f} s, the job {job.job!r} lost "
        + (f"{duration(total_s)}:" if notable else "no time")
    ]
    for it in sorted(notable, key=lambda it: (it.ago_s > NOW_S, it.cause == "other")):
        when = "still" if it.ago_s <= NOW_S else f"until {it.ago_s:,.0f} s ago"
        lines.append(f"  {duration(it.lost_s):>9}  {name_loss(it)} ({when})")
    return lines + [describe_move(move) for move in job.moves[-LISTED:]]
