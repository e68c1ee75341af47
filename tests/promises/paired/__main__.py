"""Strike a sharded job with single and paired faults, and check that it keeps every bit.

\b
python -m tests.promises.paired run out/paired --faults 300 --beds 4
python -m tests.promises.paired check out/paired

Each testbed has its own job, with two spares and three controllers, and takes its share of the
faults. Every second one has two ranks on each host. Controllers fail as well, and are not counted.
With --upkeep, an operator also moves ranks, adds spares, restarts every node and restores backups.
"""

from __future__ import annotations

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from tests.promises.paired import faults as plain
from tests.promises.paired import upkeep as operated
from tests.promises.paired.check import longest_stop_s, violations
from tests.promises.paired.job import Log


def report(folder: Path) -> bool:
    """Prints what one testbed's record shows, and returns whether it is right."""
    events = Log(folder).read()
    found, counts = list(violations(events)), Counter(event["what"] for event in events)
    steps = max((event.get("step", 0) for event in events), default=0)
    click.echo(
        f"{folder}: {len(found)} violations after {counts['fault']} faults of hosts and "
        f"{counts['outage']} of controllers. {steps} steps, {counts['loaded']} shards from "
        f"checkpoints, {counts['refused']} launches again, and at most "
        f"{longest_stop_s(events):.0f} s between two steps"
    )
    kinds = Counter(it["kind"] for it in events if it["what"] in ("fault", "outage", "chore"))
    click.echo("\n".join(f"  {line}" for line in [dict(sorted(kinds.items())), *found[:5]]))
    return not found


@click.command(help=__doc__)
@click.argument("action", type=click.Choice(["run", "check"]))
@click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
@click.option("--faults", type=click.IntRange(0), default=300, help="At least so many, in all.")
@click.option("--beds", type=click.IntRange(1), default=1, help="At once. Allow a core for each.")
@click.option("--seed", default=1)
@click.option("--silence-s", default=2.0, help="The job's limit on silence.")
@click.option("--upkeep", is_flag=True, help="Single faults, among an operator's chores.")
def main(
    action: str, folder: Path, faults: int, beds: int, seed: int, silence_s: float, upkeep: bool
) -> None:
    record = operated.record if upkeep else plain.record

    def record_one(bed: int) -> None:
        (own := folder.absolute() / f"bed{bed}").mkdir(parents=True)
        record(own, -(-faults // beds), f"{seed} {bed}", silence_s, ranks_per_host=1 + bed % 2)

    if action == "run":
        with ThreadPoolExecutor(beds) as threads:
            list(threads.map(record_one, range(beds)))
    results = [report(each) for each in sorted(folder.glob("bed*"))]
    if not results:
        raise click.UsageError(f"{folder} holds no record")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
