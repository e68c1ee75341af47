"""All that a trainer's modules and optimizers hold, whether or not a `state_dict` shows it.

What they hold as the loop begins is *given*. A spare has built the same, so a given object is known
in every process by its path, such as `model._modules['norm']._buffers`.

1. A given object is put back in place, so the program's references to it stay good.
2. An image has each field that is no longer the given one, and the elements of every tensor.
3. Elements that a `state_dict` has shown are in that one's image, and are only pointed to.
4. What cannot be saved is refused, by its path, after the step that stored it.
5. Some objects are only *reached*, as by a hook. What cannot be saved of those is left as it is,
   with the flags and numbers that are assigned only together with it.
6. What is first reached in the loop may differ on a spare, so an image has all of its fields.
"""

from __future__ import annotations

import importlib
import io
import pickle
import threading
from collections import defaultdict, deque
from collections.abc import Hashable, Iterable, Iterator, Mapping
from operator import is_
from tempfile import TemporaryDirectory
from types import CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakValueDictionary, ref

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh
from torch.nn.parameter import is_lazy
from torch.optim import Optimizer
from torch.utils.data import DataLoader, Dataset
from torch.utils.hooks import RemovableHandle

from timeweave.client.torch import layout, training
from timeweave.client.torch.closures import Closures, given_cells
from timeweave.client.torch.companions import Companions, Tie, Ties
from timeweave.client.torch.ddp import UsedParameters
from timeweave.client.torch.fields import (
    ATOMS,
    ATTRIBUTES,
    GENERATORS,
    LIBRARIES,
    TRAINED,
    Access,
    Fields,
    access_to,
    holds_job,
    is_programs,
    write_nothing,
    write_tensor,
)
from timeweave.client.torch.folders import reduce_folder
from timeweave.client.torch.handles import Handles, Hook
from timeweave.client.torch.leftovers import Finished, Graphs, Iterators, drop, is_passing
from timeweave.client.torch.originals import Originals
from timeweave.client.torch.pickling import CANNOT_PICKLE, clone, reduce_mesh, unpickle
from timeweave.client.torch.snapshot import Snapshot
from timeweave.client.torch.variables import Variable
from timeweave.errors import InputError
from timeweave.signals import raise_if_handlers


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
    left: tuple[Any, ...] = ()  # the keys of the fields that stay as each process has them
    ties: tuple[tuple[Any, Tie, list[Any]], ...] = ()  # of such numbers, with the others' places
    is_whole: bool = False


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
        self.handles, self.graphs, self.iterators = Handles(), Graphs(), Iterators()
        self.edges: list[tuple[str, Any]] = []  # the code and the trainers that it holds
        self.trainers: set[int] = set()  # by id
        self.reached: set[int] = set()  # likewise
        self._held_locals: set[int] = set()  # those of them that save all that can be pickled
        self.helpers: set[int] = set()  # the trainers that it holds other than through a hook
        self.companions, self._ties, self.originals = Companions(), Ties(), Originals()
        self._whole: dict[str, Snapshot | None] = {}
        self.built = WeakValueDictionary[int, Any]()  # by id, the modules from before the loop
        self._objects: dict[str, Any] = {}
        self._given: dict[str, _Given] = {}
        self._frozen: dict[str, Tensor] = {}
        self._lazy: dict[str, type] = {}
        self._shown, self._fsdps = set(shown), set[int]()
        self.closures = Closures(self.paths)
        self.addresses: dict[int, str] = {}  # the paths of the given tensors, by `data_ptr()`
        # Nobody calls the `state_dict` of an optimizer's or a scheduler's helper.
        owners = tuple(f"{path}." for path, it in roots.items() if isinstance(it, TRAINED))
        for path, it in *roots.items(), *given_cells():
            if not (isinstance(it, (*TRAINED, *GENERATORS, Tensor)) or path.startswith(owners)):
                self.paths[id(it)], self._objects[path] = path, it
        self.add(roots.items())

    @property
    def trained(self) -> list[Any]:
        held = (each.it for each in self._given.values() if id(each.it) not in self.reached)
        return [it for it in held if isinstance(it, TRAINED)]

    def add(self, roots: Iterable[tuple[str, Any]]) -> None:
        waiting = deque(roots)
        while waiting:
            path, it = waiting.popleft()
            self._objects[path] = it
            is_hooks = path.endswith(".__self__") or "_hooks[" in path
            if id(it) in self.trainers and not is_hooks:
                self.helpers.add(id(it))
            if id(it) in self.paths:
                continue
            self.paths[id(it)] = path
            training.refuse_unfit(path, it)
            if isinstance(it, nn.parallel.DistributedDataParallel):
                self.uses.append(UsedParameters(it))  # now, so that its hook counts as given
            if isinstance(it, type | FunctionType | MethodType):
                self.edges.append((path, it))
            if not (access := access_to(it.__class__)):
                continue
            if is_trainer(it, held := access.read(it)):
                self.edges.append((path, it))
                self.trainers.add(id(it))
                self.helpers |= set() if is_hooks else {id(it)}
                continue
            if id(it) not in self._fsdps and access.write is not write_nothing:
                self._given[path] = _Given(it, access, held)
            if isinstance(it, Tensor):
                self._add_tensor(path, it)
            if isinstance(it, threading.local):  # where a program keeps its files and connections
                self.reached.add(id(it))
                self._held_locals.add(id(it))
            self._fsdps |= training.tables_of_fsdp(it)
            waiting += ((f"{path}.fsdp[{n}]", of) for n, of in enumerate(training.fsdp_parts(it)))
            waiting += (members := list(_members(path, it, access, held)))
            is_own = access is not ATTRIBUTES or is_programs(type(it).__module__)
            for member in members if is_own or type(it) is SimpleNamespace else ():
                self.iterators.note(*member)

    def add_reached(
        self, path: str, it: Any, access: Access, is_whole: bool = False
    ) -> Iterator[tuple[str, Any]]:
        """Adds it alone. Returns what it holds."""
        while path in self._objects:  # as for two closures of one function
            path += "'"
        path = self.paths.setdefault(id(it), path)
        self._objects[path], held = it, access.read(it)
        self.reached.add(id(it))
        if access.write is not write_nothing:
            self._given[path] = _Given(it, access, held)
        if isinstance(it, Tensor):
            self._add_tensor(path, it)
        if is_whole:
            is_data = type(it) is not Variable and access.write is not write_nothing
            self._whole[path] = self.snapshot(it) if is_data else None
        return _members(path, it, access, held)

    def snapshot(self, it: Any) -> Snapshot:
        return Snapshot(it, self.paths, self.storages.paths)

    def get(self, shown: Mapping[Hashable, Shown]) -> tuple[bytes, list[Record]]:
        self.iterators.check()
        tensors = [(path, it) for path, (it, *_) in self._given.items() if isinstance(it, Tensor)]
        plain = [(path, it) for path, it in tensors if layout.is_plain(it) and layout.has_bits(it)]
        self.addresses = {address: path for path, it in plain[::-1] if (address := it.data_ptr())}
        changes = {
            path: self._savable(it, change) if id(it) in self.reached else change
            for path, (it, access, fields) in self._given.items()
            if (is_whole := path in self._whole) or not _holds_just(it, fields)
            if (change := _all(access.read(it)) if is_whole else _change(fields, access.read(it)))
        }
        self._leave_companions(changes)
        for values in (change.values for change in changes.values()):
            for key in [key for key in values if type(key) is str and drop(values[key])]:
                del values[key]
        try:
            added = [(self._given[path].it, change.values) for path, change in changes.items()]
            added += [(it, it) for change in changes.values() for it in change.values.values()]
            text, pickler = self._pickle((changes, self.handles.among(added)))
        except CANNOT_PICKLE as error:
            raise InputError(
                f"{self._blame(changes)} has changed in the loop, and could not be put back after "
                f"a failure ({error}): set it before the loop, or keep it outside the model"
            ) from error
        names = {
            id(value): self._label(path, key)
            for path, change in changes.items()
            for key, value in change.values.items()
            if type(key) is str and isinstance(value, Tensor)
        }
        self.made, numbers = pickler.made, dict[int, int]()
        for tensor in pickler.tensors if self.graphs.are_guarded else ():
            self.graphs.guard(tensor, names.get(id(tensor), "a tensor that the state holds"))

        def record(path: str | None, tensor: Tensor) -> Record:
            place = self.storages.place_of(tensor, numbers) if layout.is_plain(tensor) else None
            is_frozen = path in self._frozen and _have_equal_bits(self._frozen[path], tensor)
            if (is_frozen and path not in self._whole) or (path and is_lazy(tensor)):
                return Record(path, place, None)
            is_whole = place or path or tensor is layout.local(tensor)
            key = layout.elements_id(tensor) if is_whole else id(tensor)
            return Record(path, place, shown.get(key, tensor))

        for path, tensor in tensors if self.graphs.are_guarded else ():
            if not tensor.is_leaf:
                self.graphs.guard(tensor, path)
        records = [record(None, tensor) for tensor in pickler.tensors]
        return text, records + [record(*each) for each in tensors if not layout.is_hollow(each[1])]

    @torch.no_grad()
    def set(
        self, saved: tuple[bytes, list[Record]], shown: Mapping[str, list[Tensor]]
    ) -> list[tuple[Any, Any]]:
        """Returns each value that it has taken out of a field, with the one that it put there."""
        (text, records), loader = saved, self.storages.loader()
        records = [it for it in records if it.value is not None or it.path in self._objects]
        present = self.handles.present()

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
            return clone(value) if old is None else layout.local(old).copy_(layout.local(value))

        tensors = [put(*record) for record in reversed(records)][::-1]  # the given ones first

        def resolve(key: int | str | tuple[str, bool]) -> Any:
            if isinstance(key, tuple):
                return id(self.find(key[0])) if key[1] else self.find(key[0]).data_ptr()
            return tensors[key] if isinstance(key, int) else self.find(key)

        (changes, hooks), swaps = unpickle(text, resolve), []
        for snapshot in (it for path, it in self._whole.items() if it and path not in changes):
            snapshot.put_back()
        for path, change in changes.items():
            self.find(path)
            changes[path] = self._untie(path, change)
        for path, (it, access, fields) in self._given.items():
            now = access.read(it)
            if change := changes.get(path):
                fields = _changed(fields, change)
                fields |= {key: now[key] for key in change.left if key in now}
                for key in set(change.left) - now.keys():
                    del fields[key]
            if _change(fields, now):
                access.write(it, fields)
                swaps += [(now[k], new) for k, new in fields.items() if now.get(k, new) is not new]
        self.handles.note_load(hooks, present)
        return swaps

    def _savable(self, it: Any, change: Change) -> Change:
        pickler = _Pickler if id(it) in self._held_locals else _DataPickler

        def can_save(value: Any) -> bool:
            try:
                pickler(io.BytesIO(), self).dump(value)
            except Exception as error:
                raise_if_handlers(error)
                return False
            return True

        if set(map(type, (*change.values, *change.values.values()))) <= ATOMS or can_save(
            change.values
        ):
            return change
        values = {key: value for key, value in change.values.items() if can_save(key)}
        left = tuple(key for key, value in values.items() if not can_save(value))
        return change._replace(values=values | dict.fromkeys(left), order=None, left=left)

    def _leave_companions(self, changes: dict[str, Change]) -> None:
        def place(path: str, key: Any) -> tuple[int, Any]:
            if type(it := self._given[path].it) is not Variable:
                return id(it), key
            return 0 if type(it.home) is CellType else id(it.home), it.name

        left = defaultdict(list)
        for at in ((path, key) for path, it in changes.items() for key in it.left):
            left[place(*at)[0]].append(at)
        for path, change in changes.items() if left else ():
            for key, value in change.values.items():
                home, name = place(path, key)
                others = left.get(home, ()) if type(value) in ATOMS else ()
                beside = [at for at in others if self.companions.goes_with(name, place(*at)[1])]
                if beside and key not in change.left:
                    tie, it = self._ties.note((path, key), value, self._at(beside)), changes[path]
                    changes[path] = it._replace(ties=(*it.ties, (key, tie, beside)))

    def _untie(self, path: str, change: Change) -> Change:
        """A number is put back only beside the very values that it was saved with."""
        for key, tie, beside in change.ties:
            own = self._ties.find((path, key), self._at(beside))
            if own and own.name == tie.name:
                continue
            if tie.has_moved:
                raise InputError(
                    f"{self._label(path, key)} cannot be put back without "
                    f"{self._label(*beside[0])}, which is assigned with it and cannot be saved: "
                    "make that before the loop"
                )
            change = change._replace(left=(*change.left, key))
        return change

    def _at(self, places: list[tuple[str, Any]]) -> list[Any]:
        held = ((self._given[path], key) for path, key in places)
        return [given.access.read(given.it).get(key) for given, key in held]

    def _label(self, path: str, key: Any) -> str:
        return path + self._given[path].access.label.format(key)

    def _add_tensor(self, path: str, tensor: Tensor) -> None:
        if is_lazy(tensor):
            self._lazy[path] = type(tensor)
        self.storages.add(path, tensor)
        self.graphs.exempt([tensor])
        is_frozen = isinstance(tensor, nn.Parameter) and not tensor.requires_grad
        may_last = (is_frozen or id(tensor) in self.reached) and layout.has_bits(tensor)
        if may_last and layout.elements_id(tensor) not in self._shown:
            self._frozen[path] = layout.local(tensor).detach().clone()

    def find(self, path: str) -> Any:
        if path not in self._objects:
            raise InputError(f"{path} is missing here: a spare must build what its rank had built")
        return self._objects[path]

    def _pickle(self, value: Any) -> tuple[bytes, _Pickler]:
        (pickler := _Pickler(text := io.BytesIO(), self)).dump(value)
        return text.getvalue(), pickler

    def _blame(self, changes: dict[str, Change]) -> str:
        for path, change in changes.items():
            for key, value in change.values.items():
                try:
                    self._pickle((key, value))
                except CANNOT_PICKLE:
                    return self._label(path, key)
        return "a part of the model"


