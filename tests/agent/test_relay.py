"""An agent takes its ranks' requests to a real controller."""

import asyncio
import contextlib
import signal
import socket
from dataclasses import replace

import msgspec
import pytest
import uvloop

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.agent.test_errands import until
from tests.control.granting import grant
from timeweave.agent import line as lines
from timeweave.agent import relay as relays
from timeweave.agent.door import Door
from timeweave.agent.line import Line
from timeweave.agent.sockets import accept_forever
from timeweave.client.session import asking
from timeweave.client.session.environment import identify
from timeweave.errors import InputError, Unavailable
from timeweave.remote.connection import Controllers, Refused, read_answer
from timeweave.remote.grants import Revoke
from timeweave.remote.line import LINE_PATH, MAX_JOIN_BYTES, Ask, Frame, Frames, Kind
from timeweave.remote.rendezvous import PATH, Join, Presence, PresenceAnswer

HOST = "r0s0"


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    folder = tmp_path_factory.mktemp("service")
    with LocalService(folder, leaf_spine(1, 2, 1), "--workers=1", tls=True) as service:
        yield service


class Agent:
    """Only its door's relay and its line. `sent` are the requests on that."""

    def __init__(self, state):
        self.state, self.sent, self.line = state, [], Line(Controllers(state))
        self.door = Door(state, HOST, state.path, self)
        self._listeners = [it for it in self.door._listeners if it.type == socket.SOCK_STREAM]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for listener in self.door._listeners:
            asyncio.get_running_loop().remove_reader(listener.fileno())
            listener.close()
        for caller in list(self.door.relay.callers):
            caller.wire.close()
        self.line.close()

    def wake(self):
        for listener in self._listeners:
            accept_forever(listener, self.door.relay.serve)
        return self

    async def call(self, kind, body, *rest):
        self.sent.append(body)
        return await self.line.call(kind, body, *rest)

    async def ask(self, request, state=None, timeout_s=30):
        identity = identify(self.state.path, HOST, "job", "launch", [0], 1)
        with contextlib.closing(asking.Asker(replace(identity, state=state or self.state))) as rank:
            try:
                return await asyncio.to_thread(rank.ask, request, timeout_s)
            finally:
                rank.rest()


def join(group, rank=0, size=1):
    return Join("job", group, f"ticket{rank}", HOST, 1, (rank,), size)


def test_a_hosts_ranks_share_one_message_and_one_answer(service):
    async def run():
        with Agent(service.state) as agent:
            requests = [msgspec.json.encode(join("shared", rank, 8)) for rank in range(8)]
            replies = await asyncio.gather(*(agent.door.relay.ask(each, 30) for each in requests))
        assert [each.requests for each in agent.sent] == [requests]
        assert all(each is replies[0] for each in replies)
        assert read_answer(replies[0].status, replies[0].body).membership.size == 8

    uvloop.run(run())


def test_a_bad_request_is_refused_alone(service):
    async def run():
        with Agent(service.state) as agent:
            requests = map(msgspec.json.encode, (join("alone"), join("alone", rank=5)))
            good, bad = await asyncio.gather(*(agent.door.relay.ask(it, 30) for it in requests))
            assert read_answer(good.status, good.body).membership
            assert (bad.status, b"not among 0 to 0" in bad.body) == (400, True)
            huge = msgspec.structs.replace(join("alone"), failure="x" * MAX_JOIN_BYTES)
            with pytest.raises(InputError, match="over the limit of 4 MiB"):
                await agent.wake().ask(huge)

    uvloop.run(run())


