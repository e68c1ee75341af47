"""An object's small data as the state first took it in, for a return to before then."""

from __future__ import annotations

from collections.abc import Container
from concurrent.futures import Executor
from queue import Queue
from threading import Thread
from types import SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor

from timeweave.client.torch import layout
from timeweave.client.torch.bulk import COLLECTIONS, MOST_BYTES
from timeweave.client.torch.fields import (
    ATTRIBUTES,
    TRAINED,
    Access,
    Fields,
    access_to,
    is_programs,
)
from timeweave.client.torch.training import MOST_SEARCHED

DEPTH = 3


class Snapshot:
    def __init__(self, it: Any, saved: Container[int], storages: Container[int]) -> None:
        self._saved, self._storages = saved, storages  # the ids of what a load puts back
        self._fields: dict[int, tuple[Any, Access, Fields]] = {}
        self._tensors: list[tuple[Tensor, Tensor]] = []
        self._take(it, DEPTH)

    def put_back(self) -> None:
        for it, access, fields in self._fields.values():
            access.write(it, fields)
        for tensor, value in self._tensors:
            if not tensor.equal(value):
                tensor.copy_(value)

    def _take(self, it: Any, depth: int) -> None:
        if not (access := access_to(it.__class__)) or isinstance(it, (*TRAINED, Queue)):
            return
        if isinstance(it, Tensor):
            is_unsaved = layout.has_bits(it) and layout.storage_id(it) not in self._storages
            if (is_unsaved or depth == DEPTH) and (
                own := layout.local(it).detach()
            ).nbytes <= MOST_BYTES:
                self._tensors.append((own, own.clone()))
            return
        is_long = isinstance(it, COLLECTIONS) and len(it) > MOST_SEARCHED
        is_own = is_programs(type(it).__module__) or type(it) is SimpleNamespace
        if is_long or (access is ATTRIBUTES and not is_own):
            return
        if isinstance(it, np.ndarray) and it.nbytes > MOST_BYTES:
            return
        held = access.read(it)
        if any(isinstance(each, Thread | Executor) for each in held.values()):
            return
        self._fields[id(it)] = it, access, held
        for each in held.values() if depth and access.label else ():
            if id(each) not in self._saved and id(each) not in self._fields:
                self._take(each, depth - 1)
