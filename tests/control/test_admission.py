"""A controller with more callers than it can serve."""

import asyncio
import contextlib
import os
import re
import socket
import ssl
import time
from types import SimpleNamespace

import pytest
import uvloop
from aiohttp import web

from benchmarks.service import new_state
from timeweave.control.api import admission
from timeweave.errors import Unavailable
from timeweave.remote.connection import CALLER, CROWDED, MAX_RETRY_S, Controllers
from timeweave.remote.release import PROTOCOL, PROTOCOL_HEADER

both_ways = pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])


class Served:
    """Answers everything. `count` is of the connections that it has let in."""

    def __init__(self, tmp_path, tls):
        self.state, self.count = new_state(tmp_path, tls=tls), 0

    @contextlib.asynccontextmanager
    async def listening(self, handler=None):
        async def answer(_):
            return web.json_response("served", headers={PROTOCOL_HEADER: str(PROTOCOL)})

        def serve():
            self.count += 1
            return server()

        server, context = web.Server(handler or answer), None
        if self.state.tls:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.load_cert_chain(self.state.cert_file, self.state.key_file)
        with contextlib.closing(admission.Admission(serve, context)) as door:
            door.listen(*self.state.address_of(0))
            yield
        await server.shutdown(0)

    async def call(self, client, timeout_s=30.0):
        return await asyncio.to_thread(client.call, "GET", "/", timeout_s=timeout_s)


@both_ways
def test_a_caller_who_has_left_gets_no_handshake(tmp_path, tls):
    async def run():
        served = Served(tmp_path, tls)
        async with served.listening():
            with socket.create_connection(served.state.address_of(0)) as left:
                left.sendall(b"GET / HTTP/1.1\r\nUser-Agent: timeweave-caller\r\n\r\n")
            with pytest.raises(Unavailable):  # while the loop stands still
                Controllers(served.state).call("GET", "/", timeout_s=0.1)
            with contextlib.closing(Controllers(served.state)) as client:
                assert await served.call(client) == "served"
        assert served.count == 1

    uvloop.run(run())


@both_ways
def test_a_caller_who_is_turned_away_stays_away_for_as_long_as_it_is_told(
    tmp_path, tls, monkeypatch
):
    def retry_s(*_):
        told_s.append(time.monotonic())
        monkeypatch.setattr(admission, "HANDSHAKES_A_TURN", 1)
        return 0.3

    async def run():
        served = Served(tmp_path, tls)
        async with served.listening():
            with contextlib.closing(Controllers(served.state)) as client:
                assert await served.call(client) == "served"
        assert served.count == len(told_s) == 1 and time.monotonic() > told_s[0] + 0.299

    told_s = []
    monkeypatch.setattr(admission, "HANDSHAKES_A_TURN", 0)
    monkeypatch.setattr(admission, "MAX_WAIT_S", 0.01)
    monkeypatch.setattr(admission.Appointments, "retry_s", retry_s)
    uvloop.run(run())


@both_ways
def test_lone_ranks_are_rationed_and_keep_no_agent_out(tmp_path, tls, monkeypatch):
    async def run():
        served = Served(tmp_path, tls)
        first, second = (Controllers(served.state, lone_rank=True) for _ in range(2))
        async with served.listening():
            assert await served.call(first) == "served"
            with pytest.raises(Unavailable, match=CROWDED):
                await served.call(second, timeout_s=1)
            with contextlib.closing(Controllers(served.state)) as agent:
                assert await served.call(agent) == "served"
            assert served.count == 2
            first.close()
            with contextlib.closing(second):
                assert await served.call(second) == "served"

    monkeypatch.setattr(admission, "MAX_LONE_RANKS", 1)
    uvloop.run(run())


@both_ways
def test_lone_ranks_that_hang_up_at_once_are_rationed_too(tmp_path, tls, monkeypatch):
    async def run():
        served = Served(tmp_path, tls)
        async with served.listening():
            for _ in range(3):
                with contextlib.closing(Controllers(served.state, lone_rank=True)) as rank:
                    assert await served.call(rank) == "served"
            with pytest.raises(Unavailable, match=CROWDED):
                await served.call(rank, timeout_s=1)

    monkeypatch.setattr(admission, "LONE_BURST", 3)
    monkeypatch.setattr(admission, "LONE_HANDSHAKES_PER_S", 1e-4)
    uvloop.run(run())


def test_callers_that_stall_in_a_handshake_hold_no_thread_and_large_bodies_pass(tmp_path):
    async def echo(request):
        body = await request.content.read()
        return web.Response(body=body, headers={PROTOCOL_HEADER: str(PROTOCOL)})

    async def run():
        served, body = Served(tmp_path, tls=True), os.urandom(20 << 20)
        async with served.listening(echo), contextlib.AsyncExitStack() as stack:
            for _ in range(100):
                stalled = stack.enter_context(socket.create_connection(served.state.address_of(0)))
                stalled.sendall(b"\x16\x03\x01")
            client = stack.enter_context(contextlib.closing(Controllers(served.state)))
            for _ in range(2):
                assert await asyncio.to_thread(client.call, "PUT", "/", body, into=bytes) == body
        assert served.count == 1

    uvloop.run(run())


def test_those_who_are_turned_away_together_come_back_apart():
    appointments = admission.Appointments()
    returns_s = [time.monotonic() + appointments.retry_s() for _ in range(4000)]
    assert returns_s[-1] - returns_s[0] > 3990 / admission.RETURNS_PER_S
    assert max(appointments.retry_s() for _ in range(100_000)) <= MAX_RETRY_S + 1e-6


def test_callers_come_back_at_about_the_rate_that_has_just_been_served(monkeypatch):
    async def run():
        door, pairs = admission.Admission(asyncio.Protocol, None), []
        with contextlib.ExitStack() as stack:
            for _ in range(200):
                pairs.append([stack.enter_context(end) for end in socket.socketpair()])
                pairs[-1][0].sendall(CALLER.encode())
                door._queue(pairs[-1][1])
            for _ in range(12):
                clock.now_s += admission.HANDSHAKES_A_TURN / 300
                door._take_turn()
            door.close()
            return [
                float(re.search(rb"Retry: (\S+)", near.recv(999))[1]) for near, _ in pairs[-21:]
            ]

    clock = SimpleNamespace(now_s=1000.0, monotonic=lambda: clock.now_s)
    booked = admission.Appointments()
    monkeypatch.setattr(admission, "time", clock)
    booked.retry_s(returns_per_s=0.5)  # past the shortest wait that anybody is told
    monkeypatch.setattr(admission, "Appointments", lambda: booked)
    retries_s = asyncio.run(run())
    assert 300 < 20 / (retries_s[-1] - retries_s[0]) < 400
