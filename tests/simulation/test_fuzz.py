"""No datagram ends an agent, or a group other than the one that it names."""

from __future__ import annotations

from functools import partial
from random import Random

import msgspec
import pytest

from tests.simulation.job import Job
from tests.simulation.network import KEY
from tests.simulation.test_promises import finish, star, start
from timeweave.protocol import datagrams
from timeweave.protocol.advice import Advice, Report
from timeweave.protocol.coordinate.digests import Digest

ODD_VALUES = [0, 1, -1, 7, 2**63, 0.5, 1e308, float("nan"), float("inf"), "", "h1", "h9", b"", b"x"]
ODD_VALUES += [None, True, [], [[]], [1, "a"], {}, {1: 2}, b"\xff" * 12]


def mutate(value, random):
    if not isinstance(value, list) or not value or random.random() < 0.02:
        return random.choice(ODD_VALUES)
    place = random.randrange(len(value))
    return [*value[:place], mutate(value[place], random), *value[place + 1 :]]


def garbling(network, random, chosen):
    """Follow each datagram with junk, or with a mutant if its fields are `chosen`."""

    def garble(deliver, data, arrived_s):
        deliver(data, arrived_s)
        way, body = datagrams.unseal(data, KEY)
        junk = [random.randbytes(random.randrange(40)), b"\x91" * 2000, body[:-1]]
        if chosen(fields := msgspec.msgpack.decode(body)):
            junk += [msgspec.msgpack.encode(mutate(fields, random))] * 10
        deliver(datagrams.seal(way, random.choice(junk), KEY), arrived_s)

    network.forged = True
    for host in network.hosts:
        host.node.on_datagram = partial(garble, host.node.on_datagram)


@pytest.mark.parametrize("time_s", [float("nan"), float("inf"), -float("inf"), 1e308])
def test_a_message_whose_clock_is_nonsense_counts_as_lost(time_s):
    """A coordinator would keep it as the time at which a flow was last heard of, for good."""
    for kind, name in (Report, "sent_s"), (Advice, "at_s"), (Digest, "made_s"):
        (clock,) = (it.type for it in msgspec.structs.fields(kind) if it.name == name)
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(2e9), type=clock) == 2e9
        with pytest.raises(msgspec.DecodeError):
            msgspec.msgpack.decode(msgspec.msgpack.encode(time_s), type=clock)


@pytest.mark.parametrize("seed", range(10))
def test_sealed_nonsense_of_any_kind_ends_no_agent(seed):
    """It may end groups, as it can claim that a host is dead. New ones then work."""
    first = start(star(), "all-to-all", 1 << 15)
    finish(first)
    network = first.network
    job = Job(network, 1 << 30, lambda step: 1 << 15 * (step % 2), "int32", 0.2, "a", checked=False)
    garbling(network, Random(seed), lambda _: True)
    network.run(network.now + 3)
    for host in network.hosts:
        del host.node.on_datagram
    for client in job.clients:
        client.exit()
    assert not any(finish(Job(network, 2, lambda _: 1 << 15, name="next")))


@pytest.mark.parametrize("seed", range(20))
def test_sealed_nonsense_about_one_group_harms_no_other(seed):
    """The seal keeps strangers out, so this stands for a peer with a bug."""
    random, bystander = Random(seed), start(star(), "all-to-all", 64, steps=20)
    network = bystander.network
    target = Job(network, 1 << 30, lambda _: 64, name="target", checked=False)
    bystander.skew_s = target.skew_s = 0.2
    group = target.clients[0].group.id
    garbling(network, random, lambda fields: group in fields)
    assert not any(finish(bystander))
