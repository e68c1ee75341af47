"""A `Job`'s state: what it saves between steps, and loads into a program that has just been built.

It is what the program has named, the `Layers` of the modules in that, and the global generators.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from itertools import compress
from types import FrameType
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.optim import Optimizer

from timeweave.client.elastic.state import Sharding, divide
from timeweave.client.supervision.images import SECTIONS, Entry, Image
from timeweave.client.torch.job import generators, libraries, loaders, values
from timeweave.client.torch.job.layers import Layers, address_of
from timeweave.client.torch.job.pickling import from_bytes, to_pieces
from timeweave.client.torch.job.search import is_variable
from timeweave.client.torch.job.unnamed import Found, Unnamed, alive, find_objects
from timeweave.errors import CollectiveError, InputError, StateError

# The entries that every image has. A named thing's entry is its name in quotes.
TENSORS, CHANGES = "the modules' buffers or gradients", "the modules' attributes"
GENERATORS, PROGRESS = "the global generators", "the Job's progress"
TRAINED, CHANGED = "an unnamed optimizer or trained weight", "the weights of an unnamed module"
HELD = "a named object's generator"
OWN_ENTRIES = {TENSORS, CHANGES, GENERATORS, PROGRESS, TRAINED, HELD}
UNFIT = (
    "{what}, as saved at step {step}, does not fit what the program has built: {error}. If the "
    "loop changes layers or parameter groups, build them as they are at job.step"
)


class NamedState:
    """The arguments are those of `Job.steps`, and `older` is `find_objects()` from before the Job.

    Raises InputError for what cannot be saved, and StateError for an unnamed scheduler or scaler.
    """

    def __init__(
        self,
        replicated: Mapping[str, Any] | None,
        sharded: Mapping[str, Any] | None,
        shard_of: Sharding,
        unchecked: Collection[str],
        older: Found,
        size: int,
    ) -> None:
        self.shards, self._sections = _divide(replicated, sharded, shard_of, size)
        self._named, self.unchecked = {**(replicated or {}), **(sharded or {})}, set(unchecked)
        if unknown := [it for it in self.unchecked - self._named.keys() if not is_variable(it)]:
            raise InputError(
                f"unchecked lists {min(unknown)!r}, which is neither in the state nor a variable"
            )
        found = older + find_objects()
        self._optimizers = [it for it in alive(found) if isinstance(it, Optimizer)]
        self._reached = reached = self._reach()
        self._loaders = loaders.among(reached.values())
        modules = [it for it in reached.values() if isinstance(it, nn.Module)]
        self._layers = Layers(
            libraries.with_their_ddps(modules, alive(found)), self._own_tensors(modules)
        )
        self._views = libraries.BucketViews(self._layers.all())
        self._unnamed = Unnamed(found, reached, self._reach, self._layers)
        self._unnamed.refuse_stepped()
        self._reductions = libraries.Reductions(self._layers.all())
        with _naming(TENSORS):
            to_pieces(self._layers.read_tensors())

    def things(self) -> list[Any]:
        """The objects that are named, and those whose `state_dict`s they include."""
        things = [*self._named.values(), *self._reached.values()]
        groups = [vars(it).get("param_groups", []) for it in things if isinstance(it, Optimizer)]
        return things + groups + [it for each in groups for it in each]

    def _own_tensors(self, modules: list[nn.Module]) -> list[Tensor]:
        """Those in the state that belong to no module, and can have a gradient.

        Each is named by itself, or is one that a `state_dict` gives as it is and that is trained.
        """
        inside = {id(it) for module in modules for it in module.parameters()}
        groups = (group for it in self._optimizers for group in vars(it).get("param_groups", ()))
        trained, found = {id(it) for group in groups for it in group["params"]}, {}

        def note(tensor: Tensor) -> None:
            if id(tensor) in trained and isinstance(tensor, nn.Parameter):
                found[id(tensor)] = tensor

        with self._seeming_started():
            for it in (self._named[name] for name in sorted(self._named)):
                if isinstance(it, Tensor) and it.is_leaf:
                    found[id(it)] = it
                elif not isinstance(it, nn.Module | Optimizer):
                    to_pieces(values.read(it), note)
        return [it for key, it in found.items() if key not in inside]

    def _generators(self) -> list[Any]:
        """Those of the named objects, and of the loaders inside them."""
        named = [self._named[name] for name in sorted(self._named)]
        return [it for thing in named + self._loaders for it in values.generators_of(thing)]

    def _read_generators(self) -> list[Any]:
        return [values.read(it) for it in self._generators()]

    def _load_generators(self, states: list[Any]) -> None:
        for it, state in zip(self._generators(), states, strict=True):
            values.load(it, state)

    @contextmanager
    def _drawing_nothing(self) -> Iterator[None]:
        own, shared = self._read_generators(), generators.get()
        yield
        self._load_generators(own)
        generators.put(shared)

    def _reach(self) -> dict[int, Any]:
        """By id, each object whose `state_dict` is part of the state."""
        with self._seeming_started(), _noting_state_dicts() as reached:
            for name in sorted(self._named):
                with _naming(repr(name)):
                    to_pieces(values.read(self._named[name]))  # which also finds the meshes
        return reached

    def restore(self, load: Callable[[], int | None]) -> int | None:
        """Returns what `load` does. Raises StateError if that fills an unnamed module."""
        self._unnamed.digest_changed()
        step = load()
        if self._unnamed.digest_changed():
            raise StateError(
                "restore() has filled a module that is not in the state, which a resume would "
                "lose: name it in steps()"
            )
        return step

    def note_step(self) -> None:
        """Call it after each step."""
        self._unnamed.note_step()

    def can_be_saved(self) -> bool:
        return not self._reductions.are_pending

    def digest_changed_weights(self) -> list[int]:
        """Of unnamed modules, since the last call."""
        return self._unnamed.digest_changed()

    def save(self, image: Image, progress: object, global_generators: list[Any]) -> None:
        """Raises StateError if an unnamed optimizer has state by now."""
        self._unnamed.refuse_stepped()
        buffers: dict[str, list[Tensor]] = {name: [] for name in sorted(self._named)}
        addresses = self._layers.buffer_addresses()
        with self._seeming_started():
            sections = [
                [self._entry(name, addresses, buffers[name]) for name in names]
                for names in self._sections
            ]
            with _naming(TENSORS):
                changes = self._layers.read_changes(), self._views.read()
                started = list(map(loaders.has_started, self._loaders))
                sections[-1] += [
                    Entry(TENSORS, to_pieces((buffers, self._layers.read_tensors()))),
                    Entry(CHANGES, to_pieces(changes), is_checked=False),
                    Entry(GENERATORS, to_pieces(global_generators), is_checked=False),
                    Entry(HELD, to_pieces((self._read_generators(), started)), False),
                    Entry(TRAINED, to_pieces(self._unnamed.digest_trained())),
                    Entry(PROGRESS, to_pieces(progress), is_checked=False),
                ]
        for section, entries in zip(image, sections, strict=True):
            section.write(entries)

    def _entry(self, name: str, addresses: set[int], buffers: list[Tensor]) -> Entry:
        """A module's buffers may differ between its replicas, so they are moved to `buffers`."""

        def set_aside(tensor: Tensor) -> int | None:
            if address_of(tensor) not in addresses:
                return None
            buffers.append(tensor)
            return len(buffers) - 1

        with _naming(repr(name)):
            pieces = to_pieces(values.read(self._named[name]), set_aside)
        is_plain = isinstance(self._named[name], dict | list)
        return Entry(repr(name), pieces, name not in self.unchecked, is_plain)

    @staticmethod
    def read_progress(image: Image) -> Any:
        return from_bytes(next(it for it in image[-1].read() if it.name == PROGRESS).pieces[0])

    def load(self, image: Image, step: int) -> list[Any]:
        """Returns the global generators' states. Raises InputError if the image does not fit."""
        saved = {entry.name: entry.pieces[0] for section in image for entry in section.read()}
        if odd := (saved.keys() - OWN_ENTRIES) ^ {repr(name) for name in self._named}:
            raise InputError(
                f"the state must have the same names each time, but {min(odd)} differs"
            )
        (buffers, tensors), (changes, views) = (from_bytes(saved[it]) for it in (TENSORS, CHANGES))
        with _fitting("the state", step):
            self._views.load(views)
            self._layers.load(tensors, changes)  # first, since a buffer may be new or resized
        for name, it in self._named.items():
            with _fitting(repr(name), step), self._seeming_started():
                values.load(it, from_bytes(saved[repr(name)], buffers[name]))
                values.read(it)  # at which a loader may draw a seed for its new iterator
        with _fitting(HELD, step):  # last, since a load may draw from them
            states, started = from_bytes(saved[HELD])
            self._load_generators(states)
            for loader in compress(self._loaders, started):
                loaders.around_next_start(loader, self._drawing_nothing)
        libraries.let_static_graphs_begin_unsynced(self._layers.all())
        return from_bytes(saved[GENERATORS])

    def undoing_shape_passes(self) -> AbstractContextManager[None]:
        """A new pipeline finds its shapes by a pass, which an undisturbed job made in step 0."""

        @contextmanager
        def undone() -> Iterator[None]:
            layers = self._layers
            before = np.concatenate(to_pieces((layers.read_tensors(), layers.read_changes())))
            yield
            layers.load(*from_bytes(before))

        return libraries.around_shape_passes(undone)

    @contextmanager
    def _seeming_started(self) -> Iterator[None]:
        """Gives each parameter a place in its optimizer's state, in the order of the groups.

        Otherwise PyTorch's `get_state_dict` makes a step, and its `set_state_dict` raises.
        A loader, by contrast, must not start.
        """
        places = [
            (it.state, parameter)
            for it in self._optimizers
            if {"param_groups", "state"} <= vars(it).keys()
            for group in it.param_groups
            for parameter in group["params"]
        ]
        for state, parameter in places:
            state[parameter] = state.pop(parameter, {})
        try:
            with loaders.unstarted():
                yield
        finally:
            for it in self._optimizers:
                state = vars(it).get("state", {})  # which a load replaces
                for key in [k for k, each in state.items() if isinstance(k, Tensor) and not each]:
                    del state[key]


