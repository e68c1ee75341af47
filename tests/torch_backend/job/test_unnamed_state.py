"""State outside every `state_dict` is carried through a resume, or the job is stopped.

These jobs have one rank, and use PyTorch's default settings. A crashed worker is replaced just as
a lost host's is, by a fork that knows only the named state.
"""

import pytest

from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch, marked

pytestmark = MARKS

FAULTS = "job:crash=3:trial=5:crash=8"
CARRIED, STOPPED = (
    [f"{module}:{case}" for module in ("habits", "trainers") for case in marked(module, decorator)]
    for decorator in ("carried", "stopped")
)
UNSEEN = "habits:counter_that_matters_later"


@pytest.fixture(scope="module")
def outputs(bed, tmp_path_factory):
    names = [f"{case}:{way}" for case in CARRIED for way in ("plain", FAULTS)]
    names += [f"{case}:job:trial=4" for case in STOPPED]
    names += [f"{UNSEEN}:plain", f"{UNSEEN}:job", f"{UNSEEN}:job:trial=4", f"{UNSEEN}:job:crash=11"]
    return launch(bed, tmp_path_factory.mktemp("cases"), names, ranks=1)


@pytest.mark.parametrize("case", CARRIED)
def test_a_loop_as_written_ends_with_the_same_bits(outputs, case):
    struck = outputs[f"{case}:{FAULTS}"]
    assert_same_bits(struck, outputs[f"{case}:plain"])
    assert len(struck.lines("step")) > len(struck.steps), "no step was made again"


@pytest.mark.parametrize("case", STOPPED)
def test_unnamed_state_stops_a_job_in_its_first_steps_with_no_fault(outputs, case):
    output = outputs[f"{case}:job:trial=4"]
    (error,) = output.errors
    advice = "named in steps()", "name it in steps()", "as they are at job.step", "before the loop"
    assert error.startswith(("StateError", "InputError")) and any(it in error for it in advice)
    assert max((int(it.split()[0]) for it in output.steps), default=0) <= 4


@pytest.mark.parametrize("way", ["job", "job:trial=4"])
def test_state_that_matters_only_later_stops_no_healthy_job(outputs, way):
    calm, plain = outputs[f"{UNSEEN}:{way}"], outputs[f"{UNSEEN}:plain"]
    assert calm.lines("step") == plain.lines("step") != []


def test_state_that_matters_only_later_stops_the_job_at_a_later_failure(outputs):
    (error,) = outputs[f"{UNSEEN}:job:crash=11"].errors
    assert error.startswith("StateError a resume at step") and "'habit'" in error


def test_a_spare_gets_all_of_that_state_once_it_is_named(bed, tmp_path):
    names = ["habits:named:plain", "habits:named:job:crash=3:lose=8"]
    plain, struck = launch(bed, tmp_path, names, ranks=2, spares=1).values()
    assert_same_bits(struck, plain)
    assert struck.codes == [-9, 0, 0]
