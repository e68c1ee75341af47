"""The check of paired faults passes a right record, and catches each way of losing the state."""

from itertools import islice

import pytest

from tests.promises.paired import check, faults, job


def shown(what, step, generation):
    digests = next(islice(job.undisturbed(4), step, None))
    common = {"what": what, "step": step, "generation": generation}
    return [common | {"rank": n, "host": f"h{n}", "digest": it} for n, it in enumerate(digests)]


def killed(host):
    return {"what": "fault", "kind": "kill", "host": host}


def violations(*middle, end=None):
    start = {"what": "launch", "size": 4}, *shown("computes", 5, 0), {"what": "episode"}
    end = shown("finished", 9, -1) if end is None else end
    return list(check.violations([*start, killed("h0"), *middle, *end]))


LOADED = {"what": "loaded", "step": 0}
WRONG = {
    "loaded its checkpoint": [LOADED],
    "went back": shown("computes", 3, 1),
    "has stopped": [{"what": "raised"}],
    "ended with no fault": [{"what": "crashed"}],
    "differs": [shown("computes", 6, 1)[0] | {"rank": 1}],
}


def test_a_job_may_go_back_one_step_and_to_its_checkpoint_if_both_holders_die():
    assert not violations(*shown("computes", 4, 1))
    assert not violations(*shown("computes", 5, 1), killed("h2"), LOADED, *shown("computes", 0, 2))


def test_other_pairs_of_deaths_excuse_no_checkpoint():
    a_commit = *shown("computes", 5, 1), *shown("computes", 6, 1)
    later = {"what": "episode"}, killed("h2")
    for events in [killed("h1")], [killed("h4")], [*a_commit, killed("h2")], later:
        assert "loaded its checkpoint" in violations(*events, LOADED)[0]


@pytest.mark.parametrize("words", WRONG)
def test_any_other_loss_is_a_violation(words):
    assert words in violations(*WRONG[words])[0]


def test_a_job_that_had_to_be_launched_again_is_one_violation():
    (found,) = violations({"what": "refused"}, LOADED, *shown("computes", 0, 0))
    assert "launched again" in found


def test_every_rank_must_finish_once_and_at_one_step():
    right, later = shown("finished", 9, -1), shown("finished", 10, -1)
    for end in [], right[1:], right + right[:1], right[:3] + later[3:]:
        assert "not every rank finished" in violations(end=end)[0]


SPOILED = {
    "failed with no fault": {"what": "failure"},
    "was repeated": shown("computes", 5, 1)[0],
    "still has ranks": {"what": "moved", "host": "h1", "hosts": ["h0", "h1"]},
    "not the backup's": {"what": "restored", "saved": "[1]", "got": "[1, 2]"},
}


@pytest.mark.parametrize("words", SPOILED)
def test_a_chore_with_no_fault_must_cost_only_time(words):
    harmless = {"what": "episode", "is_harmless": True}
    assert not violations(harmless, *shown("computes", 6, 1))
    assert words in violations(harmless, SPOILED[words])[0]


@pytest.mark.cluster
def test_a_short_run_keeps_its_state(tmp_path):
    faults.record(tmp_path, faults=6, seed="1", silence_s=2)
    assert not list(check.violations(job.Log(tmp_path).read()))
