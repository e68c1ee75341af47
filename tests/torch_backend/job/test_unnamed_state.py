"""State outside every `state_dict` is carried through a resume, or the job is stopped.

These jobs have one rank, and use PyTorch's default settings. A crashed worker is replaced just as
a lost host's is, by a fork that knows only the named state.
"""

import pytest

from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch, marked

pytestmark = MARKS

FAULTS = "job:crash=3:trial=5:crash=8"
CHECKS = "job:trial=4", "job:crash=5"  # each makes step 4 from the named state alone
CARRIED, STOPPED = (
    [f"{module}:{case}" for module in ("habits", "trainers") for case in marked(module, decorator)]
    for decorator in ("carried", "stopped")
)
UNSEEN, SEEN = "habits:counter_that_matters_later", "habits:counter_in_a_list"


@pytest.fixture(scope="module")
def outputs(bed, tmp_path_factory):
    names = [f"{case}:{way}" for case in CARRIED for way in ("plain", FAULTS)]
    names += [f"{case}:{way}" for case in STOPPED for way in CHECKS]
    names += [f"{UNSEEN}:plain", f"{UNSEEN}:job", f"{UNSEEN}:job:trial=4", f"{UNSEEN}:job:crash=11"]
    names += [f"{SEEN}:job", f"{SEEN}:job:trial=4", f"{SEEN}:job:crash=11"]
    return launch(bed, tmp_path_factory.mktemp("cases"), names, ranks=1)


@pytest.mark.parametrize("case", CARRIED)
def test_a_loop_as_written_ends_with_the_same_bits(outputs, case):
    struck = outputs[f"{case}:{FAULTS}"]
    assert_same_bits(struck, outputs[f"{case}:plain"])
    assert len(struck.lines("step")) > len(struck.steps), "no step was made again"


@pytest.mark.parametrize("way", CHECKS)
@pytest.mark.parametrize("case", STOPPED)
def test_unnamed_state_stops_a_job_at_a_trial_or_at_its_first_failure(outputs, case, way):
    output = outputs[f"{case}:{way}"]
    (error,) = output.errors
    advice = "named in steps()", "name it in steps()", "as they are at job.step", "before the loop"
    assert error.startswith(("StateError", "InputError")) and any(it in error for it in advice)
    assert max((int(it.split()[0]) for it in output.steps), default=0) <= int(way[-1])


@pytest.mark.parametrize("way", ["job", "job:trial=4"])
@pytest.mark.parametrize("case", [UNSEEN, SEEN])
def test_state_that_matters_only_later_stops_no_healthy_job(outputs, case, way):
    calm, plain = outputs[f"{case}:{way}"], outputs[f"{UNSEEN}:plain"]
    assert calm.lines("step") == plain.lines("step") != []


@pytest.mark.parametrize("case", [UNSEEN, SEEN])
def test_state_that_matters_only_later_stops_the_job_at_a_later_failure(outputs, case):
    (error,) = outputs[f"{case}:job:crash=11"].errors
    assert error.startswith("StateError a resume at step") and "'habit'" in error


def test_a_spare_gets_all_of_that_state_once_it_is_named(bed, tmp_path):
    names = ["habits:named:plain", "habits:named:job:crash=3:lose=8"]
    plain, struck = launch(bed, tmp_path, names, ranks=2, spares=1).values()
    assert_same_bits(struck, plain)
    assert struck.codes == [-9, 0, 0]
