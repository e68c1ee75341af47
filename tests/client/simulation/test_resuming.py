"""What else may happen while a group waits to resume."""

from math import inf
from random import Random

import numpy as np
import pytest

from tests.client.simulation.programs import staged
from tests.simulation.job import require
from timeweave import CollectiveError
from timeweave.agent import clients
from timeweave.client.session import channel, turns


@pytest.mark.parametrize("host", ["h0", "h1", "h2", "h3"])
@pytest.mark.parametrize("new_leader", [False, True])
def test_a_cut_is_reported_while_a_resumption_waits_for_a_busy_rank(host, new_leader):
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        with pytest.raises(CollectiveError, match=f"host {host} gave no sign of life"):
            group.barrier()

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(5)
        programs[3].stop()
        stage.cluster.restart_agent("h1", away_s=0.2)
        stage.kernel.run(9)
        stage.cluster.agents[host].cut_s = stage.kernel.now()
        if new_leader:
            stage.cluster.world.after(12, stage.cluster.kill_leader)
        assert stage.results(programs[:3], within_s=30) == [None] * 3


@pytest.mark.parametrize("host", ["h0", "h2", "h3"])
@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_short_faults_cost_no_error_while_a_resumption_waits(host, fault):
    def work(group):
        group.barrier()
        stage.sleep(10 * (group.rank == 3))
        group.barrier()

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(5)
        programs[3].stop()
        stage.cluster.restart_agent("h1", away_s=0.2)
        agent = stage.cluster.agents[host]
        for _ in range(3):
            stage.kernel.run(5)
            agent.freeze() if fault == "pause" else setattr(agent, "cut_s", stage.kernel.now())
            stage.kernel.run(14.5)
            agent.thaw() if fault == "pause" else setattr(agent, "cut_s", inf)
        programs[3].go_on()
        assert stage.results(programs) == [None] * 4


@pytest.mark.parametrize("restarts", [False, True])
def test_a_receive_from_any_rank_dates_an_exit_from_the_silence_before_it(restarts):
    def work(group):
        group.barrier()
        if group.rank == 1:
            group.send(np.zeros(1), 0)
        if group.rank:
            stage.sleep(1000)
        group.recv(np.zeros(1))
        group.recv(np.zeros(1))

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(3)
        programs[1].freeze()
        if restarts:
            stage.cluster.restart_agent("h1", away_s=1)
        stage.cluster.world.after(16, programs[1].die)
        (error,) = stage.results(programs[:1], within_s=30)
        assert "rank 1" in str(error)


def test_two_restarts_that_overlap_fail_no_call():
    def work(group):
        for _ in range(20):
            group.barrier()
            stage.sleep(0.5)

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(3)
        stage.cluster.restart_agent("h1", away_s=14)
        stage.kernel.run(12)
        stage.cluster.restart_agent("h2", away_s=15)
        errors = stage.results(programs)
        require(not any(errors), f"they ended with {errors}")


def test_an_agent_that_is_killed_during_a_restart_does_not_hold_up_the_reform():
    def work(group):
        with pytest.raises(CollectiveError):
            while True:
                group.barrier()
                stage.sleep(0.05)
        return group.reform().members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        stage.kernel.run(3)
        stage.cluster.restart_agent("h1", away_s=5)
        stage.kernel.run(2)
        stage.cluster.agents["h2"].die()
        assert stage.results(programs[:1], within_s=12) == [(0, 1, 3, 4)]


@pytest.mark.parametrize(
    ("count", "at_once", "made_s", "look_s", "most"),
    [(40, turns.AT_ONCE, 15, 3, 1 + 16 + 2 * 8), (36, 2, 25, 14, 35)],
)
def test_idle_subgroups_resume_a_few_at_a_time(count, at_once, made_s, look_s, most, monkeypatch):
    """Each rank has made them in another order. In the end, they need no controller.

    After 3 s the parent has had its turn, 16 that had just stepped, and two rounds of 8.
    """

    def work(group):
        names = [str(number) for number in range(count)]
        Random(group.rank).shuffle(names)
        parts = dict(sorted((name, group.subgroup(range(3), name)) for name in names))
        for part in parts.values():
            part.barrier()
        stage.sleep(due_s - stage.kernel.now())
        return all(part.barrier() for part in parts.values())

    monkeypatch.setattr(turns, "AT_ONCE", at_once)
    with staged(3) as stage:
        due_s = stage.kernel.now() + made_s + 35
        programs = stage.launch(work, range(3))
        stage.kernel.run(made_s)
        stage.cluster.restart_agent("h1", away_s=15)
        stage.kernel.run(look_s)
        assert len(stage.cluster.term.rendezvous._meetings) <= most
        stage.kernel.run(29 - look_s)
        stage.cluster.term.die()
        assert stage.results(programs) == [True] * 3


def test_a_call_does_not_wait_behind_idle_subgroups_that_lack_a_busy_rank(monkeypatch):
    def work(group):
        parts = [group.subgroup(range(3)) for _ in range(12)] + [
            group.subgroup(range(2)) for _ in range(12)
        ]
        for part in filter(None, parts):
            part.barrier()
        stage.sleep(45)
        return all(part.barrier() for part in parts[12:])

    monkeypatch.setattr(turns, "AT_ONCE", 1)
    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=5)
        stage.kernel.run(10)
        programs[2].stop()
        stage.cluster.restart_agent("h1", away_s=1)
        assert stage.results(programs[:2]) == [True] * 2


def test_a_label_that_came_with_the_commit_reaches_a_rank_that_missed_it(monkeypatch):
    def hear_alone(client, step, real=clients.Connection.decided):
        if client._node.site.host == "h0":
            client.held(step, "version", True)
            real(client, step)
            client._member._end("an agent is restarting", (), resumable=True)
        return False

    monkeypatch.setattr(clients.Connection, "decided", hear_alone)
    with staged(3) as stage:
        programs = stage.launch(lambda group: group.barrier().fallback, range(3))
        assert stage.results(programs) == [True] * 3


