"""The refusal of those parts of DeepEP's interface that are not here."""

from __future__ import annotations

from collections.abc import Callable
from typing import NoReturn, TypeVar

Class = TypeVar("Class", bound=type)


class Unbuilt(NotImplementedError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"timeweave.deep_ep does not have DeepEP's {what}: it has dispatch and combine"
        )


class UnbuiltName(Unbuilt, AttributeError):
    """A trainer that asks `hasattr` first is told no."""


class _Missing:
    def __init__(self, what: str) -> None:
        self._what = what

    def __get__(self, *_: object) -> NoReturn:
        raise UnbuiltName(self._what)


def without(names: str, purpose: str = "") -> Callable[[Class], Class]:
    def mark(owner: Class) -> Class:
        for name in names.split():
            setattr(owner, name, _Missing(name + (purpose and f", which is for {purpose}")))
        return owner

    return mark
