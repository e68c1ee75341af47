"""Checks that a repeated step adds to the model all that its earlier try did.

A load takes away the hooks, layers, parameters and parameter groups that were added after its
image. If the program keeps a note of having added one, wherever that is, it would go on without.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from timeweave.client.torch.contents import Contents
from timeweave.client.torch.handles import name_of
from timeweave.errors import InputError

TABLES = {"_modules": "layer", "_parameters": "parameter"}
HOOKS_OF_TENSORS = "_backward_hooks", "_post_accumulate_grad_hooks"


class _Part(NamedTuple):
    kind: str
    name: object
    owner: str


class Repeats:
    def __init__(self, contents: Contents) -> None:
        self._paths, self._added = contents.paths, contents.handles.added
        self._trained = contents.trained
        self._number, self._first = 0, self._parts()  # of the step, as it began
        # What earlier tries gained, by their step and whether they had left `with step:` by then.
        self._gains = defaultdict[tuple[int, bool], Counter[_Part]](Counter)

    @contextmanager
    def watching(self) -> Iterator[None]:
        """Counts the layers and parameters that a try adds, since it may remove them again."""

        def count(owner: nn.Module, name: str, part: Any) -> None:
            if not torch.compiler.is_dynamo_compiling():
                path = self._paths.get(id(owner))
                self._added[(path, name) if path else name] += part is not None

        with (
            nn.modules.module.register_module_module_registration_hook(count),
            nn.modules.module.register_module_parameter_registration_hook(count),
        ):
            yield

    def begin_step(self, number: int, is_restored: bool) -> None:
        self._number = number
        self._added.clear()
        if is_restored:  # a spare is given what earlier steps have added
            self._first = self._note(number - 1, True)

    def check_try(self) -> None:
        """Before its commit."""
        self._check(False)

    def note_failure(self) -> None:
        self._first = self._note(self._number, False)

    def end_step(self, has_committed: bool) -> None:
        if has_committed:
            self._check(True)
        self._first = self._note(self._number, True)

    def _note(self, number: int, is_over: bool) -> Counter[_Part]:
        now = self._parts()
        if gained := now.items() - self._first.items():
            more = {part: count for part, count in gained if count > self._first[part]}
            self._gains[number, is_over] |= Counter(more)
        return now

    def _check(self, is_over: bool) -> None:
        gained = self._gains.get((self._number, is_over))
        lacking = gained - self._parts() if gained else Counter()
        passing = self._added.copy()  # hooks that this try has added, and removed again
        for part in (self._parts() - self._first).elements() if lacking else ():
            passing[self._key(part)] -= 1
        for part in lacking.elements():
            passing[key := self._key(part)] -= 1
            if passing[key] < 0:
                kind, name, owner = part
                raise InputError(
                    f"step {self._number} added the {kind} {name} to {owner} before a failure, but "
                    "not when it was repeated: add it before the loop, or decide by step.number or "
                    "by a flag on a module"
                )

    def _key(self, part: _Part) -> object:
        """Under which it is counted as it is added. A new owner has no path by then."""
        has_path = any(self._paths[id(it)] == part.owner for it in self._trained)
        return (part.owner, part.name) if has_path and part.kind in TABLES.values() else part.name

    def _parts(self) -> Counter[_Part]:
        return Counter(part for it in self._trained for part in self._of(self._paths[id(it)], it))

    def _of(self, path: str, it: Any) -> Iterator[_Part]:
        is_tensor = isinstance(it, Tensor)
        held = {name: getattr(it, name) for name in HOOKS_OF_TENSORS} if is_tensor else vars(it)
        for field, table in held.items():
            if field == "param_groups" and type(table) is list:
                yield from (_Part("parameter group", n, path) for n in range(len(table)))
            elif not (isinstance(table, dict) and table):
                continue
            elif field.endswith("_hooks"):
                yield from (_Part("hook", name_of(hook), path) for hook in table.values())
            elif field in TABLES:
                for name, part in table.items():
                    if part is not None:
                        yield _Part(TABLES[field], name, path)
                    is_new = isinstance(part, nn.Module) and id(part) not in self._paths
                    if is_new or isinstance(part, Tensor):
                        yield from self._of(f"{path}.{name}", part)
