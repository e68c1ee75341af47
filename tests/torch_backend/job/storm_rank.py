"""The trainer that `storm.py` strikes: DDP, ZeRO and an all-to-all of new data, on two threads.

Its arguments are the number of steps, and a folder for checkpoints or `plain` for no Job.
"""

import os
import random
import sys
import tempfile
import time
from pathlib import Path

os.environ["OMP_WAIT_POLICY"] = "passive"

import torch
import torch.distributed as dist
from cases import Plain, digest, say
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer

from timeweave.client.torch.elastic import Job

CHECKPOINT_STEPS, PAUSE_S = 5, 0.02


def train(job, steps, folder):
    def save(step):
        values = model.state_dict(), optimizer.optim.state_dict()
        with tempfile.NamedTemporaryFile(dir=folder, delete=False) as file:
            torch.save([*values, torch.get_rng_state(), random.getstate()], file)
        os.replace(file.name, folder / f"{step}.{rank}")

    def restore():
        """From the latest step that all ranks have saved."""
        each = ({int(it.stem) for it in folder.glob(f"*.{n}")} for n in range(size))
        dist.all_reduce(step := torch.tensor(max(set.intersection(*each), default=-1)), MIN)
        if step < 0:
            return None
        values = torch.load(folder / f"{step}.{rank}", weights_only=False)
        model.load_state_dict(values[0])
        optimizer.optim.load_state_dict(values[1])
        torch.set_rng_state(values[2])
        random.setstate(values[3])
        say("restored", int(step), rank)
        return int(step)

    rank, size = dist.get_rank(), dist.get_world_size()
    torch.manual_seed(rank)
    random.seed(rank)
    layers = nn.Sequential(*(nn.Linear(16, 16) for _ in range(4)), nn.Dropout())
    model = nn.parallel.DistributedDataParallel(layers)
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, lr=0.001)
    state = {"replicated": {"model": model}, "sharded": {"optimizer": optimizer}}
    say("worker", job.step, rank, os.environ["TIMEWEAVE_HOST"], digest(TABLE.double().sum()))
    for step in job.steps(steps, **state, restore=folder and restore):
        if folder and step % CHECKPOINT_STEPS == 0:
            save(step)
        dist.all_to_all_single(rows := torch.empty(8 * size, 16), torch.randn(8 * size, 16))
        (loss := (model(rows * random.random() * TABLE.mean()) - rows).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        say("step", step, rank, digest(loss, rows, model))
        time.sleep(PAUSE_S if folder else 0)


MIN = dist.ReduceOp.MIN
torch.set_num_threads(2)
TABLE = torch.randn(512, 512, generator=torch.Generator().manual_seed(0)).exp()  # starts OpenMP

if sys.argv[2] == "plain":
    torch.use_deterministic_algorithms(True)
    dist.init_process_group("timeweave")
    train(Plain(), int(sys.argv[1]), None)
    dist.barrier()
else:
    with Job(on_failure=lambda error: say("failure", error)) as job:
        train(job, int(sys.argv[1]), Path(sys.argv[2]))
