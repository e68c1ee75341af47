"""Which faults a seed gives. An episode is a few that overlap, after which the cluster heals."""

from __future__ import annotations

import math
import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse.csgraph import connected_components

from timeweave.model.faults import Fault, Role
from timeweave.model.topology import Link, Topology


@dataclass(frozen=True)
class RankFault:
    """It hits one process of the job inside one host, and spares the agent and the other ranks."""

    kind: str  # pause-rank or kill-rank
    rank: int
    controller: None = None


@dataclass(frozen=True)
class ProcessFault:
    """It hits only a host's agent, or only one of its ranks in each job that reforms."""

    kind: str  # kill-, pause- or stop-agent, which is in order; kill- or pause-process
    host: str
    slot: int = 0  # which of the host's ranks, modulo their number
    controller: None = None


@dataclass(frozen=True)
class Blow:
    fault: Fault | RankFault | ProcessFault
    gap_s: float  # since the one before
    lasts_s: float | None  # None: until the survivors have gone on, so the system must act alone
    victims: tuple[str, ...] = ()


# One round of the deck. The first word is what happens to hosts, and the rest are side dishes.
DECK = (
    "kill controller links",
    "controller links links control-partition",
    "pause controller",
    "kill kill",
    "links links links links controller",
    "freeze",
    "kill pause links controller",
    "blackout",
    "blip links controller",
    "cut-off controller",
    "kill controller control-partition",
    "links links links control-partition",
    "unplug",
    "pause blip kill controller",
    "kill links links",
    "links links links links controller",
)

# With orderly restarts of agents, and hosts that are back before the others have reformed.
RESTARTS_DECK = (
    "restart",
    "reboot",
    "restart restart links",
    "restart controller",
    "reboot reboot",
    "restart kill",
    "restart pause",
    "restart reboot links",
)

# Second faults just before a timeout runs out, the longest harmless ones, and the largest minority.
DIRECTED_DECK = (
    "stagger",
    "long-pause",
    "split",
    "stagger controller",
    "long-blip",
    "massacre",
    "stagger",
    "long-pause controller links",
)

# Faults that end as a verdict falls, harmless ones in a row, and some inside a reform or restart.
EDGES_DECK = (
    "near-verdict",
    "pause-twice",
    "kill-in-reform",
    "restart-in-pause",
    "half",
    "pauses-overlap",
    "near-verdict restart",
    "restart-in-blackout",
    "depose-in-reform",
    "restart-many",
    "near-verdict controller",
    "pauses-follow",
    "pauses-overlap-fully",
)
VERDICTS_S = (18.0, 20.0, 21.0, 22.0, 23.0, 24.0, 26.0)
REFORM_S = 2.5  # for which the controllers wait for absent ranks

# For a group inside one host, whose ranks wait 0.1 s for each other before they ask the agent.
LOCAL_DECK = (
    "stutter",
    "kill-rank",
    "stutter restart-local",
    "freeze-rank",
    "pause-rank pause-rank controller",
    "pause-rank kill-rank",
    "stutter blackout",
    "pause-local stutter",
    "restart-local kill-rank",
    "long-pause-rank links",
    "restart-local pause-rank",
    "kill-local controller",
)
LOCAL_HOST, LOCAL_RANKS = 2, 4  # its place among the hosts, and its ranks

# For hosts without ranks, whose loss may cost time but no step.
GATEWAYS_DECK = (
    "kill-gateway",
    "freeze-gateway links",
    "reboot-gateway reboot-gateway",
    "kill-gateway kill",
    "pause-gateway pause-gateway controller",
    "restart-gateway links",
    "kill-gateway blackout",
    "cut-off-gateway pause",
    "kill-gateway freeze-gateway",
    "reboot-gateway restart",
)

# For a sharded job with one spare, which can lose only one host at a time.
SPARE_DECK = (
    "kill",
    "freeze links",
    "reboot",
    "kill controller",
    "pause",
    "blip links",
    "kill restart",
    "unplug",
    "reboot controller",
    "kill links links",
)

# The same, with hosts that stay slow for long enough that their ranks move to the spare.
SICK_S = 25.0
SICK_DECK = (
    "sicken",
    "sicken pause",
    "sicken controller",
    "kill",
    "sicken restart",
    "sicken kill",
    "sicken blip links",
    "sicken reboot",
)

# For as few as four hosts, whose steps are then quick enough to run in C.
SHORT_DECK = (
    "kill",
    "pause",
    "restart",
    "kill-agent",
    "blip",
    "pause-agent links",
    "kill-process",
    "freeze-agent",
    "switch",
    "slow-restart",
    "pause-process controller",
    "lossy",
    "reboot",
    "flap restart",
)

