"""Whether this host reaches another over the data links now, for a reform that has asked."""

from __future__ import annotations

from collections.abc import Sequence

from timeweave.model.membership import SILENCE_S
from timeweave.protocol.liveness.messages import Agent
from timeweave.protocol.liveness.peers import Peers, Watcher
from timeweave.protocol.liveness.tempo import Tempo
from timeweave.protocol.liveness.timing import ROUND_TRIPS

SEARCH_S = 4.0  # for a way that works, beyond ROUND_TRIPS; or the limit on silence, if that is less


class ContactTest:
    """It goes on until it is closed, so an answer of False turns True when a link heals."""

    def __init__(
        self, peers: Peers, agent: Agent, survivors: Sequence[str], silence_s: float = SILENCE_S
    ) -> None:
        self._peers, self._since_s = peers, peers.clock.now()
        self._search_s = min(SEARCH_S, silence_s)
        self._watcher = Watcher(0, len(survivors), survivors, tempo=Tempo.of(silence_s))
        self._peer = peers.watch(agent, self._watcher)
        self._peer.doubt()

    @property
    def reached(self) -> bool | None:
        """None until it has had its time."""
        peer, clock = self._peer, self._peers.clock
        if peer.answered_s >= self._since_s:
            return True
        if not clock.attentive:
            self._since_s = clock.now()
        round_trip_s = max(peer.round_trip_s, peer.search.trip.round_trip_s) + peer.gap_s
        search_s = min(self._search_s + clock.stood_still_s(self._since_s), SEARCH_S)
        return (
            False if clock.now() > self._since_s + search_s + ROUND_TRIPS * round_trip_s else None
        )

    def close(self) -> None:
        self._peers.unwatch(self._peer, self._watcher)
