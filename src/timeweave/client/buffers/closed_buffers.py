"""What is kept of a closed group's failed call: its buffers, while the program has them."""

from __future__ import annotations

import weakref
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np

from timeweave.client.buffers.arguments import without_gaps
from timeweave.client.buffers.memory import Segment


def _weakly(array: np.ndarray) -> Callable[[], np.ndarray | None]:
    """Gives a view of the same bytes, until their owner has gone."""
    owner: Any = array
    while isinstance(owner, np.ndarray) and owner.base is not None:
        owner = owner.base
    if not (isinstance(owner, Segment) or (isinstance(owner, np.ndarray) and owner.flags.owndata)):
        return lambda: array  # another library's memory can outlive the object that lent it
    reference = weakref.ref(owner)
    layout = {"data": (array.ctypes.data, False), "shape": array.shape, "strides": array.strides}
    interface = layout | {"typestr": f"|V{array.itemsize}", "version": 3}

    def view() -> np.ndarray | None:
        if (alive := reference()) is None:
            return None
        return np.asarray(SimpleNamespace(__array_interface__=interface, owner=alive))

    return view


class Remains:
    def __init__(self, outs: list[np.ndarray], datas: list[np.ndarray], failure: str) -> None:
        self._outs = [_weakly(view) for array in outs for view in without_gaps(array)]
        self._datas = [_weakly(view) for array in datas for view in without_gaps(array)]
        self.failure = failure

    @property
    def outs(self) -> list[np.ndarray]:
        return [array for view in self._outs if (array := view()) is not None]

    @property
    def datas(self) -> list[np.ndarray]:
        return [array for view in self._datas if (array := view()) is not None]
