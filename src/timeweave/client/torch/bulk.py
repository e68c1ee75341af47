"""What a hook can reach, but is too large to copy in each step. It must stay as it is."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Container, Iterator
from typing import Any

import numpy as np
from torch import Tensor
from xxhash import xxh3_64

from timeweave.client.torch import layout
from timeweave.client.torch.fields import ATOMS, attributes, is_programs
from timeweave.errors import InputError

MOST_BYTES = 16 << 20
ITEM_BYTES, TENSOR_BYTES = 1 << 10, 1 << 16  # which take as long to save as any item or tensor
FEW_ITEMS = 32
COLLECTIONS = list, tuple, dict, set, deque
CHECK_SHARE = 0.01  # of the time


class Bulk:
    def __init__(self, saved: Container[int]) -> None:
        self._saved = saved  # by id
        self._watched: dict[str, Any] = {}
        self._digests: dict[str, int] = {}
        self._checks, self._due_s = 0, 0.0

    def takes(self, path: str, it: Any) -> bool:
        if isinstance(it, COLLECTIONS) and len(it) <= FEW_ITEMS:
            return False  # each is judged by itself
        size = 0
        for each in self._members(it, set()):
            is_array = isinstance(each, Tensor | np.ndarray)
            size += max(TENSOR_BYTES, layout.local(each).nbytes) if is_array else ITEM_BYTES
            if size > MOST_BYTES:
                self._watched[path] = it
                return True
        return False

    def check_if_due(self) -> None:
        self._checks += 1
        if self._checks <= 3 or time.monotonic() > self._due_s:
            self.check()

    def check(self) -> None:
        start_s = time.monotonic()
        for path, it in self._watched.items():
            if self._digests.setdefault(path, digest := self._digest(it)) != digest:
                raise InputError(
                    f"a step has changed {path}, which is large and not in the state, so a failure "
                    "would lose that: name it in `replicated` or `sharded`, or keep it on a module"
                )
        self._due_s = start_s + (time.monotonic() - start_s) / CHECK_SHARE

    def _digest(self, it: Any) -> int:
        digest = xxh3_64()
        for each in self._members(it, set()):
            if isinstance(each, Tensor):
                digest.update(layout.bytes_of(layout.local(each)).data)
            elif isinstance(each, np.ndarray):
                digest.update(
                    each.tobytes() if each.dtype.hasobject else each.ravel().view("B").data
                )
            else:
                digest.update(ascii(each if type(each) in ATOMS else type(each)).encode())
        return digest.intdigest()

    def _members(self, it: Any, seen: set[int]) -> Iterator[Any]:
        if id(it) in self._saved or id(it) in seen or isinstance(it, np.memmap):
            return
        if not isinstance(it, Tensor) or layout.has_bits(it):
            yield it
        if isinstance(it, COLLECTIONS):
            seen.add(id(it))
            for member in list(it.values() if isinstance(it, dict) else it):
                yield from self._members(member, seen)
                is_sample = id(member) not in self._saved and is_programs(type(member).__module__)
                for value in attributes(member).values() if is_sample else ():
                    if type(value) in ATOMS or isinstance(value, Tensor | np.ndarray):
                        yield from self._members(value, seen)
