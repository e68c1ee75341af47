"""A job whose steps' times are drawn, under the real telemetry, rules of health and seating."""

from collections import defaultdict
from itertools import count
from types import SimpleNamespace

import msgspec
import numpy as np

from timeweave.control.groups.membership.generations import Record, decide
from timeweave.control.groups.membership.reachability import Contacts
from timeweave.control.health.health import Health
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.protocol.calls import Roster
from timeweave.protocol.slices import LINK
from timeweave.protocol.telemetry import recent
from timeweave.protocol.telemetry.attendance import Arrival
from timeweave.protocol.telemetry.stopwatch import Stopwatch, Timeline
from timeweave.remote.messages import Registration
from timeweave.remote.rendezvous import Join
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S, Heartbeat

NAME = "job:launch:run0"
WORK_S, DATA_S, MOVE_S = 0.1, 0.4, 2.0
RACK = 4  # hosts


def star(hosts):
    links = [Link(host, f"leaf{number // RACK}", 100, 0) for number, host in enumerate(hosts)]
    leaves = sorted({link.head for link in links})
    links += [Link(leaf, "spine", 200, 0) for leaf in leaves]
    return Topology(tuple(map(Host, hosts)), tuple(links), tuple(map(Switch, [*leaves, "spine"])))


class Job:
    """A test sets the tables of ailments, by host, and `load` and `extra_s`, by rank."""

    def __init__(self, size=8, spares=2, seed=0, busy=False, replaces_sick=True):
        self.hosts = [f"h{number}" for number in range(size + spares)]
        self.size, self.topology, self.random = size, star(self.hosts), np.random.default_rng(seed)
        self.now_s, self.is_busy, self.replaces_sick = 1000.0, busy, replaces_sick
        self.late_s, self.stalled, self.queued, self.lossy = (defaultdict(float) for _ in range(4))
        self.port_left, self.load, self.extra_s = {}, np.ones(size), np.zeros(size)
        self.misrated = {}  # as `port_left`, but only the coordinator believes it
        self.has_dead_uplink, self.stepping = False, NAME  # the launch that makes the steps
        self.faults, self.moves, self._tickets = {}, {}, count()
        self._recent = {host: recent.Recent() for host in self.hosts}
        self._beat_s = {it: self.now_s - self.random.uniform(0, 3) for it in self.hosts}
        self._paused_s = defaultdict(float)
        self.elect()
        self._adopt(decide(None, [self._join(h, rank) for rank, h in enumerate(self.hosts[:size])]))

    def elect(self):
        self.health = Health(
            lambda: self.now_s, self.faults, self.moves, lambda: self.topology.racks
        )

    @property
    def present(self):
        return [member.host for member in self.record.membership.members]

    @property
    def made(self):
        return [(it.host, it.to) for it in self.health.moves(10**9) if it.to]

    def run(self, seconds, until=lambda: False):
        """Returns how long it took."""
        began_s = self.now_s
        while self.now_s < began_s + seconds and not until():
            self.step()
        return self.now_s - began_s

    def step(self, pauses_s=None):
        hosts, began_s = self.present, self.now_s
        self._paused_s.update(pauses_s or {})
        work_s = (
            WORK_S * self.load + self.extra_s + self.random.exponential(self._jitter_s, self.size)
        )
        work_s += [self.late_s[it] + (pauses_s or {}).get(it, 0) for it in hosts]
        data_s = DATA_S / min(self.port_left.get(it, 1) for it in hosts)
        data_s *= (
            1
            + max(self.stalled[it] + self.queued[it] + 5 * self.lossy[it] for it in hosts)
            + self.is_busy
        )
        self.now_s += float(work_s.max() + data_s)
        vote = SimpleNamespace(arrival=Arrival(), load=b"")
        votes = {i: SimpleNamespace(**vars(vote), last_rank=i) for i in range(self.size)}
        times_s = dict(enumerate((began_s + work_s).tolist())), dict.fromkeys(votes, self.now_s)
        timeline = Timeline(votes, *times_s, 0.0, DATA_S, previous_s=began_s)
        self._stopwatch.committed(recent.Record(0, "all-to-all", began_s), timeline, self._own)
        for host, load in zip(hosts, self.load, strict=True):
            self._recent[host].note_load(self._roster, int(1e6 * max(load, self.load.mean())))
        for host in (it for it in self.hosts if self.now_s >= self._beat_s[it] + HEARTBEAT_EVERY_S):
            self._beat(host)
        spares = [host for host in self.hosts if host not in hosts]
        self.health.tidy([NAME])
        self.health.review(self.record, lambda: spares, self.replaces_sick)
        if self.health.seating(self.record, ()).leaving:
            self.reform()

    def reform(self, lost=()):
        old, generation = self.record, self.record.membership.generation
        members = [
            self._join(h, r, generation) for r, h in enumerate(self.present) if h not in lost
        ]
        idle = [it for it in self.hosts if it not in (*self.present, *lost)]
        joins = members + [self._join(host, self.size + i) for i, host in enumerate(idle)]
        seating, contacts = self.health.seating(old, ()), Contacts(reached=frozenset(self.hosts))
        formed = decide(old, joins, quiet_s=9, waited_s=9, contacts=contacts, seating=seating)
        self.health.note_reform(old, formed, members)
        self.now_s += MOVE_S
        self._adopt(formed)

    @property
    def _jitter_s(self):
        return 0.15 if self.is_busy else 0.003

    def _beat(self, host):
        counters = self._recent[host].report(self.now_s)
        vitals, is_root = counters.vitals, host == self.present[0]
        vitals.span_s, self._beat_s[host] = self.now_s - self._beat_s[host], self.now_s
        # A coordinator's figures, and a member's, beside two spinning processes on one core.
        vitals.working_s = vitals.span_s * (0.08 if is_root else 0.03)
        vitals.queued_s = vitals.working_s * self.is_busy * self.random.uniform(7, 13)
        vitals.queued_s += vitals.span_s * self.queued[host]
        vitals.longest_stall_s = self._paused_s.pop(host, 0.0)
        vitals.paused_s = vitals.span_s * self.random.binomial(15, self.stalled[host]) / 15
        vitals.paused_s += vitals.longest_stall_s
        counters.lost_share = self.lossy[host] + max(self.lossy.values()) / self.size
        for delays in counters.delays:
            delays.launch = self.stepping
        beat = Heartbeat(Registration(host, 1, "", 1), counters, self.now_s)
        beat.launches = [self.stepping] * (host in self.present)
        self.health.hear(msgspec.msgpack.decode(msgspec.msgpack.encode(beat), type=Heartbeat))

    def _join(self, host, rank, generation=-1):
        spares, ticket = max(len(self.hosts) - self.size, 1), str(next(self._tickets))
        fields = {"admit": True, "launch_id": "id", "spares": spares, "process": host}
        return Join("job", NAME, ticket, host, 1, (rank,), self.size, generation, **fields)

    def _slow_links(self):
        rated = self.port_left | self.misrated
        ports = {2 * self.hosts.index(host): left for host, left in rated.items()}
        return ports | {len(self.topology.rate) - 1: 0.0} if self.has_dead_uplink else ports

    def _adopt(self, record):
        assert isinstance(record, Record), record
        self.record, topology = record, self.topology
        self._roster = Roster(record.membership, self.present[0])
        ports = [2 * self.hosts.index(host) + back for host in self.present for back in (0, 1)]
        links = np.zeros(len(ports), LINK)
        links["link"], links["bytes"] = ports, DATA_S * topology.rate[0]
        plan = {"wiring": topology.wiring, "links": links.tobytes(), "finish_s": DATA_S}
        summary = SimpleNamespace(**plan, hosts=self.present, relayed=False)
        saving = SimpleNamespace(saved_bytes=0, packable_bytes=0)
        self._own = SimpleNamespace(summary=summary, saving=saving, yielded_s=0.0)
        site = SimpleNamespace(recent=self._recent[self.present[0]], fabrics={})
        site.world = SimpleNamespace(now=lambda: self.now_s)
        site.fabric = SimpleNamespace(topology=topology)
        self._stopwatch = Stopwatch(site, self._roster, self._slow_links)
