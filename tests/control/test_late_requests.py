"""A change takes effect at most once, and a try that comes late does nothing."""

import http.client
import socket
import threading

import msgspec
import pytest

from tests.control.conftest import ScriptedService
from timeweave.control.api import server
from timeweave.control.state import changes
from timeweave.remote.admin import Collect, Drain, JobRequest, Rollback
from timeweave.remote.changes import STALE, TICKET_PATH, Lane
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Cluster, LinkReport, Registration
from timeweave.remote.telemetry import Counters, Heartbeat

SIZE = 1 << 20


class Held:
    """A request whose tries are marked now, and sent when the test says."""

    def __init__(self, service, method, path, body=None, lane=None, left_s=60.0):
        self._service, self._request, self._left_s = service, (method, path), left_s
        self._body = body if isinstance(body, bytes | None) else msgspec.json.encode(body)
        self.lane = lane or Lane()
        self.lane.number += 1
        self.first = self.mark()

    def mark(self):
        return self.lane.header(self._service.call("GET", TICKET_PATH), self._left_s)

    def send(self, marks=None):
        state = self._service.state
        connection = http.client.HTTPConnection(*state.address_of(0), timeout=60)
        headers = {"Authorization": state.authorization, **(marks or self.first)}
        connection.request(*self._request, self._body, headers)
        with connection.getresponse() as response:
            return response.status, msgspec.json.decode(response.read())


def seen(service):
    service.settle()
    status = service.status()
    jobs = [(job.name, job.version, job.pinned) for job in status.jobs]
    hosts = [host.name for host in status.hosts if host.state == "drained"]
    return jobs, hosts, status.versions, status.revision, status.revoked, status.links


def every_change(service, version):
    slower = service.topology.to_json().replace(b'"gbps":100', b'"gbps":90', 1)
    return [
        ("DELETE", "/v1/jobs/train"),
        ("PUT", "/v1/jobs/train", JobRequest("all-to-all", size=4 * SIZE)),
        ("POST", "/v1/schedules/rollback", Rollback(version)),
        ("POST", "/v1/schedules", service.call("GET", f"/v1/schedules/{version}", into=bytes)),
        ("POST", "/v1/schedules/collect", Collect()),
        ("POST", "/v1/drains", Drain(service.hosts[0])),
        ("POST", "/v1/revocations", {"name": "ann"}),
        ("POST", "/v1/grants", {"grant": "ann:" + 16 * "0"}),
        ("PUT", "/v1/grants", {"allowed": [], "revoked": ["ann:" + 16 * "0"]}),
        ("POST", "/v1/grants/hosts-down"),
        ("PUT", "/v1/topology", slower),
        ("POST", "/v1/links", LinkReport(service.topology.wiring, {0: 0.5})),
        ("POST", "/v1/agents", Registration(service.hosts[0], 1, "127.0.0.1", 1)),
    ]


@pytest.mark.parametrize("since", ["its caller went on", "it was killed", "its time ran out"])
def test_a_late_try_of_any_change_does_nothing(service, since, monkeypatch):
    monkeypatch.setattr(changes, "CONCURRENT_NS", 0)
    version = service.submit("train", size=SIZE).version
    service.submit("train", size=2 * SIZE)
    left_s = 0.0 if since == "its time ran out" else 60.0
    held = [Held(service, *change, left_s=left_s) for change in every_change(service, version)]
    if since == "it was killed":
        service.submit("other", size=SIZE, hosts=service.hosts[:2])
    for late in held if since == "its caller went on" else []:
        assert Held(service, "POST", "/v1/drains", Drain("nothing"), late.lane).send()[0] == 400
    before = seen(service)
    assert [late.send()[0] for late in held] == [STALE] * len(held)
    assert seen(service) == before


def test_a_further_try_gets_the_first_ones_answer_even_from_the_next_leader(tmp_path):
    service = ScriptedService(tmp_path)
    with service.running():
        service.submit("train", size=SIZE)
        removal = Held(service, "DELETE", "/v1/jobs/train")
        submit = Held(service, "PUT", "/v1/jobs/kept", JobRequest("all-to-all", size=SIZE))
        unsent = Held(service, "DELETE", "/v1/jobs/kept")
        assert removal.send() == (200, {"removed": True})
        assert removal.send()[0] == STALE
        first = submit.send(submit.mark())
        assert first[0] == 200
        service.submit("train", size=2 * SIZE)
    with service.running():
        assert unsent.send()[0] == STALE
        assert removal.send(removal.mark()) == (200, {"removed": True})
        assert submit.send(submit.mark())[1]["name"] == "kept"
        service.submit("kept", size=2 * SIZE)
        assert submit.send(submit.mark()) == first
        jobs = service.settle()
        assert [jobs[name].plans[0].size for name in ("train", "kept")] == [2 * SIZE] * 2


