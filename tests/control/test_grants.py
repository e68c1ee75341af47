"""A revoked grant stays out whatever the controllers' disks say, and good ones need no operator."""

import asyncio
import contextlib
import errno
import http.client
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.client.ranks import Job, star
from tests.control.granting import Keeper, Keepers, Unplanned, admits, command, copy_of, grant
from tests.waiting import eventually
from timeweave.agent.line import Line
from timeweave.cli import credentials as cli
from timeweave.control.state import grants
from timeweave.errors import CollectiveError, InputError, Unavailable
from timeweave.model.faults import Fault
from timeweave.remote import credentials, grants_file
from timeweave.remote.admin import JobRequest
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.line import Joins, Kind, Replies
from timeweave.remote.rendezvous import PATH, Answer, Join
from timeweave.remote.statedir import GRANTS_FILE, StateDir
from timeweave.testbed import api

FIXTURES = Path(__file__).parents[1] / "fixtures"
RANK = """
import sys, time, timeweave
def compute(group, state):
    print("step", file=sys.stderr)
    time.sleep(0.1)
    group.barrier()
place = {"state_dir": sys.argv[1], "host": "r0s0", "ranks": [0], "size": 1, "launch": "train"}
timeweave.run(timeweave.State(), compute, lambda state, update: None, **place)
"""


@pytest.fixture(autouse=True)
def short_waits(monkeypatch, tmp_path):
    monkeypatch.setattr(grants, "HEARING_S", 0.2)
    monkeypatch.setattr(cli, "SPREAD_S", 0.2)
    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))


def is_kept_waiting(granted):
    """With an error that names the command."""
    try:
        admits(granted, timeout_s=3)
    except Unavailable as error:
        return "timeweave grants apply" in str(error)
    return False


def names_in(file):
    return sorted(map(credentials.named_in, json.loads(file.read_text())["allowed"]))


class Cluster:
    """A lone controller, whose hosts all know that ann and bob are granted. It has a snapshot."""

    def __init__(self, folder, hosts=3):
        self.folder, self.service = folder, Unplanned(folder, leaf_spine(1, hosts, 1))
        self.state, self.file = self.service.state, self.service.state.path / GRANTS_FILE
        self.keepers = Keepers(self.state, [f"r0s{host}" for host in range(hosts + 2)])
        with self.running(*range(hosts)):
            self.ann, self.bob = (grant(self.state, name, folder / name) for name in ("ann", "bob"))
            self.wait_until_known()
        shutil.copytree(folder / "data", folder / "snapshot")
        self._old_file = self.file.read_bytes()

    @contextlib.contextmanager
    def running(self, *awake):
        with self.service.running(), self.keepers.awake(*awake):
            yield

    def wait_until_known(self):
        eventually(lambda: not self.service.call("GET", "/v1/grants")["unaware"])

    def revoke_bob(self, *told):
        with self.service.running():
            with self.keepers.awake(0, 1, 2):
                assert admits(self.bob)
            with self.keepers.awake(*told):
                command(self.state, "revoke", "bob")

    def roll_back(self, to="snapshot"):
        """The store and the cluster's folder, as on one machine's disk."""
        shutil.rmtree(self.folder / "data")
        if to == "snapshot":
            shutil.copytree(self.folder / "snapshot", self.folder / "data")
        self.file.write_bytes(self._old_file)

    def apply_hosts(self, *numbers):
        topology = json.loads(leaf_spine(1, 5, 1).to_json())
        gone = {f"r0s{host}" for host in range(5) if host not in numbers}
        topology["hosts"] = [it for it in topology["hosts"] if it["name"] not in gone]
        topology["links"] = [it for it in topology["links"] if not gone & {it["from"], it["to"]}]
        self.service.call("PUT", "/v1/topology", json.dumps(topology).encode())


@pytest.fixture
def cluster(tmp_path):
    return Cluster(tmp_path)


@pytest.mark.parametrize("disk", ["snapshot", "empty"])
def test_a_revocation_outlasts_the_loss_of_every_record_while_those_who_know_are_silent(
    cluster, disk
):
    cluster.revoke_bob(0, 1)
    cluster.roll_back(disk)
    with cluster.running(2):
        assert is_kept_waiting(cluster.bob)
    cluster.keepers.restart(1)
    with cluster.running(1, 2):  # most hosts, but one has forgotten and the other never heard
        assert is_kept_waiting(cluster.bob)
        with cluster.keepers.awake(0):
            assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)