def _divide(
    replicated: Mapping[str, Any] | None,
    sharded: Mapping[str, Any] | None,
    shard_of: Sharding,
    size: int,
) -> tuple[list[list[int]], list[list[str]]]:
    """Each section's shard by rank, and its names."""
    own, ways = tuple(range(size)), dict[tuple[int, ...], list[str]]()
    for way, names in divide(replicated, sharded, shard_of).items():
        shards = tuple(map(way, own))
        if not all(isinstance(it, int | np.integer) and 0 <= it < 1 << 62 for it in shards):
            raise InputError(f"shard_of must give {names[0]!r} whole numbers of at least 0")
        ways.setdefault(tuple(map(int, shards)), []).extend(names)
    shared = [way for way in ways if way != own][: SECTIONS - 1]
    # Any further way counts as each rank's own, which is always safe and only costs copies.
    rest = [name for way, names in ways.items() if way not in shared for name in names]
    unused = SECTIONS - 1 - len(shared)
    return (
        [*map(list, shared), *[[0] * size] * unused, list(own)],
        [*(ways[way] for way in shared), *[[]] * unused, rest],
    )


@contextmanager
def _noting_state_dicts() -> Iterator[dict[int, Any]]:
    """Collects, by id, each object whose `state_dict` is called, also by a wrapper."""
    reached: dict[int, Any] = {}

    def note(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code.co_name == "state_dict":
            reached.setdefault(id(it := frame.f_locals.get("self")), it)

    before = sys.getprofile()
    sys.setprofile(note)
    try:
        yield reached
    finally:
        sys.setprofile(before)


@contextmanager
def _naming(what: str) -> Iterator[None]:
    try:
        yield
    except CollectiveError:
        raise
    except Exception as error:
        raise InputError(f"{what} cannot be saved: {error}") from error


@contextmanager
def _fitting(what: str, step: int) -> Iterator[None]:
    try:
        yield
    except CollectiveError:
        raise
    except (TypeError, ValueError, KeyError, RuntimeError) as error:
        raise InputError(UNFIT.format(what=what, step=step, error=error)) from error
