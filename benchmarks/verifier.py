"""How long verifying, writing and reading a schedule take, and how large its file is.

    python -m benchmarks.verifier [NAME[:CHUNKS]...]

NAME is a workload of benchmarks/clusters.py. `shuffled` verifies the same sends in random order,
which is the verifier's worst case.
"""

from __future__ import annotations

import sys
import time
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from benchmarks import clusters
from timeweave.model.schedule_file import INTEGER_COLUMNS, decode_schedule, encode_schedule
from timeweave.plan.api import plan
from timeweave.plan.options import Options
from timeweave.verify import verify

CASES = ["larchmont-worn", "torus", "larchmont-worn-gather:64", "larchmont-worn-reduce:64"]


def worst_of_three(function: Callable, argument: object) -> str:
    seconds = []
    for _ in range(3):
        began = time.perf_counter()
        function(argument)
        seconds.append(time.perf_counter() - began)
    return f"{max(seconds):.3f}"


def measure(case: str) -> str:
    name, _, chunks = case.partition(":")
    schedule, verdict = plan(clusters.build(name), Options(chunks=int(chunks) if chunks else None))
    data = encode_schedule(schedule)
    order = np.random.default_rng().permutation(verdict.sends)
    sends = {c: getattr(schedule, c)[order] for c in INTEGER_COLUMNS if c.startswith("send_")}
    shuffled = replace(schedule, **sends)
    assert verify(decode_schedule(data)) == verify(shuffled) == verdict
    cells = [
        f"{verdict.sends:,}",
        worst_of_three(verify, schedule),
        worst_of_three(verify, shuffled),
        worst_of_three(encode_schedule, schedule),
        worst_of_three(decode_schedule, data),
        f"{len(data) / 1e6:.2f}",
    ]
    return f"| {case} | {' | '.join(cells)} |"


if __name__ == "__main__":
    print("| workload | sends | verify, s | shuffled, s | write, s | read, s | file, MB |")
    print("|---" * 7 + "|")
    for case in sys.argv[1:] or CASES:
        print(measure(case), flush=True)
