"""A user moves a running job, adds spares to it by its id alone, and changes its size."""

import json
import logging
import os
import time
from contextlib import contextmanager, suppress

import numpy as np
import pytest
from click.testing import CliRunner

import timeweave
from tests.control.granting import command, grant
from tests.recovery.scene import star
from tests.waiting import eventually
from timeweave.cli import main
from timeweave.remote.statedir import StateDir

pytestmark = pytest.mark.cluster

WORDS = 6 << 12  # that each rank sends
NEW, ADDED = "TIMEWEAVE_LAUNCH_ID", "TIMEWEAVE_SPARE_OF"


def answer(user, *words):
    result = CliRunner().invoke(main, [*map(str, words), "--json", "--dir", user.path])
    assert not result.exit_code, result.output
    return json.loads(result.stdout)


def counts_ranks(rank, name, folder, environment):
    """It knows only what a launcher such as srun would tell it, and `environment`."""
    del os.environ["TIMEWEAVE_LAUNCH"]
    os.environ.update(environment, TIMEWEAVE_DIR=folder)

    def compute(group, state):
        receipt = group.all_to_all(got := np.zeros(WORDS, int), np.ones(WORDS, int))
        ran_on.append([receipt.version, receipt.fallback])
        group.all_reduce(sums := np.zeros(2, int), np.array([got.min(), rank.has(f"stop {name}")]))
        if group.rank == 0:
            rank.put(f"hosts of {name}", group.hosts)
        time.sleep(0.2)
        return sums

    def apply(state, sums):
        state["tally"] += sums

    def restore(state):
        if rank.has("checkpoint"):
            step, state["tally"][0] = rank.get("checkpoint")
            return step
        return None

    state, failures, ran_on = timeweave.State({"tally": np.zeros(2, int)}), [], []
    options = {"until": lambda it: it["tally"][1], "on_failure": failures.append}
    with suppress(timeweave.JobEnded):
        timeweave.run(state, compute, apply, restore=restore, **options)
        outcome = [state.step, int(state["tally"][0]), len(failures), ran_on]
        rank.put(f"end {name}{state.rank}", outcome)


def test_a_user_moves_a_job_to_spares_from_another_allocation_and_then_grows_it(tmp_path):
    with star(tmp_path, 5, shaped=False, controllers=3) as scene:
        admin = StateDir(scene.bed.folder)
        ann, bob = (grant(admin, name, tmp_path / name) for name in ("ann", "bob"))

        def launch(name, user, hosts, job, id_in=NEW, **options):
            arguments = name, str(user.path), {id_in: f"id of {name}"}
            scene.launch(counts_ranks, *arguments, hosts=[hosts], job=job, **options)

        def refusal(user, *words):
            return command(user, "job", "move", *words, fails=True)

        launch("small", ann, "h[0-2]", "train")
        launch("other", bob, "h[0-2]", "eval", spares=1)
        assert scene.get("hosts of small") == ["h0", "h1", "h2"] and scene.get("hosts of other")
        assert "does not belong to 'bob'" in refusal(bob, "train", "h0")
        assert "has no running launch" in refusal(ann, "trian", "h0")
        assert "has no ranks on h4" in refusal(ann, "train", "h0", "h4")
        assert "it has no spare" in refusal(admin, "train", "h0")

        launch("small", ann, "h3", "slurm-2", ADDED)
        launch("small", ann, "h4", "slurm-3", ADDED)
        eventually(lambda: "h[3-4]" in command(ann, "launches"))
        ordered = answer(ann, "job", "move", "train", "h[0-1]", "--no-wait")
        assert [it["host"] for it in ordered] == ["h0", "h1"]
        scene.fault("kill-controller", controller="leader")
        eventually(lambda: sorted(scene.get("hosts of small")) == ["h2", "h3", "h4"], 90)
        assert "from h2 to h" in command(ann, "job", "move", "train", "h2")
        assert scene.get("hosts of other") == ["h0", "h1"]
        scene.put("stop other")

        (workload := tmp_path / "workload").mkdir()
        keys = {"collective": "all-to-all", "size": 8 * WORDS, "hosts": ["h1", "h2", "h3", "h4"]}
        (workload / "workload.json").write_text(json.dumps(keys))
        ready = answer(ann, "job", "submit", "train-4", workload)
        assert not ready.get("silent_hosts"), "a host that a job has left is not lost"
        scene.put("stop small")
        ends = scene.each("end small", range(3))
        step = ends[0][0]
        assert [end[:3] for end in ends] == [[step, 3 * step, 0]] * 3
        scene.put("checkpoint", [step, 3 * step])
        scene.put("stop large")
        launch("large", ann, "h[1-4]", "train-4")
        ends = scene.each("end large", range(4))
        ((version, _),) = ends[0][3]
        assert ends == [[step + 1, 3 * step + 4, 0, [[version, False]]]] * 4
        later = answer(ann, "job", "show", "train-4")  # its share grew as the others ended
        assert version in (ready["version"], later["version"], *later.get("history", ()))
        taken = command(bob, "job", "submit", "train", workload, fails=True)
        assert "does not belong to 'bob'" in taken, "a name is in use between its launches too"