@pytest.mark.parametrize("knows", ["the store", "another agent"])
def test_an_agent_hears_of_a_revocation_though_the_leader_has_no_list(tmp_path, knows):
    cluster = Cluster(tmp_path, hosts=5)
    cluster.revoke_bob(0, 1, 2)
    cluster.keepers.restart(1, 2, 3)
    if knows == "another agent":
        cluster.roll_back()
    held, (ann, bob) = cluster.keepers[4].grants, (cluster.ann, cluster.bob)
    with cluster.running(4), cluster.keepers.awake(*[0] * (knows == "another agent")):
        eventually(lambda: held.revocation(bob.token("api")), timeout_s=10)
        assert held.allows(ann.token("api")) and is_kept_waiting(ann)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("PUT", "/v1/jobs/mine", JobRequest("all-to-all", size=3 << 10, wait=False)),
        ("POST", PATH, Join("job", "[bob]g", "ticket", "r0s1", 1, (0,), 2)),
    ],
    ids=["submit", "join"],
)
def test_a_request_that_began_before_a_revocation_does_nothing_after_it(
    cluster, method, path, body
):
    data = msgspec.json.encode(body)
    with cluster.running(0, 1, 2):
        assert admits(cluster.bob)
        connection = http.client.HTTPConnection(*cluster.state.address_of(0), timeout=30)
        with contextlib.closing(connection):
            headers = {"Authorization": cluster.bob.authorization, "Content-Length": len(data)}
            connection.request(method, path, data[:-1], headers)
            assert admits(cluster.bob)  # by now the leader has checked the first request too
            command(cluster.state, "revoke", "bob")
            connection.send(data[-1:])
            response = connection.getresponse()
            assert (response.status, b"revoked" in response.read()) == (403, True)
        assert not cluster.service.call("GET", "/v1/jobs")


def test_revoke_is_not_done_until_half_of_the_hosts_know(cluster):
    with cluster.service.running():
        with cluster.keepers.awake(0, 1, 2):
            assert admits(cluster.bob)
        with cluster.keepers.awake(0):
            said = command(cluster.state, "revoke", "bob", "--timeout=3", fails=True)
        assert "a restore could undo that" in said and "r0s[1-2]" in said
        assert not admits(cluster.bob) and names_in(cluster.file) == ["ann"]
    with cluster.running(1, 2):  # a plain restart does not undo it even so
        assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)
        assert json.loads(command(cluster.state, "revoke", "bob", "--json"))["revoked"] == "bob"


def test_a_revocation_holds_though_the_folder_is_full_and_the_store_is_rolled_back(
    cluster, monkeypatch
):
    def full(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, cluster.running(0, 1):
        patch.setattr(grants_file, "write_durably", full)
        assert "No space left" in command(cluster.state, "revoke", "bob", fails=True)
        said = command(cluster.state, "grant", "cy", "-o", cluster.folder / "cy", fails=True)
        assert "No space left" in said and not (cluster.folder / "cy").exists()
    cluster.roll_back()
    with cluster.running(1, 2):
        assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)
        assert "left out, as revoked: bob" in command(cluster.state, "grants", "apply")
        assert not admits(cluster.bob) and names_in(cluster.file) == ["ann"]


def ask_as_a_spare(state):
    group = credentials.group_prefix(state.owner, "g") + "g"
    join = Join("job", group, "ticket", "r0s1", 1, (2,), 2, admit=True, spares=1)
    return Controllers(state).call("POST", PATH, join, into=Answer, timeout_s=30)


@pytest.mark.parametrize("disk", ["snapshot", "empty"])
def test_no_dead_host_or_restarted_agent_keeps_a_good_grant_or_its_spare_out(tmp_path, disk):
    cluster = Cluster(tmp_path, hosts=5)
    cluster.revoke_bob(0, 1, 2)
    cluster.roll_back(disk)
    cluster.keepers.restart(1)
    with cluster.running(1, 2, 3, 4):
        assert ask_as_a_spare(cluster.ann).membership is None
        with pytest.raises(Refused, match="revoked"):
            ask_as_a_spare(cluster.bob)
        eventually(lambda: cluster.keepers[1].grants.allows(cluster.ann.token("api")))
        eventually(lambda: cluster.keepers[4].grants.revocation(cluster.bob.token("api")))


