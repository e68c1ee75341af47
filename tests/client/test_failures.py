"""What each rank hears when something goes wrong, and how the group goes on."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tests.client.entering import join_launch
from tests.client.ranks import Job, everywhere, run_checked, star, succeed
from tests.waiting import eventually
from timeweave import CollectiveError, InputError
from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.model.faults import Fault
from timeweave.testbed import api

pytestmark = pytest.mark.cluster

AT_ONCE_S = 5.0  # far below any timeout, on a busy machine too


@pytest.fixture(autouse=True)
def healed(bed):
    yield
    bed.heal()


def all_fail(work, groups, *words, within_s=AT_ONCE_S):
    start_s = time.monotonic()
    errors = everywhere(work, groups)
    assert time.monotonic() - start_s < within_s
    for error in errors:
        assert isinstance(error, CollectiveError), error
        assert all(word in str(error) for word in words), error
    return errors


def barrier(group):
    return group.barrier()


def reform(groups, admit=False):
    """`admit` is what `run` asks for."""
    outcomes = succeed(lambda it: it._reform(admit=True) if admit else it.reform(), groups)
    assert len({(each.members, each.generation, each.committed_step) for each in outcomes}) == 1
    return outcomes


ODD_CALLS = {
    "size": lambda group: group.reduce_scatter(np.zeros(3), np.zeros(15)),
    "dtype": lambda group: group.reduce_scatter(np.zeros(2, int), np.zeros(10, int)),
    "op": lambda group: group.reduce_scatter(np.zeros(2), np.zeros(10), "max"),
    "collective": lambda group: group.all_to_all(np.zeros(10), np.zeros(10)),
    "operation": lambda group: group.all_reduce(np.zeros(10), np.zeros(10)),
    "refused": lambda group: group.reduce_scatter(np.zeros(2), np.zeros(11)),
}


@pytest.mark.parametrize("difference", ODD_CALLS)
@pytest.mark.parametrize("odd", [0, 3])
def test_a_rank_whose_call_differs_is_named_to_all(bed, difference, odd):
    outs = [np.zeros(2) for _ in range(5)]

    def work(group):
        if group.rank == odd:
            return ODD_CALLS[difference](group)
        return group.reduce_scatter(outs[group.rank], np.ones(10))

    with Job(bed, [1, 1, 2, 1]).groups() as groups:
        all_fail(work, groups, f"rank {odd}")
        assert all(np.isnan(out).all() for rank, out in enumerate(outs) if rank != odd)
        all_fail(barrier, groups, "reform()")
        assert [each.counted for each in reform(groups)] == [False] * 5
        run_checked(groups, "reduce-scatter", 1)


@pytest.mark.parametrize(("sender", "receiver"), [(0, 3), (2, 3)])
@pytest.mark.parametrize("sent", [0, 5])
def test_a_pair_whose_counts_differ_is_named_to_all(bed, sender, receiver, sent):
    def work(group):
        counts = np.full(5, 4)
        counts[receiver] = sent if group.rank == sender else 4
        group.all_to_all(np.zeros(20), np.zeros(counts.sum()), [4] * 5, counts)

    with Job(bed, [1, 1, 2, 1]).groups() as groups:
        all_fail(work, groups, f"rank {sender} sends", f"rank {receiver}")


def test_two_groups_in_opposite_orders_say_who_waits_for_whom(bed):
    def work(group):
        pair = [group.subgroup([0, 1], name) for name in "ab"]
        for each in pair if group.rank else pair[::-1]:
            each.barrier()

    with Job(bed, [1, 1], arrival_timeout_s=2).groups() as groups:
        errors = all_fail(work, groups, within_s=30)
    assert "rank 1" in str(errors[0]) and "rank 0" in str(errors[1])
    assert any("waiting in group" in str(error) for error in errors)


def test_a_rank_that_never_connects_is_named(bed):
    job = Job(bed, [1, 2, 1], arrival_timeout_s=1)
    present = job.processes[:2] + job.processes[3:]
    all_fail(job.connect, present, "rank 2 of 4 did not connect")


def test_a_late_rank_is_named_and_is_not_left_out_of_the_reform(bed):
    with Job(bed, [1, 2, 1], arrival_timeout_s=8).groups() as groups:
        prompt = groups[:2] + groups[3:]
        all_fail(barrier, prompt, "late", "rank 2", within_s=8 + AT_ONCE_S)

        def work(group):
            time.sleep(0 if group in prompt else 5)  # twice the grace
            return group.reform()

        assert {each.members for each in succeed(work, groups)} == {(0, 1, 2, 3)}
        run_checked(groups, "all-to-all", 1)


@pytest.mark.parametrize("victim", [0, 2])
def test_survivors_of_a_dead_host_go_on_and_it_joins_again(bed, victim):
    job = Job(bed, [2, 1, 1, 1], per_host=True)
    host, ranks = job.processes[victim]
    with job.groups() as groups, ThreadPoolExecutor(1) as thread:
        last = run_checked(groups, "all-gather", 0)
        survivors = groups[:victim] + groups[victim + 1 :]
        start_s = time.monotonic()
        bed.fault(Fault("kill-host", host=f"h{victim}"))
        all_fail(barrier, groups, f"h{victim}", within_s=30)
        assert reform(survivors)[0].committed_step == last.step
        run_checked(survivors, "all-gather", 1)
        assert time.monotonic() - start_s < 10
        assert survivors[0].size == 5 - len(groups[victim].ranks)

        bed.heal()
        groups[victim].close()  # a restarted process would not have the old group open
        settings = job.settings | {"launch_id": survivors[0].launch_id}
        returning = thread.submit(join_launch, admit=True, host=host, ranks=ranks, **settings)
        time.sleep(3)
        run_checked(survivors, "all-gather", 2)  # a rank that waits to join disturbs nobody
        assert set(ranks).isdisjoint(reform(survivors)[0].members)  # nor does it get in unasked
        outcome = reform(survivors, admit=True)[0]
        assert outcome.members == (0, 1, 2, 3, 4)
        with returning.result() as newcomer:
            assert (newcomer.members, newcomer._is_first) == (outcome.members, False)
            run_checked([*survivors, newcomer], "all-gather", 3)


def test_a_woken_host_cannot_oust_the_group_that_went_on(bed):
    with Job(bed, [1, 1, 1]).groups() as groups, ThreadPoolExecutor(1) as thread:
        run_checked(groups, "all-to-all", 0)
        bed.fault(Fault("pause-host", host="h1"))
        survivors = groups[::2]
        all_fail(barrier, survivors, "h1", within_s=30)
        assert reform(survivors)[0].members == (0, 2)
        bed.heal()
        all_fail(barrier, groups[1:2], within_s=30)
        all_fail(lambda group: group.reform(), groups[1:2], "went on without it")
        straggler = thread.submit(groups[1]._reform, admit=True)
        for step in range(6):
            run_checked(survivors, "all-to-all", step)
            time.sleep(1)
        assert not straggler.done()
        reform(survivors, admit=True)
        assert (straggler.result().generation, straggler.result().counted) == (2, False)
        run_checked(groups, "all-to-all", 7)


def test_a_subgroup_reforms_on_its_own(bed):
    with Job(bed, [1, 1, 1]).groups() as groups:
        pair = [group.subgroup([1, 2]) for group in groups[1:]]
        run_checked(pair, "all-gather", 0)
        pair[1].abort("a test")
        all_fail(barrier, pair, "a test")
        run_checked(groups, "all-gather", 1)
        assert reform(pair)[0].members == (1, 2)
        run_checked(pair, "all-gather", 2)


STUCK_RANK = """
import sys, timeweave
with timeweave.connect(**eval(sys.argv[1])) as group:
    group.barrier()
    print("ready", flush=True)
    input()
    group.all_gather(group.empty(3 << 20), group.empty(1 << 20))
