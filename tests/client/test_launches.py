"""Which processes make one launch, under each launcher."""

import json
import os

import pytest
from click.testing import CliRunner

from tests.client.ranks import Job, everywhere, run_checked, succeed
from tests.waiting import eventually
from timeweave import CollectiveError, InputError
from timeweave.cli import main
from timeweave.client.session.environment import identify
from timeweave.remote.rendezvous import draw_launch_id
from timeweave.remote.statedir import StateDir

TORCHRUN = {
    "RANK": "1",
    "WORLD_SIZE": "4",
    "LOCAL_WORLD_SIZE": "2",
    "TORCHELASTIC_RUN_ID": "none",
    "MASTER_ADDR": "node7",
    "MASTER_PORT": "29500",
    "TORCHELASTIC_ERROR_FILE": "/tmp/a/attempt_0/1/error.json",
    "TORCHELASTIC_RESTART_COUNT": "0",
}
ONE_NODE = TORCHRUN | {"WORLD_SIZE": "2"}
SRUN = {"SLURM_PROCID": "1", "SLURM_NTASKS": "4", "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"}
BY_HAND = {"RANK": "1", "WORLD_SIZE": "2", "MASTER_ADDR": "localhost", "MASTER_PORT": "29500"}
OTHER_NODE = {"TORCHELASTIC_ERROR_FILE": "/tmp/b/attempt_1/0/error.json", "NETWORK": "net:[2]"}


@pytest.fixture
def identity(tmp_path, monkeypatch):
    state = StateDir.create(tmp_path, ["127.0.0.1:1"])

    def under(variables):
        with monkeypatch.context() as patch:
            patch.setattr(os, "environ", variables | {"TIMEWEAVE_DIR": str(state.path)})
            patch.setattr(os, "readlink", lambda _: variables.get("NETWORK", "net:[1]"))
            patch.setattr(os, "getppid", lambda: variables.get("PARENT", 1))
            return identify(*[None] * 6)

    return under


@pytest.mark.parametrize(
    ("variables", "ranks", "size"),
    [
        (TORCHRUN, (1,), 4),
        (SRUN, (1,), 4),
        (TORCHRUN | {"TIMEWEAVE_RANKS": "4,5", "TIMEWEAVE_SIZE": "6"}, (4, 5), 6),
        ({"RANK": "0", "WORLD_SIZE": "1"}, (0,), 1),
    ],
)
def test_launchers_are_recognised(identity, variables, ranks, size):
    assert (identity(variables).ranks, identity(variables).size) == (ranks, size)


def test_a_spare_whose_id_is_empty_starts_no_launch_of_its_own(identity):
    assert identity(SRUN | {"TIMEWEAVE_SPARE_OF": "the id"}).is_added
    with pytest.raises(InputError, match="TIMEWEAVE_SPARE_OF is empty"):
        identity(SRUN | {"TIMEWEAVE_SPARE_OF": ""})


@pytest.mark.parametrize(
    ("first", "difference", "same"),
    [
        (TORCHRUN, OTHER_NODE | {"RANK": "2", "TORCHELASTIC_RESTART_COUNT": "1"}, True),
        (TORCHRUN, {"MASTER_PORT": "29501"}, False),
        (TORCHRUN | {"MASTER_ADDR": "127.0.0.1"}, OTHER_NODE, False),
        (ONE_NODE, {"RANK": "0", "TORCHELASTIC_ERROR_FILE": "/tmp/a/attempt_0/0/error.json"}, True),
        (ONE_NODE, {"NETWORK": "net:[2]"}, False),
        (ONE_NODE, {"TORCHELASTIC_ERROR_FILE": "/tmp/b/attempt_0/1/error.json"}, False),
        (ONE_NODE, {"TORCHELASTIC_RESTART_COUNT": "1"}, False),
        (ONE_NODE | SRUN, {"NETWORK": "net:[2]"}, False),
        (BY_HAND, {"RANK": "0"}, True),
        (BY_HAND, {"PARENT": 2}, False),
        (BY_HAND, {"NETWORK": "net:[2]"}, False),
        (BY_HAND | {"MASTER_ADDR": "node7"}, OTHER_NODE | {"PARENT": 2}, True),
        (SRUN, OTHER_NODE | {"SLURM_PROCID": "2"}, True),
        (SRUN, {"SLURM_STEP_ID": "1"}, False),
        (SRUN, {"SLURM_RESTART_COUNT": "1"}, False),
    ],
)
def test_a_launch_has_a_name_of_its_own(identity, first, difference, same):
    assert (identity(first).launch == identity(first | difference).launch) == same


@pytest.mark.parametrize(
    "variables",
    [{"MASTER_PORT": "29500"}, {"SLURM_JOB_ID": "7"}, SRUN, {}],
    ids=["only a port", "in an allocation", "in a step's shell", "nothing"],
)
def test_a_launch_that_cannot_be_told_from_another_is_refused(identity, variables):
    variables = variables | {"RANK": "0", "WORLD_SIZE": "2"}
    with pytest.raises(InputError, match="TIMEWEAVE_LAUNCH"):
        identity(variables)
    assert identity(variables | {"TIMEWEAVE_LAUNCH": "mine"}).launch == "mine"


@pytest.mark.parametrize(
    ("launch_id", "job", "launch"),
    [
        (draw_launch_id("[ann]my%3Ajob:7-0:run0"), "my:job", "7-0"),
        ("2027-01-08T13:38:00", "given", "2027-01-08T13:38:00"),
    ],
    ids=["drawn", "chosen"],
)
def test_an_id_leads_a_process_of_another_step_to_its_launch(identity, launch_id, job, launch):
    its = identity(SRUN | {"TIMEWEAVE_JOB": "given", "TIMEWEAVE_LAUNCH_ID": launch_id})
    assert (its.job, its.launch, its.launch_id) == (job, launch, launch_id)


@pytest.mark.cluster
def test_an_operator_can_look_up_the_id_that_was_drawn(bed):
    with Job(bed, [1, 1], name="looked up").groups() as groups:
        words = ["launches", "--job", "looked up", "--dir", str(bed.folder)]
        assert groups[0].launch_id in CliRunner().invoke(main, words).output
        (listed,) = json.loads(CliRunner().invoke(main, [*words, "--json"]).output)
        assert (listed["launch_id"], listed["size"]) == (groups[1].launch_id, 2)
        assert not listed["ended"]
    eventually(lambda: CliRunner().invoke(main, words).output.endswith("ended\n"))


@pytest.mark.cluster
@pytest.mark.parametrize("hosts", [("h0", "h1"), ("h2", "h3")], ids=["same hosts", "others"])
def test_one_name_is_one_running_launch_whose_steps_never_go_back(bed, hosts, monkeypatch):
    first, second = Job(bed, [1, 1]), Job(bed, dict.fromkeys(hosts, 1))
    second.settings = first.settings | {"arrival_timeout_s": 1}
    with first.groups() as groups:
        monkeypatch.setattr("timeweave.client.group._open_groups", set())  # as in a new process
        run_checked(groups, "all-gather", 0)
        first_id = groups[0].launch_id
        for error in everywhere(second.connect, second.processes):
            assert isinstance(error, CollectiveError) and "still be running" in str(error)
        last = run_checked(groups, "all-gather", 1)
    second.settings = first.settings
    with second.groups() as groups:
        assert groups[0].generation == 1 and groups[0].launch_id != first_id
        assert succeed(lambda group: group.barrier(), groups)[0].step > last.step
