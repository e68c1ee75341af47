"""Nothing that comes to an agent's local socket ends more than its own connection and group."""

import contextlib
import os
import random
import socket

import msgspec
import pytest

from tests.client.ranks import Job, run_checked, star
from timeweave.agent import ipc
from timeweave.agent.mapping import sealed_file
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.machine import memory_file
from timeweave.model.membership import Member, Membership
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api

pytestmark = pytest.mark.cluster

LENGTH = 1 << 16
ODD_VALUES = [
    *(-1, 0, 1, 3, LENGTH, 2**31, 2**63 - 1, 2**64 - 1, -(2**63)),
    *(float("nan"), float("inf"), 1e-300, None, True, b"\xff", [], {}, [[]], [0, 0]),
    *("", "bf16", "O", "U8", "i4,i4", "h1", "nowhere", "all-gather", "x" * 70_000),
]


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(star(4, 4), tmp_path_factory.mktemp("bed"), shaped=False, workers=1) as up:
        yield up


@pytest.fixture(autouse=True)
def bystanders(bed):
    with Job(bed, [1, 1]).groups() as groups:
        run_checked(groups, "all-gather", 0)
        yield
        run_checked(groups, "all-gather", 1)


def connect(bed):
    return contextlib.closing(AgentSocket(StateDir(bed.folder), "h0", 10))


def conversation(agent, **call):
    """That of a group of one rank, which sums a little."""
    members = (Member("h0", agent.incarnation, (0,)),)
    buffers = ipc.Buffers(ipc.Span(1, 0, 64), ipc.Span(1, 64, 64))
    fields = {"collective": "reduce-scatter", "dtype": "int32", "op": "sum", "buffers": [buffers]}
    return [
        ipc.Attach(Membership("job", os.urandom(8).hex(), 0, members), (0,)),
        ipc.Share(1, LENGTH),
        ipc.Call(**fields | call),
    ]


def say(agent, packets, descriptor=None):
    descriptor = descriptor or sealed_file(LENGTH)
    with contextlib.suppress(ConnectionError):
        for packet in packets:
            packet = packet if isinstance(packet, bytes) else msgspec.msgpack.encode(packet)
            socket.send_fds(agent._socket, [packet], [descriptor], socket.MSG_NOSIGNAL)
    os.close(descriptor)


def verdict(agent):
    while not isinstance(message := agent.receive(30), ipc.Failed | ipc.Committed):
        assert message
    return message


def test_the_conversation_that_the_others_spoil_is_sound(bed):
    with connect(bed) as agent:
        say(agent, conversation(agent))
        assert verdict(agent) == ipc.Committed(0)


@pytest.mark.parametrize(
    ("packet", "cause"),
    [
        (b"\x81\xa1x" + b"\x91" * 100_000 + b"\x00", "recursion"),
        (msgspec.msgpack.encode({"type": "Hello", "secret": "old"}), "upgrade the program"),
        (b"\x82\xa4type\xa5Hello\xa6secret\xa1\xff", "UTF-8"),
    ],
    ids=["nested", "an earlier release", "not UTF-8"],
)
def test_a_first_packet_is_refused_with_its_cause(bed, packet, cause):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as sock:
        sock.connect(StateDir(bed.folder).agent_socket("h0"))
        sock.send(packet)
        assert cause in msgspec.msgpack.decode(sock.recv(4096), type=ipc.Failed).reason


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        ({"dtype": "bf16"}, "cannot reduce elements of type 'bf16'"),
        ({"op": "xor"}, "unknown op"),
        ({"label": "x" * 70_000}, "length"),
        ({"buffers": [ipc.Buffers(ipc.Span(1, 1, 8), ipc.Span(1, 64, 8))]}, "whole elements"),
        ({"buffers": [ipc.Buffers(ipc.Span(1, LENGTH, 8), ipc.Span(2, 0, 8))]}, "outside"),
    ],
)
def test_a_bad_call_breaks_its_group_with_its_cause(bed, call, cause):
    with connect(bed) as agent:
        say(agent, conversation(agent, **call))
        assert cause in verdict(agent).reason


@pytest.mark.parametrize("sealed", [False, True], ids=["it could shrink", "it is short"])
def test_memory_that_could_fault_is_not_mapped(bed, sealed):
    descriptor = sealed_file(8) if sealed else memory_file("unsealed")
    os.ftruncate(descriptor, 8 if sealed else LENGTH)
    with connect(bed) as agent:
        say(agent, conversation(agent), descriptor)
        assert "not sealed" in verdict(agent).reason


def test_a_group_of_more_members_than_fit_in_a_packet_is_read_whole(bed):
    with connect(bed) as agent:
        others = tuple(Member(f"host{n:060}", 1, (n,)) for n in range(1, 4096))
        members = (Member("h0", agent.incarnation, (0,)), *others, others[-1])
        agent.send(ipc.Attach(Membership("job", "wide", 0, members), (0,)))
        assert verdict(agent).reason == "a host is a member twice"


def test_an_attach_that_comes_in_pieces_may_start_again(bed):
    with connect(bed) as agent:
        attach, *rest = conversation(agent)
        whole = msgspec.msgpack.encode(attach)
        pieces = [ipc.Piece(0, b"interrupted", False), ipc.Piece(0, whole[:9], False)]
        say(agent, [*pieces, ipc.Piece(9, whole[9:], True), *rest])
        assert verdict(agent) == ipc.Committed(0)


def places(value):
    keys = value if isinstance(value, dict) else range(len(value))
    for key in keys:
        yield value, key
        if isinstance(value[key], dict | list):
            yield from places(value[key])


def test_spoiled_conversations(bed):
    rng = random.Random(1)
    spans = ipc.Span(1, 0, 0), ipc.Span(1, 0, 0), ipc.Span(1, 128, 16)
    for _ in range(600):
        with connect(bed) as agent:
            messages = conversation(agent)
            messages += [ipc.Call("all-to-all", "uint8", "", [ipc.Buffers(*spans)]), messages[2]]
            messages += rng.sample(
                [ipc.SetTimeout(5), ipc.SharePulse(), ipc.Unshare(1), ipc.Abort("no")],
                2,
            )
            messages = msgspec.msgpack.decode(msgspec.msgpack.encode(messages))
            holder, key = rng.choice(list(places(messages)))
            holder[key] = rng.choice(
                [*ODD_VALUES, rng.choice(messages).copy()][: None if holder is messages else -1]
            )
            packets = [bytearray(msgspec.msgpack.encode(message)) for message in messages]
            if rng.random() < 0.3:
                packet = rng.choice(packets)
                packet[rng.randrange(len(packet))] = rng.randrange(256)
            say(agent, map(bytes, packets))
            agent._socket.shutdown(socket.SHUT_WR)
            with pytest.raises(EOFError):
                while agent.receive(30):
                    pass
    assert not bed.describe().crashed
