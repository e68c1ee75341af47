"""Programs that go on after a failure, on four ranks. The argument names one."""

import hashlib
import os
import random
import subprocess
import sys
import time
from datetime import timedelta
from itertools import count
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import timeweave
from timeweave.client.torch import Options
from timeweave.client.torch.elastic import Job
from timeweave.client.torch.runner import Runner

LAUNCHED_AS = int(os.environ["RANK"])
STEPS = 24  # more than a step has calls


class Position:
    def __init__(self):
        self.seen = []

    def state_dict(self):
        return {"seen": self.seen}

    def load_state_dict(self, values):
        self.seen = values["seen"]


def network():
    torch.manual_seed(0)
    blocks = (nn.Sequential(nn.Linear(7, 7), nn.BatchNorm1d(7), nn.Dropout(0.2)) for _ in range(2))
    return nn.Sequential(*blocks, nn.Linear(7, 7))


def sharded(shape):
    model, mesh = (
        network(),
        init_device_mesh("cpu", shape, mesh_dim_names=tuple("ab"[: len(shape)])),
    )
    for module in (model[0], model[1], model):
        fully_shard(module, mesh=mesh)
    return model


def replicated():
    options = {"init_sync": False, "forward_sync_buffers": False, "find_unused_parameters": True}
    return nn.parallel.DistributedDataParallel(network(), **options)


def train(job, way, strike):
    """Prints a digest of each step's loss, and of all that the rank then holds."""
    model = {"fsdp": lambda: sharded((4,)), "hsdp": lambda: sharded((2, 2)), "ddp": replicated}[
        way
    ]()
    optimizer, position, rank = torch.optim.NAdam(model.parameters()), Position(), dist.get_rank()
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    state = {"replicated": {"schedule": schedule}, "sharded": {"position": position}}
    state["replicated" if way == "ddp" else "sharded"] |= {"model": model, "optimizer": optimizer}
    if way == "hsdp":
        state["shard_of"] = dict.fromkeys(["model", "optimizer"], lambda rank: rank % 2)
    for seed in (random.seed, np.random.seed, torch.manual_seed):
        seed(rank)

    def collective(runner, *given, real=Runner.collective, **named):
        strike(runner, step.number, next(calls))
        return real(runner, *given, **named)

    for step in job.steps(STEPS, **state):
        calls = count()
        with step, patch.object(Runner, "collective", collective):
            position.seen.append(random.random() + np.random.rand())
            (loss := model(torch.randn(5, 7) * sum(position.seen)).square().mean()).backward()
        if step.committed:
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()
            held = [loss, *model.state_dict().values()]
            text = repr([getattr(each, "_local_tensor", each).tolist() for each in held])
            digest = hashlib.sha256(text.encode()).hexdigest()[:12]
            os.write(1, f"{way} {step.number} {rank} {digest}\n".encode())
    dist.barrier()


def calm():
    for way in "fsdp", "hsdp", "ddp":
        with Job() as job:
            train(job, way, lambda *_: None)


def every_call_fails_once():
    def strike(runner, step, call):
        if step == call and step not in struck and dist.get_rank() == step % 4:
            struck.add(step)
            runner.group.abort("a test")

    for way in "fsdp", "hsdp", "ddp":
        struck, failures = set(), []
        with Job(on_failure=failures.append) as job:
            train(job, way, strike)
            dist.all_reduce(strikes := torch.tensor(len(struck)))
        assert len(failures) == strikes >= (2 if way == "ddp" else 7)
        assert not (odd := [it for it in failures if it.kind not in ("aborted", "left")]), odd


def a_rank_dies(way):
    def strike(runner, step, call):
        if (LAUNCHED_AS, step, call) == (0, 5, 1):
            os._exit(0)

    with Job() as job:
        train(job, way, strike)


def a_drained_host_is_the_next_spare(folder):
    """Host a hands its ranks to host c, and then takes those of host b."""
    drain = [sys.executable, "-m", "timeweave", "drain", "a", "--dir", folder]

    def strike(runner, step, call):
        if (LAUNCHED_AS, step, call) == (2, 3, 0):
            subprocess.run(drain, check=True, capture_output=True)
            time.sleep(3)  # in which the ranks ask the controllers again
        if (LAUNCHED_AS, step, call) == (2, 12, 1):
            subprocess.run([*drain, "--undo"], check=True, capture_output=True)
            os._exit(0)

    with Job() as job:
        train(job, "fsdp", strike)
        assert dist.get_rank() == {0: 2, 1: 3, 4: 0, 5: 1}[LAUNCHED_AS]


def mistakes():
    with Job() as job, pytest.raises(timeweave.InputError, match="inside `with step:`"):
        while LAUNCHED_AS and not dist.group.WORLD._runner.group.failure:
            time.sleep(0.01)  # until the other rank's mistake has broken the group
        dist.barrier()
    with Job() as job, pytest.raises(timeweave.InputError, match="or have state_dict"):
        next(job.steps(sharded={"odd": object()}))
    with pytest.raises(timeweave.InputError, match="must be entered"), Job() as job:
        list(job.steps(2))


