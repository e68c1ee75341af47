"""Work on many strands at once, with a result that does not depend on the number of cores.

A pass is dealt to a fixed number of lanes, in rounds. Each lane has its own copy of the links, and
learns what the others have changed only between two rounds, as native/rounds.c describes. So no
lane ever sees another's work half done, and any number of threads may run them.
"""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np

from timeweave.model.topology import PS_PER_S
from timeweave.model.workload import Workload
from timeweave.plan.forest import binding
from timeweave.plan.forest.binding import library

# Room for one lane's proposals in one round. Only the pages that are written take memory.
NEWS_CHANGES, SAVED_WORDS = 1 << 19, 1 << 22


class Lanes:
    def __init__(
        self,
        count: int,
        layers: int,
        shared: Workload,
        aim_s: float,
        parts: tuple[binding.Fabric, binding.Forest, binding.Rules],
        threads: Executor,
    ) -> None:
        """A link's fill is its time over `aim_s`."""
        (fabric, forest, rules), topology, rate = parts, shared.topology, shared.rate
        self._map = threads.map if count > 1 else map
        self._links = np.zeros((count, layers, len(rate)), binding.LINK)
        self._links["is_of_kind"][:, 1:], self._rate = True, np.where(rate > 0, rate, 1.0)
        self._links["price"] = np.where(rate > 0, 1.0, np.inf)
        self._links["per_byte"] = 1 / (self._rate * aim_s)
        self._links["latency_s"] = topology.latency_ps / PS_PER_S
        self._links["next_switch"] = topology.head - fabric.hosts
        self._news = np.zeros((2, count, (1 + layers) * len(rate) + NEWS_CHANGES), binding.CHANGE)
        hosts, states = fabric.hosts, fabric.hosts + 2 * fabric.leaves
        self.all = [
            binding.Lane(
                fabric=fabric,
                forest=forest,
                rules=rules,
                links=links,
                log=np.zeros(layers * len(rate), binding.CHANGE),
                random=number,
                rows=np.zeros(binding.ROWS * fabric.width + 16, np.int32),
                notes=np.zeros((hosts, binding.NOTE_BYTES), np.uint8),
                seen=np.zeros((hosts, binding.SEEN_BYTES), np.uint8),
                reached=np.zeros((states, binding.REACHED_BYTES), np.uint8),
                queue=np.zeros((2 * states + len(rate), binding.QUEUED_BYTES), np.uint8),
                queue_size=2 * states + len(rate),
                legs=np.zeros((hosts, 1 + fabric.width), np.int32),
                saved=np.zeros(SAVED_WORDS, np.int32),
                saved_size=SAVED_WORDS,
                news_size=self._news.shape[2],
            )
            for number, links in enumerate(self._links)
        ]

    @property
    def loads(self) -> np.ndarray:
        """`[layer, link]`. The first layer has all bytes, and each of the others one kind's."""
        return self._links[0]["load"].copy()

    @property
    def load(self) -> np.ndarray:
        return self._links[0, 0]["load"].copy()

    @property
    def price(self) -> np.ndarray:
        return self._links[0, 0]["price"].copy()

    @property
    def work(self) -> int:
        """All that the lanes have done, in units of about 30 ns."""
        return sum(lane.work for lane in self.all)

    def limit_kinds(self, times_s: np.ndarray) -> None:
        """How long each kind may take alone. It holds from the next `reprice`."""
        self._links["per_byte"][:, 1:] = 1 / np.outer(times_s, self._rate)

    def reprice(self, loads: np.ndarray) -> None:
        """Call this whenever the rules' sharpness or top has changed."""
        list(self._map(lambda lane: library.forest_reprice(lane, loads, loads.size), self.all))

    def run(self, task: int, strands: np.ndarray, rounds: int, expired: Callable[[], bool]) -> None:
        """Plant or improve these strands, in about this order, until the time is up."""
        count, self._news["link"][:, :, 0] = len(self.all), 0
        heard, told = (news.ctypes.data for news in self._news)
        cuts = np.linspace(0, len(strands), rounds * count + 1).astype(np.int64).tolist()

        def take_turn(own: int, start: int, stop: int) -> None:
            some = strands.ctypes.data + start * strands.itemsize, stop - start
            library.forest_turn(self.all[own], own, count, heard, told, task, *some)

        for at in range(0, rounds * count, count):
            if expired():
                break
            list(self._map(take_turn, range(count), cuts[at : at + count], cuts[at + 1 :]))
            heard, told = told, heard
        list(self._map(take_turn, range(count), [0] * count, [0] * count))

    def measure(self, function: Callable[..., None], strands: np.ndarray) -> np.ndarray:
        """Two rows, of what `forest_coarseness` or `forest_heights` finds for each strand."""
        found, count = np.empty((len(strands), 2)), len(self.all)

        def fill(lane: binding.Lane, some: np.ndarray, into: np.ndarray) -> None:
            function(lane, some, len(some), into)

        list(
            self._map(fill, self.all, np.array_split(strands, count), np.array_split(found, count))
        )
        return found.T
