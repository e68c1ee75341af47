"""Reads what any object of a trainer's holds as a dict, and writes such a dict back in place."""

from __future__ import annotations

import dis
import inspect
import random
import sys
import threading
from argparse import Namespace
from collections import ChainMap, UserDict, UserList, deque
from collections.abc import Callable
from enum import Enum
from functools import cache, partial
from queue import Queue
from types import FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, WeakSet, WeakValueDictionary

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.fsdp._fully_shard._fsdp_param_group import FSDPParamGroup
from torch.distributed.fsdp._fully_shard._fsdp_state import FSDPStateContext
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

Fields = dict[Any, Any]

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, torch.dtype, torch.device})
GENERATORS = torch.Generator, random.Random, np.random.Generator, np.random.RandomState
TRAINED = nn.Module, Optimizer, LRScheduler, torch.amp.GradScaler

# All else that PyTorch keeps in these belongs to their process: `training.forget_pass` resets it.
_SETTINGS = {
    DistributedDataParallel: "training _modules _buffers _forward_hooks _forward_pre_hooks "
    "_comm_hooks require_backward_grad_sync require_forward_param_sync",
    FSDPParamGroup: "_partial_reduce_output reduce_grads all_reduce_grads reshard_after_backward "
    "gradient_divide_factor",
    FSDPStateContext: "is_last_backward",
    torch.amp.GradScaler: "_scale _growth_tracker _init_scale _init_growth_tracker _growth_factor "
    "_backoff_factor _growth_interval",
}
_OF_LEAVES = "requires_grad", "grad", "_backward_hooks", "_post_accumulate_grad_hooks"
LIBRARIES = sys.stdlib_module_names | {"torch", "numpy", "timeweave"}
_PLAIN_MODULES = (  # whose objects hold values, and nothing of the process's
    "torch.ao",
    "torch.distributed.algorithms",
    "torch.distributions",
    "torch.nn.utils",
    "torch.optim",
    "torch.quasirandom",
    "torch.utils.data.distributed",
    "torch.utils.data.sampler",
)


class Access(NamedTuple):
    read: Callable[[Any], Fields]
    write: Callable[[Any, Fields], object]
    label: str = ".{}"  # of a field, in a path


@cache
def access_to(kind: type) -> Access | None:
    """None for what is constant or belongs to the process: a function, a file, a process group."""
    for base, names in _SETTINGS.items():
        if issubclass(kind, base) and issubclass(base, TRAINED):
            return all_but(_assigned_by(base) - set(names.split()))
        if issubclass(kind, base):
            return Access(partial(_read_named, names.split()), _write_named)
    for bases, access in _BY_TYPE:
        if issubclass(kind, bases):
            return access
    home = str(kind.__module__)
    is_foreign = home.partition(".")[0] in LIBRARIES and not home.startswith(_PLAIN_MODULES)
    return None if is_foreign else ATTRIBUTES


@cache
def is_programs(module: str) -> bool:
    """Whether the module of this name is neither Python's nor an installed package's."""
    folders = str(getattr(sys.modules.get(module), "__file__", "")).split("/")
    is_installed = module != "__main__" and {"site-packages", "dist-packages"} & set(folders)
    return not is_installed and str(module).partition(".")[0] not in LIBRARIES


def are_programs(names: dict[str, Any]) -> bool:
    """Whether these are the globals of such a module."""
    return (home := names.get("__name__")) in sys.modules and is_programs(home)


def holds_job(fields: Fields) -> bool:
    return any(type(each).__module__ == f"{__package__}.elastic" for each in fields.values())


def attributes(it: Any) -> Fields:
    found = dict(vars(it)) if type(it).__dictoffset__ else {}
    for name, slot in _slots(type(it)).items():  # type: ignore[arg-type]
        try:
            found[name] = slot.__get__(it)
        except AttributeError:
            continue
    return found


@cache
def _slots(kind: type) -> dict[str, MemberDescriptorType]:
    members = (vars(base).items() for base in kind.__mro__ if "__slots__" in vars(base))
    return {name: it for some in members for name, it in some if type(it) is MemberDescriptorType}


def _read_object(it: Any) -> Fields:
    return {"__class__": type(it)} | attributes(it)


def _write_object(it: Any, fields: Fields) -> None:
    fields = dict(fields)
    if (kind := fields.pop("__class__")) is not type(it):
        it.__class__ = kind
    held = attributes(it)
    for name, slot in _slots(kind).items():
        if name in fields:
            slot.__set__(it, fields.pop(name))
        elif name in held:
            slot.__delete__(it)
    if kind.__dictoffset__:
        _write_dict(vars(it), fields)


def _assigned_by(kind: type) -> set[str]:
    """The attributes that its own methods set, which differ from release to release."""
    methods = (inspect.unwrap(it) for it in vars(kind).values() if isinstance(it, FunctionType))
    steps = (step for method in methods for step in dis.get_instructions(method))
    return {step.argval for step in steps if step.opname == "STORE_ATTR"}


