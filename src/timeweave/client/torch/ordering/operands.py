"""One call's tensors, fixed as the call is made, and the bytes that it shares with other calls."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from timeweave.cached import cached_property
from timeweave.client.buffers.arguments import overlap
from timeweave.client.torch.backend.collectives import Part
from timeweave.client.torch.backend.tensors import memory_of, reach
from timeweave.errors import InputError

Tensors = Sequence[Tensor]


class Footprint:
    """The bytes of some tensors. They are worked out only if another call is open."""

    def __init__(self, tensors: Tensors) -> None:
        self._tensors = tensors

    def meets(self, other: Footprint) -> bool:
        """Whether they share a byte."""
        if not _cross(self.bounds, other.bounds):
            return False
        if not (self._has_gaps or other._has_gaps):
            return True
        return overlap(self.arrays, other.arrays) or not self._sparse.isdisjoint(other._sparse)

    @cached_property
    def arrays(self) -> list[np.ndarray]:
        arrays = []
        for tensor in self._tensors:
            with contextlib.suppress(InputError):  # it has none, and its call is refused
                arrays.append(memory_of(tensor))
        return arrays

    @cached_property
    def _sparse(self) -> set[int]:
        """Their memory is replaced, so the objects stand for it."""
        return {id(tensor) for tensor in self._tensors if tensor.is_sparse}

    @cached_property
    def _has_gaps(self) -> bool:
        return not all(each.is_sparse or each.is_contiguous() for each in self._tensors)

    @cached_property
    def bounds(self) -> list[tuple[int, int]]:
        """Where each starts and ends."""
        bounds = []
        for tensor in self._tensors:
            if tensor.is_sparse:
                bounds.append((id(tensor), id(tensor) + 1))
            elif tensor.layout is torch.strided and tensor.numel() and (start := tensor.data_ptr()):
                bounds.append((start, start + reach(tensor) * tensor.itemsize))
        return bounds


class Operands:
    """`outs` and `datas` alias the caller's tensors, so it may point or reshape those anew."""

    unawaited: tuple[Any, ...] = ()  # results of functional collectives, which may be open
    _lazy: tuple[Tensor, ...] = ()  # conjugated or negated views, whose bytes are not their values

    def __init__(self, outs: Tensors, datas: Tensors, sent: Tensor | None = None) -> None:
        """`sent` is among the `outs` of a broadcast, but this rank only reads it."""
        self._aliases: dict[int, Tensor] = {}
        self.outs = self._written = [*map(self._alias, outs)]
        self.datas = self.outs if datas is outs else [*map(self._alias, datas)]
        if sent is not None:
            self._written = [out for out in self.outs if out is not self._alias(sent)]

    @classmethod
    def of_aliases(cls, outs: list[Tensor], datas: list[Tensor]) -> Operands:
        """For plain tensors that the program does not hold."""
        operands = cls.__new__(cls)
        operands.outs = operands._written = outs
        operands.datas = datas
        return operands

    @cached_property
    def written(self) -> Footprint:
        return Footprint(self._written)

    @cached_property
    def read(self) -> Footprint:
        return Footprint(self.datas)

    @cached_property
    def used(self) -> Footprint:
        return Footprint(self.tensors)

    @property
    def tensors(self) -> list[Tensor]:
        return self.outs if self.datas is self.outs else self.outs + self.datas

    def clashes(self, other: Operands) -> bool:
        return self.written.meets(other.used) or self.used.meets(other.written)

    def apply(self, start: Callable[..., Iterable[Part]], *first: Any) -> list[Part]:
        """`start` also gets the outputs and the inputs, with plain copies of lazy views."""
        if not self._lazy:
            return [*start(*first, self.outs, self.datas)]
        plain = {id(view): view.resolve_conj().resolve_neg() for view in self._lazy}
        sides = ([plain.get(id(each), each) for each in side] for side in (self.outs, self.datas))
        *earlier, last = start(*first, *sides)
        written = [out for out in self._written if id(out) in plain]

        def write_back() -> None:
            with torch.inference_mode():  # in which any tensor may be written, on any thread
                for out in written:
                    out.copy_(plain[id(out)])

        return [*earlier, last.then(write_back)]

    def _alias(self, tensor: Any) -> Tensor:
        if (alias := self._aliases.get(key := id(tensor))) is None:
            if type(tensor) is not Tensor:
                if not isinstance(tensor, Tensor):
                    raise InputError(f"it takes tensors, not {type(tensor).__name__}")
                if hasattr(result := tensor, "trigger_wait"):
                    self.unawaited += () if result.completed else (result,)
                    tensor = result.elem
            alias = self._aliases[key] = tensor if tensor.is_sparse else tensor.data
            if alias.is_conj() or alias.is_neg():
                self._lazy += (alias,)
        return alias


def _cross(first: list[tuple[int, int]], second: list[tuple[int, int]]) -> bool:
    """One sweep, since an all-to-all's lists have a tensor for each rank."""
    if len(first) == 1:
        ((start, end),) = first
        for low, high in second:  # noqa: SIM110, as this is on every call's path
            if low < end and start < high:
                return True
        return False
    reach = [0, 0]
    tagged = [(*bounds, side) for side, each in enumerate((first, second)) for bounds in each]
    for start, end, side in sorted(tagged):
        if start < reach[1 - side]:
            return True
        reach[side] = max(reach[side], end)
    return False
