"""Real replicas on loopback, the faults that can befall them, and a load that keeps a record."""

import http.client
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.service import free_addresses
from tests import waiting
from timeweave.remote.statedir import StateDir, split_address


class NoAnswer(Exception):
    pass


eventually = partial(waiting.eventually, timeout_s=60.0, despite=NoAnswer)


class Replicas:
    def __init__(self, folder: Path, count: int):
        self.folder, self.all = folder, range(count)
        self.state = StateDir.create(folder / "state", free_addresses(count))
        self.processes: dict[int, subprocess.Popen] = {}

    def data(self, index) -> Path:
        return self.folder / f"data{index}"

    def start(self, *indices, wrapper=()):
        for index in indices:
            node = Path(__file__).with_name("node.py")
            command = [sys.executable, node, self.state.path, str(index), self.data(index)]
            with (self.folder / f"log{index}").open("a") as log:
                self.processes[index] = subprocess.Popen(
                    [*wrapper, *command], stderr=log, start_new_session=True
                )

    def signal(self, number, *indices):
        for index in indices:
            os.killpg(self.processes[index].pid, number)

    def kill(self, *indices):
        self.signal(signal.SIGKILL, *indices)
        for index in indices:
            self.processes.pop(index).wait()

    def close(self):
        """Keeps the logs but not the disks, on each of which etcd has reserved 128 MiB."""
        self.kill(*self.processes)
        for index in self.all:
            for disk in (self.data(index), self.folder / f"old{index}"):
                shutil.rmtree(disk, ignore_errors=True)

    def back_up(self, index):
        """Copy a running replica's disk, as a snapshot of its volume would."""
        self.signal(signal.SIGSTOP, index)
        os.waitpid(self.processes[index].pid, os.WUNTRACED)
        backup = self.folder / f"old{index}"
        shutil.rmtree(backup, ignore_errors=True)
        subprocess.run(["cp", "-a", self.data(index), backup], check=False)
        self.signal(signal.SIGCONT, index)

    def swap_disk(self, index, disk):
        if disk != "kept":
            shutil.rmtree(self.data(index))
        if disk == "old":
            subprocess.run(["cp", "-a", self.folder / f"old{index}", self.data(index)], check=True)

    def call(self, index, *call, timeout_s=15.0):
        host, port = split_address(self.state.controllers[index])
        connection = http.client.HTTPConnection(host, port, timeout=timeout_s)
        try:
            connection.request("POST", "/", msgspec.msgpack.encode(call))
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise NoAnswer(str(error)) from error
        finally:
            connection.close()
        if response.status == 503:
            raise NoAnswer(body.decode())
        assert response.status == 200, body
        return msgspec.msgpack.decode(body)

    def wait_ready(self, *indices) -> int:
        """Returns the leader, once they all name the same one of themselves."""
        indices = indices or self.all
        statuses = []

        def agreed():
            statuses[:] = [self.call(index, "status") for index in indices]
            leaders = {status["leader"] for status in statuses}
            return all(s["ready"] for s in statuses) and len(leaders) == 1 and leaders <= {*indices}

        try:
            eventually(agreed)
        except AssertionError:
            raise AssertionError(f"not ready: {statuses}") from None
        return statuses[0]["leader"]

    def publish(self, index, key, data):
        eventually(lambda: self.call(index, "publish", key, data))

    def fetch(self, index, key):
        return eventually(lambda: self.call(index, "fetch", key))


class Load:
    """Clients that publish files, and append to one list by compare-and-swap, through any replica.

    The store is linearizable only if every list that anyone saw is a prefix of the last one, and
    no shorter than any list that had been seen or acknowledged before the read began.
    """

    def __init__(self, replicas: Replicas, clients=4):
        self._replicas = replicas
        self.published: dict[str, bytes] = {}
        self._seen: list[tuple[float, float, bytes]] = []  # began, ended, the list
        self._refused: list[bytes] = []
        self._errors: list[BaseException] = []
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._run, args=(n,)) for n in range(clients)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, failure, *_):
        self._stop.set()
        for thread in self._threads:
            thread.join()
        if failure is None:
            self._check()

    def wait_for_progress(self):
        target = len(self.published) + 5
        eventually(lambda: len(self.published) >= target)

    def _run(self, seed):
        rng = random.Random(seed)
        while not self._stop.wait(0.02):
            try:
                self._round(rng)
            except NoAnswer:
                pass
            except BaseException as error:
                self._errors.append(error)

    def _round(self, rng):
        def call(*call):
            return self._replicas.call(rng.choice(self._replicas.all), *call, timeout_s=1.5)

        began_s = time.monotonic()
        entry = call("get", "list") or {"value": b"", "revision": 0}
        self._seen.append((began_s, time.monotonic(), entry["value"]))
        item = rng.randbytes(6)
        began_s = time.monotonic()
        if call("commit", {"list": entry["value"] + item}, {"list": entry["revision"]}):
            self._seen.append((began_s, time.monotonic(), entry["value"] + item))
        else:
            self._refused.append(item)
        key, data = f"job/{item.hex()}", rng.randbytes(rng.randrange(1, 100_000))
        if call("publish", key, data):
            self.published[key] = data

    def _check(self):
        assert not self._errors
        replicas = self._replicas
        running = list(replicas.processes)
        replicas.wait_ready(*running)
        last = eventually(lambda: replicas.call(running[0], "get", "list"))["value"]
        assert all(last.startswith(value) for _, _, value in self._seen)
        assert not {last[at : at + 6] for at in range(0, len(last), 6)} & set(self._refused)
        moments = [(began_s, False, len(value)) for began_s, _, value in self._seen]
        moments += [(ended_s, True, len(value)) for _, ended_s, value in self._seen]
        known = 0
        for _, is_end, length in sorted(moments):
            assert is_end or length >= known, "a stale read"
            known = max(known, length) if is_end else known

        assert self.published
        for index in running:
            listed = eventually(lambda index=index: replicas.call(index, "scan", "job/"))
            names = {entry["key"]: entry["value"].decode() for entry in listed}
            assert self.published.keys() <= names.keys()
            for key, data in self.published.items():  # on every disk, and not merely within reach
                path = replicas.data(index) / "blobs" / names[key]
                eventually(path.exists)
                assert path.read_bytes() == data
