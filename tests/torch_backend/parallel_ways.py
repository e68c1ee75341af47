"""More programs with a `Job`, on four ranks. The first argument names one."""

import hashlib
import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from habits import LAUNCHED_AS, Accumulates, AccumulatesUnderDdp, AccumulatesUnderFsdp
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B

from timeweave import CollectiveError, InputError, JobEnded, StateError
from timeweave.client.torch.elastic import Job

STEPS = 6


class AccumulatesUnderHsdp(Accumulates):
    def wrap(self, model):
        return fully_shard(model, mesh=init_device_mesh("cpu", (2, 2), mesh_dim_names=("r", "s")))

    def compute(self, number):
        self.model.set_requires_all_reduce(number % 3 == 2)
        super().compute(number)


class Prefetches(AccumulatesUnderFsdp):
    def compute(self, number):
        self.model.unshard(async_op=True)
        super().compute(number)


class CompressesGradients(Accumulates):
    """The hook carries each step's error over to the next."""

    def wrap(self, model):
        def rounded(errors, bucket):
            exact = bucket.buffer() + errors.get(bucket.index(), 0)
            errors[bucket.index()] = exact - (sent := exact.round())
            return allreduce_hook(None, SimpleNamespace(buffer=lambda: sent))

        (model := AccumulatesUnderDdp.wrap(self, model)).register_comm_hook({}, rounded)
        return model


class Pipelines(Accumulates):
    def wrap(self, model):
        self._mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "dp"))
        return fully_shard(model.insert(1, nn.BatchNorm1d(4)), mesh=self._mesh["dp"])

    def compute(self, number):
        index, group = self._mesh.get_local_rank("pp"), self._mesh.get_group("pp")
        if self._is_restored:
            stage = PipelineStage(self.model, index, 2, torch.device("cpu"), group=group)
            self._schedule = Schedule1F1B(stage, 2, nn.functional.mse_loss, scale_grads=False)
        for run in self.passes(number):
            run(target=torch.randn(8, 4)) if index else run(torch.randn(8, 4))

    def passes(self, number):
        return [self._schedule.step]


class PipelinesAndEvaluates(Pipelines):
    def passes(self, number):
        return [self._schedule.step, self._schedule.eval][: 1 + (number == 2)]


def build():
    kinds = Prefetches, AccumulatesUnderHsdp, CompressesGradients, Pipelines, PipelinesAndEvaluates
    habits = [kind() for kind in kinds]
    torch.manual_seed(dist.get_rank())
    return habits


def compute(habits, number, is_restored):
    for habit in habits:
        habit._is_restored = is_restored
        habit.compute(number)


def report(habits):
    for habit in habits:
        held = [getattr(it, "_local_tensor", it) for it in habit.model.state_dict().values()]
        digest = hashlib.sha256(repr([it.tolist() for it in held]).encode()).hexdigest()[:12]
        os.write(1, f"{type(habit).__name__} {dist.get_rank()} {digest}\n".encode())


def plain():
    dist.init_process_group("timeweave")
    habits = build()
    for number in range(STEPS):
        compute(habits, number, not number)
        for habit in habits:
            habit.apply(number)
    report(habits)
    dist.barrier()
    dist.destroy_process_group()


def struck():
    """Each step fails once in its first call, and a rank dies at the end of the fifth."""
    with Job() as job:
        habits, tried = build(), set()
        state = {
            f"{n} {key}": it for n, one in enumerate(habits) for key, it in one.named().items()
        }
        for step in job.steps(STEPS, sharded=state):
            with step:
                if LAUNCHED_AS == 3 and step.number not in tried:
                    tried.add(step.number)
                    habits[0].model[0].weight.device_mesh.get_group().timeweave.abort("a test")
                compute(habits, step.number, step.is_restored)
                if (LAUNCHED_AS, step.number) == (0, 4):
                    os._exit(0)
            for habit in habits if step.committed else ():
                habit.apply(step.number)
        report(habits)


def one_breaks(how, sign):
    own = torch.zeros(1)
    try:
        with Job() as job:
            for step in job.steps(STEPS, sharded={"own": own}):
                if (leaves := (LAUNCHED_AS, step.number) == (0, 3)) and how == "before_the_step":
                    break
                with step:
                    dist.all_reduce(torch.full([1], 1000.0))
                own += step.committed
                if leaves:
                    break
            while leaves and how == "and_stays_busy" and not Path(sign).exists():
                time.sleep(0.1)
            if leaves and how == "and_exits":
                sys.exit(0)
            dist.all_reduce(own)
            Path(sign).touch()
            os.write(1, f"{LAUNCHED_AS} {own.item()}\n".encode())
    except JobEnded:
        pass
    except CollectiveError:
        os.write(1, f"{LAUNCHED_AS} raised\n".encode())


def data_runs_out():
    with Job() as job:
        batches = iter(range(2))
        for step in job.steps():
            try:
                with step:
                    dist.all_reduce(torch.tensor(next(batches)))
            except StopIteration:
                break
        dist.all_reduce(total := torch.ones(1))
        assert total == 4
        sys.exit(0)


def calls_inside_a_host():
    with pytest.raises(InputError, match="inside `with step:`"), Job() as job:
        host = init_device_mesh("cpu", (2, 2)).get_group(1)
        for step in job.steps(1):
            with step:
                for _ in range(5):
                    dist.all_reduce(torch.ones(1), group=host)
            dist.all_reduce(torch.ones(1), group=host)


def refused():
    with pytest.raises(StateError, match="seed all ranks alike"), Job() as job:
        torch.manual_seed(dist.get_rank())
        model = AccumulatesUnderDdp.wrap(None, nn.Linear(2, 2))
        for step in job.steps(1, sharded={"model": model}):
            with step:
                pass


if __name__ == "__main__":
    torch.use_deterministic_algorithms(True)
    globals()[sys.argv[1]](*sys.argv[2:])
