"""A drain moves ranks only while another host stays in the job, so it never risks the state."""

import pytest

from tests.client.simulation.sharded import sharded, strike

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
        assert job.run(30, lambda: job.on("h2")[0].state.rank == 0)
        job.at_next(moment, lambda: strike(job, kind, "h2", 2))
        job.make_steps(12)
        assert not (job.triggers or any(it.end for it in job.ranks))
