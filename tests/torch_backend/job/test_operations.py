"""A Job under an operator's drains and signals, and the manual's programs."""

import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.docs.pages import printed
from tests.open_bugs import still_open
from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch
from tests.torch_backend.test_backend import EXAMPLES, run
from tests.waiting import eventually

pytestmark = MARKS


@contextmanager
def drained(bed, host):
    command = [sys.executable, "-m", "timeweave", "drain", host, "--dir", bed.folder]
    subprocess.run(command, check=True)
    try:
        yield
    finally:
        subprocess.run([*command, "--undo"], check=True)


def launch_and_drain(bed, folder, case, ranks):
    """Host a is drained in step 5."""
    names = ["programs:ordinary:plain", f"programs:{case}"]
    with ThreadPoolExecutor() as pool:
        outputs = pool.submit(launch, bed, folder, names, ranks, spares=1)
        eventually(lambda: (folder / "drain now").exists() or outputs.done(), 400)
        with drained(bed, "a"):
            (folder / "drained").touch()
            plain, struck = outputs.result().values()
    assert_same_bits(struck, plain)
    assert set(struck.codes) == {0}
    return struck.lines("host")


def test_a_drain_moves_a_hosts_ranks_to_the_spare(bed, tmp_path):
    assert sorted(launch_and_drain(bed, tmp_path, "leaves_host_a:job", 2)) == ["0 c", "1 b"]


def test_a_drained_job_of_one_host_stays_and_loses_nothing(bed, tmp_path):
    assert launch_and_drain(bed, tmp_path, "awaits_a_drain:job:crash=7", 1) == ["0 a"]


def test_a_launchers_signal_ends_the_ranks_and_an_idle_spare(bed, tmp_path):
    script = printed("docs/pytorch-jobs.md", "train.py").replace("500", "None")
    script = script.replace("x = torch", "step == 9 and print('going', flush=True); x = torch")
    with (tmp_path / "out").open("w") as out:
        command = [sys.executable, "-c", script]
        with bed.launch(command, hosts=list("abc"), spares=1, stdout=out) as launched:
            eventually(lambda: (tmp_path / "out").read_text().count("going") == 2, 400)
            launched.signal(signal.SIGTERM)
            assert set(launched.wait(100).values()) == {-signal.SIGTERM}


def test_a_spare_that_is_added_by_a_drawn_id_takes_a_rank(bed, tmp_path):
    script = printed("docs/pytorch-jobs.md", "train.py").replace("500", "None")
    said = "print(os.environ['TIMEWEAVE_HOST'], 'of', dist.get_world_size(), flush=True)"
    script = "import os\n" + script.replace("x = torch", f"{said}; x = torch")

    def launch_on(hosts, job, *variables):
        unset = "env", "-u", "TIMEWEAVE_LAUNCH_ID", f"TIMEWEAVE_DIR={bed.folder}"
        command = [*unset, *variables, sys.executable, "-c", script]
        return bed.launch(command, hosts=list(hosts), job=job, stdout=out)

    def listed():
        command = [sys.executable, "-m", "timeweave", "launches", "--job", "drawn", "--json"]
        return json.loads(subprocess.check_output([*command, "--dir", bed.folder]))

    with (path := tmp_path / "out").open("w") as out, launch_on("ab", "drawn"):
        eventually(lambda: "a of 2" in path.read_text(), 200)
        with launch_on("c", "other", f"TIMEWEAVE_SPARE_OF={listed()[0]['launch_id']}"):
            eventually(lambda: listed()[0]["spares"] == ["c"], 200)
            with drained(bed, "a"):
                eventually(lambda: "c of 2" in path.read_text(), 200)
    assert "of 1" not in path.read_text()


