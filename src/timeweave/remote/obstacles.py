"""What a switch or host may do that hinders hashing or tracing, and what its operator can change.

Agents meet these as they trace their routes, and a survey looks for them before any job.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence
from math import log2
from typing import Literal

import msgspec

Kind = Literal[
    "silent",
    "bridged",
    "unnamed",
    "parallel",
    "no-ports",
    "one-seed",
    "unsteady",
    "old-kernel",
    "no-addresses",
    "shared-port",
]
Fork = tuple[str, int, Hashable]  # a switch, the number of its ways on, and the one that it took
MOST_NAMED = 12
SILENCE_BITS = 2  # what an unanswered probe takes back: a dead link also leaves only one choice

_ADVICE: dict[Kind, str] = {
    "silent": "no answer to probes from {}. Let switches send ICMP time-exceeded messages, and "
    "hosts receive them",
    "bridged": "probes pass unseen through {}. Let switches route, or state each set of equal "
    "paths as one link",
    "unnamed": "answers from {} match no known address. Apply the topology that `survey` writes",
    "parallel": "parallel links into {} cannot be told apart. Let switches answer from the "
    "incoming port (Linux: net.ipv4.icmp_errors_use_inbound_ifaddr=1)",
    "no-ports": "no source port changes the link taken at {}. Unless the other links are down, "
    "let switches hash ports (on Linux, as `timeweave routes --sysctls` says)",
    "one-seed": "the link taken at {} follows from the choice before it. Let each switch hash "
    "ports with a seed of its own (Linux: net.ipv4.fib_multipath_hash_seed)",
    "unsteady": "one source port takes several paths from {}. Let switches hash addresses and "
    "ports alone, or state each set of equal paths as one link",
    "old-kernel": "the kernel of {} does not say who answered a probe. Install Linux 5.8 or later",
    "no-addresses": "the ports of {} have no known addresses. Apply the topology that "
    "`survey --subnet` writes",
    "shared-port": "Linux sends or receives for several ports of {} by one interface. Give each "
    "port's address a routing rule: run the commands in the agent's log, or give the agent "
    "CAP_NET_ADMIN, with which it does that itself",
}


class Obstacle(msgspec.Struct, frozen=True, order=True):
    kind: Kind
    node: str  # a switch or a host


def listed(names: Collection[str]) -> str:
    more = f" and {len(names) - MOST_NAMED} more" * (len(names) > MOST_NAMED)
    return ", ".join(list(names)[:MOST_NAMED]) + more


def advice(obstacles: Iterable[Obstacle], prefix: str = "") -> list[str]:
    """A line for each kind. `prefix` begins those that matter only where switches hash."""
    nodes: dict[Kind, list[str]] = defaultdict(list)
    for obstacle in sorted(set(obstacles)):
        nodes[obstacle.kind].append(obstacle.node)
    return [
        prefix * (kind != "shared-port") + _ADVICE[kind].format(listed(names))
        for kind, names in nodes.items()
    ]


class Choices:
    """Finds the switches whose choice of link does not depend on a flow's ports.

    Two flows between the same addresses, which reach a switch by the same links, leave it by the
    same one of `n` once in `n` times. Each such repeat counts `log2(n)` bits against the switch,
    and one difference clears it.
    """

    def __init__(self, sure_bits: float) -> None:
        self._sure_bits = sure_bits
        self._last: dict[Hashable, Hashable] = {}
        self._bits: dict[Obstacle, float] = defaultdict(float)

    def note(self, ends: Hashable, forks: Sequence[Fork]) -> None:
        """A new flow between these addresses was seen to make these choices."""
        for depth, (switch, options, taken) in enumerate(forks):
            key = ends, *forks[:depth], switch
            obstacle = Obstacle("one-seed" if depth else "no-ports", switch)
            if key in self._last:
                bits = self._bits[obstacle] + log2(options)
                self._bits[obstacle] = bits if self._last[key] == taken else 0
            self._last[key] = taken

    def note_silence(self) -> None:
        for obstacle, bits in self._bits.items():
            if bits < self._sure_bits:
                self._bits[obstacle] = max(bits - SILENCE_BITS, 0)

    def obstacles(self) -> Iterator[Obstacle]:
        return (obstacle for obstacle, bits in self._bits.items() if bits >= self._sure_bits)
