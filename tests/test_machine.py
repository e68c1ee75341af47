"""A stock machine: its Python, its host line, its name and its kernel's limits."""

import asyncio
import os
import select
import socket
import subprocess
from ipaddress import IPv4Interface

import pytest

from timeweave import logs, machine
from timeweave.agent import packets
from timeweave.errors import InputError
from timeweave.remote import addressing
from timeweave.remote.statedir import StateDir


def test_a_memory_file_holds_bytes_and_is_not_inherited():
    with open(machine.memory_file("test"), "r+b", buffering=0) as file:
        file.write(b"abc")
        assert os.pread(file.fileno(), 3, 0) == b"abc"
        assert not os.get_inheritable(file.fileno())


def test_a_process_descriptor_is_readable_once_it_ends():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        descriptor = machine.process_descriptor(child.pid)
        assert not select.select([descriptor], [], [], 0)[0]
    assert select.select([descriptor], [], [], 0)[0]
    os.close(descriptor)
    with pytest.raises(ProcessLookupError):
        machine.process_descriptor(child.pid)


def test_the_host_name_is_short(monkeypatch):
    monkeypatch.delenv("TIMEWEAVE_HOST", raising=False)
    monkeypatch.setattr(socket, "gethostname", lambda: "a.lab.example")
    assert machine.host_name() == "a"


@pytest.fixture
def debian(monkeypatch):
    """The machine `me`, whose name is loopback, with one interface."""
    resolve = socket.gethostbyname
    monkeypatch.setattr(socket, "gethostbyname", lambda n: resolve(n.replace("me", "127.0.1.1")))
    monkeypatch.setattr(socket.socket, "connect", lambda self, _: self.bind(("127.0.0.1", 0)))
    monkeypatch.setattr(addressing, "interfaces", lambda: {"t0": IPv4Interface("10.1.0.7/16")})


@pytest.mark.usefixtures("debian")
@pytest.mark.parametrize("flags", [(None, None), ("0.0.0.0", "me"), ("me", None), ("me", "me")])
def test_a_machines_own_name_is_never_registered_as_loopback(tmp_path, flags):
    state = StateDir.create(tmp_path, ["me:7400"])
    assert addressing.agent_addresses(state, *flags) == ("0.0.0.0", "10.1.0.7")


@pytest.mark.usefixtures("debian")
def test_an_agent_does_not_guess_among_addresses(tmp_path, monkeypatch):
    two = {f"t{i}": IPv4Interface(f"10.{i}.0.7/16") for i in (1, 2)}
    monkeypatch.setattr(addressing, "interfaces", lambda: two)
    with pytest.raises(InputError, match=r"--advertise one of 10\.1\.0\.7, 10\.2\.0\.7"):
        addressing.agent_addresses(StateDir.create(tmp_path, ["me:7400"]), None, None)


def test_a_loopback_cluster_stays_on_loopback_and_agents_need_ipv4(tmp_path):
    state = StateDir.create(tmp_path, ["127.0.0.1:7400"])
    assert addressing.agent_addresses(state, None, None) == ("127.0.0.1", "127.0.0.1")
    with pytest.raises(InputError, match="IPv4"):
        addressing.agent_addresses(state, "::1", None)


@pytest.mark.usefixtures("debian")
def test_a_subnet_that_overfills_the_neighbour_table_is_refused(tmp_path, monkeypatch):
    (limit := tmp_path / "gc_thresh3").write_text("1024\n")
    monkeypatch.setattr(addressing, "_NEIGHBOUR_LIMIT", limit)
    addressing.check_neighbour_table("10.1.0.7", 1000)
    with pytest.raises(InputError, match="gc_thresh3=4000"):
        addressing.check_neighbour_table("10.1.0.7", 2000)
    monkeypatch.setattr(addressing, "interfaces", lambda: {"t0": IPv4Interface("10.1.0.7/24")})
    addressing.check_neighbour_table("10.1.0.7", 2000)