def notes_its_steps(rank, name, folder, id_in=NEW, options=None):
    """It steps until the test says "stop"."""
    del os.environ["TIMEWEAVE_LAUNCH"]
    os.environ.update({id_in: "the id"}, TIMEWEAVE_DIR=folder)

    class Warnings(logging.Handler):
        def emit(self, record):
            rank.put(f"{name} warned", record.getMessage())

    def compute(group, state):
        group.all_reduce(sums := np.zeros(2, int), np.array([1, rank.has("stop")]))
        rank.put(f"{name} stepped", group.hosts)
        time.sleep(0.1)
        return sums

    def apply(state, sums):
        state["sums"] += sums

    logging.getLogger("timeweave").addHandler(Warnings(logging.WARNING))
    state = timeweave.State({"sums": np.zeros(2, int)})
    try:
        timeweave.run(state, compute, apply, until=lambda it: it["sums"][1], **options or {})
        rank.put(f"{name} ended", state["sums"][0] / state.step)
    except timeweave.TimeweaveError as error:
        rank.put(f"{name} ended", f"{type(error).__name__}: {error}")


@contextmanager
def launcher(folder, hosts, **options):
    with star(folder, hosts, shaped=False, **options) as scene:
        ann = str(grant(StateDir(scene.bed.folder), "ann", folder / "ann").path)

        def launch(name, hosts, *arguments):
            scene.launch(notes_its_steps, name, ann, *arguments, hosts=[hosts], job=name)

        yield scene, launch, StateDir(ann)


def test_a_spare_that_starts_after_the_end_does_not_run_the_job_by_itself(tmp_path):
    with launcher(tmp_path, 3) as (scene, launch, _):
        scene.put("stop")
        launch("job", "h[0-1]")
        assert scene.get("job ended") == 2
        launch("spare", "h2", ADDED)
        launch("misnamed", "h2", NEW)
        assert "has ended, so it takes no spare" in scene.get("spare ended")
        assert "A new launch needs a new id" in scene.get("misnamed ended")
        assert not scene.has("spare stepped") and not scene.has("misnamed stepped")


def test_spares_that_start_first_wait_for_their_launch_whatever_their_number(tmp_path):
    with launcher(tmp_path, 5, ranks=2) as (scene, launch, ann):
        launch("spare", "h[2-4]", ADDED, {"spares": 2})
        assert "no launch of this user has the id 'the id'" in scene.get("spare warned")
        launch("job", "h[0-1]", NEW)
        assert scene.get("job stepped") == ["h0", "h0", "h1", "h1"]
        eventually(lambda: "h[2-4]" in command(ann, "launches"), 90)
        assert not scene.has("spare stepped")
        scene.fault("kill-host", host="h0")
        hosts = scene.get("spare stepped")
        assert hosts[0] == hosts[1] in ("h2", "h3", "h4") and hosts[2:] == ["h1", "h1"]
        scene.put("stop")
        assert scene.get("job ended") == 4


def test_a_spare_with_no_launch_raises_in_run_and_in_connect(tmp_path, monkeypatch):
    with launcher(tmp_path, 1) as (scene, launch, ann):
        launch("spare", "h0", ADDED, {"rejoin_timeout_s": 1})
        assert scene.get("spare ended").startswith("CollectiveError: this spare waited 1 s")
        assert not scene.has("spare stepped") and answer(ann, "launches") == []
        monkeypatch.setenv(ADDED, "the id")
        with pytest.raises(timeweave.InputError, match="a spare can join only through"):
            timeweave.connect(state_dir=ann.path, host="h0", ranks=[0], size=1)


@pytest.mark.parametrize("hosts", ["h2", "h[2-4]"])
def test_a_running_launchs_id_starts_no_launch_of_another_size(tmp_path, hosts):
    with launcher(tmp_path, 5) as (scene, launch, _):
        launch("job", "h[0-1]")
        scene.get("job stepped")
        launch("other", hosts)
        assert "give its id in TIMEWEAVE_SPARE_OF" in scene.get("other ended")
        scene.put("stop")
        assert scene.get("job ended") == 2 and not scene.has("other stepped")
