import asyncio
import http.client
import json
import logging
import stat
import subprocess
import sys
import time
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.clusters import leaf_spine, whole_cluster, write
from timeweave.cli import main
from timeweave.control import leader
from timeweave.control.api.server import Config, serve
from timeweave.control.planning import versions
from timeweave.errors import InputError
from timeweave.logs import JsonFormatter
from timeweave.model.schedule_file import load_versioned, save_schedule
from timeweave.model.topology_file import save_topology
from timeweave.plan import api
from timeweave.remote.connection import Refused
from timeweave.remote.messages import Cluster, PlanKey
from timeweave.remote.statedir import StateDir, split_address

SIZE = 1 << 20


def plan_file(topology, path):
    return save_schedule(api.plan(whole_cluster(topology, "all-to-all", SIZE))[0], path)


def test_a_matrix_goes_from_a_folder_to_a_published_file(service, tmp_path):
    matrix = np.random.default_rng(0).integers(0, 70_000, (128, 128))
    folder = write(whole_cluster(service.topology, "all-to-all", matrix=matrix), tmp_path / "w")
    job = service.command("job", "submit", "experts", folder, "--weight", 2)
    assert job["fallback"] is False and job["weight"] == 2
    assert service.command("job", "submit", "experts", folder) == job | {
        "revision": job["revision"] + 1
    }
    service.command("schedule", "get", job["version"], "-o", tmp_path / "plan")
    schedule, version = load_versioned(tmp_path / "plan")
    assert version == job["version"] and (schedule.workload.matrix == matrix).all()
    root = service.root("experts", service.hosts, PlanKey("all-to-all", 5, varying=True))
    assert root.next_version() == version
    root.leave()

    (listed,) = service.command("schedule", "list")
    assert (listed["version"], listed["in_use"]) == (version, True)
    assert "did you mean 'experts'" in service.command("job", "remove", "expert", fails=True)
    service.command("job", "remove", "experts")
    assert service.command("schedule", "collect") == {"collected": [version]}
    assert "unknown version" in service.command("schedule", "get", version, "-o", "x", fails=True)


def test_an_upload_is_kept_until_its_links_change_and_then_comes_back(service, tmp_path):
    root = service.root("train", service.hosts, PlanKey("all-to-all", SIZE))
    root.next_version()
    uploaded = plan_file(service.topology, tmp_path / "plan")
    job = service.command("schedule", "publish", tmp_path / "plan")
    assert (job["name"], job["version"], job["pinned"]) == ("train", uploaded, True)
    assert root.next_version() == uploaded
    port = service.links_of(service.hosts[0])[:2]
    service.report(port, 0.0)
    assert root.next_version() != uploaded
    assert "dead" in service.command("schedule", "rollback", uploaded, fails=True)
    service.report(port, 1.0)
    assert root.next_version() == uploaded


def test_uploads_are_verified_against_the_clusters_own_topology(service, tmp_path):
    path, topology = tmp_path / "plan", service.topology
    plan_file(topology.with_rates(2 * topology.rate), path)
    assert "not valid on this cluster" in service.command("schedule", "publish", path, fails=True)
    plan_file(leaf_spine(2, 2, 2), path)
    assert "other hosts" in service.command("schedule", "publish", path, fails=True)
    plan_file(topology, path)
    schedule, _ = load_versioned(path)
    sends = {name: value[1:] for name, value in vars(schedule).items() if name.startswith("send_")}
    save_schedule(replace(schedule, **sends), path)
    assert "not valid" in service.command("schedule", "publish", path, fails=True)
    path.write_bytes(path.read_bytes()[:-9])
    service.command("schedule", "publish", path, fails=True)
    assert service.status().versions == 0


def test_a_topology_may_come_from_standard_input(service):
    command = [sys.executable, "-m", "timeweave", "topology", "apply", "-"]
    text = leaf_spine(5, 4, 2).to_json()
    said = subprocess.check_output([*command, "--dir", service.state.path], input=text)
    assert b"20 hosts" in said


