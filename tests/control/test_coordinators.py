import pytest

from tests.control.conftest import ScriptedService
from tests.waiting import eventually
from timeweave.control.health.health import Health
from timeweave.control.state import cluster
from timeweave.remote.admin import Drain
from timeweave.remote.messages import PlanKey, Registration

KEY = PlanKey("all-to-all", 1 << 20)


@pytest.fixture
def agents(service):
    """Every host but the first has a live agent."""
    for host in service.hosts[1:]:
        service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 7000))
    return service.hosts


def lists(*roots):
    for root in roots:
        root.sync()
    return [root.sync().coordinators for root in roots]


def test_groups_that_share_links_through_others_get_one_list(service, agents):
    left, right, apart = (service.root(f"j{i}", agents[i : i + 2], KEY) for i in (4, 8, 12))
    before = lists(left, right, apart)
    assert len({tuple(hosts) for hosts in before}) == 3 and all(before)
    bridge = service.root("bridge", [agents[5], agents[8]], KEY)
    after = lists(left, right, bridge, apart)
    assert after[0] == after[1] == after[2] and len(after[0]) == 3
    assert after[0][0] in (before[0][0], before[1][0]) and after[3] == before[2]
    assert bridge.sync().job == "bridge"


def test_a_coordinator_outlasts_its_group_but_not_a_drain(service, agents):
    first = service.root("first", agents[0:6], KEY)
    (chosen,) = lists(first)
    assert agents[0] not in chosen
    second = service.root("second", [h for h in agents[0:8] if h not in chosen], KEY)
    assert lists(second) == [chosen]
    first.leave()
    assert lists(second) == [chosen]
    service.call("POST", "/v1/drains", Drain(chosen[0]))
    (now,) = lists(second)
    assert now[:2] == chosen[1:] and chosen[0] not in now


def test_an_ailing_coordinator_gives_way(service, agents, monkeypatch):
    (chosen,) = lists(root := service.root("job", agents[0:6], KEY))
    monkeypatch.setattr(Health, "ailing", lambda _: frozenset(chosen[:1]))
    eventually(lambda: lists(root)[0][:2] == chosen[1:])


def test_a_new_leader_keeps_the_coordinators(tmp_path, monkeypatch):
    # These agents send no heartbeats, so they must not lapse while a controller starts.
    monkeypatch.setattr(cluster, "SILENT_AFTER_S", 3600.0)
    service = ScriptedService(tmp_path)
    with service.running():
        for host in service.hosts:
            service.call("POST", "/v1/agents", Registration(host, 1, "127.0.0.1", 7000))
        first = service.root("first", service.hosts[0:6], KEY)
        (chosen,) = lists(first)
        second = service.root("second", service.hosts[3:8], KEY)
        second.sync()
        first.leave()
    with service.running():
        assert lists(second) == [chosen] == [service.hosts[1:4]]  # not the root
