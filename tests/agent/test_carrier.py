"""Pumps that send each other datagrams, by real sockets on the loopback."""

import asyncio
import select
import socket
import time
from contextlib import ExitStack

import numpy as np
import pytest

from tests.pump.rig import Host, noise, stream
from timeweave.agent import carrier
from timeweave.agent.carrier import Carrier
from timeweave.agent.lanes import pack_lane
from timeweave.agent.packets import Packets
from timeweave.pump.tables import RECEIVE, SEND, Flags

KEY, SIZE = b"k" * 32, 3_000_001


class Agent(Host):
    """Host k has the address 127.0.9.k + 1."""

    def __init__(self, stack, number, mtu=9000, offloads=True, key=KEY, port=0):
        super().__init__(None, number, 2, threads=3)
        self.address = f"127.0.9.{number + 1}"
        bound = socket.socket(type=socket.SOCK_DGRAM)
        bound.bind((self.address, port))
        self.packets, self.port = Packets(bound), bound.getsockname()[1]
        others = len(self.packets.descriptors)
        self.carrier = Carrier(self.pump, bound.getsockname(), others, key, offloads)
        self.carrier.state_mtu(mtu)
        self.net.spray(True)
        stack.callback(self.close)

    def close(self):
        self.pump.close()
        self.carrier.close()
        for sock in self.packets._sockets:
            sock.close()

    def send(self, far, data, step=0, frame_bytes=100_003):
        lane = pack_lane(self.address, far.address, far.port)
        path = self.net.add_path(far.number, [far.number], lane, 1e-5, 1e10)
        sends = stream(SEND, far.number, len(data), frame_bytes)
        return self.start(sends, [data], path, step, flags=Flags.WIDE)

    def receive(self, far, out, step=0, frame_bytes=100_003):
        receives = stream(RECEIVE, far.number, len(out), frame_bytes)
        return self.start(receives, [out], 0, step, flags=Flags.WIDE)


def until(agents, done, within_s=30):
    deadline = time.monotonic() + within_s
    while not done() and time.monotonic() < deadline:
        select.select([agent.pump.doorbell for agent in agents], [], [], 0.005)
        for agent in agents:
            agent.pump.dispatch(agent)
    return done()


def deliver(sender, receiver, step=0):
    data, out = noise(SIZE, step), np.zeros(SIZE, np.uint8)
    sent, got = sender.send(receiver, data, step), receiver.receive(sender, out, step)
    assert until([sender, receiver], lambda: got.whole and not sent.progress().unacknowledged)
    assert (out == data).all()
    sent.stop(retire=True), got.stop(retire=True)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.mark.parametrize("offloads", [True, False], ids=["offloads", "none"])
@pytest.mark.parametrize("mtu", [576, 1500, 9000, 65536])
def test_frames_arrive_exact_and_their_packets_are_counted_by_address(stack, mtu, offloads):
    sender, receiver = (Agent(stack, number, mtu, offloads) for number in range(2))
    deliver(sender, receiver)
    ((address, sent, lost, damaged),) = sender.pump.tallies()
    assert (socket.inet_ntoa(address), damaged) == (sender.address, 0)
    assert sent - max(lost, 0) >= SIZE / mtu


def test_the_agents_own_datagrams_share_the_port_and_none_is_dealt_amiss(stack):
    sender, receiver = Agent(stack, 0), Agent(stack, 1)
    said = [b"", b"hi", *(noise(20, seed).tobytes() for seed in range(60))]
    for each in said:
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.sendto(each, (receiver.address, receiver.port))
    deliver(sender, receiver)
    heard = []
    while ready := select.select(receiver.packets._sockets, [], [], 0)[0]:
        heard += (sock.recv(1 << 16) for sock in ready)
    assert sorted(heard) == sorted(said)


def test_nothing_is_taken_or_answered_without_the_whole_ticket(stack, monkeypatch):
    receiver, true = Agent(stack, 1), carrier.ticket_of(KEY)
    monkeypatch.setattr(carrier, "ticket_of", lambda key: true[:-1] + bytes([true[-1] ^ 1]))
    stranger = Agent(stack, 0)  # which passes the kernel's filter, and has the checksums' seed
    out = np.zeros(SIZE, np.uint8)
    sent, got = stranger.send(receiver, noise(SIZE)), receiver.receive(stranger, out)
    assert not until([stranger, receiver], lambda: got.progress().received_bytes, within_s=0.3)
    assert not out.any() and sent.progress().unacknowledged == len(sent.program.sends)
    assert stranger.pump.tallies()


def test_either_agent_may_start_again_at_its_port(stack):
    sender, receiver = Agent(stack, 0), Agent(stack, 1)
    deliver(sender, receiver, 0)
    sender.close()
    deliver(sender := Agent(stack, 0, port=sender.port), receiver, 1)
    receiver.close()
    deliver(sender, Agent(stack, 1, port=receiver.port), 2)


def test_a_peer_that_has_gone_is_reported_at_once(stack):
    async def refused():
        heard = asyncio.Queue()
        sender.carrier.start(heard.put_nowait)
        sender.send(receiver, noise(SIZE))
        return await asyncio.wait_for(heard.get(), 20)

    sender, receiver = Agent(stack, 0), Agent(stack, 1)
    receiver.close()
    assert asyncio.run(refused()) == (receiver.address, receiver.port)
