"""No request ends a controller or its term, or gets a 500."""

import http.client
import json
import logging
import random
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import msgspec
import pytest

from benchmarks.clusters import leaf_spine
from tests.control.conftest import ScriptedService
from timeweave.control.api.endpoints import ENDPOINTS
from timeweave.model.experts import Experts
from timeweave.model.membership import Member, Membership
from timeweave.remote import admin, grants, messages, rendezvous, survey, telemetry
from timeweave.remote.connection import Refused

NUMBERS = [0, -1, 1, 3, 2**31, 2**53 + 1, 2**62 - 1, 2**63, 2**64 - 1, 2**64, -(2**63) - 1, 10**400]
FLOATS = [0.5, -0.5, 1e-320, 1e-9, 1e308, -1e308, float("nan"), float("inf")]
WORDS = ["", " ", "\0", "\ud800", "é\n", "r0s1", "spine0", "r[0-99999999]s0", "../x", "9" * 5000]
WORDS += ["1", "-1", "²", "10.0.0.1", "255.255.255.255", "default", str(2**64)]
OTHERS = [None, True, [], {}, [[]], {"": None}]
EXPERTS = Experts(8, 2, 16, 64, 0.5)


def valid_bodies(service, version):
    hosts = ("r0s0", "r1s0")
    agent = messages.Registration("r0s0", 1, "127.0.0.1", 7421)
    membership = Membership("job", "group", 0, (Member("r0s0", 1, (0, 1)), Member("r1s0", 1, (2,))))
    keys = [messages.PlanKey("all-gather", 96), messages.PlanKey("all-to-all", 1026, True, EXPERTS)]
    report = messages.GroupReport(membership, keys, [version], "", 0.0, 1)
    late = telemetry.GroupLateness("job", 0.1, 5, [telemetry.LateHost("r0s0", 1, 0.3)])
    step = telemetry.HostStep(1, "call", version, -9, -5, -1, 0, ["a"], [(-4, -2, 9, 0)], 0)
    trace = telemetry.HostTrace(1, membership, 0.1, [step])
    times = 4.0, 2.0, 0.1, "r0s0", 1, 0.3, 0.0, "r1s0", 0.1, {"a->b": 0.5}
    slow, stall = telemetry.SlowStep("job", "g", 3, "call", version, *times), telemetry.Stall(3, 1)
    counters = telemetry.Counters(late={"g": late}, slow_steps=[slow], stalls=[stall])
    avoid, grant = (("leaf0a", "spine0", 0),), "ann:" + 16 * "0"
    return {
        "/v1/agents": [agent],
        "/v1/agents/heartbeat": [telemetry.Heartbeat(agent, counters, 5.0)],
        "/v1/groups/members": [[membership]],
        "/v1/traces/{id}": [telemetry.TraceUpload("r0s0", [trace])],
        rendezvous.PATH: [rendezvous.Join("job", "group", "ticket", "r0s0", 1, (0,), 1)],
        "/v1/groups/sync": [report],
        "/v1/groups/reports": [[report]],
        "/v1/groups/orders": [messages.Poll("r0s0", 1, 0, {report.name: (1, "tag")}, 0.0)],
        "/v1/links": [messages.LinkReport(service.topology.wiring, {0: 0.5, 9: 2.0})],
        "/v1/topology": [json.loads(service.topology.to_json())],
        "/v1/drains": [admin.Drain("r0s1", undo=True), admin.Drain("leaf0a:spine0")],
        "/v1/jobs/{name}": [
            admin.JobRequest("all-gather", hosts, (1, 2), 96, None, False, avoid, ("r0s1",), 1e-4),
            admin.JobRequest("all-to-all", hosts, (1, 1), matrix=bytes([0, 5, 7, 0]), weight=2),
            admin.JobRequest("all-to-all", hosts, (1, 1), 1024, experts=EXPERTS),
        ],
        "/v1/schedules/rollback": [admin.Rollback(version, "job"), admin.Rollback("", "job", 1)],
        "/v1/schedules/collect": [admin.Collect(["0" * 16], 1)],
        grants.PATH: [grants.Allow(grant, True), grants.Apply([grant], ["bob:" + 16 * "1"], True)],
        grants.REVOCATIONS_PATH: [grants.Revoke("ann", [grant])],
        "/v1/surveys": [survey.Round("s", 1, 0.0, {"r0s0": survey.Look()}, last=True)],
        "/v1/surveys/poll": [survey.Poll("r0s0", ("s", 1), survey.Trouble("cause"))],
    }


