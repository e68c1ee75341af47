"""A lane that was tested, and connected from a port that was not chosen for it."""

import asyncio
import errno
from pathlib import Path
from unittest.mock import Mock

from timeweave.agent.ecmp.dialer import Dialer

ENDS = "10.0.0.1", "10.0.1.1", 7421


def test_it_tries_its_chosen_port_again_and_so_finds_that_shut():
    async def shut_hosts():
        dialer, races = Dialer(Mock(), Mock(), "h0", b"", Path()), asyncio.Queue()
        dialer._steering = Mock(obstacles=list, host_at=lambda _: "h1")
        dialer.takes = dialer._holds = lambda _: True
        dialer._known_ports, dialer._unreached = lambda _: [61000], lambda _: ENDS
        dialer._race = lambda lane, done, anywhere=False: races.put_nowait(done)
        dialer.test(b"lane", Mock())
        (await races.get())(Mock(getsockname=lambda: (ENDS[0], 40000)))
        while not races.empty():
            races.get_nowait()(OSError(errno.ETIMEDOUT, "unanswered"))
        return [it.node for it in dialer.obstacles() if it.kind == "shut-ports"]

    assert asyncio.run(shut_hosts()) == ["h1"]
