"""A revoked grant stays so, though the controllers' disks go back to before the revocation."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.client.ranks import Job, star
from tests.control.conftest import ScriptedService
from tests.control.test_restarts import admits, command, copy_of
from tests.control.test_snapshots import is_original, send_heartbeats
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave.agent.witness import Witness
from timeweave.cli import main
from timeweave.control.groups import witnesses
from timeweave.errors import CollectiveError, Unavailable
from timeweave.model.faults import Fault
from timeweave.remote import credentials, statedir
from timeweave.remote.admin import Drain
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.messages import Registration
from timeweave.remote.rendezvous import PATH, Answer, Join
from timeweave.remote.statedir import REVOCATIONS, StateDir
from timeweave.remote.telemetry import Counters, Heartbeat
from timeweave.testbed import api, launch

RANK = """
import sys, time, timeweave
def compute(group, state):
    print("step", file=sys.stderr)
    time.sleep(0.1)
    group.barrier()
place = {"state_dir": sys.argv[1], "host": "r0s0", "ranks": [0], "size": 1, "launch": "train"}
timeweave.run(timeweave.State(), compute, lambda state, update: None, **place)
"""


def bar_notes(state):
    """As in a read-only folder, even for root."""
    (state.path / REVOCATIONS).mkdir()


def restore(backup, data):
    shutil.rmtree(data)
    shutil.copytree(backup, data)


@pytest.mark.cluster
def test_the_hosts_remember_a_revocation_through_a_power_cut_and_a_restore(tmp_path, monkeypatch):
    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))
    service = LocalService(tmp_path, leaf_spine(1, 2, 1), "--workers=1")
    ann, bob = (service.state.grant(name, tmp_path / name) for name in ("ann", "bob"))
    bar_notes(service.state)
    with service, service.agents(["r0s0"]):
        pass
    backup = shutil.copytree(tmp_path / "data-0", tmp_path / "backup")
    with service, service.agents(["r0s0"]):
        command(service.state, "revoke", "bob")
    restore(backup, tmp_path / "data-0")
    with service:
        with pytest.raises(Unavailable):
            admits(bob, timeout_s=6)
        with service.agents(["r0s0"]):
            assert (admits(bob), admits(ann)) == (False, True)


@pytest.mark.cluster
def test_a_rank_under_run_ends_once_its_grant_is_revoked(tmp_path, monkeypatch):
    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))
    with (
        LocalService(tmp_path, leaf_spine(1, 2, 1), "--workers=1") as service,
        service.agents(["r0s0"]),
    ):
        words = [sys.executable, "-c", RANK, service.state.grant("bob", tmp_path / "bob").path]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as rank:
            try:
                assert "step\n" in rank.stderr
                command(service.state, "revoke", "bob")
                assert "has been revoked" in rank.communicate(timeout=30)[1].splitlines()[-1]
            finally:
                rank.kill()


@pytest.mark.cluster
@still_open("its agent drops it without the reason", "^its agent is blamed")
def test_a_rank_that_waits_for_a_verdict_is_told_of_its_revocation(tmp_path):
    with api.up(star(1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        job, state = Job(bed, [1, 1]), StateDir(bed.folder)
        job.settings["state_dir"] = state.grant("bob", tmp_path / "bob").path
        with job.groups() as groups:
            for pending in [group.start.barrier() for group in groups]:
                pending.wait()
            bed.fault(Fault("pause-host", host="h0"))  # the root, which would give the verdict
            pending = groups[1].start.barrier()
            command(state, "revoke", "bob")
            with pytest.raises(CollectiveError) as caught:
                pending.wait()
            bed.heal()
    require("h1 died" not in str(caught.value), f"its agent is blamed: {caught.value}")
    assert "has been revoked" in str(caught.value)


def test_revoke_fails_if_only_the_store_has_it_and_any_command_repeats_its_note(tmp_path):
    service = ScriptedService(tmp_path)
    bob, own = (
        service.state.grant("bob", tmp_path / "bob"),
        copy_of(service.state, tmp_path / "own"),
    )
    bar_notes(service.state)
    with service.running():
        pass
    backup = shutil.copytree(tmp_path / "data", tmp_path / "backup")
    with service.running():
        result = CliRunner().invoke(main, ["revoke", "bob", "--dir", service.state.path])
        assert result.exit_code == 1 and "would undo that" in result.output and not admits(bob)
        command(own, "revoke", "bob")
    restore(backup, tmp_path / "data")
    with service.running():
        command(own, "job", "list")
        assert not admits(bob)


class Revoked:
    """Of three hosts, those that are `told` know that bob is revoked. The store is then lost."""

    def __init__(self, folder, told, has_backup=True, first=(0, 1, 2)):
        self.service = service = ScriptedService(folder)
        self.ann, self.bob = (service.state.grant(name, folder / name) for name in ("ann", "bob"))
        self.memories = [Witness() for _ in range(3)]
        bar_notes(service.state)
        with service.running():
            self.beat(*first)
            assert admits(self.bob)
        backup = shutil.copytree(folder / "data", folder / "backup")
        with service.running():
            service.call("PUT", "/v1/revocations", {"bob": 1 << 62})
            self.beat(*told)
        restore(backup, folder / "data")
        if not has_backup:
            shutil.rmtree(folder / "data")

    def beat(self, *hosts):
        send_heartbeats(self.service, self.memories, *hosts)

    def admits_bob(self):
        with contextlib.suppress(Unavailable):
            return admits(self.bob, timeout_s=3)


@pytest.fixture
def short_hearing(monkeypatch):
    monkeypatch.setattr(witnesses, "HEARING_S", 0.5)


@pytest.mark.parametrize("has_backup", [False, True], ids=["empty disk", "backup"])
def test_a_grant_waits_for_hosts_that_are_late(tmp_path, short_hearing, has_backup):
    lost = Revoked(tmp_path, (0, 1), has_backup)
    for _ in range(2):
        with lost.service.running():
            if has_backup:
                lost.beat(2)
            assert not lost.admits_bob()
    with lost.service.running():
        lost.beat(2, 1)
        assert not admits(lost.bob)
        lost.beat(0)
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


@pytest.mark.parametrize("ahead_s", [0, 3600], ids=["right clocks", "granted by a fast clock"])
def test_a_revocation_holds_though_only_a_silent_host_remembers_it(
    tmp_path, short_hearing, monkeypatch, ahead_s
):
    with monkeypatch.context() as patch:
        patch.setattr(credentials, "now_us", lambda: round(1e6 * (time.time() + ahead_s)))
        lost = Revoked(tmp_path, [0])
    with lost.service.running():
        lost.beat(1, 2)
        assert not lost.admits_bob()
        lost.beat(0)
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


def test_a_grant_from_after_the_restore_waits_for_no_host(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1])
    with lost.service.running():
        lost.beat(1)
        words = ["grant", "bob", "-o", tmp_path / "new", "--dir", lost.service.state.path]
        assert CliRunner().invoke(main, words).exit_code == 0
        assert admits(StateDir(tmp_path / "new"), timeout_s=10)


@pytest.mark.parametrize("is_restored", [False, True], ids=["restart", "restore"])
def test_nor_after_a_restart_unless_that_is_another_restore(tmp_path, short_hearing, is_restored):
    lost = Revoked(tmp_path, [1])
    (lost.service.state.path / REVOCATIONS).rmdir()
    with lost.service.running():
        lost.beat(1)
        era = lost.service.call("GET", "/v1/restore")["era"]
        new = lost.service.state.grant("eve", tmp_path / "new", era=era)
    if is_restored:
        restore(shutil.copytree(tmp_path / "data", tmp_path / "later"), tmp_path / "data")
    with lost.service.running():
        lost.beat(1)
        with pytest.raises(Unavailable) if is_restored else contextlib.nullcontext():
            assert admits(new, timeout_s=3 if is_restored else 10)


def test_nor_does_one_that_a_launch_on_a_testbed_makes(tmp_path, short_hearing, monkeypatch):
    monkeypatch.setattr(launch, "ASK_FOR_S", 30)
    lost = Revoked(tmp_path, [1])
    with lost.service.running():
        lost.beat(1)
        assert admits(launch._grant(lost.service.state, "job", tmp_path / "new", "one"), 10)


def ask_as_a_spare(state, rank=2):
    group = credentials.group_prefix(state.owner, "g") + "g"
    join = Join("job", group, "ticket", "r0s1", 1, (rank,), 2, admit=True, spares=1)
    return Controllers(state).call("POST", PATH, join, into=Answer, timeout_s=5)


def test_a_spare_waits_while_only_a_silent_host_knows_of_its_revocation(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [0])
    with lost.service.running():
        lost.beat(1, 2)
        with pytest.raises(Unavailable):
            ask_as_a_spare(lost.bob)


def test_a_spare_that_is_known_as_revoked_is_refused_and_a_new_rank_waits(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1])
    with lost.service.running():
        lost.beat(1, 2)
        with pytest.raises(Refused, match="revoked"):
            ask_as_a_spare(lost.bob)
        with pytest.raises(Unavailable):
            ask_as_a_spare(lost.ann, rank=0)


@pytest.mark.xfail(reason="it looks like a revoked one", strict=True, raises=Unavailable)
def test_a_good_spare_does_not_wait(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1])
    with lost.service.running():
        lost.beat(1, 2)
        assert ask_as_a_spare(lost.ann).membership is None


def test_grants_wait_for_no_host_that_has_been_drained(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1])
    with lost.service.running():
        lost.beat(1, 2)
        with pytest.raises(Unavailable, match=r"not heard r0s0 .* drain"):
            admits(lost.ann, timeout_s=5)
        lost.service.call("POST", "/v1/drains", Drain("r0s0"))
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


def test_a_revocation_outlasts_a_snapshot_that_only_a_silent_host_could_tell_of(
    tmp_path, short_hearing, monkeypatch
):
    monkeypatch.setattr("timeweave.control.storage.origin.Origin.is_original", is_original)
    lost = Revoked(tmp_path, [0])
    with lost.service.running():
        lost.beat(1, 2)
        assert not lost.admits_bob()
        lost.beat(0)
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


@pytest.mark.parametrize(
    "full_in",
    [(0, 1, 2), (1, 2), pytest.param((1,), marks=still_open("that leaves no trace", "^let in"))],
    ids=["always", "from the revoke on", "only at the revoke"],
)
def test_so_it_does_if_the_clusters_folder_is_full(tmp_path, short_hearing, monkeypatch, full_in):
    def open_unless_full(file, *arguments, **keywords):
        if start in full_in and Path(file).parent == service.state.path:
            raise OSError(errno.ENOSPC, "No space left on device")
        return open(file, *arguments, **keywords)

    monkeypatch.setattr("timeweave.control.storage.origin.Origin.is_original", is_original)
    service, memories = ScriptedService(tmp_path), [Witness() for _ in range(3)]
    bob = service.state.grant("bob", tmp_path / "bob")
    operators = copy_of(service.state, tmp_path / "own")
    monkeypatch.setattr(statedir, "open", open_unless_full, raising=False)
    start = 0
    with service.running():
        send_heartbeats(service, memories, 0, 1, 2)
    snapshot = shutil.copytree(tmp_path / "data", tmp_path / "snapshot")
    start = 1
    with service.running():
        command(operators, "revoke", "bob")
        send_heartbeats(service, memories, 0)
    restore(snapshot, tmp_path / "data")
    start = 2
    with service.running():
        send_heartbeats(service, memories, 1, 2)
        with contextlib.suppress(Unavailable):
            require(not admits(bob, timeout_s=20), "let in")
        send_heartbeats(service, memories, 0)
        assert not admits(bob)


AS_A_RESTART = pytest.mark.xfail(reason="it looks like one", strict=True, raises=AssertionError)
AS_NO_AGENT = pytest.mark.xfail(
    reason="it looks like a host that never had an agent", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("has_backup", "first"),
    [
        pytest.param(False, (0, 1, 2), id="host never seen"),
        pytest.param(True, (0, 1, 2), id="note rolled back", marks=AS_A_RESTART),
        pytest.param(False, (1, 2), id="host never counted", marks=AS_NO_AGENT),
    ],
)
def test_a_revocation_outlasts_the_loss_of_every_reason_to_wait_for_its_host(
    tmp_path, short_hearing, monkeypatch, has_backup, first
):
    monkeypatch.setattr("timeweave.control.storage.origin.Origin.is_original", is_original)
    lost = Revoked(tmp_path, [0], has_backup, first)
    if has_backup:
        (lost.service.state.path / REVOCATIONS).rmdir()
    with lost.service.running():
        lost.beat(1, 2)
        with contextlib.suppress(Unavailable):
            assert not admits(lost.bob, timeout_s=20)


def test_an_empty_store_waits_for_as_many_hosts_as_the_lost_one_had_seen(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [0], has_backup=False)
    for is_lost_again in False, True:
        with lost.service.running():
            lost.beat(1, 2)
        if is_lost_again:
            shutil.rmtree(tmp_path / "data")
        with lost.service.running():
            lost.beat(1, 2)
            with pytest.raises(Unavailable, match=r"not heard r.* drain"):
                admits(lost.bob, timeout_s=3)
    with lost.service.running():
        lost.beat(1, 2, 0)  # the other hosts have never had an agent
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


def test_a_host_counts_only_once_it_has_told_what_it_remembers(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [0], has_backup=False)
    with lost.service.running():
        lost.beat(1, 2)
        beat = Heartbeat(Registration(lost.service.hosts[0], 1, "127.0.0.1", 1), Counters())
        lost.memories[0].fill_in(beat)
        assert lost.service.call("POST", "/v1/agents/heartbeat", beat)["asks"]
        assert not lost.admits_bob()
        lost.beat(0)
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


@pytest.mark.parametrize("hosts", [(1, 2, 3), (3, 1, 2)], ids=["last", "first"])
def test_a_new_host_does_not_make_up_for_a_missing_one(tmp_path, short_hearing, hosts):
    lost = Revoked(tmp_path, [0], has_backup=False)
    lost.memories.append(Witness())
    for is_lost_again in False, False, True:
        if is_lost_again:
            shutil.rmtree(tmp_path / "data")
        with lost.service.running():
            lost.beat(*hosts)
            assert not lost.admits_bob()
    with lost.service.running():
        lost.beat(*hosts, 0)
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


@pytest.mark.xfail(reason="it looks like a new host", strict=True, raises=Unavailable)
def test_a_host_that_has_lost_its_cache_too_keeps_no_good_grant_out(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1], has_backup=False)
    lost.memories[0] = Witness()
    with lost.service.running():
        lost.beat(0, 1, 2)
        assert admits(lost.ann, timeout_s=3)


def test_or_until_those_that_it_has_not_seen_are_drained(tmp_path, short_hearing):
    lost = Revoked(tmp_path, [1], has_backup=False)
    with lost.service.running():
        lost.beat(1, 2)
        for host in lost.service.hosts[0], *lost.service.hosts[3:]:
            lost.service.call("POST", "/v1/drains", Drain(host))
        assert (admits(lost.bob), admits(lost.ann)) == (False, True)


def test_a_plain_restart_waits_for_no_dead_host(tmp_path, short_hearing):
    service, memories = ScriptedService(tmp_path), [Witness() for _ in range(3)]
    ann = service.state.grant("ann", tmp_path / "ann")
    for hosts in (0, 1, 2), (1, 2):
        with service.running():
            send_heartbeats(service, memories, *hosts)
            assert admits(ann, timeout_s=20)


def test_what_a_command_writes_to_a_folder_is_synced_with_its_name(tmp_path, monkeypatch):
    def fsync(descriptor):
        path = f"/proc/self/fd/{descriptor}"
        synced[os.fstat(descriptor).st_ino] = contents(path)

    def contents(path):
        if os.path.isdir(path):
            return sorted((each.name, each.inode()) for each in os.scandir(path))
        return os.path.getsize(path)

    def check():
        for path in tmp_path, *tmp_path.rglob("*"):
            assert path.is_symlink() or synced.get(path.stat().st_ino) == contents(path), path

    synced = {}
    monkeypatch.setattr(os, "fsync", fsync)
    state = StateDir.create(tmp_path / "new/state", ["127.0.0.1:7400"])
    check()
    state = state.rekey()
    check()
    state.grant("ann", tmp_path / "ann")
    for number in 1, 2:
        assert state.note_revocation("ann", number)
        check()
