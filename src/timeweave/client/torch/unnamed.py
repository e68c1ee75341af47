"""The modules, optimizers, schedulers and scalers that a program has not named in its state.

Those that work on the state's tensors are its *kin*, and are put back with it. The others are
*strangers*. A module's plain attributes and caches are put back, if a spare can tell which module
is meant. A step must change nothing else of a stranger.
"""

from __future__ import annotations

import copy
import pickle
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from random import SystemRandom
from traceback import walk_stack
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, WeakValueDictionary, ref

import torch
from torch import Tensor, nn
from torch.amp import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from xxhash import xxh3_64_intdigest

from timeweave.client.torch import layout, training
from timeweave.client.torch.census import after_each, all_instances
from timeweave.client.torch.contents import Contents
from timeweave.client.torch.fields import ATTRIBUTES, GENERATORS, access_to
from timeweave.errors import InputError

SEARCH_SHARE = 0.002  # of the time, for finding objects that the loop has made
DEPTH = 3  # of the lists and dicts in a stranger

_copies = WeakValueDictionary[int, nn.Module]()  # of the state's modules, from earlier steps


def adopt_kin(contents: Contents, alive: list[Any], shown: Mapping[int, str]) -> None:
    """`shown` names the storages of the `state_dict`s. Two that would get one path are left out."""

    def anchor(it: Any) -> str | None:
        if isinstance(it, LRScheduler):
            return contents.paths.get(id(vars(it).get("optimizer")))
        if isinstance(it, Optimizer):
            tensors = [
                each for group in vars(it).get("param_groups", ()) for each in group["params"]
            ]
        else:
            tensors = [*it.parameters(), *it.buffers()]
        keys = map(layout.storage_id, tensors)
        return next(
            filter(None, (contents.storages.paths.get(k) or shown.get(k) for k in keys)), None
        )

    for kind in nn.Module, Optimizer, LRScheduler:
        kin = defaultdict(list)
        for it in filter(_is_built, alive):
            if isinstance(it, kind) and id(it) not in contents.paths and (path := anchor(it)):
                inner = it.modules() if kind is nn.Module else vars(it).get("_schedulers", ())
                kin[len(list(inner)), f"{type(it).__name__}({path})"].append(it)
        for (_, path), found in sorted(kin.items(), reverse=True):  # the outermost first
            if len(found := [it for it in found if id(it) not in contents.paths]) == 1:
                contents.add([(path, found[0])])


class _Stranger(NamedTuple):
    it: ref[Any]
    marks: dict[str, list[Any]]  # by attribute


