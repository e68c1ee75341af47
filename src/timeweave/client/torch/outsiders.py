"""Hooks that the loop adds outside the state: to all modules or optimizers, or to a graph's node.

No image has one, since a load could not give the program its handle. Instead, one that was added
after the loaded image sleeps until its own step, and gives way if the program then adds its like.
A process that lacks a hook which changes tensors is refused, unless the program adds it again.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import update_wrapper
from types import FrameType
from typing import Any, NamedTuple
from uuid import uuid4
from weakref import WeakValueDictionary, ref

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves
from torch.utils.hooks import RemovableHandle

from timeweave.client.torch.handles import kind_of, name_of
from timeweave.client.torch.latecomers import is_programs_hook
from timeweave.client.torch.variables import Variable
from timeweave.errors import InputError

ADDS_TO_ALL, ADDS_TO_NODE = re.compile(r"register_(module|optimizer)_\w+"), "_register_hook"
REMEDY = "add it before the loop, and let it decide by the step whether to act"


class Moment(NamedTuple):
    step: int
    has_committed: bool


class Outsiders:
    def __init__(self, is_flagged: Callable[[], bool]) -> None:
        """`is_flagged` says whether a known flag guards the running code."""
        self.now, self._is_flagged = Moment(0, False), is_flagged
        self.acts: dict[str, Moment] = {}  # by name, when a hook last changed a tensor
        self._hooks = WeakValueDictionary[str, _Watched]()
        self._added: set[str] = set()  # the names of all so far
        self._lacking: dict[str, bool] = {}  # by name, whether it acts only after the commit

    @contextmanager
    def watching(self) -> Iterator[None]:
        try:
            yield
        finally:
            for it in self._present():
                it.remove() if it.is_asleep else it.unwrap()

    def adding(self, handle: RemovableHandle, caller: FrameType) -> None:
        """PyTorch is about to store its argument `hook` under the handle's id."""
        is_global = bool(ADDS_TO_ALL.fullmatch(caller.f_code.co_name))
        if not (is_global or caller.f_code.co_name == ADDS_TO_NODE):
            return
        if not is_programs_hook(hook := caller.f_locals.get("hook")):
            return
        new, present = _Watched(hook, handle, self), self._present()
        is_renewed = new.name in self._added and all(it.name != new.name for it in present)
        new.is_global, new.is_managed = is_global, is_renewed or self._is_flagged()
        likes = (it for it in present if it.is_left and it.table() is new.table())
        if old := next((it for it in likes if kind_of(it.hook) == kind_of(hook)), None):
            if old.acts and old.added == self.now:
                raise InputError(
                    f"the hook {new.name}, which a failed try had added, has run before the "
                    f"repeated step added it: {REMEDY}"
                )
            old.remove()
        self._hooks[uuid4().hex] = new
        self._added.add(new.name)
        self._lacking.pop(new.name, None)
        Variable(caller, "hook").write({"value": new})

    def get(self) -> tuple[list[str], dict[str, bool]]:
        """The keys of all, and the names of those that the next step needs."""
        keys = [key for key, it in list(self._hooks.items()) if not it.is_left]
        needed = {it.name: it.acts[-1].has_committed for it in self._present() if it.is_needed()}
        return keys, self._lacking | needed

    def load(self, saved: tuple[list[str], dict[str, bool]]) -> None:
        for key, it in list(self._hooks.items()):
            if key not in saved[0]:
                it.is_left, it.acts = True, []
        names = {it.name for it in self._present()}
        self._lacking = {name: is_late for name, is_late in saved[1].items() if name not in names}

    def begin_step(self, number: int) -> None:
        for name in list(self._lacking):
            if name in self.acts and self.acts[name].step < number:
                del self._lacking[name]  # this step's earlier try removed it before it could act
        self._advance(Moment(number, False))

    def note_commit(self) -> None:
        self._advance(Moment(self.now.step, True))

    def check(self) -> None:
        """Before the commit, and at the end of a step that has committed."""
        for name, is_late in self._lacking.items():
            if is_late == self.now.has_committed:
                raise InputError(
                    f"an earlier step added the hook {name} outside the state, and it cannot be "
                    f"put back or given to a spare: {REMEDY}"
                )
        for it in self._present() if self.now.has_committed else ():
            it.is_left = it.is_asleep

    def _advance(self, now: Moment) -> None:
        self.now = now
        for it in self._present():
            it.is_asleep = it.is_left and now < it.added

    def _present(self) -> list[_Watched]:
        return [it for it in list(self._hooks.values()) if (it.table() or {}).get(it.key) is it]


class _Watched:
    """Stands for a hook in PyTorch's table, and notes when it changes a tensor."""

    def __init__(self, hook: Any, handle: RemovableHandle, outsiders: Outsiders) -> None:
        update_wrapper(self, hook, updated=())
        self.hook, self.name, self.added = hook, name_of(hook), outsiders.now
        self.table, self.key, self._extras = handle.hooks_dict_ref, handle.id, handle.extra_dict_ref
        self._handle, self._outsiders = ref(handle), outsiders
        self.acts: list[Moment] = []  # the first and the last
        self.is_left = self.is_asleep = self.is_global = False  # left: by a try that was undone
        self.is_managed = False  # the program has shown that it adds the hook when that is needed

    def __call__(self, *given: Any) -> Any:
        if self.is_asleep:
            return None
        if torch.compiler.is_dynamo_compiling() or self.acts[-1:] == [self._outsiders.now]:
            return self.hook(*given)
        tensors = _tensors(given)
        before, result = _versions(tensors), self.hook(*given)
        if before != _versions(tensors) or {*map(id, _tensors(result))} - {*map(id, tensors)}:
            self._outsiders.acts[self.name] = now = self._outsiders.now
            self.acts[1:] = [now]
        return result

    def __eq__(self, other: object) -> bool:
        return other is self or bool(self.hook == other)

    def __hash__(self) -> int:
        return hash(self.hook)

    def is_needed(self) -> bool:
        """A node may be one pass's. A managed hook may be removed before the next pass."""
        if not self.acts or self.acts[-1].step < self._outsiders.now.step:
            return False
        lasts = self.is_global or self.acts[0].step < self.acts[-1].step
        return lasts and not (self.is_managed and self._handle())

    def remove(self) -> None:
        for table in self.table, *self._extras:
            (table() or {}).pop(self.key, None)

    def unwrap(self) -> None:
        (self.table() or {})[self.key] = self.hook


def _tensors(it: Any) -> list[Tensor]:
    leaves = tree_leaves(it)
    for optimizer in [each for each in leaves if isinstance(each, Optimizer)]:
        parameters = [each for group in optimizer.param_groups for each in group["params"]]
        leaves += parameters + [each.grad for each in parameters]
    return [each for each in leaves if isinstance(each, Tensor)]


def _versions(tensors: list[Tensor]) -> list[int]:
    return [it._version for it in tensors if not it.is_inference()]
