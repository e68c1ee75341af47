"""Gives a call's error back its type and its fields, once it has passed through PyTorch's C++.

A future turns it into a bare RuntimeError that quotes it, and so DDP's backward pass raises that.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from copy import copy
from functools import cache, wraps
from typing import Any

import torch

from timeweave.errors import CollectiveError

_passed: deque[CollectiveError] = deque(maxlen=64)  # the latest first


def note(error: Exception) -> None:
    """It is about to be given to a future."""
    if isinstance(error, CollectiveError):
        _passed.appendleft(copy(error))  # without the frames, which hold tensors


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
            for each in _passed.copy() if type(error) is RuntimeError else ():
                if f"{type(each).__name__}: {each}" in str(error):
                    raise copy(each) from None
            raise

    return call
