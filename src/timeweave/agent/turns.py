"""Keeps a flood of calls from holding up the rest of the agent's work.

The loop runs every ready socket's callback before it looks at any again. With a call waiting in
each of a thousand groups that would take many seconds, in which no step could end and no heartbeat
leave. So clients get a limited time in each turn of the loop, and a socket that is passed over is
simply still ready in the next.
"""

from __future__ import annotations

import asyncio
import time

LEAST_S, MOST_S = 0.01, 0.2  # of a turn; between them, as long as the agent's other work took


class Turns:
    def __init__(self) -> None:
        self._has_begun = False  # the clients' time in this turn
        self._until_s = 0.0  # when that ends, or last did
        self._is_full = False  # some client has had to wait for lack of it
        self._served: set[object] = set()  # since the last turn with time to spare

    def admit(self, client: object) -> bool:
        """False if time is up, or if this client has had a turn that others still wait for."""
        now_s = time.monotonic()
        if not self._has_begun:
            others_s = (now_s - self._until_s) * self._is_full
            self._until_s = now_s + min(max(others_s, LEAST_S), MOST_S)
            self._has_begun, self._is_full = True, False
            asyncio.get_running_loop().call_soon(self._end_turn)
        if client in self._served:
            return False
        if now_s > self._until_s:
            self._is_full = True
            return False
        self._served.add(client)
        return True

    def _end_turn(self) -> None:
        self._has_begun = False
        if not self._is_full:
            self._served.clear()
