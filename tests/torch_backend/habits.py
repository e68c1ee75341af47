"""What trainers do in a `Job`'s loop, on four ranks. The first argument names a program."""

import hashlib
import os
import sys
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from timeweave import CollectiveError, InputError, StateError
from timeweave.client.torch.elastic import Job

LAUNCHED_AS = int(os.environ["RANK"])
STEPS, STRUCK = 9, 4


class Habit:
    def __init__(self):
        torch.manual_seed(0)
        self.model = self.wrap(nn.Sequential(nn.Linear(4, 4), nn.Dropout(0.5), nn.Linear(4, 4)))
        self.optimizer = torch.optim.NAdam(self.model.parameters())

    def wrap(self, model):
        return model

    def named(self):
        return {name: it for name, it in vars(self).items() if not name.startswith("_")}

    def compute(self, number):
        self.model(torch.randn(3, 4).to(next(self.model.parameters()).dtype)).sum().backward()

    def apply(self, number):
        self.optimizer.step()
        self.optimizer.zero_grad()


class Accumulates(Habit):
    def apply(self, number):
        if number % 3 == 2:
            super().apply(number)


class AccumulatesUnderFsdp(Accumulates):
    def wrap(self, model):
        return fully_shard(model, mesh=init_device_mesh("cpu", (4,)))


class AccumulatesUnderDdp(Accumulates):
    def wrap(self, model):
        options = {"find_unused_parameters": True, "gradient_as_bucket_view": True}
        return nn.parallel.DistributedDataParallel(model, init_sync=False, **options)

    def compute(self, number):
        self.model.require_backward_grad_sync = number % 3 == 2
        super().compute(number)


class Gated(nn.ModuleList):
    def forward(self, rows, chosen):
        return self[chosen](rows)


class SkipsALayerInThePassThatReduces(Habit):
    """DDP must still reduce what the first pass gave that layer, and leave the third alone."""

    def wrap(self, model):
        gated = Gated(nn.Linear(4, 4) for _ in range(3))
        return nn.parallel.DistributedDataParallel(
            gated, init_sync=False, find_unused_parameters=True
        )

    def compute(self, number):
        self.model.require_backward_grad_sync = number == STEPS - 1
        self.model(torch.randn(3, 4), min(number, 1)).sum().backward()

    def apply(self, number):
        if number == STEPS - 1:
            super().apply(number)


class ClearsGradientsOnlyAsAStepBegins(Habit):
    """A restored gradient that was reduced already does not make its layer a used one."""

    wrap = SkipsALayerInThePassThatReduces.wrap

    def compute(self, number):
        self.optimizer.zero_grad()
        self.model(torch.randn(3, 4), number % 3).sum().backward()

    def apply(self, number):
        self.optimizer.step()


class HasFinerMomentsThanWeights(Habit):
    def wrap(self, model):
        return model.bfloat16()


class FusesAdamOverATransposedWeight(Habit):
    """As with `channels_last`. The kernel takes the moments to be laid out like the weight."""

    def __init__(self):
        super().__init__()
        self.model[0].weight.data = self.model[0].weight.data.t()
        self.optimizer = torch.optim.Adam(self.model.parameters(), fused=True)


class TiesWeights(Habit):
    def wrap(self, model):
        model[2].weight = model[0].weight
        return model


class FreezesALayer(Habit):
    def apply(self, number):
        super().apply(number)
        if number == 1:
            self.model[0].requires_grad_(False)


class TurnsDropoutOff(Habit):
    def apply(self, number):
        super().apply(number)
        if number == 1:
            self.model[1].eval()


class MakesABufferLate(Habit):
    def wrap(self, model):
        model.register_buffer("first", None)
        return model

    def compute(self, number):
        if self.model.first is None:
            self.model.first = torch.randn(2)


class SharesABuffer(Habit):
    def wrap(self, model):
        count = torch.zeros(())
        for layer in model:
            layer.register_buffer("count", count, persistent=False)
        return model

    def compute(self, number):
        self.model[0].count += 1


class ReplacesWhatItFirstShared(Habit):
    def __init__(self):
        super().__init__()
        self._rate = torch.tensor(0.1)
        self.optimizer = torch.optim.Adam(self.model.parameters(), self._rate)

    wrap = SharesABuffer.wrap

    def compute(self, number):
        super().compute(number)
        self.optimizer.param_groups[0]["lr"] = self._rate / (1 + number)
        for index, layer in enumerate(self.model):
            layer.count = layer.count + index


class Checkpointed:
    """As `torch.distributed.checkpoint` teaches, with one object for all that is saved."""

    def __init__(self, **parts):
        self.parts = parts

    def state_dict(self):
        return {name: it.state_dict() for name, it in self.parts.items()}

    def load_state_dict(self, values):
        for name, it in self.parts.items():
            it.load_state_dict(values[name])


class NamesOnlyAWrapper(Habit):
    wrap = HasFinerMomentsThanWeights.wrap

    def named(self):
        return {"all": Checkpointed(**vars(self))}

    def apply(self, number):
        super().apply(number)
        if number == 1:
            self.model[1].eval()


