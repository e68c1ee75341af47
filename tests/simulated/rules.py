"""Four rules that a simulated run must keep, whatever its test looks at.

quiet      Once every call has ended, no pump sends anything after 15 s.
thrift     At most 1.5 times the payload is sent, beyond what faults have lost.
forbidden  On static routes, no frame is dealt to a link that its schedule avoids.
ratings    With no fault, no link is left rated slow.

conftest.py applies them. A test that is known to break one has the mark `breaks("ratings")`.
Runs that count processor time are left out, since nothing here sees the steps that C runs.
"""

import numpy as np

from timeweave.protocol import tuning
from timeweave.pump.tables import HEADER_BYTES

QUIET_AFTER_S, WATCHED_S = 15.0, 2.0
KEPT_WARM_S = 60.0  # for which pings keep TCP's windows open on long links
MOST_SENT = 1.5
GREETING_BYTES = 1024  # between two hosts, for scouts and for opening connections


class Referee:
    """Watches one simulation."""

    def __init__(self, simulation, scene):
        self._network, self._sender, self._scene = simulation.network, simulation.sender, scene
        self._payload_bytes, self._open = 0.0, set()
        self.broken = {}  # by rule: how

    def note_start(self, step):
        self._open.add(step)

    def note_end(self, step):
        if step not in self._open:
            return
        self._open.remove(step)
        paths, lengths = step._sender.paths, step._program.send_lengths
        sizes = np.bincount(step._run.route.paths, lengths + 2.0 * HEADER_BYTES)
        for number in np.flatnonzero(sizes).tolist():
            path = paths.paths[number]
            self._payload_bytes += sizes[number] * (1 + len(paths.fabric.describe(path).relays))
            if not paths.sprays and (links := set(path) & set(step.summary.avoid_links)):
                self.broken["forbidden"] = f"frames were dealt to the links {sorted(links)}"

    def finish(self):
        self._judge_ratings()
        if not self._open:
            self._judge_quiet()
        for step in list(self._open):
            self.note_end(step)
        self._judge_thrift()

    def _judge_ratings(self):
        name, factors = self._network.topology.link_name, self._sender.reported()
        slow = sorted(name(link) for link, factor in factors.items() if factor < tuning.SLOW)
        if slow and not self._scene.faults and np.all(self._scene.rate_factor >= 1):
            self.broken["ratings"] = f"healthy links are rated slow: {slow}"

    def _judge_quiet(self):
        network = self._network
        network.run(network.now + QUIET_AFTER_S + KEPT_WARM_S * network.fabric.is_long.any())
        before = network.state.sent_bytes
        network.run(network.now + WATCHED_S)
        if late_bytes := network.state.sent_bytes - before:
            self.broken["quiet"] = f"{late_bytes} bytes were sent long after the last call"

    def _judge_thrift(self):
        state, excused = self._network.state, GREETING_BYTES * len(self._network.hosts) ** 2
        excused += state.dropped_bytes * bool(self._scene.faults)
        if (ratio := (state.sent_bytes - excused) / max(self._payload_bytes, 1)) > MOST_SENT:
            self.broken["thrift"] = f"{ratio:.2f} times the payload was sent"
