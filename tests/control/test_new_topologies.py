"""A topology may not strand a job, and a leader works before it has one."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from benchmarks.service import Root
from tests.control.conftest import ScriptedService
from tests.control.test_operator import SIZE, apply
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.model.topology import Host, Link, Topology
from timeweave.remote.admin import Drain, GroupRequest
from timeweave.remote.connection import Refused
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import Counters, Heartbeat


def cabled(*cables, **of_b):
    hosts = (Host(name, **of_b if name == "b" else {}) for name in sorted(set("".join(cables))))
    return Topology(tuple(hosts), tuple(Link(*ends, 100) for ends in cables))


@pytest.mark.parametrize("obstacle", ["buffer", "no_relay", "avoid_links", "drain"])
def test_a_topology_that_would_disconnect_a_job_is_refused(service, obstacle):
    apply(service, cabled("ab", "bc", "ac"))
    limits = {"no_relay": ("b",), "avoid_links": (("a", "b", 0),)}
    own = {key: value for key, value in limits.items() if key == obstacle}
    service.submit("train", size=SIZE, hosts=("a", "c"), **own)
    if obstacle == "drain":
        service.command("drain", "b")
    line = cabled("ab", "bc", relay_buffer_bytes=0 if obstacle == "buffer" else SIZE)
    with pytest.raises(Refused, match="disconnect the hosts of the job 'train'"):
        apply(service, line)


def test_a_job_keeps_the_ranks_and_routes_that_none_of_its_groups_has_alone(service):
    apply(service, cabled("ab", "bc", "cd", ranks=2))
    groups = tuple(GroupRequest("all-to-all", tuple(it), (1, 1), SIZE) for it in ("ab", "cd"))
    service.submit("train", size=0, hosts=tuple("abcd"), groups=groups)
    with pytest.raises(Refused, match="has 2 ranks on 'b'"):
        apply(service, cabled("ab", "bc", "cd", ranks=1))
    with pytest.raises(Refused, match="would disconnect"):
        service.call("POST", "/v1/drains", Drain("b:c"))


def test_a_host_is_kept_while_its_agent_holds_a_launch_that_has_made_no_call(service):
    def drop_c(launches):
        beat = replace(Heartbeat(agent, Counters(), 0.0), launches=launches)
        with ThreadPoolExecutor(1) as thread:
            applied = thread.submit(apply, service, cabled("ab"))
            while not wait([applied], 0.1).done:
                with suppress(Refused):  # once it has been dropped
                    service.call("POST", "/v1/agents/heartbeat", beat)
        applied.result()

    apply(service, cabled("ab", "bc"))
    service.call("POST", "/v1/agents", agent := Registration("c", 7, "127.0.0.1", 1))
    with pytest.raises(Refused, match="a launch has ranks on 'c'"):
        drop_c(["idle"])
    drop_c([])


def test_a_drained_host_is_no_spare_after_the_topology_has_dropped_it(service, monkeypatch):
    monkeypatch.setattr(Rendezvous, "spares", lambda it: {"never": sorted(it._drained())})
    apply(service, cabled("ab", "bc"))
    service.command("drain", "c")
    apply(service, cabled("ab"))
    assert service.status().spares == {"never": ["c"]}


def test_a_leader_with_no_topology_says_that_it_leads(tmp_path):
    service = ScriptedService(tmp_path)
    service.topology = None
    with service.running():
        assert b"timeweave_leader 1.0" in service.call("GET", "/metrics", into=bytes)
        assert service.command("status")["hosts"] == []


@pytest.mark.parametrize("change", ["drain", "topology"])
def test_a_sparse_job_keeps_the_pairs_that_it_has(service, change):
    apply(service, cabled("ab", "bc"))
    matrix = bytes([0, 200, 0, 0, 0, 200, 0, 0, 0])
    service.submit("train", ranks=(1, 1, 1), matrix=matrix, no_relay=("b",))
    apply(service, cabled("ab", "bc", "cd"))
    service.command("drain", "c:d")
    with pytest.raises(Refused, match="disconnect"):
        if change == "drain":
            service.call("POST", "/v1/drains", {"target": "b:c"})
        else:
            apply(service, cabled("ab", "cd", "bd"))


DISPATCH = {"collective": "dispatch", "experts": 64, "top_k": 2, "tokens": 64, "token_bytes": 512}


@pytest.mark.parametrize(
    "workload",
    [
        {"groups": [{"collective": "all-to-all", "size": SIZE, "hosts": ["a", "b"]}]},
        DISPATCH | {"hosts_per_group": 2},
    ],
    ids=["in no group", "in a later dispatch"],
)
def test_every_host_of_a_submitted_job_is_kept(service, tmp_path, workload):
    apply(service, cabled("ab", "bc", "cd"))
    (tmp_path / "workload.json").write_text(json.dumps(workload | {"hosts": list("abcd")}))
    number = service.command("job", "submit", "train", tmp_path)["revision"]
    for _ in range(2):
        with pytest.raises(Refused, match="has ranks on 'd'"):
            apply(service, cabled("ab", "bc"))
        service.command("schedule", "rollback", "train", "--to", number)


def test_a_group_that_asks_for_no_schedule_is_kept_whole(service):
    apply(service, cabled("ab", "bc"))
    root = Root(SimpleNamespace(topology=cabled("ab", "bc"), call=service.call), "idle", ["a", "c"])
    service.roots.append(root)
    root.in_use = ["inherited"]
    root.sync()
    assert "disconnect" in service.command("drain", "b:c", fails=True)
    with pytest.raises(Refused, match="has ranks on 'c'"):
        apply(service, cabled("ab"))


def test_a_host_keeps_as_many_ranks_as_a_job_has_there(service):
    apply(service, cabled("ab", ranks=4))
    service.submit("train", size=SIZE, ranks=(1, 3))
    apply(service, cabled("ab", ranks=3))
    with pytest.raises(Refused, match="has 3 ranks on 'b'"):
        apply(service, cabled("ab", ranks=2))
