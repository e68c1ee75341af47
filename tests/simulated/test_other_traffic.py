"""A job beside a transfer that is not Timeweave's."""

from tests.open_bugs import still_open
from tests.simulated.contest import contest
from tests.simulated.test_many_groups import MIB, pairs, racks
from tests.simulation.job import require

MARK, PACKET_BYTES = b"another program's", 8900


class Transfer:
    """Like Cubic, it grows until it loses a packet, and then keeps seven tenths of its window."""

    def __init__(self, network, source, target):
        self._network, self._route = network, next(network.fabric.table.routes(source, target))
        self._window, self._sent, self._heard, self._cut_until = 100.0, 0, 0, 0
        host, receive = network.hosts[target], network.hosts[target].receive
        host.receive = lambda data: (self._hear if data.startswith(MARK) else receive)(data)
        self._send()

    def _send(self):
        while self._sent - self._heard < self._window:
            self._sent += 1
            data = MARK + self._sent.to_bytes(8)
            self._network.send(self._route, data.ljust(PACKET_BYTES))

    def _hear(self, data):
        number = int.from_bytes(data[len(MARK) :][:8])
        if number > self._heard + 1 and number > self._cut_until:
            self._window, self._cut_until = 0.7 * self._window, self._sent
        self._window, self._heard = self._window + 3 / self._window, max(number, self._heard)
        self._send()


@still_open("a shared link is rated at what the job got, and its windows shrink to that", "took")
def test_a_job_on_static_routes_keeps_a_usable_share_beside_one_tcp_transfer():
    """An even share would take twice its time alone."""
    with contest(racks(2, 1, 50, "static"), slowdown=2000) as scene:
        (job,) = pairs(scene, 1, (0, 2), 6 * MIB)
        (alone_s,) = scene.alone_s(job)
        Transfer(scene.simulation.network, 1, 3)
        for _ in range(4):
            time_s = job.start().wait_s()
            require(time_s < 4 * alone_s, f"a call of {alone_s:.1f} s took {time_s:.1f} s")