def test_callers_that_change_one_thing_side_by_side_all_succeed(service):
    answers = []

    def drain():
        answers.extend(service.call("POST", "/v1/drains", Drain(service.hosts[0])) for _ in "abc")

    threads = [threading.Thread(target=drain) for _ in range(8)]
    for step in (threading.Thread.start, threading.Thread.join):
        for thread in threads:
            step(thread)
    assert [answer["hosts"] for answer in answers] == [service.hosts[:1]] * 24


def test_a_plain_request_whose_caller_has_hung_up_does_nothing(service):
    service.submit("train", size=SIZE)
    token = service.state.authorization
    request = f"DELETE /v1/jobs/train HTTP/1.1\r\nHost: x\r\nAuthorization: {token}"
    with socket.create_connection(service.state.address_of(0)) as connection:
        connection.send(f"{request}\r\n\r\n".encode(), socket.MSG_MORE)  # it leaves with the FIN
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    assert list(service.settle()) == ["train"]


def test_a_late_heartbeat_does_not_bring_back_an_agent_that_was_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr("timeweave.control.state.cluster.HEARTBEAT_EVERY_S", 600)
    with ScriptedService(tmp_path).running() as service:
        old, new = (Registration(service.hosts[0], n, "127.0.0.1", n) for n in (1, 2))
        for agent in (old, new):
            service.call("POST", "/v1/agents", agent)
        service.call("POST", "/v1/agents/heartbeat", Heartbeat(old, Counters()))
        assert service.call("GET", "/v1/cluster", into=Cluster).agents == [new]


def test_a_request_outlasts_any_number_of_heartbeats(service, monkeypatch):
    """Recent Pythons give up after 100 interim responses, so `begin` must meet none."""
    statuses, begin = [], http.client.HTTPResponse.begin

    def counting_begin(response):
        read_status = response._read_status
        response._read_status = lambda: statuses.append(read_status()) or statuses[-1]
        begin(response)

    monkeypatch.setattr(server, "HEARTBEAT_S", 0.001)
    monkeypatch.setattr(http.client.HTTPResponse, "begin", counting_begin)
    timer = threading.Timer(1.0, service.script("plan", SIZE, "hang").unlink)
    timer.start()
    request = JobRequest("all-to-all", size=SIZE)
    assert Controllers(service.state).call("PUT", "/v1/jobs/train", request)["version"]
    timer.join()
    assert [status for _, status, _ in statuses] == [200, 200]


def test_a_rollback_that_is_repeated_goes_no_further(service):
    _, good, bad = (service.submit("train", size=n * SIZE).version for n in (1, 2, 4))
    for _ in range(2):
        assert service.command("schedule", "rollback", "train")["version"] == good
    assert service.command("schedule", "rollback", "train", bad)["version"] == bad
    assert service.command("schedule", "rollback", "train")["version"] == good


@pytest.mark.parametrize("changes", ["apply", "apply apply", "apply submit", "drain submit"])
def test_a_rollback_undoes_the_last_submit_whatever_was_replanned(service, changes):
    submits = [service.submit("train", size=SIZE, hosts=service.hosts[:2])]
    submits.append(service.submit("train", size=SIZE))
    faster, versions = msgspec.json.decode(service.topology.to_json()), []
    for change in changes.split():
        versions.append(service.settle()["train"].version)
        if change == "apply":
            for link in faster["links"]:
                link["gbps"] *= 2
            service.call("PUT", "/v1/topology", faster)
        elif change == "drain":
            service.call("POST", "/v1/drains", Drain(service.topology.switches[-1].name))
        else:
            submits.append(service.submit("train", size=2 * SIZE))
        assert service.settle()["train"].version not in versions
    is_drained = "drain" in changes
    words = ["schedule", "rollback", "train"]
    if "apply" in changes.rpartition("submit")[2]:  # the operator may mean to undo that
        said = service.command(*words, fails=True)
        assert all(f"`--to {it.revision}`" in said for it in submits[-2:])
        words += ["--to", str(submits[-2].revision)]
    for _ in range(2):
        job = service.command(*words)
        assert job["version"] == (versions[-1] if is_drained else submits[-2].version)
        assert (job["returned_to"], bool(job["replanned"])) == (submits[-2].revision, is_drained)
