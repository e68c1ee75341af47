"""A job of one host loses the spare that it has just moved to, which is then started again."""

import pytest

from tests.client.simulation.sharded import Holder, sharded, strike
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave import StateError
from timeweave.control.groups.meeting import ARRIVAL_LIFE_S

KINDS = pytest.mark.parametrize("parts", [(), ("own",)], ids=["replicated", "sharded"])


def move(job) -> int:
    """Returns the job's step, which the spare has begun to compute."""
    job.make_steps(4)
    strike(job, "drain", "h0")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tests.client.simulation.sharded.STEP_S", 3)
        patch.setattr("tests.client.simulation.sharded.CHECKPOINT_EVERY", 1000)
        spare = job.on(job.hosts[-1])[0].state
        require(job.run(30, lambda: spare.rank == 0), "the job has not moved")
        job.run(1.5)
    require(job.checkpoint[0] < job.latest == spare.step, "the job is at another step")
    job.may_load = True
    return job.latest


def next_step(job, within_s: float = 15) -> tuple[str, int]:
    """The host that applies it, and its number."""
    job.log.clear()
    job.make_steps(1, within_s)
    return next((it[1], it[3]) for it in job.log if len(it) == 4)


@still_open("a restart gives the drained host no place", "went back")
@KINDS
@pytest.mark.parametrize("per_host", [1, 2])
def test_a_spare_that_restarts_in_its_first_step_gets_the_drained_hosts_state(parts, per_host):
    with sharded(hosts=1, per_host=per_host, parts=parts) as job:
        step = move(job)
        strike(job, "kill", "h1", 2)
        saved, went_on = job.checkpoint[0], next_step(job)
        assert went_on in (("h1", saved), ("h1", step))
        require(went_on == ("h1", step), "the job went back")
        job.make_steps(3)
        assert not any(rank.end for rank in job.ranks)


@KINDS
@pytest.mark.parametrize("readers", [("h0", "h1"), ("h1",)], ids=len)
def test_that_state_does_not_replace_a_later_checkpoint(monkeypatch, parts, readers):
    def restore(rank, state, real=Holder.restore):
        return real(rank, state) if rank.host in readers else None

    monkeypatch.setattr(Holder, "restore", restore)
    with sharded(hosts=1, per_host=2, parts=parts) as job:
        step = move(job)
        job.checkpoint = step + 2, 7  # after steps of which no controller has heard
        strike(job, "kill", "h1", 2)
        assert next_step(job) == ("h1", step + 2)


@KINDS
@pytest.mark.parametrize("stop", ["kill", "exit", "freeze"])
@pytest.mark.parametrize(("steps", "within_s"), [(0, ARRIVAL_LIFE_S + 2), (20, 3)])
def test_a_drained_host_that_was_stopped_holds_up_no_restart(parts, stop, steps, within_s):
    with sharded(hosts=1, parts=parts) as job:
        move(job)
        job.make_steps(steps)
        strike(job, stop, "h0")
        strike(job, "kill", "h1", 1)
        saved = job.checkpoint[0]
        assert next_step(job, within_s) == ("h1", saved)


@still_open("nothing shows that the spare made no step", "has ended")
def test_a_job_without_restore_goes_on_from_the_drained_hosts_state():
    with sharded(hosts=1, parts=(), restore=None) as job:
        step = move(job)
        strike(job, "kill", "h1", 2)
        job.run(15)
        require(not any(isinstance(it.end, StateError) for it in job.ranks), "the job has ended")
        assert next(it[3] for it in job.log if it[1] == "h1" and len(it) == 4) == step
