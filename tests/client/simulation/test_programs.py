"""What reforms, restarts and other launches do to short programs, each with its old bug."""

import contextlib
from math import inf

import msgspec
import numpy as np
import pytest

from tests.client.simulation.planting import (
    blocked_threads_wait,
    every_host_has_spoken,
    no_holdings,
    nothing,
    outsiders_oust_members,
    planting,
    together,
)
from tests.client.simulation.programs import Program, staged
from tests.simulation.job import Violation, require
from timeweave import CollectiveError, OutcomeUnknown, connect
from timeweave.agent import presence
from timeweave.client import group
from timeweave.client.session import agent_socket, channel, errors_met, joining, resuming
from timeweave.client.subgroups import offspring
from timeweave.control.groups.liveness import attendance, deaths
from timeweave.control.groups.membership import archive, generations, rendezvous, subgroup_steps
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import Holding


def expect(found, *wanted):
    require(found == list(wanted), f"the programs ended with {found}")


def fails(call, *arguments):
    with contextlib.suppress(CollectiveError):
        call(*arguments)
        require(False, "a call succeeded")


def add_up(group):
    total = np.zeros(1, np.int64)
    group.all_reduce(total, np.ones(1, np.int64))
    return int(total[0])


def a_subgroups_call_raises_and_its_parent_reforms():
    def work(group):
        with group.subgroup(range(3)) as part:
            part.abort() if group.rank == 0 else fails(add_up, part)
        group.subgroup(range(3), "another").barrier()
        return str(group.reform().counted), group.reform().counted

    with staged(3) as stage:
        found = stage.results(stage.launch(work, range(3)))
    expect(found, ("Unknown", True), ("False", True), ("False", True))


def a_subgroups_step_is_in_doubt_and_its_parent_reforms():
    def work(group):
        done = 0
        while True:
            buffer = np.ones(1)
            try:
                with group.subgroup(range(3)) as part:
                    part.all_reduce(buffer, buffer)
                done += 1
            except CollectiveError as error:
                doubts.append(isinstance(error, OutcomeUnknown))
                group.reform()
                try:
                    counted = error.result is not None
                except OutcomeUnknown:
                    require(False, "it was not told whether its call counts")
                require(buffer[0] == 1, "its input was overwritten")
                require(not counted or error.result[0] == 3, "its result is wrong")
                return done + counted

    doubts = []
    for seed in range(12):
        with staged(3, seed) as stage:
            programs = stage.launch(work, range(3))
            stage.kernel.run(0.3 + 0.1 * stage.kernel.random.random())
            stage.cluster.agents["h2"].die()
            stage.cluster.start_agent("h2")
            steps = stage.results(programs)
            expect(steps, *[int(steps[0])] * 3)
    assert any(doubts)


def a_call_from_before_the_reform_raises():
    def work(group):
        if group.rank == 0:
            group.abort()
            return [str(group.reform().counted) for _ in range(2)]
        pending = group.start.barrier()
        first = group.reform().counted
        fails(pending.wait)
        return [str(first), str(group.reform().counted)]

    with staged(2) as stage:
        expect(
            stage.results(stage.launch(work, range(2))), ["False", "Unknown"], ["Unknown", "False"]
        )


def an_old_subgroups_call_has_failed_unseen():
    def work(group):
        buffer, part = np.ones(1), group.subgroup(range(2))
        part.start.all_reduce(buffer, buffer).join() if group.rank else part.abort()
        fails(group.barrier) if group.rank else group.abort()
        group.reform()
        group.all_reduce(buffer, buffer)
        return buffer[0]

    with staged(2) as stage:
        expect(stage.results(stage.launch(work, range(2))), 2, 2)


def a_routine_reform_follows_a_failure_that_nobody_met():
    def work(group):
        out = np.zeros(1)
        if group.rank:
            group.start.all_reduce(out, np.ones(1))
        stage.sleep(1)
        if not group.rank:
            group.abort()
        stage.sleep(1)
        group.reform()
        fails(group.all_reduce, np.zeros(1), out)
        group.reform()
        out[:] = 1
        group.all_reduce(out, out)
        return out[0]

    with staged(2) as stage:
        expect(stage.results(stage.launch(work, range(2))), 2, 2)


