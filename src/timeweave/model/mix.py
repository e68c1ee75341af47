"""A mix: the calls that several groups of one job have in flight together."""

from __future__ import annotations

from dataclasses import dataclass, replace

import msgspec
import numpy as np

from timeweave.model.schedule import Schedule
from timeweave.model.topology import Topology
from timeweave.model.workload import Workload


class Skew(msgspec.Struct, frozen=True):
    """Counts that are drawn afresh at every step, alike in every process."""

    exponent: float  # the k-th most popular receiver is chosen in proportion to k ** -exponent
    token_bytes: int
    seed: int

    def matrix(self, ranks: int, size: int, step: int) -> np.ndarray:
        """Bytes from each rank (row) to each; every row comes to `size`."""
        rng = np.random.default_rng((self.seed, step % 2**64))
        popularity = rng.permutation(np.arange(1.0, ranks + 1) ** -self.exponent)
        tokens = rng.multinomial(size // self.token_bytes, popularity / popularity.sum(), ranks)
        return tokens * self.token_bytes


@dataclass(frozen=True, eq=False)
class Call:
    """One group's collective."""

    kind: str  # the name of its entry in `groups`
    name: str  # unique in the mix
    ranks: tuple[int, ...]  # the job's ranks that take part, ascending
    workload: Workload  # with a skew, its counts are the expected ones, which are even
    skew: Skew | None = None
    combines: bool = False  # with experts: results return, on the schedule that their tokens take

    def at(self, step: int) -> Call:
        """The call with the counts of that step."""
        if self.skew is None:
            return self
        matrix = self.skew.matrix(len(self.ranks), self.workload.size or 0, step)
        exact = replace(self.workload, size=None, matrix=matrix, varying=False)
        return replace(self, workload=exact, skew=None)


@dataclass(frozen=True, eq=False)
class Mix:
    """There is at least one call. All share a topology, and the links and relays to avoid."""

    hosts: tuple[int, ...]  # the job's, in rank order
    ranks: tuple[int, ...]  # how many each of them has
    calls: tuple[Call, ...]

    @property
    def topology(self) -> Topology:
        return self.calls[0].workload.topology

    @property
    def rate(self) -> np.ndarray:
        return self.calls[0].workload.rate

    @property
    def workloads(self) -> list[Workload]:
        """Those of the calls that move something between hosts."""
        return [call.workload for call in self.calls if not call.workload.moves_nothing]

    def at(self, step: int) -> Mix:
        return replace(self, calls=tuple(call.at(step) for call in self.calls))

    def changed(self, **fields: object) -> Mix:
        """With these fields of every call's workload replaced, such as `topology`."""
        calls = (replace(c, workload=replace(c.workload, **fields)) for c in self.calls)  # type: ignore[arg-type]
        return replace(self, calls=tuple(calls))

    def on(self, hosts: tuple[int, ...]) -> Mix:
        """The same job on other hosts, which have as many ranks as those that they replace."""
        moved = dict(zip(self.hosts, hosts, strict=True))
        calls = (
            replace(
                c,
                workload=replace(c.workload, hosts=tuple(map(moved.__getitem__, c.workload.hosts))),
            )
            for c in self.calls
        )
        return Mix(hosts, self.ranks, tuple(calls))


@dataclass(frozen=True, eq=False)
class MixSchedule:
    mix: Mix
    schedules: tuple[Schedule, ...]  # one for each call, on its share of the links and buffers
    price: np.ndarray  # of each link: the certificate of the joint bound
