"""Programs with files, signals, threads and errors. Cases for `cases.py`, on two ranks."""

import os
import signal
import subprocess
import sys
import threading
import time
from datetime import timedelta

import numpy as np
import torch
import torch.distributed as dist
from cases import is_first_time, report, run, say
from programs import HOST, STEPS, count

from timeweave import CollectiveError
from timeweave.client.torch.elastic import Job


def path(name):
    return run.folder / f"{run.name} {name}"


def write(name, text):
    with path(name).open("a") as file:
        file.write(f"{text} ")


def strike(step, at, rank=0):
    return (step, dist.get_rank()) == (at, rank) and is_first_time("strike")


def fail_a_call():
    dist.group.WORLD.timeweave.abort("a test")
    dist.barrier()


def counts_its_steps(job):
    for step in count(job):
        write(dist.get_rank(), step)
    say("made", path(dist.get_rank()).read_text())


def saves_in_the_background(job):
    """A save that is killed midway leaves its file cut short."""

    def save():
        with path(dist.get_rank()).open("w", buffering=1) as file:
            file.write("begun\n")
            time.sleep(1)
            file.write("whole\n")

    for step in count(job):
        if step == 4:
            (saving := threading.Thread(target=save)).start()
    saving.join()
    say("file", *path(dist.get_rank()).read_text().split())


def keeps_its_best(job, **options):
    best = float("inf")
    for step in count(job, **options):
        if (loss := abs(step - 2) + 0.5) < best:
            best = loss
            say("best", step)


def keeps_its_best_unchecked(job):
    keeps_its_best(job, unchecked=["best"])


def adds_noise(job, start=None, make=iter):
    batches, weights = make(range(start or 0, STEPS)), torch.zeros(1)
    for _ in job.steps(STEPS, sharded={"weights": weights}):
        weights += np.random.default_rng().random()
        report(next(batches))


def adds_noise_and_only_prints_its_first_step(job):
    say("from", job.step)
    adds_noise(job)


def adds_noise_to_a_generator(job):
    say("from", job.step)
    adds_noise(job, make=lambda numbers: (it for it in numbers))


def adds_noise_and_starts_its_data_rightly(job):
    adds_noise(job, job.step)


def is_wrong_only_once(job):
    """As when a worker takes an answer that was meant for the one before it."""
    weights = torch.zeros(1)
    for step in job.steps(STEPS, sharded={"weights": weights}):
        weights += bool(step.is_restored and step and is_first_time(f"answer {dist.get_rank()}"))
        report(step)


def records_by_the_clock(job):
    """Only the first workers are old enough to evaluate."""
    scores, began_s = [], time.monotonic()
    for step in count(job, sharded={"scores": scores}):
        time.sleep(0.25)
        if time.monotonic() - began_s > 1.2 and not job.step:
            scores.append(step)


def raises_before_its_call(job):
    total, own = torch.zeros(2), torch.Generator().manual_seed(dist.get_rank())
    for step in job.steps(STEPS, replicated={"total": total}, sharded={"own": own}):
        if strike(step, 6):
            threading.Timer(5, say, ["later"]).start()
            raise ZeroDivisionError
        dist.all_reduce(term := torch.rand(2, generator=own))
        report(step, total.add_(term))


def exits_after_a_failed_call(job):
    try:
        for step in count(job):
            if strike(step, 6):
                fail_a_call()
    except CollectiveError:
        sys.exit(1)


def destroys_its_group_after_a_failed_call(job):
    try:
        for step in count(job):
            if strike(step, 6):
                fail_a_call()
    except CollectiveError as error:
        raise KeyError from error
    finally:
        dist.destroy_process_group()


def posts_a_receive_ahead(job):
    coming, buffer = None, torch.zeros(1)
    for step in count(job):
        if dist.get_rank() == 0:
            dist.send(torch.tensor([1.0 * step]), 1)
            continue
        (coming or dist.irecv(buffer, 0)).wait()
        assert buffer.item() == step
        coming = dist.irecv(buffer, 0) if step + 1 < STEPS else None


def breaks_beside_a_thread(job):
    """The thread's call comes before the break on one rank, and after it on the other."""

    def call():
        time.sleep(dist.get_rank())
        dist.all_reduce(ones := torch.ones(1), group=group)
        say("sum", ones.item())

    group = dist.new_group()
    for step in count(job, None):
        if step == STEPS:
            (thread := threading.Thread(target=call)).start()
            time.sleep(0.3)
            break
    thread.join()


def saves_beyond_its_end(job):
    def call():
        time.sleep(1)
        dist.all_reduce(ones := torch.ones(1), group=group)
        say("sum", ones.item())

    group = dist.new_group()
    for _ in count(job):
        pass
    threading.Thread(target=call).start()


def saves_for_longer_than_its_timeout():
    write("ready", "")
    while len(path("ready").read_text()) < 2:
        time.sleep(0.01)
    with Job(timedelta(seconds=5)) as job:
        for _ in count(job):
            pass
        if dist.get_rank() == 0:
            say("saving")
            time.sleep(7)


def saves_on_a_signal():
    """The spare gets it too, and a failure undoes the step in which it came."""
    trained = torch.zeros(1)
    signal.signal(signal.SIGUSR1, lambda *_: say("saved", HOST, int(trained), step))
    write("supervisors", os.getpid())
    with Job() as job:
        for step in count(job, sharded={"trained": trained}):
            trained += 1
            if strike(step, 6):
                while len(supervisors := path("supervisors").read_text().split()) < 3:
                    time.sleep(0.01)
                time.sleep(1)
                for supervisor in supervisors:
                    os.kill(int(supervisor), signal.SIGUSR1)
                time.sleep(1)
                fail_a_call()