# Whole switches and racks are lost, and cables flap or drop packets.
FABRIC_DECK = (
    "switch links",
    "rack",
    "switch kill",
    "switch switch controller",
    "flap lossy",
    "rack controller",
    "switch restart pause",
    "rack switch",
    "switch switch switch",
    "flap kill",
    "rack restart",
    "switch freeze lossy",
)

# The same for a sharded job that has a rack of spares, and so can lose one rack at a time.
SPARE_RACK_DECK = (
    "rack",
    "switch kill",
    "rack controller",
    "switch switch",
    "freeze flap",
    "rack switch",
    "reboot lossy",
    "rack restart",
)

# Hundreds of hosts on one machine take a minute for an episode, so each has many faults.
LARGE_DECK = (
    "kill controller links links",
    "switch pause restart links control-partition",
    "rack controller links links",
    "kill freeze switch controller",
    "kill kill blip links",
)

# An agent is lost and its ranks live on, or the reverse.
PROCESSES_DECK = (
    "kill-process",
    "kill-agent",
    "kill controller",
    "slow-restart links",
    "pause-agent",
    "cut-off",
    "restart-many",
    "restart kill-process",
    "pause-process restart",
    "kill-agent restart",
    "freeze-agent",
    "blip restart",
    "kill kill links",
    "restart controller",
    "freeze-process",
    "unplug",
    "slow-restart kill",
    "agent-near-verdict",
    "pause control-partition links",
    "kill-agent kill-process controller",
    "freeze restart",
    "kill-process kill-process",
    "slow-restart kill-agent",
    "kill-agent kill-agent",
    "restart control-partition",
    "pause-agent restart",
    "slow-restart slow-restart",
    "slow-restart pause-process",
    "cut-off kill-process",
    "unplug restart",
    "freeze-agent kill",
    "freeze-process slow-restart",
    "unplug controller",
)

# Single and paired faults among long calls. The second of a pair may come at any time in the first.
DEADLINE_DECK = (
    "crawl",
    "kill controller",
    "crawl pause",
    "restart pause",
    "freeze",
    "crawl slow-restart",
    "pause blip",
    "kill-agent links",
    "crawl kill",
    "slow-restart slow-restart",
    "crawl-cable pause-agent",
    "reboot",
    "crawl freeze",
    "pause pause",
    "restart kill-process",
    "crawl crawl",
    "freeze-process links",
    "slow-restart blip",
    "crawl-cable controller",
    "kill kill",
    "crawl pause-process",
    "freeze-agent restart",
    "pause",
    "kill-process links",
)
STAGGERS_S = (1.9, 2.9, 14.9, 17.9, 19.0, 19.9, 22.9)
LONGEST_HARMLESS_S = 14.5


def racks(topology: Topology) -> list[tuple[str, ...]]:
    """Hosts are in one rack if they are plugged into the same switches."""
    found = defaultdict(list)
    for host in topology.hosts:
        found[frozenset(k.head for k in topology.links if k.tail == host.name)].append(host.name)
    return [tuple(hosts) for hosts in found.values()]


