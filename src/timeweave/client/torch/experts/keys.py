"""Operators pass only tensors, so a dispatch's handle is named by a *key*, which keeps it alive."""

from __future__ import annotations

import itertools
from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np
import torch
from torch import Tensor

from timeweave.client.experts.handle import Handle
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.backend.tensors import view
from timeweave.errors import InputError

_numbers = itertools.count()
_dispatched: WeakValueDictionary[int, Dispatched] = WeakValueDictionary()


class Dispatched:
    """It is the memory of its key."""

    def __init__(self, runner: Runner, handle: Handle) -> None:
        self.runner, self.handle, self._number = runner, handle, np.array([next(_numbers)])
        self.__array_interface__ = self._number.__array_interface__
        _dispatched[self._number.item()] = self


class Route(NamedTuple):
    """One dispatch's routing, for its combine and for the backward pass of both."""

    expert_counts: Tensor  # how many tokens chose each of this rank's experts, with any padding
    key: Tensor
    # It joins a combine to its dispatch in autograd's graph. Without it, a rank whose experts got
    # no token would skip a backward step that the others wait for. It has a row for each token.
    link: Tensor

    @property
    def handle(self) -> Handle:
        return find(self.key).handle


def link_of(route: Route) -> Tensor:
    """It no longer leads to its dispatch once a backward pass has freed that."""
    try:
        getattr(route.link.grad_fn, "_raw_saved_tensors", None)  # this recomputes nothing
    except RuntimeError:
        return route.link.detach()
    return route.link


def count_rows(handle: Handle) -> Tensor:
    """For each of the rank's experts."""
    counts = handle.expert_counts
    return torch.from_numpy(counts + -counts % handle.alignment).clone()


def make_key(runner: Runner, handle: Handle) -> Tensor:
    return torch.from_numpy(np.asarray(Dispatched(runner, handle)))


def find(key: Tensor) -> Dispatched:
    if (found := _dispatched.get(view(key).item())) is None:
        raise InputError("the route is a copy, and its original has been freed")
    return found