def a_rank_reforms_in_place_of_making_a_subgroup():
    def work(group):
        if group.rank:
            fails(group.subgroup(range(3)).barrier)
        return group.reform().members

    with staged(3) as stage:
        expect(stage.results(stage.launch(work, range(3)), within_s=10), *[(0, 1, 2)] * 3)


def a_rank_reforms_after_its_new_subgroup_has_failed_on_it_alone(before=nothing):
    """It has no agent to say so through, and the others take their error for a restart."""

    def work(group):
        group.barrier()
        stage.sleep(1)
        with group.subgroup(range(3)) as part:
            if group.rank == 2:
                before(stage.cluster)
                stage.cluster.agents["h2"].die()
                stage.cluster.start_agent("h2")
            fails(part.barrier)
        return group.reform().members

    with staged(3) as stage, pytest.MonkeyPatch.context() as patch:
        patch.setattr(channel.Channel, "_is_due_to_restart", lambda self, _: self.is_new_subgroup)
        expect(stage.results(stage.launch(work, range(3)), within_s=20), *[(0, 1, 2)] * 3)


def so_it_does_when_no_leader_has_seen_its_agent_die():
    a_rank_reforms_after_its_new_subgroup_has_failed_on_it_alone(lambda it: it.kill_leader())


def a_rank_is_busy_and_no_root_can_tell_it():
    def work(group):
        group.barrier()
        stage.sleep(20 if group.rank == 4 else 5)
        return group.reform().members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        stage.kernel.run(4)
        for process in programs[0], stage.cluster.agents["h0"]:
            process.freeze()
        stage.cluster.agents["h4"].cut_s = stage.kernel.now()  # the model's verdicts need no root
        stage.cluster.world.after(15, setattr, stage.cluster.agents["h4"], "cut_s", inf)
        expect(stage.results(programs[1:]), *[(1, 2, 3, 4)] * 4)


def a_late_ranks_call_waits_for_a_frozen_root():
    def work(group):
        group.barrier()
        stage.sleep(15 if group.rank == 4 else 5)
        if group.rank == 4:
            fails(group.barrier)
            agent.cut_s = inf  # which stood for the root's silence
        return group.reform().members

    with staged(5) as stage:
        programs, agent = stage.launch(work, range(5)), stage.cluster.agents["h4"]
        stage.kernel.run(4)
        for process in programs[0], stage.cluster.agents["h0"]:
            process.freeze()
        agent.cut_s = stage.kernel.now()
        expect(stage.results(programs[1:]), *[(1, 2, 3, 4)] * 4)


def a_rank_is_slow_to_hear_of_a_reform(disturb=nothing):
    def work(group):
        group.barrier()
        stage.sleep(15 if group.rank == 4 else 5)
        return group.reform().members

    with staged(5) as stage:
        programs, agent = stage.launch(work, range(5)), stage.cluster.agents["h4"]
        stage.kernel.run(4)
        agent.cut_s = stage.kernel.now()
        stage.cluster.world.after(8, setattr, agent, "cut_s", inf)
        disturb(stage.cluster)
        expect(stage.results(programs), *[(0, 1, 2, 3, 4)] * 5)


def and_a_new_leader_is_slow_to_hear_of_it():
    def disturb(cluster):
        cluster.kill_leader()
        cluster.agents["h4"].stop()
        cluster.world.after(5.5, cluster.agents["h4"].go_on)

    a_rank_is_slow_to_hear_of_a_reform(disturb)


def the_smaller_side_comes_first():
    def work(group):
        group.barrier()
        stage.sleep(5 if group.rank == 3 else 60)
        return group.reform(min_size=1).members

    with staged(4) as stage:
        programs = stage.launch(work, range(4), timeout_s=300, min_size=1)
        stage.kernel.run(4)
        stage.cluster.agents["h3"].cut_s = stage.kernel.now()
        found = stage.results(programs[:3])
        require(all(isinstance(each, tuple) for each in found), f"they were told {found}")


