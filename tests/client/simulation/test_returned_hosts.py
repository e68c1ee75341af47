"""A new process stands for the one that was launched as the same, whatever rank that one held."""

import pytest

from tests.client.simulation.sharded import sharded, strike


def lose_power(job, host, for_s):
    """No connection is seen to close."""
    job.freeze([job.cluster.agents[host], *job.on(host)])
    job.cluster.clear_memory(host)
    job.cluster.world.after(for_s, job.kill, host, 0)


def test_the_wait_for_a_holder_that_was_a_spare_ends_when_it_has_rebooted():
    with sharded(spares=1) as job:
        strike(job, "kill", "h3", 5)
        job.run(8)
        assert job.present[-1] == "h4"
        lose_power(job, "h4", 40)
        strike(job, "kill", "h0", 3)
        job.run(39)
        job.may_load = True
        job.make_steps(3, within_s=30)
        assert job.loads


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a paused rank may outlive its agent")
def test_so_it_does_if_nothing_starts_the_rebooted_hosts_rank_again():
    with sharded(spares=2) as job:
        job.freeze([job.cluster.agents["h1"], job.ranks[1]])
        strike(job, "kill", "h0")
        job.run(10)
        job.cluster.agents["h1"].die()
        job.end(job.ranks[1])
        job.cluster.clear_memory("h1")
        job.cluster.start_agent("h1")
        job.may_load = True
        is_prompt = job.run(40, lambda: job.loads)
        job.make_steps(3)
        assert job.loads
        if not is_prompt:
            raise TimeoutError


def test_a_new_agent_does_not_end_the_wait_for_a_paused_holder():
    with sharded(spares=2) as job:
        job.freeze([job.cluster.agents["h1"]])
        job.freeze([job.ranks[1]], 60)
        strike(job, "kill", "h0")
        job.run(10)
        job.cluster.agents["h1"].die()
        job.cluster.start_agent("h1")
        job.make_steps(3)
        assert not job.loads


def test_a_new_process_is_not_taken_for_a_paused_neighbour_that_holds_its_number():
    def drain(host):
        strike(job, "drain", host, 20)
        job.run(30)

    with sharded(spares=1, per_host=2) as job:
        drain("h0")
        job.end(job.ranks[1])
        job.ranks[1] = job.new_rank(1)  # a new process is seated first
        job.run(10)
        for host in "h2", "h0", "h4":
            drain(host)
        assert job.present[0] == "h0" and [each.state.rank for each in job.on("h0")] == [1, 0]
        job.freeze([job.ranks[1]], 90)
        strike(job, "exit", "h0", 1)
        job.end(job.ranks[2])  # which keeps the paused one's copy
        job.ranks[2] = job.new_rank(2)
        job.make_steps(3)
        assert not job.loads
