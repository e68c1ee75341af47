"""All that a trainer's modules and optimizers hold, whether or not a `state_dict` shows it.

What they hold as the loop begins is *given*. A spare has built the same, so a given object is known
in every process by its path, such as `model._modules['norm']._buffers`.

1. A given object is put back in place, so the program's references to it stay good.
2. An image has each field that is no longer the given one, and the elements of every tensor.
3. Elements that a `state_dict` has shown are in that one's image, and are only pointed to.
4. What cannot be saved is refused, by its path, after the step that stored it.
"""

from __future__ import annotations

import importlib
import io
import pickle
from collections import deque
from collections.abc import Hashable, Iterable, Mapping
from operator import getitem, is_
from types import FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import ref

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh
from torch.nn.parameter import is_lazy
from torch.optim import Optimizer

from timeweave.client.torch import layout, training
from timeweave.client.torch.closures import Closures, given_cells
from timeweave.client.torch.ddp import UsedParameters
from timeweave.client.torch.fields import (
    ATOMS,
    GENERATORS,
    TRAINED,
    Access,
    Fields,
    access_to,
    write_nothing,
    write_tensor,
)
from timeweave.client.torch.handles import Handles, Loaded
from timeweave.client.torch.pickling import CANNOT_PICKLE, reduce_mesh, unpickle
from timeweave.errors import InputError

# These end with their generation, or are made again when `step.is_restored`.
PASSING = "timeweave.", "torch.utils.data.dataloader", "torch.distributed.pipelining"


class Shown(NamedTuple):
    """A tensor of a `state_dict`."""

    entry: str
    number: int


class Record(NamedTuple):
    """Of a tensor."""

    path: str | None  # if it is given
    place: layout.Place | None  # if it is plain
    value: Tensor | Shown | None  # None for a frozen or lazy one that is as it was given


class Change(NamedTuple):
    removed: list[tuple[int, Any]]  # keys, with their places
    values: Fields
    order: list[Any] | None  # of the keys, unless new ones simply follow the given


class _Given(NamedTuple):
    it: Any
    access: Access
    fields: Fields


class _Slot(int):
    """In a pickle, the tensor of the record with this number."""


