"""The workload as an all-gather.

A reduce-scatter is an all-gather on the reversed graph, run backwards in time, so the rest of this
package speaks only of copying. Links keep their numbers; only their ends are swapped.
"""

from __future__ import annotations

from dataclasses import dataclass, replace

import numpy as np

from timeweave.errors import InputError
from timeweave.model.workload import Workload
from timeweave.plan.build import relay_room


@dataclass(frozen=True, eq=False)
class Network:
    workload: Workload
    backward: bool  # whether this is a reduce-scatter, seen in reverse
    tail: np.ndarray
    head: np.ndarray
    shard: np.ndarray  # bytes that start at each host
    relays: np.ndarray  # whether each host may pass on what it receives
    room: np.ndarray  # bytes that each host may hold while they wait to be passed on

    @classmethod
    def of(cls, workload: Workload) -> Network:
        topology = workload.topology
        backward = workload.collective == "reduce-scatter"
        tail, head = (topology.head, topology.tail) if backward else (topology.tail, topology.head)
        room = relay_room(workload)
        return cls(workload, backward, tail, head, workload.demand, workload.may_relay, room)

    @property
    def host_count(self) -> int:
        return len(self.shard)

    @property
    def node_count(self) -> int:
        return len(self.workload.topology.names)

    @property
    def in_job(self) -> np.ndarray:
        return self.workload.in_job

    @property
    def active(self) -> np.ndarray:
        return self.in_job | self.relays

    @property
    def rate(self) -> np.ndarray:
        return self.workload.rate

    @property
    def message_cost_ps(self) -> int:
        return self.workload.message_cost_ps

    def only_relays(self, allowed: np.ndarray) -> Network:
        return replace(self, relays=self.relays & allowed)

    def unreachable(self, origin: int, receiver: int, because: str = "") -> InputError:
        names = self.workload.topology.names
        source, target = (receiver, origin) if self.backward else (origin, receiver)
        return InputError(f"no path leads from {names[source]} to {names[target]}{because}")
