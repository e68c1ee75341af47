"""Makes a `State` of a trainer's objects.

A named object's `state_dict` is in the section that the program chose for it. The last section is
each rank's own. It has whatever a pass may change, and all that no `state_dict` shows.
"""

from __future__ import annotations

import gc
import random
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.fsdp import FSDPModule
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves
from torch.utils.data import DataLoader
from torch.utils.hooks import RemovableHandle
from xxhash import xxh3_64_intdigest

from timeweave.client.state import Section, Sharding, ShardOf, State, divide, one_each
from timeweave.client.torch import training
from timeweave.client.torch.adders import Flags, find_adders
from timeweave.client.torch.census import all_instances
from timeweave.client.torch.contents import Contents, Shown
from timeweave.client.torch.fields import GENERATORS, TRAINED
from timeweave.client.torch.latecomers import Latecomers, hooks_elsewhere
from timeweave.client.torch.layout import elements_id, local, storage_id
from timeweave.client.torch.links import relink
from timeweave.client.torch.pickling import CANNOT_PICKLE, Split, from_image, split, to_pieces
from timeweave.client.torch.reach import Reach
from timeweave.client.torch.repeats import Repeats
from timeweave.client.torch.unnamed import Strangers, adopt_kin
from timeweave.errors import InputError
from timeweave.signals import raise_if_handlers


class Entry(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]


def _skip_hook_ids(used: int) -> None:
    RemovableHandle.next_id = max(RemovableHandle.next_id, used)


GLOBALS = {
    "torch.random": Entry(torch.get_rng_state, torch.set_rng_state),
    "numpy.random": Entry(np.random.get_state, np.random.set_state),
    "random": Entry(random.getstate, random.setstate),
    "hooks": Entry(lambda: RemovableHandle.next_id, _skip_hook_ids),
}


