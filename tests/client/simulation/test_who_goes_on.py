"""One lost host never stops a job that has a spare, and spares alone never start it again."""

import pytest

from tests.client.simulation import sharded as stories
from tests.client.simulation.sharded import sharded, strike
from tests.client.simulation.test_lost_records import restore


def turn_the_first_hosts_into_spares(job) -> None:
    """Their new processes were launched as all of the job's ranks, and have never had one."""
    for host in "h0", "h1":
        strike(job, "kill", host, 6)
        job.run(10)
    job.run(40)
    assert job.present == ("h2", "h3")


@pytest.fixture
def short_tries(monkeypatch):
    monkeypatch.setattr(stories, "ARRIVAL_TIMEOUT_S", 30)


@pytest.mark.usefixtures("short_tries")
def test_restarted_spares_do_not_start_the_job_again_beside_a_paused_member():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        strike(job, "freeze", "h3", 10)
        strike(job, "exit", "h2")
        job.run(1)
        job.make_steps(3)
        assert not job.loads


@pytest.mark.usefixtures("short_tries")
def test_nor_once_the_controllers_have_lost_the_launch():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        restore(job.cluster, {})
        strike(job, "exit", "h0", 1)
        job.run(60)
        assert {entry[1] for entry in job.log[-40:]} == {"h2", "h3"}


@pytest.mark.usefixtures("short_tries")
def test_nor_after_all_ranks_have_left_by_an_error():
    with sharded(hosts=2, spares=2, parts=(), rejoin_timeout_s=20) as job:
        turn_the_first_hosts_into_spares(job)
        for host in job.present:
            strike(job, "exit", host)
        assert all("has ended in an error" in str(end) for end in job.ends())


def when_the_next_generation_forms(job, action) -> None:
    archive = job.cluster.term.rendezvous._archive

    async def write(group, record, revision, real=archive.write):
        if record.membership.generation:
            del archive.write
            action()
        return await real(group, record, revision)

    archive.write = write


@pytest.mark.parametrize("parts", [(), ("own",)], ids=["replicated", "sharded"])
@pytest.mark.parametrize("kind", ["kill", "freeze"])
@pytest.mark.parametrize(("hosts", "per_host"), [(2, 1), (3, 1), (3, 2)])
def test_a_host_may_be_lost_as_a_move_begins(hosts, per_host, kind, parts):
    with sharded(hosts=hosts, spares=2, per_host=per_host, parts=parts, restore=None) as job:
        when_the_next_generation_forms(job, lambda: strike(job, kind, "h0"))
        strike(job, "drain", "h1")
        assert job.run(90, lambda: "h0" not in job.present)
        job.make_steps(3)


@pytest.mark.parametrize("kind", ["kill", "exit"])
def test_deaths_that_one_leader_saw_count_under_the_next(kind):
    with sharded(hosts=3, spares=0, parts=(), restore=None) as job:
        job.run(4)
        for host in "h1", "h2":
            strike(job, kind, host, 40)
        job.run(10)
        for host in ("h1", "h2") * (kind == "exit"):  # its successor will not list the exit
            job.cluster.restart_agent(host, 1)
        job.run(10)
        job.cluster.kill_leader()
        job.run(25)
        before = job.ranks[0].state.step
        assert job.run(30, lambda: job.ranks[0].state.step > before + 2)


def test_ranks_that_exit_long_after_they_have_left_the_run_count_as_ended(monkeypatch):
    def main(holder, real=stories.Holder._main):
        with pytest.raises(OSError, match="disk"):
            real(holder)
        holder.kernel.block(60)
        holder.job.cluster.world.after(0, holder.die)

    def compute(holder, group, state, real=stories.Holder.compute):
        if state.step == 12 and holder.host in ("h1", "h2"):
            raise OSError("its disk is full")
        group.arrival_timeout_s = 30
        return real(holder, group, state)

    monkeypatch.setattr(stories.Holder, "_main", main)
    monkeypatch.setattr(stories.Holder, "compute", compute)
    with sharded(hosts=3, spares=2, parts=(), restore=None) as job:
        job.make_steps(15, within_s=100)
        assert job.present == ("h0", "h3", "h4")
