"""Runs jobs on a testbed, injects a seed's faults, and leaves a record. It judges nothing."""

from __future__ import annotations

import itertools
import math
import os
import signal
import sys
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from benchmarks.clusters import leaf_spine, torus
from benchmarks.fabrics import pods
from tests.promises import episodes, record
from tests.promises.elastic import DUE_FILE, HOLD_FILE
from tests.promises.episodes import LOCAL_HOST, LOCAL_RANKS, Blow, Episodes, ProcessFault, RankFault
from tests.promises.publisher import Publisher
from tests.promises.rank import SICK_SUFFIX
from tests.promises.workload import OPENING
from tests.waiting import eventually
from timeweave.errors import InputError
from timeweave.model.faults import Fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.testbed import api

ROOT = Path(__file__).parents[2]
HOLD_LIMIT_S = 65.0  # longer than any promise, so that undoing a fault never hides a broken one
SETTLE_LIMIT_S = 90.0
TORCH_HOSTS = 3
FULL_RANKS = 8
STEPS_A_FAULT = 4  # of `run`. A job that gets ahead of this makes its steps longer
SPARE_STEPS = 40  # more than it can get ahead
LARGE_SPARE_STEPS = 20  # the same, where a call takes seconds
SHORT_STEPS = 200  # between two episodes, since agents lease only shapes that have been repeated
INTRUDING_S = 4.0  # in which a launch reforms, and would admit a process that waits
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}
SUPERVISOR = "sh", "-c", 'while :; do "$@"; sleep 0.5; export TIMEWEAVE_RESTARTED=1; done', "sh"
REFORMING = ("run", "shrink")  # the programs that outlive an error


@dataclass(frozen=True)
class Settings:
    hosts: int = 16
    faults: int = 50
    limit_s: float = math.inf  # after which no episode begins, though faults are left
    seed: int = 1
    skip: int = 0  # episodes; every seed's first ones are of the same kinds
    brief_s: float = 4.0  # the longest that a fault lasts, unless it is held
    burst: int = 6  # submits at once, which is three times the workers
    jobs: int = 1
    torch: bool = False
    experts: bool = False
    in_flight: bool = False
    priorities: bool = False
    restarts: bool = False  # another deck of faults, like the next
    directed: bool = False
    edges: bool = False
    processes: bool = False
    fabric: bool = False
    large: bool = False  # also with fewer steps, and only the launch under `run`
    subgroups: bool = False
    messages: bool = False
    siblings: bool = False
    local: bool = False
    gateways: bool = False
    ecmp: bool = False
    pods: bool = False
    tls: bool = False
    full_hosts: int = 0  # so many have eight ranks
    packing: bool = False
    short: bool = False
    paced: bool = False
    spare: bool = False
    sick: bool = False
    silence_s: float = record.SILENCE_S
    timeout_s: float = record.TIMEOUT_S
    long_s: float = 0.0  # if given, a job's calls take so long, and links crawl
    controllers: int = 3
    launches: bool = False  # twins at the start, and a job that is launched again under its name
    late_s: float = 3.0  # before that job's first rank makes its subgroup, at the first launch
    torus: bool = False
    slowdown: float = 2000.0
    relay_buffer_bytes: int = 256 << 20


def _behind_gateways(racks: int, servers: int) -> Topology:
    """Each rack reaches the others only through two unequal hosts that have no ranks."""
    hosts, gateways, links = [], [], []
    for rack in range(racks):
        hosts += [Host(f"r{rack}s{slot}") for slot in range(servers)]
        links += [Link(host.name, f"leaf{rack}", 100.0, 2.0) for host in hosts[-servers:]]
        for name, gbps in (f"gate{rack}a", 50.0), (f"gate{rack}b", 25.0):
            gateways.append(Host(name, ranks=0))
            links += [Link(name, f"leaf{rack}", 100.0, 2.0), Link(name, "core", gbps, 5.0)]
    switches = [Switch("core"), *(Switch(f"leaf{rack}") for rack in range(racks))]
    return Topology((*hosts, *gateways), tuple(links), tuple(switches))