def a_rank_has_yet_to_make_a_subgroup_that_reforms():
    def work(group):
        group.barrier()
        stage.sleep(20 if group.rank == 2 else 4)
        part = group.subgroup(range(5))
        fails(part.barrier)
        return part.reform().members

    with staged(5) as stage:
        programs = stage.launch(work, range(5))
        stage.kernel.run(5)
        stage.kill(4, programs[4])
        expect(stage.results(programs[:4]), *[(0, 1, 2, 3)] * 4)


def a_rank_has_closed_a_subgroup_that_reforms():
    def work(group):
        part = group.subgroup(range(3))
        return part.reform().members if group.rank else part.close()

    with staged(3) as stage:
        expect(stage.results(stage.launch(work, range(3)), within_s=10), None, (1, 2), (1, 2))


def a_reform_falls_into_a_restart():
    def work(group):
        group.barrier()
        stage.sleep(2)
        return group.reform().members

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(1)
        stage.cluster.restart_agent("h2", away_s=15)
        expect(stage.results(programs), *[(0, 1, 2)] * 3)


def an_agent_restarts_between_two_tries_of_a_reform():
    def interrupt(joiner, *arguments, real=joining.Joiner._ask):
        answer = real(joiner, *arguments)
        if joiner is interrupted.get("joiner") and answer.membership:
            interrupted.clear()
            raise KeyboardInterrupt
        return answer

    def work(group):
        group.barrier()
        if group.rank == 2:
            interrupted["joiner"] = group._joiner
            with pytest.raises(KeyboardInterrupt):
                group.reform()
            stage.cluster.restart_agent("h2", away_s=0.5)
            stage.sleep(10)
        group.reform()
        return add_up(group)

    interrupted = {}
    with staged(3) as stage, pytest.MonkeyPatch.context() as patch:
        patch.setattr(joining.Joiner, "_ask", interrupt)
        expect(stage.results(stage.launch(work, range(3))), 3, 3, 3)


def a_rank_is_slow_to_try_its_reform_again():
    def work(group):
        group.barrier()
        if group.rank == 2:
            group.arrival_timeout_s = 1
            fails(group.reform)
        stage.sleep(20)
        return group.reform().members

    with staged(3) as stage:
        expect(stage.results(stage.launch(work, range(3))), *[(0, 1, 2)] * 3)


def an_agent_is_paused_as_a_reform_begins(before=nothing):
    def work(group):
        stage.sleep(5)
        before(group)
        return group.reform().members

    with staged(4) as stage:
        programs, agent = stage.launch(work, range(4)), stage.cluster.agents["h2"]
        stage.cluster.world.after(4, agent.freeze)
        stage.cluster.world.after(18, agent.thaw)
        expect(stage.results(programs), *[(0, 1, 2, 3)] * 4)


def so_it_is_after_a_failure():
    an_agent_is_paused_as_a_reform_begins(lambda group: group.abort())


def a_group_is_closed_while_an_agent_is_away():
    def work(first):
        with first:
            first.barrier()
            stage.sleep(2)
        stage.sleep(8)
        own = first._identity
        again = connect(
            10,
            state_dir=own.state.path,
            host=own.host,
            launch="launch",
            job="default",
            ranks=own.ranks,
            size=2,
        )
        return add_up(again)

    with staged(2) as stage:
        programs = stage.launch(work, range(2))
        stage.kernel.run(1)
        stage.cluster.restart_agent("h1", away_s=3)
        expect(stage.results(programs), 2, 2)


def an_agent_pauses_as_its_rank_is_admitted():
    """First while that rank asks the controllers itself, and then while it greets the agent."""
    for late_s in (6.5, 8):
        _pause_an_agent_and_admit_its_rank(late_s)


