"""How a Job begins and ends, what it refuses, and when its check speaks."""

import signal

import pytest

from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch

pytestmark = [*MARKS, pytest.mark.any_torch]

WITH_A_SPARE = (
    "ordinary:plain",
    "uses_gloo:job:lose=6",
    "shards_in_many_ways:plain",
    "shards_in_many_ways:job:lose=6",
    "breaks:plain",
    "breaks:job:lose=10",
    "exits:job",
    "makes_no_steps:job",
    "destroys_its_groups:job",
    "has_a_rank_that_exits:job",
    "has_a_rank_that_raises:job",
    "has_a_rank_that_breaks:job",
    "has_a_rank_that_breaks_and_calls:job",
    "is_terminated:job",
    "is_terminated_just_before_a_failure:job",
    "has_a_spare_with_more_threads:job:lose=7",
    "draws_unseeded_in_its_setup:own:lose=6",
)
WITH_NONE = (
    "enters_its_step:job",
    "makes_mistakes:own",
    "has_replicas_that_part:job",
    "hides_failures:job",
    "always_fails:job",
    "keeps_the_time:job:crash=7",
    "keeps_the_time_unchecked:job:crash=7",
    "keeps_the_time_and_an_unnamed_count:job:trial=4",
    "tests_the_time_and_keeps_an_unnamed_count:job:crash=7",
    "goes_wrong_later:job",
    "holds_a_port:job:trial=4",
    "reads_a_file_that_it_opened_first:own:crash=7",
    "checks_once:own:crash=2:crash=8",
    "checks_once_and_asks_for_the_same_itself:own",
    "never_checks:own:crash=7",
    "gets_signals:own",
    "restores_unequal_checkpoints:job",
)


@pytest.fixture(scope="module")
def ran(bed, tmp_path_factory):
    """By case. The key of a run with no Job ends in `:plain`."""
    found = {}
    for spares, names in enumerate([WITH_NONE, WITH_A_SPARE]):
        folder = tmp_path_factory.mktemp("cases")
        outputs = launch(bed, folder, [f"programs:{it}" for it in names], 2, spares)
        for name, output in zip(names, outputs.values(), strict=True):
            found[name if name.endswith(":plain") else name.partition(":")[0]] = output
    return found


def assert_ends_well(ran, case, codes=(0, 0)):
    assert_same_bits(ran[case], ran.get(f"{case}:plain", ran["ordinary:plain"]))
    assert tuple(ran[case].codes) == codes


def assert_all_raise(output, kind, *words):
    assert len(output.errors) == 2, output
    assert all(it.startswith(kind) and word in it for it in output.errors for word in words), output


def test_a_gloo_group_works_and_outlives_a_host(ran):
    assert_ends_well(ran, "uses_gloo", (-9, 0, 0))


def test_the_old_loop_raises_with_the_upgrade_steps(ran):
    assert_all_raise(ran["enters_its_step"], "InputError", "`with step:`", "To upgrade")


def test_mistakes_are_named_and_harm_nothing(ran):
    assert_ends_well(ran, "makes_mistakes")


def test_the_loop_raises_if_replicas_differ(ran):
    assert ran["has_replicas_that_part"].lines("caught") == ["", ""]


def test_a_state_may_be_sharded_in_any_number_of_ways(ran):
    assert_ends_well(ran, "shards_in_many_ways", (-9, 0, 0))


def test_a_loss_after_a_break_is_outlived(ran):
    assert_ends_well(ran, "breaks", (-9, 0, 0))


@pytest.mark.parametrize("case", ["exits", "destroys_its_groups"])
def test_other_ways_to_end_release_the_spare(ran, case):
    assert_ends_well(ran, case, (0, 0, 0))


def test_a_job_need_make_no_steps(ran):
    assert ran["makes_no_steps"].codes == [0, 0, 0]


def test_a_rank_that_exits_alone_is_replaced(ran):
    assert_ends_well(ran, "has_a_rank_that_exits", (0, 0, 0))


def test_a_rank_that_raises_alone_is_replaced(ran):
    output = ran["has_a_rank_that_raises"]
    assert output.steps == ran["ordinary:plain"].steps and output.codes == [1, 0, 0]
    assert output.errors == ["ZeroDivisionError "]


@pytest.mark.parametrize("case", ["has_a_rank_that_breaks", "has_a_rank_that_breaks_and_calls"])
def test_a_rank_that_breaks_alone_meets_no_call_of_a_step_and_is_replaced(ran, case):
    output = ran[case]
    assert output.steps == ran["ordinary:plain"].steps and output.codes == [1, 0, 0], output
    assert "do not match" in output.errors[0] and set(output.lines("sum")) <= {"2.0 2.0"}


def test_a_failure_that_the_program_hides_is_still_a_failure(ran):
    assert_ends_well(ran, "hides_failures")


def test_a_step_that_always_fails_ends_the_job(ran):
    assert_all_raise(ran["always_fails"], "CollectiveError", "20 times in a row", "a test")


def test_the_time_in_the_state_raises_no_false_alarm(ran):
    output = ran["keeps_the_time"]
    assert output.steps == ran["ordinary:plain"].steps and output.codes == [0, 0]
    assert "cannot be checked for unnamed state: 'clock' came out differently" in output.text
    assert_ends_well(ran, "keeps_the_time_unchecked")


def test_nor_does_it_hide_unnamed_state(ran):
    output = ran["keeps_the_time_and_an_unnamed_count"]
    assert_all_raise(output, "StateError", "at step 4", ": 'named' differed on ranks 0")


def test_a_loop_that_tests_a_clock_hides_no_unnamed_state(ran):
    output = ran["tests_the_time_and_keeps_an_unnamed_count"]
    assert "False" not in output.lines("counted"), "the list is wrong"
    assert output.errors or output.lines("counted"), output


def test_a_program_may_choose_the_steps_of_its_trials(ran):
    assert_all_raise(ran["goes_wrong_later"], "StateError", "at step 8", "'named'")


def test_a_spares_setup_draws_what_the_lost_ranks_drew(ran):
    output = ran["draws_unseeded_in_its_setup"]
    assert len(output.steps) == 20 and output.codes == [-9, 0, 0], output


@pytest.mark.parametrize(
    "case", ["holds_a_port", "reads_a_file_that_it_opened_first", "checks_once", "never_checks"]
)
def test_a_program_beside_its_trial_or_with_fewer_checks(ran, case):
    assert_ends_well(ran, case)


def test_the_programs_own_wish_for_determinism_outlasts_the_trial(ran):
    assert_ends_well(ran, "checks_once_and_asks_for_the_same_itself")


def test_each_signal_reaches_the_worker_once(ran):
    assert ran["gets_signals"].lines("got") == ["before inside inside"] * 2


@pytest.mark.parametrize("case", ["is_terminated", "is_terminated_just_before_a_failure"])
def test_a_process_does_not_outlive_its_sigterm_by_a_resume(ran, case):
    assert_ends_well(ran, case, (-signal.SIGTERM, 0, 0))


def test_a_spare_of_another_kind_raises_no_false_alarm(ran):
    output = ran["has_a_spare_with_more_threads"]
    assert output.steps == ran["ordinary:plain"].steps and output.codes == [-9, 0, 0]
    assert "number of threads has changed for rank 0" in output.text


def test_no_step_is_made_from_checkpoints_of_different_steps(ran):
    output = ran["restores_unequal_checkpoints"]
    assert_all_raise(output, "StateError", "checkpoint of the same step")
    assert not output.steps