def test_every_rail_has_neighbours_of_its_own(tmp_path, monkeypatch):
    (limit := tmp_path / "gc_thresh3").write_text("1024\n")
    monkeypatch.setattr(addressing, "_NEIGHBOUR_LIMIT", limit)
    own = {f"t{rail}": IPv4Interface(f"10.{rail}.0.1/16") for rail in range(9)}
    monkeypatch.setattr(addressing, "interfaces", lambda: own)

    def check(hosts):
        ports = [f"10.{rail}.0.{host + 1}" for rail in range(8) for host in range(hosts)]
        addressing.check_neighbour_table("10.0.0.1", hosts, [*ports, None])

    check(128)
    with pytest.raises(InputError, match=r"1,032 neighbours in 10\.0\.0\.0/16, 10\.1\."):
        check(129)


@pytest.mark.usefixtures("debian")
def test_a_host_with_only_ipv6_is_refused_unless_it_is_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(addressing, "interfaces", dict)
    with pytest.raises(InputError, match="no IPv4 address"):
        addressing.agent_addresses(StateDir.create(tmp_path / "a", ["[fd00::1]:7400"]), None, None)
    alone = StateDir.create(tmp_path / "b", ["me:7400"])
    assert addressing.agent_addresses(alone, None, None) == ("0.0.0.0", "127.0.0.1")


def test_a_burst_from_many_hosts_fits_the_default_socket_buffers(monkeypatch):
    set_option = socket.socket.setsockopt

    def capped(sock, level, option, value):
        is_buffer = level == socket.SOL_SOCKET and option in (socket.SO_RCVBUF, socket.SO_SNDBUF)
        set_option(sock, level, option, min(value, 212_992) if is_buffer else value)

    monkeypatch.setattr(socket.socket, "setsockopt", capped)

    async def burst():
        bound, heard = socket.socket(type=socket.SOCK_DGRAM), []
        bound.bind(("127.0.0.1", 0))
        packets.Packets(bound).listen(lambda data, _: heard.append(data))
        for _ in range(512):
            with socket.socket(type=socket.SOCK_DGRAM) as host:
                for _ in range(4):
                    host.sendto(bytes(100), bound.getsockname())
        await asyncio.sleep(0.2)
        return len(heard)

    assert asyncio.run(burst()) == 2048


def test_a_long_wait_is_reported_and_a_short_one_is_not(monkeypatch):
    with logs.reminding(pytest.fail):
        pass
    monkeypatch.setattr(logs, "REMIND_EVERY_S", 0.01)
    ours, theirs = socket.socketpair()
    with ours, theirs, logs.reminding(lambda _: theirs.send(b"!")):
        assert ours.recv(1) == b"!"


GIB = str(1 << 30)
VERSION_1 = {"limit_in_bytes": GIB, "usage_in_bytes": "1", "swappiness": "60"}
VERSION_2 = {"max": GIB, "current": "1", "swap.max": "max"}


@pytest.mark.parametrize(
    ("own", "folders", "may_swap"),
    [
        ("4:memory:/a", {"memory/a": VERSION_1 | {"memsw.limit_in_bytes": GIB}}, False),
        ("4:memory:/a", {"memory/a": VERSION_1 | {"memsw.limit_in_bytes": GIB + "0"}}, True),
        ("4:memory:/a", {"memory/a": VERSION_1 | {"swappiness": "0"}}, False),
        ("0::/a/b", {"a": {"swap.max": "0"}, "a/b": VERSION_2}, False),
        ("0::/a/b", {"a": VERSION_2, "a/b": {"swap.max": "0"}}, False),
        ("0::/a/b", {"a": {"swap.max": "max"}, "a/b": VERSION_2}, True),
    ],
)
def test_a_group_may_swap_only_if_every_limit_leaves_room(tmp_path, own, folders, may_swap):
    files = {"proc/meminfo": "SwapTotal: 8388608 kB", "proc/self/cgroup": own}
    for folder, values in folders.items():
        for name, text in (values | {"stat": "cache 0"}).items():
            files[f"sys/fs/cgroup/{folder}/memory.{name}"] = text
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert [group.may_swap for group in machine.memory_groups(tmp_path)] == [may_swap]
