"""Paths on which scouts pass and payloads do not, and hosts that stand still."""

import socket

import numpy as np
import pytest

from tests.pump.rig import lane_to, noise, stream
from tests.pump.test_datagrams import (
    FRAME_BYTES,
    PORTS,
    SIZE,
    Sprayer,
    datagrams,
    has_payload,
    paced_swap,
    rig,
    run_for,
    start,
)
from timeweave.agent.lanes import pack_lane, unpack_lane
from timeweave.pump.tables import RECEIVE, SEND

__all__ = ["rig"]


def up_to(most_bytes):
    return lambda burst: [it for it in datagrams(burst) if len(it) <= most_bytes]


def narrowings(host):
    found = []
    host.pump.on_narrowed = lambda lane, *fit: found.append(fit)
    return found


@pytest.mark.parametrize("relays", [(), (2,)], ids=["direct", "relayed"])
@pytest.mark.parametrize("most_bytes", [8900, 1472, 1392, 600])
def test_frames_are_cut_to_what_a_path_takes_though_nobody_says_so(rig, most_bytes, relays):
    last = rig.hosts[2 * bool(relays)]
    last.carry, found = up_to(most_bytes), narrowings(last)
    sending, _, finish = start(rig, *relays)
    finish()
    ((datagram_bytes, bursts),) = found
    assert 0.9 * most_bytes < datagram_bytes <= most_bytes and bursts
    assert rig.now_s < 8 and not sending.lost


def test_a_relay_cuts_its_frames_anew_when_it_is_told_of_a_smaller_mtu(rig):
    relay = rig.hosts[2]
    relay.carry, found = up_to(1472), narrowings(relay)
    finish = start(rig, 2)[-1]
    rig.until(lambda: relay.payload_bytes)
    relay.pump.spray(2, 1472, 65_000, PORTS)
    finish()
    assert not found


def test_longer_datagrams_are_used_again_once_they_pass(rig):
    near = rig.hosts[0]
    near.carry = up_to(1472)
    for step in range(3):
        near.sent.clear()
        sending, receiving, finish = start(rig, step=step)
        finish()
        sending.stop(True), receiving.stop(True)
        near.carry = lambda burst: [burst.data]
        run_for(rig, 31)
    assert sum(len(it.data) for it in near.sent if it.datagram_bytes == 8972) > SIZE / 2


def test_a_filter_that_drops_bursts_is_found(rig):
    near = Sprayer(rig, 0, 1472)
    near.carry, found = (lambda burst: [burst.data] * (len(burst.data) <= 1472)), narrowings(near)
    for step in range(20):
        start(rig, step=step)
    rig.until(lambda: found or rig.now_s > 10)
    assert found == [(1472, False)]


def test_losses_and_cuts_narrow_nothing(rig):
    near, random = rig.hosts[0], np.random.default_rng(0)
    found = narrowings(near)
    near.carry = lambda it: datagrams(it) * (not 1 < rig.now_s < 6 and random.random() > 0.3)
    start(rig)[-1]()
    assert not found


def test_a_relay_gives_up_a_frame_of_which_nothing_arrives(rig):
    rig.hosts[2].carry = lambda burst: [burst.data] * (burst.lane[0] == 0 or not has_payload(burst))
    sending, *_ = start(rig, 2)
    rig.until(lambda: sending.lost or rig.now_s > 15)
    assert sending.lost


def test_a_relay_stops_answering_a_sender_that_has_restarted(rig):
    relay = rig.hosts[2]
    relay.carry = lambda burst: [burst.data] * (burst.lane[0] == 1 or not has_payload(burst))
    _, receiving, _ = start(rig, 2)
    rig.until(lambda: receiving.progress().received_bytes)
    rig.linger()
    Sprayer(rig, 0, seed=1)
    relay.carry = lambda burst: [burst.data]
    run_for(rig, 12)
    relay.sent.clear()
    run_for(rig, 5)
    assert not relay.sent


@pytest.mark.parametrize("is_stamped", [True, False], ids=["process", "machine"])
def test_a_host_that_stood_still_goes_on_at_its_old_pace(rig, monkeypatch, is_stamped):
    """Only a kernel that runs meanwhile notes when datagrams came."""
    near, far = rig.hosts[:2]
    runs = [
        host.start(paced_swap(1 - me), [noise(2 * SIZE, me)], [host.path(1 - me)])
        for me, host in enumerate((near, far))
    ]
    run_for(rig, 0.1)
    held = []
    with monkeypatch.context() as paused:
        paused.setattr(far, "output", lambda handle: None)
        if not is_stamped:
            paused.setattr(near, "carry", lambda burst: held.append(burst) or [])
        run_for(rig, 8)
    for burst in held:
        far.pump.push_burst(lane_to(0), burst.data, burst.datagram_bytes)
    far.output(0)
    woke_s = rig.now_s
    rig.until(lambda: all(run.whole for run in runs))
    assert rig.now_s - woke_s < 2


@pytest.mark.parametrize("has_source", [True, False])
def test_replies_find_a_host_behind_a_gateway_that_masquerades(rig, has_source):
    addresses, home = ["10.0.0.1", "10.0.0.2"], 7421

    def route(host):
        seen = pack_lane(addresses[1 - host.number], "10.9.9.9", 0)
        while burst := host.pump.pull_burst():
            if unpack_lane(burst.lane)[1:3] == (addresses[1 - host.number], home):
                rig.hosts[1 - host.number].pump.push_burst(seen, burst.data, burst.datagram_bytes)

    near, far = rig.hosts[:2]
    for host, address in zip((near, far), addresses, strict=True):
        host.pump.spray(host.number, 8972, 65_000, PORTS, home, socket.inet_aton(address))
        host.output = lambda handle, host=host: route(host)
    lane = pack_lane(addresses[0] if has_source else "0.0.0.0", addresses[1], home)
    data, out = noise(SIZE), np.zeros(SIZE, np.uint8)
    far.start(stream(RECEIVE, 0, SIZE, FRAME_BYTES), [out], [])
    path = near.net.add_path(1, [1], lane, 0.01, 1e8)
    sending = near.start(stream(SEND, 1, SIZE, FRAME_BYTES), [data], [path])
    rig.until(lambda: not sending.progress().unacknowledged or rig.now_s > 5)
    assert not sending.progress().unacknowledged and (out == data).all()
