"""Finds objects wherever the program keeps them."""

from __future__ import annotations

import gc
from itertools import chain, compress, starmap
from typing import Any


def all_instances(*kinds: type) -> list[Any]:
    """In no fixed order."""
    classes = list(kinds)
    for each in classes:
        classes += type.__subclasses__(each)
    wanted = set(map(id, classes))
    # One call into C makes the list of all objects and drops it. If another thread ran meanwhile, a
    # tuple that it was building would have a second reference, and raise SystemError.
    objects: list[Any] = []
    fill, drop = map(objects.extend, starmap(gc.get_objects, [()])), starmap(objects.clear, [()])
    chosen = compress(objects, map(wanted.__contains__, map(id, map(type, objects))))
    return list(chain(fill, chosen, drop))[1:-1]
