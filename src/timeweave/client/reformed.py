"""What `reform()` returns."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, NoReturn

from timeweave.client.transfer import Unreceived
from timeweave.client.withheld import Withheld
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
    _step: int
    _counted: bool
    result: Any = field(default=None, compare=False)  # of a dispatch or combine that is `counted`
    unreceived: tuple[Unreceived, ...] = ()  # messages that count
    unreceived_in_subgroups: tuple[Unreceived, ...] = ()  # closed ones
    _results_to_step: tuple[Withheld, ...] = field(default=(), compare=False)
    _counted_results: tuple[Withheld, ...] = field(default=(), compare=False)

    @property
    def committed_step(self) -> int:
        """The last step that counts; compare it with a receipt's `step`."""
        for result in self._results_to_step:
            result.claim()
        return self._step

    @property
    def counted(self) -> bool:
        """Whether the call that failed here counts after all."""
        claims = [result.claim() for result in self._counted_results]
        return next((each for each in claims if each is not True), self._counted)

    def __repr__(self) -> str:
        return (
            f"Reformed(members={self.members}, generation={self.generation}, "
            f"committed_step={self._step}, counted={self._counted})"
        )

    @property
    def newcomers(self) -> NoReturn:
        raise Removed("outcome.newcomers")

    @property
    def rejoined(self) -> NoReturn:
        raise Removed("outcome.rejoined")
