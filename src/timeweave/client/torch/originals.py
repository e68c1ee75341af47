"""Puts back in place the plain objects that the loop has given to the state.

The program may have other names for one, from which a copy would be parted. An object from before
the loop is known on a spare too, if its class, or else its first values, tell it from the rest.
"""

from __future__ import annotations

import copyreg
from collections import defaultdict
from typing import Any
from uuid import uuid4
from weakref import WeakValueDictionary

from torch import nn

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import ATOMS, ATTRIBUTES, TRAINED, access_to, are_programs
from timeweave.client.torch.leftovers import is_passing
from timeweave.client.torch.training import MOST_SEARCHED

PICKLING = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__"


class Originals:
    def __init__(self) -> None:
        self.classes = [it for it in all_instances(type) if _is_programs(it)]
        self._objects, self._names = WeakValueDictionary[str, Any](), dict[int, str]()
        kinds, found = defaultdict(list), defaultdict(list)
        for it in all_instances(*self.classes):
            if _is_plain(type(it)) and not isinstance(it, TRAINED):
                kinds[f"the {type(it).__module__}.{type(it).__qualname__}"].append(it)
        for name, alike in kinds.items():
            for it in () if alike[MOST_SEARCHED:] else alike:
                atoms = [each for each in vars(it).values() if type(each) in ATOMS]
                found[f"{name} of {atoms!a}" if alike[1:] else name].append(it)
        for name, (it, *twins) in found.items():
            if not twins:
                self._note(name, it)
        self.first = self._objects.copy()  # those from before the loop

    def name_of(self, it: Any) -> str | None:
        name = self._names.get(id(it))
        return name if name and self._objects.get(name) is it else None

    def reduce(self, it: Any) -> Any:
        """Not so an object of which a pickle would leave something out."""
        kind, base = type(it), nn.Module if isinstance(it, nn.Module) else object
        if not (_is_plain(kind) and (base is nn.Module or _is_programs(kind))):
            return NotImplemented
        is_usual = all(getattr(kind, n, None) is getattr(base, n, None) for n in PICKLING)
        if not is_usual or any(map(is_passing, vars(it).values())):
            return NotImplemented
        make, arguments, *rest = it.__reduce_ex__(5)
        if make is not vars(copyreg)["__newobj__"] or arguments[1:]:
            return NotImplemented
        self._note(name := self.name_of(it) or uuid4().hex, it)
        return self.emptied, (name, kind), *rest

    def emptied(self, name: str, kind: Any) -> Any:
        if type(it := self._objects.get(name)) is not kind:
            self._note(name, it := kind.__new__(kind))
        vars(it).clear()
        return it

    def _note(self, name: str, it: Any) -> None:
        self._objects[name], self._names[id(it)] = it, name
        if len(self._names) > 2 * len(self._objects):
            self._names = {id(each): key for key, each in self._objects.items()}


def _is_programs(kind: type) -> bool:
    return type(home := kind.__module__) is str and are_programs({"__name__": home})


def _is_plain(kind: Any) -> bool:
    return bool(kind.__dictoffset__ and kind.__weakrefoffset__) and access_to(kind) is ATTRIBUTES
