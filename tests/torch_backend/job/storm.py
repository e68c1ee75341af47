"""Strikes a Job with pairs of faults, and compares every step's bits with a run that has no Job.

    python -m tests.torch_backend.job.storm OUT --storms 20 --seed 1

Four hosts train and two are spares. The second fault of each pair falls in the recovery from the
first. OUT gets each storm's log, with its faults. It exits with 1 unless all gave the same bits.
"""

import argparse
import random
import sys
import time
from pathlib import Path

from tests.torch_backend.job.launches import HERE, HOSTS, TOPOLOGY, Output
from timeweave.model.faults import Fault
from timeweave.testbed import api

RANKS, STEPS_APART, CALM_S, LIMIT_S = 4, 50, 5.0, 400.0


def start(bed, log, steps, checkpoints, spares):
    command = [sys.executable, str(HERE / "storm_rank.py"), str(steps), str(checkpoints)]
    options = {"spares": spares, "rejoin": True, "env": {"TIMEWEAVE_SILENCE_S": "2"}}
    hosts = list(HOSTS[: RANKS + spares])
    return bed.launch(command, hosts=hosts, stdout=log, stderr=log, **options)


def undisturbed(bed, folder, steps):
    with (folder / "plain.log").open("a") as log, start(bed, log, steps, "plain", 0) as launch:
        assert set(launch.wait(LIMIT_S).values()) == {0}
    return Output((folder / "plain.log").read_text())


def pairs_of_faults(luck):
    """Each is a fault, a delay in seconds, and another fault."""
    while True:
        first = Fault("kill-host", host=luck.choice(HOSTS), duration_s=1)
        host, for_s = luck.choice(HOSTS), luck.uniform(0.5, 4)
        second = luck.choice(
            [
                *[Fault("pause-host", host=host, duration_s=for_s)] * 2,
                Fault("kill-host", host=host, duration_s=for_s),
            ]
        )
        yield first, luck.uniform(0.2, 0.9), second


def storm(bed, folder, steps, seed):
    """Returns the job's output, and its exit codes unless it did not end."""
    (checkpoints := folder / f"checkpoints-{seed}").mkdir()
    path, due_s = folder / f"storm-{seed}.log", time.monotonic() + LIMIT_S
    with path.open("a", buffering=1) as log, start(bed, log, steps, checkpoints, 2) as launch:
        pairs = pairs_of_faults(random.Random(seed))
        for step in range(2 + seed % 8, steps - STEPS_APART, STEPS_APART):
            while f"step {step} 3" not in path.read_text() and launch.pids():
                if time.monotonic() > due_s:
                    break
                time.sleep(0.01)
            first, delay_s, second = next(pairs)
            for fault, wait_s in (first, delay_s), (second, CALM_S):
                log.write(f"fault {fault}\n")
                bed.faults([fault])
                time.sleep(wait_s)
        try:
            codes = launch.wait(max(due_s - time.monotonic(), 1))
        except TimeoutError:
            launch.kill()
            codes = None
    return Output(path.read_text()), codes


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("out", type=Path)
    for name, default in {"storms": 1, "seed": 1, "pairs": 8}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options, are_same = parser.parse_args(), True
    folder, steps = options.out.resolve(), (options.pairs + 1) * STEPS_APART
    folder.mkdir(parents=True)
    with api.up(TOPOLOGY, folder / "state", shaped=False, workers=1) as bed:
        expected = undisturbed(bed, folder, steps).steps
        for seed in range(options.seed, options.seed + options.storms):
            output, codes = storm(bed, folder, steps, seed)
            wrong, missing = output.steps - expected, expected - output.steps
            are_same &= not (wrong or missing) and codes is not None
            counts = {it: len(output.lines(it)) for it in ("fault", "worker", "restored")}
            print(f"storm {seed}: {len(wrong)} wrong, {len(missing)} missing, {counts}, {codes}")
            sys.stdout.flush()
    sys.exit(not are_same)


if __name__ == "__main__":
    main()
