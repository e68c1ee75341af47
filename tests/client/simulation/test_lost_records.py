"""A restore takes a group's record back to before a reform."""

import numpy as np
import pytest

import timeweave
from tests.client.simulation.programs import Program, Script, keywords, staged
from tests.client.simulation.sharded import sharded, strike
from timeweave import CollectiveError
from timeweave.control.storage.store import EPOCH_KEY, Entry, new_epoch


def restore(cluster, backup):
    """All controllers start, on these records."""
    cluster.kill_leader()
    cluster.entries.clear()
    cluster.entries.update(backup | {EPOCH_KEY: Entry(EPOCH_KEY, new_epoch()[EPOCH_KEY], 1)})


def freeze(stage, programs, ranks):
    for rank in ranks:
        for each in programs[rank], stage.cluster.agents[f"h{rank}"]:
            each.freeze()
            stage.cluster.world.after(60, each.thaw)


@pytest.mark.parametrize("admit", [False, True], ids=["plain", "admitting"])
@pytest.mark.parametrize("is_heard", [True, False], ids=["heard", "unheard"])
def test_ranks_that_were_left_out_do_not_go_on_alone_after_a_restore(is_heard, admit):
    assert restore_and_reform(is_heard, admit) == [[(0, 1)]] * 2 + [[]] * 2


@pytest.mark.parametrize("is_heard", [True, False], ids=["heard", "unheard"])
def test_nor_do_those_of_a_subgroup_that_had_no_record(is_heard):
    assert restore_and_reform(is_heard, in_subgroup=True) == [[(0, 1)]] * 2 + [[]] * 2


def restore_and_reform(is_heard, admit=False, in_subgroup=False):
    """Ranks 0 and 1 go on while the others are frozen, and those wake after the restore."""

    def work(group):
        group = group.subgroup(range(4)) if in_subgroup else group
        group.barrier()
        stage.sleep(5)
        group.arrival_timeout_s, seen = 10, []
        with pytest.raises(CollectiveError, match=r"no record of this group|gone on alone"):
            seen.append(group._reform(admit=admit).members)
            stage.sleep(due_s - stage.kernel.now())
            group._reform(admit=admit)
        return seen

    with staged(4) as stage:
        cluster, due_s = stage.cluster, stage.kernel.now() + 150
        programs = stage.launch(work, range(4), admit=admit)
        stage.kernel.run(2)
        backup = dict(cluster.entries)
        freeze(stage, programs, (2, 3))
        stage.kernel.run(50)
        restore(cluster, backup)
        freeze(stage, programs, () if is_heard else (0, 1))
        return stage.results(programs)


@pytest.mark.parametrize("hosts", [(0, 1), (2, 3)], ids=["same hosts", "others"])
def test_ranks_that_were_all_replaced_do_not_confirm_their_own_generation(hosts):
    """They freeze in a long step until it has failed, and wake after the restore, still busy."""

    def start(who, rank, host):
        def compute(group, state):
            if who == "old" and state.step == 5 and not group.generation:
                if rank:
                    group.start.barrier()
                for _ in range(30):
                    stage.sleep(1)
            stage.sleep(0.5)
            group.barrier()
            stepped_s[who] = stage.kernel.now()

        options = keywords(stage.cluster, rank, 2, host) | {"restore": lambda _: 0}
        job = timeweave.State(), compute, lambda *_: None, 10**6
        return Script(stage.cluster, lambda: timeweave.run(*job, **options))

    with staged(4) as stage:
        old, stepped_s = [start("old", rank, rank) for rank in range(2)], {}
        stage.kernel.run(10)
        backup, frozen_s = dict(stage.cluster.entries), stage.kernel.now()
        for each in old:
            each.freeze()
        stage.kernel.run(40)
        for rank, host in enumerate(hosts):
            start("new", rank, host)
        stage.kernel.run(40)
        restore(stage.cluster, backup)
        stage.kernel.run(10)
        for each in old:
            each.thaw()
        stage.kernel.run(100)
        assert stepped_s["old"] < frozen_s and stepped_s["new"] > stage.kernel.now() - 2


