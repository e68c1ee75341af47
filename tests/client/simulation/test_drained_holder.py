"""A drain moves ranks only while another host stays in the job, so it never risks the state."""

import pytest

from tests.client.simulation.sharded import sharded, strike
from timeweave.control.groups.membership.rendezvous import RIVAL_LIFE_S

KINDS = pytest.mark.parametrize("parts", [(), ("own",)], ids=["replicated", "sharded"])


@KINDS
@pytest.mark.parametrize("per_host", [1, 2])
@pytest.mark.parametrize("restore", [True, None], ids=["restore", "no restore"])
def test_a_drained_job_of_one_host_stays_and_loses_no_step(parts, per_host, restore):
    failures, given = [], {"parts": parts, "restore": restore}
    with sharded(hosts=1, per_host=per_host, on_failure=failures.append, **given) as job:
        strike(job, "drain", "h0")
        for kind in "kill", "exit", "freeze":
            job.make_steps(12)
            strike(job, kind, "h1", 2)
        job.make_steps(12)
        assert job.present == ("h0",) * per_host
        assert not (failures or job.repeats or job.loads or any(it.end for it in job.ranks))
        assert {it.group.generation for it in job.on("h0")} == {0}


@pytest.mark.parametrize("kind", ["kill", "exit", "freeze"])
@pytest.mark.parametrize(
    ("parts", "moment"), [((), "now"), ((), "apply"), (("own",), "fetch"), (("own",), "apply")]
)
def test_a_spare_may_be_lost_as_it_takes_over_from_a_drained_host(parts, kind, moment):
    with sharded(hosts=2, parts=parts, restore=None) as job:
        strike(job, "drain", "h0")
        assert job.run(30, lambda: job.on("h2")[0].state.place == 0)
        job.at_next(moment, lambda: strike(job, kind, "h2", 2))
        job.make_steps(12)
        assert not (job.triggers or any(it.end for it in job.ranks))


def restart_the_members_after_a_drain(job, steps: int, stop: str = "") -> int:
    """Returns the step that the job had reached."""
    job.make_steps(4)
    strike(job, "drain", "h0")
    assert job.run(30, lambda: "h0" not in job.present)
    job.make_steps(steps)
    job.may_load = True
    if stop:
        strike(job, stop, "h0")
    for host in job.present:
        strike(job, "kill", host, 1)
    return job.latest


@KINDS
@pytest.mark.parametrize("stop", ["kill", "exit", "freeze"])
@pytest.mark.parametrize("steps", [0, 20])
def test_a_drained_host_that_was_stopped_holds_up_no_restart(parts, stop, steps):
    with sharded(hosts=2, parts=parts) as job:
        restart_the_members_after_a_drain(job, steps, stop)
        job.make_steps(1, within_s=RIVAL_LIFE_S + 1)
        assert job.loads and job.present == ("h2", "h1")


@KINDS
def test_one_that_lives_gives_the_restarted_job_a_later_state_than_its_checkpoint(parts):
    with sharded(hosts=2, parts=parts) as job:
        reached = restart_the_members_after_a_drain(job, 0)
        saved = job.checkpoint[0]
        job.make_steps(1)
        assert saved + 1 < reached <= job.latest
