"""A fault that may yet pass, and that fails a step if it does not.

The 30 seconds run from the first fault, whatever follows it. So a trouble keeps its date until it
is denied, and travels inside the heartbeats: nobody hears that an agent is alive without hearing
of its troubles too. Only a later heartbeat without them ends them, never a lack of news.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from math import inf

import msgspec

from timeweave.model.cause import Cause
from timeweave.protocol.liveness.timing import MOST_SLACK_S, NAMED_HOSTS

SLOW, SILENT = Cause("slow"), Cause("silent")
CUT = Cause("slow", links=("?",))  # no queue explains a deafness; clients get the links' real names


class Trouble(msgspec.Struct, array_like=True, frozen=True, omit_defaults=True):
    since_s: float  # on its holder's clock; in a message, from the time of sending
    limit_s: float  # how long it may last; for ever, if it only words the error of a call
    reason: str  # what the ranks are told once it has
    blamed: tuple[str, ...] = ()  # hosts that are silent, or that data does not reach
    slack_s: float = 0.0  # how much earlier it may have begun, since news of it took time
    cause: Cause = SLOW

    @property
    def earliest_s(self) -> float:
        return self.since_s - min(self.slack_s, MOST_SLACK_S)

    @property
    def is_fatal(self) -> bool:
        return self.limit_s < inf

    @property
    def due_s(self) -> float:
        return self.since_s + self.limit_s


def shift(trouble: Trouble, by_s: float, lag_s: float = 0.0) -> Trouble:
    """The same trouble on another clock, told by a message that may have taken `lag_s`."""
    since_s, slack_s = trouble.since_s + by_s, trouble.slack_s + lag_s
    return msgspec.structs.replace(trouble, since_s=since_s, slack_s=slack_s)


def abridged(trouble: Trouble) -> Trouble:
    """For a heartbeat. The root's verdict names them all."""
    if len(trouble.blamed) <= NAMED_HOSTS:
        return trouble
    return msgspec.structs.replace(trouble, blamed=trouble.blamed[:NAMED_HOSTS])


def most_telling(troubles: Sequence[Trouble | None]) -> Trouble | None:
    """The `worst` of those that can fail a call, so that no other dates it. Or else of the rest."""
    return worst(trouble for trouble in troubles if trouble and trouble.is_fatal) or worst(troubles)


def worst(troubles: Iterable[Trouble | None]) -> Trouble | None:
    """The one that is due first, dated from the start of the oldest."""
    if not (found := [trouble for trouble in troubles if trouble]):
        return None
    first = min(found, key=lambda trouble: trouble.due_s)
    since_s = min(trouble.since_s for trouble in found)
    slack_s = since_s - min(trouble.earliest_s for trouble in found)
    limit_s = first.due_s - since_s
    return msgspec.structs.replace(first, since_s=since_s, limit_s=limit_s, slack_s=slack_s)