def survivors_of(disturb, lost_after_s):
    """Half of the hosts are lost for good, so long after `disturb(cluster)`."""

    def work(group):
        group.barrier()
        stage.sleep(5 + lost_after_s)
        return group.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(4)
        disturb(stage.cluster)
        stage.kernel.run(lost_after_s)
        for rank in 2, 3:
            stage.kill(rank, programs[rank])
        stage.cluster.kill_leader() if lost_after_s else None
        return stage.results(programs[:2])


def test_a_launch_that_a_restore_has_not_touched_may_still_lose_half():
    def disturb(cluster):
        restore(cluster, dict(cluster.entries))

    assert survivors_of(disturb, 8) == [(0, 1)] * 2


def test_so_may_a_subgroup_that_it_makes_once_it_has_reformed():
    def work(group):
        stage.sleep(12)
        group.reform()
        subgroup = group.subgroup(range(4))
        subgroup.barrier()
        stage.sleep(13)
        return subgroup.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(4)
        restore(stage.cluster, dict(stage.cluster.entries))
        stage.kernel.run(16)
        for rank in 2, 3:
            stage.kill(rank, programs[rank])
        stage.cluster.kill_leader()
        assert stage.results(programs[:2]) == [(0, 1)] * 2


def test_half_of_a_subgroup_does_not_go_on_after_the_other_half_has_and_has_closed():
    def work(group):
        with group.subgroup(range(4)) as subgroup:
            subgroup.barrier()
            stage.sleep(5 if group.rank < 2 else 80)
            subgroup.arrival_timeout_s = 10
            try:
                members = subgroup.reform().members
            except CollectiveError as error:
                members = "the controllers have restarted" in str(error)
        stage.sleep(150)
        return members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(2)
        backup = dict(stage.cluster.entries)
        stage.kernel.run(50)
        restore(stage.cluster, backup)
        assert stage.results(programs, 400) == [(0, 1), (0, 1), True, True]


def test_with_the_store_intact_half_go_on_under_a_leader_that_never_heard_the_rest():
    assert survivors_of(lambda cluster: cluster.kill_leader(), 0) == [(0, 1)] * 2


def test_all_members_may_reform_at_once_after_a_restore():
    def work(group):
        stage.sleep(5)
        return group.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(4.9)
        restore(stage.cluster, dict(stage.cluster.entries))
        assert stage.results(programs, within_s=5) == [(0, 1, 2, 3)] * 4


@pytest.mark.parametrize("was_resumed", [False, True], ids=["reformed", "resumed"])
def test_steps_and_subgroups_go_on_from_a_generation_that_the_backup_lacks(was_resumed):
    def work(group):
        seen = []
        for turn in range(3):
            stage.sleep(10)
            if turn or not was_resumed:
                group.reform()
            total = np.ones(1)
            seen.append((group.generation, group.barrier().step))
            with group.subgroup(range(3)) as subgroup:
                subgroup.all_reduce(total, total)
            assert total == 3
        return seen

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        backup = dict(stage.cluster.entries)
        if was_resumed:
            stage.cluster.restart_agent("h1", away_s=1)
        stage.kernel.run(12)
        restore(stage.cluster, backup)
        seen, *others = stage.results(programs)
        assert others == [seen] * 2
        assert all(list(numbers) == sorted(set(numbers)) for numbers in zip(*seen, strict=True))


def test_no_generation_comes_twice_though_a_later_backup_has_more_resumptions():
    def work(group):
        seen = []
        for _ in range(3):
            stage.sleep(20)
            group.reform()
            seen.append(group.generation)
            with group.subgroup(range(3)) as subgroup:
                subgroup.barrier()
        return seen

    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        backups = [dict(stage.cluster.entries)]
        stage.cluster.restart_agent("h1", away_s=1)
        stage.kernel.run(9)
        backups.append(dict(stage.cluster.entries))
        for backup in backups:
            stage.kernel.run(20)
            restore(stage.cluster, backup)
        for seen in stage.results(programs):
            assert seen == sorted(set(seen))