def _pause_an_agent_and_admit_its_rank(late_s: float):
    def work(group):
        stage.sleep(5 + late_s * (group.rank == 2))
        group.reform()
        return add_up(group)

    with staged(3) as stage:
        programs, agent = stage.launch(work, range(3)), stage.cluster.agents["h1"]
        stage.cluster.world.after(8.5, agent.freeze)
        stage.cluster.world.after(16.5, agent.thaw)
        expect(stage.results(programs), 3, 3, 3)


def greet(group):
    """Rank 0's first message to rank 1."""
    inbox = np.zeros(1)
    group.recv(inbox, 0) if group.rank else group.send(np.ones(1), 1)
    return bool(inbox[0] or not group.rank)


def subgroups_are_made_after_a_restart_with_no_controller():
    def work(group):
        group.barrier()
        stage.sleep(10)
        return greet(group) and add_up(group.subgroup(range(2)))

    with staged(2) as stage:
        programs = stage.launch(work, range(2))
        stage.kernel.run(1)
        stage.cluster.restart_agent("h1", away_s=0.5)
        stage.kernel.run(8)
        stage.cluster.term.die()
        expect(stage.results(programs), 2, 2)


def ranks_make_a_subgroup_on_either_side_of_a_restart():
    for early_s in 0.5, 1.05, 1.5, 2.02:

        def work(group, early_s=early_s):
            group.barrier()
            stage.sleep(10 if group.rank else early_s)
            return add_up(group.subgroup(range(3)))

        with staged(3) as stage:
            programs = stage.launch(work, range(3))
            stage.kernel.run(1)
            stage.cluster.restart_agent("h1", away_s=1)
            expect(stage.results(programs), 3, 3, 3)


def a_rank_has_finished_before_a_restart(finish_s=0.0):
    def work(group):
        group.barrier()
        stage.sleep(finish_s if group.rank == 2 else 10)
        return group.close() if group.rank == 2 else greet(group)

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(2)
        stage.cluster.restart_agent("h1", away_s=2)
        expect(stage.results(programs), True, True, None)


def a_rank_finishes_during_a_restart():
    a_rank_has_finished_before_a_restart(finish_s=3)


def a_host_is_killed_while_its_agent_is_away():
    def work(group):
        with contextlib.suppress(CollectiveError):
            while group.barrier():
                stage.sleep(0.1)
        return group.reform().members

    for after_s in 2, 8:
        with staged(3) as stage:
            programs = stage.launch(work, range(3))
            stage.kernel.run(1)
            stage.cluster.restart_agent("h2", away_s=1000)
            stage.kernel.run(after_s)
            programs[2].die()
            expect(stage.results(programs[:2], within_s=8), (0, 1), (0, 1))


def a_replaced_process_ends_long_after():
    def work(group):
        while not group.generation or group.size < 3:
            stage.sleep(5)
            group._reform(admit=True)
        group.barrier()
        stage.sleep(50)
        return add_up(group)

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(1)
        old, programs[2] = programs[2], Program(stage.cluster, work, 2, 3, 2, 60, admit=True)
        old.freeze()
        stage.kernel.run(50)
        old.die()
        stage.kernel.run(2)
        stage.cluster.restart_agent("h2", away_s=1)
        expect(stage.results(programs), 3, 3, 3)


def a_second_launch_waits(hosts, disturb):
    def running(group):
        for _ in range(5):
            stage.sleep(3 + group.rank * 0.3)
            add_up(group)
            stage.sleep(group.rank * 0.3)
            disturb(group, stage)
        with group:
            return group.hosts

    with staged(6) as stage:
        first = stage.launch(running, range(3))
        stage.kernel.run(1)
        second = stage.launch(lambda it: (it.hosts, first[0].ended), hosts, 100, admit=True)
        expect(stage.results(first), *[("h0", "h1", "h2")] * 3)
        expect(stage.results(second), *[(tuple(f"h{i}" for i in hosts), True)] * len(hosts))


def a_second_launch_waits_while_the_first_admits():
    for hosts in (3, 4, 5), (0, 1, 2), (3, 4):
        a_second_launch_waits(hosts, lambda group, _: group._reform(admit=True))


