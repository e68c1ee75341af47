"""The agent's copy of the list of allowed grants.

It is only ever in memory, where no restore reaches. So the agent admits ranks with no controller,
and controllers that have all started can get the list back, as `control.state.keeping` explains.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable

from timeweave.agent.line import Line
from timeweave.errors import InputError, TimeweaveError
from timeweave.remote.credentials import grant_in, named_in
from timeweave.remote.grants import APPLY, GrantList, Holding, HoldingAnswer
from timeweave.remote.line import Kind

CALL_TIMEOUT_S = 10.0


class HeldGrants:
    def __init__(self, line: Line, host: str, on_change: Callable[[], None]) -> None:
        self._line, self._host, self._on_change = line, host, on_change
        self.incarnation = 0  # the agent's, once it has one
        self._grants: GrantList | None = None
        self._turn = asyncio.Lock()  # so that no answer overtakes another, or what it has shown

    def allows(self, token: str) -> bool:
        return not self.refusal(token)

    def refusal(self, token: str) -> str:
        """Why a token that the secret signed is not allowed here, if so."""
        return (self._grants or GrantList()).refusal(grant_in(token))

    def revocation(self, token: str) -> str:
        """The same, but empty for a grant that may only be newer than this agent's list."""
        is_revoked = self._grants and self._grants.has_revoked(grant_in(token))
        return self.refusal(token) if is_revoked else ""

    async def admit(self, token: str) -> None:
        """Raises InputError unless the token is allowed. It asks the leader about a new grant."""
        if self.refusal(token) and not self.revocation(token):
            with contextlib.suppress(TimeweaveError):
                await self.compare()
            if self._grants is None:
                raise InputError(
                    f"the agent of host {self._host} has no list of grants, and so cannot admit "
                    f"{named_in(token)!r}: the controllers must be running, and may need {APPLY}"
                )
        if refusal := self.refusal(token):
            raise InputError(refusal)

    async def compare(self) -> None:
        """Show the leader what it holds, until it holds the leader's. Raises as `Line.call`."""
        async with self._turn:
            answer = HoldingAnswer()
            while True:
                tag = self._grants.tag if self._grants else ""
                shown = self._grants if answer.asks else None
                holding = Holding(self._host, self.incarnation, tag, shown)
                answer = await self._line.call(Kind.GRANTS, holding, HoldingAnswer, CALL_TIMEOUT_S)
                if answer.grants:
                    self._grants = answer.grants
                    self._on_change()
                elif not answer.asks:
                    return