class KeepsItsOptimizersSettings(Habit):
    def __init__(self):
        super().__init__()
        self._rate = torch.tensor(0.1)
        self.optimizer = torch.optim.Adam(self.model.parameters(), self._rate)
        self._settings = self.optimizer.param_groups[0]

    def apply(self, number):
        super().apply(number)
        self._rate /= 2
        self._settings["weight_decay"] += 0.1


class ScalesClipsAndSchedules(Habit):
    def __init__(self):
        super().__init__()
        self.scaler = torch.amp.GradScaler("cpu", growth_interval=3)
        self.schedule = torch.optim.lr_scheduler.OneCycleLR(self.optimizer, 0.1, 2 * STEPS)

    def compute(self, number):
        self.scaler.scale(self.model(torch.randn(3, 4)).sum()).backward()
        self.scaler.unscale_(self.optimizer)
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)

    def apply(self, number):
        self.scaler.step(self.optimizer)
        self.scaler.update()
        self.schedule.step()
        self.optimizer.zero_grad()


class EvaluatesAfterEachPass(Habit):
    """So DDP does not broadcast its buffers as the next step begins."""

    def wrap(self, model):
        return AccumulatesUnderDdp.wrap(self, model.append(nn.BatchNorm1d(4)))

    def compute(self, number):
        super().compute(number)
        with torch.no_grad():
            self.model(torch.randn(3, 4))


def train(fault, *details):
    """Prints a digest of what each habit's rank holds in the end. With no fault, it has no Job."""
    failures = []
    job = None if fault == "none" else Job(on_failure=failures.append)
    if not job:
        dist.init_process_group("timeweave")
    kinds = Habit.__subclasses__() + Accumulates.__subclasses__()
    habits, rank = [kind() for kind in kinds], dist.get_rank()

    def compute(number):
        for habit in habits:
            torch.manual_seed(4 * number + rank)
            habit.compute(number)

    def apply(number):
        for habit in habits:
            habit.apply(number)

    state = {f"{i} {key}": it for i, one in enumerate(habits) for key, it in one.named().items()}
    try:
        for number in () if job else range(STEPS):
            compute(number)
            apply(number)
        for step in job.steps(STEPS, sharded=state) if job else ():
            with step:
                compute(step.number)
                if (LAUNCHED_AS, step.number) == (0, STRUCK):
                    globals()[fault](*details)
            if step.committed:
                apply(step.number)
    except CollectiveError as error:
        assert LAUNCHED_AS < 2 and "has ended" in str(error)
        return
    assert LAUNCHED_AS > 1 or not job
    assert not any("do not match" in str(each) for each in failures), failures
    for habit in habits:
        moments = [it for each in habit.optimizer.state.values() for it in each.values()]
        held = [*habit.model.state_dict().values(), *habit.model.buffers(), *moments]
        text = repr([getattr(each, "_local_tensor", each).tolist() for each in held])
        digest = hashlib.sha256(text.encode()).hexdigest()[:12]
        os.write(1, f"{type(habit).__name__} {rank} {digest}\n".encode())
    job.close() if job else dist.destroy_process_group()


def death():
    os._exit(0)


def drain(name):
    """The test drains this host once that file is there, and then removes it."""
    (sign := Path(name)).touch()
    while sign.exists():
        time.sleep(0.05)
    time.sleep(3)  # in which this rank asks the controllers again


def all_break():
    with Job() as job:
        for step in job.steps():
            with step:
                dist.barrier()
            if step.committed and step.number == 2:
                break
        dist.all_reduce(total := torch.ones(1))
        with pytest.raises(InputError, match="only once"):
            next(job.steps())
    os.write(1, f"{LAUNCHED_AS} {total.item()}\n".encode())


def replicas_part(when):
    shared = torch.zeros(1)
    try:
        with Job() as job:
            for step in job.steps(replicated={"shared": shared}):
                with step:
                    pass
                shared += when == "before" and LAUNCHED_AS == 3
                break
            shared += LAUNCHED_AS
    except StateError as error:
        os.write(1, f"{LAUNCHED_AS} {error}\n".encode())


def one_leaves(how):
    """In the middle of applying a step, so its state must not count."""
    own = torch.zeros(2)
    try:
        with Job() as job:
            for step in job.steps(STEPS, sharded={"own": own}):
                with step:
                    dist.barrier()
                if step.committed:
                    own[0] += 1
                    if (LAUNCHED_AS, step.number) == (0, STRUCK):
                        if how == "breaks":
                            break
                        raise ZeroDivisionError
                    own[1] += 1
        os.write(1, f"{LAUNCHED_AS} {own.tolist()}\n".encode())
    except (ZeroDivisionError, CollectiveError) as error:
        if isinstance(error, SystemExit):
            raise
        os.write(1, f"{LAUNCHED_AS} raised\n".encode())


def unreduced_gradients():
    with pytest.raises(InputError, match="not reduced"), Job() as job:
        habit = AccumulatesUnderFsdp()
        habit.model.set_requires_gradient_sync(False)
        for step in job.steps(2, sharded=vars(habit)):
            with step:
                habit.compute(step.number)


if __name__ == "__main__":
    torch.use_deterministic_algorithms(True)
    globals()[sys.argv[1]](*sys.argv[2:])