class Saver:
    def __init__(
        self,
        replicated: Mapping[str, Any] | None,
        sharded: Mapping[str, Any] | None,
        shard_of: Sharding,
    ) -> None:
        ways, given = (
            divide(replicated, sharded, shard_of),
            {**(replicated or {}), **(sharded or {})},
        )
        self._named = {name: given[name] for name in sorted(given)}
        self._entries = {name: _entry(name, it) for name, it in self._named.items()}
        self._saved: dict[str, Split] = {}  # until the last section has been saved too
        self._loaded: dict[str, Split] = {}  # or loaded
        self._withheld: dict[str, dict[int, Tensor]] = {}
        roots = training.with_contents({f"state[{n!r}]": it for n, it in self._named.items()})
        for path, it in roots.items():
            training.refuse_unfit(path, it)
        self._roots = list(roots.values())
        gc.unfreeze()
        gc.collect()
        self.trained = alive = all_instances(*TRAINED)
        training.hook_fsdp(alive)
        self._parts: dict[str, dict[int, str]] = {}  # the paths of each state_dict's given objects
        met = self._show(list(self._named))
        self._storages = self._shown_storages()
        self._contents = Contents(roots, self._shown())
        for name, objects in met.items():  # whoever else holds one must go on sharing it
            found = [it for it in objects if isinstance(it, GENERATORS + TRAINED)]
            paths = {f"part {n} of state[{name!r}]": it for n, it in enumerate(found)}
            self._contents.add(paths.items())
            self._parts[name] = {id(it): path for path, it in paths.items()}
        self._loaders = {path: it for path, it in roots.items() if isinstance(it, DataLoader)}
        self._contents.add((f"{at}.generator", it.generator) for at, it in self._loaders.items())
        self._contents.built.update({id(it): it for it in alive if isinstance(it, nn.Module)})
        self._contents.graphs.exempt(it for it in all_instances(Tensor) if type(it) is Tensor)
        adopt_kin(self._contents, alive, self._storages)
        self.trained = self._contents.trained
        self.strangers = Strangers(alive, self._is_saved)
        reach, adders = Reach(self._contents), find_adders()
        reach.add(self.strangers.place_modules(), adders, hooks_elsewhere())
        self.strangers.accept()
        self._bulk = reach.bulk
        self.flags = flags = Flags(adders, self._contents.paths)
        self.uses, self.repeats = self._contents.uses, Repeats(self._contents)
        self._contents.handles.lacking_flags = flags.lacking_here
        self._unkept, self._late = reach.unkept, Latecomers(reach, self._contents)
        self._contents.handles.on_hook = self._late.note
        self._bulk.check()
        self.own = [*GLOBALS.values(), Entry(flags.get, flags.load)]
        self.own += (Entry(each.get, each.set) for each in self.uses)
        own = ways.pop(one_each, [])
        self.state, self.is_used = State(), False  # until then it is as it was given
        self._sections = [
            *(_Objects(names, way, self._get, self._loaded.update) for way, names in ways.items()),
            _Objects(own, one_each, self._get_own, self._set_own),
        ]
        self.state.sections = list(self._sections)
        self._saved = {}
        self.image()  # which finds the meshes, and any object that cannot be saved

    @contextmanager
    def watching(self) -> Iterator[None]:
        """For the objects and the hooks that the loop makes."""
        handles, graphs = self._contents.handles, self._contents.graphs
        with (
            self.strangers.watching(),
            self._unkept.watching(),
            self.repeats.watching(),
            handles.watching(),
            graphs.guarded(True),
        ):
            yield

    def image(self) -> list[np.ndarray]:
        """The pieces of one of the whole state, for this process alone."""
        return to_pieces(self._get_all(list(self._named)))

    def load(self, image: np.ndarray) -> None:
        self._set_all(from_image(image))

    def image_of_pass(self) -> np.ndarray:
        """Of what a pass can change. It may be taken and loaded within a step."""
        generators = [each.get() for name, each in GLOBALS.items() if name != "hooks"]
        with self._contents.graphs.guarded(False):
            return np.concatenate(to_pieces((generators, self._contents.get({}))))

    def undo_pass(self, image: np.ndarray) -> None:
        generators, contents = from_image(image)
        self._contents.set(contents, {})
        for entry, value in zip(GLOBALS.values(), generators, strict=False):
            entry.set(value)

    def forget_pass(self) -> None:
        others = [it for it in self.strangers.alive if isinstance(it, FSDPModule)]
        training.forget_pass(self.trained + others)

    def _get(self, names: list[str]) -> dict[str, Split]:
        """Without the tensors that are each rank's own."""
        self._show(names)
        shared = {}
        for name in names:
            text, tensors = self._saved[name]
            own = self._withheld[name] = self._buffers_among(tensors, self._named[name])
            shared[name] = Split(text, [None if n in own else it for n, it in enumerate(tensors)])
        return shared

    def _get_own(self, names: list[str]) -> Any:
        values = self._get_all(names)
        self.strangers.check()
        self._bulk.check_if_due()
        return values

    def _get_all(self, names: list[str]) -> Any:
        """These, and all that `_get` has left out."""
        self._show(names)
        training.refuse_unreduced(self.trained)
        withheld = {name: own for name, own in self._withheld.items() if name not in names}
        splits = {name: it for name, it in self._saved.items() if name not in withheld}
        contents, self._storages = self._contents.get(self._shown()), self._shown_storages()
        self._saved, self._withheld = {}, {}
        return splits, withheld, contents, [entry.get() for entry in self.own], self._late.get()

    def _set_own(self, values: Any) -> None:
        """An undisturbed job loads only modules, to try them. Other loading may not be undone."""
        is_unchanged = all(each.is_unchanged for each in self._sections)
        self._set_all(values, nn.Module if is_unchanged else object)

    def _set_all(self, values: Any, kind: type = object) -> None:
        splits, withheld, contents, own, late = values
        self._late.load(late)
        self._bulk.check()
        splits = self._loaded | splits
        self._loaded.clear()
        self.is_used = True
        for section in self._sections:
            section.digest = None
        shown = {name: it.tensors for name, it in splits.items()}
        for name, tensors in withheld.items():
            for number, tensor in tensors.items():
                shown[name][number] = tensor

        @cache
        def find(path: str) -> Any:
            return splits[path].joined(find) if path in splits else self._contents.find(path)

        def load(names: list[str]) -> None:
            with training.seeming_started(self.trained):
                for name in names:
                    value = splits[name].joined(find)
                    if _rest_of(name) in splits:
                        value.update(splits[_rest_of(name)].joined(find))
                    self._entries[name].set(value)
            for loader in self._loaders.values():
                loader.state_dict()  # which makes its iterator now, so that its seed is undone

        self.forget_pass()
        self._contents.set(contents, shown)  # so that each `load_state_dict` finds what it expects
        load(names := [name for name, it in self._named.items() if isinstance(it, kind)])
        loaded = self._texts(names)
        swaps = self._contents.set(contents, shown)  # as they round moments, and replace parts
        relink(self._roots, swaps, self._contents.paths)
        # That has brought back this process's first values, which need not be the saved ones.
        undone = {
            key
            for key, text in self._texts(names).items()
            if key in splits and text not in (loaded.get(key), splits[key].text)
        }
        load([name for name in names if undone & {name, _rest_of(name)}])
        for entry, value in zip(self.own, own, strict=True):
            entry.set(value)

    def _texts(self, names: list[str]) -> dict[str, bytes]:
        """Their `state_dict`s, without the tensors."""
        self._show(names)
        saved, self._saved = self._saved, {}
        return {key: it.text for key, it in saved.items()}

    def _show(self, names: list[str]) -> dict[str, list[Any]]:
        """Returns the objects in each `state_dict`. One that is there twice is the rank's own."""
        values, met = {}, {name: list[Any]() for name in names}
        with training.seeming_started(self.trained):
            for name in names:
                with _saving(name):
                    values[name] = value = self._entries[name].get()
                    if isinstance(self._named[name], nn.Module):
                        keys = [key for key in value if not isinstance(value[key], nn.Parameter)]
                        self._saved[_rest_of(name)] = split({k: value.pop(k) for k in keys}, {}, [])
                    self._saved[name] = split(value, self._parts.get(name, {}), met[name])
        custom = [name for name in names if not isinstance(self._named[name], TRAINED)]
        counts = Counter(id(it) for name in custom for it in met[name])
        shared = {id(it): it for name in custom for it in met[name] if counts[id(it)] > 1}
        paths = {key: f"object {n} of {names}" for n, key in enumerate(shared)}
        given = {k: path for name in custom for k, path in self._parts.get(name, {}).items()}
        left_out = paths | given
        for key, it in shared.items():
            path = left_out.pop(key)
            self._saved[path], left_out[key] = split(it, left_out, []), path
        for name in custom if shared else ():
            self._saved[name] = split(values[name], left_out, [])
        return met

    def _shown(self) -> dict[Hashable, Shown]:
        """By `elements_id`, and DTensors by their own id too."""
        shown: dict[Hashable, Shown] = {}
        for name, (_, tensors) in self._saved.items():
            for number, tensor in enumerate(tensors):
                shown[elements_id(tensor)] = shown[id(tensor)] = Shown(name, number)
        return shown

    def _shown_storages(self) -> dict[int, str]:
        return {
            storage_id(tensor): f"tensor {number} of state[{name!r}]"
            for name, (_, tensors) in self._saved.items()
            for number, tensor in enumerate(tensors)
        }

    def _is_saved(self, it: Any) -> bool:
        contents = self._contents
        if isinstance(it, Tensor):
            return (key := storage_id(it)) in self._storages or key in contents.storages.paths
        is_held = id(it) in contents.paths and id(it) not in contents.reached
        return is_held or id(it) in contents.made

    def _buffers_among(self, tensors: list[Tensor], it: Any) -> dict[int, Tensor]:
        """In a wrapper's `state_dict`. A copy of one is known only by its shape."""
        if isinstance(it, (*TRAINED, Tensor, torch.Generator)):
            return {}
        layers = self._of_kind(nn.Module)
        buffers = {storage_id(each) for layer in layers for each in layer.buffers(recurse=False)}
        held = (each for each in training.with_contents({"": it}).values())
        models = (each for each in held if isinstance(each, nn.Module))
        shapes = {(each.shape, each.dtype) for model in models for each in model.buffers()}
        others = [each for layer in layers for each in layer.parameters(recurse=False)]
        for optimizer in self._of_kind(Optimizer) if shapes else ():
            others += tree_leaves(list(vars(optimizer).get("state", {}).values()))
        shared = {storage_id(each) for each in others if isinstance(each, Tensor)}
        return {
            number: tensor
            for number, tensor in enumerate(tensors)
            if (key := storage_id(local(tensor))) in buffers
            or ((tensor.shape, tensor.dtype) in shapes and key not in shared)
        }

    def _of_kind(self, kind: type) -> list[Any]:
        return [it for it in self.trained if isinstance(it, kind)]


