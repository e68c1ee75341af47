"""Keeps calls that share a tensor in order.

A group does that for the arrays that it is given. But a packed call gives it copies: it reads its
tensors before it starts, and writes them after it ends.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from functools import cached_property

from numpy.lib.array_utils import byte_bounds
from torch import Tensor

from timeweave.client.torch.tensors import views
from timeweave.client.torch.work import Work

Bounds = list[tuple[int, int]]  # where in memory each tensor starts and ends


class Footprint:
    """The memory of one call. It is worked out only if another call is open."""

    def __init__(self, outs: Sequence[Tensor], datas: Sequence[Tensor]) -> None:
        self._outs, self._datas = tuple(outs), tuple(datas)

    @cached_property
    def written(self) -> Bounds:
        return _bounds(self._outs)

    @cached_property
    def used(self) -> Bounds:
        return self.written + _bounds(self._datas)

    def clashes(self, other: Footprint) -> bool:
        return _overlap(self.written, other.used) or _overlap(self.used, other.written)


class OpenWorks:
    def __init__(self) -> None:
        self._footprints: dict[Work, Footprint] = {}

    def wait_for_turn(self, footprint: Footprint) -> None:
        """Let open calls end if they write what a new call uses, or read what it writes."""
        for work, earlier in self._footprints.copy().items():
            if not work.is_completed() and earlier.clashes(footprint):
                work.join()

    def add(self, work: Work, footprint: Footprint) -> None:
        self._footprints[work] = footprint
        work.when_done(lambda: self._footprints.pop(work))


def _bounds(tensors: Iterable[Tensor]) -> Bounds:
    return [byte_bounds(array) for array in views(tensors) if array.size]


def _overlap(first: Bounds, second: Bounds) -> bool:
    """One sweep, since an all-to-all's lists have a tensor for each rank."""
    reach = [0, 0]
    tagged = [(*bounds, side) for side, each in enumerate((first, second)) for bounds in each]
    for start, end, side in sorted(tagged):
        if start < reach[1 - side]:
            return True
        reach[side] = max(reach[side], end)
    return False