def test_after_everything_has_restarted_grants_wait_for_the_file(cluster):
    cluster.revoke_bob(0, 1, 2)
    cluster.keepers.restart(0, 1, 2)
    with cluster.running(0, 1):
        assert is_kept_waiting(cluster.ann) and not admits(cluster.bob)
        assert "`timeweave grants apply`: ann" in command(cluster.state, "status")
        words = "grant", "cy", "-o", cluster.folder / "cy", "--timeout=3"
        assert "works only after `timeweave grants apply`" in command(
            cluster.state, *words, fails=True
        )
        said = command(cluster.state, "revoke", "ann", "--timeout=3", "--file=none", fails=True)
        assert "not known to be revoked" in said and "grants apply" in said
        assert json.loads(command(cluster.state, "grants", "apply", "--json"))["confirmed"]
        folders = cluster.ann, cluster.bob, StateDir(cluster.folder / "cy")
        assert list(map(admits, folders)) == [True, False, True]


def test_with_no_list_only_running_ranks_that_their_agent_allows_reach_the_rendezvous(cluster):
    def ask(granted, generation, is_allowed):
        async def call():
            line = Line(Controllers(cluster.state))
            with contextlib.closing(line):
                return await line.call(Kind.JOINS, joins, Replies, 30)

        group = f"[{granted.owner}]g"
        join = Join("job", group, "ticket", "r0s0", 1, (0,), 1, generation=generation)
        joins = Joins(granted.token("api"), [msgspec.json.encode(join)], 0.1, is_allowed)
        return asyncio.run(call())

    cluster.revoke_bob(0, 1)
    with cluster.running(2):
        assert ask(cluster.ann, 0, True).places == [0]
        for generation, is_allowed in (0, False), (-1, True):
            with pytest.raises(Unavailable, match="grants apply"):
                ask(cluster.ann, generation, is_allowed)
        with pytest.raises(Refused, match="revoked"):
            ask(cluster.bob, 0, True)


def test_an_agent_that_has_restarted_admits_nobody_until_it_has_a_list(cluster):
    async def admit(granted):
        keeper.line = Line(Controllers(cluster.state))
        with contextlib.closing(keeper.line):
            await keeper.grants.admit(granted.token("ipc"))

    keeper = Keeper("r0s0")
    with cluster.running():
        with pytest.raises(InputError, match=r"has no list of grants.*grants apply"):
            asyncio.run(admit(cluster.ann))
        cluster.file.write_text(cluster.file.read_text().replace("bob:", "other:"))
        command(cluster.state, "grants", "apply", "--prune", "--timeout=3", fails=True)
        asyncio.run(admit(cluster.ann))
        with pytest.raises(InputError, match="has been revoked"):
            asyncio.run(admit(cluster.bob))


def test_an_old_copy_of_the_file_neither_revives_nor_drops_a_grant(cluster):
    old = copy_of(cluster.state, cluster.folder / "old")
    with cluster.running(0, 1, 2):
        command(cluster.state, "revoke", "bob")
        cy = grant(cluster.state, "cy", cluster.folder / "cy")
        di = grant(old, "di", cluster.folder / "di")
        assert "lacks grants to cy" in command(old, "grants", "apply", fails=True)
        assert list(map(admits, (cluster.ann, cluster.bob, cy, di))) == [True, False, True, True]
        saved = cluster.folder / "saved.json"
        saved.write_text(command(old, "grants", "list", "--json"))
        command(old, "grants", "apply", saved)
        assert names_in(saved) == ["ann", "cy", "di"]
        assert "has no grant to cy" in command(old, "revoke", "cy", fails=True)
        command(cluster.state, "grants", "apply", "--prune")
        assert list(map(admits, (cluster.ann, cluster.bob, cy, di))) == [True, False, False, False]


def test_revoke_is_not_done_until_the_file_says_so(cluster):
    elsewhere = copy_of(cluster.state, cluster.folder / "elsewhere")
    (elsewhere.path / GRANTS_FILE).unlink()
    with cluster.running(0, 1, 2):
        said = command(elsewhere, "revoke", "bob", fails=True)
        assert "could undo that" in said and not admits(cluster.bob)
        command(cluster.state, "revoke", "bob")
        (elsewhere.path / GRANTS_FILE).write_text(command(elsewhere, "grants", "list", "--json"))
        command(elsewhere, "revoke", "bob")
    shutil.rmtree(cluster.folder / "data")
    cluster.keepers.restart(0, 1, 2)
    with cluster.running(0, 1, 2):
        command(cluster.state, "grants", "apply")
        assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)


def test_an_agent_that_was_silent_while_an_old_file_was_applied_ends_its_revoked_grants(cluster):
    cluster.revoke_bob(0, 1)
    cluster.roll_back()
    with cluster.running(2):
        command(cluster.state, "grants", "apply")
        with cluster.keepers.awake(0):
            assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)
            eventually(lambda: cluster.keepers[2].grants.revocation(cluster.bob.token("api")))