def _members(path: str, it: Any, access: Access, held: Fields) -> Iterator[tuple[str, Any]]:
    is_subclass = isinstance(it, list | dict | set | deque) and type(it).__module__ not in LIBRARIES
    if is_subclass and type(it).__dictoffset__:
        yield f"{path}.__dict__", vars(it)
    for number, (key, value) in enumerate(held.items() if access.label else ()):
        if type(value) not in ATOMS:
            yield path + access.label.format(key if isinstance(key, str) else number), value


def is_trainer(it: Any, fields: Fields) -> bool:
    """A model may point back to an object that drives it, which is then only reached."""
    if "__class__" not in fields or isinstance(it, TRAINED):
        return False
    held, kinds = fields.values(), (nn.Module, Optimizer)
    return holds_job(fields) or all(any(isinstance(each, kind) for each in held) for kind in kinds)


def _have_equal_bits(kept: Tensor, tensor: Tensor) -> bool:
    is_alike = (kept.shape, kept.dtype) == ((own := layout.local(tensor)).shape, own.dtype)
    return is_alike and np.array_equal(layout.bytes_of(kept), layout.bytes_of(own))


def _holds_just(it: Any, fields: Fields) -> bool:
    """A quick look at a list or a dict, which may be a whole data set. False for anything else."""
    if type(it) not in (list, dict) or len(it) != len(fields):
        return False
    if type(it) is list:
        return all(map(is_, it, fields.values()))
    return all(map(is_, it, fields)) and all(map(is_, it.values(), fields.values()))


