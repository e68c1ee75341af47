"""Keeps a worker's images as the sharded state of its supervisor's `Loop`."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from timeweave.client.elastic.recovery import Restore, gather
from timeweave.client.elastic.shards import Shards
from timeweave.client.elastic.state import Section, State
from timeweave.client.group import Group
from timeweave.client.supervision.images import SECTIONS, Image, SharedSection

# One try of a reform lasts as long as the arrival timeout, and only its end brings a warning. A
# supervisor never computes, so it needs none of the program's long timeout to come.
REFORM_TRY_S = 30.0
EVERYWHERE_BYTES = 1 << 20  # of all ranks' own sections together, up to which each rank keeps all
EVERYWHERE_RANKS = 96  # the generators alone take 10 KiB


class Images(Shards):
    """Keeps the worker's images as a sharded state."""

    def __init__(self, state: State, image: Image, group: Group, stop_worker: Callable[..., None]):
        self.shards = np.zeros((SECTIONS, group._identity.size), np.int64)  # by section and rank
        self._stop_worker, self._arrival_timeout_s = stop_worker, group.arrival_timeout_s
        self._own = image[-1]
        self._has_shards = False  # some rank has named one, as all have learnt in this generation
        state.sections = [_Bytes(n, it, self.shards[n]) for n, it in enumerate(image)]
        super().__init__(state, from_floor=True)

    def recover(self, restore: Restore | None, steps: int) -> None:
        self._stop_worker(even_if_closed=True)
        self.group.arrival_timeout_s = self._arrival_timeout_s
        shards, self._has_shards = np.empty_like(self.shards), False
        self.group.all_reduce(shards, self.shards, op="max")  # a spare has had no worker to ask
        self.shards[:] = shards
        super().recover(restore, steps)

    def start_copies(self) -> None:
        """A job that names only replicas should outlive any loss that leaves one of them.

        But each rank has its own generators and buffers. So all ranks keep those, if small.
        """
        if not self._copy_everywhere() or any(it.lags for it in self._shelves[:-1]):
            super().start_copies()

    def _copy_everywhere(self) -> bool:
        """Whether every rank now has every rank's own section."""
        group, shelf, number = self.group, self._shelves[-1], self.state.number
        if self._has_shards or self.shards[:-1].any() or not 2 < group.size <= EVERYWHERE_RANKS:
            return False
        self.keep()
        own = shelf.own_at(number)
        is_named = any(it.name[0] in "'\"" for it in self._own.read())  # the Job's have no quotes
        sizes_bytes, are_named = gather(group, np.array([len(own.data), is_named])).T.tolist()
        self._has_shards = any(are_named)
        if self._has_shards or max(sizes_bytes) * group.size > EVERYWHERE_BYTES:
            return False
        table = gather(group, np.pad(own.data, (0, max(sizes_bytes) - len(own.data))))
        for rank, size_bytes in enumerate(sizes_bytes):
            if not shelf._find(number, rank):
                (image := shelf._new_image()).open(size_bytes)[:] = table[rank, :size_bytes]
                image.label = own.label._replace(shard=rank, size_bytes=size_bytes)
                shelf.images.append(image)
        return True

    def end_generation(self) -> None:
        self._stop_worker()
        self.group.arrival_timeout_s = min(self._arrival_timeout_s, REFORM_TRY_S)

    def put_back(self) -> None:
        """A worker is replaced, and never put back."""


class _Bytes(Section):
    varies = True

    def __init__(self, index: int, section: SharedSection, shards: np.ndarray) -> None:
        super().__init__([f"section {index}"], lambda rank: shards[rank % len(shards)])
        self._section = section

    def save(self, allocate: Callable[[int], np.ndarray]) -> int:
        data = self._section.whole()
        allocate(len(data))[:] = data
        return len(data)

    def load(self, data: np.ndarray) -> None:
        self._section.room(len(data))[:] = data