def test_one_revoke_is_enough_once_dead_hosts_have_left_the_topology(cluster):
    with cluster.service.running():
        with cluster.keepers.awake(0, 1, 2):
            assert admits(cluster.bob)
        cluster.apply_hosts(2, 3, 4)
        with cluster.keepers.awake(2, 3, 4):
            command(cluster.state, "revoke", "bob", "--hosts-down")
            assert not admits(cluster.bob)


def test_a_first_grant_does_not_replace_a_list_that_is_lost(cluster):
    cluster.file.unlink()
    with cluster.running(0):
        said = command(cluster.state, "grant", "cy", "-o", cluster.folder / "cy", fails=True)
        assert "lacks grants to ann, bob" in said
        with cluster.keepers.awake(1):
            assert admits(cluster.ann)


def test_hosts_that_left_the_topology_cannot_bring_an_old_list_back(cluster):
    with cluster.service.running():
        with cluster.keepers.awake(0, 1, 2):
            assert admits(cluster.bob)
        cluster.apply_hosts(3, 4)
        with cluster.keepers.awake(3, 4):
            said = command(cluster.state, "revoke", "bob", "--timeout=3", fails=True)
            assert "r0s[0-2]" in said
            with cluster.keepers.awake(0, 1):
                command(cluster.state, "revoke", "bob")
            cluster.wait_until_known()
    with cluster.running(3, 4):
        assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)
    cluster.roll_back()
    with cluster.running(1, 2):
        assert not admits(cluster.bob)


def test_the_operator_can_state_that_silent_hosts_are_down(cluster):
    cluster.keepers.restart(0, 1, 2)
    (cluster.folder / "snapshot").rename(cluster.folder / "unused")
    cluster.roll_back("empty")
    with cluster.running(0):
        command(cluster.state, "grants", "apply")
        assert "--hosts-down" in command(cluster.state, "revoke", "bob", fails=True)
        command(cluster.state, "revoke", "bob", "--hosts-down")
        assert (admits(cluster.bob), admits(cluster.ann)) == (False, True)


def test_a_cluster_that_seems_new_may_have_silent_hosts_with_an_earlier_grant(cluster):
    cluster.roll_back("empty")
    cluster.file.unlink()
    with cluster.running():
        again = grant(cluster.state, "bob", cluster.folder / "again")
        assert "a restore could undo that" in command(cluster.state, "revoke", "bob", fails=True)
        with cluster.keepers.awake(0, 1):
            command(cluster.state, "revoke", "bob")
    cluster.roll_back()
    with cluster.running(1, 2):
        assert not (admits(cluster.bob) or admits(again))


def test_bad_input_is_refused_with_its_cause_and_changes_nothing(cluster):
    def refusal(*words):
        return command(cluster.state, *words, fails=True)

    good, bad = json.loads(cluster.file.read_text()), cluster.folder / "bad.json"
    with cluster.running(0, 1, 2):
        assert "nothing is granted to 'bobb'" in refusal("revoke", "bobb")
        assert "letters, digits" in refusal("revoke", "b:b")
        assert "there is no" in refusal("grants", "apply", bad)
        for text, cause in (
            ("{", "not a file of grants"),
            (json.dumps({"cluster": good["cluster"]}), "allowed"),
            (json.dumps(good | {"allowed": ["ann"]}), "'ann' is not a grant"),
            (json.dumps(good | {"cluster": "other"}), "another cluster"),
        ):
            bad.write_text(text)
            assert cause in refusal("grants", "apply", bad, "--prune")
            assert cause in refusal("grant", "cy", "-o", cluster.folder / "cy", "--file", bad)
            assert bad.read_text() == text
        many = [f"user:{number:016x}" for number in range(4097)]
        bad.write_text(json.dumps(good | {"allowed": many}))
        assert "at most 4,096" in refusal("grants", "apply", bad, "--prune")
        assert "needs the secret" in command(cluster.ann, "revoke", "bob", fails=True)
        assert json.loads(cluster.file.read_text()) == good
        assert admits(cluster.ann) and admits(cluster.bob)


def test_commands_at_the_same_time_lose_no_grant(cluster):
    def run(name):
        words = "grant", name, "-o", cluster.folder / name, "--dir", cluster.state.path
        subprocess.run([sys.executable, "-m", "timeweave", *words], check=True)
        return StateDir(cluster.folder / name)

    with cluster.running(0, 1, 2), ThreadPoolExecutor() as threads:
        assert all(map(admits, threads.map(run, "cdef")))
    assert names_in(cluster.file) == ["ann", "bob", *"cdef"]