"""


def start_rank(job, index):
    host, ranks = job.processes[index]
    settings = job.settings | {"state_dir": str(job.settings["state_dir"])}
    arguments = repr(settings | {"host": host, "ranks": ranks})
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen([sys.executable, "-c", STUCK_RANK, arguments], text=True, **pipes)


def mapped_segments(pid):
    return Path(f"/proc/{pid}/maps").read_text().count("memfd:timeweave")


@pytest.mark.parametrize("frozen", ["h1", "h2"], ids=["a peer", "its own agent"])
def test_ctrl_c_returns_at_once_and_leaks_nothing(bed, frozen):
    job = Job(bed, [1, 1, 1])
    with start_rank(job, 2) as process:
        groups = succeed(job.connect, job.processes[:2])
        succeed(barrier, groups)
        assert process.stdout.readline() == "ready\n"
        bed.fault(Fault("pause-host", host=frozen))
        print(file=process.stdin, flush=True)
        time.sleep(0.5)
        process.send_signal(signal.SIGINT)
        assert process.wait(2) == -signal.SIGINT
        assert process.stderr.read().endswith("KeyboardInterrupt\n")
    bed.heal()
    all_fail(barrier, groups)
    for group in groups:
        group.close()
    eventually(lambda: not mapped_segments(bed.describe().pids["h2"]), 10)


def test_abort_from_another_thread_ends_a_blocked_call(bed):
    with Job(bed, [1, 1]).groups() as groups:
        bed.fault(Fault("pause-host", host="h1"))
        threading.Timer(0.2, groups[0].abort, ["enough"]).start()
        all_fail(barrier, groups[:1], "aborted: enough", within_s=2)


def test_a_killed_rank_is_reported_at_once(bed):
    job = Job(bed, [1, 1, 1])
    with start_rank(job, 2) as process:
        groups = succeed(job.connect, job.processes[:2])
        succeed(barrier, groups)
        process.stdout.readline()
        threading.Timer(0.2, os.kill, [process.pid, signal.SIGKILL]).start()
        all_fail(barrier, groups, "rank 2", within_s=2)
    assert reform(groups)[0].members == (0, 1)
    run_checked(groups, "all-to-all", 0)
    for group in groups:
        group.close()


# Its ranks share a pipe, and an unbuffered `print` writes a line's end separately.
SLOW_STEP = r"""
import os, numpy as np, timeweave
with timeweave.connect() as group:
    out, data = np.zeros(3 << 18), np.frombuffer(bytearray(os.urandom(24 << 18)))  # won't pack
    group.all_to_all(out, data)
    os.write(1, b"ready\n")
    try:
        for _ in range(1000):
            group.all_to_all(out, data)
    except timeweave.CollectiveError as error:
        os.write(1, f"{error}\n".encode())
