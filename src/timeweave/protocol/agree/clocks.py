"""What a client brings from the generation that an agent's restart has ended."""

from __future__ import annotations

from typing import Annotated

import msgspec

Age = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class Clocks(msgspec.Struct, frozen=True):
    unwatched_s: Age = 0.0  # since the hosts were known to be in reach of each other
    restarted: tuple[str, ...] = ()  # but for these, which have had no agent to show it
    away_s: Age = 0.0  # the same for them
    # The rest is of its first open call.
    waited_s: Age = 0.0  # for ranks that are late
    moving: bool = False  # its step was under way
    planned_s: Age = 0.0  # for that step at first, if it is known
    slow_s: Age = 0.0  # since the links were known to be fast enough for that
    troubled: bool = False  # that step had a trouble as a restart came
