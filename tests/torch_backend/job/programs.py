"""How a Job begins and ends, and what it refuses. Cases for `cases.py`, on two ranks."""

import itertools
import os
import queue
import random
import signal
import socket
import sys
import threading
import time

import pytest
import torch
import torch.distributed as dist
from cases import is_first_time, report, run, say

from timeweave import CollectiveError, InputError, StateError
from timeweave.client.torch.elastic import Job

STEPS, HOST = 10, os.environ["TIMEWEAVE_HOST"]


def count(job, steps=STEPS, **options):
    """Yields in the middle of each step of a small training."""
    total, own = torch.zeros(2), torch.Generator().manual_seed(dist.get_rank())
    sharded = {"own": own} | options.pop("sharded", {})
    for step in job.steps(steps, replicated={"total": total}, sharded=sharded, **options):
        dist.all_reduce(term := torch.rand(2, generator=own))
        yield step
        total += term
        report(step, total)


def ordinary(job):
    for _ in count(job):
        pass


def uses_gloo(job):
    groups = dist.new_group(backend="gloo"), dist.new_group([1], backend="cpu:gloo")
    with pytest.raises(InputError, match="cannot use 'cpu:gloo,cuda:nccl'"):
        dist.new_group(backend="cpu:gloo,cuda:nccl")
    for step in count(job):
        dist.all_gather_object(found := [None, None], step, group=groups[0])
        assert found == [step, step]
        dist.monitored_barrier(groups[0])


def enters_its_step(job):
    for step in count(job):
        with pytest.raises(InputError, match="To upgrade"):
            print(step.committed)
        with step:
            pass


def makes_mistakes():
    for keywords in {"check": True}, {"may_restart": False}, {"min_size": 1}:
        with pytest.raises(InputError, match=next(iter(keywords))):
            Job(**keywords)
    (thread := threading.Thread(target=(done := threading.Event()).wait, name="feeder")).start()
    with pytest.raises(InputError, match="feeder"):
        Job()
    done.set()
    thread.join()
    job = Job()
    with pytest.raises(InputError, match="with Job"):
        job.steps()
    with job:
        with pytest.raises(InputError, match="one Job"):
            Job()
        for problem, options in {
            "'odd' cannot be saved: its type, int": {"sharded": {"odd": 1}},
            "'odd' cannot be saved: .*lock": {"sharded": {"odd": [threading.Lock()]}},
            "name each of these": {"sharded": {"odd": [torch.nn.ReLU()]}},
            "save_every is 0": {"save_every": 0},
            "a trial's step is -1": {"trial_steps": [-1]},
            "unchecked lists 'odd'": {"unchecked": ["odd"]},
            "shard_of must give": {"sharded": {"own": []}, "shard_of": str},
        }.items():
            with pytest.raises(InputError, match=problem):
                job.steps(**options)
        if not job.step:
            with pytest.raises(InputError, match=r"restore\(\) returned is False"):
                job.steps(restore=lambda: False)
        ordinary(job)
        with pytest.raises(InputError, match="only once"):
            job.steps()


def makes_no_steps(job):
    dist.barrier()


def has_replicas_that_part(job):
    shared = torch.zeros(1)
    with pytest.raises(StateError, match=r"'shared' differ between rank \d and rank \d"):
        for step in job.steps(replicated={"shared": shared}):
            shared += step == 2 and dist.get_rank()
    say("caught")


def shards_in_many_ways(job):
    parts = {str(n): torch.zeros(1) for n in range(6)}
    ways = {name: lambda rank, n=n: n + rank * (n % 2) for n, name in enumerate(parts)}
    for step in count(job, sharded=parts, shard_of=ways):
        for name, part in parts.items():
            part += ways[name](dist.get_rank())
        report(100 + step, *parts.values())


def breaks(job):
    for step in count(job, None):
        if step == STEPS:
            break
    dist.all_reduce(total := torch.ones(1))
    report(STEPS, total)


def exits(job):
    for step in count(job, None):
        if step == STEPS:
            sys.exit(0)


def destroys_its_groups(job):
    ordinary(job)
    dist.destroy_process_group()