class _Objects(Section):
    varies = True  # an optimizer's state appears at its first step

    def __init__(
        self,
        names: list[str],
        shard_of: ShardOf,
        get: Callable[[list[str]], Any],
        put: Callable[[Any], object],
    ) -> None:
        super().__init__(names or ["each rank's own part"], shard_of)
        self._get, self._put = partial(get, names), put
        self.digest: int | None = None  # of its last image, until the first is loaded
        self.is_unchanged = self._has_loaded = False  # the first: by loading that image

    def save(self, allocate: Callable[[int], np.ndarray]) -> int:
        pieces = to_pieces(self._get())
        data = np.concatenate(pieces, out=allocate(sum(map(len, pieces))))
        self.digest = None if self._has_loaded else xxh3_64_intdigest(data.data)
        return len(data)

    def load(self, data: np.ndarray) -> None:
        self.is_unchanged = not self._has_loaded and self.digest == xxh3_64_intdigest(data.data)
        self._has_loaded = True
        self._put(from_image(data))


@contextmanager
def _saving(name: str) -> Iterator[None]:
    try:
        yield
    except CANNOT_PICKLE as error:
        raise_if_handlers(error)
        raise InputError(f"state[{name!r}] cannot be saved: {error}") from error


def _rest_of(name: str) -> str:
    """Names a module's buffers and extra state."""
    return f"{name}, without its parameters"


def _entry(name: str, it: Any) -> Entry:
    if isinstance(it, nn.Module):
        return Entry(partial(it.state_dict, keep_vars=True), partial(_load_module, name, it))
    if isinstance(it, Tensor):
        return Entry(lambda: it, lambda _: None)  # `Contents` puts it back
    if isinstance(it, torch.Generator):
        return Entry(it.get_state, it.set_state)
    if hasattr(it, "state_dict") and hasattr(it, "load_state_dict"):
        return Entry(it.state_dict, it.load_state_dict)
    raise InputError(
        f"state[{name!r}] is a {type(it).__name__}: it must be a tensor or a torch.Generator, "
        "or have state_dict() and load_state_dict()"
    )


def _load_module(name: str, module: nn.Module, values: dict[str, Any]) -> None:
    if ignored := getattr(module.load_state_dict(values, strict=False), "unexpected_keys", ()):
        raise InputError(
            f"state[{name!r}] cannot be put back: its state_dict() gives {ignored[0]!r}, which its "
            "load_state_dict() does not take"
        )
