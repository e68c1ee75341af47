"""What controllers keep across restarts, restores, skewed clocks and rotten files."""

import json
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.control.conftest import ScriptedService
from tests.control.granting import admits, command, grant
from tests.control.test_operator import HOSTS, apply, fabric, settled
from tests.waiting import eventually
from timeweave.control.seed import Seed
from timeweave.control.state import catalog
from timeweave.errors import Unavailable
from timeweave.model.schedule_file import version_of
from timeweave.remote.admin import Collect
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.statedir import StateDir

SIZE = 1 << 20
WHILE_PLANNING = {"timeout_s": 60, "despite": (Unavailable, Refused)}
RELEASE_0_3 = Path(__file__).parents[1] / "fixtures/0.3.0"


def rot(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def test_versions_keep_their_order_under_a_leader_whose_clock_is_behind(tmp_path, monkeypatch):
    service = ScriptedService(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(catalog, "time", SimpleNamespace(time=lambda: time.time() + 3600))
        with service.running():
            made = [service.submit("train", size=SIZE).version]
    with service.running():
        made += [service.submit("train", size=n * SIZE).version for n in (2, 4)]
        assert [it["version"] for it in service.call("GET", "/v1/schedules")] == made
        assert service.call("POST", "/v1/schedules/collect", Collect(keep=1)) == {
            "collected": made[:1]
        }


def test_a_file_that_no_disk_has_is_made_again_before_it_is_acknowledged(service):
    first = service.submit("train", size=SIZE).version
    service.settle()
    for name in ("train", "fresh"):
        for file in (service.folder / "data/blobs").iterdir():
            if file.name in {first, *(job.version for job in service.status().jobs)}:
                rot(file)
        first = service.submit(name, size=SIZE).version
        assert version_of((service.folder / "data/blobs" / first).read_bytes()) == first
        service.call("DELETE", f"/v1/jobs/{name}")


def test_lost_files_of_a_job_and_of_the_topology_are_made_again_at_a_start(tmp_path):
    service = ScriptedService(tmp_path)
    with service.running():
        service.submit("train", size=SIZE)
    for file in (tmp_path / "data/blobs").iterdir():
        rot(file)

    def fetch():
        version = service.settle()["train"].version
        return service.call("GET", f"/v1/schedules/{version}", into=bytes, timeout_s=0.5)

    with service.running():
        eventually(fetch, **WHILE_PLANNING)


def test_the_first_starts_flags_hold_until_there_is_a_topology(tmp_path):
    assert Seed(None).remembered(tmp_path).settings == {}
    Seed(None, slowdown=10.0, mtu=1500).remembered(tmp_path)
    assert Seed(None).remembered(tmp_path).settings == {"slowdown": 10.0, "mtu": 1500}
    assert Seed(None, mtu=9000).remembered(tmp_path).settings == {"slowdown": 10.0, "mtu": 9000}


def test_init_says_that_a_new_folder_voids_grants(tmp_path):
    assert "grants so far are void" in command(SimpleNamespace(path=tmp_path), "init")


@pytest.mark.cluster
def test_a_backup_of_0_3_restores_and_grants_are_made_anew(tmp_path):
    expected = json.loads((RELEASE_0_3 / "expected.json").read_text())["backup"]
    service = LocalService(tmp_path, leaf_spine(4, 4, 2), "--workers=1", count=3)
    shutil.copy(RELEASE_0_3 / "state/secret", service.state.path)
    service.state = state = StateDir(service.state.path)
    service.call = Controllers(state).call
    shutil.copytree(RELEASE_0_3 / "backup", tmp_path / "data-2")
    with service:
        assert service.schedule(expected["version"])
        assert admits(grant(state, "bob", tmp_path / "bob"))
        for name in "granted", "revoked":
            with pytest.raises(Refused, match=r"release 0\.7 must be made again"):
                admits(state.write_granted(expected[name], tmp_path / name))


def test_a_job_keeps_its_damaged_version_until_it_has_another(tmp_path):
    service = ScriptedService(tmp_path)
    with service.running():
        service.submit("train", size=SIZE)
        version = service.settle()["train"].version
    rot(tmp_path / "data/blobs" / version)
    scripts = [service.script(name, SIZE, "hang") for name in ("plan", "plan_fallback")]
    with service.running():
        eventually(lambda: service.status().queue.solving, timeout_s=60)
        assert version not in service.call("POST", "/v1/schedules/collect", Collect())["collected"]
    for script in scripts:
        script.unlink()
    with service.running():
        eventually(lambda: service.schedule(service.settle()["train"].version), **WHILE_PLANNING)


def test_a_pins_damaged_file_is_carried_over_again_or_else_named(tmp_path):
    service = ScriptedService(tmp_path, fabric())
    with service.running():
        version = service.submit("train", size=SIZE, hosts=HOSTS).version
        service.command("schedule", "rollback", version)
        apply(service, fabric(racks=3))
        carried = settled(service).version

        def damage(version):
            rot(tmp_path / "data/blobs" / version)
            with pytest.raises(Unavailable):
                service.call("GET", f"/v1/schedules/{version}", timeout_s=0.2)

        damage(carried)
        eventually(lambda: service.schedule(carried), **WHILE_PLANNING)
        eventually(lambda: settled(service).pinned)
        damage(version)
        assert service.command("job", "show", "train")["pinned"]
        damage(carried)
        eventually(lambda: "damaged" in service.status().jobs[0].pin_aside)
