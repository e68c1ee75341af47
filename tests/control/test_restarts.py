"""What controllers keep across restarts, restores, skewed clocks and rotten files."""

import asyncio
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.control.conftest import ScriptedService
from tests.control.test_operator import HOSTS, apply, fabric, settled
from tests.waiting import eventually
from timeweave.cli import main
from timeweave.control.seed import Seed
from timeweave.control.state import catalog
from timeweave.control.state.revocations import remind_leader
from timeweave.errors import Unavailable
from timeweave.model.schedule_file import version_of
from timeweave.remote import credentials
from timeweave.remote.admin import Collect
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.statedir import StateDir

SIZE = 1 << 20
WHILE_PLANNING = {"timeout_s": 60, "despite": (Unavailable, Refused)}
RELEASE_0_3 = Path(__file__).parents[1] / "fixtures/0.3.0"


def command(state, *words):
    result = CliRunner().invoke(main, [*map(str, words), "--dir", state.path])
    assert result.exit_code == 0, result.output
    return result.output


def admits(granted, timeout_s=30):
    try:
        return Controllers(granted).call("GET", "/v1/jobs", timeout_s=timeout_s) is not None
    except Refused as refusal:
        assert "revoked" in str(refusal)
        return False


def copy_of(state, folder):
    """The cluster's folder on another machine."""
    shutil.copytree(state.path, folder, ignore=shutil.ignore_patterns("*.sock"))
    settings = folder / "cluster.json"
    settings.write_text(settings.read_text().replace('"sockets": true', '"sockets": false'))
    return StateDir(folder)


def rot(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def test_a_revocation_parts_earlier_grants_from_later_ones_whatever_the_clocks(
    service, tmp_path, monkeypatch
):
    elsewhere = copy_of(service.state, tmp_path / "state")

    def grant(name, ahead_s):
        with monkeypatch.context() as patch:
            patch.setattr(credentials, "now_us", lambda: int((time.time() + ahead_s) * 1e6))
            command(elsewhere, "grant", "skewed", "-o", tmp_path / name)
        return StateDir(tmp_path / name)

    for number in "12":
        early = grant(f"early{number}", 86_000)
        assert admits(early)
        command(service.state, "revoke", "skewed")
        assert not admits(early) and admits(grant(f"late{number}", -86_000))
    assert not admits(StateDir(tmp_path / "late1"))


def test_a_controller_tells_the_leader_of_the_revocations_in_its_own_folder(service, tmp_path):
    granted = service.state.grant("noted", tmp_path / "granted")
    elsewhere = copy_of(service.state, tmp_path / "state")
    elsewhere.note_revocation("noted", credentials.next_revocation(0))
    assert admits(granted)
    asyncio.run(remind_leader(elsewhere, lambda: True))
    assert not admits(granted)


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
def test_a_backup_of_0_3_restores_with_its_revocations_and_with_later_ones(tmp_path):
    expected = json.loads((RELEASE_0_3 / "expected.json").read_text())["backup"]
    service = LocalService(tmp_path, leaf_spine(4, 4, 2), "--workers=1", count=3)
    shutil.copy(RELEASE_0_3 / "state/secret", service.state.path)
    service.state = state = StateDir(service.state.path)
    service.call = Controllers(state).call
    grants = {name: state.grant("any", tmp_path / name) for name in ("granted", "revoked")}
    for name, granted in grants.items():
        file = granted.path / "credential"
        file.write_text(file.read_text().replace(granted.token("api"), expected[name]))
    ann, bob = (StateDir(granted.path) for granted in grants.values())

    for ann_is_admitted in (True, False):
        for index in range(3):
            shutil.rmtree(tmp_path / f"data-{index}", ignore_errors=True)
        shutil.copytree(RELEASE_0_3 / "backup", tmp_path / "data-2")
        with service:
            assert service.schedule(expected["version"])
            assert (admits(ann), admits(bob)) == (ann_is_admitted, False)
            command(state, "revoke", "ann")


@pytest.mark.cluster
def test_after_a_restore_no_leader_admits_a_grant_that_any_controller_has_noted(tmp_path):
    service = LocalService(tmp_path, leaf_spine(2, 2, 2), "--workers=1", count=3)
    state, names = service.state, ("ann", "bob", "cy")
    grants = [state.grant(name, tmp_path / name) for name in names]
    folders = [copy_of(state, tmp_path / f"state-{name}") for name in names]
    for name, folder in zip(names, folders, strict=True):
        folder.note_revocation(name, credentials.next_revocation(0))
    shutil.copytree(RELEASE_0_3 / "backup", tmp_path / "data-2")
    with ExitStack() as stack, ThreadPoolExecutor() as threads:
        stack.push(service)
        for index, service.state in enumerate(folders):
            service.start(index)
        first_answers = threads.map(lambda it: admits(it, timeout_s=300), grants)
        assert list(first_answers) == [False] * 3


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