def a_second_launch_waits_while_an_agent_restarts():
    def restart(group, stage):
        if group.rank == 1 and not group.generation and not hasattr(stage, "restarted"):
            stage.restarted = stage.cluster.restart_agent("h1", away_s=1)

    for hosts in (3, 4, 5), (3, 4):
        a_second_launch_waits(hosts, restart)


def a_second_launch_waits_while_the_first_loses_a_host():
    def running(group):
        stage.sleep(5)
        return group._reform(admit=True).members

    with staged(6) as stage:
        first = stage.launch(running, range(3))
        stage.kernel.run(1)
        stage.launch(nothing, (3, 4, 5), admit=True)
        stage.kill(2, first[2])
        expect(stage.results(first[:2]), (0, 1), (0, 1))


def a_name_is_used_again_on_an_empty_store():
    def work(group):
        with group, group.subgroup(range(2)) as part:
            return add_up(group), add_up(part), greet(group)

    with staged(2) as stage:
        for _ in range(2):
            expect(stage.results(stage.launch(work, range(2))), *[(2, 2, True)] * 2)
            stage.kernel.run(1)
            stage.cluster.entries.pop(f"{archive.PREFIX}default:launch:0")


def a_launch_whose_first_host_died_starts_elsewhere(dead=(0,)):
    with staged(6) as stage:
        stage.cluster.listed.append("default:launch:0")  # its root never reports its end
        first = stage.launch(lambda group: stage.sleep(5) or group.close(), range(3))
        stage.kernel.run(4)
        for host in dead:
            stage.kill(host, first[host])
        stage.kernel.run(10)
        expect(stage.results(stage.launch(add_up, (3, 4, 5), timeout_s=10)), 3, 3, 3)


def a_launch_whose_hosts_all_died_starts_elsewhere():
    a_launch_whose_first_host_died_starts_elsewhere(dead=range(3))


def errors_elsewhere_are_ignored(monkeypatch):
    def in_question(self, real=errors_met.ErrorsMet.in_question):
        self._drop(lambda each, _: not each.is_own)
        return real(self)

    monkeypatch.setattr(errors_met.ErrorsMet, "in_question", in_question)


def only_own_failures_are_forgotten(self):
    self._hazards.forget(self._channel)


def heirs_hold_the_name(self, name="", real=presence.Reporter.holdings):
    return real(self, name) or [Holding(name, 0, heir.ranks) for heir in self._heirs]


def the_socket_is_dropped(monkeypatch):
    dropped = property(nothing, lambda _, agent: agent and agent.close())
    monkeypatch.setattr(joining.Joiner, "_agent", dropped, raising=False)


def a_slow_agent_is_hung_up_on(monkeypatch):
    def greet(self, *arguments, real=agent_socket.AgentSocket.greet):
        try:
            return real(self, *arguments)
        except TimeoutError:
            raise EOFError from None

    monkeypatch.setattr(agent_socket.AgentSocket, "greet", greet)


def departures_have_no_type(monkeypatch):
    def give_up(self, reason, _=None, real=resuming.Resumption.give_up):
        real(self, reason, Departure.NONE)

    monkeypatch.setattr(resuming.Resumption, "give_up", give_up)


def launches_have_no_id(monkeypatch):
    def membership(*fields, real=generations.Membership, **_):
        return real(*fields[:5])

    msgspec.msgpack.Decoder(generations.Record)  # reads its annotations while they name the class
    monkeypatch.setattr(generations, "Membership", membership)


def any_exit_counts(self, group, _, *rest, real=deaths.Deaths.exits):
    return real(self, group, {}, *rest)


def new_agents_for_all(self, resumed, _):
    self._base = resumed


