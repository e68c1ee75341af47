"""Times, bounds and the judging of faults, on made-up reports."""

import numpy as np
import pytest

from tests.client.ranks import star
from timeweave.bench.bounds import Bounds
from timeweave.bench.conductor import Attempt
from timeweave.bench.judge import judge
from timeweave.bench.messages import Checked, Failed, Timed
from timeweave.bench.mixes import JointBounds, whole_job
from timeweave.bench.payload import Traffic
from timeweave.bench.results import Summary, step_result, summarise
from timeweave.bench.timeline import Injection
from timeweave.model.faults import Fault
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.model.workload import Workload


def attempt(*reports, step=0, wrong=0, start_s=0.0):
    timed = {f"h{index}": report for index, report in enumerate(reports)}
    counts = not any(report.error for report in reports)
    checked = {host: Checked(0, 100, wrong) for host in timed}
    return Attempt(step, tuple(timed), timed, checked, start_s, [], counts)


def done(version="v"):
    return Timed(0, 0.0, 1.0, version)


def failed(at_s=2.0, unknown=False):
    return Timed(0, 0.0, at_s, error="broken", unknown=unknown)


def kill(expect):
    return [Injection(Fault("kill-host", host="h9", expect=expect), 0.5)]


def test_a_step_runs_from_the_last_call_to_the_last_return():
    result = step_result(attempt(Timed(0, 1.0, 5.0), Timed(0, 2.0, 4.0)), bound_s=2.0)
    assert (result.time_s, result.ratio, result.start_spread_s) == (3.0, 1.5, 1.0)


def test_p99_is_a_step_that_happened():
    assert Summary.of([1.0] * 9 + [5.0]).p99 == 5.0
    assert Summary.of([1.0] * 198 + [4.0, 5.0]).p99 == 1.0


def test_the_summed_ratio_weighs_steps_by_their_length_and_counts_failed_time():
    warm_up = step_result(attempt(Timed(0, 0, 9), step=-1), 0.5)
    short, long = (step_result(attempt(Timed(0, 0, s)), b) for s, b in ((1, 0.5), (4, 3.5)))
    assert summarise("x", [warm_up, short, long], [], "").summed_ratio == 5 / 4
    lost = step_result(attempt(failed(at_s=3.0)), 0.5)
    assert summarise("x", [short, lost, long], [], "").summed_ratio == 8 / 4


def test_warm_ups_are_checked_but_not_timed_and_failures_are_counted():
    attempts = [attempt(Timed(0, 0, 9), step=-1, wrong=2), attempt(failed()), attempt(done())]
    result = summarise("x", [step_result(each, 0.5) for each in attempts], [], "")
    assert (result.completed_steps, result.failed_steps, result.repeated_steps) == (1, 1, 1)
    assert (result.time_s.worst, result.ratio.p50, result.ok) == (1.0, 2.0, False)


@pytest.mark.parametrize(
    ("reports", "faults", "problem"),
    [
        ([done(), done()], kill("complete"), None),
        ([failed(), failed()], kill("fail"), None),
        ([done(), failed(unknown=True)], kill("complete-or-fail"), None),
        ([failed(), failed()], [], "should have completed"),
        ([failed(), failed()], kill("complete"), "should have completed"),
        ([done(), done()], kill("fail"), "should have failed"),
        ([failed(), failed(31.0)], kill("fail"), "took 30.5 s"),
        ([done(), failed()], kill("fail"), "h1 has no result"),
        ([done("a"), done("b")], [], "more than one version"),
    ],
)
def test_each_broken_promise_is_a_problem(reports, faults, problem):
    problems = judge([attempt(*reports)], faults)
    assert len(problems) == bool(problem)
    assert all(problem in each for each in problems)


def test_one_failed_step_answers_every_fault_that_struck_before_the_recovery():
    hit, again = attempt(failed(2.0)), attempt(Timed(0, 5.0, 6.0), start_s=5.0)
    hit.over_s = 4.0
    faults = [Injection(Fault("kill-host", host="h9", expect="fail"), s) for s in (0.5, 0.5, 3.0)]
    assert judge([hit, again], faults) == []
    assert "should have completed" in judge([hit, again], faults[2:])[0]
    faults[2].start_s = 4.5
    assert judge([hit, again], faults) == ["the kill-host at step 0 should have failed a step"]


def test_a_commit_may_fail_only_under_a_fault_that_allows_it():
    step = attempt(done(), done())
    step.counts, step.over_s = False, 3.0
    assert judge([step], [Injection(Fault("kill-host", host="h9", expect="fail"), 2.0)]) == []
    assert judge([step], []) == ["step 0 should have completed: the commit after the call failed"]
    step.failed, step.over_s = {"h0": Failed(31.0, "h9 is silent")}, 35.0
    assert judge([step], kill("fail")) == ["step 0's failure took 30.5 s to report"]


def test_no_fault_excuses_a_wrong_state():
    step = attempt(failed(), failed())
    step.strayed = ["h1"]
    assert judge([step], kill("fail"), "it stopped") == ["after step 0, h1 held a wrong state"]


def test_an_output_may_go_unchecked_only_on_a_host_that_a_fault_stopped():
    step = attempt(done(), done())
    del step.checked["h1"]
    assert judge([step], kill("complete")) == ["step 0's output was never checked on h1"]
    assert judge([step], [Injection(Fault("kill-host", host="h1"), 0.5)]) == []


def test_a_fault_excuses_a_stop_only_until_the_run_has_recovered_from_it():
    faults, hit = kill("fail"), attempt(failed())
    assert judge([hit], faults, "no group") == []
    recovered = attempt(Timed(0, 5.0, 6.0), start_s=5.0)
    assert judge([hit, recovered], faults, "no rank filled") == ["no rank filled"]
    faults[0].end_s = 4.0
    lost = Attempt(1, ("h0",), {}, {}, 7.0)
    assert judge([hit, recovered, lost], faults, "no rank returned") == ["no rank returned"]


def test_a_steps_bound_follows_its_rates_and_its_members():
    workload = Workload(star(1, 1, 1), "all-to-all", (0, 1, 2), (1, 1, 1), 3000)
    bounds, everyone = Bounds(workload, Traffic("all-to-all", (1, 1, 1), 1000)), ("h0", "h1", "h2")
    rate = np.full(6, 1000.0)
    assert bounds.of(everyone, rate, 0) == pytest.approx(2, rel=1e-3)
    rate[4:] = 250
    assert bounds.of(everyone, rate, 0) == pytest.approx(8, rel=1e-3)
    rate[4:] = 0
    assert bounds.of(everyone, rate, 0) is None
    assert bounds.of(everyone[:2], rate, 0) == pytest.approx(1, rel=1e-3)


def test_the_joint_bound_is_of_the_groups_that_are_left(tmp_path):
    job = Workload(star(1, 1, 1, 1), "all-to-all", (0, 1, 2, 3), (1, 1, 1, 1), 0)
    entries = [
        GroupsEntry("all-to-all", size=4000),
        GroupsEntry("all-to-all", hosts_per_group=2, size=8000),
    ]
    mix, rate = mix_of(job, entries, tmp_path), np.full(8, 1000.0)
    bounds = JointBounds(whole_job(mix), Traffic("all-to-all", job.ranks), True, mix, "")
    for hosts, bound_s in ("0123", 3 + 4), ("012", 2 + 4), ("01", 1 + 4), ("02", 1):
        names = tuple(f"h{each}" for each in hosts)
        assert bounds.of(names, rate, 0) == pytest.approx(bound_s, rel=1e-3)
