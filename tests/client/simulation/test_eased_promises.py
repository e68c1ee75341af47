"""Promises that were eased, in their first form. journal/eased-limits.md has the list."""

import numpy as np

from tests.client.simulation.programs import staged
from tests.client.simulation.test_lost_records import restore
from tests.client.simulation.test_programs import fails
from tests.open_bugs import still_open
from tests.promises.liveness import ROOT_SILENCE_SHARE, SILENCE_STRETCH_S
from tests.simulation.job import require
from timeweave import CollectiveError


@still_open(
    "the controllers time a silence from the start of the resumption", "^the error came late"
)
def test_a_restart_does_not_start_a_short_limit_on_silence_again():
    def work(group):
        group.barrier()
        stage.sleep(100 * (group.rank == 3))
        group.barrier()

    with staged(4) as stage:
        *others, victim = stage.launch(work, range(4), silence_s=8)
        stage.kernel.run(5)
        victim.freeze()
        stage.kernel.run(7)
        stage.cluster.restart_agent("h1", away_s=18)
        due_s = ROOT_SILENCE_SHARE * 8 + SILENCE_STRETCH_S - 7
        errors, is_prompt = stage.timed_results(others, due_s)
        assert [error.ranks for error in errors] == [(3,)] * 3
        require(is_prompt, "the error came late")


def test_a_job_that_has_reformed_since_the_backup_reforms_with_every_rank():
    def work(group):
        for _ in range(2):
            stage.sleep(10)
            group.reform()
        return group.members

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=10)
        stage.kernel.run(5)
        backup = dict(stage.cluster.entries)
        stage.kernel.run(10)
        restore(stage.cluster, backup)
        require(stage.results(programs) == [(0, 1, 2)] * 3, "the reform was refused")


@still_open("an error that the program has met ends all of its messages", "^the message failed")
def test_a_message_to_a_live_rank_follows_the_error_of_an_exit():
    def work(group):
        group.barrier()
        if group.rank == 2:
            return group.close()
        if group.rank == 1:
            return bool(group.recv(np.zeros(1), 0))
        fails(lambda: group.recv(np.zeros(1), 2))
        return bool(group.send(np.zeros(1), 1))

    with staged(3) as stage:
        results = stage.results(stage.launch(work, range(3)))
        require(not isinstance(results[0], CollectiveError), "the message failed")
        assert results == [True, True, None]


@still_open("the caller's own thread waits for the buffer", "^starting it blocked")
def test_a_call_on_a_busy_buffer_starts_at_once():
    def work(group):
        stage.sleep(5 * group.rank)
        data, since_s = np.ones(4), stage.kernel.now()
        calls = [group.start.all_reduce(data, data) for _ in range(2)]
        taken_s = stage.kernel.now() - since_s
        calls[-1].wait()
        assert data.tolist() == [4] * 4
        return taken_s

    with staged(2) as stage:
        require(max(stage.results(stage.launch(work, range(2)))) < 1, "starting it blocked")
