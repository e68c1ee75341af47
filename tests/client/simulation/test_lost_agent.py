"""What a rank is told, and when, if its own agent freezes or a peer has gone."""

import re
import threading
from math import inf

import numpy as np
import pytest

from tests.client.simulation.programs import Program, staged
from timeweave import CollectiveError
from timeweave.client.session.bell import Bell


def test_a_subgroup_that_cannot_be_made_does_not_count_as_a_call_that_returned():
    def work(group):
        group.barrier()
        stage.sleep(2)
        with pytest.raises(CollectiveError), group.subgroup(range(4)) as part:
            part.barrier()
        stage.sleep(5)
        return group.reform().counted

    with staged(4) as stage:
        programs, agent = stage.launch(work, range(4)), stage.cluster.agents["h3"]
        stage.cluster.world.after(1, agent.freeze)
        stage.cluster.world.after(24.5, agent.thaw)
        assert stage.results(programs) == [False] * 4


@pytest.mark.parametrize("first", ["message", "subgroup"])
def test_waiting_for_a_frozen_agent_puts_off_no_error(first):
    def work(group):
        if group.rank:
            stage.sleep(1000)
        receive = group.irecv(np.zeros(1), 1)
        stage.sleep(17)
        group.isend(np.zeros(1), 2) if first == "message" else group.subgroup(range(3))
        receive.wait()

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(1)
        stage.cluster.agents["h0"].freeze()
        (error,) = stage.results(programs[:1], within_s=25)
        assert "the agent of host h0 is frozen" in str(error)


def steps_and_reforms(stage):
    def work(group):
        with pytest.raises(CollectiveError):
            while True:
                group.barrier()
        group.reform()
        return group.size, stage.kernel.now()

    programs = stage.launch(work, range(4))
    stage.kernel.run(5)
    return programs


def test_a_reform_does_not_wait_for_a_host_that_has_died():
    with staged(4) as stage:
        programs, start_s = steps_and_reforms(stage), stage.kernel.now()
        stage.cluster.agents["h3"].die()
        programs[3].die()
        assert all(size == 3 and at_s < start_s + 2 for size, at_s in stage.results(programs[:3]))


def test_but_gives_ranks_that_outlive_their_agent_time_to_find_the_next():
    with staged(4) as stage:
        programs = steps_and_reforms(stage)
        stage.cluster.agents["h3"].die()
        stage.cluster.world.after(2, stage.cluster.start_agent, "h3")
        assert [size for size, _ in stage.results(programs)] == [4] * 4


def test_many_routes_wait_for_a_frozen_agent_together():
    def work(group):
        if group.rank:
            group.send(np.zeros(1), 0)
            group.recv(np.zeros(1), 0)
            stage.sleep(1000)
        for peer in range(1, group.size):
            group.recv(np.zeros(1), peer)
            group.send(np.zeros(1), peer)
        stage.cluster.agents["h0"].freeze()
        start_s = stage.kernel.now()
        with pytest.raises(CollectiveError):
            group.recv(np.zeros(1), 1)
        return stage.kernel.now() - start_s

    with staged(2) as stage:
        programs = stage.launch(work, [0] + [1] * 8, timeout_s=600)
        assert stage.results(programs[:1])[0] < 21


@pytest.mark.parametrize("closes", [True, False])
def test_an_exit_fails_other_messages_only_once_the_program_has_met_its_error(closes):
    def work(group):
        if group.rank == 2:
            group.send(np.zeros(1), 0)
            stage.sleep(1)
            return group.close() if closes else stage.cluster.world.after(0, programs[2].die)
        if group.rank == 0:
            group.recv(np.zeros(1), 2)
            listening = group.irecv(np.zeros(1), 2)
        stage.sleep(5)
        group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1), 1)
        with pytest.raises(CollectiveError, match="rank 2"):
            group.recv(np.zeros(1), 0) if group.rank else listening.wait()
        return True

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        assert stage.results(programs[:2], within_s=10) == [True] * 2