class Contents:
    def __init__(self, roots: Mapping[str, Any], shown: Mapping[Hashable, Shown]) -> None:
        """It does not look into roots that only their own `state_dict` understands."""
        self.paths: dict[int, str] = {}  # by id
        self.storages = layout.Storages()
        self.made: set[int] = set()  # the ids of the other objects in the last image
        self.uses: list[UsedParameters] = []
        self._objects: dict[str, Any] = {}
        self._given: dict[str, _Given] = {}
        self._frozen: dict[str, Tensor] = {}
        self._lazy: dict[str, type] = {}
        self._shown, self._fsdps = set(shown), set[int]()
        self._closures, self._handles = Closures(self.paths), Handles()
        # Nobody calls the `state_dict` of an optimizer's or a scheduler's helper.
        owners = tuple(f"{path}." for path, it in roots.items() if isinstance(it, TRAINED))
        for path, it in *roots.items(), *given_cells():
            if not (isinstance(it, (*TRAINED, *GENERATORS, Tensor)) or path.startswith(owners)):
                self.paths[id(it)], self._objects[path] = path, it
        self.add(roots.items())

    @property
    def trained(self) -> list[Any]:
        return [each.it for each in self._given.values() if isinstance(each.it, TRAINED)]

    def add(self, roots: Iterable[tuple[str, Any]]) -> None:
        waiting = deque(roots)
        while waiting:
            path, it = waiting.popleft()
            self._objects[path] = it
            if id(it) in self.paths:
                continue
            self.paths[id(it)] = path
            training.refuse_unfit(path, it)
            if isinstance(it, nn.parallel.DistributedDataParallel):
                self.uses.append(UsedParameters(it))  # now, so that its hook counts as given
            if not (access := access_to(it.__class__)) or _is_trainer(it, held := access.read(it)):
                continue
            if id(it) not in self._fsdps and access.write is not write_nothing:
                self._given[path] = _Given(it, access, held)
            if isinstance(it, Tensor):
                self._add_tensor(path, it)
            self._fsdps |= training.tables_of_fsdp(it)
            waiting += ((f"{path}.fsdp[{n}]", of) for n, of in enumerate(training.fsdp_parts(it)))
            for number, (key, value) in enumerate(held.items() if access.label else ()):
                if type(value) not in ATOMS:
                    step = access.label.format(key if isinstance(key, str) else number)
                    waiting.append((path + step, value))

    def get(self, shown: Mapping[Hashable, Shown]) -> tuple[bytes, list[Record]]:
        changes = {
            path: change
            for path, (it, access, fields) in self._given.items()
            if (change := _change(fields, access.read(it)))
        }
        for values in (change.values for change in changes.values()):
            for key in [key for key in values if type(key) is str and _is_passing(values[key])]:
                del values[key]
        try:
            text, pickler = self._pickle((changes, []))
            added = [(self._given[path].it, change.values) for path, change in changes.items()]
            added += [(it, it) for change in changes.values() for it in change.values.values()]
            if hooks := self._handles.kept_outside(added, pickler.made):
                text, pickler = self._pickle((changes, hooks))
        except CANNOT_PICKLE as error:
            raise InputError(
                f"{self._blame(changes)} has changed in the loop, and could not be put back after "
                f"a failure ({error}): set it before the loop, or keep it outside the model"
            ) from error
        self.made, numbers = pickler.made, dict[int, int]()

        def record(path: str | None, tensor: Tensor) -> Record:
            place = self.storages.place_of(tensor, numbers) if layout.is_plain(tensor) else None
            is_frozen = path in self._frozen and _have_equal_bits(self._frozen[path], tensor)
            if is_frozen or (path and is_lazy(tensor)):
                return Record(path, place, None)
            is_whole = place or path or tensor is layout.local(tensor)
            key = layout.elements_id(tensor) if is_whole else id(tensor)
            return Record(path, place, shown.get(key, tensor))

        tensors = [(path, it) for path, (it, *_) in self._given.items() if isinstance(it, Tensor)]
        records = [record(None, tensor) for tensor in pickler.tensors]
        return text, records + [record(*each) for each in tensors if not layout.is_hollow(each[1])]

    @torch.no_grad()
    def set(self, saved: tuple[bytes, list[Record]], shown: Mapping[str, list[Tensor]]) -> None:
        (text, records), loader = saved, self.storages.loader()

        def put(path: str | None, place: layout.Place | None, value: Any) -> Tensor:
            old: Any = self.find(path) if path else None
            if isinstance(value, Shown):
                value = shown[value.entry][value.number]
            elif path in self._lazy and value is None:
                old.data, old.__class__ = torch.empty(0, dtype=old.dtype), self._lazy[path]
                return old
            elif path and value is None:
                value = self._frozen[path]
            if is_lazy(old):
                old.materialize(value.shape)
            if place:
                return loader.put(layout.local(value), place, old)
            return value.clone() if old is None else layout.local(old).copy_(layout.local(value))

        tensors = [put(*record) for record in reversed(records)][::-1]  # the given ones first
        changes, hooks = unpickle(
            text, lambda it: tensors[it] if isinstance(it, int) else self.find(it)
        )
        for path in changes:
            self.find(path)
        for path, (it, access, fields) in self._given.items():
            fields = _changed(fields, changes[path]) if path in changes else fields
            if _change(fields, access.read(it)):
                access.write(it, fields)
        for table, key in hooks:
            table[key] = Loaded(table, key)

    def _add_tensor(self, path: str, tensor: Tensor) -> None:
        if is_lazy(tensor):
            self._lazy[path] = type(tensor)
        self.storages.add(path, tensor)
        is_frozen = isinstance(tensor, nn.Parameter) and not tensor.requires_grad
        has_bits = layout.is_plain(own := layout.local(tensor)) and not layout.is_hollow(own)
        if is_frozen and has_bits and layout.elements_id(tensor) not in self._shown:
            self._frozen[path] = own.detach().clone()

    def find(self, path: str) -> Any:
        if path not in self._objects:
            raise InputError(f"{path} is missing here: a spare must build what its rank had built")
        return self._objects[path]

    def _pickle(self, value: Any) -> tuple[bytes, _Pickler]:
        (pickler := _Pickler(text := io.BytesIO(), self.paths, self._closures)).dump(value)
        return text.getvalue(), pickler

    def _blame(self, changes: dict[str, Change]) -> str:
        for path, change in changes.items():
            for key, value in change.values.items():
                try:
                    self._pickle((key, value))
                except CANNOT_PICKLE:
                    return path + self._given[path].access.label.format(key)
        return "a part of the model"