@pytest.mark.any_torch
def test_the_manuals_program_runs_as_printed(bed, tmp_path):
    command = [sys.executable, "-c", printed("docs/pytorch-jobs.md", "train.py")]
    output = run(bed, tmp_path, command, hosts=list("abc"), spares=1, job="manual")
    assert output == "the weights add up to 8.0\n"
    command = [sys.executable, "-m", "timeweave", "launches", "--job", "manual", "--json"]
    listed = json.loads(subprocess.check_output([*command, "--dir", bed.folder]))
    assert [it["ended"] for it in listed] == [True], "its workers are no launches of their own"


@pytest.mark.any_torch
def test_the_example_goes_on_exactly_from_its_checkpoint(bed, tmp_path):
    command = [sys.executable, EXAMPLES / "elastic_moe.py", "--steps", 7, "--width", 16]
    command += ["--checkpoints", tmp_path, "--every", 4]
    whole, rest = (run(bed, tmp_path, command, hosts=list("abc"), spares=1) for _ in range(2))
    assert rest.startswith("step 4 ") and whole.endswith(rest.replace(" (state loaded)", ""))


def test_a_job_that_lost_both_copies_goes_on_from_its_checkpoint_and_outlives_more(bed, tmp_path):
    names = [f"programs:loses_both_copies:{way}" for way in ("plain", "job")]
    plain, struck = launch(bed, tmp_path, names, ranks=4, spares=2).values()
    assert_same_bits(struck, plain)
    assert struck.codes == [-9, 0, -9, 0, 0, 0] and struck.lines("again") == ["True"] * 4


def test_a_job_that_cannot_reform_raises_long_before_its_process_groups_timeout(bed, tmp_path):
    """Two of its three ranks end, and the one that is left is too few."""
    script = (
        "import os, torch.distributed as dist\n"
        "from timeweave.client.torch.elastic import Job\n"
        "with Job(rejoin_timeout_s=1) as job:\n"
        "    for step in job.steps():\n"
        "        dist.barrier()\n"
        "        if step == 2 and dist.get_rank(): os._exit(0)\n"
    )
    with (tmp_path / "errors").open("w") as errors:
        command = [sys.executable, "-c", script]
        with bed.launch(command, hosts=list("abc"), stderr=errors) as launched:
            assert launched.wait(300)[0] == 1
    assert "CollectiveError" in (tmp_path / "errors").read_text()


@pytest.fixture(scope="module")
def moved(bed, tmp_path_factory):
    folder, names = (
        tmp_path_factory.mktemp("moved"),
        ["effects:keeps_variables_through_a_drain:job"],
    )
    with ThreadPoolExecutor() as pool:
        outputs = pool.submit(launch, bed, folder, names, 2, spares=1)
        eventually(lambda: (folder / "drain now").exists() or outputs.done(), 400)
        with drained(bed, "a"):
            (folder / "drained").touch()
            return outputs.result()[names[0]]


def test_a_move_keeps_unnamed_variables_and_lets_a_background_save_end(moved):
    assert moved.lines("kept") == ["True True True"] * 2 and moved.lines("uploaded"), moved


@still_open(
    "a move is a resume, which repeats a step to check it", "^steps were repeated", AssertionError
)
def test_a_move_repeats_no_step(moved):
    made = moved.lines("step")
    assert made and len(made) == len(set(made)), "steps were repeated" if made else moved


def test_one_rank_alone_may_name_a_shard(bed, tmp_path):
    names = [f"programs:names_a_shard_on_one_rank:{way}" for way in ("plain", "job:crash=5")]
    plain, struck = launch(bed, tmp_path, names, ranks=3).values()
    assert_same_bits(struck, plain)


def test_a_job_of_replicas_outlives_two_hosts_that_keep_each_others_shards(bed, tmp_path):
    names = [f"programs:names_only_replicas:{way}" for way in ("plain", "job")]
    plain, struck = launch(bed, tmp_path, names, ranks=4, spares=2).values()
    assert_same_bits(struck, plain)
    assert struck.codes == [-9, 0, -9, 0, 0, 0]