def test_a_wait_in_a_subgroup_that_will_never_be_made_names_the_first_cause():
    def work(group):
        if group.rank == 0:
            with pytest.raises(CollectiveError, match=r"parent group instead.*rank 2.*the cause"):
                group.subgroup(range(2)).barrier()
        elif group.rank == 2:
            group.abort("the cause")
        stage.sleep(1)
        return group.reform().members

    with staged(3) as stage:
        assert stage.results(stage.launch(work, range(3))) == [(0, 1, 2)] * 3


def test_a_join_may_wait_for_ever():
    bell, rung = Bell(), []
    threading.Timer(0.05, lambda: (rung.append(True), bell.ring())).start()
    assert bell.until(lambda: rung, inf)


@pytest.mark.parametrize("call", ["message", "subgroup"])
def test_a_replacement_does_not_hide_a_death_once_its_agent_has_died_too(call):
    def work(group):
        part = group.subgroup(range(3))
        part.barrier()
        stage.sleep(10)
        group._reform(admit=True)
        stage.sleep(1000 * group.rank)
        part.send(np.zeros(1), 2) if call == "message" else part.subgroup([0, 2]).barrier()

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(2)
        programs[2].die()
        stage.kernel.run(2)
        stage.cluster.agents["h2"].die()
        stage.cluster.start_agent("h2")
        Program(stage.cluster, lambda _: stage.sleep(1000), 2, 3, 2, 600, admit=True)
        (error,) = stage.results(programs[:1], within_s=30)
        assert "rank 2" in str(error) or "host h2" in str(error)


@pytest.mark.parametrize("restarted", ["h0", "h2"])
def test_a_rank_that_closed_in_order_is_not_taken_for_dead_after_a_restart(restarted):
    def work(group):
        group.barrier()
        if group.rank == 2:
            group.close()
            return stage.cluster.world.after(0, programs[2].die)
        stage.sleep(60 if group.rank else 10)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        stage.cluster.restart_agent(restarted, away_s=1)
        assert stage.results(programs[:2]) == [True] * 2


@pytest.mark.parametrize("doubt", ["a rank has left", "it has just resumed"])
def test_one_end_of_a_route_does_not_wait_alone_for_a_resumption(doubt):
    """The other end's agent has been killed, and it has had its error."""

    def work(group):
        group.barrier()
        if group.rank == 2:
            return group.close() if doubt == "a rank has left" else stage.sleep(1000)
        if doubt == "it has just resumed":
            group.recv(np.zeros(1), 0) if group.rank else group.send(np.zeros(1), 1)
        with pytest.raises(CollectiveError):
            if group.rank:
                group.recv(np.zeros(1), 0)
            stage.sleep(due_s - stage.kernel.now())
            group.send(np.zeros(1), 1)
        if group.rank:
            group.reform()

    with staged(3) as stage:
        due_s = stage.kernel.now() + 4.1
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(2)
        if doubt == "it has just resumed":
            stage.cluster.restart_agent("h0", away_s=0.1)
        stage.kernel.run(2)
        stage.cluster.agents["h1"].die()
        stage.cluster.start_agent("h1")
        assert stage.results(programs[:1], within_s=6) == [None]


@pytest.mark.parametrize("call", ["collective", "message", "first message"])
@pytest.mark.parametrize("leaves", ["close", "reform"])
@pytest.mark.parametrize("lost", ["host", "rank"])
def test_a_rank_that_leaves_for_an_error_in_another_group_passes_on_its_cause(call, leaves, lost):
    def work(group):
        healthy, doomed = group.subgroup([0, 1]), group.subgroup([1, 2])
        if healthy and call == "message":
            healthy.recv(np.zeros(1), 1) if group.rank == 0 else healthy.send(np.zeros(1), 0)
        if group.rank == 0:
            healthy.barrier() if call == "collective" else healthy.recv(np.zeros(1), 1)
        if group.rank == 1:
            with pytest.raises(CollectiveError):
                doomed.barrier()
            getattr(healthy, leaves)()
        stage.sleep(1000)

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(2)
        stage.kill(2, programs[2]) if lost == "host" else programs[2].die()
        (error,) = stage.results(programs[:1], within_s=30)
        assert "host h2" in str(error)
        assert not re.search(r"after this error.*rank \d", str(error))  # of another group