def wiring(settings: Settings) -> Topology:
    """As square as it can be. Up to 32 hosts, every third has two ranks, if none is a spare."""
    side = max(n for n in range(1, math.isqrt(settings.hosts) + 1) if settings.hosts % n == 0)
    whole = torus(side) if settings.torus else leaf_spine(settings.hosts // side, side, 2)
    if settings.gateways:
        whole = _behind_gateways(settings.hosts // side, side)
    if settings.pods:
        count = 2 if settings.hosts <= 64 else 4
        whole = pods(count, settings.hosts // side // count, side, spines=2, cores=2)
    if side < 2 or sum(host.ranks > 0 for host in whole.hosts) != settings.hosts:
        raise InputError(f"{settings.hosts} hosts cannot be wired in equal racks or a square")

    def ranks(number: int) -> int:
        if settings.local and number == LOCAL_HOST:
            return LOCAL_RANKS
        if settings.full_hosts and number % (settings.hosts // settings.full_hosts) == 0:
            return FULL_RANKS
        return 2 if settings.hosts <= 32 and number % 3 == 1 and not settings.spare else 1

    hosts = (
        msgspec.structs.replace(
            host,
            ranks=host.ranks and ranks(number),
            relay_buffer_bytes=settings.relay_buffer_bytes,
        )
        for number, host in enumerate(whole.hosts)
    )
    return replace(whole, hosts=tuple(hosts), routing="ecmp" if settings.ecmp else "static")


def long_block_bytes(topology: Topology, hosts: list[Host], settings: Settings) -> int:
    """Of an all-to-all among these hosts whose bound is `long_s`."""
    places, ranks = [topology.index[host.name] for host in hosts], [host.ranks for host in hosts]
    call = Workload(topology, "all-to-all", tuple(places), tuple(ranks), sum(ranks) << 20)
    bound_s = plan(call)[1].bound_s * settings.slowdown
    return 8 * round((1 << 17) * settings.long_s / bound_s)


@dataclass
class Job:
    name: str
    hosts: list[Host]
    program: str = "run"
    part_of: str = ""  # the job that the controllers know, if it has several groups
    spares: int = 0  # of its ranks
    launches: int = 0
    launch: api.Launch | None = None
    broken: bool = False
    sizes: dict[int, int] = field(default_factory=dict)  # the ranks in each generation
    calls: dict[int, deque] = field(default_factory=lambda: defaultdict(deque))  # in flight, by pid
    starts: dict[tuple[int, int], float] = field(default_factory=dict)  # each step's first call
    commits: set[tuple[int, int]] = field(default_factory=set)
    members: list[int] = field(default_factory=list)  # of its smallest generation
    pids: dict[int, int] = field(default_factory=dict)  # of the last process of each launch id
    refused_at: dict[int, float] = field(default_factory=dict)  # by launch id
    ended: set[int] = field(default_factory=set)  # the ranks on which `run` has

    @property
    def group(self) -> str:
        return f"{self.name}.{self.launches}"

    @property
    def ranks(self) -> int:
        return sum(host.ranks for host in self.hosts)

    @property
    def host_of_each_rank(self) -> str:
        return " ".join(host.name for host in self.hosts for _ in range(host.ranks))

    def steps_since(self, since: float, whole: bool) -> int:
        """The most steps that one generation has called since then, and committed."""
        steps = Counter(
            generation
            for generation, index in self.commits
            if self.starts[generation, index] > since
            and (not whole or self.sizes[generation] == self.ranks - self.spares)
        )
        return max(steps.values(), default=0)

    def has_shrunk(self, since: float) -> bool:
        """Since then the others have stepped, and each live rank that they left out was refused."""
        left_out = set(self.launch.pids()) - set(self.members)
        refused = all(self.refused_at.get(rank, 0) > since for rank in left_out)
        return len(self.members) < self.ranks and refused and self.steps_since(since, False) > 0


class Driver:
    def __init__(
        self, bed: api.Testbed, folder: Path, settings: Settings, last_episode_at: float
    ) -> None:
        self._bed, self._folder, self._settings = bed, folder, settings
        self._write, self._reader = record.Writer(folder, "driver"), record.Reader(folder)
        hosts = [host for host in bed.topology.hosts if host.ranks]
        self._last_episode_at = last_episode_at
        spares = settings.spare * (len(episodes.racks(bed.topology)[-1]) if settings.fabric else 1)
        self._jobs = [
            Job(f"job{n}", hosts[n :: settings.jobs], spares=spares) for n in range(settings.jobs)
        ]
        jobs = {job.name: job.hosts for job in self._jobs}
        self._publisher = Publisher(bed.folder, folder, jobs, settings.seed, settings.burst)
        for name, own in () if settings.large else jobs.items():
            self._jobs.append(Job(f"{name}.shrink", own, "shrink", name))
        first = self._jobs[0].hosts
        self._intruder = Job("intruder", [first[0], first[-1]], "intruder", "job0")
        self._long_bytes = settings.long_s and long_block_bytes(bed.topology, first, settings)
        self._intruded_at: dict[str, float] = {}  # by host
        self._steps_a_fault = 1 if settings.large else STEPS_A_FAULT
        spare_steps = LARGE_SPARE_STEPS if settings.large else SPARE_STEPS
        self._steps = self._steps_a_fault * settings.faults + spare_steps
        if settings.torch:
            self._jobs.append(Job("torch", hosts[:: len(hosts) // TORCH_HOSTS][:3], "torch"))
        if settings.local:
            self._jobs.append(Job("local", [hosts[LOCAL_HOST]], "torch"))
        if settings.launches:
            self._jobs.append(Job("again", hosts[1::3], "subgroup"))
        if settings.siblings:
            self._jobs += [Job(f"every{n}", hosts[::n], part_of="siblings") for n in (1, 2)]
        self._log = (folder / "ranks.log").open("w")
        self._versions: set[str] = set()
        self._sick_files: dict[int, Path] = {}  # by the number of the fault
        self._undo_at: dict[int, float] = {}
        self._remedies: dict[int, Callable[[], object]] = {}  # of its own faults, numbered below 0

    def run(self) -> None:
        try:
            self._set_due(0)
            for job in self._jobs:
                self._launch(job)
            settled = self._settle(len(OPENING)) and self._run_twins()
            self._publisher.start()
            drawn, injected = itertools.islice(self._draw(), self._settings.skip, None), 0
            while settled and injected < self._settings.faults:
                if time.time() > self._last_episode_at:
                    break
                blows = next(drawn)
                if sum(blow.fault.controller is not None for blow in blows) > 1:
                    self._settle(len(OPENING))  # with no controller, a first call could get no plan
                self._keep_intruding()
                injected += len(blows)
                self._set_due(self._steps_a_fault * min(injected, self._settings.faults))
                self._episode(blows)
                settled = self._settle(SHORT_STEPS if self._settings.short else 1)
            if settled:
                self._end()
        finally:
            for job in [*self._jobs, self._intruder]:
                self._stop(job)
            self._log.close()
        self._follow()
        self._publisher.finish()

    def _keep_intruding(self) -> None:
        """A launch ends when all of its hosts are killed at once."""
        if not self._intruder.launch or not self._intruder.launch.pids():
            self._stop(self._intruder)
            self._launch(self._intruder)

    def _set_due(self, steps: int) -> None:
        (new := self._folder / f"{DUE_FILE}.new").write_text(str(steps))
        new.replace(self._folder / DUE_FILE)

    def _end(self) -> None:
        """The jobs under `run` do their last steps without a host's ranks, which then come back.

        Meanwhile the second launch is alone in asking for one of their places.
        """
        jobs = [job for job in self._jobs if job.program == "run"]
        for job in self._jobs:
            if job.program != "run":
                self._stop(job)
        host = jobs[0].hosts[-1]
        (hold := self._folder / HOLD_FILE).touch()
        self._keep_intruding()
        number = self._inject(Blow(Fault("kill-host", host=host.name), 0, None, (host.name,)))
        for job in jobs:
            self._write(record.Ending(job.group, self._steps, host.name))
        self._undo(number)
        back_at = time.time()
        self._wait(lambda: self._intruded_at.get(host.name, 0) > back_at, HOLD_LIMIT_S)
        self._wait(lambda: False, INTRUDING_S)
        self._set_due(self._steps)

        def ended(but_for: int) -> bool:
            return all(len(j.ended) == j.ranks - but_for * (host in j.hosts) for j in jobs)

        self._wait(lambda: ended(host.ranks), SETTLE_LIMIT_S + self._steps)
        hold.unlink()
        self._wait(lambda: ended(0), HOLD_LIMIT_S)

    def _draw(self) -> Episodes:
        given = self._settings
        if given.long_s:
            deck, gaps_s = episodes.DEADLINE_DECK, (0.1, 1.5, 8, 20)
            topology = self._bed.topology
            return Episodes(topology, given.seed, given.brief_s, deck, given.controllers, gaps_s)
        if given.sick:  # a second fault falls before the move, or in it
            deck, gaps_s = episodes.SICK_DECK, (8, 20)
            topology = self._bed.topology
            return Episodes(topology, given.seed, given.brief_s, deck, given.controllers, gaps_s)
        decks = (
            (given.short, episodes.SHORT_DECK),
            (given.spare and given.fabric, episodes.SPARE_RACK_DECK),
            (given.spare, episodes.SPARE_DECK),
            (given.large, episodes.LARGE_DECK),
            (given.fabric, episodes.FABRIC_DECK),
            (given.directed, episodes.DIRECTED_DECK),
            (given.edges, episodes.EDGES_DECK),
            (given.processes, episodes.PROCESSES_DECK),
            (given.restarts, episodes.RESTARTS_DECK),
            (given.local, episodes.LOCAL_DECK),
            (given.gateways, episodes.GATEWAYS_DECK),
        )
        deck = next((deck for wanted, deck in decks if wanted), episodes.DECK)
        return Episodes(self._bed.topology, given.seed, given.brief_s, deck, given.controllers)

    def _run_twins(self) -> bool:
        """Two launches on a host each, with the same variables. They can mix only as they begin."""
        hosts = [host for host in self._bed.topology.hosts if host.ranks > 1][:2]
        if not self._settings.launches or len(hosts) < 2:
            return True
        twins = [Job(f"twin{n}", [host], "torchrun") for n, host in enumerate(hosts)]
        self._jobs += twins
        for job in twins:
            self._launch(job)
        settled = self._settle(len(OPENING))
        for job in twins:
            self._stop(job)
            self._jobs.remove(job)
        return settled

    def _launch(self, job: Job) -> None:
        job.launches += 1
        job.broken, job.starts, job.commits = False, {}, set()
        job.members, job.refused_at = list(range(job.ranks)), {}
        job.calls.clear()
        reforms, rival = job.program in REFORMING, self._jobs[0]
        hosts, silence_s = [host.name for host in job.hosts], self._settings.silence_s
        timeout_s, long_s = self._settings.timeout_s, self._settings.long_s
        limits = silence_s, job.spares, timeout_s, long_s
        self._write(record.Launched(job.group, job.ranks - job.spares, hosts, *limits))
        arguments = [str(self._folder), job.group, str(self._settings.seed), job.program]
        kills_processes = self._settings.processes or self._settings.short or long_s
        supervisor = SUPERVISOR if kills_processes and job.program == "run" else ()
        job.launch = self._bed.launch(
            [*supervisor, sys.executable, "-m", "tests.promises.programs", *arguments],
            job=job.part_of or job.name,
            hosts=hosts,
            rejoin=job.program in ("run", "intruder"),
            spares=job.spares,
            ranks_per_host=1 if job is self._intruder else None,
            env={
                "PYTHONPATH": f"{ROOT}:{ROOT / 'src'}:{os.environ.get('PYTHONPATH', ROOT)}",
                "LATE_S": str(self._settings.late_s if job.launches == 1 else 0),
                "MESSAGES": "1" * (self._settings.messages and reforms),
                "EXPERTS": "1" * (self._settings.experts and reforms),
                "IN_FLIGHT": str(self._settings.in_flight * (2 if job.program == "run" else 1)),
                "PRIORITY": str(self._settings.priorities * (1 if job.launches % 2 else -1)),
                "SUBGROUPS": "1" * self._settings.subgroups,
                "SHARDED": "1" * job.spares,
                "PACKING": "1" * self._settings.packing,
                "SHORT": "1" * self._settings.short,
                "PACED": "1" * self._settings.paced,
                **({"TIMEWEAVE_SILENCE_S": str(silence_s)} if silence_s < record.SILENCE_S else {}),
                **(
                    {"TIMEWEAVE_TIMEOUT_S": str(timeout_s)} if timeout_s != record.TIMEOUT_S else {}
                ),
                "LONG_BLOCK_BYTES": str(self._long_bytes or "") * (job.program == "shrink"),
                "STEPS": str(self._steps),
                "OPENBLAS_NUM_THREADS": "1",
                "HOSTS": job.host_of_each_rank,
                **(self._place_of(rival) if job is self._intruder else {}),
            },
            stdout=self._log,
            stderr=self._log,
        )

    def _place_of(self, job: Job) -> dict[str, str]:
        """With its credential, since the groups of each credential have names of their own."""
        name = job.launch.processes[0].environment["TIMEWEAVE_LAUNCH"]
        return {
            "RIVAL": name,
            "RIVAL_HOSTS": job.host_of_each_rank,
            "RIVAL_DIR": str(self._bed.folder / "launches" / name),
        }

    def _stop(self, job: Job) -> None:
        if job.launch:
            self._write(record.Stopped(job.group))
            job.launch.kill()
            job.launch.wait()
            job.launch = None
            self._follow()  # its last receipts may name a version that has yet to be fetched

    def _episode(self, blows: list[Blow]) -> None:
        held = []
        for blow in blows:
            self._wait(lambda: False, blow.gap_s)
            number = self._inject(blow)
            if blow.lasts_s is None:
                held.append(number)
            else:
                self._undo_at[number] = time.time() + blow.lasts_s
        since, lost = time.time(), {host for blow in blows for host in blow.victims}
        left = [job for job in self._jobs if any(host.name not in lost for host in job.hosts)]

        def went_on() -> bool:
            return all(job.broken or job.steps_since(since, False) >= 2 for job in left)

        self._wait(lambda: not self._undo_at and (not held or went_on()), HOLD_LIMIT_S)
        for number in held:
            self._undo(number)

    def _inject(self, blow: Blow) -> int:
        if isinstance(blow.fault, RankFault):
            return self._hit_rank(blow.fault)
        if isinstance(blow.fault, ProcessFault):
            return self._hit_process(blow.fault, [*blow.victims])
        for job in self._jobs:  # with no survivor, nobody would write down an error
            if blow.fault.kind == "kill-host" and [h.name for h in job.hosts] == [*blow.victims]:
                job.broken = job.program not in REFORMING
        for tries_left in reversed(range(50)):
            at = time.time()
            try:
                number = self._bed.fault(blow.fault)
                break
            except InputError:  # the last controller is no follower until it sees that it is alone
                if not tries_left:
                    raise
                time.sleep(0.2)
        if self._settings.sick and blow.lasts_s == episodes.SICK_S:
            # Short steps lose too little to slow ports for a move to pay.
            self._sick_files[number] = self._folder / f"{blow.fault.host}{SICK_SUFFIX}"
            self._sick_files[number].touch()
        self._write(
            record.Injected(number, msgspec.to_builtins(blow.fault), [*blow.victims], at=at)
        )
        return number

    def _hit_rank(self, fault: RankFault) -> int:
        job = next(job for job in self._jobs if job.name == "local")
        number, pid = -1 - len(self._remedies), job.launch.pids().get(fault.rank)
        self._remedies[number] = lambda: _signal(pid, signal.SIGCONT)
        details = {"kind": fault.kind, "group": job.group, "rank": fault.rank}
        self._write(record.Injected(number, details, [], not _runs(pid)))
        _signal(pid, signal.SIGKILL if fault.kind == "kill-rank" else signal.SIGSTOP)
        return number

    def _hit_process(self, fault: ProcessFault, victims: list[str]) -> int:
        verb, _, target = fault.kind.partition("-")
        number, pids = -1 - len(self._remedies), []
        if target == "agent":
            pids.append(self._bed.describe().pids[fault.host])
        for job in self._jobs if target == "process" else ():
            own = [r for r, host in enumerate(job.host_of_each_rank.split()) if host == fault.host]
            if own and job.program in REFORMING:
                pids.append(job.pids[own[fault.slot % len(own)]])

        def remedy() -> None:
            if verb == "pause":
                for pid in pids:
                    _signal(pid, signal.SIGCONT)
            elif target == "agent":
                eventually(lambda: self._bed.describe().pids.get(fault.host) not in pids)
                self._bed.fault(Fault("restart-agent", host=fault.host))

        self._remedies[number] = remedy
        details = {"kind": fault.kind, "host": fault.host, "pids": pids}
        self._write(record.Injected(number, details, victims, not any(map(_runs, pids))))
        for pid in pids:
            _signal(pid, SIGNALS[verb])
        return number

    def _undo(self, number: int) -> None:
        if number < 0:
            self._remedies[number]()
        else:
            self._bed.undo(number)
        if file := self._sick_files.pop(number, None):
            file.unlink()
        self._write(record.Undone(number))

    def _settle(self, steps: int) -> bool:
        """Wait until every rank is stepping again. A job that has exited or shrunk restarts."""
        healed_at = time.time()

        def recovered() -> bool:
            for job in self._jobs:
                has_shrunk = job.program == "shrink" and job.has_shrunk(healed_at)
                if has_shrunk or (job.broken and self._has_exited(job)):
                    self._stop(job)
                    self._launch(job)
            stepping = all(job.steps_since(healed_at, True) >= steps for job in self._jobs)
            return stepping and self._bed.controllers_ready()

        settled = self._wait(
            recovered, SETTLE_LIMIT_S + self._settings.timeout_s - record.TIMEOUT_S
        )
        groups, crashed = [job.group for job in self._jobs], self._bed.describe().crashed
        ready = settled or self._bed.controllers_ready()
        controllers = self._settings.controllers
        self._write(record.Settled(healed_at, groups, ready, crashed, controllers, not settled))
        return settled

    @staticmethod
    def _has_exited(job: Job) -> bool:
        return not any(map(_runs, job.launch.pids().values()))

    def _wait(self, done: Callable[[], bool], limit_s: float) -> bool:
        """Meanwhile follow the record, and undo the faults whose time is up."""
        deadline = time.time() + limit_s
        while time.time() < deadline:
            self._follow()
            for number in [n for n, at in self._undo_at.items() if at <= time.time()]:
                del self._undo_at[number]
                self._undo(number)
            if done():
                return True
            due = min([deadline, *self._undo_at.values()])
            time.sleep(min(0.15, max(0, due - time.time())))
        return False

    def _follow(self) -> None:
        jobs = {job.group: job for job in self._jobs}
        for event in self._reader.new_events():
            if isinstance(event, record.Intruded):
                self._intruded_at[event.host] = event.at
            if not isinstance(event, record.RankEvent) or not (job := jobs.get(event.group)):
                continue
            job.pids[event.rank] = event.pid
            match event:
                case record.Joined():
                    job.sizes[event.generation] = len(event.members)
                    job.members = min(job.members, event.members, key=len)
                    job.calls[event.pid].clear()
                case record.Refused():
                    job.refused_at[event.rank] = event.at
                case record.Finished() | record.TooLate():
                    job.ended.add(event.rank)
                case record.Called():
                    job.calls[event.pid].append(event)
                    step = event.generation, event.index
                    job.starts[step] = min(event.at, job.starts.get(step, event.at))
                case record.Ended(outcome="returned"):
                    call = job.calls[event.pid].popleft()
                    if not call.closing:
                        job.commits.add((call.generation, call.index))
                    for version in set(event.versions) - self._versions - {record.LOCAL}:
                        self._versions.add(version)
                        self._publisher.versions_seen.put(version)
                case record.Ended() | record.Crashed():
                    job.broken = job.program not in REFORMING


def _runs(pid: int | None) -> bool:
    return Path(f"/proc/{pid}").exists()


def _signal(pid: int | None, number: int) -> None:
    if pid:
        with suppress(ProcessLookupError):  # an earlier fault has ended its job
            os.kill(pid, number)


def run(settings: Settings, folder: Path) -> None:
    """Leaves the record in `folder`, and the nodes' logs in `folder`/state/logs."""
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.glob("*.jsonl")):
        raise InputError(f"{folder} already holds a record")
    workers = 2 if settings.hosts <= 64 else None
    last_episode_at = time.time() + settings.limit_s
    with api.up(
        wiring(settings),
        folder / "state",
        controllers=settings.controllers,
        slowdown=settings.slowdown,
        workers=workers,
        tls=settings.tls,
    ) as bed:
        Driver(bed, folder.absolute(), settings, last_episode_at).run()
