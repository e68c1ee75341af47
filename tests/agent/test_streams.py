"""The agent's TCP shell on real loopback sockets, with a recorder in place of the protocol."""

import asyncio
import contextlib
import functools
import os
import socket
import struct
import time

import pytest
import uvloop

from timeweave.agent import inbound, sockets
from timeweave.agent.copies import Copies
from timeweave.agent.lanes import ANY, pack_lane
from timeweave.agent.outbound import Dialer
from timeweave.agent.readers import Readers
from timeweave.protocol import frames
from timeweave.protocol.slices import MAX_FRAME_BYTES
from timeweave.protocol.world import LARGE_BYTES

KEY, SEED = b"k" * 32, 7
NAME = bytes(sockets.NAME_BYTES)


def on_loop(test):
    """Run a coroutine test. An exception in a callback, which would stop an agent, fails it."""

    @functools.wraps(test)
    def run(**arguments):
        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, said: crashes.append(said))
            with contextlib.ExitStack() as End.cleanup:
                await test(**arguments)

        crashes = []
        uvloop.run(main())
        assert not crashes

    return run


async def until(condition):
    deadline = time.monotonic() + 10
    while not condition():
        assert time.monotonic() < deadline
        await asyncio.sleep(0.001)


def header(serial, length):
    blank = frames.Header._make([0] * len(frames.Header._fields))
    return blank._replace(serial=serial, length=length)


def frame(serial, payload):
    return b"".join(frames.pack_frame(header(serial, len(payload)), b"", [payload], SEED))


class End:
    cleanup: contextlib.ExitStack

    def __init__(self, listening=True):
        self.socket = self.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.socket.setblocking(False)
        self.lane = pack_lane(ANY, *self.socket.getsockname())
        self.payloads, self.damaged, self.acks, self.failures = {}, [], [], []
        readers = Readers()
        self.dialer = Dialer(readers, 1, KEY)
        self.listener = inbound.Listener(readers, self.socket, KEY)
        self.listener.on_frame = self._on_frame
        self.listener.intact = functools.partial(frames.intact, seed=SEED)
        self.dialer.on_acks = lambda data: self.acks.extend(frames.unpack_acks(data, SEED))
        self.dialer.on_failure = lambda lane, refused: self.failures.append(refused)
        if listening:
            self.listener.start()

    def _on_frame(self, data, intact):
        found, _, payload = frames.unpack_frame(data, SEED)
        if not intact and not frames.intact(data, SEED):
            self.damaged.append(found.serial)
            return b""
        # A large payload is kept as it is, since the shell promises not to reuse its memory.
        self.payloads[found.serial] = payload if len(data) > LARGE_BYTES else bytes(payload)
        return frames.pack_ack(found.serial, SEED)

    def connect(self, is_stripe=False, key=KEY):
        sock = self.cleanup.enter_context(socket.create_connection(self.socket.getsockname()))
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if key:
            sock.sendall(sockets.greeting(NAME, is_stripe, key))
        return sock

    async def open(self, other):
        self.cleanup.callback(self.dialer.reset, other.lane)
        connection = self.dialer.open(other.lane)
        await asyncio.sleep(0.05)
        return connection


