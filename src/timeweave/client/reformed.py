"""What `reform()` returns, and whether a program reads its `counted` in time. No I/O.

A call that counts must be applied before the state is shared. The client cannot see what a program
applies, but one that first reads `counted` just after it has shared may be about to do so too late.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field, fields
from typing import TYPE_CHECKING, Any

from timeweave.client.transfer import Unreceived

MAX_UNREAD = 8  # a program need never ask
READ_LATE = (
    "read `counted` only after the state was shared, so the state must be shared again: "
    "apply a call that counts before you share"
)


@dataclass(eq=False)
class Unread:
    """A call has raised and counts, and the program has yet to ask."""

    group: str
    follows_sharing: bool = False  # the last data that it moved was in a broadcast or a message


class _Watchable:
    __slots__ = ("_on_read",)  # so that it is in no copy, and not in `vars()`

    def watch(self, on_read: Callable[[], object]) -> None:
        """For the group's own use: called at each read of `counted`."""
        object.__setattr__(self, "_on_read", on_read)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self)

    if not TYPE_CHECKING:

        def __getattribute__(self, name):
            if name == "counted" and (on_read := getattr(self, "_on_read", None)):
                on_read()
            return super().__getattribute__(name)


@dataclass(frozen=True)
class Reformed(_Watchable):
    """What `reform()` settled. All agree on the members, the generation, step and newcomers."""

    members: tuple[int, ...]  # the launch id of each rank
    generation: int
    committed_step: int  # the last step that counts; compare it with a receipt's `step`
    counted: bool  # the first call that raised here counts after all, or none raised
    rejoined: bool  # this process is one of the newcomers
    newcomers: tuple[int, ...]  # the launch ids of those that may lack the others' state
    result: Any = field(default=None, compare=False, repr=False)  # of such a dispatch or combine
    unreceived: tuple[Unreceived, ...] = field(default=(), repr=False)  # messages that count
    unreceived_in_subgroups: tuple[Unreceived, ...] = field(default=(), repr=False)  # closed ones

    def __repr__(self) -> str:
        """To log it is not to read it."""
        shown = (f"{each.name}={vars(self)[each.name]!r}" for each in fields(self) if each.repr)
        return f"Reformed({', '.join(shown)})"
