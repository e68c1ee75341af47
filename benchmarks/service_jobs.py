"""Time the service on one large job: its start, and its new slices after faults.

    python -m benchmarks.fabrics out/fabrics pods-training
    python -m benchmarks.service_jobs groups out/fabrics/pods-training [--submit] [--over-s 3]
    python -m benchmarks.service_jobs wide out/fabrics/pods-training [--hosts 1024] [--every 4]

The controllers are real. Threads stand in for the groups' roots, and each fetches one host's slice
of every version that it is given. With `--all-slices` they fetch those of all its hosts.
Without `groups --agents` no host has an agent, so none relays as a guest of another's group.
"""

from __future__ import annotations

import dataclasses
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import click
import numpy as np

from benchmarks.scripted_agents import scripted_agents
from benchmarks.service import LocalService, Root, Service
from timeweave.control.state.demands import request_for
from timeweave.errors import TimeweaveError
from timeweave.model.experts import Experts
from timeweave.model.topology import Topology
from timeweave.model.topology_file import load_topology
from timeweave.model.twins import twins_of
from timeweave.model.workload import Workload
from timeweave.model.workload_file import load_calls
from timeweave.plan.forest.cuts import divisions, tightest_cut
from timeweave.protocol.agree.limits import SHORT_BYTES
from timeweave.protocol.calls import plan_size
from timeweave.protocol.slices import Slice, Summary
from timeweave.remote.admin import JobInfo
from timeweave.remote.messages import LinkReport, PlanKey

PATIENCE_S = 90.0


