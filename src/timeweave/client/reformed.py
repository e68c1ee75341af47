"""What `reform()` returns."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, NoReturn

from timeweave.client.transfer import Unreceived
from timeweave.client.withheld import TAKEN_BACK
from timeweave.errors import InputError, OutcomeUnknown


class Removed(InputError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"{what} was removed in 0.5, since it could leave ranks with different states: "
            "use timeweave.run, which lets ranks in and gives them the state"
        )


class IncompleteStep(int):
    """A committed step, up to which a result is not in its buffer. It can be logged."""

    def __eq__(self, other: object = None) -> NoReturn:
        raise OutcomeUnknown(f"it is not known whether the step counts: {TAKEN_BACK}")

    __ne__ = __lt__ = __le__ = __gt__ = __ge__ = __bool__ = __eq__
    __hash__ = int.__hash__

    def __add__(self, other: int) -> IncompleteStep:
        return IncompleteStep(int(self) + other)

    def __sub__(self, other: int) -> IncompleteStep:
        return IncompleteStep(int(self) - other)

    def __rsub__(self, other: int) -> IncompleteStep:
        return IncompleteStep(other - int(self))

    __radd__ = __add__


@dataclass(frozen=True)
class Reformed:
    """What `reform()` settled. All agree on the members, the generation and the step."""

    members: tuple[int, ...]  # the id of each rank
    generation: int
    committed_step: int  # the last step that counts; compare it with a receipt's `step`
    counted: bool  # whether the call that failed here counts after all
    result: Any = field(default=None, compare=False)  # of a dispatch or combine that is `counted`
    unreceived: tuple[Unreceived, ...] = ()  # messages that count
    unreceived_in_subgroups: tuple[Unreceived, ...] = ()  # closed ones

    @property
    def newcomers(self) -> NoReturn:
        raise Removed("outcome.newcomers")

    @property
    def rejoined(self) -> NoReturn:
        raise Removed("outcome.rejoined")
