"""Unnamed modules from before the loop, which it then adds to the model or to an optimizer.

From then on their tensors count as given. An image lists those that have joined, so that a spare
takes the same ones in. A load of an earlier image gives them their first values again.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from timeweave.client.torch import layout
from timeweave.client.torch.contents import Contents, change_of
from timeweave.client.torch.fields import Fields, access_to
from timeweave.errors import InputError

TABLES = "_parameters", "_buffers"


class _Recruit(NamedTuple):
    module: nn.Module
    values: list[tuple[Tensor, Tensor]]  # each of its own tensors, with a first copy
    fields: dict[int, Fields]  # the first ones of those and of its tables, by id


class Recruits:
    def __init__(
        self, modules: Mapping[str, nn.Module], contents: Contents, is_saved: Callable[[Any], bool]
    ) -> None:
        self._contents, self._trained = contents, contents.trained
        self._waiting: dict[str, _Recruit] = {}  # by path
        self._joined: dict[str, _Recruit] = {}
        for path, module in modules.items():
            tensors = [it for it in _own_tensors(module) if not is_saved(it)]
            if tensors and all(layout.is_plain(it) and layout.has_bits(it) for it in tensors):
                parts = *tensors, *(vars(module)[name] for name in TABLES)
                values = [(it, it.detach().clone()) for it in tensors]
                self._waiting[path] = _Recruit(module, values, {id(it): _read(it) for it in parts})

    def get(self) -> list[str]:
        """Before the contents. One whose gradients, say, changed before it joined cannot join."""
        held = set(map(id, self._held())) if self._waiting else set()
        for path, (_, values, fields) in list(self._waiting.items()):
            if any(id(it) in held for it, _ in values):
                self._join(path)
            elif any(change_of(fields[id(it)], _read(it)) for it, _ in values):
                del self._waiting[path]
        return list(self._joined)

    def settle(self) -> None:
        """Likewise for one whose values have changed. In a plain step `Strangers` refuses that."""
        self.get()
        for path, recruit in list(self._waiting.items()):
            if not all(layout.have_equal_bits(first, it) for it, first in recruit.values):
                del self._waiting[path]

    @torch.no_grad()
    def load(self, paths: list[str]) -> None:
        """Before the contents."""
        self.settle()
        for path in (it for it in paths if it not in self._joined):
            if path not in self._waiting:
                raise InputError(f"{path} differs here: a spare must build what its rank had built")
            self._join(path)
        for path in self._joined.keys() - paths:
            for it, first in self._joined[path].values:
                if (it.shape, it.dtype) != (first.shape, first.dtype):
                    it.data = first.clone()
                else:
                    layout.fill(it, first)

    def _join(self, path: str) -> None:
        module, _, fields = self._joined[path] = self._waiting.pop(path)
        self._contents.reached.discard(id(module))
        self._contents.add(((f"{path}.{name}", vars(module)[name]) for name in TABLES), fields)

    def _held(self) -> Iterator[Tensor]:
        seen = set[nn.Module]()
        for it in self._trained:
            if isinstance(it, Optimizer):
                for group in vars(it).get("param_groups", ()):
                    yield from group["params"]
            elif isinstance(it, nn.Module):
                for _, layer in nn.Module.named_modules(it, seen):
                    yield from _own_tensors(layer)


def _own_tensors(module: nn.Module) -> list[Tensor]:
    return [it for name in TABLES for _, it in getattr(module, name).items() if it is not None]


def _read(it: Any) -> Fields:
    access = access_to(it.__class__)
    return access.read(it) if access else {}