def all_but(hidden: set[str]) -> Access:
    def read(it: Any) -> Fields:
        return {name: value for name, value in _read_object(it).items() if name not in hidden}

    def write(it: Any, fields: Fields) -> None:
        _write_object(it, fields | {name: own for name, own in vars(it).items() if name in hidden})

    return Access(read, write)


def write_nothing(it: Any, fields: Fields) -> None:
    """For an object that cannot change, though what it holds can."""


def _read_queue(it: Queue[Any]) -> Fields:
    with it.mutex:
        return _items(it.queue)


def _write_queue(it: Queue[Any], fields: Fields) -> None:
    with it.mutex:
        it.unfinished_tasks += len(fields) - len(it.queue)
        _write_sequence(it.queue, fields)
        for condition in it.not_empty, it.not_full, it.all_tasks_done:
            condition.notify_all()


def _read_named(names: Any, it: Any) -> Fields:
    return {name: getattr(it, name) for name in names if hasattr(it, name)}


def _write_named(it: Any, fields: Fields) -> None:
    for name, value in fields.items():
        if not hasattr(it, name) or getattr(it, name) is not value:
            setattr(it, name, value)


def _read_scripted(it: Any) -> Fields:
    return dict(it._modules.items()) | _read_named(sorted(it._concrete_type.get_attributes()), it)


def _read_tensor(it: Tensor) -> Fields:
    names = _OF_LEAVES if it.is_leaf else ("grad",) if it.retains_grad else ()
    return vars(it) | {name: getattr(it, name) for name in names}


def write_tensor(it: Tensor, fields: Fields) -> None:
    for name in vars(it).keys() - fields.keys():
        delattr(it, name)
    fields = dict(fields)
    for name in _OF_LEAVES[2:]:  # a table of hooks cannot be taken away again
        if fields.get(name) is None:
            fields.pop(name, None)
            (getattr(it, name) or {}).clear()
    grad = {"grad": fields.pop("grad")} if "grad" in fields else {}
    _write_named(it, fields)
    try:
        _write_named(it, grad)
    except RuntimeError:
        _attach_misfit(it, grad["grad"])


def _attach_misfit(it: Tensor, grad: Tensor) -> None:
    """After `it.data = ...` its gradient may have a shape or type that no assignment accepts."""
    values, grad.data = grad.data, it.data
    try:
        it.grad = grad
    finally:
        grad.data = values


def _write_dict(it: Any, fields: Fields) -> None:
    it.clear()
    for key, value in fields.items():
        it[key] = value


def _write_sequence(it: Any, fields: Fields) -> None:
    it.clear()
    it.extend(fields.values())


def _write_set(it: Any, fields: Fields) -> None:
    it.clear()
    it.update(fields)


def _read_array(it: np.ndarray) -> Fields:
    return {"state": it.copy()} if it.flags.writeable else {}


def _write_array(it: np.ndarray, fields: Fields) -> None:
    if fields:
        it[...] = fields["state"]


def _whole(get: Callable[[Any], Any], put: Callable[[Any, Any], object]) -> Access:
    return Access(lambda it: {"state": get(it)}, lambda it, fields: put(it, fields["state"]), "")


def _items(it: Any) -> Fields:
    return dict(enumerate(it))


ATTRIBUTES = Access(_read_object, _write_object)
_BY_TYPE: list[tuple[Any, Access | None]] = [
    ((type, ModuleType, Enum, DataLoader, np.memmap), None),
    (Tensor, Access(_read_tensor, write_tensor)),
    (torch.jit.RecursiveScriptModule, Access(_read_scripted, _write_named)),
    (Optimizer, all_but({"step"})),  # which a scheduler wraps, only to warn of a wrong order
    ((*TRAINED, SimpleNamespace, Namespace, ChainMap, UserDict, UserList), ATTRIBUTES),
    (
        threading.local,
        Access(lambda it: dict(vars(it)), lambda it, new: _write_dict(vars(it), new)),
    ),
    (
        (dict, WeakKeyDictionary, WeakValueDictionary),
        Access(lambda it: dict(it.items()), _write_dict, "[{!r}]"),
    ),
    ((list, deque, bytearray), Access(_items, _write_sequence, "[{!r}]")),
    (tuple, Access(_items, write_nothing, "[{!r}]")),
    (partial, Access(partial(_read_named, ["func", "args", "keywords"]), write_nothing)),
    (MethodType, Access(partial(_read_named, ["__self__"]), write_nothing)),
    (Queue, Access(_read_queue, _write_queue, "[{!r}]")),
    ((set, WeakSet), Access(dict.fromkeys, _write_set, "")),
    (np.ndarray, Access(_read_array, _write_array, "")),
    (torch.Generator, _whole(torch.Generator.get_state, torch.Generator.set_state)),
    (random.SystemRandom, None),
    (random.Random, _whole(random.Random.getstate, random.Random.setstate)),
    (np.random.RandomState, _whole(lambda it: it.get_state(), lambda it, new: it.set_state(new))),
    (np.random.BitGenerator, Access(partial(_read_named, ["state"]), _write_named, "")),
    (np.random.Generator, Access(partial(_read_named, ["bit_generator"]), _write_named)),
]
