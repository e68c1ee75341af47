"""Only a host that goes on refusing, where its agent is now, is dead."""

import asyncio
import errno
import socket
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
import zstandard

from tests.agent.test_errands import until
from tests.client.ranks import star
from timeweave.agent import sockets, transport
from timeweave.agent.errands import Errands
from timeweave.agent.lanes import pack_lane
from timeweave.errors import Unavailable
from timeweave.model.membership import Member, Membership
from timeweave.remote.line import Description
from timeweave.remote.messages import Cluster, Registration

LANE, REFUSED, RESET = b"l" * 12, errno.ECONNREFUSED, errno.ECONNRESET


@pytest.mark.parametrize(
    ("causes", "deaths"),
    [([REFUSED], 0), ([REFUSED, REFUSED, RESET] * 3, 0), ([RESET] + [REFUSED] * 5, 1)],
)
def test_a_stray_reset_is_no_death(causes, deaths):
    async def run():
        dialled, dead = [], []
        pump = SimpleNamespace(open=dialled.append)
        made = transport.Transport(pump, listener, 1, b"k" * 32)
        made.on_refused = lambda lane, _: dead.append(lane)
        for cause in causes:
            made.broken(1, LANE, cause)
        assert dead == [LANE] * deaths
        await until(lambda: len(dialled) == len(causes) - deaths)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run())


def test_refusals_tell_how_long_the_way_is_now(monkeypatch):
    async def run():
        told, clock = [], SimpleNamespace(now_s=0.0, call_later=lambda *_: None)
        pump = SimpleNamespace(open=None, attach=Mock())
        made = transport.Transport(pump, listener, 1, b"k" * 32)
        made._loop, clock.time = clock, lambda: clock.now_s
        made.on_refused = lambda *it: told.append(it)
        monkeypatch.setattr(sockets, "dial", Mock())
        for trip_s in 0.5, 1.5, 0.25, 0.75:
            made.dial(LANE)
            clock.now_s += trip_s
            made.broken(1, LANE, REFUSED)
        assert told == [(LANE, 0.5)]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run())


def test_a_port_accepts_while_its_process_reads_nothing_and_not_once_that_has_gone():
    async def run():
        accepted = []
        for name, sock in ("gone", gone), ("paused", paused):
            lane = pack_lane("127.0.0.1", *sock.getsockname())
            sockets.accepts(lane, partial(accepted.append, name))
        await until(lambda: "paused" in accepted)
        assert accepted == ["paused"]

    with socket.create_server(("127.0.0.1", 0)) as paused, socket.socket() as gone:
        gone.bind(("127.0.0.1", 0))
        asyncio.run(run())


class Relay:
    """The errands of h0, which passes knocks on to h1. It has heard of that at port 7001."""

    def __init__(self, own_port=7000):
        self.port, self.up, self.dead = 7001, True, []
        errands = self.errands = Errands(None, self, Registration("h0", 1, "127.0.0.1", own_port))
        fabric = errands.directory.fabric(cluster := self.cluster())
        errands._cluster, self.lane = cluster, fabric.describe(fabric.find(0, 1, {}, 0)).way
        errands.node = SimpleNamespace(
            site=SimpleNamespace(fabric=fabric),
            groups={},
            services=SimpleNamespace(peers=SimpleNamespace(knocks=self)),
            host_refused=lambda host, _: self.dead.append(host),
            fabric_loaded=lambda *_, newest: None,
        )

    def relays_to(self, host):
        return True

    def cluster(self):
        agents = [Registration(f"h{i}", p, "127.0.0.1", p) for i, p in enumerate((7000, self.port))]
        return Cluster(1, msgspec.Raw(star(1, 1).to_json()), 1.0, None, 9000, agents)

    async def describe(self, *_):
        if self.up is None:
            await asyncio.Future()
        if not self.up:
            raise Unavailable("no leader")
        return Description(zstandard.compress(msgspec.json.encode(self.cluster())))


@pytest.mark.parametrize(
    ("port_now", "own_port", "controllers", "dead"),
    [
        (7001, 7000, True, True),
        (7002, 7000, True, False),
        (7002, 7000, False, False),
        (7001, 7001, False, True),
    ],
    ids=["stopped", "moved", "moved, and no controller", "stopped at the usual port"],
)
def test_a_relay_asks_where_an_agent_is_now(port_now, own_port, controllers, dead):
    async def run():
        relay = Relay(own_port)
        relay.port, relay.up = port_now, controllers
        relay.errands.refused(relay.lane, 0.0)
        await until(lambda: not relay.errands._tasks)
        assert relay.dead == ["h1"] * dead

    asyncio.run(run())


def test_a_group_of_known_agents_waits_for_no_other_groups_controller():
    def membership(incarnation):
        return Membership("job", "job:a:0", 0, (Member("h1", incarnation, (0,)),))

    async def run():
        relay = Relay()
        relay.up = None  # they never answer
        unknown = asyncio.create_task(relay.errands.prepare(membership(5)))
        await asyncio.sleep(0)
        await asyncio.wait_for(relay.errands.prepare(membership(7001)), 5)
        assert not unknown.done()

    asyncio.run(run())