def is_signalled_before_it_restores():
    trained = torch.zeros(1)
    signal.signal(signal.SIGUSR1, lambda *_: say("saved", int(trained)))
    with Job() as job:
        os.kill(os.getpid(), signal.SIGUSR1)
        for _ in count(job, sharded={"trained": trained}, restore=lambda: int(trained.fill_(3))):
            pass


def works_on_after_its_handler(job):
    signal.signal(signal.SIGUSR1, lambda *_: path("handled").touch())
    for step in count(job):
        if strike(step, 6):
            os.kill(run.supervisor, signal.SIGUSR1)
            time.sleep(25)
            say("awaited")
        elif step == 6 and dist.get_rank() == 1 and is_first_time("crash"):
            while not path("handled").exists():
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGKILL)


def fails_again_in_its_setup(job):
    try:
        if job.step and strike(0, 0):
            fail_a_call()
        dist.barrier()
    except CollectiveError:
        say("saved")
        raise
    for _ in count(job):
        pass


def writes_a_file_as_a_peer_crashes(job):
    for step in count(job):
        if strike(step, 6):
            with path("file").open("w", buffering=1) as file:
                for _ in range(20):
                    file.write("a part\n")
                    time.sleep(0.05)
        elif step == 6 and dist.get_rank() == 1 and is_first_time("crash"):
            while not path("file").exists():
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGKILL)
    say("parts", path("file").read_text().count("a part"))


def is_signalled_in_a_recovery():
    flags = {"served": None, "wanted": False}
    signal.signal(signal.SIGUSR1, lambda *_: flags.update(wanted=True))
    with Job() as job:
        if job.step and is_first_time(f"signal {dist.get_rank()}"):
            os.kill(run.supervisor, signal.SIGUSR1)
            time.sleep(0.5)
        for step in count(job, sharded={"flags": flags}):
            if flags["wanted"]:
                flags.update(wanted=False, served=step)
        say("served", flags["served"] is not None)


def saves_and_exits_on_sigterm():
    """Rank 0 exits while rank 1, which is a step ahead, is still saving."""

    def save(*_):
        time.sleep(2 * dist.get_rank())
        say("saved", dist.get_rank())
        sys.exit(0)

    signal.signal(signal.SIGTERM, save)
    with Job() as job:
        for step in job.steps():
            if step == 5 + dist.get_rank():
                write("ready", "")
                while len(path("ready").read_text()) < 2:
                    time.sleep(0.01)
                os.kill(run.supervisor, signal.SIGTERM)
                time.sleep(100)


def has_handlers_around_its_job():
    """A host is lost, and no spare comes."""
    trained = torch.zeros(1)
    try:
        with Job(rejoin_timeout_s=1) as job:
            for _ in count(job, sharded={"trained": trained}):
                trained += 1
    finally:
        say("saved", int(trained))


def draws_by_its_rank():
    """Rank 0 is lost before any image has been made, and the spare has more threads."""
    torch.manual_seed(int(os.environ["RANK"]))
    torch.set_num_threads(1 + (HOST == "c"))
    with Job() as job:
        say("drawn", dist.get_rank(), torch.rand(1).item(), torch.get_num_threads())
        dist.barrier()
        if strike(0, 0):
            os.kill(run.supervisor, signal.SIGKILL)
            time.sleep(100)
        for _ in count(job):
            pass


def has_a_spare_with_another_processor():
    """Its kernels round otherwise."""
    if HOST == "c":
        torch.backends.cpu.get_cpu_capability = lambda: "another"
    with Job() as job:
        weights = torch.zeros(1)
        for _ in count(job, sharded={"weights": weights}):
            weights += 1 + (HOST == "c") / 1024


FREEZE = """
import os, signal, sys, time
pids, ready = list(map(int, sys.argv[2:])), sys.argv[1]
for pid in pids: os.kill(pid, signal.SIGSTOP)
due = time.monotonic() + 100
while not os.path.exists(ready) and time.monotonic() < due: time.sleep(0.05)
for pid in reversed(pids): os.kill(pid, signal.SIGCONT); time.sleep(0.2)
"""


def freezes_before_a_save():
    """Rank 0's supervisor and worker stand still until a spare has made a later step."""
    with Job(silence_s=4) as job:
        for step in count(job):
            if strike(step, 6):
                words = map(str, [path("overtaken"), run.supervisor, os.getpid()])
                subprocess.Popen([sys.executable, "-c", FREEZE, *words], start_new_session=True)
                while not path("overtaken").exists():
                    time.sleep(0.01)
                say("woke")
            if step == 8:
                path("overtaken").touch()
                time.sleep(1)


def keeps_variables_through_a_drain(job):
    total, losses, has_warned = 0, [], False
    for step in job.steps():
        total += step
        losses.append(step)
        if step == 1 and not has_warned:
            has_warned = True
        if step == 3 and dist.get_rank() == 1:
            threading.Thread(target=upload).start()
        if step == 5 and is_first_time("drain"):
            (run.folder / "drain now").touch()
        dist.all_gather_object(hosts := [None, None], HOST)
        if "a" not in hosts and step > job.step + 4:
            break
        report(step)
        time.sleep(0.1)
    say("kept", losses == list(range(step + 1)), total == sum(losses), has_warned)


def upload():
    while not (run.folder / "drained").exists():
        time.sleep(0.05)
    time.sleep(5)
    say("uploaded")