def mutated(value, draw):
    """One part replaced, dropped or repeated; mostly by something of its own type."""
    if isinstance(value, dict | list) and value and draw.random() < 0.93:
        value = value.copy()
        key = draw.choice(list(value) if isinstance(value, dict) else range(len(value)))
        if (roll := draw.random()) < 0.88:
            value[key] = mutated(value[key], draw)
        elif roll < 0.92:
            del value[key]
        elif isinstance(value, dict):
            value[draw.choice(WORDS)] = value.pop(key)
        else:
            value += [value[key]] * draw.choice([1, 300])
        return value
    alike = {int: NUMBERS, float: FLOATS + NUMBERS, str: WORDS}.get(type(value))
    return draw.choice(alike if alike and draw.random() < 0.9 else NUMBERS + WORDS + OTHERS)


def damaged(data, draw):
    at = draw.randrange(len(data))
    return draw.choice([data[:at], data[:at] + draw.randbytes(2) + data[at + 2 :], b"[" * 5000])


def requests(service, draw, count):
    version = service.submit("seed", size=1 << 20).version
    bodies = valid_bodies(service, version)
    schedule = service.call("GET", f"/v1/schedules/{version}", into=bytes)

    def word():
        return quote(draw.choice(WORDS), safe="", errors="surrogatepass")

    targets = [(it.method, it.path) for it in ENDPOINTS]
    targets += [("GET", "/metrics"), ("GET", "/v1/schedules/{version}/slices/{host}")]
    odds = [5 if method in ("POST", "PUT") else 1 for method, _ in targets]
    for method, path in draw.choices(targets, odds, k=count):
        value = json.loads(msgspec.json.encode(draw.choice(bodies.get(path, [{}]))))
        for _ in range(draw.choice([1, 1, 1, 2, 3])):
            value = mutated(value, draw)
        body = json.dumps(value).encode()
        if path == "/v1/schedules" or draw.random() < 0.05:
            body = damaged(schedule if path == "/v1/schedules" else body, draw)
        names = {"name": f"job{draw.randrange(9)}", "version": version, "host": "r0s0", "id": "0"}
        path = path.format_map({k: v if draw.random() < 0.8 else word() for k, v in names.items()})
        if draw.random() < 0.3:
            path += f"?{draw.choice(['job', 'wiring', 'address_base', 'check', 'step'])}={word()}"
        yield method, path, body


def send(service, method, path, body):
    connection = http.client.HTTPConnection(*service.state.address_of(0), timeout=0.5)
    try:
        connection.request(method, path, body, {"Authorization": service.state.authorization})
        response = connection.getresponse()
        return response.status, response.read()
    except TimeoutError:
        return 200, b"it is a long poll, or waits for the planner"
    finally:
        connection.close()


def fuzz(folder, seed, count, caplog):
    service = ScriptedService(folder, leaf_spine(2, 2, 2, ranks=2))
    with service.running(), ThreadPoolExecutor(16) as threads:
        sent = list(requests(service, random.Random(seed), count))
        answers = threads.map(lambda request: send(service, *request), sent)
        bad = [(it, answer) for it, answer in zip(sent, answers, strict=True) if answer[0] >= 500]
        errors = [it for it in caplog.records if it.levelno >= logging.ERROR]
        caplog.clear()  # pytest cannot report some of their strings
        assert not errors, "\n".join(map(logging.Formatter().format, errors[:8])).encode(
            errors="replace"
        )
        assert not bad
    with service.running():  # whatever was stored must load, and must not stop the planner
        service.call("GET", "/metrics", into=bytes)
        assert service.status().hosts
        assert not [it for it in caplog.records if it.levelno >= logging.ERROR]


def test_no_request_ends_a_controller_or_gets_a_500(tmp_path, caplog):
    fuzz(tmp_path, 4, 3000, caplog)


def test_an_error_that_quotes_a_lone_surrogate_is_still_an_answer(service):
    text = service.topology.to_json().replace(b'"to":"leaf0a"', rb'"to":"\ud800"', 1)
    assert send(service, "PUT", "/v1/topology", text)[0] == 400


def test_an_integer_past_64_bits_is_named(service):
    root = service.root("job", service.hosts[:2], messages.PlanKey("all-to-all", 1024))
    root.serial = 2**64
    with pytest.raises(Refused, match="64 bits"):
        root.sync()
    root.serial = 0
