"""A Job under an operator's drains and signals, and the manual's programs."""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.docs.pages import printed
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


@pytest.mark.any_torch
def test_the_manuals_program_runs_as_printed(bed, tmp_path):
    command = [sys.executable, "-c", printed("docs/pytorch-jobs.md", "train.py")]
    assert run(bed, tmp_path, command, hosts=list("abc"), spares=1) == "the weights add up to 8.0\n"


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