"""


def test_a_link_too_slow_for_the_step_is_named(tmp_path):
    with api.up(star(1, 1, 1), tmp_path, slowdown=1000, workers=1) as shaped:
        reader, writer = os.pipe()
        with shaped.launch([sys.executable, "-c", SLOW_STEP], stdout=writer), open(reader) as lines:
            os.close(writer)
            assert [lines.readline() for _ in range(3)] == ["ready\n"] * 3
            shaped.fault(Fault("degrade-link", tail="h2", head="switch", factor=0.005))
            errors = lines.readlines()
    assert len(errors) == 3
    assert all("too slow" in error and "h2->switch" in error for error in errors), errors


LONG_STEP = r"""
import os, re, numpy as np, timeweave
out, data = np.zeros(3 << 22), np.frombuffer(bytearray(os.urandom(24 << 22)))  # won't pack
with timeweave.connect() as group:
    try:
        group.all_to_all(out, data)
    except timeweave.CollectiveError as error:
        group.timeout_s = float(re.search(r"too long: .* pass timeout_s=(\d+)", str(error))[1])
        group.reform()
        group.all_to_all(out, data)
        os.write(1, f"{error.kind} {group.subgroup(range(3)).timeout_s > 3}\n".encode())
"""


def test_a_call_that_is_too_long_for_its_timeout_is_refused_with_a_value_that_works(tmp_path):
    with api.up(star(1, 1, 1), tmp_path, slowdown=300, workers=1) as shaped:
        command, (reader, writer) = [sys.executable, "-c", LONG_STEP], os.pipe()
        settings = {"TIMEWEAVE_TIMEOUT_S": "3"}
        with shaped.launch(command, env=settings, stdout=writer), open(reader) as lines:
            os.close(writer)
            assert lines.readlines() == ["slow True\n"] * 3


def test_a_reform_survives_the_leaders_death(tmp_path):
    try:
        find_etcd()
    except InputError as error:
        pytest.skip(str(error))
    with (
        api.up(star(1, 1, 1), tmp_path, controllers=3, shaped=False, workers=1) as replicated,
        Job(replicated, [1, 1, 1]).groups() as groups,
    ):
        last = run_checked(groups, "all-to-all", 0)
        replicated.fault(Fault("kill-host", host="h1"))
        all_fail(barrier, groups, "h1")
        kill = Fault("kill-controller", controller="leader")
        threading.Timer(1.0, replicated.fault, [kill]).start()  # in the middle of the grace
        outcome = reform(groups[::2])[0]
        assert (outcome.members, outcome.generation) == ((0, 2), 1)
        assert outcome.committed_step == last.step
        run_checked(groups[::2], "all-to-all", 1)