def test_a_new_topology_moves_jobs_and_keeps_drains(service, tmp_path):
    path, spare = tmp_path / "topology.json", service.hosts[-1]
    service.command("drain", spare)
    old = service.submit("a", size=120 * 4096).version
    revision = service.status().revision
    save_topology(leaf_spine(2, 4, 2), path)
    assert "has ranks on" in service.command("topology", "apply", path, fails=True)
    save_topology(bigger := leaf_spine(5, 4, 2), path)
    assert service.command("topology", "apply", path)["revision"] == revision + 1
    assert service.command("topology", "apply", path)["revision"] == revision + 1
    assert service.schedule(service.settle()["a"].version).workload.topology.wiring == bigger.wiring
    assert [host.name for host in service.status().hosts if host.state == "drained"] == [spare]
    earlier = service.call("GET", f"/v1/cluster?wiring={service.topology.wiring}", into=Cluster)
    assert len(json.loads(bytes(earlier.topology))["hosts"]) == 16
    (plan := path.with_name("old.plan")).write_bytes(
        service.call("GET", f"/v1/schedules/{old}", into=bytes)
    )
    assert "other hosts" in service.command("schedule", "publish", plan, fails=True)


def test_unused_versions_that_nobody_was_given_do_not_pile_up(service, monkeypatch):
    monkeypatch.setattr(versions, "KEPT_REPLANS", (2, 1 << 30))
    monkeypatch.setattr(leader, "TRIM_EVERY_S", 1.0)
    given = [
        service.submit("b", size=n * SIZE, hosts=service.hosts[4:6]).version for n in range(1, 7)
    ]
    root, made = service.root("a", service.hosts[:2]), list(given)
    for count in range(1, 7):
        root.keys = [PlanKey("all-to-all", count * SIZE)]
        root.sync()
        service.settle()
        listed = [entry["version"] for entry in service.command("schedule", "list")]
        made += [version for version in listed if version not in made]
    while service.status().versions > len(given) + 3:
        root.sync(wait_s=0.2)
    assert [entry["version"] for entry in service.command("schedule", "list")] == given + made[-3:]
    assert service.settle()["b"].history == given
    service.command("schedule", "collect", *given[:3])
    assert service.settle()["b"].history == given[-3:]


def test_an_ended_groups_versions_stay_for_its_survivors(service, monkeypatch):
    monkeypatch.setattr(versions, "KEPT_REPLANS", (0, 1 << 30))
    monkeypatch.setattr(leader, "TRIM_EVERY_S", 1.0)
    root = service.root("a", service.hosts[:3], PlanKey("all-to-all", 3 * SIZE))
    outdated = root.next_version()
    root.keys = [PlanKey("all-to-all", 6 * SIZE)]
    root.sync()
    service.settle()
    root.in_use = [last := root.sync().assignments[0].version]
    root.sync()
    root.leave()
    other = service.root("b", service.hosts[4:6], PlanKey("all-to-all", SIZE))
    unused = {outdated, other.next_version()}
    other.leave()
    while unused & {entry["version"] for entry in service.command("schedule", "list")}:
        time.sleep(0.1)
    assert service.schedule(last).workload.size == 6 * SIZE


