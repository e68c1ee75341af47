"""As a step ends, a host's sound ports fall idle, so no frame need wait for a crawling one.

That matters most behind hashing switches, where a ping and a handshake may have to cross it first.
"""

from __future__ import annotations

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.suspects import Slow

ENDING = 0.9  # of a timetable


def without_crawling_ports(fabric: Fabric, slow: Slow) -> Slow:
    """The same links, with those ports taken for dead."""
    table = fabric.table

    def has_sound_parallel(link: int) -> bool:
        tail, head, hosts = table.tail[link], table.head[link], table.host_count
        ports = table.links_out[tail] if tail < hosts else table.links_in[head]
        return (tail < hosts) != (head < hosts) and any(port not in slow for port in ports)

    crawling = [k for k, left in slow.items() if 0 < left < tuning.MINOR and has_sound_parallel(k)]
    return {**slow, **dict.fromkeys(crawling, 0.0)} if crawling else slow
