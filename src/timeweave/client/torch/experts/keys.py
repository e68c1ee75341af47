"""Operators pass only tensors, so a dispatch's handle is named by a *key*, which keeps it alive."""

from __future__ import annotations

import dataclasses
import itertools
import pickle
from weakref import WeakValueDictionary

import numpy as np
import torch
from torch import Tensor

from timeweave.client.experts.handle import Handle
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.tensors import view
from timeweave.errors import InputError

_numbers = itertools.count()
_dispatched: WeakValueDictionary[int, Dispatched] = WeakValueDictionary()
_runners: WeakValueDictionary[int, Runner] = WeakValueDictionary()


class Dispatched:
    """It is the memory of its key."""

    def __init__(self, runner: Runner, handle: Handle, contents: bytes = b"") -> None:
        self.runner, self.handle = runner, handle
        self._words = np.zeros(1 + -(-len(contents) // 8), np.int64)
        self._words[0] = number = next(_numbers)
        self._words[1:].view(np.uint8)[: len(contents)] = np.frombuffer(contents, np.uint8)
        self.__array_interface__ = self._words.__array_interface__
        _dispatched[number] = self


def make_key(runner: Runner, handle: Handle, portable: bool) -> Tensor:
    """A compiled graph saves the key like any tensor, and a hook may keep only a copy of that.

    So a `portable` key holds the handle itself as well.
    """
    contents = b""
    if portable:
        _runners[runner.log.id] = runner
        contents = pickle.dumps((runner.log.id, dataclasses.replace(handle, maker=None)))
    return torch.from_numpy(np.asarray(Dispatched(runner, handle, contents)))


def find(key: Tensor) -> Dispatched:
    words = view(key)
    if (found := _dispatched.get(int(words[0]))) is not None:
        return found
    if len(words) == 1:
        raise InputError("the route is a copy, and its original has been freed")
    runner_id, handle = pickle.loads(words[1:].tobytes())
    if (runner := _runners.get(runner_id)) is None:
        raise InputError("the route's process group has been destroyed")
    handle.maker = runner.group._tokens
    return Dispatched(runner, handle)