def test_nor_does_an_older_subgroup_then_go_on_twice():
    """Ranks 0 and 1 go on in it between the restores, and the others ask after both."""

    def work(group):
        def sleep_until(at_s):
            stage.sleep(began_s + at_s - stage.kernel.now())

        for at_s in 70, 82, 94:
            sleep_until(at_s)
            group.reform()
        subgroup = group.subgroup(range(4))
        subgroup.barrier()
        subgroup.arrival_timeout_s = 10
        sleep_until(100)
        if group.rank < 2:
            assert subgroup.reform().members == (0, 1)
            subgroup.close()
        sleep_until(190)
        assert group.reform().members == (0, 1, 2, 3)
        sleep_until(210)
        if group.rank >= 2:
            with pytest.raises(CollectiveError, match="the controllers have restarted"):
                subgroup.reform()
        sleep_until(320)
        return True

    with staged(4) as stage:
        began_s, programs = stage.kernel.now(), stage.launch(work, range(4))
        stage.kernel.run(3)
        first = dict(stage.cluster.entries)
        for _ in range(2):
            stage.cluster.restart_agent("h1", away_s=1)
            stage.kernel.run(29)
        second = dict(stage.cluster.entries)
        stage.kernel.run(19)
        restore(stage.cluster, first)
        stage.kernel.run(18)
        freeze(stage, programs, (2, 3))
        stage.kernel.run(80)
        restore(stage.cluster, second)
        assert stage.results(programs) == [True] * 4


@pytest.mark.parametrize("is_back", [False, True], ids=["silent", "left out"])
def test_no_part_of_a_launch_goes_on_from_such_a_generation(is_back):
    """Ranks 0 and 1 have gone on again without the others, who ask from the generation before."""

    def work(group):
        stage.sleep(5)
        group.reform()
        stage.sleep(5)
        group.arrival_timeout_s = 10
        if group.rank < 2:
            assert group.reform().members == (0, 1)
        stage.sleep(due_s - stage.kernel.now() + 500 * (group.rank < 2 and not is_back))
        with pytest.raises(CollectiveError, match="no record of this group"):
            group.reform()
        return True

    with staged(4) as stage:
        due_s, programs = stage.kernel.now() + 80, stage.launch(work, range(4))
        stage.kernel.run(2)
        backup = dict(stage.cluster.entries)
        stage.kernel.run(60)
        restore(stage.cluster, backup)
        assert stage.results(programs[2 * (not is_back) :]) == [True] * (2 + 2 * is_back)


def restart_all(cluster, down_s):
    """All controllers are down for so long, and come back with their disks."""
    cluster.term.die()
    cluster.entries[EPOCH_KEY] = Entry(EPOCH_KEY, new_epoch()[EPOCH_KEY], 1)
    cluster.world.after(down_s, cluster.elect)


@pytest.mark.parametrize("per_host", [1, 2])
@pytest.mark.parametrize("kind", ["kill", "freeze", "cut", "exit"])
def test_a_spare_takes_over_from_a_host_that_is_lost_while_all_controllers_are_down(kind, per_host):
    with sharded(per_host=per_host) as job:
        before = job.present
        restart_all(job.cluster, 10)
        strike(job, kind, "h0")
        job.make_steps(3)
        assert job.present == tuple("h4" if host == "h0" else host for host in before)


@pytest.mark.parametrize("has_agent", [True, False])
def test_half_go_on_after_a_restart_only_if_agents_saw_the_other_half_exit(has_agent):
    def work(group):
        group.barrier()
        stage.sleep(10)
        return group.reform().members

    with staged(2) as stage:
        stays, exits = stage.launch(work, range(2))
        stage.kernel.run(4)
        restart_all(stage.cluster, 20)
        exits.die() if has_agent else stage.kill(1, exits)
        (result,) = stage.results([stays])
        assert result == (0,) if has_agent else "rank 1 may have gone on alone" in str(result)


