"""PyTorch jobs that go on after a failure."""

import importlib.util
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.torch_backend.test_backend import EXAMPLES, HERE, pytestmark, run
from tests.waiting import eventually
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = [*pytestmark, pytest.mark.any_torch]

TOPOLOGY = Topology(
    tuple(Host(name, ranks=2) for name in "abc"),
    tuple(Link(host, "switch", 100, 1) for host in "abc"),
    (Switch("switch"),),
)


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(TOPOLOGY, tmp_path_factory.mktemp("state"), shaped=False, workers=1) as bed:
        yield bed


def lines(bed, *words, spares=0, script="outliving.py") -> set[str]:
    command = [sys.executable, HERE / script, *words]
    return set(
        run(bed, bed.folder, command, hosts=list("abc"[: 2 + spares]), spares=spares).splitlines()
    )


@pytest.fixture(scope="module")
def calm(bed):
    found = lines(bed, "calm")
    assert len(found) == 3 * 24 * 4
    return found


def test_a_step_that_fails_at_any_call_is_repeated_exactly(bed, calm):
    assert lines(bed, "every_call_fails_once") == calm


@pytest.mark.parametrize("way", ["fsdp", "hsdp", "ddp"])
def test_a_spare_goes_on_exactly(bed, calm, way):
    assert lines(bed, "a_rank_dies", way, spares=1) == {it for it in calm if it.startswith(way)}


def test_a_host_that_was_replaced_takes_other_ranks_later(bed, calm):
    found = lines(bed, "a_drained_host_is_the_next_spare", bed.folder, spares=1)
    assert found == {it for it in calm if it.startswith("fsdp")}


def habits(bed, *words, spares=1) -> set[str]:
    return lines(bed, *words, spares=spares, script="habits.py")


@pytest.fixture(scope="module")
def with_no_job(bed):
    found = habits(bed, "train", "none", spares=0)
    assert len(found) == 17 * 4
    return found


def test_a_trainers_habits_outlive_a_rank(bed, with_no_job):
    assert habits(bed, "train", "death") == with_no_job


def test_they_also_outlive_a_drain(bed, with_no_job, tmp_path):
    command = [sys.executable, "-m", "timeweave", "drain", "a", "--dir", bed.folder]
    with ThreadPoolExecutor() as pool:
        found = pool.submit(habits, bed, "train", "drain", sign := tmp_path / "now")
        eventually(lambda: sign.exists() or found.done(), 400)
        try:
            subprocess.run(command, check=True)
            sign.unlink()
            assert found.result() == with_no_job
        finally:
            subprocess.run([*command, "--undo"], check=True)


def test_a_break_allows_calls_and_releases_the_spares(bed):
    assert habits(bed, "all_break") == {f"{rank} 4.0" for rank in range(4)}


def test_replicas_are_compared_as_they_were_at_the_break(bed):
    assert not habits(bed, "replicas_part", "after", spares=0)
    errors = habits(bed, "replicas_part", "before", spares=0)
    assert len(errors) == 4 and all("'shared'" in it and "rank 3" in it for it in errors)


@pytest.mark.parametrize("how", ["breaks", "raises"])
def test_a_rank_that_leaves_the_loop_alone_is_replaced(bed, how):
    others = {f"{launched_as} [9.0, 9.0]" for launched_as in range(2, 6)}
    assert habits(bed, "one_leaves", how) == {"0 raised", *others}


def ways(bed, *words, spares=1) -> set[str]:
    return lines(bed, *words, spares=spares, script="parallel_ways.py")


def test_pipelines_and_fsdps_options_outlive_failed_steps_and_a_rank(bed):
    expected = ways(bed, "plain", spares=0)
    assert len(expected) == 5 * 4 and ways(bed, "struck") == expected


@pytest.mark.parametrize(
    "how", ["before_the_step", "after_the_step", "and_stays_busy", "and_exits"]
)
def test_a_rank_that_breaks_alone_meets_no_call_of_a_step(bed, how, tmp_path):
    others = {f"{launched_as} 24.0" for launched_as in range(2, 6)}
    assert ways(bed, "one_breaks", how, tmp_path / "done") == {"0 raised", *others}


def test_calls_are_allowed_after_all_ranks_data_has_run_out_in_a_step(bed):
    """They then call `sys.exit(0)`, which releases the spares too."""
    ways(bed, "data_runs_out")


def test_a_call_outside_a_step_is_refused_inside_one_host_too(bed):
    ways(bed, "calls_inside_a_host", spares=0)


def test_ddp_on_ranks_that_were_seeded_differently_is_refused(bed):
    ways(bed, "refused", spares=0)


def test_gradients_that_could_not_be_kept_are_refused(bed):
    habits(bed, "unreduced_gradients", spares=0)


def test_the_example_goes_on_exactly_from_its_checkpoint(bed, tmp_path):
    command = [sys.executable, EXAMPLES / "elastic_moe.py", "--steps", 7, "--width", 16]
    command += ["--checkpoints", tmp_path, "--every", 4]
    whole, rest = (run(bed, tmp_path, command, ranks_per_host=1, spares=1) for _ in range(2))
    assert rest.startswith("step 4 ") and whole.endswith(rest.replace(" (state loaded)", ""))


def test_a_jobs_mistakes_are_named(bed):
    lines(bed, "mistakes")


def test_groups_take_their_priorities_from_any_options(bed):
    lines(bed, "priorities")


def test_a_group_shrinks_by_the_ranks_that_an_error_names(bed):
    lines(bed, "shrink")


def test_a_group_is_reconfigured_if_pytorch_can(bed):
    if hasattr(importlib.import_module("torch.distributed"), "_reconfigure"):
        lines(bed, "reconfigure")


@pytest.mark.skipif(not importlib.util.find_spec("torchft"), reason="torchft is optional")
def test_torchfts_group_is_configured_again_after_a_loss(bed):
    lines(bed, "torchft")
