"""Hooks that the loop has added, and whose handles the program keeps outside the state.

A spare is given such a hook but not its handle, so it cannot remove the hook before it adds it
again. The loaded hook therefore gives way if the same function is added before it has run.
"""

from __future__ import annotations

from collections import Counter, OrderedDict
from collections.abc import Container, Iterable
from typing import Any

import torch
from torch.utils.hooks import RemovableHandle

from timeweave.client.torch.census import all_instances

Table = dict[Any, Any]


class Handles:
    def __init__(self) -> None:
        self._kept: set[Any] = set()  # the code of such hooks
        self._seen: set[int] = set()

    def kept_outside(
        self, added: Iterable[tuple[Any, Any]], saved: Container[int]
    ) -> list[tuple[Table, int]]:
        """`added` pairs what may be a table of hooks with its new entries. `saved` has ids."""
        hooks = []
        for table, new in added:
            if type(table) is OrderedDict:
                codes = {k: _code(it) for k, it in new.items() if type(k) is int and callable(it)}
                counts = Counter(codes.values())
                hooks += [(table, key, code) for key, code in codes.items() if counts[code] == 1]
        self._kept |= {code for table, key, code in hooks if isinstance(table[key], Loaded)}
        unknown = {k: it for _, k, it in hooks if k not in self._seen and it not in self._kept}
        for handle in all_instances(RemovableHandle) if unknown else ():
            if (key := vars(handle).get("id")) in unknown and id(handle) not in saved:
                self._kept.add(unknown[key])
        self._seen = {key for _, key, _ in hooks}
        return [(table, key) for table, key, code in hooks if code in self._kept]


class Loaded:
    """Stands in a table for such a hook, until its first call."""

    def __init__(self, table: Table, key: int) -> None:
        self._table, self._key, hook = table, key, table[key]
        self.func: Any = hook.func if isinstance(hook, Loaded) else hook

    @torch.compiler.disable
    def __call__(self, *given: Any, **named: Any) -> Any:
        table, own = self._table, self._key
        if any(key > own and _code(it) == _code(self) for key, it in table.items()):
            table.pop(own, None)
            return None
        if own in table:
            table[own] = self.func
        return self.func(*given, **named)


def _code(hook: Any) -> Any:
    for name in "func", "__func__", "__wrapped__":
        if inner := getattr(hook, name, None):
            return _code(inner)
    return getattr(hook, "__code__", type(hook))