@pytest.mark.parametrize("has_gone_on", [False, True])
def test_or_if_their_next_agents_know_where_they_ended(has_gone_on):
    def work(group):
        group.barrier()
        stage.sleep(5 if has_gone_on and group.rank else 60)
        members = group.reform().members
        stage.sleep(100)
        return members

    with staged(2) as stage:
        stays, crashes = stage.launch(work, range(2))
        stage.kernel.run(2)
        backup = dict(stage.cluster.entries)
        freeze(stage, [stays], [0])
        stage.kernel.run(50)
        restore(stage.cluster, backup)
        stage.kill(1, crashes)
        stage.cluster.start_agent("h1")
        (result,) = stage.results([stays], 400)
        assert "no record of this group" in str(result) if has_gone_on else result == (0,)


def test_half_of_an_older_subgroup_go_on_once_it_has_been_seen_working():
    def work(group):
        subgroup = group.subgroup(range(4))
        subgroup.barrier()
        stage.sleep(15)
        return subgroup.reform().members

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        stage.kernel.run(4)
        restart_all(stage.cluster, 1)
        stage.kernel.run(6)
        for rank in 2, 3:
            stage.kill(rank, programs[rank])
        assert stage.results(programs[:2]) == [(0, 1)] * 2


@pytest.mark.parametrize("kind", ["kill", "exit", "freeze"])
def test_spares_take_the_place_of_most_hosts_only_if_those_are_known_to_have_ended(kind):
    def start(host):
        def compute(group, state):
            stage.sleep(0.5)
            group.barrier()
            stepped_s[host] = stage.kernel.now()

        job = timeweave.State(), compute, lambda *_: None, 10**6
        options = keywords(stage.cluster, host, 5, host) | {"spares": 2}
        return Script(stage.cluster, lambda: timeweave.run(*job, **options))

    with staged(5) as stage:
        stepped_s, scripts = {}, list(map(start, range(5)))
        stage.kernel.run(10)
        if kind == "freeze":
            freeze(stage, scripts, (1, 2))
        for host in (1, 2) * (kind != "freeze"):
            stage.kill(host, scripts[host]) if kind == "kill" else scripts[host].die()
        stage.kernel.run(55)
        assert set(stepped_s) == ({0, 1, 2} if kind == "freeze" else {0, 1, 2, 3, 4})
        stage.kernel.run(30)
        assert stepped_s[0] > stage.kernel.now() - 2


def test_the_exits_of_a_launch_that_a_restore_has_ended_do_not_hold_up_the_next():
    def reforms_often(group):
        for _ in range(3):
            group.reform()
        stage.sleep(100)

    def work(group):
        group.barrier()
        stage.sleep(30)
        return group.reform().members

    with staged(4) as stage:
        first = stage.launch(reforms_often, range(4))
        stage.kernel.run(10)
        for each in first:
            each.die()
        stage.kernel.run(5)
        restore(stage.cluster, {})
        programs = stage.launch(work, range(4))
        stage.kernel.run(15)
        restart_all(stage.cluster, 1)
        stage.kernel.run(6)
        for rank in 2, 3:
            stage.kill(rank, programs[rank])
        assert stage.results(programs[:2]) == [(0, 1)] * 2


def test_an_agents_restart_fails_no_call_though_all_controllers_are_down_for_most_of_it():
    """A process that waits to be admitted makes no difference."""

    def work(group):
        group.barrier()
        stage.sleep(5)
        group.barrier()
        return group.generation

    with staged(4) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(4)
        Program(stage.cluster, work, 0, 3, 3, 60, admit=True)
        restart_all(stage.cluster, 20)
        stage.cluster.restart_agent("h1", away_s=1)
        assert stage.results(programs) == [0] * 3