class Follower(threading.Thread):
    """A root that waits for orders, and notes when it held a slice of each key's latest version."""

    def __init__(self, service: Service, hosts: list[str], keys: list[PlanKey], **how) -> None:
        super().__init__(daemon=True)
        service = Service(service.state, service.topology)  # a root keeps its own connection
        self.root, self._service = (
            Root(
                service, "job", hosts, *keys, after=how.get("after"), counts=how.get("counts", ())
            ),
            service,
        )
        self._fetched = hosts if how["all_slices"] else hosts[-1:]
        self._delay_s, self.ended = how.get("delay_s", 0), False
        self.copies = how.get("copies", 1)  # the groups that it stands for
        self.held: dict[PlanKey, tuple[float, Slice]] = {}
        self.first_s: dict[PlanKey, float] = {}

    @property
    def main(self) -> Summary:
        return self.held[self.root.keys[0]][1].summary

    def run(self) -> None:
        time.sleep(self._delay_s)
        while not self.ended:
            try:
                for given in self.root.sync(wait_s=5).assignments:
                    held = self.held.get(given.key)
                    if given.version and not (held and held[1].summary.version == given.version):
                        self._fetch(given.key, given.version)
            except TimeweaveError:
                time.sleep(0.1)

    def _fetch(self, key: PlanKey, version: str) -> None:
        def fetch(host: str) -> bytes:
            return self._service.call("GET", f"/v1/schedules/{version}/slices/{host}", into=bytes)

        with ThreadPoolExecutor(1 + len(self._fetched) // 128) as agents:
            sum(agents.map(lambda host: len(fetch(host)), self._fetched[1:]))
        part = Slice(fetch(self._fetched[0]))
        self.first_s.setdefault(key, time.monotonic())
        self.held[key] = time.monotonic(), part


class Scene:
    def __init__(self, service: LocalService) -> None:
        self.service, self.topology = service, service.topology
        self.followers: list[Follower] = []
        self.factors = np.ones(len(self.topology.rate))

    def start(self, title: str, followers: list[Follower]) -> None:
        began_s, self.followers = time.monotonic(), followers
        for follower in followers:
            follower.start()
        self._wait(lambda it: len(it.held) == len(it.root.keys))
        first_s = max(at_s for it in followers for at_s in it.first_s.values()) - began_s
        self._settle()
        last_s = max(at_s for it in followers for at_s, _ in it.held.values()) - began_s
        click.echo(f"{title}: first slices {first_s:.1f} s, final ones {last_s:.1f} s")

    def fault(self, title: str, links: np.ndarray, factor: float) -> None:
        before = {it: dict(it.held) for it in self.followers}
        crossing = {
            (it, key)
            for it, held in before.items()
            for key, (_, part) in held.items()
            if links[part.links["link"]].any()
        }
        began_s, self.factors[links] = time.monotonic(), factor
        factors = dict.fromkeys(np.flatnonzero(links).tolist(), factor)
        self.service.call("POST", "/v1/links", LinkReport(self.topology.wiring, factors))
        mended = ""
        if not factor:
            self._wait(
                lambda it: not any(links[p.links["link"]].any() for _, p in it.held.values())
            )
            mended = f", and were mended in {time.monotonic() - began_s:.2f} s"
        self._settle()
        new = {(it, k) for it in before for k in it.held if it.held[k] is not before[it][k]}
        last_s = max((it.held[key][0] - began_s for it, key in new), default=0)
        click.echo(
            f"{title}: {len(crossing)} schedules crossed it{mended}; {len(new & crossing)} of "
            f"those and {len(new - crossing)} others had their last new slices in {last_s:.1f} s"
        )

    def busy_s(self) -> np.ndarray:
        """Of each link, with every group's main call on it."""
        load = np.zeros(len(self.factors))
        for it in self.followers:
            links = it.held[it.root.keys[0]][1].links
            load[links["link"]] += links["bytes"] * it.copies
        return load / np.where(load > 0, self.topology.rate * self.factors, 1)

    def links_of(self, node: int) -> np.ndarray:
        return (self.topology.tail == node) | (self.topology.head == node)

    def fullest_trunk(self) -> int:
        is_trunk = np.minimum(self.topology.tail, self.topology.head) >= len(self.topology.hosts)
        return int((self.busy_s() * is_trunk).argmax())

    def upper_end(self, link: int) -> int:
        """The one of its switches that has no host, if there is one."""
        topology = self.topology
        leaves = topology.head[topology.tail < len(topology.hosts)]
        return int((topology.head if topology.tail[link] in leaves else topology.tail)[link])

    def judge(self, workloads: list[Workload]) -> None:
        """The fullest link's time, over that of the tightest cut around a host, rack or pod."""
        rate = self.topology.rate * np.where(self.factors > 0, self.factors, 1e-12)
        topology = self.topology.with_rates(rate)
        now = [dataclasses.replace(each, topology=topology) for each in workloads]
        fullest_s = self.busy_s().max()
        ratio = fullest_s / tightest_cut(now, divisions(now[0])).time_s
        fallbacks = sum(it.main.fallback for it in self.followers)
        click.echo(
            f"  fullest link {fullest_s * 1e3:.1f} ms, {ratio:.3f} of the tightest cut, "
            f"{fallbacks} fallbacks; controllers have used {self.service.processor_s():.1f} s"
        )

    def _wait(self, is_done: Callable[[Follower], bool]) -> None:
        deadline_s = time.monotonic() + PATIENCE_S
        for follower in self.followers:
            while not is_done(follower):
                if time.monotonic() > deadline_s:
                    raise click.ClickException(f"some groups still wait after {PATIENCE_S:g} s")
                time.sleep(0.05)

    def _settle(self) -> None:
        """Asking for the status is work for the leader, so the groups first have their time."""
        while True:
            time.sleep(4)
            given = {plan.version for plan in self.service.settle()["job"].plans}
            held = [it for follower in self.followers for it in follower.held.values()]
            is_calm = time.monotonic() > max(at_s for at_s, _ in held) + 4
            if is_calm and given == {part.summary.version for _, part in held}:
                return


@contextmanager
def scene_on(topology: Topology, controllers: int, logs: Path | None) -> Iterator[Scene]:
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalService(logs or Path(folder), topology, count=controllers) as service,
    ):
        scene = Scene(service)
        yield scene
        for follower in scene.followers:
            follower.ended = True


@click.group(help=__doc__)
def main() -> None:
    pass


def command(function: Callable[..., None]) -> click.Command:
    for decorate in (
        click.argument("folder", type=click.Path(exists=True, path_type=Path)),
        click.option("--controllers", default=1),
        click.option("--all-slices", is_flag=True),
        click.option("--logs", type=click.Path(path_type=Path), help="A new folder to keep."),
    ):
        function = decorate(function)
    return main.command()(function)