@pytest.mark.parametrize(
    ("method", "path", "body", "cause"),
    [
        ("PUT", "/v1/jobs/a", b"{", "bad request body"),
        ("PUT", "/v1/jobs/a", {"collective": "all-to-all", "sise": 1}, "sise"),
        ("PUT", "/v1/jobs/a", {"collective": "all-to-all"}, "exactly one of size and matrix"),
        ("PUT", "/v1/jobs/a", {"collective": "all-to-all", "size": 7}, "not a multiple"),
        ("PUT", "/v1/jobs/a", {"collective": "all-to-all", "size": 1 << 70}, "limit"),
        ("PUT", "/v1/jobs/a", {"collective": "all-to-all", "matrix": "AAAA"}, "128 x 128"),
        ("PUT", "/v1/jobs/a", {"collective": "all-gather", "hosts": ["x"]}, "unknown host"),
        ("PUT", "/v1/jobs/a", {"collective": "all-gather", "size": 0, "weight": 0}, "weight"),
        ("PUT", "/v1/jobs/a%20b", {"collective": "all-gather", "size": 0}, "job name"),
        ("POST", "/v1/agents", {"host": "x", "incarnation": 1, "address": "", "port": 1}, "host"),
        ("POST", "/v1/drains", {"target": "r0s00"}, "did you mean 'r0s0'"),
        ("POST", "/v1/links", b" " * (5 << 20), "limit of 4 MiB"),
        ("POST", "/v1/groups/join", b'{"x":' + b"[" * 100_000, "not a request to join"),
        ("PUT", "/v1/topology", b"{}", "hosts"),
        ("GET", "/v1/schedules/..%2Fstore.sqlite/slices/r0s0", None, "not a version"),
        ("GET", "/v1/nothing", None, "Not Found"),
    ],
    ids=lambda value: str(value)[:24],
)
def test_bad_requests_are_refused_with_their_cause(service, method, path, body, cause):
    with pytest.raises(Refused, match=cause) as refusal:
        service.call(method, path, body)
    assert refusal.value.status < 500 and not service.status().jobs


def test_the_secret_guards_everything_but_health_and_metrics_have_their_own_token(service):
    def get(path, token=None):
        connection = http.client.HTTPConnection(*split_address(service.state.controllers[0]))
        secret = token and (service.state.path / token).read_text()
        connection.request("GET", path, headers={"Authorization": f"Bearer {secret}"})
        response = connection.getresponse()
        return response.status, response.read().decode()

    assert get("/v1/health")[0] == get("/v1/status", "api-token")[0] == 200
    assert get("/v1/status")[0] == get("/v1/status", "metrics-token")[0] == 401
    assert get("/metrics")[0] == get("/v1/schedules/00000000/slices/r0s0")[0] == 401
    service.submit("a", size=SIZE)
    families = text_string_to_metric_families(get("/metrics", "metrics-token")[1])
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert values["timeweave_versions"] == values["timeweave_job_share"] == 1


def test_status_reads_well(service):
    version = service.submit("train", size=SIZE).version
    service.report([0], 0.5)
    text = CliRunner().invoke(main, ["status", "--dir", service.state.path]).output
    assert "leads" in text and f"{service.topology.link_name(0)} at 50%" in text
    assert "train" in text and (version in text or service.settle()["train"].version in text)


def test_init_is_safe_by_default(tmp_path):
    def init(folder, *addresses):
        return CliRunner().invoke(main, ["init", *addresses, "--dir", tmp_path / folder])

    assert init("local").exit_code == init("real", "a.test", "b.test", "c.test:9000").exit_code == 0
    local, real = StateDir(tmp_path / "local"), StateDir(tmp_path / "real")
    assert local.controllers == ["127.0.0.1:7400"] and not local.tls and real.tls
    assert local.key("api") != real.key("api")
    assert {stat.S_IMODE(file.stat().st_mode) for file in real.path.iterdir()} == {0o600}
    assert "already holds" in init("real").output
    assert "1, 3 or 5" in init("even", "a.test", "b.test").output


def test_a_controller_without_tls_stays_on_loopback(tmp_path):
    state = StateDir.create(tmp_path, ["127.0.0.1:7400"])
    with pytest.raises(InputError, match="no TLS"):
        asyncio.run(serve(Config(state, 0, tmp_path / "data", listen="192.0.2.1")))


def test_logs_are_json_with_their_fields():
    record = logging.makeLogRecord({"msg": "planned", "levelname": "INFO", "job": 'a"\n'})
    entry = json.loads(JsonFormatter({"controller": 1}).format(record))
    assert entry.pop("time")
    assert entry == {"level": "info", "event": "planned", "controller": 1, "job": 'a"\n'}