def test_a_request_larger_than_a_sockets_buffer_gets_through(service):
    async def run():
        with Agent(service.state).wake() as agent:
            large = msgspec.structs.replace(join("large"), failure="x" * (MAX_JOIN_BYTES // 2))
            assert (await agent.ask(large)).membership and agent.sent

    uvloop.run(run())


@pytest.mark.parametrize(
    "said",
    [
        Frame(1, Kind.ASK, b"\xc1").pack(),
        Frame(1, Kind.ASK, msgspec.msgpack.encode(Ask("wrong", b"{}", 1))).pack(),
        Frame(1, Kind.ASK, msgspec.msgpack.encode(Ask("", b"{}", float("nan")))).pack(),
        Frame(1, Kind.HEARTBEAT, b"").pack(),
        b"\xff" * 64,
    ],
)
def test_nonsense_reaches_no_controller(service, said):
    async def run():
        with Agent(service.state).wake() as agent, socket.socket(socket.AF_UNIX) as rank:
            rank.connect(service.state.relay_socket(HOST))
            rank.sendall(said)
            answers = Frames().feed(await asyncio.to_thread(rank.recv, 4096))
        assert all(each.code in (400, 401) for each in answers) and not agent.sent

    uvloop.run(run())


def test_a_grant_opens_only_its_own_groups_and_only_until_the_leader_has_revoked_it(
    service, tmp_path
):
    async def run():
        ann = grant(service.state, "ann", tmp_path / "ann")
        with Agent(service.state).wake() as agent:
            assert (await agent.ask(join("[ann]first"), ann)).membership
            with pytest.raises(InputError, match="only to its own launches"):
                await agent.ask(join("[bob]first"), ann)
            service.call("POST", "/v1/revocations", Revoke("ann"))
            with pytest.raises(InputError, match="has been revoked"):  # the agent has not heard
                await agent.ask(join("[ann]second"), ann)
            assert len(agent.sent) == 3

    uvloop.run(run())
    with pytest.raises(Refused, match="may launch and look"):
        Controllers(grant(service.state, "bob", tmp_path / "bob")).call("GET", LINE_PATH)


def test_a_rank_goes_on_alone_and_its_agent_drops_the_request_when_it_wakes(service, monkeypatch):
    async def run():
        with Agent(service.state) as agent:
            before = service.requests(PATH)
            assert (await agent.ask(join("lone"))).membership
            assert service.requests(PATH) == before + 1
            monkeypatch.setattr(asking, "NEW_PATIENCE_S", 30)
            assert (await agent.wake().ask(join("again"))).membership
        assert [msgspec.json.decode(it.requests[0])["group"] for it in agent.sent] == ["again"]

    monkeypatch.setattr(asking, "NEW_PATIENCE_S", 0.05)
    uvloop.run(run())


def test_ranks_that_come_apart_are_answered_together(service, monkeypatch):
    async def run():
        with Agent(service.state) as agent:
            first = agent.door.relay.ask(msgspec.json.encode(join("apart", 0, 3)), 30)
            await until(lambda: agent.sent)
            await asyncio.sleep(0.05)
            await agent.door.relay.ask(msgspec.json.encode(join("apart", 1, 3)), 30)
            await first
        assert agent.sent[1].hold_s < agent.sent[0].hold_s - 0.04

    monkeypatch.setattr(relays, "POLL_S", 1.0)
    uvloop.run(run())


def test_a_slow_leader_is_not_dialled_again_and_is_named(service, monkeypatch):
    async def run():
        with Agent(service.state) as agent:
            call = agent.line.call, Kind.PRESENCE, Presence(HOST, [], [], 1), PresenceAnswer
            await call[0](*call[1:], 30)
            first = agent.line._wire
            service.signal(0, signal.SIGSTOP)
            try:
                with pytest.raises(
                    Unavailable, match=rf"{service.state.controllers[0]}: no answer"
                ):
                    await call[0](*call[1:], 0.5)
            finally:
                service.signal(0, signal.SIGCONT)
            await call[0](*call[1:], 30)
            assert agent.line._wire is first

    monkeypatch.setattr(lines, "MAX_SILENCE_S", 60)
    monkeypatch.setattr(lines, "SILENCE_S", 0.1)
    monkeypatch.setattr(lines, "DIAL_S", 1)
    uvloop.run(run())


@pytest.mark.cluster
def test_a_request_that_waits_follows_the_lead_from_a_frozen_controller(tmp_path, monkeypatch):
    async def run():
        with Agent(service.state) as agent:
            ask, leader = agent.door.relay.ask, service.status().leader
            await ask(msgspec.json.encode(join("before")), 30)
            idle = agent.line.controllers._idle
            await until(lambda: all(idle[index] for index in {0, 1, 2} - {leader}))
            standing_by = [each.sock for index in range(3) for each in idle[index]]
            service.signal(leader, signal.SIGSTOP)
            reply = await ask(msgspec.json.encode(join("after")), 60)
            assert read_answer(reply.status, reply.body).membership and len(agent.sent) == 2
            assert agent.line._wire.socket in standing_by

    monkeypatch.setattr(lines, "FIRST_STANDBY_S", 0)
    with LocalService(tmp_path, leaf_spine(1, 2, 1), "--workers=1", count=3) as service:
        uvloop.run(run())