class Episodes:
    """Faults never leave the survivors disconnected, in a minority, or short of good disks."""

    def __init__(
        self,
        topology: Topology,
        seed: int,
        longest_brief_s: float,
        deck: tuple[str, ...] = DECK,
        controllers: int = 3,
        gaps_s: tuple[float, ...] = (0.1, 1.5),
    ) -> None:
        self._deck, self._controllers, self._gaps_s = deck, controllers, gaps_s
        self._topology, self._longest_brief_s = topology, longest_brief_s
        self._hosts = [host.name for host in topology.hosts]
        self._gateways = [host.name for host in topology.hosts if not host.ranks]
        self._among: list[str] = []  # the next victim is one of these, if there are any
        self._random = random.Random(seed)
        self._down: set[str] = set()
        self._cut: set[Link] = set()

    def __iter__(self) -> Iterator[list[Blow]]:
        deck = list(self._deck)  # the first round is in order, so that short runs are varied
        while True:
            for card in deck:
                self._down, self._cut = set(), set()
                words = card.replace("-", "_").split()
                self._random.shuffle(words)
                yield [blow for word in words for blow in self._blows(word)]
            self._random.shuffle(deck)

    def _blows(self, word: str) -> list[Blow]:
        """A word that ends in "gateway" or "local" aims its fault at such a host."""
        kind, _, aim = word.rpartition("_")
        self._among = {"gateway": self._gateways, "local": [self._hosts[LOCAL_HOST]]}.get(aim, [])
        return getattr(self, f"_{kind if self._among else word}")()

    def _blow(
        self, fault: Fault | RankFault | ProcessFault, lasts_s: float | None, *victims: str
    ) -> Blow:
        # Half follow at once, to land in the same step, and the rest may land in the reform.
        gap_s = self._random.uniform(0, self._random.choice(self._gaps_s))
        return Blow(fault, gap_s, lasts_s, victims)

    def _brief_s(self) -> float:
        return self._random.uniform(0.2, self._longest_brief_s)

    def _connected(self, down: set[str], cut: set[Link]) -> bool:
        index = {name: number for number, name in enumerate(self._topology.names)}
        graph = np.zeros((len(index), len(index)), bool)
        for link in self._topology.links:
            if link not in cut and not {link.tail, link.head} & down:
                graph[index[link.tail], index[link.head]] = True
        _, part = connected_components(graph, directed=False)
        return len({part[index[host]] for host in self._hosts if host not in down}) == 1

    def _victim(self) -> str:
        """The first host leads its group's steps, so it is chosen more often."""
        while True:
            first = self._random.random() < 0.25
            host = self._hosts[0] if first else self._random.choice(self._hosts)
            host = self._random.choice(self._among) if self._among else host
            if host not in self._down and self._connected(self._down | {host}, self._cut):
                self._down.add(host)
                return host

    def _kill(self) -> list[Blow]:
        host = self._victim()
        lasts_s = self._random.choice([None, self._brief_s()])
        return [self._blow(Fault("kill-host", host=host), lasts_s, host)]

    def _reboot(self) -> list[Blow]:
        host = self._victim()
        return [self._blow(Fault("kill-host", host=host), 0.3, host)]

    def _restart(self) -> list[Blow]:
        """It has no victim, since it excuses no failure."""
        return [self._blow(Fault("restart-agent", host=self._victim()), 0.0)]

    def _pause(self) -> list[Blow]:
        host = self._victim()
        return [self._blow(Fault("pause-host", host=host), self._brief_s(), host)]

    def _freeze(self) -> list[Blow]:
        host = self._victim()
        return [self._blow(Fault("pause-host", host=host), None, host)]

    def _blip(self) -> list[Blow]:
        host = self._victim()
        return [self._blow(Fault("partition", hosts=(host,)), self._brief_s(), host)]

    def _cut_off(self) -> list[Blow]:
        hosts = tuple(self._victim() for _ in range(self._random.randint(1, 2)))
        return [self._blow(Fault("partition", hosts=hosts), None, *hosts)]

    def _rank_blow(self, kind: str, lasts_s: float | None) -> list[Blow]:
        return [self._blow(RankFault(kind, self._random.randrange(LOCAL_RANKS)), lasts_s)]

    def _kill_rank(self) -> list[Blow]:
        return self._rank_blow("kill-rank", None)

    def _freeze_rank(self) -> list[Blow]:
        return self._rank_blow("pause-rank", None)

    def _pause_rank(self) -> list[Blow]:
        return self._rank_blow("pause-rank", self._brief_s())

    def _long_pause_rank(self) -> list[Blow]:
        return self._rank_blow("pause-rank", LONGEST_HARMLESS_S)

    def _process_blow(self, kind: str, lasts_s: float | None) -> list[Blow]:
        host = self._victim()
        return [self._blow(ProcessFault(kind, host, self._random.randrange(4)), lasts_s, host)]

    def _kill_process(self) -> list[Blow]:
        return self._process_blow("kill-process", 0.0)

    def _pause_process(self) -> list[Blow]:
        return self._process_blow("pause-process", self._brief_s())

    def _freeze_process(self) -> list[Blow]:
        return self._process_blow("pause-process", None)

    def _kill_agent(self) -> list[Blow]:
        return self._process_blow("kill-agent", self._random.choice([None, 0.0, self._brief_s()]))

    def _pause_agent(self) -> list[Blow]:
        return self._process_blow("pause-agent", self._brief_s())

    def _freeze_agent(self) -> list[Blow]:
        return self._process_blow("pause-agent", None)

    def _agent_near_verdict(self) -> list[Blow]:
        return self._process_blow("pause-agent", self._random.uniform(19.5, 24))

    def _slow_restart(self) -> list[Blow]:
        """Like any orderly restart, it has no victim."""
        return [self._blow(ProcessFault("stop-agent", self._victim()), self._random.uniform(1, 12))]

    def _stutter(self) -> list[Blow]:
        pauses_s = [self._random.uniform(0.05, 0.15) for _ in range(4)]
        return [blow for pause_s in pauses_s for blow in self._rank_blow("pause-rank", pause_s)]

    def _stagger(self) -> list[Blow]:
        """A host falls silent, and the root is lost while the others wait for it."""
        root, *others = self._hosts
        host = self._random.choice([h for h in others if self._connected({root, h}, self._cut)])
        self._down |= {root, host}

        def lost(name: str, *kinds: str) -> Blow:
            faults = [Fault(kind, host=name) for kind in kinds]
            faults.append(Fault("partition", hosts=(name,)))
            return self._blow(self._random.choice(faults), None, name)

        second = lost(root, "pause-host", "kill-host")
        return [lost(host, "pause-host"), replace(second, gap_s=self._random.choice(STAGGERS_S))]

    def _long_pause(self) -> list[Blow]:
        return [replace(blow, lasts_s=LONGEST_HARMLESS_S) for blow in self._pause()]

    def _long_blip(self) -> list[Blow]:
        return [replace(blow, lasts_s=LONGEST_HARMLESS_S) for blow in self._blip()]

    def _silence(self, lasts_s: float) -> Blow:
        (blow,) = self._random.choice([self._pause, self._blip])()
        return replace(blow, lasts_s=lasts_s)

    def _near_verdict(self) -> list[Blow]:
        return [self._silence(self._random.choice(VERDICTS_S) + self._random.uniform(-0.3, 0.3))]

    def _pause_twice(self) -> list[Blow]:
        """With just over the half second that tells two pauses apart."""
        (first,) = self._pause()
        return [replace(first, lasts_s=12.0), replace(first, gap_s=12.8, lasts_s=12.0)]

    def _pauses_overlap(self) -> list[Blow]:
        return [self._silence(12.0), replace(self._silence(12.0), gap_s=11.0)]

    def _pauses_overlap_fully(self) -> list[Blow]:
        """For as long in all as the manual allows, less the time that injecting may take."""
        return [self._silence(14.0), replace(self._silence(14.0), gap_s=12.8)]

    def _pauses_follow(self) -> list[Blow]:
        return [self._silence(12.0), replace(self._silence(12.0), gap_s=12.8)]

    def _in_reform(self, second: Blow) -> list[Blow]:
        host = self._victim()
        first = self._blow(Fault("kill-host", host=host), None, host)
        return [first, replace(second, gap_s=REFORM_S + self._random.uniform(-0.3, 0.6))]

    def _kill_in_reform(self) -> list[Blow]:
        return self._in_reform(self._random.choice([self._kill, self._freeze])()[0])

    def _depose_in_reform(self) -> list[Blow]:
        return self._in_reform(self._one_controller("leader"))

    def _restart_in_pause(self) -> list[Blow]:
        root = self._hosts[0]
        self._down.add(root)
        pause = self._blow(Fault("pause-host", host=root), 10.0, root)
        return [pause, *self._restart()]

    def _restart_in_blackout(self) -> list[Blow]:
        return [*(replace(blow, lasts_s=5.0) for blow in self._blackout()), *self._restart()]

    def _restart_many(self) -> list[Blow]:
        return [replace(blow, gap_s=0) for _ in range(4) for blow in self._restart()]

    def _half(self) -> list[Blow]:
        """Exactly half of the hosts die, which is the most that the others can go on without."""
        ranked = len(self._hosts) - len(self._gateways)
        hosts = [self._victim() for _ in range(ranked // 2)]
        return [Blow(Fault("kill-host", host=h), 0, None, (h,)) for h in hosts]

    def _minority(self) -> list[str]:
        return [self._victim() for _ in range((len(self._hosts) - len(self._gateways) - 1) // 2)]

    def _split(self) -> list[Blow]:
        hosts = self._minority()
        return [self._blow(Fault("partition", hosts=tuple(hosts)), None, *hosts)]

    def _massacre(self) -> list[Blow]:
        return [Blow(Fault("kill-host", host=h), 0, None, (h,)) for h in self._minority()]

    def _unplug(self) -> list[Blow]:
        """Every port of a host is cut, but it still reaches the controllers."""
        host = self._victim()
        ports = [link for link in self._topology.links if host in (link.tail, link.head)]
        cuts = [Fault("cut-link", tail=port.tail, head=port.head) for port in ports]
        return [Blow(cut, 0, None, (host,) if cut is cuts[-1] else ()) for cut in cuts]

    def _links(self) -> list[Blow]:
        link = self._random.choice(self._topology.links)
        ends, factor = {"tail": link.tail, "head": link.head}, self._random.uniform(0.1, 0.7)
        draw = self._random.random()
        if draw < 0.4 and self._connected(self._down, self._cut | {link}):
            self._cut.add(link)
            fault = Fault("cut-link", **ends)
        elif draw < 0.7:
            fault = Fault("degrade-link", factor=factor, **ends)
        else:
            fault = Fault("slow-host", host=self._random.choice(self._hosts), factor=factor)
        return [self._blow(fault, self._random.choice([None, self._brief_s()]))]

    def _crawling(self, kind: str, **where: str) -> list[Blow]:
        factor = math.exp(self._random.uniform(math.log(0.005), math.log(0.08)))
        return [self._blow(Fault(kind, factor=factor, **where), self._random.uniform(20, 40))]

    def _crawl(self) -> list[Blow]:
        return self._crawling("slow-host", host=self._victim())

    def _sicken(self) -> list[Blow]:
        """It is too fast to count as a crawl, so it excuses no failure."""
        factor = self._random.uniform(0.1, 0.15)
        return [Blow(Fault("slow-host", host=self._victim(), factor=factor), 0, SICK_S)]

    def _crawl_cable(self) -> list[Blow]:
        host = self._victim()
        port = self._random.choice([k for k in self._topology.links if host in (k.tail, k.head)])
        return self._crawling("degrade-link", tail=port.tail, head=port.head)

    def _spared(self, faults: list[Fault]) -> Fault:
        """One of these that hits no host twice, and leaves the other hosts a way to each other."""
        for fault in self._random.sample(faults, len(faults)):
            cables = {self._topology.links[number] for number in fault.cables(self._topology)}
            down, cut = self._down | {*fault.hosts}, self._cut | cables
            is_new = cut != self._cut and self._down.isdisjoint(fault.hosts)
            if is_new and self._connected(down, cut):
                self._down, self._cut = down, cut
                return fault
        raise ValueError(f"this topology cannot bear another {faults[0].kind}")

    def _switch(self) -> list[Blow]:
        fault = self._spared([Fault("kill-switch", switch=s.name) for s in self._topology.switches])
        return [self._blow(fault, self._random.choice([None, None, self._brief_s()]))]

    def _rack(self) -> list[Blow]:
        fault = self._spared([Fault("kill-rack", hosts=hosts) for hosts in racks(self._topology)])
        return [self._blow(fault, self._random.choice([None, None, self._brief_s()]), *fault.hosts)]

    def _bad_cable(self, kind: str, **how: float) -> list[Blow]:
        faults = [Fault(kind, tail=k.tail, head=k.head, **how) for k in self._topology.links]
        return [self._blow(self._spared(faults), self._random.choice([None, 2 * self._brief_s()]))]

    def _flap(self) -> list[Blow]:
        down_s, up_s = self._random.uniform(0.1, 2), self._random.uniform(0.1, 2)
        return self._bad_cable("flap-link", down_s=down_s, up_s=up_s)

    def _lossy(self) -> list[Blow]:
        return self._bad_cable("lossy-link", loss=self._random.uniform(0.01, 0.2))

    def _control_partition(self) -> list[Blow]:
        host = self._random.choice([self._hosts[0], *self._hosts[:: len(self._hosts) // 4]])
        return [self._blow(Fault("partition", hosts=(host,), plane="control"), self._brief_s())]

    def _controller(self) -> list[Blow]:
        """As many as may fail."""
        role = self._random.choice(["leader", "leader", "follower"])
        roles = [role, *["follower"] * (self._controllers // 2 - 1)]
        return [self._one_controller(role) for role in roles]

    def _one_controller(self, role: Role) -> Blow:
        faults = [
            *(Fault("kill-controller", controller=role, disk=d) for d in ("kept", "empty", "old")),
            Fault("pause-controller", controller=role),
            Fault("partition", controllers=(role,), plane="control"),
        ]
        lasts_s = self._random.choice([None, self._brief_s()])
        return self._blow(self._random.choice(faults), lasts_s)

    def _blackout(self) -> list[Blow]:
        """All the controllers die, and a minority with the leader may lose their disks."""
        disk = self._random.choice(["kept", "empty", "old"])
        follower = Blow(Fault("kill-controller", controller="follower"), 0, None)
        leader = Blow(Fault("kill-controller", controller="leader", disk=disk), 0, None)
        unlucky = Blow(Fault("kill-controller", controller="follower", disk=disk), 0, None)
        minority = self._controllers // 2
        return [leader, *[unlucky] * (minority - 1), *[follower] * (minority + 1)]