def closed(sock):
    try:
        return not sock.recv(1 << 16, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False
    except ConnectionError:
        return True


either_kind = pytest.mark.parametrize("is_stripe", [False, True])


@either_kind
@on_loop
async def test_a_stranger_is_cut_off_unheard(is_stripe):
    end = End()
    stranger = end.connect(is_stripe, key=b"x" * 32)
    stranger.sendall(frame(1, b"data"))
    await until(lambda: closed(stranger))
    assert not end.payloads and not end.listener.connections and not end.listener.stripe_count


@on_loop
async def test_a_silent_stranger_is_cut_off_and_a_silent_peer_is_not(monkeypatch):
    monkeypatch.setattr(sockets, "GREETING_WAIT_S", 0.2)
    end = End()
    peer, stranger = end.connect(), end.connect(key=None)
    await until(lambda: closed(stranger))
    assert not closed(peer)


@either_kind
@on_loop
async def test_bytes_may_be_split_at_any_boundary(is_stripe):
    payloads = {1: b"first", 2: b"", 3: b"third" * 3}
    wire = sockets.greeting(NAME, is_stripe, KEY) + b"".join(
        map(frame, payloads, payloads.values())
    )
    end = End()
    for cut in range(1, len(wire)):
        with end.connect(key=None) as peer:
            peer.sendall(wire[:cut])
            await asyncio.sleep(0.002)
            peer.sendall(wire[cut:])
            await until(lambda: len(end.payloads) == len(payloads))
        assert end.payloads == payloads, cut
        end.payloads.clear()


@either_kind
@on_loop
async def test_an_oversized_frame_ends_the_connection_at_its_header(is_stripe):
    end = End()
    peer = end.connect(is_stripe)
    peer.sendall(frames.pack_header(header(1, MAX_FRAME_BYTES + 1), b"", SEED))
    await until(lambda: closed(peer))
    assert not end.payloads


@either_kind
@on_loop
async def test_no_damaged_byte_gets_a_frame_accepted(is_stripe):
    end, good = End(), frame(1, b"payload")
    for at in range(len(good)):
        with end.connect(is_stripe) as peer:
            peer.sendall(good[:at] + bytes([good[at] ^ 4]) + good[at + 1 :] + frame(2, b"next"))
            await until(lambda peer=peer: 2 in end.payloads or closed(peer))
        assert (end.payloads, len(end.damaged)) in (({}, 0), ({2: b"next"}, 1)), at
        end.payloads.clear()
        end.damaged.clear()


@either_kind
@on_loop
async def test_a_reset_in_mid_frame_delivers_none_of_it(is_stripe):
    end, payload = End(), os.urandom(50_000)
    await until(lambda own=end.connect(): end.listener.connections)  # noqa: B008
    peer = end.connect(is_stripe)
    peer.sendall(frame(1, b"whole") + frame(2, payload)[:-1])
    await until(lambda: end.payloads)
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
    await until(lambda: not end.listener.connections and not end.listener.stripe_count)
    assert end.payloads == {1: b"whole"} and not end.damaged
    end.connect().sendall(frame(2, payload))
    await until(lambda: end.payloads.get(2) == payload)


@pytest.mark.parametrize("most_stripes_in", [0, 128])
@on_loop
async def test_large_frames_share_stripes_and_are_all_acknowledged(monkeypatch, most_stripes_in):
    monkeypatch.setattr(inbound, "MAX_STRIPES", most_stripes_in)
    sender, receiver = End(), End()
    connection = await sender.open(receiver)
    payloads = {serial: os.urandom(300_000 + serial) for serial in range(39)}
    payloads[39] = os.urandom(MAX_FRAME_BYTES)
    for serial, payload in payloads.items():
        parts = [payload[at : at + 400] for at in range(0, len(payload), 400)]  # past IOV_MAX
        make = functools.partial(frames.pack_frame, header(serial, len(payload)), b"", parts, SEED)
        connection.send_large("step", make)
    await until(lambda: len(sender.acks) == len(payloads))
    assert receiver.payloads == payloads and sorted(sender.acks) == list(payloads)
    assert len(sender.dialer.stripes) > 1 and not sender.failures
    sender.dialer.reset(receiver.lane)
    await until(lambda: not sender.dialer.stripes and not receiver.listener.stripe_count)


@pytest.mark.parametrize("large", [False, True])
@on_loop
async def test_released_buffers_are_not_read_again(large):
    sender, frozen = End(), End(listening=False)
    connection, data = await sender.open(frozen), bytearray(b"a" * (32 << 20))
    for _ in range(6):
        if large:
            connection.send_large("step", lambda: [memoryview(data)])
        else:
            connection.send([memoryview(data)[: 4 << 20]], None)
    await asyncio.sleep(0.1)
    sender.dialer.release_buffers("step")
    data.clear()  # raises BufferError while anything still has a view of it
    assert not data


@on_loop
async def test_a_refused_lane_is_told_from_a_broken_one():
    sender, peer = End(), End(listening=False)
    await sender.open(peer)
    peer.socket.close()
    await until(lambda: len(sender.failures) == 2)
    assert sender.failures == [False, True]


@on_loop
async def test_released_copies_write_no_more_and_spare_other_steps():
    copies, done = Copies(), []
    source = memoryview(b"a" * (8 << 20))
    targets = [bytearray(len(source)) for _ in range(9)]
    for index, target in enumerate(targets):
        owner = "other" if index == 8 else "step"
        copies.start(owner, [(memoryview(target), source)], functools.partial(done.append, owner))
    copies.release("step")
    then = [bytes(target) for target in targets[:8]]
    await until(lambda: done)
    assert done == ["other"] and targets[8] == source and targets[:8] == then


def packets_heard(sock):
    """`tcpi_segs_in`, which counts keep-alives too."""
    return struct.unpack_from("I", sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 144), 140)[
        0
    ]


@on_loop
async def test_a_prod_uses_an_idle_connection_so_that_a_rebooted_host_can_reset_it():
    sender, far = End(), End(listening=False)
    connection = await sender.open(far)
    await until(lambda: not connection._blocked)
    far.socket.setblocking(True)
    with far.socket.accept()[0] as sock:
        sock.recv(sockets.GREETING_BYTES, socket.MSG_WAITALL)
        before = packets_heard(sock)
        await until(lambda: connection.prod() or packets_heard(sock) > before)
        assert not closed(sock) and not sender.failures

        idle = functools.partial(
            connection._socket.getsockopt, socket.IPPROTO_TCP, socket.TCP_KEEPIDLE
        )
        await until(lambda: idle() == sockets.IDLE_PROBE_S)
