"""Time the controllers' store on loopback: python -m benchmarks.replication [COMMITS]

Each figure includes one HTTP request to the replica. The default number of commits takes etcd past
a snapshot, so that a rejoin has to transfer one.
"""

from __future__ import annotations

import os
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from tests.storage.replicas import Replicas

FAULT_ROUNDS = 5


def measure(replicas: Replicas, commits: int) -> dict[str, list[float]]:
    times_s: dict[str, list[float]] = defaultdict(list)

    @contextmanager
    def timed(name: str) -> Iterator[None]:
        start_s = time.monotonic()
        yield
        times_s[name].append(time.monotonic() - start_s)

    with timed("first start"):
        replicas.start(*replicas.all)
        leader = replicas.wait_ready()
    for number in range(commits):
        key, value = f"key/{number % 1000}", os.urandom(1000)
        with timed("commit 1 kB"):
            assert replicas.call(leader, "commit", {key: value})
        if number % 10 == 0:
            with timed("read"):
                assert replicas.call(leader, "get", key)["value"] == value
    for number in range(10):
        data = os.urandom(5_000_000)
        with timed("publish 5 MB"):
            replicas.publish(leader, f"job/{number}", data)

    for _ in range(FAULT_ROUNDS * (len(replicas.all) > 1)):
        leader = replicas.wait_ready()
        with timed("leader frozen, to a commit"):
            replicas.signal(signal.SIGSTOP, leader)
            successor = replicas.wait_ready(*set(replicas.all) - {leader})
            assert replicas.call(successor, "commit", {"failover": b""})
        replicas.kill(leader)
        replicas.swap_disk(leader, "empty")
        with timed("empty disk, to ready"):
            replicas.start(leader)
            replicas.wait_ready()
        replicas.kill(*replicas.all)
        with timed("all killed, to all ready"):
            replicas.start(*replicas.all)
            replicas.wait_ready()
        assert replicas.fetch(leader, "job/9") == data
        assert replicas.call(leader, "get", key)["value"] == value
    return times_s


def main() -> None:
    commits = int(sys.argv[1]) if sys.argv[1:] else 7500
    print(f"{'controllers':12}{'':28}{'median ms':>10}{'worst ms':>10}")
    for count in (1, 3, 5):
        with (
            tempfile.TemporaryDirectory() as folder,
            closing(Replicas(Path(folder), count)) as replicas,
        ):
            for name, times_s in measure(replicas, commits).items():
                median_ms, worst_ms = 1e3 * statistics.median(times_s), 1e3 * max(times_s)
                print(f"{count:<12}{name:28}{median_ms:10.1f}{worst_ms:10.1f}", flush=True)


if __name__ == "__main__":
    main()
