"""For a benchmark that starts itself as the ranks of a job. It has a hidden option `--as-rank`."""

from __future__ import annotations

import contextlib
import json
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import numpy as np

import timeweave
from timeweave.bench.judge import AMPLE_S
from timeweave.model.topology import Topology
from timeweave.testbed import api

LONGEST_S = 3600


def launch(module: str, topology: Topology, slowdown: float = 1, shaped: bool = True) -> Any:
    """What the ranks `report`. They get this process's arguments."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        command = [sys.executable, "-m", module, *sys.argv[1:], f"--as-rank={path}"]
        with api.up(topology, Path(folder, "state"), slowdown=slowdown, shaped=shaped) as bed:
            env = {"OMP_NUM_THREADS": "1", "TIMEWEAVE_TIMEOUT_S": str(AMPLE_S)}
            if any(bed.launch(command, env=env).wait(LONGEST_S).values()):
                raise click.ClickException("a rank failed")
        return json.loads(path.read_text())


@contextlib.contextmanager
def joined(uses_torch: bool) -> Iterator[timeweave.Group]:
    """A plain group, beside PyTorch's default one if that is wanted."""
    if uses_torch:
        import torch.distributed as dist

        dist.init_process_group("timeweave")
    with timeweave.connect() as group:
        yield group
    if uses_torch:
        dist.destroy_process_group()


def longest(group: timeweave.Group, seconds: list[float]) -> np.ndarray:
    group.all_reduce(all_ranks := np.array(seconds), all_ranks, "max")
    return all_ranks


def report(group: timeweave.Group, path: str, results: Any) -> None:
    if not group.rank:
        Path(path).write_text(json.dumps(results))
