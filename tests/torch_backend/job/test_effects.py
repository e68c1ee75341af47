"""With no fault a Job does only what its loop does. After one it is exact, or stops in time."""

import pytest

from tests.open_bugs import still_open
from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch

pytestmark = MARKS

WITH_NONE = (
    "counts_its_steps:job",
    "saves_in_the_background:job:trial=4",
    "keeps_its_best:job",
    "keeps_its_best:job:crash=7",
    "keeps_its_best_unchecked:job:crash=7",
    "adds_noise:job:crash=7",
    "adds_noise_and_only_prints_its_first_step:job:crash=7",
    "adds_noise_to_a_generator:job:crash=7",
    "adds_noise_and_starts_its_data_rightly:job:crash=7",
    "is_wrong_only_once:job:crash=7",
    "records_by_the_clock:job:crash=7",
    "exits_after_a_failed_call:job",
    "destroys_its_group_after_a_failed_call:job",
    "posts_a_receive_ahead:job:trial=4:crash=7",
    "breaks_beside_a_thread:job",
    "saves_beyond_its_end:job",
    "saves_for_longer_than_its_timeout:own",
    "is_signalled_in_a_recovery:own:crash=5",
    "is_signalled_before_it_restores:own",
    "works_on_after_its_handler:job",
    "fails_again_in_its_setup:job:crash=5",
    "writes_a_file_as_a_peer_crashes:job",
    "saves_and_exits_on_sigterm:own",
    "has_handlers_around_its_job:own:lose=5",
)
WITH_A_SPARE = (
    "raises_before_its_call:job",
    "saves_on_a_signal:own",
    "draws_by_its_rank:own",
    "has_a_spare_with_another_processor:own:lose=7",
    "has_handlers_around_its_job:own",
    "freezes_before_a_save:own",
)


@pytest.fixture(scope="module")
def ran(bed, tmp_path_factory):
    found = {}
    for spares, names in enumerate([WITH_NONE, WITH_A_SPARE]):
        cases = [f"effects:{it}" for it in names] + ["programs:ordinary:plain"] * (not spares)
        outputs = launch(bed, tmp_path_factory.mktemp("cases"), cases, 2, spares)
        found |= {name.partition(":")[2]: output for name, output in outputs.items()}
    return found


def ended_well(ran, case, codes=(0, 0)):
    assert_same_bits(ran[case], ran["ordinary:plain"])
    assert tuple(ran[case].codes) == codes, ran[case]
    return ran[case]


def assert_all_stop(output, words):
    assert len(output.errors) == 2, output
    assert all(it.startswith("StateError") and words in it for it in output.errors), output


def test_with_no_fault_each_step_is_made_once(ran):
    made = ended_well(ran, "counts_its_steps:job").lines("made")
    assert [it.split() for it in made] == [list("0123456789")] * 2


def test_the_real_step_writes_after_its_trial(ran):
    output = ended_well(ran, "saves_in_the_background:job:trial=4")
    assert output.lines("file") == ["begun whole"] * 2


def test_a_healthy_job_is_told_once_of_an_unnamed_variable_and_goes_on(ran):
    output = ended_well(ran, "keeps_its_best:job")
    assert output.text.count("the loop has changed the variable `best`") == 1


def test_a_resume_that_would_lose_the_best_score_stops_before_its_step(ran):
    output = ran["keeps_its_best:job:crash=7"]
    assert_all_stop(output, "would lose the variable `best`")
    assert set(output.lines("best")) == {"0", "1", "2"}


def test_an_unchecked_variable_may_start_again(ran):
    assert "`best`" not in ended_well(ran, "keeps_its_best_unchecked:job:crash=7").text


@pytest.mark.parametrize("case", ["adds_noise", "adds_noise_and_only_prints_its_first_step"])
def test_noise_does_not_hide_data_that_has_begun_again(ran, case):
    assert_all_stop(ran[f"{case}:job:crash=7"], "the iterator `batches` is not named")


@still_open("a generator does not tell where it stands", "^its data began again", AssertionError)
def test_noise_does_not_hide_a_generator_that_has_begun_again(ran):
    output = ran["adds_noise_to_a_generator:job:crash=7"]
    assert output.steps, output
    assert output.errors or len(output.steps) == 20, "its data began again"


def assert_only_warns(output):
    assert output.codes == [0, 0] and len(output.steps) == 20, output
    assert "cannot be checked" in output.text


def test_chance_alone_only_brings_a_warning(ran):
    assert_only_warns(ran["adds_noise_and_starts_its_data_rightly:job:crash=7"])


