"""A launch needs no secret, and its credential opens nothing but its own groups."""

import sys

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from tests.control.granting import Unplanned, command, grant
from timeweave.agent import ipc
from timeweave.cli import main
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.control.api.endpoints import ENDPOINTS
from timeweave.errors import CollectiveError, InputError
from timeweave.model.membership import Member, Membership
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.credentials import foreign, grant_in, group_prefix, named_in
from timeweave.remote.rendezvous import PATH, Answer, Join
from timeweave.remote.statedir import StateDir
from timeweave.testbed import api

RANK = """
import os, numpy, timeweave
assert "secret" not in os.listdir(os.environ["TIMEWEAVE_DIR"])
with timeweave.connect() as group:
    out = numpy.zeros(group.size, int)
    group.all_gather(out, numpy.array([group.rank]))
    assert list(out) == list(range(group.size))
"""


def status_of(state, method, path, body=None):
    with pytest.raises(Refused) as refusal:
        Controllers(state, outside=True).call(method, path, body)
    return refusal.value.status


def test_a_granted_folder_holds_nothing_of_the_administrators(tmp_path):
    state, folder = StateDir.create(tmp_path / "state", ["a.test:7400"], tls=True), tmp_path / "ann"
    state.write_granted(state.new_token("ann", folder), folder)
    held = b"".join(file.read_bytes() for file in folder.iterdir() if file.is_file())
    for name in ("secret", "api-token", "metrics-token", "key.pem"):
        assert (state.path / name).read_bytes().strip() not in held
    assert "not empty" in command(state, "grant", "ann", "-o", folder, fails=True)
    with pytest.raises(InputError, match="only a credential"):
        StateDir(folder).new_token("bob", tmp_path / "bob")
    with pytest.raises(InputError, match="letters, digits"):
        state.new_token("ann]x", tmp_path / "bob")


def test_a_credential_may_look_but_changes_nothing_but_jobs(service, tmp_path):
    granted = grant(service.state, "ann", tmp_path / "ann")
    assert CliRunner().invoke(main, ["status", "--dir", granted.path]).exit_code == 0
    own = PATH, "/v1/jobs/{name}", "/v1/jobs/{name}/moves"
    changing = [it for it in ENDPOINTS if it.method != "GET" and it.path not in own]
    assert {"/v1/topology", "/v1/drains", "/v1/schedules"} <= {it.path for it in changing}
    for it in changing:
        assert status_of(granted, it.method, it.path.replace("{", "").replace("}", "")) == 403
    for path in ("/metrics", "/v1/schedules", "/v1/schedules/00000000/slices/r0s0"):
        assert status_of(granted, "GET", path) == 403


def test_a_credential_joins_only_its_own_launches_and_cannot_be_renamed(service, tmp_path):
    def join(group):
        return Join("job", group, "ticket", service.hosts[0], 1, (0,), 1)

    granted = grant(service.state, "ann", tmp_path / "ann")
    assert Controllers(granted).call("POST", PATH, join("[ann]job/1/0"), into=Answer).membership
    for group in ("[bob]job/1/0", "[anna]job/1/0", "job/1/0"):
        assert status_of(granted, "POST", PATH, join(group)) == 403
    file = granted.path / "credential"
    file.write_text(file.read_text().replace("ann:", "bob:"))
    assert status_of(StateDir(granted.path), "POST", PATH, join("[bob]job/1/0")) == 401


def test_two_launches_of_one_job_share_only_the_launches_that_their_programs_name(tmp_path):
    state = StateDir.create(tmp_path / "state", ["127.0.0.1:7400"])
    one, two = (named_in(state.new_token("job", tmp_path / it, it)) for it in "12")
    assert not foreign(one, group_prefix(one, "1")) and foreign(two, group_prefix(one, "1"))
    assert group_prefix(two, "1") != group_prefix(one, "1")
    assert group_prefix(one, "named") == group_prefix(two, "named")
    assert not foreign(two, group_prefix(one, "named"))
    assert foreign("other+1", group_prefix(one, "named"))


@pytest.mark.cluster
def test_a_launch_runs_on_a_credential_that_its_agent_keeps_out_of_other_groups(tmp_path):
    with api.up(leaf_spine(1, 2, 1, ranks=1), tmp_path / "state", shaped=False) as bed:
        assert bed.launch([sys.executable, "-c", RANK]).wait() == {0: 0, 1: 0}
        assert not any((bed.folder / "launches").iterdir())
        agent = AgentSocket(grant(StateDir(bed.folder), "ann", tmp_path / "ann"), "r0s0", 10)
        members = (Member("r0s0", agent.incarnation, (0,)),)
        agent.send(ipc.Attach(Membership("job", "[bob]job/1/0", 0, members), (0,)))
        assert "only to its own launches" in agent.receive(10).reason
        agent.close()


@pytest.fixture
def state(tmp_path):
    """A controller of its own, since a revocation waits for the hosts that other tests have had."""
    with (service := Unplanned(tmp_path, leaf_spine(1, 3, 1))).running():
        yield service.state


def test_a_revocation_voids_a_names_grants_so_far_and_no_others(state, tmp_path):
    def works(state):
        return CliRunner().invoke(main, ["status", "--dir", state.path]).exit_code == 0

    cy, other, di = (grant(state, name[:2], tmp_path / name) for name in ("cy", "cy2", "di"))
    command(state, "revoke", "cy", "--hosts-down")
    again = grant(state, "cy", tmp_path / "again")
    unlisted = state.write_granted(state.new_token("di", tmp_path / "new"), tmp_path / "new")
    assert list(map(works, [cy, other, unlisted, di, again])) == [False] * 3 + [True] * 2
    assert "cy" in Controllers(state).call("GET", "/v1/status")["revoked"]
    ids = [grant_in(each.token("api")) for each in (cy, again)]
    (file := cy.path / "credential").write_text(file.read_text().replace(*ids))
    assert status_of(StateDir(cy.path), "GET", "/v1/status") == 401


@pytest.mark.cluster
def test_a_revocation_ends_running_launches_and_agents_admit_no_more(tmp_path):
    with api.up(leaf_spine(1, 2, 1, ranks=1), tmp_path / "state", shaped=False) as bed:
        ann = grant(StateDir(bed.folder), "ann", tmp_path / "ann")
        agent = AgentSocket(ann, "r0s0", 10)
        assert CliRunner().invoke(main, ["revoke", "ann", "--dir", bed.folder]).exit_code == 0
        assert "has been revoked" in agent.receive(30).reason
        agent.close()
        with pytest.raises(CollectiveError, match="has been revoked"):
            AgentSocket(ann, "r0s0", 10)
        assert bed.launch([sys.executable, "-c", RANK]).wait() == {0: 0, 1: 0}


def test_a_new_secret_replaces_every_key_but_not_from_a_granted_folder(tmp_path):
    def contents():
        return {file.name: file.read_bytes() for file in state.path.iterdir()}

    state = StateDir.create(tmp_path / "state", ["a.test:7400"], tls=True)
    granted = state.write_granted(state.new_token("ann", tmp_path / "ann"), tmp_path / "ann")
    before = contents()
    assert CliRunner().invoke(main, ["rekey", "--dir", state.path], input="n\n").exit_code == 1
    refusal = CliRunner().invoke(main, ["rekey", "--yes", "--dir", granted.path])
    assert "only a credential" in refusal.output and contents() == before
    assert CliRunner().invoke(main, ["rekey", "--yes", "--dir", state.path]).exit_code == 0
    assert [name for name, data in contents().items() if data == before[name]] == ["cluster.json"]
    assert StateDir(state.path).holder("api", granted.token("api")) is None
