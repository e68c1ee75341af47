"""What `reform()` returns."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, NoReturn

from timeweave.client.transfer import Unreceived
from timeweave.errors import InputError


class Removed(InputError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"{what} was removed in 0.5, since it could leave ranks with different states: "
            "use timeweave.run, which lets ranks in and gives them the state"
        )


@dataclass(frozen=True)
class Reformed:
    """What `reform()` settled. All agree on the members, the generation and the step."""

    members: tuple[int, ...]  # the id of each rank
    generation: int
    committed_step: int  # the last step that counts; compare it with a receipt's `step`
    counted: bool  # the first call that raised here counts after all, or none raised
    result: Any = field(default=None, compare=False, repr=False)  # of such a dispatch or combine
    unreceived: tuple[Unreceived, ...] = field(default=(), repr=False)  # messages that count
    unreceived_in_subgroups: tuple[Unreceived, ...] = field(default=(), repr=False)  # closed ones

    @property
    def newcomers(self) -> NoReturn:
        raise Removed("outcome.newcomers")

    @property
    def rejoined(self) -> NoReturn:
        raise Removed("outcome.rejoined")