class Strangers:
    def __init__(self, alive: list[Any], is_saved: Callable[[Any], bool]) -> None:
        self._is_saved, self._fsdps = is_saved, set[int]()
        self._known: dict[int, _Stranger] = {}
        self._checks, self._search_s = 0, 0.0
        self._made: list[ref[Any]] = []  # by this step
        self._remade: list[ref[LRScheduler]] = []  # that the last restored step made
        self._is_restored = True
        self._copied: list[ref[nn.Module]] = []  # from the state's modules, by this step
        self._guards = WeakKeyDictionary[nn.Module, Any]()  # the handles of hooks on such copies
        self._placed: dict[int, set[str]] = {}  # by a module's id, its buffers that are put back
        self._meet(alive)

    @property
    def alive(self) -> list[Any]:
        return [it for each in self._known.values() if (it := each.it()) is not None]

    def place_modules(self) -> dict[str, nn.Module]:
        """Gives a path to each one that its class, or else its first values, tell from the rest."""
        modules = [it for it in self.alive if isinstance(it, nn.Module)]
        inner = {id(child) for it in modules for child in it.children()}
        kinds, outermost = defaultdict(list), defaultdict(list)
        for it in (it for it in modules if id(it) not in inner):
            kinds[f"the unnamed {type(it).__qualname__}"].append(it)
        for path, alike in kinds.items():
            for it in alike:
                known = filter(None, (self._known.get(id(each)) for each in it.modules()))
                digest = xxh3_64_intdigest(ascii([each.marks for each in known]).encode())
                outermost[f"{path} {digest:x}" if alike[1:] else path].append(it)
        placed = {
            id(it): (path, it)
            for root, alike in sorted(outermost.items())
            for path, it in (() if alike[1:] else alike[0].named_modules(prefix=root))
            if id(it) in self._known and access_to(it.__class__) is ATTRIBUTES
        }
        self._placed = {id(it): set(it._non_persistent_buffers_set) for _, it in placed.values()}
        return dict(placed.values())

    def accept(self) -> None:
        """They may stay as they are now."""
        alive, self._known = self.alive, {}
        self._meet(alive)

    @contextmanager
    def watching(self) -> Iterator[None]:
        with ExitStack() as stack:
            for kind in nn.Module, Optimizer, GradScaler, LRScheduler:
                for method in {"__init__", "__setstate__"} & vars(kind).keys():
                    stack.enter_context(after_each(kind, method, self._note))
            stack.callback(lambda: [handle.remove() for handle in self._guards.values()])
            yield

    def _note(self, it: Any) -> None:
        is_remade = self._is_restored and isinstance(it, LRScheduler)
        (self._remade if is_remade else self._made).append(ref(it))
        if any(each is not None and each.requires_grad for each in _own_parameters(it)):
            frames = (frame for frame, _ in walk_stack(sys._getframe()))
            copier = next((each for each in frames if each.f_globals is vars(copy)), None)
            if copier and copier.f_locals.get("deep") and self._is_saved(copier.f_locals["x"]):
                self._copied.append(ref(it))

    def begin_step(self, is_restored: bool) -> None:
        """A restored step may make a scheduler and tell it its step. It lasts until the next."""
        self._is_restored = is_restored
        if is_restored:
            self._meet(_drain(self._remade))

    def check(self) -> None:
        for it in self.alive:
            before = self._known[id(it)].marks
            now = before if self._is_saved(it) else self._marks(it)
            if changed := next((name for name in before if now.get(name) != before[name]), None):
                raise InputError(
                    f"a step has changed {changed!r} of a {type(it).__name__} that is not in the "
                    "state, so a failure would lose that: name it in `replicated` or `sharded`"
                )
            before.update(now)  # a cache that has been filled must now stay as it is
        if self._made:
            self._meet(_drain(self._made))
        for it in list(filter(self._is_saved, self._guards)):
            self._guards.pop(it).remove()
            del _copies[id(it)]
        for it in _drain(self._copied):
            if not self._is_saved(it):
                _copies[id(it)] = it
                self._guards[it] = it.register_forward_pre_hook(_refuse_copy)
        self._checks += 1
        if self._checks <= 2 or time.monotonic() > self._search_s:
            start_s = time.monotonic()
            self._meet(all_instances(nn.Module, Optimizer, GradScaler))
            self._search_s = start_s + (time.monotonic() - start_s) / SEARCH_SHARE

    def _meet(self, alive: list[Any]) -> None:
        self._known = {id(it): self._known[id(it)] for it in self.alive}
        new = [it for it in filter(_is_built, alive) if id(it) not in self._known]
        new = [it for it in new if not self._is_saved(it)]
        self._fsdps = self._fsdps.union(*map(training.tables_of_fsdp, new))
        self._known |= {id(it): _Stranger(ref(it), self._marks(it)) for it in new}

    def _marks(self, it: Any) -> dict[str, list[Any]]:
        """Its numbers and the digests of its tensors. A module may still fill a cache."""
        held = dict(vars(it))
        if not isinstance(it, nn.Module):
            return {name: list(self._numbers(value, DEPTH)) for name, value in held.items()}
        parameters = held.pop("_parameters")
        buffers = dict(held.pop("_buffers").items())
        passing = held.get("_non_persistent_buffers_set", ())
        if id(it) in self._placed:
            held, buffers = (
                {},
                {k: value for k, value in buffers.items() if k not in self._placed[id(it)]},
            )
        held |= buffers
        held |= {} if id(parameters) in self._fsdps else dict(parameters.items())
        held["shards"] = [each.sharded_param for each in training.fsdp_parameters(it)]
        marks = {name: list(self._numbers(value, DEPTH)) for name, value in held.items()}
        marks |= {"training": [held["training"]]} if "training" in held else {}
        lasting = (it for it in buffers.items() if it[0] not in passing)
        marks |= {name: [None] for name, value in lasting if value is None}
        return {name: found for name, found in marks.items() if found}

    def _numbers(self, value: Any, depth: int) -> Iterator[Any]:
        if type(value) in (int, float):
            yield repr(value)
        elif isinstance(value, Tensor):
            if layout.has_bits(value) and not self._is_saved(value):
                yield xxh3_64_intdigest(layout.bytes_of(layout.local(value)).data)
        elif isinstance(value, torch.Generator):
            yield from self._numbers(value.get_state(), 0)
        elif isinstance(value, GENERATORS) and not isinstance(value, SystemRandom):
            yield xxh3_64_intdigest(pickle.dumps(value))
        elif depth and isinstance(value, list | tuple | dict):
            members = list(value.values() if isinstance(value, dict) else value)
            for member in members[: training.MOST_SEARCHED]:
                yield from self._numbers(member, depth - 1)


def _is_built(it: Any) -> bool:
    """Not so a module whose `__init__` has raised, or one of the compiler's graphs."""
    is_graph = any(kind.__module__.startswith("torch.fx.") for kind in type(it).__mro__)
    return not isinstance(it, nn.Module) or ("_buffers" in vars(it) and not is_graph)


def _own_parameters(it: Any) -> list[Any]:
    return list(vars(it).get("_parameters", {}).values())


@torch.compiler.disable
def _refuse_copy(it: nn.Module, _: Any) -> None:
    if id(it) in _copies:
        raise InputError(
            f"a step has run a copy of the state's {type(it).__name__} that an earlier step made, "
            "which a spare would lack: make it before the loop, name it in `replicated` or "
            "`sharded`, and update it with load_state_dict()"
        )


def _drain(made: list[ref[Any]]) -> list[Any]:
    alive = [it for each in made if (it := each()) is not None]
    made.clear()
    return alive