def sum_of_launched_ranks(group=None):
    dist.all_reduce(total := torch.tensor([LAUNCHED_AS]), group=group)
    return total.item()


def priorities():
    def priority_of(group):
        assert sum_of_launched_ranks(group) == sum(dist.get_process_group_ranks(group))
        return group._runner.group._channel.seat.attachment().priority

    dist.init_process_group("timeweave", pg_options=Options(priority=-2))
    assert priority_of(dist.group.WORLD) == priority_of(dist.new_group()) == -2
    assert priority_of(dist.new_group(pg_options=Options(priority=0))) == 0
    like_nccls = SimpleNamespace(is_high_priority_stream=LAUNCHED_AS < 3)  # ranks may differ
    assert priority_of(dist.new_group(pg_options=like_nccls)) == (1 if LAUNCHED_AS < 3 else -2)
    override = {"ep": ("timeweave", Options(priority=5))}
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("ep", "dp"), backend_override=override)
    assert [priority_of(mesh.get_group(name)) for name in ("ep", "dp")] == [5, -2]
    with pytest.raises(ValueError, match="priority is 101"):
        dist.new_group(pg_options=Options(priority=101))
    dist.barrier()
    dist.destroy_process_group()


def shrink():
    """Rank 0 takes PyTorch's store with it."""
    dist.init_process_group("timeweave", pg_options=Options(silence_s=7))
    odd = dist.new_group([1, 2, 3])
    if LAUNCHED_AS > 1:
        pair = dist.shrink_group([0], odd)
        assert dist.get_process_group_ranks(pair) == [2, 3] and sum_of_launched_ranks(pair) == 5
    for lost, host in (0, "a"), (2, "b"):
        dist.barrier()
        if lost == LAUNCHED_AS:
            os._exit(0)
        with pytest.raises(timeweave.CollectiveError) as caught:
            sum_of_launched_ranks() if lost else dist.recv(torch.zeros(1), 0)
        error = caught.value
        if lost or error.kind != "aborted":  # one rank's failed receive aborts the others'
            assert (error.kind, error.ranks, error.hosts) == ("left", (lost // 2,), (host,))
        dist.shrink_group([lost // 2])
        assert dist.group.WORLD._runner.silence_s == 7
    assert (dist.get_rank(), dist.get_world_size()) == (LAUNCHED_AS // 2, 2)
    assert sum_of_launched_ranks() == sum_of_launched_ranks(dist.new_group([0, 1])) == 4
    dist.destroy_process_group()


def reconfigure():
    store, rank, size = next(dist.rendezvous("env://"))
    dist.init_process_group(
        "timeweave", store=store, rank=rank, world_size=size, enable_reconfigure=True
    )
    assert dist._supports_reconfigure() and dist.get_rank() == rank
    store.set(str(rank), dist._get_reconfigure_handle())
    handles = [store.get(str(each)).decode() for each in range(size)]
    for uuid, ranks in enumerate([[0, 1, 2, 3], [3, 1], [2, 3, 0, 1]]):
        if rank in ranks:
            dist._reconfigure(uuid, [handles[each] for each in ranks]).wait()
            assert (dist.get_rank(), dist.get_world_size()) == (ranks.index(rank), len(ranks))
            dist.all_gather_object(found := [None] * len(ranks), rank)
            assert found == ranks
            total = dist._functional_collectives.all_gather_single(
                torch.ones(1), 0, dist.group.WORLD
            )
            assert total.sum() == len(ranks)
            store.set(f"{uuid} {rank}", "")
        store.wait([f"{uuid} {each}" for each in ranks])
    dist.barrier()
    dist.destroy_process_group()


def torchft():
    from timeweave.client.torch.torchft import ProcessGroupTimeweave

    store, rank, _ = next(dist.rendezvous("env://"))
    group, where = ProcessGroupTimeweave(timedelta(seconds=15)), f"{store.host}:{store.port}"
    store.set(f"here {rank}", "")
    store.wait([f"here {each}" for each in range(4)])
    group.configure(f"{where}/0", "replica", rank, 4)
    group.allreduce([total := torch.ones(1)], dist.ReduceOp.SUM).wait()
    assert total == 4
    if rank == 3:
        os._exit(0)
    with pytest.raises(RuntimeError, match="rank 3"):
        group.allreduce([total], dist.AllreduceOptions()).wait()
    group.configure(f"{where}/1", "replica", rank, 3)
    group.allreduce([total := torch.ones(1)], dist.AllreduceOptions()).wait()
    assert total == group.size() == 3
    group.shutdown()


if __name__ == "__main__":
    torch.use_deterministic_algorithms(True)
    globals()[sys.argv[1]](*sys.argv[2:])
