"""Keeps a wrapper's links to the parts of what it wraps, such as an optimizer's `param_groups`.

Loading makes new parts, and the wrapper links to those. The given parts are then put back in their
place, so the wrapper's links must follow.
"""

from __future__ import annotations

from collections.abc import Container, Iterable
from typing import Any

from timeweave.client.torch.fields import ATOMS, ATTRIBUTES, TRAINED, Fields, access_to
from timeweave.client.torch.training import MOST_SEARCHED

DEPTH = 3


def relink(wrappers: Iterable[Any], swaps: list[tuple[Any, Any]], given: Container[int]) -> None:
    """`swaps` pairs each part that has been taken out with the one that is there now."""
    heirs: dict[int, Any] = {}

    def pair(old: Any, new: Any, depth: int) -> None:
        if type(old) is type(new) and access_to(old.__class__) and id(old) not in given:
            heirs[id(old)], olds, news = new, _parts(old), _parts(new)
            for key in olds.keys() & news.keys() if depth else ():
                pair(olds[key], news[key], depth - 1)

    def follow(it: Any, depth: int) -> None:
        parts = _parts(it)
        if moved := {key: heirs[id(part)] for key, part in parts.items() if id(part) in heirs}:
            access = access_to(it.__class__)
            assert access
            access.write(it, parts | moved)
        for key, part in parts.items() if depth else ():
            if type(part) not in ATOMS and key not in moved and id(part) not in given:
                follow(part, depth - 1)

    for old, new in swaps:
        pair(old, new, DEPTH)
    for it in wrappers if heirs else ():
        if not isinstance(it, TRAINED):
            follow(it, DEPTH)


def _parts(it: Any) -> Fields:
    access = access_to(it.__class__)
    is_short = isinstance(it, list | dict) and len(it) <= MOST_SEARCHED
    return access.read(it) if access and (is_short or access is ATTRIBUTES) else {}
