"""`timeweave launches`."""

from __future__ import annotations

import click

from timeweave.cli.service import Service, on_service, table
from timeweave.model.hostlist import compress
from timeweave.remote.rendezvous import LAUNCHES_PATH, LaunchInfo, name_ranks


@click.command()
@click.option("--job", help="Only this job's.")
@on_service()
def launches(service: Service, job: str | None) -> None:
    """List the latest launch under each name, with its id, its spares and the ranks that it lacks.

    The one that changed last is at the end. Give a replacement its id as TIMEWEAVE_LAUNCH_ID.
    """
    known = service.call("GET", LAUNCHES_PATH, into=list[LaunchInfo])
    chosen = [each for each in known if job in (None, each.job)]
    rows = [
        [
            *(each.launch_id or "-", each.job, each.size, each.generation),
            compress(each.spares) or "-",
            "ended" if each.ended else f"lacks {name_ranks(each.missing)}" * bool(each.missing),
        ]
        for each in chosen
    ]
    headings = ["launch id", "job", "ranks", "generation", "spares", ""]
    service.show(chosen, table(headings, rows) if rows else "no launches")
