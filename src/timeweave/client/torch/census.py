"""Finds objects wherever the program keeps them."""

from __future__ import annotations

import gc
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from itertools import chain, compress, starmap
from typing import Any

import torch


def all_instances(*kinds: type) -> list[Any]:
    """In no fixed order."""
    classes = list(kinds)
    for each in classes:
        classes += type.__subclasses__(each)
    wanted = set(map(id, classes))
    gc.unfreeze()  # the collector lists no frozen object
    # One call into C makes the list of all objects and drops it. If another thread ran meanwhile, a
    # tuple that it was building would have a second reference, and raise SystemError.
    objects: list[Any] = []
    fill, drop = map(objects.extend, starmap(gc.get_objects, [()])), starmap(objects.clear, [()])
    chosen = compress(objects, map(wanted.__contains__, map(id, map(type, objects))))
    return list(chain(fill, chosen, drop))[1:-1]


@contextmanager
def after_each(kind: type, method: str, note: Callable[[Any], object]) -> Iterator[None]:
    """`note` is given each object on which that method has run, outside a compiled graph."""

    @wraps(plain := getattr(kind, method))
    def noting(it: Any, /, *given: Any, **named: Any) -> None:
        plain(it, *given, **named)
        if not torch.compiler.is_dynamo_compiling() and is_open:
            note(it)

    is_open = True
    setattr(kind, method, noting)
    try:
        yield
    finally:
        is_open = False
        if getattr(kind, method) is noting:  # the compiler wraps some of these too, for good
            setattr(kind, method, plain)
