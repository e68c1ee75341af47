"""`topology get` and `place --dir` use what the service knows."""

import json
from unittest.mock import patch

import numpy as np
import pytest

from tests.control.conftest import ScriptedService
from timeweave.control.state import cluster
from timeweave.model.topology_file import decode_topology
from timeweave.remote.messages import Registration


@pytest.fixture(scope="module")
def staffed(tmp_path_factory):
    """A controller of its own, since every host but the last gets an agent."""
    service = ScriptedService(tmp_path_factory.mktemp("service"))
    with patch.object(cluster, "SILENT_AFTER_S", 1e9), service.running():
        for host in service.hosts[:-1]:
            service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 1))
        yield service


@pytest.fixture
def service(staffed):
    yield staffed
    staffed.reset()


def fetched(service, *flags):
    return decode_topology(json.dumps(service.command("topology", "get", *flags)).encode())


def racks_of(placed):
    return {host[:2] for host in placed["hosts"]}


def uplinks(service, rack):
    topology = service.topology
    leaves = topology.head[topology.tail == topology.index[f"r{rack}s0"]]
    hosts = len(topology.hosts)
    ends = np.array([topology.tail, topology.head])
    return np.flatnonzero(np.isin(ends, leaves).any(axis=0) & (ends >= hosts).all(axis=0)).tolist()


def test_it_prints_the_topology_that_was_applied(service):
    service.report([0], 0.5)
    assert fetched(service) == service.topology


def test_the_measured_one_has_todays_rates_and_no_dead_or_drained_cable(service):
    links = service.topology.links
    service.report([1], 0.25)
    service.report([2], 0.0)
    service.command("drain", len(links) - 1)
    slow, *rest = fetched(service, "--measured").links
    assert (slow.gbps, slow.back_gbps) == (links[0].gbps, links[0].gbps / 4)
    assert tuple(rest) == links[2:-1]


def test_a_placement_leaves_out_drained_and_silent_hosts_and_those_of_other_jobs(service):
    service.submit("other", hosts=service.hosts[:8], size=1 << 20)
    service.command("drain", service.hosts[8])
    assert sorted(service.command("place", "--hosts", 6)["hosts"]) == service.hosts[9:-1]
    assert "only 6" in service.command("place", "--hosts", 7, fails=True)
    for flags in ("--job", "other"), ("--free", ",".join(service.hosts)):
        placed = service.command("place", "--hosts", 14, *flags)["hosts"]
        assert set(service.hosts) - set(placed) == {service.hosts[8], service.hosts[-1]}


def test_so_it_does_a_host_whose_every_cable_is_drained(service):
    host = service.hosts[0]
    for leaf in {link.head for link in service.topology.links if link.tail == host}:
        service.command("drain", f"{host}:{leaf}")
    assert host not in service.command("place", "--hosts", 14)["hosts"]
    assert "only 14" in service.command("place", "--hosts", 15, fails=True)


@pytest.mark.parametrize("factor", [0.05, 0.0])
def test_it_avoids_a_rack_whose_uplinks_are_slow_or_dead(service, factor):
    service.report(uplinks(service, 0), factor)
    assert "r0" not in racks_of(service.command("place", "--hosts", 8))


def test_it_counts_on_only_a_share_of_the_links_that_others_use(service):
    flags = "place", "--hosts", 2, "--free", "r0s0,r1s0"
    service.report(uplinks(service, 0), 0.01)
    alone_s = service.command(*flags)["bound_s"]
    service.submit("other", hosts=["r0s1", "r1s1"], size=1 << 20, weight=3)
    assert service.command(*flags)["bound_s"] == pytest.approx(4 * alone_s, rel=0.05)


def test_it_places_a_workload_that_has_no_topology_of_its_own(service, tmp_path):
    keys = {"collective": "all-to-all", "size": 1 << 20, "hosts": service.hosts[:4]}
    (tmp_path / "workload.json").write_text(json.dumps(keys))
    service.command("drain", service.hosts[0])
    placed = service.command("place", tmp_path, "-o", tmp_path / "placed")
    assert service.hosts[0] not in placed["hosts"]
    assert service.command("job", "submit", "train", tmp_path / "placed")["version"]