@pytest.mark.parametrize("faults", ["leader h2", "h2 leader", "h0 leader", "h2 leader h2"])
def test_a_rank_that_closed_in_order_is_not_taken_for_dead_by_a_later_leader(faults):
    def work(group):
        group.barrier()
        if group.rank == 2:
            return group.close()
        stage.sleep(60 if group.rank else 20)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs, cluster = stage.launch(work, range(3), timeout_s=600), stage.cluster
        for fault in faults.split():
            stage.kernel.run(3)
            cluster.kill_leader() if fault == "leader" else cluster.restart_agent(fault, away_s=1)
        assert stage.results(programs[:2]) == [True] * 2


def test_nor_is_a_process_that_closed_with_several_ranks():
    def work(group):
        stage.sleep(60 if group.rank else 10)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1)))

    with staged(3) as stage:
        programs = [Program(stage.cluster, work, rank, 4, rank, 600) for rank in range(2)]
        Program(stage.cluster, lambda group: group.close(), (2, 3), 4, 2, 600)
        stage.kernel.run(3)
        stage.cluster.restart_agent("h2", away_s=1)
        assert stage.results(programs) == [True] * 2


@pytest.mark.parametrize("then", ["a restart", "a reform"])
def test_a_replaced_process_that_lives_on_is_only_late_in_its_old_subgroup(then):
    def work(group):
        part = group.subgroup(range(3))
        part.barrier()
        if part.rank < 2:
            stage.sleep(5)
            group.arrival_timeout_s = 5
            assert group.reform().members == (0, 1)
            stage.sleep(3)
            group._reform(admit=True)
            assert group.hosts == ("h0", "h1", "h3")
        stage.sleep(due_s + 10 * (part.rank == 2) - stage.kernel.now())
        part.barrier() if then == "a restart" else part.reform()
        return part.members

    with staged(4) as stage:
        due_s = stage.kernel.now() + 50
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        Program(stage.cluster, lambda _: stage.sleep(1000), 2, 3, 3, 600, admit=True)
        stage.kernel.run(40)
        if then == "a restart":
            stage.cluster.restart_agent("h0", away_s=1)
        assert stage.results(programs) == [(0, 1, 2)] * 3


@pytest.mark.parametrize("dead_s", [1, 7])
def test_a_rank_that_died_in_a_reform_lets_no_fewer_than_min_size_make_a_step(dead_s):
    def work(group):
        stage.sleep([5, 5, 5.5 + dead_s, 1000][min(group.rank, 3)])
        with pytest.raises(CollectiveError, match=r"host h1 is dead|did not come"):
            group.reform(min_size=3)
            group.barrier()

    with staged(8) as stage:
        programs = stage.launch(work, range(8), timeout_s=20, min_size=3)
        stage.kernel.run(2)
        for host in range(3, 8):
            stage.kill(host, programs[host])
        stage.kernel.run(3.5)
        stage.kill(1, programs[1])
        assert stage.results([programs[0], programs[2]]) == [None] * 2


@pytest.mark.parametrize("paused_s", [8, 14.5])
def test_a_routine_reform_outlasts_a_pause_of_a_host(paused_s):
    assert reform_beside_a_frozen_host(paused_s) == (0, 1, 2, 3)


def test_it_does_so_just_after_the_group_has_formed_too():
    assert reform_beside_a_frozen_host(8, at_s=1) == (0, 1, 2, 3)


def test_but_it_does_not_wait_for_long():
    assert reform_beside_a_frozen_host(1000) == (0, 1, 2)


def reform_beside_a_frozen_host(for_s, at_s=9):
    def work(group):
        stage.sleep(at_s)
        return group.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(at_s - 0.2)
        for each in programs[3], stage.cluster.agents["h3"]:
            each.freeze()
            stage.cluster.world.after(for_s, each.thaw)
        return stage.results(programs[:1], within_s=21)[0]