def _all(fields: Fields) -> Change:
    return Change([], fields, None, is_whole=True)


def _change(old: Fields, new: Fields) -> Change | None:
    if len(old) == len(new) and all(map(is_, (*old, *old.values()), (*new, *new.values()))):
        return None
    values = {key: value for key, value in new.items() if key not in old or old[key] is not value}
    change = Change([(n, key) for n, key in enumerate(old) if key not in new], values, None)
    places = {key: place for place, key in enumerate(_changed(old, change))}
    is_in_order = all(places[key] == place for place, key in enumerate(new))
    return change if is_in_order else change._replace(order=list(new))


def _changed(old: Fields, change: Change) -> Fields:
    new, keys = ({} if change.is_whole else old) | change.values, list(old)
    for place, key in change.removed:  # each process numbers its hooks for itself
        new.pop(keys[place] if type(key) is int else key, None)
    return (
        new if change.order is None else {key: new[key] for key in change.order if key in new} | new
    )


class _Pickler(pickle.Pickler):
    def __init__(self, text: io.BytesIO, contents: Contents) -> None:
        super().__init__(text, protocol=5)
        self._closures, self._handles = contents.closures, set[int]()
        self._addresses = contents.addresses
        self._built = contents.built
        self._paths, self.tensors, self.made = contents.paths, list[Tensor](), set[int]()

    def persistent_id(self, value: Any) -> str | int | tuple[str, bool] | None:
        if type(value) is int and value in self._paths:  # an `id`, which differs on a spare
            return self._paths[value], True
        if type(value) is int and value in self._addresses:
            return self._addresses[value], False
        return int(value) if type(value) is _Slot else self._paths.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        self.made.add(id(value))
        if isinstance(value, RemovableHandle):
            self._handles.add(value.id)
        if isinstance(value, Hook):  # these come last
            return Hook, tuple(value._replace(has_handle=value.key in self._handles))
        if isinstance(value, Change | Tie):
            return NotImplemented
        if isinstance(value, Tensor):
            return self._reduce_tensor(value)
        if isinstance(value, DeviceMesh):
            return reduce_mesh(value)
        if type(value) is TemporaryDirectory:
            return reduce_folder(value)
        if isinstance(value, dist.ProcessGroup):
            return _group, (value.group_name,)
        if isinstance(value, dist.Work):
            return Finished, (list(getattr(value, "results", ())),)
        if drop(value):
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
        kind = type(tensor) if layout.is_plain(tensor) else None
        if kind is None and tensor is layout.local(tensor):
            return _of_class, (slot, None)
        return _of_class, (slot, kind), access.read(tensor), None, None, write_tensor


class _DataPickler(_Pickler):
    """It refuses an object for which a copy would not do."""

    def reducer_override(self, value: Any) -> Any:
        home = type(value).__module__
        is_foreign = (
            access_to(value.__class__) is ATTRIBUTES and home.partition(".")[0] not in LIBRARIES
        )
        is_unique = isinstance(value, (*TRAINED, DataLoader, Dataset, Iterator, RemovableHandle))
        is_unique &= not isinstance(value, nn.Module) or id(value) in self._built
        if is_unique or is_passing(value) or (is_foreign and not is_programs(home)):
            raise pickle.PicklingError
        return super().reducer_override(value)


def _of_class(tensor: Tensor, kind: type | None) -> Tensor:
    return tensor if kind in (None, Tensor) else Tensor._make_subclass(kind, tensor)


def _group(name: str) -> dist.ProcessGroup:
    return dist.distributed_c10d._resolve_process_group(name)


def _hollow(shape: torch.Size, dtype: torch.dtype) -> Tensor:
    (tensor := torch.empty(shape, dtype=dtype, device="cpu")).untyped_storage().resize_(0)
    return tensor