@still_open("two young workers agree with each other", "^it was stopped", AssertionError)
def test_so_does_a_record_that_goes_by_the_clock(ran):
    output = ran["records_by_the_clock:job:crash=7"]
    assert "StateError" not in output.text, "it was stopped for unnamed state"
    assert_only_warns(output)


def test_a_repeat_that_differs_stops_the_job_though_the_next_agrees(ran):
    assert_all_stop(ran["is_wrong_only_once:job:crash=7"], "'weights' differed")


def test_a_rank_that_raises_before_its_call_says_so_at_once_and_is_replaced(ran):
    output = ran["raises_before_its_call:job"]
    assert output.steps == ran["ordinary:plain"].steps and output.codes == [1, 0, 0], output
    assert output.text.index("ZeroDivisionError") < output.text.index("later")


@pytest.mark.parametrize("case", ["exits", "destroys_its_group"])
def test_a_rank_that_ends_because_a_call_failed_is_not_lost(ran, case):
    ended_well(ran, f"{case}_after_a_failed_call:job")


def test_a_receive_may_be_posted_a_step_ahead(ran):
    ended_well(ran, "posts_a_receive_ahead:job:trial=4:crash=7")


def test_a_break_does_not_relabel_another_threads_call(ran):
    assert ended_well(ran, "breaks_beside_a_thread:job").lines("sum") == ["2.0"] * 2


def test_the_end_of_the_with_leaves_a_background_save_its_group(ran):
    assert ended_well(ran, "saves_beyond_its_end:job").lines("sum") == ["2.0"] * 2


def test_the_last_save_may_outlast_the_timeout(ran):
    assert ended_well(ran, "saves_for_longer_than_its_timeout:own").lines("saving") == [""]


def test_a_handler_runs_only_on_the_trained_state(ran):
    saves = [
        it.split() for it in ended_well(ran, "saves_on_a_signal:own", (0, 0, 0)).lines("saved")
    ]
    assert [host for host, *_ in saves] == list("aabb"), "once, and again in the repeated step"
    assert all(int(trained) >= 7 and int(step) >= 6 for _, trained, step in saves), saves


def test_a_handler_waits_for_the_checkpoint_that_a_launch_begins_with(ran):
    assert ran["is_signalled_before_it_restores:own"].lines("saved") == ["3", "3"]


def test_a_handled_signal_does_not_make_a_resume_wait_for_the_whole_step(ran):
    assert not ended_well(ran, "works_on_after_its_handler:job").lines("awaited")


def test_no_except_sees_a_call_fail_before_the_state_is_loaded(ran):
    assert not ended_well(ran, "fails_again_in_its_setup:job:crash=5").lines("saved")


def test_a_resume_lets_a_file_be_finished(ran):
    assert ended_well(ran, "writes_a_file_as_a_peer_crashes:job").lines("parts") == ["20"] * 2


def test_a_signal_in_a_recovery_sets_its_flag_after_the_load(ran):
    output = ran["is_signalled_in_a_recovery:own:crash=5"]
    assert output.lines("served") == ["True"] * 2 and output.codes == [0, 0], output


def test_a_handler_is_let_finish_though_a_peer_has_exited(ran):
    output = ran["saves_and_exits_on_sigterm:own"]
    assert output.lines("saved") == ["0", "1"] and output.codes == [0, 0], output


def test_no_finally_runs_on_a_spare_or_after_the_worker_has_been_killed(ran):
    lost = ran["has_handlers_around_its_job:own:lose=5"]
    assert not lost.lines("saved") and lost.codes == [-9, 1] and "CollectiveError" in lost.text
    calm = ended_well(ran, "has_handlers_around_its_job:own", (0, 0, 0))
    assert calm.lines("saved") == ["10"] * 2


def test_a_spare_sets_up_with_its_ranks_seed_and_threads(ran):
    drawn = ended_well(ran, "draws_by_its_rank:own", (-9, 0, 0)).lines("drawn")
    assert len(drawn) >= 4 and len(set(drawn)) == 2, drawn


def test_a_spare_that_gives_other_bits_stops_the_job(ran):
    output = ran["has_a_spare_with_another_processor:own:lose=7"]
    assert_all_stop(output, "'weights' differed, and the processor")


def test_a_frozen_worker_does_not_wake_once_the_job_has_gone_on(ran):
    output = ran["freezes_before_a_save:own"]
    assert output.steps == ran["ordinary:plain"].steps and not output.lines("woke"), output
