"""A rank that closed in order is not taken for dead, whoever has been replaced since."""

import numpy as np
import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import require


@pytest.mark.parametrize("why", ["a subgroup", "a crash"])
def test_no_rank_that_closed_in_order_is_taken_for_dead_by_a_later_leader(why):
    def work(whole):
        group = whole.subgroup(range(3)) if why == "a subgroup" else whole
        group.barrier()
        if group.rank == 2:
            return whole.close()
        stage.sleep(60 if group.rank else 20)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs, cluster = stage.launch(work, range(3), timeout_s=600), stage.cluster
        stage.kernel.run(3)
        cluster.agents["h2"].die() if why == "a crash" else cluster.restart_agent("h2", away_s=1)
        stage.kernel.run(3)
        cluster.kill_leader()
        require(stage.results(programs[:2]) == [True] * 2, "the receive failed")


@pytest.mark.parametrize("leader_dies", [False, True])
def test_nor_is_one_that_closed_only_its_subgroup(leader_dies):
    def work(whole):
        group = whole.subgroup(range(3))
        group.barrier()
        if group.rank == 2:
            group.close()
            return stage.sleep(1000)
        stage.sleep(60 if group.rank else 20)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        stage.cluster.restart_agent("h2", away_s=1)
        stage.kernel.run(8)
        if leader_dies:
            stage.cluster.kill_leader()
        assert stage.results(programs[:2]) == [True] * 2


@pytest.mark.parametrize("leader_dies_s", [-1, 0.9])
@pytest.mark.parametrize("restart_s", [0.25, 10])
def test_nor_is_one_whose_leader_dies_as_it_closes(leader_dies_s, restart_s):
    def lose_leader():
        cluster.term.cut_off = True  # so that no write of its gets through
        cluster.kill_leader()

    def work(whole):
        group = whole.subgroup(range(3))
        group.barrier()
        if group.rank == 2:
            stage.sleep(5)
            cluster.world.after(1 + leader_dies_s, lose_leader)
            cluster.world.after(1 + restart_s, cluster.restart_agent, "h2", 1)
            stage.sleep(1)
            return whole.close()
        stage.sleep(70 if group.rank else 30)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs, cluster = stage.launch(work, range(3), timeout_s=600), stage.cluster
        assert stage.results(programs[:2]) == [True] * 2
