"""An operator who reshapes and rolls back jobs throughout a run, and reads the schedules back."""

from __future__ import annotations

import queue
import random
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from tests.promises import record
from tests.promises.workload import BLOCK_BYTES, BRIEF_BLOCK_BYTES
from timeweave.errors import InvalidSchedule, TimeweaveError, Unavailable
from timeweave.model.schedule import Schedule
from timeweave.model.schedule_file import decode_schedule, version_of
from timeweave.model.topology import Host
from timeweave.model.workload import Workload
from timeweave.protocol.agree.limits import SHORT_BYTES
from timeweave.protocol.calls import plan_size
from timeweave.protocol.slices import is_tree
from timeweave.remote.admin import JobInfo, JobRequest, Rollback, VersionInfo
from timeweave.remote.connection import Controllers
from timeweave.remote.statedir import StateDir
from timeweave.verify import verify

COLLECTIVES = ("all-to-all", "all-gather", "reduce-scatter")


class Publisher(threading.Thread):
    """The jobs are running ones, and the sizes are near their calls', so their versions change."""

    def __init__(
        self, state: Path, folder: Path, jobs: dict[str, list[Host]], seed: int, burst: int
    ) -> None:
        super().__init__(daemon=True)
        self.versions_seen: queue.SimpleQueue[str] = queue.SimpleQueue()
        self._controllers = Controllers(StateDir(state), outside=True)
        self._write = record.Writer(folder, "publisher")
        self._jobs, self._random, self._burst_size = jobs, random.Random(seed), burst
        self._acknowledged: dict[str, list[record.Asked]] = {job: [] for job in jobs}
        self._queued: set[str] = set()
        self._stopping = threading.Event()
        self._ran_to_end = False

    def run(self) -> None:
        rest_s = max(len(hosts) for hosts in self._jobs.values()) / 16
        while not self._stopping.wait(self._random.uniform(0, 2 * rest_s)):
            job = self._random.choice(list(self._jobs))
            self._read(job)
            self._change(job)
            if self._acknowledged[job]:
                self._fetch(self._random.choice(self._acknowledged[job]).version)
            for _ in range(self.versions_seen.qsize()):  # soon, as unused ones are collected
                version = self.versions_seen.get()
                if not is_tree(version) and self._fetch(version).state == "unavailable":
                    self.versions_seen.put(version)
                    break
            if self._random.random() < 0.1:
                self._burst(job)
        self._ran_to_end = True

    def finish(self) -> None:
        self._stopping.set()
        self.join()
        if not self._ran_to_end:
            raise RuntimeError("the publisher crashed, so the record lacks its later requests")
        for job, answers in self._acknowledged.items():
            self._read(job)
            for version in {answer.version for answer in answers}:
                self._fetch(version, final=True)
        while not self.versions_seen.empty():
            if not is_tree(version := self.versions_seen.get()):
                self._fetch(version, final=True)
        deadline = time.time() + record.REQUEST_LIMIT_S
        for job in self._queued:
            self._write(record.Answered(job, self._answer(job, deadline)))
        listed = self._call("GET", "/v1/schedules", into=list[VersionInfo])
        self._write(record.Labelled({info.version: info.fallback for info in listed}))

    def _request(self, hosts: list[Host], **more) -> JobRequest:
        names, ranks = zip(*((host.name, host.ranks) for host in hosts), strict=True)
        block = self._random.choice([BLOCK_BYTES, BLOCK_BYTES, BRIEF_BLOCK_BYTES])
        size = sum(ranks) * self._random.randrange(block, 3 * block // 2, 8)
        return JobRequest(self._random.choice(COLLECTIVES), names, ranks, size, **more)

    def _burst(self, beside: str) -> None:
        """Idle jobs with next to no share crowd the planners, and nobody waits for their plans."""
        for number in range(self._burst_size):
            hosts = self._random.sample(self._jobs[beside], min(4, len(self._jobs[beside])))
            job, request = f"idle{number}", self._request(hosts, weight=0.001, wait=False)
            try:
                self._call("PUT", f"/v1/jobs/{job}", request, into=JobInfo)
            except TimeweaveError:
                self._write(record.Queued(job, request.size, False))
                return
            self._queued.add(job)
            self._write(record.Queued(job, request.size, True))

    def _answer(self, job: str, deadline: float) -> int | None:
        while True:
            with suppress(TimeweaveError):
                info = self._call("GET", f"/v1/jobs/{job}", into=JobInfo)
                if info.version and not info.pending:
                    return self._fetch(info.version, final=True).size
            if time.time() > deadline:
                return None
            time.sleep(0.2)

    def _call(self, method: str, path: str, body: object = None, *, into: type):
        limit_s = record.REQUEST_LIMIT_S
        return self._controllers.call(method, path, body, into=into, timeout_s=limit_s)

    def _change(self, job: str) -> None:
        if self._acknowledged[job] and self._random.random() < 0.3:
            earlier = self._random.choice(self._acknowledged[job])
            size = earlier.size
            request = "POST", "/v1/schedules/rollback", Rollback(earlier.version, job)
        else:
            body = self._request(self._jobs[job])
            size, request = body.size, ("PUT", f"/v1/jobs/{job}", body)
        try:
            asked = record.Asked(job, size, self._call(*request, into=JobInfo).version)
            self._acknowledged[job].append(asked)
        except TimeweaveError as error:
            asked = record.Asked(job, size, "", str(error), not isinstance(error, Unavailable))
        self._write(asked)

    def _read(self, job: str) -> None:
        if not self._acknowledged[job]:
            return
        with suppress(Unavailable):
            try:
                version = self._call("GET", f"/v1/jobs/{job}", into=JobInfo).version
            except Unavailable:
                raise
            except TimeweaveError:
                version = ""
            fetched = self._fetch(version) if version else None
            if fetched is None or fetched.state != "unavailable":
                self._write(record.Read(job, fetched and fetched.size))

    def _fetch(self, version: str, final: bool = False) -> record.Fetched:
        fetched = record.Fetched(version, "damaged", final=final)
        try:
            data = self._call("GET", f"/v1/schedules/{version}", into=bytes)
            if version_of(data) == version:
                schedule = decode_schedule(data)
                verify(schedule)
                fetched.state, fetched.size = "verified", schedule.workload.size
                fetched.short_bytes = _short_bytes(schedule.workload)
                fetched.gateways = _gateways(schedule)
                workload = schedule.workload
                fetched.ranks = sum(workload.ranks) * (workload.collective == "all-to-all")
        except Unavailable:
            fetched.state = "unavailable"
        except InvalidSchedule:
            fetched.state = "invalid"
        except TimeweaveError:
            fetched.state = "missing"
        self._write(fetched)
        return fetched


def _short_bytes(workload: Workload) -> float:
    """At least half of a call's buffer crosses its host's ports, each with 256 KiB or 1 ms."""
    ranks = sum(workload.ranks)
    direct_size = plan_size(SHORT_BYTES * len(workload.hosts) // ranks, ranks)
    if (workload.collective, workload.varying, workload.size) != ("all-to-all", True, direct_size):
        return 0
    topology = workload.topology
    by_host = np.bincount(topology.tail, np.maximum(256 << 10, topology.rate / 1000))
    return 2 * float(by_host[list(workload.hosts)].max())


def _gateways(schedule: Schedule) -> int:
    """The hosts without ranks from which more sends leave than arrive, or fewer."""
    topology, links, cuts = schedule.workload.topology, schedule.route_links, schedule.route_offsets
    starts, ends = topology.tail[links[cuts[:-1]]], topology.head[links[cuts[1:] - 1]]
    left, came = (
        np.bincount(nodes[schedule.send_route], minlength=len(topology.hosts))
        for nodes in (starts, ends)
    )
    return sum(
        not host.ranks and bool(more)
        for host, more in zip(topology.hosts, left - came, strict=True)
    )