def has_a_rank_that_exits(job):
    for step in count(job):
        if (step, dist.get_rank()) == (6, 0) and is_first_time("exit"):
            sys.exit(0)


def has_a_rank_that_raises(job):
    for step in count(job):
        if (step, dist.get_rank()) == (6, 0) and is_first_time("error"):
            raise ZeroDivisionError


def has_a_rank_that_breaks(job, makes_a_call=False):
    """Its call after the loop has the same arguments as the one in the other rank's step."""
    total, own = torch.zeros(2), torch.Generator().manual_seed(dist.get_rank())
    steps = job.steps(STEPS, replicated={"total": total}, sharded={"own": own})
    for step in steps:
        if (step, HOST) == (6, "a"):
            break
        dist.all_reduce(term := torch.rand(2, generator=own))
        report(step, total.add_(term))
    if makes_a_call:
        dist.all_reduce(ones := torch.ones(2))
        say("sum", *ones.tolist())


def has_a_rank_that_breaks_and_calls(job):
    has_a_rank_that_breaks(job, makes_a_call=True)


def hides_failures(job):
    """First it swallows one, and then it raises another error in one's place."""
    for step in count(job):
        if step in (2, 7) and dist.get_rank() == 0 and is_first_time(step):
            dist.group.WORLD.timeweave.abort("a test")
        try:
            dist.barrier()
        except CollectiveError:
            if step == 7:
                raise KeyError from None


def always_fails(job):
    for step in count(job):
        if step == 2:
            dist.group.WORLD.timeweave.abort("a test")


def keeps_the_time(job, **options):
    clock = {}
    for _ in count(job, sharded={"clock": clock}, **options):
        clock["now"] = time.monotonic_ns()


def keeps_the_time_unchecked(job):
    keeps_the_time(job, unchecked=["clock"])


def keeps_the_time_and_an_unnamed_count(job):
    clock, named, unnamed = {}, [], itertools.count()
    for _ in count(job, sharded={"clock": clock, "named": named}):
        clock["now"] = time.monotonic_ns()
        named.append(next(unnamed))


def tests_the_time_and_keeps_an_unnamed_count(job):
    named, unnamed = [], itertools.count()
    for _ in count(job, sharded={"named": named}):
        assert time.monotonic() > 0
        named.append(next(unnamed))
    say("counted", named == list(range(STEPS)))


def goes_wrong_later(job):
    named, unnamed = [], queue.Queue()  # which the Job does not look into
    for step in count(job, sharded={"named": named}, trial_steps=[2, 3, 8]):
        if step == 6:
            unnamed.put(1)
        named.append(unnamed.qsize())


def draws_unseeded_in_its_setup():
    """A spare's generators differ from those of the rank that it replaces."""
    torch.seed()
    random.seed()
    with Job() as job:
        table, own = torch.rand(1) + random.random(), torch.zeros(1)
        for step in job.steps(STEPS, sharded={"own": own}):
            own += table
            report(step, own)


def holds_a_port(job):
    """So a trial cannot run beside it."""
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(f"\0{os.environ['TIMEWEAVE_LAUNCH']}{dist.get_rank()}")
        ordinary(job)


def reads_a_file_that_it_opened_first():
    (path := run.folder / f"lines {os.getpid()}").write_bytes(bytes(range(100)))
    with path.open("rb", buffering=0) as file:
        file.read(10)
        with Job() as job:
            file.read(job.step)
            for step in count(job, trial_steps=[4]):
                assert file.read(1)[0] == 10 + step


def checks_once():
    with Job(check="once") as job:
        for step in count(job, trial_steps=[4]):
            assert torch.are_deterministic_algorithms_enabled() == (step <= 4)


def checks_once_and_asks_for_the_same_itself():
    with Job(check="once") as job:
        torch.use_deterministic_algorithms(True, warn_only=True)
        for _ in count(job, trial_steps=[4]):
            assert torch.are_deterministic_algorithms_enabled()


def never_checks():
    with Job(check="never") as job:
        named, unnamed = [], []
        for _ in count(job, sharded={"named": named}):
            assert not torch.are_deterministic_algorithms_enabled()
            unnamed.append(1)
            named.append(len(unnamed))


