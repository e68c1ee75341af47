"""As a step ends, a host's sound ports fall idle, so no frame need wait for a crawling one."""

from __future__ import annotations

from timeweave.protocol import tuning
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.suspects import Slow


def without_crawling_ports(fabric: Fabric, slow: Slow, left_s: float) -> Slow:
    """The same links. Ports that could do little in the time that is left are taken for dead."""
    table = fabric.table

    def is_crawling(link: int, rate: float) -> bool:
        tail, head, hosts = table.tail[link], table.head[link], table.host_count
        if (tail < hosts) == (head < hosts):
            return False
        ports = table.links_out[tail] if tail < hosts else table.links_in[head]
        others = sum(fabric.rate[port] for port in ports if port not in slow)
        is_too_late = rate * left_s < tuning.ENDING_FRAMES * tuning.MIN_FRAME_BYTES
        return is_too_late and 0 < rate < tuning.MINOR * others

    crawling = [link for link, left in slow.items() if is_crawling(link, left * fabric.rate[link])]
    return {**slow, **dict.fromkeys(crawling, 0.0)} if crawling else slow
