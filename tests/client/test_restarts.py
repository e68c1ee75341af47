"""An agent's orderly restart costs its jobs a pause, and nothing else."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from benchmarks.rolling import roll
from tests.client.ranks import Job, everywhere, run_checked, star, succeed
from tests.client.test_failures import all_fail, start_rank
from tests.waiting import eventually
from timeweave import CollectiveError, InputError
from timeweave.client.session import resuming
from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.model.faults import Fault
from timeweave.testbed import api

pytestmark = pytest.mark.cluster


def test_no_call_fails_while_agents_and_controllers_are_rolled(tmp_path):
    try:
        find_etcd()
    except InputError as error:
        pytest.skip(str(error))
    topology = star(2, 1, 1, 1)
    with api.up(topology, tmp_path / "state", controllers=3, shaped=False, workers=1) as rolled:
        pauses = roll(rolled, tmp_path, hasty=True)
    assert (len(pauses.agents), len(pauses.controllers)) == (4, 3)


@pytest.mark.parametrize("host", ["h0", "h1"], ids=["the root", "a member"])
@pytest.mark.parametrize("early", [(), (0,), (1,), (1, 2)], ids=str)
def test_a_subgroup_works_whichever_of_its_ranks_made_it_before_the_restart(bed, host, early):
    with Job(bed, [1, 1, 1]).groups() as groups:
        run_checked(groups, "all-gather", 0)
        made = {rank: groups[rank].subgroup(range(3)) for rank in early}
        calls = [subgroup.start.barrier() for subgroup in made.values()]
        bed.fault(Fault("restart-agent", host=host))
        run_checked(groups, "all-gather", 1)
        subgroups = [made.get(group.rank) or group.subgroup(range(3)) for group in groups]
        calls += [each.start.barrier() for each in subgroups if each.rank not in early]
        assert [call.wait().step for call in calls] == [0] * 3
        run_checked(subgroups, "all-to-all", 2)
        assert groups[0].generation == 0
        outcomes = succeed(lambda group: group.reform(), groups)
        assert {(each.generation, each.members) for each in outcomes} == {(1, (0, 1, 2))}


def test_a_restart_outlasts_a_pause_of_the_root(bed):
    """One group holds a result that lacks only the root's vote, and the other lacks its data."""
    with Job(bed, [1, 1, 1]).groups() as held, Job(bed, [1, 1, 1]).groups() as lacking:
        succeed(lambda group: group.barrier(), held)
        succeed(lambda group: group.all_gather(np.empty(3), np.ones(1)), lacking)
        calls, root = [held[0].start.barrier()], bed.describe().pids["h0"]
        time.sleep(0.5)
        os.kill(root, signal.SIGSTOP)
        threading.Timer(15, os.kill, (root, signal.SIGCONT)).start()
        calls += [group.start.barrier() for group in held[1:]]
        outs = np.zeros((3, 3))
        calls += [each.start.all_gather(outs[each.rank], np.ones(1)) for each in lacking]
        time.sleep(0.5)
        bed.fault(Fault("restart-agent", host="h1"))
        for call in calls:
            call.wait()
        assert outs.all()


