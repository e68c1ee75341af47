"""What the simulator asks of whoever moves a step's data."""

from __future__ import annotations

from collections.abc import Mapping
from typing import NamedTuple, Protocol

import numpy as np

from benchmarks.simulated.tokens import Routed
from timeweave.model.workload import Workload


class Outcome(NamedTuple):
    whole_s: float  # when every host had its data
    returned_s: float
    error: str = ""
    version: str = ""
    fallback: bool = False
    packed_share: float = 1.0


class Sender(Protocol):
    def await_plans(self) -> None:
        """Idle while any is a fallback. `bench` steps on, but here steps cost and time is free."""

    def start(self, calls: Mapping[str, Workload | Routed], called_s: np.ndarray) -> None:
        """`calls` are by group, with this step's counts. `called_s` is by host."""

    def is_over(self) -> bool: ...

    def outcome(self) -> Outcome:
        """Of a step that is over."""

    def reported(self) -> dict[int, float]:
        """By link, the rates over the file's that the controllers believe."""
