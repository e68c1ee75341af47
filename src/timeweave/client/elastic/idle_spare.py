"""How a spare waits: for its launch, if it was added to one, and then for a rank."""

from __future__ import annotations

import logging
import time
from contextlib import closing
from math import inf

from msgspec.structs import replace

from timeweave.client.session.asking import Asker
from timeweave.client.session.environment import Identity
from timeweave.errors import CollectiveError, Unavailable
from timeweave.remote.rendezvous import POLL_S, Answer, Join, Referral

DESERTED_S = 10.0  # in which ranks that are all started again would have formed a generation
STARTING_S = 30.0  # in which the rest of a launch that is started again would have come
SEEKING_S = 0.5  # between an added spare's looks for its launch

log = logging.getLogger(__name__)


class Deserted(CollectiveError):
    """Its launch has ended without finishing."""


def find_launch(identity: Identity, request: Join, timeout_s: float) -> Referral:
    """An added spare's place. Raises CollectiveError if its launch does not form in time."""
    # No controller forms a group from a request that is withdrawn.
    request = replace(request, seeks_launch=True, withdrawn=True)
    due_s, told = time.monotonic() + timeout_s, ""
    with closing(Asker(identity)) as asker:
        while True:
            try:
                if place := asker.ask(request, 5 * POLL_S).referral:
                    return place
                reason = f"no launch of this user has the id {identity.launch_id!r}"
            except Unavailable as error:
                reason = str(error)
            finally:
                asker.rest()
            if time.monotonic() > due_s:
                raise CollectiveError(f"this spare waited {timeout_s:g} s for its launch: {reason}")
            if reason != told:
                log.warning("this spare waits up to %g s: %s", timeout_s, told := reason)
            time.sleep(SEEKING_S)


class Idle:
    def __init__(self, request: Join, timeout_s: float) -> None:
        # A process that finds its launch deserted from the first may be starting it again.
        self._limit_s = max(min(timeout_s, STARTING_S), DESERTED_S) if request.is_spare else inf
        self._deserted_s = inf

    def hear(self, answer: Answer) -> None:
        """Raises Deserted once the answers have said for long enough that all ranks have left."""
        if not answer.deserted:
            if answer.running or (answer.noted and not answer.may_admit) or answer.membership:
                self._limit_s = DESERTED_S
            self._deserted_s = inf
            return
        self._deserted_s = min(self._deserted_s, now_s := time.monotonic())
        if now_s > self._deserted_s + self._limit_s:
            raise Deserted("this spare's job has ended in an error: its ranks have left")