def _is_passing(value: Any) -> bool:
    """An attribute that holds one is put back as it was given. Elsewhere it becomes None."""
    return isinstance(value, dist.Work) or str(type(value).__module__).startswith(PASSING)


def _is_trainer(it: Any, fields: Fields) -> bool:
    """A model may point back to the object that runs the loop, which is no part of it."""
    if "__class__" not in fields or isinstance(it, TRAINED):
        return False
    held = fields.values()
    has_job = any(type(each).__module__ == "timeweave.client.torch.elastic" for each in held)
    kinds = nn.Module, Optimizer
    return has_job or all(any(isinstance(each, kind) for each in held) for kind in kinds)


def _have_equal_bits(kept: Tensor, tensor: Tensor) -> bool:
    is_alike = (kept.shape, kept.dtype) == ((own := layout.local(tensor)).shape, own.dtype)
    return is_alike and np.array_equal(layout.bytes_of(kept), layout.bytes_of(own))


def _change(old: Fields, new: Fields) -> Change | None:
    if len(old) == len(new) and all(map(is_, (*old, *old.values()), (*new, *new.values()))):
        return None
    values = {key: value for key, value in new.items() if key not in old or old[key] is not value}
    change = Change([(n, key) for n, key in enumerate(old) if key not in new], values, None)
    places = {key: place for place, key in enumerate(_changed(old, change))}
    is_in_order = all(places[key] == place for place, key in enumerate(new))
    return change if is_in_order else change._replace(order=list(new))


def _changed(old: Fields, change: Change) -> Fields:
    new, keys = old | change.values, list(old)
    for place, key in change.removed:  # each process numbers its hooks for itself
        new.pop(keys[place] if type(key) is int else key, None)
    return (
        new if change.order is None else {key: new[key] for key in change.order if key in new} | new
    )


class _Pickler(pickle.Pickler):
    def __init__(self, text: io.BytesIO, paths: dict[int, str], closures: Closures) -> None:
        super().__init__(text, protocol=5)
        self._closures = closures
        self._paths, self.tensors, self.made = paths, list[Tensor](), set[int]()

    def persistent_id(self, value: Any) -> str | int | None:
        return int(value) if type(value) is _Slot else self._paths.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        self.made.add(id(value))
        if isinstance(value, Change):
            return NotImplemented
        if isinstance(value, Tensor):
            return self._reduce_tensor(value)
        if isinstance(value, DeviceMesh):
            return reduce_mesh(value)
        if isinstance(value, dist.ProcessGroup):
            return _group, (value.group_name,)
        if isinstance(value, Loaded):
            return getitem, ([value.func], 0)
        if _is_passing(value):
            return type(None), ()
        if isinstance(value, ModuleType):
            return importlib.import_module, (value.__name__,)
        if type(value) is ref:
            return ref, (set() if (target := value()) is None else target,)
        if isinstance(value, FunctionType) and "<" in value.__qualname__:
            return self._closures.reduce(value)
        return NotImplemented

    def _reduce_tensor(self, tensor: Tensor) -> Any:
        if layout.is_hollow(tensor):
            return _hollow, (tensor.shape, tensor.dtype)
        self.tensors.append(tensor)
        slot, access = _Slot(len(self.tensors) - 1), access_to(Tensor)
        assert access
        if not layout.is_plain(tensor):
            return _of_class, (slot, None)
        return _of_class, (slot, type(tensor)), access.read(tensor), None, None, write_tensor


def _of_class(tensor: Tensor, kind: type | None) -> Tensor:
    return tensor if kind in (None, Tensor) else Tensor._make_subclass(kind, tensor)


def _group(name: str) -> dist.ProcessGroup:
    return dist.distributed_c10d._resolve_process_group(name)


def _hollow(shape: torch.Size, dtype: torch.dtype) -> Tensor:
    (tensor := torch.empty(shape, dtype=dtype, device="cpu")).untyped_storage().resize_(0)
    return tensor