@pytest.mark.parametrize(
    "expected", sorted(FIXTURES.glob("0.[1-6].*/expected.json")), ids=lambda it: it.parent.name
)
def test_no_grant_of_an_earlier_release_works_and_its_holder_is_told_why(tmp_path, expected):
    tokens = json.loads(expected.read_text()).get("backup")
    state = StateDir.create(tmp_path / "state", ["127.0.0.1:7400"])
    folder = state.write_granted(state.new_token("ann", tmp_path / "ann"), tmp_path / "ann").path
    old = json.loads((folder / "credential").read_text())
    del old["format"]
    (folder / "credential").write_text(json.dumps(old))
    with pytest.raises(InputError, match=r"release 0\.6 or earlier.*timeweave grant NAME"):
        StateDir(folder)
    if tokens:
        shutil.copy(expected.parent / "state/secret", state.path)
        holder = StateDir(state.path).holder
        assert holder("api", tokens["granted"]) is holder("ipc", tokens["revoked"]) is None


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
            is_kept = not (path.is_symlink() or path.suffix == ".lock")
            assert not is_kept or synced.get(path.stat().st_ino) == contents(path), path

    synced = {}
    monkeypatch.setattr(os, "fsync", fsync)
    state = StateDir.create(tmp_path / "new/state", ["127.0.0.1:1"])
    check()
    for name in "ann", "bob":
        command(state, "grant", name, "-o", tmp_path / name, "--timeout=0.1", fails=True)
        check()
    command(state, "revoke", "ann", "--timeout=0.1", fails=True)
    check()
    assert names_in(state.path / GRANTS_FILE) == ["bob"]
    state.rekey()
    check()
    assert not (state.path / GRANTS_FILE).exists()


@pytest.mark.cluster
def test_a_new_leader_has_the_list_with_no_agent_and_new_controllers_do_not(tmp_path):
    with LocalService(tmp_path, leaf_spine(1, 1, 1), "--workers=1", count=3) as service:
        ann, bob = (grant(service.state, name, tmp_path / name) for name in ("ann", "bob"))
        command(service.state, "revoke", "bob", "--hosts-down")
        service.kill(service.status().leader)
        assert (admits(ann, 120), admits(bob)) == (True, False)
    with service:
        assert not service.call("GET", "/v1/grants", timeout_s=120)["has_list"]
        assert is_kept_waiting(ann)
        command(service.state, "grants", "apply")
        assert (admits(ann), admits(bob)) == (True, False)


@pytest.mark.cluster
def test_real_agents_keep_the_list_through_a_restore_and_a_revoked_rank_ends(tmp_path):
    def restart_on(disk):
        service.kill(0)
        if disk:
            shutil.rmtree(tmp_path / "data-0")
            shutil.copytree(disk, tmp_path / "data-0")
        else:
            shutil.copytree(tmp_path / "data-0", tmp_path / "snapshot")
        service.start(0)
        service.wait_until_ready()

    with (
        LocalService(tmp_path, leaf_spine(1, 3, 1), "--workers=1") as service,
        service.agents(["r0s0", "r0s1"]),
    ):
        ann, bob = (grant(service.state, name, tmp_path / name) for name in ("ann", "bob"))
        eventually(lambda: not service.call("GET", "/v1/grants")["awaited"])
        restart_on(None)
        words = [sys.executable, "-c", RANK, bob.path]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as rank:
            try:
                assert "step\n" in rank.stderr
                command(service.state, "revoke", "bob")
                assert "has been revoked" in rank.communicate(timeout=30)[1].splitlines()[-1]
            finally:
                rank.kill()
        restart_on(tmp_path / "snapshot")
        assert (admits(bob), admits(ann)) == (False, True)


@pytest.mark.cluster
def test_a_rank_that_waits_for_a_verdict_is_told_of_its_revocation(tmp_path):
    with api.up(star(1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        job, state = Job(bed, [1, 1]), StateDir(bed.folder)
        job.settings["state_dir"] = grant(state, "bob", tmp_path / "bob").path
        with job.groups() as groups:
            for pending in [group.start.barrier() for group in groups]:
                pending.wait()
            bed.fault(Fault("pause-host", host="h0"))  # the root, which would give the verdict
            pending = groups[1].start.barrier()
            command(state, "revoke", "bob")
            with pytest.raises(CollectiveError) as caught:
                pending.wait()
            bed.heal()
    assert "h1 died" not in str(caught.value) and "has been revoked" in str(caught.value)
