"""How long a testbed takes to start, launch ranks, inject faults and stop.

python -m benchmarks.testbed_up --racks 16 --controllers 3
"""

import re
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from benchmarks.clusters import leaf_spine
from timeweave.model.faults import Fault
from timeweave.testbed import api


@contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what:<28}{(time.monotonic() - start) * 1e3:9.0f} ms")


@click.command(help=__doc__)
@click.option("--racks", default=16, help="Of 16 hosts each.")
@click.option("--controllers", default=1)
def main(racks: int, controllers: int) -> None:
    topology = leaf_spine(racks)
    link, host = topology.links[-1], topology.hosts[-1].name
    faults = [
        Fault("degrade-link", tail=link.tail, head=link.head, factor=0.25),
        Fault("cut-link", tail=link.tail, head=link.head),
        Fault("pause-host", host=host),
        Fault("kill-host", host=host),
        Fault("partition", hosts=(host,)),
    ]
    with tempfile.TemporaryDirectory() as folder:
        with timed(f"up, {len(topology.hosts)} hosts"):
            bed = api.up(topology, folder, controllers=controllers, slowdown=1000)
        with bed:
            memory = Path(f"/proc/{bed.describe().pids[host]}/smaps_rollup").read_text()
            print("an idle agent:", *re.findall(r"^[RP]ss: +\d+ kB", memory, re.MULTILINE))
            with timed("launch, a process a rank"):
                bed.launch(["true"]).wait()
            for fault in faults:
                with timed(fault.kind):
                    bed.fault(fault)
                bed.heal()
            with timed("down"):
                bed.down()


if __name__ == "__main__":
    main()
