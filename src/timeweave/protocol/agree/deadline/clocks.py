"""A call's deadline, and the clocks that its client takes from one agent to the next.

The deadline follows from two dates, which both begin at the call and move only on proof:

- *Late*: when a question was asked whose answer was that some rank had not made the call.
- *Alive*: when questions were asked that every host and rank then answered.

No question after the last rank's call finds a rank late, and none after a host or rank has stopped
is answered by all. So neither date passes that moment, and news that is lost or slow can only bring
an error sooner. The client keeps the deadline. The agents keep it a little sooner, so that the
error is usually a verdict that names the cause.
"""

from __future__ import annotations

from math import ceil
from typing import Annotated

import msgspec

from timeweave.protocol.agree import limits

Age = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


def due_s(late_s: float, alive_s: float, timeout_s: float, gives_up_s: float) -> float:
    """When a call must end. `gives_up_s` is the part of the usual 30 s that its keeper allows."""
    early_s = (limits.TIMEOUT_S - gives_up_s) * min(timeout_s / limits.HURRIED_S, 1.0)
    return min(late_s + timeout_s - early_s, alive_s + gives_up_s)


def out_of_time(timeout_s: float) -> str:
    return f"too slow: the call did not end within its timeout_s of {timeout_s:g} s"


def refusal(planned_s: float, timeout_s: float) -> str:
    """Why a call is refused, or nothing. The value that it names leaves room for another plan."""
    if planned_s <= limits.PLANNED_SHARE * timeout_s:
        return ""
    enough_s = 10 * ceil(1.5 * planned_s / limits.PLANNED_SHARE / 10)
    return (
        f"too long: the call is planned for {planned_s:.3g} s, which is over half of its timeout_s "
        f"of {timeout_s:g} s: pass timeout_s={enough_s}, or set TIMEWEAVE_TIMEOUT_S={enough_s}"
    )


class Clocks(msgspec.Struct, frozen=True):
    """What a client brings from the generation that an agent's restart has ended."""

    unwatched_s: Age = 0.0  # since the hosts were known to be in reach of each other
    restarted: tuple[str, ...] = ()  # but for these, which have had no agent to show it
    away_s: Age = 0.0  # the same for them
    # The rest is of its first open call, if it has one.
    ready_s: Age = 0.0  # since its late date
    waited_s: Age = 0.0  # for ranks that are late
    moving: bool = False  # all ranks had made it