BUGS = {
    a_subgroups_call_raises_and_its_parent_reforms: errors_elsewhere_are_ignored,
    a_subgroups_step_is_in_doubt_and_its_parent_reforms: planting(
        subgroup_steps, "sure_step", nothing
    ),
    a_call_from_before_the_reform_raises: errors_elsewhere_are_ignored,
    an_old_subgroups_call_has_failed_unseen: planting(
        group.Group, "_forget_failures", only_own_failures_are_forgotten
    ),
    a_rank_reforms_in_place_of_making_a_subgroup: together(
        planting(offspring.Offspring, "waiting", lambda _: {}), blocked_threads_wait
    ),
    a_rank_reforms_after_its_new_subgroup_has_failed_on_it_alone: together(
        planting(offspring.Offspring, "usable", offspring.Offspring.unused),
        blocked_threads_wait,
        planting(deaths.Deaths, "replaced_agents", lambda *_: ()),
    ),
    so_it_does_when_no_leader_has_seen_its_agent_die: together(
        planting(offspring.Offspring, "usable", offspring.Offspring.unused), blocked_threads_wait
    ),
    a_rank_is_busy_and_no_root_can_tell_it: no_holdings,
    a_routine_reform_follows_a_failure_that_nobody_met: planting(
        group.Group, "_forget_failures", only_own_failures_are_forgotten
    ),
    a_late_ranks_call_waits_for_a_frozen_root: planting(presence.Reporter, "_tell", nothing),
    an_agent_is_paused_as_a_reform_begins: together(
        planting(joining, "PAUSED_S", 0),
        planting(attendance, "PAUSE_S", attendance.HOLDING_LIFE_S),
    ),
    so_it_is_after_a_failure: planting(joining, "PAUSED_S", 0),
    a_group_is_closed_while_an_agent_is_away: planting(
        presence.Reporter, "holdings", heirs_hold_the_name
    ),
    a_rank_is_slow_to_hear_of_a_reform: no_holdings,
    and_a_new_leader_is_slow_to_hear_of_it: every_host_has_spoken,
    the_smaller_side_comes_first: no_holdings,
    a_rank_has_yet_to_make_a_subgroup_that_reforms: no_holdings,
    a_rank_has_closed_a_subgroup_that_reforms: planting(
        attendance.Attendance, "_yet_to_make", lambda self, _, member: set(member.ranks)
    ),
    a_reform_falls_into_a_restart: planting(deaths.Deaths, "is_restarting", nothing),
    an_agent_restarts_between_two_tries_of_a_reform: the_socket_is_dropped,
    a_rank_is_slow_to_try_its_reform_again: the_socket_is_dropped,
    an_agent_pauses_as_its_rank_is_admitted: a_slow_agent_is_hung_up_on,
    subgroups_are_made_after_a_restart_with_no_controller: planting(
        offspring.Offspring, "advance", nothing
    ),
    ranks_make_a_subgroup_on_either_side_of_a_restart: planting(
        offspring.Offspring, "advance", new_agents_for_all
    ),
    a_rank_has_finished_before_a_restart: planting(channel.Channel, "_has_lost_an_agent", nothing),
    a_rank_finishes_during_a_restart: departures_have_no_type,
    a_host_is_killed_while_its_agent_is_away: planting(deaths.Deaths, "hear_rank", nothing),
    a_replaced_process_ends_long_after: planting(deaths.Deaths, "exits", any_exit_counts),
    a_second_launch_waits_while_the_first_admits: together(
        outsiders_oust_members, planting(attendance.Attendance, "_holders", lambda *_: ())
    ),
    a_second_launch_waits_while_an_agent_restarts: together(
        planting(attendance.Attendance, "still_running", lambda *_: (set(), False)),
        planting(rendezvous, "_other_size", nothing),
    ),
    a_second_launch_waits_while_the_first_loses_a_host: outsiders_oust_members,
    a_name_is_used_again_on_an_empty_store: launches_have_no_id,
    a_launch_whose_first_host_died_starts_elsewhere: no_holdings,
    a_launch_whose_hosts_all_died_starts_elsewhere: planting(
        deaths.Deaths, "has_ended", lambda *_: False
    ),
}


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_the_program_ends_well(scenario):
    scenario()


@pytest.mark.parametrize("scenario", BUGS, ids=lambda each: each.__name__)
def test_its_planted_bug_is_caught(scenario, monkeypatch):
    BUGS[scenario](monkeypatch)
    with pytest.raises(Violation):
        scenario()
