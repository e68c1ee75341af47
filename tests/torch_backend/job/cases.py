"""Runs many small programs in one launch, so that PyTorch is imported only once.

    python cases.py FOLDER MODULE:CASE:WAY[:FAULT...] ...

A case is a function of a job. Each runs in a fork, whose output goes to a file in the folder. The
way is `job`, or `plain` for an ordinary process group, which gives the bits to expect. A fault such
as `crash=3` or `lose=7` strikes rank 0 once, at the end of that step. A crash ends only the worker.
A loss ends the whole process, so a spare must take the rank. `trial=4` asks for a trial of a step.
"""

import gc
import hashlib
import importlib
import itertools
import os
import signal
import sys
import traceback
import warnings
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import torch
import torch.distributed as dist

from timeweave.client.torch.elastic import Job, Step

run = SimpleNamespace(folder=Path(), name="", faults={}, supervisor=0)  # of this fork


def say(*words):
    os.write(1, " ".join(map(str, words)).encode() + b"\n")


def digest(*things):
    found = hashlib.sha256()
    for thing in things:
        for it in thing.state_dict().values() if hasattr(thing, "state_dict") else [thing]:
            if isinstance(it, torch.Tensor):
                found.update(repr(getattr(it, "_local_tensor", it).tolist()).encode())
    return found.hexdigest()[:16]


def is_first_time(what):
    """On any rank, and in any worker but a trial's."""
    if os.path.realpath("/proc/self/fd/1") == os.devnull:
        return False
    try:
        (run.folder / f"{run.name}.{what}.happened").touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def report(step, *things):
    """Ends a step: it prints a digest of these tensors and modules, and strikes if it is time."""
    say("step", step, dist.get_rank(), digest(*things))
    if step in run.faults and dist.get_rank() == 0 and is_first_time(step):
        if run.faults[step] == "lose":
            os.kill(run.supervisor, signal.SIGKILL)
        os.kill(os.getpid(), signal.SIGKILL)


class Plain:
    step = 0

    def steps(self, steps, restore=None, **_):
        if restore:
            restore()
        return map(Step, itertools.count() if steps is None else range(steps))


@contextmanager
def plain(size):
    """A Job turns deterministic algorithms on by itself."""
    torch.use_deterministic_algorithms(True)
    torch.utils.deterministic.fill_uninitialized_memory = False
    store = dist.FileStore(str(run.folder / f"{run.name}.store"), size)
    dist.init_process_group("timeweave", store=store, rank=int(os.environ["RANK"]), world_size=size)
    yield Plain()
    dist.barrier()
    dist.destroy_process_group()


def run_case(module, case, way, *faults):
    function = getattr(sys.modules[module], case)
    size = int(os.environ["WORLD_SIZE"]) - int(os.environ.get("TIMEWEAVE_SPARES", "0"))
    run.faults = {int(step): kind for kind, step in (it.split("=") for it in faults)}
    trials = [
        step for step in list(run.faults) if run.faults[step] == "trial" and run.faults.pop(step)
    ]
    run.supervisor = os.getpid()
    for name in "TIMEWEAVE_LAUNCH", "TIMEWEAVE_LAUNCH_ID":
        os.environ[name] = hashlib.sha256((os.environ[name] + run.name).encode()).hexdigest()[:16]
    if way == "own":  # it makes its Job itself
        function()
    elif way == "job":
        with Job(rejoin_timeout_s=120) as job:
            job.steps = partial(job.steps, trial_steps=trials)
            function(job)
    elif int(os.environ["RANK"]) < size:
        with plain(size) as job:
            function(job)


def main(folder, *names):
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    for name in names:
        importlib.import_module(name.partition(":")[0])
    gc.freeze()  # or each fork would take a second to exit
    for name in names:
        run.folder, run.name = Path(folder), name
        with (run.folder / f"{name}.{os.environ['RANK']}.out").open("a") as output:
            if child := os.fork():
                code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
                output.write(f"exit {code}\n")
                continue
            os.dup2(output.fileno(), 1)
            os.dup2(output.fileno(), 2)
        try:
            run_case(*name.split(":"))
        except SystemExit:  # as of a spare that was not needed
            raise
        except Exception as error:
            traceback.print_exc()
            say("raised", type(error).__name__, str(error).replace("\n", " "))
            sys.exit(1)
        return


if __name__ == "__main__":
    sys.modules["cases"] = sys.modules[__name__]
    main(*sys.argv[1:])
