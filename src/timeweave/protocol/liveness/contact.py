"""Whether this host reaches another over the data links now, for a reform that has asked.

Pings are small. So a host that was just blamed for lost frames must also get a full packet through.
"""

from __future__ import annotations

from collections.abc import Sequence

from timeweave.model.membership import SILENCE_S
from timeweave.protocol.liveness.messages import Agent, FullPacket
from timeweave.protocol.liveness.peers import Peers, Watcher
from timeweave.protocol.liveness.tempo import Tempo
from timeweave.protocol.liveness.timers import Timer
from timeweave.protocol.liveness.timing import LONGEST_GAP_S, ROUND_TRIPS

SEARCH_S = 4.0  # for a way that works, beyond ROUND_TRIPS; or the limit on silence, if that is less
DOUBTED_S = 120.0  # and no longer, since TCP may work where the MTU is misstated
FULL_GAP_S = 0.25  # between two full packets, beyond a round trip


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
        self._next_full, self._sending_s = Timer(peers.clock, self._send_full_packet), 0.0
        self._send_full_packet()

    @property
    def _is_doubted(self) -> bool:
        return self._peers.clock.now() < self._peers.deaf_s + DOUBTED_S

    def _send_full_packet(self) -> None:
        if self._is_doubted:
            site, trips = self._peers.site, (self._peer.search.trip, self._peer.search.spare)
            for way in sorted({trip.way + trip.way_back for trip in trips if trip.way}):
                site.post_padded(way, FullPacket())
            # Every host may be doing the same.
            sending_s = self._watcher.host_count * site.fabric.mtu / trips[0].rate_bytes_per_s
            self._sending_s = min(sending_s, LONGEST_GAP_S)
            self._next_full.set(FULL_GAP_S + self._peer.round_trip_s + 2 * sending_s)

    @property
    def reached(self) -> bool | None:
        """None until it has had its time."""
        peer, clock = self._peer, self._peers.clock
        if peer.answered_s >= self._since_s and not self._is_doubted:
            return True
        if not clock.attentive:
            self._since_s = clock.now()
        round_trip_s = max(peer.round_trip_s, peer.search.trip.round_trip_s) + peer.gap_s
        search_s = min(self._search_s + clock.stood_still_s(self._since_s), SEARCH_S)
        if peer.answered_s >= self._since_s:  # so the search is over
            round_trip_s = max(peer.round_trip_s, self._sending_s, search_s / ROUND_TRIPS)
            search_s = 0.0
        return (
            False if clock.now() > self._since_s + search_s + ROUND_TRIPS * round_trip_s else None
        )

    def close(self) -> None:
        self._next_full.close()
        self._peers.unwatch(self._peer, self._watcher)