@command
@click.option("--submit", is_flag=True, help="Submit the job before its groups start.")
@click.option("--over-s", default=1.0, help="The groups ask at random times within this.")
@click.option("--dispatch", is_flag=True, help="Its all-to-alls are dispatches of tokens.")
@click.option("--short/--no-short", default=True, help="Groups also make short calls.")
@click.option("--agents", is_flag=True, help="Every host has a scripted agent.")
def groups(folder, controllers, all_slices, logs, submit, over_s, dispatch, short, agents) -> None:
    """Each group asks for its call's schedule, and for the one that short calls take.

    The twins of a submitted job are given the same versions, so one thread stands for them.
    """
    mix, draw = load_calls(folder), random.Random(1)

    def as_run(workload: Workload) -> Workload:
        experts = Experts(256, top_k=8, tokens=workload.size // 8192, token_bytes=8192)
        has_experts = dispatch and workload.collective == "all-to-all"
        return dataclasses.replace(workload, experts=experts) if has_experts else workload

    def follower(workload: Workload, copies: int) -> Follower:
        hosts, ranks = [mix.topology.names[h] for h in workload.hosts], sum(workload.ranks)
        key = PlanKey(workload.collective, workload.size, workload.varying, workload.experts)
        size = plan_size(SHORT_BYTES * len(hosts) // ranks, ranks)
        keys = [key] + [PlanKey("all-to-all", size, True, direct=True)] * short
        how = {"delay_s": draw.random() * over_s, "counts": workload.ranks, "copies": copies}
        return Follower(scene.service, hosts, keys, all_slices=all_slices, **how)

    calls = list(map(as_run, mix.workloads))
    distinct, copies, _ = twins_of(calls) if submit else (calls, [1] * len(calls), None)
    with scene_on(mix.topology, controllers, logs) as scene, ExitStack() as stack:
        if agents:
            idle = {host.name: range(0) for host in mix.topology.hosts}
            stack.enter_context(scripted_agents(scene.service.state.path, idle, 2)).order("start")
        if submit:
            began_s = time.monotonic()
            job = scene.service.call(
                "PUT", "/v1/jobs/job", request_for(mix), into=JobInfo, timeout_s=300
            )
            click.echo(f"submit: {time.monotonic() - began_s:.1f} s, fallback {job.fallback}")
        scene.start(f"{len(calls)} groups", list(map(follower, distinct, copies)))
        scene.judge(calls)
        switch = scene.upper_end(scene.fullest_trunk())
        for title, factor in ("dies", 0.0), ("returns", 1.0):
            scene.fault(f"{mix.topology.names[switch]} {title}", scene.links_of(switch), factor)
            scene.judge(calls)


@command
@click.option("--hosts", default=1024)
@click.option("--every", default=1, help="The job has one in so many of the cluster's hosts.")
def wide(folder, controllers, all_slices, logs, hosts, every) -> None:
    """One all-to-all whose counts vary."""
    topology = load_topology(folder)
    chosen = list(range(len(topology.hosts)))[::every][:hosts]

    def start(title: str, after: Root | None = None) -> list[Workload]:
        ranks = tuple(topology.hosts[host].ranks for host in chosen)
        key = PlanKey("all-to-all", plan_size(120 << 20, sum(ranks)), varying=True)
        names = [topology.names[host] for host in chosen]
        follower = Follower(scene.service, names, [key], all_slices=all_slices, after=after)
        scene.start(title, [follower])
        scene.judge(calls := [Workload(topology, "all-to-all", tuple(chosen), ranks, key.size)])
        return calls

    with scene_on(topology, controllers, logs) as scene:
        calls = start(f"{len(chosen)} hosts")
        for factor in 0.25, 0.0:
            link = scene.fullest_trunk()
            cable = np.arange(len(topology.rate)) // 2 == link // 2
            scene.fault(f"{topology.link_name(link)} at {factor:.0%}", cable, factor)
            scene.judge(calls)
        (before,) = scene.followers
        before.ended = True
        before.join()
        before.root.leave()
        del chosen[len(chosen) // 2]
        start("a lost host", before.root)


if __name__ == "__main__":
    main()
