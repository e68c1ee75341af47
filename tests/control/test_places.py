"""A heartbeat's answer shows whether any agent's address has changed."""

from tests.control.conftest import ScriptedService
from timeweave.remote.messages import Cluster, Registration
from timeweave.remote.telemetry import Counters, Heartbeat, HeartbeatAnswer


def test_it_changes_with_an_address_and_with_nothing_else(tmp_path):
    def places_after(incarnation, port):
        service.call("POST", "/v1/agents", Registration(relay, incarnation, "127.0.0.1", port))
        beat = Heartbeat(Registration(member, 1, "127.0.0.1", 1), Counters())
        answer = service.call("POST", "/v1/agents/heartbeat", beat, into=HeartbeatAnswer)
        cluster = service.call("GET", "/v1/cluster", into=Cluster)
        assert answer.places == cluster.places and cluster.heard == [True, True]
        return answer.places

    with ScriptedService(tmp_path).running() as service:
        member, relay = service.hosts[:2]
        assert (first := places_after(1, 2)) == places_after(2, 2) != (moved := places_after(3, 3))
        assert first and moved
    with service.running():
        cluster = service.call("GET", "/v1/cluster", into=Cluster)
        assert (cluster.places, cluster.heard) == (moved, [False, False])