def gets_signals():
    """A handler from before the Job and one from inside it each run once for each signal."""

    def await_signals(number):
        while len(got) < number:
            time.sleep(0.01)
        time.sleep(0.3)  # in which a second copy would come

    got = []
    os.setpgid(0, 0)
    signal.signal(signal.SIGUSR1, lambda *_: got.append("before"))
    with Job() as job:
        signal.signal(signal.SIGTERM, lambda *_: got.append("inside"))
        for step in count(job):
            if step == 6:
                os.kill(run.supervisor, signal.SIGUSR1)
                await_signals(1)
                os.kill(run.supervisor, signal.SIGTERM)
                await_signals(2)
                os.killpg(run.supervisor, signal.SIGTERM)
                await_signals(3)
        say("got", *got)


def is_terminated(job):
    for step in count(job):
        if (step, dist.get_rank()) == (6, 0) and is_first_time("signal"):
            os.kill(run.supervisor, signal.SIGTERM)
            time.sleep(100)


def is_terminated_just_before_a_failure(job):
    """Its handler only sets a flag, which the resume would lose."""
    signal.signal(signal.SIGTERM, lambda *_: got.append(1))
    got = []
    for step in count(job):
        if (step, dist.get_rank()) == (6, 0) and is_first_time("signal"):
            os.kill(run.supervisor, signal.SIGTERM)
            while not got:
                time.sleep(0.01)
            dist.group.WORLD.timeweave.abort("a test")


def has_a_spare_with_more_threads(job):
    torch.set_num_threads(threads := 1 + (HOST == "c"))
    last_bits = []
    for _ in count(job, sharded={"last bits": last_bits}):
        last_bits.append(threads)


def restores_unequal_checkpoints(job):
    for _ in count(job, restore=lambda: 3 + dist.get_rank()):
        pass


def awaits_a_drain(job, must_move=False):
    total = torch.zeros(2)
    own = torch.Generator().manual_seed(dist.get_rank())
    for step in job.steps(replicated={"total": total}, sharded={"own": own}):
        if step == 5 and is_first_time("drain"):
            (run.folder / "drain now").touch()
            while not (run.folder / "drained").exists():
                time.sleep(0.05)
            time.sleep(3)  # in which the ranks ask the controllers again
        if step < STEPS:
            dist.all_reduce(term := torch.rand(2, generator=own))
            report(step, total.add_(term))
            continue
        dist.all_gather_object(hosts := [None] * dist.get_world_size(), HOST)
        if not (must_move and "a" in hosts):
            break
    say("host", dist.get_rank(), HOST)


def leaves_host_a(job):
    awaits_a_drain(job, must_move=True)


def die_together(is_doomed):
    """A supervisor is stopped first, so that it cannot resume its worker when the other dies."""
    if is_doomed:
        os.kill(run.supervisor, signal.SIGSTOP)
    try:
        dist.barrier()
    finally:
        if is_doomed:
            os.kill(run.supervisor, signal.SIGKILL)


def loses_both_copies(job):
    """Its checkpoint is of step 0. While it makes the lost steps again, a call fails."""
    restores = run.folder / f"{run.name} restores"

    def restore():
        with restores.open("a") as file:
            file.write("r")
        return 0

    for step in count(job, 32, restore=restore):
        is_again = restores.stat().st_size > dist.get_world_size()
        if "plain" not in run.name:
            if step == 30:
                die_together(HOST in "ac")
            if step == 26 and is_again and is_first_time("failure"):
                dist.group.WORLD.timeweave.abort("a test")
    say("again", is_again)


def names_a_shard_on_one_rank(job):
    total = torch.zeros(1)
    sharded = {"copy": torch.zeros(1)} if dist.get_rank() == 0 else {}
    for step in job.steps(STEPS, replicated={"total": total}, sharded=sharded):
        report(step, total.add_(step))


def names_only_replicas(job):
    """Each rank's generator is its own. Two hosts that keep each other's shards are lost."""
    total = torch.zeros(2)
    torch.manual_seed(dist.get_rank())
    for step in job.steps(STEPS, replicated={"total": total}):
        dist.all_reduce(term := torch.rand(2))
        report(step, total.add_(term))
        if step == 6 and "plain" not in run.name:
            die_together(HOST in "ac")