@pytest.mark.parametrize("blocker", ["listener", "unmade"])
def test_those_that_wait_for_long_do_not_keep_the_rest_from_resuming(blocker, monkeypatch):
    def work(group):
        if group.rank == 3 and blocker == "listener":
            group.irecv(np.zeros(1), tag=9)
        elif group.rank == 3:
            for _ in range(6):
                group.subgroup(range(4))
        for pause_s in 0, 33:
            stage.sleep(pause_s)
            if group.rank >= 2:
                group.send(np.zeros(1), 2) if group.rank == 3 else group.recv(np.zeros(1), 3)
        return True

    monkeypatch.setattr(turns, "AT_ONCE", 2)
    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(10)
        stage.cluster.restart_agent("h3", away_s=1)
        stage.kernel.run(20)
        stage.cluster.term.die()
        assert stage.results(programs) == [True] * 4


def test_a_rank_that_closes_a_new_subgroup_during_a_restart_is_not_waited_for():
    def work(group):
        group.barrier()
        part = group.subgroup(range(2))
        if group.rank == 0:
            part.barrier()
        stage.sleep(3)
        part and part.close()
        stage.sleep(1000)

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        stage.kernel.run(1)
        stage.cluster.restart_agent("h2", away_s=4)
        (error,) = stage.results(programs[:1], within_s=4)
        assert "rank 1 on host h1 has left" in str(error)


def test_a_first_message_outlasts_a_restart_though_its_group_cannot_resume(monkeypatch):
    """The group hears that a rank has left just after the next agent has refused the route."""

    def work(group):
        group.barrier()
        stage.sleep(start_s + (0.5 if group.rank == 1 else 0.001) - stage.kernel.now())
        if group.rank == 1:
            return group.close()
        group.recv(np.zeros(1), 0) if group.rank else group.send(np.zeros(1), 2)

    monkeypatch.setattr(channel, "PARENT_READ_S", 4)
    with staged(3) as stage:
        start_s = stage.kernel.now() + 3
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        stage.cluster.restart_agent("h0", away_s=1)
        stage.cluster.world.after(0.4, stage.cluster.pause_leader, 2)
        assert stage.results(programs) == [None] * 3


@pytest.mark.parametrize("fault", ["no controller", "a healed cut"])
def test_a_listeners_unused_route_does_not_fail_the_group_after_a_restart(fault):
    def work(group):
        if fault == "a healed cut" and group.rank == 1:
            stage.sleep(10)  # the model of the agents repeats nothing that a cut has dropped
        for _ in range(80):
            if group.rank == 2:
                group.recv(np.zeros(1))
            elif group.rank == 1:
                group.send(np.zeros(1), 2)
            stage.sleep(1)

    with staged(3) as stage:
        programs, cluster = stage.launch(work, range(3)), stage.cluster
        stage.kernel.run(3)
        if fault == "a healed cut":
            cluster.agents["h2"].cut_s = stage.kernel.now()
            stage.kernel.run(6.5)
            cluster.agents["h2"].cut_s = inf
        else:
            cluster.world.after(30, cluster.pause_leader, 30)
        cluster.restart_agent("h0", away_s=1)
        assert stage.results(programs) == [None] * 3


@pytest.mark.parametrize("restarted", [["h0"], ["h1"], ["h2", "h0", "h1"]], ids=str)
@pytest.mark.parametrize("early", ["send", "receive"])
def test_a_route_that_one_end_has_made_needs_no_controller_long_after_a_restart(restarted, early):
    def work(group):
        stage.sleep(0 if group.rank == (early == "receive") else 100)
        out = np.zeros(1)
        if group.rank < 2:
            group.recv(out, 0) if group.rank else group.send(np.ones(1), 1)
        return out[0]

    with staged(3) as stage:
        programs = stage.launch(work, range(3), timeout_s=600)
        for host in restarted:
            stage.kernel.run(10)
            stage.cluster.restart_agent(host, away_s=1)
        stage.kernel.run(15)
        stage.cluster.term.die()
        assert stage.results(programs) == [0, 1, 0]


def test_a_rank_that_was_left_out_does_not_wait_to_resume_a_subgroup_that_nobody_made():
    def work(group):
        stage.sleep(3)
        if group.rank == 3:
            group.subgroup(range(4)).barrier()
        if group.rank == 1:
            stage.sleep(1)
        group.reform()
        stage.sleep(1000)

    with staged(4) as stage:
        programs, cluster = stage.launch(work, range(4), timeout_s=600), stage.cluster
        stage.kernel.run(2)
        for each in programs[3], cluster.agents["h3"]:
            each.freeze()
            cluster.world.after(45, each.thaw)
        stage.kernel.run(1.5)
        cluster.agents["h1"].die()
        cluster.start_agent("h1")
        (error,) = stage.results(programs[3:], within_s=45 + 30)
        assert "host h1 is dead" in str(error)


def test_a_rank_may_close_just_as_its_agent_restarts():
    def work(whole):
        group = whole.subgroup(range(3))
        group.barrier()
        if group.rank == 2:
            stage.sleep(5)
            stage.cluster.restart_agent("h2", 1)
            return whole.close()
        stage.sleep(30)
        return bool(group.send(np.zeros(1), 0) if group.rank else group.recv(np.zeros(1), 1))

    for seed in range(8):
        with staged(3, seed) as stage:
            found = stage.results(stage.launch(work, range(3))[:2])
            require(found == [True] * 2, f"the message failed: {found}")
