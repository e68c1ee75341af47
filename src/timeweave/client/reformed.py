"""What `reform()` returns."""

from __future__ import annotations

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NoReturn, Self

from timeweave.client.messages.transfer import Unreceived
from timeweave.client.session.doubt import Doubt
from timeweave.errors import InputError, UnwrittenResult


class Removed(InputError):
    def __init__(self, what: str) -> None:
        super().__init__(
            f"{what} was removed in 0.5, since it could leave ranks with different states: "
            "use timeweave.run, which lets ranks in and gives them the state"
        )


def _telling(method: Callable[..., Any]) -> Callable[..., Any]:
    def noted(step: _TellingStep, *other: Any) -> Any:
        for doubt in step.unwritten:
            doubt.implied_to = threading.get_ident()
        return method(step, *other)

    return noted


class _TellingStep(int):
    """It says that in-place calls count. It notes any use but a log's, which is harmless."""

    unwritten: tuple[Doubt, ...]

    def __new__(cls, step: int, unwritten: tuple[Doubt, ...]) -> Self:
        (self := super().__new__(cls, step)).unwritten = unwritten
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return int, (int(self),)


for _name in "eq", "ne", "lt", "le", "gt", "ge", "add", "radd", "sub", "rsub", "floordiv", "int":
    setattr(_TellingStep, f"__{_name}__", _telling(getattr(int, f"__{_name}__")))


@dataclass(frozen=True, repr=False)
class Reformed:
    """What `reform()` settled. All agree on the members, the generation and the step.

    A failed call's result comes from its error. `counted`, `committed_step` and `result` raise
    UnwrittenResult where they would tell that a call counts whose result is not in its buffer.
    """

    members: tuple[int, ...]  # the id of each rank
    generation: int
    _step: int
    unreceived: tuple[Unreceived, ...] = ()  # messages that count
    unreceived_in_subgroups: tuple[Unreceived, ...] = ()  # closed ones
    _counted: bool = True
    _result: Any = field(default=None, compare=False)
    # The result that each of those would hide, if it hides one.
    _hidden: dict[str, Any] = field(default_factory=dict, compare=False)
    _unwritten: tuple[Doubt, ...] = field(default=(), compare=False)  # the calls with such results

    def __repr__(self) -> str:
        return (
            f"Reformed(members={self.members}, generation={self.generation}, step={self._step}, "
            f"unreceived={self.unreceived}, unreceived_in_subgroups={self.unreceived_in_subgroups})"
        )

    @property
    def step(self) -> int:
        """The last that counts, to compare with a receipt's `step`.

        If an in-place call is among those, a program that compares it must read that call's
        `error.result` before its next call.
        """
        is_plain = all(each.is_offered for each in self._unwritten)
        return self._step if is_plain else _TellingStep(self._step, self._unwritten)

    @property
    def counted(self) -> bool:
        """Whether the first call that raised here counts after all."""
        self._check("counted")
        return self._counted

    @property
    def committed_step(self) -> int:
        """`step`, for a program that takes every result up to it from its buffers."""
        self._check("committed_step")
        return self._step

    @property
    def result(self) -> Any:
        """What a dispatch or combine that raised, but counts, would have returned."""
        self._check("result")
        return self._result

    def _check(self, name: str) -> None:
        if name in self._hidden:
            for doubt in self._unwritten:
                doubt.is_offered = True
            raise UnwrittenResult(f"outcome.{name}", self._hidden[name])

    @property
    def newcomers(self) -> NoReturn:
        raise Removed("outcome.newcomers")

    @property
    def rejoined(self) -> NoReturn:
        raise Removed("outcome.rejoined")
