"""Names the program's plain objects from before the loop, so that a spare finds its own.

One has a name if its class, or else its first values, tell it from the rest.
"""

from __future__ import annotations

from collections import defaultdict
from typing import Any
from weakref import WeakValueDictionary

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import ATOMS, ATTRIBUTES, TRAINED, access_to, are_programs
from timeweave.client.torch.training import MOST_SEARCHED


class Originals:
    def __init__(self) -> None:
        self.classes = [it for it in all_instances(type) if _is_programs(it)]
        self.first, self._names = WeakValueDictionary[str, Any](), dict[int, str]()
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
                self.first[name], self._names[id(it)] = it, name

    def name_of(self, it: Any) -> str | None:
        name = self._names.get(id(it))
        return name if name and self.first.get(name) is it else None


def _is_programs(kind: type) -> bool:
    return type(home := kind.__module__) is str and are_programs({"__name__": home})


def _is_plain(kind: Any) -> bool:
    return bool(kind.__dictoffset__ and kind.__weakrefoffset__) and access_to(kind) is ATTRIBUTES
