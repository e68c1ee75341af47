"""Whole agents on the loopback: strangers, too few descriptors, and steps that use threads."""

import contextlib
import os
import resource
import socket
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.client.ranks import Job, everywhere, run_checked, star
from timeweave.agent import ipc
from timeweave.agent.lanes import pack_lane
from timeweave.errors import CollectiveError
from timeweave.protocol import datagrams
from timeweave.remote.addressing import ANY
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Cluster
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(star(2, 2, 2), tmp_path_factory.mktemp("bed"), shaped=False, workers=1) as up:
        yield up


def address(bed, host):
    controllers = Controllers(StateDir(bed.folder), outside=True)
    agents = controllers.call("GET", "/v1/cluster", into=Cluster).agents
    controllers.close()
    return next((agent.address, agent.port) for agent in agents if agent.host == host)


def door(bed, host):
    sock = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    sock.settimeout(10)
    sock.connect(StateDir(bed.folder).agent_socket(host))
    return sock


def still_works(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        run_checked(groups, "all-to-all", 0)


@pytest.mark.parametrize("first", [ipc.Hello("wrong"), ipc.Hello(""), ipc.Unshare(1), [1, 2]])
def test_a_stranger_is_refused_on_the_unix_socket(bed, first):
    with door(bed, "h0") as stranger:
        stranger.send(msgspec.msgpack.encode(first))
        answer = msgspec.msgpack.decode(stranger.recv(4096), type=ipc.ToClient)
        assert isinstance(answer, ipc.Failed) and not stranger.recv(4096)
    still_works(bed)


def test_only_datagrams_that_are_sealed_with_the_secret_are_passed_on(bed):
    key, agent = StateDir(bed.folder).key("data")[:32], address(bed, "h0")
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind(("127.0.0.1", 0))
        sock.settimeout(10)
        back = pack_lane(ANY, *sock.getsockname())
        forged, cut = datagrams.seal(back, b"forged", b"x" * 32), datagrams.seal(back, b"cut", key)
        for data in (forged, cut[:-1], b"", bytes(60_000), datagrams.seal(back, b"true", key)):
            sock.sendto(data, agent)
        assert datagrams.unseal(sock.recv(1 << 16), key) == (b"", b"true")


def test_an_agent_without_descriptors_neither_dies_nor_spins(bed):
    def cpu_s():
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    pid, agent = bed.describe().pids["h1"], address(bed, "h1")
    with Job(bed, {"h1": 1, "h2": 1}).groups() as groups:
        run_checked(groups, "all-gather", 0)
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            with socket.create_connection(agent), door(bed, "h1"):
                before_s = cpu_s()
                time.sleep(4)  # long enough for a heartbeat to fail too
                assert cpu_s() - before_s < 1
                run_checked(groups, "all-gather", 1)  # on the descriptors that it has
                with pytest.raises(CollectiveError, match="short of descriptors"):
                    run_checked(groups, "all-gather", 2, empty=groups[0].empty)
        finally:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    still_works(bed)
    assert bed.describe().pids["h1"] == pid


def is_of_pump(name_file):
    with contextlib.suppress(OSError):  # a thread for one request has ended
        return name_file.read_text() == "pump\n"
    return False


@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "reduce-scatter"])
def test_steps_that_are_large_enough_for_threads_are_exact(bed, collective):
    with Job(bed, [2, 1, 2], per_host=True).groups() as groups:
        for step, block in enumerate((210_001, 700_003, 700_003)):
            run_checked(groups, collective, step, block, empty=groups[0].empty)
    names = Path(f"/proc/{bed.describe().pids['h0']}/task").glob("*/comm")
    assert sum(map(is_of_pump, names)) >= 2


@pytest.mark.parametrize("delay_s", [0.002, 0.01, 0.03])
def test_no_thread_writes_after_an_abort(bed, delay_s):
    def step_until_failure(group):
        data, out = group.empty(48 << 20, np.uint8), group.empty(48 << 20, np.uint8)
        data[:] = np.frombuffer(np.random.default_rng(0).bytes(len(data)), np.uint8) | 1
        group.all_to_all(out, data)
        if not group.rank:
            threading.Timer(delay_s, group.abort).start()
        with pytest.raises(CollectiveError):
            while True:
                group.all_to_all(out, data)
        out[::4096] = 2
        time.sleep(0.3)
        return (out[::4096] == 2).all()

    with Job(bed, [1, 1, 1]).groups() as groups:
        assert everywhere(step_until_failure, groups) == [True] * 3
