"""Gives a call's error back its type and its fields, once it has passed through PyTorch's C++.

A future turns it into a bare RuntimeError that quotes it, and so DDP's backward pass raises that.
"""

from __future__ import annotations

import contextlib
from collections import deque
from collections.abc import Callable
from copy import copy
from functools import cache, wraps
from typing import Any

import torch

from timeweave.errors import CollectiveError

_passed: deque[tuple[CollectiveError, Callable[[], None]]] = deque(maxlen=64)  # the latest first


def note(error: Exception, on_seen: Callable[[], None]) -> None:
    """It is about to be given to a future, or raised in what may be a backward pass."""
    if isinstance(error, CollectiveError):
        with contextlib.suppress(IndexError):  # one that is polled must not push the others out
            if repr(_passed[0][0]) == repr(error):
                _passed.popleft()
        _passed.appendleft((copy(error), on_seen))  # without the frames, which hold tensors


@cache
def install() -> None:
    future = torch._C.Future
    torch.autograd._engine_run_backward = _unquoting(torch.autograd._engine_run_backward)
    future.wait, future.value = _unquoting(future.wait), _unquoting(future.value)


def _unquoting(stock: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(stock)
    def call(*given: Any, **named: Any) -> Any:
        try:
            return stock(*given, **named)
        except RuntimeError as error:
            for each, on_seen in _passed.copy():
                if type(error) is type(each) and str(error) == str(each):
                    on_seen()
                    break
                if type(error) is RuntimeError and f"{type(each).__name__}: {each}" in str(error):
                    on_seen()
                    raise copy(each) from None
            raise

    return call
