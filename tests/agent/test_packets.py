"""Datagrams in batches, on real sockets."""

import ctypes
import socket
import subprocess
import time
from pathlib import Path

import pytest

from timeweave.agent import library
from timeweave.agent.lanes import pack_lane
from timeweave.agent.packets import SLOTS, Packets

LOOPBACK = "127.0.0.1"
STEPPED_CLOCK = """
#include <time.h>
int step_s;
int __real_clock_gettime(clockid_t, struct timespec *);
int __wrap_clock_gettime(clockid_t clock, struct timespec *time) {
    __real_clock_gettime(clock, time);
    time->tv_sec += step_s * (clock == CLOCK_REALTIME);
    return 0;
}
"""


def bound():
    sock = socket.socket(type=socket.SOCK_DGRAM)
    sock.bind((LOOPBACK, 0))
    return sock


def read(packets):
    heard = []
    packets._deliver = lambda *arrival: heard.append(arrival)
    for sock in packets._sockets:
        packets._read(sock.fileno())
    return heard


def close(*many):
    for packets in many:
        for sock in (*packets._sockets, *packets._salted.values()):
            sock.close()


def test_each_lane_gets_its_copy_from_its_own_address_though_one_is_refused():
    with bound() as receiver:
        packets, port = Packets(bound()), receiver.getsockname()[1]
        sources = [f"127.0.1.{i}" for i in range(1, 100)]
        lanes = [pack_lane(source, LOOPBACK, port) for source in sources]
        lanes[70] = lanes[70][:-1] + b"\x05"  # salted
        lanes.insert(40, pack_lane(LOOPBACK, LOOPBACK, 0))  # no datagram may go to port 0
        packets.send(lanes, b"vote")
        receiver.settimeout(5)
        heard = [receiver.recvfrom(99) for _ in sources]
        close(packets)
    assert sorted((data, source) for data, (source, _) in heard) == sorted(
        (b"vote", it) for it in sources
    )


def test_more_than_a_batch_is_read_in_order_with_the_times_of_arrival():
    sender, receiver = Packets(bound()), Packets(own := bound())
    lanes, began_s = [pack_lane("0.0.0.0", *own.getsockname())], time.monotonic()
    sent = [bytes([i]) * (9000 if i == 7 else i) for i in range(2 * SLOTS + 1)]
    for data in sent:
        sender.send(lanes, data)
    heard = read(receiver)
    assert [data for data, _ in heard] == sent
    assert all(began_s - 0.01 <= arrived_s <= time.monotonic() for _, arrived_s in heard)
    assert read(receiver) == []
    close(sender, receiver)


@pytest.mark.parametrize("step_s", [3600, 30, 1])
def test_a_step_of_the_wall_clock_misdates_no_datagram(tmp_path, monkeypatch, step_s):
    (tmp_path / "clock.c").write_text(STEPPED_CLOCK)
    source = Path(library.__file__).with_name("native") / "packets.c"
    build = "cc", "-shared", "-fPIC", "-Wl,--wrap=clock_gettime", "-o", tmp_path / "stepped.so"
    subprocess.run([*build, source, tmp_path / "clock.c"], check=True)
    stepped = ctypes.CDLL(str(tmp_path / "stepped.so"))
    monkeypatch.setattr("timeweave.agent.packets.native", stepped)
    packets = Packets(own := bound())
    for ahead_s in (step_s, 0, step_s):
        began_s = time.monotonic()
        packets.send([pack_lane("0.0.0.0", *own.getsockname())], b"vote")
        ctypes.c_int.in_dll(stepped, "step_s").value = ahead_s
        ((_, arrived_s),) = read(packets)
        assert arrived_s >= began_s
    close(packets)
