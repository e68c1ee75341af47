"""The modules, optimizers, schedulers and scalers that a program has not named in its state.

Those that work on the state's tensors are its *kin*, and are put back with it. The others are
*strangers*, which no spare could be given. So a step must not change them.
"""

from __future__ import annotations

import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import wraps
from typing import Any, NamedTuple
from weakref import ref

from torch import Tensor, nn
from torch.amp import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from xxhash import xxh3_64_intdigest

from timeweave.client.torch import layout, training
from timeweave.client.torch.census import all_instances
from timeweave.client.torch.contents import Contents
from timeweave.errors import InputError

SEARCH_SHARE = 0.002  # of the time, for finding objects that the loop has made
DEPTH = 3  # of the lists and dicts in a stranger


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
        self._schedulers: list[ref[LRScheduler]] = []  # that a step has just made
        self._remade: list[ref[LRScheduler]] = []  # that the last restored step made
        self._is_restored = True
        self._meet(alive)

    @property
    def alive(self) -> list[Any]:
        return [it for each in self._known.values() if (it := each.it()) is not None]

    def accept(self) -> None:
        """They may stay as they are now."""
        alive, self._known = self.alive, {}
        self._meet(alive)

    @contextmanager
    def watching(self) -> Iterator[None]:
        @wraps(make := LRScheduler.__init__)
        def made(it: LRScheduler, *given: Any, **named: Any) -> None:
            make(it, *given, **named)
            (self._remade if self._is_restored else self._schedulers).append(ref(it))

        LRScheduler.__init__ = made
        try:
            yield
        finally:
            LRScheduler.__init__ = make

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
        if self._schedulers:
            self._meet(_drain(self._schedulers))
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
        held |= buffers
        held |= {} if id(parameters) in self._fsdps else dict(parameters.items())
        held["shards"] = [each.sharded_param for each in training.fsdp_parameters(it)]
        marks = {name: list(self._numbers(value, DEPTH)) for name, value in held.items()}
        lasting = (it for it in buffers.items() if it[0] not in passing)
        marks |= {name: [None] for name, value in lasting if value is None}
        return {name: found for name, found in marks.items() if found}

    def _numbers(self, value: Any, depth: int) -> Iterator[Any]:
        if type(value) in (int, float):
            yield repr(value)
        elif isinstance(value, Tensor):
            has_bits = layout.is_plain(own := layout.local(value)) and not layout.is_hollow(own)
            if has_bits and not self._is_saved(value):
                yield xxh3_64_intdigest(layout.bytes_of(own).data)
        elif depth and isinstance(value, list | tuple | dict):
            members = list(value.values() if isinstance(value, dict) else value)
            for member in members[: training.MOST_SEARCHED]:
                yield from self._numbers(member, depth - 1)


def _is_built(it: Any) -> bool:
    """Not so a module whose `__init__` has raised, or one of the compiler's graphs."""
    is_graph = any(kind.__module__.startswith("torch.fx.") for kind in type(it).__mro__)
    return not isinstance(it, nn.Module) or ("_buffers" in vars(it) and not is_graph)


def _drain(made: list[ref[LRScheduler]]) -> list[Any]:
    alive = [it for each in made if (it := each()) is not None]
    made.clear()
    return alive