def test_a_root_that_stays_paused_is_named_by_the_host_that_restarts(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        succeed(lambda group: group.barrier(), groups)
        groups[0].start.barrier()
        time.sleep(0.5)
        try:
            bed.fault(Fault("pause-host", host="h0"))
            calls = [group.start.barrier() for group in groups[1:]]
            time.sleep(0.5)
            bed.fault(Fault("restart-agent", host="h1"))
            for call in calls:
                with pytest.raises(CollectiveError, match="host h0"):
                    call.wait()
        finally:
            bed.heal()


def test_a_rank_that_leaves_over_a_paused_root_names_it_to_those_who_await_its_messages(bed):
    """Only the restarting host gives up on the root. Its routes, which lack the root, resume."""
    with Job(bed, [1, 1, 1]).groups() as closing, Job(bed, [1, 1, 1]).groups() as aborting:
        for groups in closing, aborting:
            succeed(lambda group: group.barrier(), groups)
            sent = groups[1].isend(np.ones(1), 2)
            groups[2].recv(np.empty(1), 1)
            sent.wait()
        try:
            bed.fault(Fault("pause-host", host="h0"))
            calls = [groups[1].start.barrier() for groups in (closing, aborting)]
            receives = [groups[2].irecv(np.empty(1), 1) for groups in (closing, aborting)]
            time.sleep(0.5)
            os.kill(bed.describe().pids["h1"], signal.SIGTERM)  # and no agent takes its place
            for call in calls:
                with pytest.raises(CollectiveError, match="host h0"):
                    call.wait()
            closing[1].close()
            aborting[1].abort("enough")
            for receive in receives:
                with pytest.raises(CollectiveError, match=r"could not resume.*host h0"):
                    receive.wait()
        finally:
            bed.fault(Fault("kill-host", host="h1"))
            bed.heal()


def test_calls_fail_if_the_agent_does_not_return_and_the_rest_reform(bed, monkeypatch):
    monkeypatch.setattr(resuming, "RESUME_S", 2)
    with Job(bed, [1, 1, 1]).groups() as groups:
        last = run_checked(groups, "all-gather", 0)
        os.kill(bed.describe().pids["h2"], signal.SIGTERM)
        time.sleep(1)
        try:
            bed.fault(Fault("kill-host", host="h2"))
            for error in everywhere(lambda group: group.barrier(), groups):
                assert isinstance(error, CollectiveError) and "host h2 is restarting" in str(error)
            outcome = succeed(lambda group: group.reform(), groups[:2])[0]
            assert (outcome.members, outcome.committed_step) == ((0, 1), last.step)
            run_checked(groups[:2], "all-gather", 1)
        finally:
            bed.heal()


def test_a_subgroup_that_cannot_resume_names_the_rank_by_its_own_numbers(bed):
    with Job(bed, [1, 1, 1, 1]).groups() as groups:
        subgroups = [group.subgroup([1, 2, 3]) for group in groups[1:]]
        succeed(lambda group: group.barrier(), subgroups)
        os.kill(bed.describe().pids["h3"], signal.SIGTERM)
        time.sleep(1)
        try:
            bed.fault(Fault("kill-host", host="h3"))
            subgroups[2].abort("enough")
            all_fail(lambda group: group.barrier(), subgroups[:2], "failed for rank 2, which said")
        finally:
            bed.heal()


def test_a_reform_waits_for_a_rank_whose_agent_restarts_in_the_middle_of_it(bed):
    def reform(group):
        if group.rank:
            time.sleep(0.5)
        return group.reform().members

    with Job(bed, [1, 1, 1, 1]).groups() as groups:
        run_checked(groups, "all-gather", 0)
        groups.pop().close()
        restart = threading.Timer(0.2, bed.fault, [Fault("restart-agent", host="h0")])
        restart.start()
        assert succeed(reform, groups) == [(0, 1, 2)] * 3
        restart.join()
        run_checked(groups, "all-gather", 1)


def test_messages_between_two_ranks_wait_out_a_restart(bed):
    with Job(bed, [1, 1, 1]).groups() as (first, second, third):
        outs = np.zeros((2, 3), np.int32)
        succeed(
            lambda call: call(), [lambda: first.send(outs[0], 1), lambda: second.recv(outs[1], 0)]
        )
        waiting = second.irecv(outs[0], 0), second.irecv(outs[1], 2)
        bed.fault(Fault("restart-agent", host="h1"))
        first.send(np.full(3, 7, np.int32), 1)
        third.send(np.full(3, 9, np.int32), 1)
        for each in waiting:
            each.wait()
        assert outs.tolist() == [[7] * 3, [9] * 3]


@pytest.mark.parametrize("victim", ["host", "rank"])
def test_a_death_is_reported_soon_while_the_group_resumes(bed, victim):
    job = Job(bed, [1, 1, 1])
    with start_rank(job, 2) as process:
        groups = succeed(job.connect, job.processes[:2])
        try:
            succeed(lambda group: group.barrier(), groups)
            process.stdout.readline()
            process.send_signal(signal.SIGSTOP)  # so that the group cannot resume before the kill
            bed.fault(Fault("restart-agent", host="h1"))
            process.kill()
            if victim == "host":
                bed.fault(Fault("kill-host", host="h2"))
            all_fail(lambda group: group.barrier(), groups, "h2", within_s=10)  # silence takes 22
            assert succeed(lambda group: group.reform(), groups)[0].members == (0, 1)
            run_checked(groups, "all-gather", 0)
        finally:
            process.kill()
            bed.heal()
            for group in groups:
                group.close()


def test_a_host_that_is_cut_off_while_the_root_restarts_does_not_call_it_dead(tmp_path):
    with (
        api.up(star(1, 1, 1, 1), tmp_path, slowdown=100, workers=1) as shaped,
        Job(shaped, [1] * 4).groups() as groups,
    ):
        succeed(lambda group: group.barrier(), groups)
        shaped.fault(Fault("cut-link", tail="h2", head="switch", duration_s=12))
        calls = [group.start.barrier() for group in groups]
        time.sleep(0.7)
        shaped.fault(Fault("restart-agent", host="h0"))
        for call in calls:
            call.wait()


def test_restarts_among_reforms_fail_no_message(bed):
    def restart():
        for host in ("h0", "h1", "h2", "h0"):
            time.sleep(1)
            os.kill(pid := bed.describe().pids[host], signal.SIGTERM)
            eventually(lambda host=host, pid=pid: bed.describe().pids.get(host) != pid, 30)
            bed.fault(Fault("restart-agent", host=host))

    def gather(group):
        goes_on = np.ones(1)
        while goes_on[0]:
            if group.rank:
                group.send(np.ones(1), 0)
                group.recv(goes_on, 0)
            else:
                for out in np.zeros((2, 1)):
                    group.recv(out, None)
                    assert out.all()
                goes_on[0] = not restarts.done()
                for to in (1, 2):
                    group.send(goes_on, to)
            group.reform()

    with Job(bed, [1, 1, 1]).groups() as groups, ThreadPoolExecutor() as threads:
        restarts = threads.submit(restart)
        succeed(gather, groups)
