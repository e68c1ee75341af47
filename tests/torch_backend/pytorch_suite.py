"""Runs the `distributed_test` that ships with PyTorch: pytorch_suite.py RESULTS [PATTERN]

Each test runs on three forked ranks, on the hosts h0 to h2 of an unshaped testbed. Those that are
marked for other backends run as well, unless they need a GPU. One that fails is run on Gloo too.
"""

import json
import multiprocessing
import os
import re
import sys
import tempfile
import traceback
import unittest
from collections import deque
from datetime import timedelta
from multiprocessing.connection import wait
from pathlib import Path
from time import monotonic

RANKS = 3
LIMIT_S = 120
SKIPPED = 77

# The module reads these as it is imported. A claim of 8 ranks lifts the skips of subgroup tests.
os.environ.update(BACKEND="gloo", WORLD_SIZE=str(RANKS), TEMP_DIR="", GLOO_SOCKET_IFNAME="lo")
results_path, pattern, *_ = [*sys.argv[1:], ""]
del sys.argv[1:]

import torch  # noqa: E402
import torch._dynamo  # noqa: E402
import torch.distributed as dist  # noqa: E402
from torch.testing._internal.common_distributed import TEST_SKIPS  # noqa: E402
from torch.testing._internal.distributed import distributed_test as suite  # noqa: E402

import timeweave.client.torch.backend.creation  # noqa: E402, F401

suite.PROFILING_SUPPORTED_BACKENDS.append("timeweave")
suite.SEND_RECV_PROFILING_SUPPORTED_BACKENDS.append("timeweave")
SKIP_CODES = {SKIPPED, *(skip.exit_code for skip in TEST_SKIPS.values())}


class Cases(suite.TestDistBackend, suite.DistributedTest._DistTestBase):
    world_size = RANKS


def run_rank(name, backend, rank, folder):
    os.environ.update(TEMP_DIR=str(folder), TIMEWEAVE_HOST=f"h{rank}", RANK=str(rank))
    if re.search("(?<!full)_group(_sum|_max|_min|_product)?$", name):
        os.environ["WORLD_SIZE"] = "8"
    with (folder / f"log{rank}").open("w") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    # These few pick their device by the backend's name, and know only PyTorch's own names.
    suite.BACKEND = "gloo" if "accumulate_gradients" in name else backend
    suite.INIT_METHOD = f"file://{folder}/init_dir/store"
    torch.manual_seed(0)
    case = Cases(name)
    case.rank, case.file_name = rank, str(folder / "store")
    try:
        timeout = timedelta(seconds=suite.CUSTOM_PG_TIMEOUT.get(name, suite.default_pg_timeout))
        dist.init_process_group(backend, case.init_method, timeout, RANKS, rank)
        case._barrier(timeout=LIMIT_S)
        getattr(case, name)()
        case._barrier(timeout=LIMIT_S)
        dist.destroy_process_group()
    except unittest.SkipTest:
        sys.exit(SKIPPED)
    except Exception:
        traceback.print_exc()
        sys.exit(1)


class Run:
    def __init__(self, name, backend, parent):
        self.name, self.backend, self.started_s = name, backend, monotonic()
        self.folder = Path(tempfile.mkdtemp(dir=parent))
        for part in ("barrier", "test_dir", "init_dir"):
            (self.folder / part).mkdir()
        fork = multiprocessing.get_context("fork")
        self.ranks = [
            fork.Process(target=run_rank, args=(name, backend, rank, self.folder))
            for rank in range(RANKS)
        ]
        for rank in self.ranks:
            rank.start()

    def outcome(self):
        """None while it runs."""
        codes = [rank.exitcode for rank in self.ranks]
        if not any(codes) and None in codes and monotonic() < self.started_s + LIMIT_S:
            return None
        for rank in self.ranks:
            rank.kill()
            rank.join()
        if SKIP_CODES & set(codes):
            return "skipped"
        if codes == [0] * RANKS:
            return "passed"
        logs = (path.read_text()[-3000:] for path in sorted(self.folder.glob("log*")))
        return f"failed with {codes}:\n" + "\n".join(logs)


def main():
    torch.set_num_threads(1)
    names = [name for name in dir(Cases) if name.startswith("test_") and re.search(pattern, name)]
    waiting = deque((name, "timeweave") for name in names)
    running, results = [], {"timeweave": {}, "gloo": {}}
    at_once = max(min(len(os.sched_getaffinity(0)) // 2, 8), 3)  # they mostly sleep
    with tempfile.TemporaryDirectory() as folder:
        while waiting or running:
            while waiting and len(running) < at_once:
                running.append(Run(*waiting.popleft(), folder))
            wait([rank.sentinel for run in running for rank in run.ranks if rank.is_alive()], 0.2)
            for run in list(running):
                if outcome := run.outcome():
                    running.remove(run)
                    results[run.backend][run.name] = outcome
                    if run.backend == "timeweave" and outcome.startswith("failed"):
                        waiting.append((run.name, "gloo"))
    Path(results_path).write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    main()
