"""What a program has made before `Job()` is renewed for each worker, or refused with its cause."""

import pytest

from tests.torch_backend.job.launches import MARKS, assert_same_bits, launch

pytestmark = MARKS

CASES = (
    "asks_a_manager:own",
    "asks_over_a_socket:own",
    "greets_over_a_socket_in_its_setup:own:crash=7",
    "logs_over_a_connection:own:crash=7",
    "holds_locks:own",
    "writes_files:own:crash=7",
    "shares_memory_through_files:own:crash=7",
    "writes_on_in_a_log_that_it_can_read:own:crash=7",
    "waits_for_an_older_process:own",
    "starts_processes:own:crash=7",
    "starts_a_native_thread:own",
    "has_harmless_threads_and_an_old_openmp:own:crash=7",
)


@pytest.fixture(scope="module")
def ran(bed, tmp_path_factory):
    names = ["programs:ordinary:plain", *(f"forked:{it}" for it in CASES)]
    outputs = launch(bed, tmp_path_factory.mktemp("cases"), names, ranks=1)
    return {name.split(":")[1]: output for name, output in outputs.items()}


@pytest.mark.parametrize(
    "case",
    [
        "asks_a_manager",
        "logs_over_a_connection",
        "shares_memory_through_files",
        "holds_locks",
        "writes_files",
        "has_harmless_threads_and_an_old_openmp",
    ],
)
def test_a_resumed_program_finds_it_as_it_was(ran, case):
    assert_same_bits(ran[case], ran["ordinary"])
    assert len(ran[case].lines("step")) > len(ran[case].steps), "no step was made again"
    assert ran[case].codes == [0] and "Error" not in ran[case].text


def test_a_connection_that_may_hold_an_old_answer_is_refused(ran):
    (error,) = ran["asks_over_a_socket"].errors
    assert error.startswith("InputError") and "connection or a pipe from before Job()" in error


def test_that_refusal_reaches_no_except_before_the_state_is_loaded(ran):
    output = ran["greets_over_a_socket_in_its_setup"]
    assert output.codes == [1] and not output.lines("saved") and "before Job()" in output.text


def test_what_was_buffered_before_the_job_is_written_once(ran):
    assert ran["writes_files"].lines("log") == ["header "]


def test_a_log_that_is_open_for_reading_too_is_not_overwritten(ran):
    assert ran["writes_on_in_a_log_that_it_can_read"].lines("lines") == ["0 1 2 3 4 5 6 7 8 9"]


def test_a_program_may_wait_for_a_process_from_before_its_job(ran):
    output = ran["waits_for_an_older_process"]
    assert output.lines("code") == ["3 False"] and output.codes == [0], output


def test_a_killed_worker_leaves_no_process(ran):
    assert ran["starts_processes"].lines("alive") == ["False False False True"]


def test_a_native_thread_is_refused_by_its_library(ran):
    assert ran["starts_a_native_thread"].lines("refused") == [""], ran["starts_a_native_thread"]
