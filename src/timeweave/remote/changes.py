"""How a caller marks a request that changes something, so that a late try of it does nothing."""

from __future__ import annotations

import re
import secrets
from dataclasses import dataclass, field

from timeweave.errors import InputError

TICKET_PATH = "/v1/ticket"
TRY_HEADER = "Timeweave-Try"
STALE = 412  # the status of a try that did nothing, and may be sent again with a new ticket
MAX_TIMEOUT_S = 86400.0

# Groups' reports and meetings carry their own numbers, and heartbeats are too many.
_CHANGES = re.compile(r"/v1/(agents$|drains|grants|jobs/|links|revocations|schedules|topology)")
_TRY = re.compile(r"(\w{1,32}):(\d{1,20}) (\w{1,32}) (\d{1,18}) (\d{1,5}\.\d{3})", re.ASCII)


def is_change(method: str, path: str) -> bool:
    return method != "GET" and bool(_CHANGES.match(path))


@dataclass(frozen=True)
class Try:
    term: str  # of the leader that gave the ticket
    issued_ns: int  # by that leader's monotonic clock
    lane: str
    number: int  # of the request in its lane; the same for all its tries
    left_s: float  # after the ticket, until the caller gives up

    @classmethod
    def parse(cls, header: str) -> Try:
        if not (found := _TRY.fullmatch(header)):
            raise InputError(f"{TRY_HEADER} is malformed")
        return cls(found[1], int(found[2]), found[3], int(found[4]), float(found[5]))


@dataclass
class Lane:
    """Carries one caller's changes, one at a time, so the leader need remember only the last."""

    name: str = field(default_factory=lambda: secrets.token_hex(12))
    number: int = 0

    def header(self, ticket: str, left_s: float) -> dict[str, str]:
        left_s = min(max(left_s, 0.0), MAX_TIMEOUT_S)
        return {TRY_HEADER: f"{ticket} {self.name} {self.number} {left_s:.3f}"}
