"""Trainers that keep something which no `state_dict` shows, or not rightly. Cases for `cases.py`.

A `carried` one ends with the same bits as with no Job. A `stopped` one must be refused.
"""

import copy
import random
from dataclasses import dataclass
from functools import partial
from itertools import islice
from queue import Queue
from types import SimpleNamespace

import numpy as np
import torch
from cases import report
from torch import nn
from torch.ao import quantization
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.nn.utils import prune

STEPS = 10


def carried(kind):
    return kind


stopped = carried


class Trainer:
    """Making one trains it."""

    def __init__(self, job):
        self.job = job
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.Linear(4, 4), self.layer(), nn.Linear(4, 4))
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.1)
        self.prepare()
        for step in job.steps(STEPS, sharded=self.named()):
            self.compute(step)
            self.apply(step)
            report(step, self.model)

    def layer(self):
        return nn.BatchNorm1d(4)

    def prepare(self):
        pass

    def named(self):
        return {"model": self.model, "optimizer": self.optimizer}

    def compute(self, number):
        self.model(torch.randn(3, 4)).pow(3).sum().backward()

    def apply(self, number):
        self.optimizer.step()
        self.model.zero_grad()
        if number == 1:
            self.change()

    def change(self):
        pass


class Counting(nn.Module):
    def __init__(self):
        super().__init__()
        self.calls, self.seen, self.notes = 0, [], SimpleNamespace(total=np.zeros(1))
        self.mean, self.own = torch.zeros(4), torch.Generator().manual_seed(1)
        self.others = np.random.default_rng(1), random.Random(1)

    def forward(self, rows):
        self.calls += 1
        self.seen.append(sum(each.random() for each in self.others))
        self.notes.total += torch.rand((), generator=self.own).item()
        self.mean.data += rows.detach().mean(0)
        self.late, self.last = getattr(self, "late", 0) + 1, rows
        return rows * (self.calls + sum(self.seen) + self.notes.total[0] + self.late) + self.mean


@stopped
class CountsInAttributes(Trainer):
    layer = staticmethod(Counting)


@carried
class HasAScriptedLayer(Trainer):
    def layer(self):
        return torch.jit.script(nn.BatchNorm1d(4))


@carried
class HasATracedLayer(Trainer):
    def layer(self):
        return torch.jit.trace(nn.BatchNorm1d(4), torch.randn(3, 4))


@carried
class NormsAWeight(Trainer):
    def layer(self):
        return nn.utils.spectral_norm(nn.Linear(4, 4))


@carried
class ResizesBuffers(Trainer):
    def layer(self):
        inner = nn.Sequential(quantization.QuantStub(), nn.Linear(4, 4))
        inner.qconfig = quantization.get_default_qat_qconfig("x86")
        return quantization.prepare_qat(inner)


@carried
class KeepsGradientsInOneTensor(Trainer):
    def prepare(self):
        self.flat = torch.zeros(48)
        self.attach()

    def attach(self):
        parameters = list(self.model.parameters())
        for each, part in zip(parameters, self.flat.split([16, 4, 4, 4, 16, 4]), strict=True):
            each.grad = part.view_as(each)

    def apply(self, number):
        self.flat /= 3
        self.optimizer.step()
        self.flat.zero_()


@stopped
class DoesSoFromItsFirstStep(KeepsGradientsInOneTensor):
    def prepare(self):
        self.flat = torch.zeros(48)

    def named(self):
        return super().named() | {"flat": self.flat}

    def compute(self, number):
        if not number:
            self.attach()
        super().compute(number)


@carried
class HasSparseMoments(Trainer):
    def prepare(self):
        self.model = nn.Embedding(9, 4, sparse=True)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.1, momentum=0.9)

    def compute(self, number):
        self.model(torch.randint(9, (5,))).square().sum().backward()


@stopped
class AddsAGroup(Trainer):
    def prepare(self):
        self.optimizer = torch.optim.AdamW(self.model[2].parameters(), 0.1)

    def change(self):
        self.optimizer.add_param_group({"params": self.model[0].parameters(), "lr": 0.01})


@stopped
class AddsALayer(Trainer):
    def change(self):
        self.model.append(nn.Linear(4, 4))
        self.optimizer.add_param_group({"params": self.model[3].parameters()})


@stopped
class AddsHooks(Trainer):
    def change(self):
        factor = 0.5
        self.model[0].register_forward_hook(lambda layer, rows, out: out.tanh() * factor)
        self.model[2].bias.register_hook(lambda gradient: -gradient)


@stopped
class Prunes(Trainer):
    def change(self):
        prune.l1_unstructured(self.model[0], "weight", 0.5)


@dataclass(slots=True)
class Slotted:
    model: nn.Module
    optimizer: torch.optim.Optimizer

    def state_dict(self):
        return copy.deepcopy([self.model.state_dict(), self.optimizer.state_dict()])

    def load_state_dict(self, values):
        self.model.load_state_dict(values[0])
        self.optimizer.load_state_dict(values[1])


@carried
class NamesAWrapperWithSlots(Trainer):
    def named(self):
        return {"all": Slotted(self.model, self.optimizer)}


@carried
class NamesOnlyClosures(Trainer):
    """They are those that `torch.distributed.checkpoint` teaches. One weight is never used."""

    def layer(self):
        (layer := nn.BatchNorm1d(4)).unused = nn.Parameter(torch.ones(2))
        return layer

    def named(self):
        def load(values):
            set_state_dict(*both, model_state_dict=values[0], optim_state_dict=values[1])

        both = self.model, self.optimizer
        return {
            "all": SimpleNamespace(state_dict=lambda: get_state_dict(*both), load_state_dict=load)
        }


@stopped
class NamesOnlyItsModel(Trainer):
    def prepare(self):
        self.schedule = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda n: 1 / (1 + n))

    def named(self):
        return {"model": self.model}

    def apply(self, number):
        super().apply(number)
        self.schedule.step()


@stopped
class NamesOnlyItsOptimizer(Trainer):
    def prepare(self):
        self.model[0].requires_grad_(False)

    def named(self):
        return {"optimizer": self.optimizer}

    def change(self):
        self.model[0].requires_grad_(True)


@carried
class DefaultsMissingKeys(Trainer):
    def prepare(self):
        def default(layer, values, prefix, *_):
            values.setdefault(prefix + "bias", torch.zeros(4))

        self.model[0].register_load_state_dict_pre_hook(default)


@carried
class GrowsATensor(Trainer):
    def prepare(self):
        self.history = torch.ones(1)

    def named(self):
        return super().named() | {"history": self.history}

    def compute(self, number):
        self.history.data = torch.cat([self.history, torch.rand(1)])
        (self.model(torch.randn(3, 4)) - self.history.sum()).pow(3).sum().backward()


@stopped
class SavesAReferenceToItsOptimizer(Trainer):
    def prepare(self):
        self.warm_up = Stages(then=torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.5))

    def named(self):
        return super().named() | {"warm up": self.warm_up}

    def apply(self, number):
        super().apply(number)
        self.warm_up.then.step()


class ResumingLoader(torch.utils.data.DataLoader):
    """Like torchdata's, it makes its iterator only once that is needed."""

    taken, batches = 0, None

    def __next__(self):
        self.taken = self.state_dict() + 1
        return next(self.batches)

    def state_dict(self):
        self.batches = self.batches or islice(self, self.taken, None)
        return self.taken

    def load_state_dict(self, taken):
        self.taken, self.batches = taken, None


@carried
class ResumesItsLoader(Trainer):
    def prepare(self):
        self.loader = ResumingLoader(torch.randn(30, 4), 3)

    def named(self):
        return super().named() | {"loader": self.loader}

    def compute(self, number):
        self.model(next(self.loader) + torch.randn(3, 4)).pow(3).sum().backward()


@stopped
class IsLazy(Trainer):
    def layer(self):
        return nn.Sequential(nn.LazyLinear(4), nn.LazyBatchNorm1d())


class Stages(SimpleNamespace):
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, values):
        vars(self).update(values)


@stopped
class SharesObjectsBetweenStages(Trainer):
    def prepare(self):
        self.generator, drawn = np.random.default_rng(0), []
        self.stages = [Stages(generator=self.generator, drawn=drawn) for _ in range(2)]

    def named(self):
        return super().named() | dict(zip("ab", self.stages, strict=True))

    def compute(self, number):
        for stage in self.stages:
            stage.drawn.append(stage.generator.random() * self.generator.random())
        (self.model(torch.randn(3, 4)) - sum(stage.drawn)).pow(3).sum().backward()


class Tally(torch.utils.data.Dataset):
    count = 0

    def add(self, *_):
        self.count += 1

    def state_dict(self):
        return self.count


@stopped
class HasHelpers(Trainer):
    def prepare(self):
        it, self.hooked, self.optimizer.tally = self.model, Tally(), Tally()
        it.tally, it.queue, it.table = Tally(), Queue(), [[] for _ in range(1100)]
        it.schedule = SimpleNamespace(optimizer=self.optimizer, count=0)
        it.draw = partial(torch.rand, (), generator=torch.Generator())
        it.register_forward_hook(self.hooked.add)

    def compute(self, number):
        it = self.model
        it.queue.put(number)
        it.table[7].append(number)
        total = it.queue.qsize() + len(it.table[7]) + it.draw() + self.hooked.count
        for each in it.tally, it.schedule, self.optimizer.tally:
            each.count += 1
            total += each.count
        (it(torch.randn(3, 4)) - total).pow(3).sum().backward()


@stopped
class SetsAHooksVariable(Trainer):
    def prepare(self):
        def compute(number):
            nonlocal strength
            strength = 1 + number
            if number == 1:
                self.model.register_forward_hook(lambda layer, rows, out: out - strength)
            Trainer.compute(self, number)

        self.compute, strength = compute, 0


@carried
class AddsItsHookAgain(Trainer):
    handles = ()

    def compute(self, number):
        for handle in self.handles:
            handle.remove()
        self.handles = (
            self.model.register_forward_hook(lambda layer, rows, out: out + 1),
            self.model[2].bias.register_hook(lambda gradient: -gradient),
        )
        super().compute(number)


class Linked:
    def __init__(self, inner):
        self.inner, self.groups, self.first = inner, inner.param_groups, inner.param_groups[:1]

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, values):
        self.inner.load_state_dict(values)
        self.__init__(self.inner)


@carried
class LinksToItsOptimizersGroups(Trainer):
    def prepare(self):
        self.linked = Linked(self.optimizer)

    def named(self):
        return {"model": self.model, "optimizer": self.linked}

    def apply(self, number):
        self.linked.groups[0]["lr"] = self.linked.first[0]["eps"] = 1 / (1 + number)
        super().apply(number)


class Ring(list):
    place = 0


@stopped
class HasLibraryHelpersAndTablesById(Trainer):
    def prepare(self):
        it = self.model
        it.points, it.ring = torch.quasirandom.SobolEngine(4), Ring()
        it.prior = torch.distributions.Normal(torch.zeros(4), torch.ones(4))
        it.counts = {id(it[0].weight): 0}

    def compute(self, number):
        it = self.model
        it.prior.scale *= 0.5
        it.ring.place += 1
        it.counts[id(it[0].weight)] += 1
        rows = it.points.draw(3) + it.prior.sample([3])
        (it(rows) - it.ring.place - it.counts[id(it[0].weight)]).pow(3).sum().backward()


@carried
class GrowsAsOfItsStep(Trainer):
    """It adds and trains a layer that was built before the loop."""

    def prepare(self):
        self.extra = nn.Linear(4, 4)
        if self.job.step > 1:
            self.change()

    def change(self):
        self.model.append(self.extra)
        self.optimizer.add_param_group({"params": self.extra.parameters()})


@carried
class Accumulates(Trainer):
    def apply(self, number):
        if number % 3 == 2:
            super().apply(number)


@carried
class AccumulatesInAParameterOfNoModule(Accumulates):
    def prepare(self):
        self.scale = nn.Parameter(torch.ones(()))
        self.optimizer = torch.optim.AdamW([*self.model.parameters(), self.scale], 0.1)

    def named(self):
        return super().named() | {"scale": self.scale}

    def compute(self, number):
        (self.model(torch.randn(3, 4)) * self.scale).pow(3).sum().backward()

    def apply(self, number):
        if number % 3 == 2:
            self.optimizer.step()
            self.optimizer.zero_grad()


@carried
class CountsInANumpyNumber(Trainer):
    def prepare(self):
        self.model.tokens = 0

    def compute(self, number):
        self.model.tokens += np.int64(3)
        (self.model(torch.randn(3, 4)) * (self.model.tokens // 27 + 1)).pow(3).sum().backward()


@carried
class NamesASlicedArrayAndAnOldGenerator(Trainer):
    def prepare(self):
        self.data, self.generator = {}, np.random.RandomState(0)

    def named(self):
        return super().named() | {"data": self.data, "generator": self.generator}

    def compute(self, number):
        if not self.data:
            self.data["order"] = self.generator.permutation(2 * STEPS)[::2]
        shift = self.data["order"][number] + self.generator.rand()
        (self.model(torch.randn(3, 4)) - shift).pow(3).sum().backward()


class ShufflingLoader(ResumingLoader):
    """Each new iterator draws from its generator, as does the one that a load makes."""

    def __next__(self):
        if self.state_dict() == len(self):
            self.taken, self.batches = 0, None
        return super().__next__() + torch.rand((), generator=self.generator)


@carried
class NamesALoaderButNotItsGenerator(ResumesItsLoader):
    def prepare(self):
        own = torch.Generator().manual_seed(0)
        self.loader = ShufflingLoader(torch.randn(18, 4), 3, generator=own)


@carried
class HasFinerMomentsThanWeights(Trainer):
    def prepare(self):
        self.optimizer = torch.optim.NAdam(self.model.bfloat16().parameters())

    def compute(self, number):
        self.model(torch.randn(3, 4).bfloat16()).pow(3).sum().backward()


@carried
class FusesAdamOverATransposedWeight(Trainer):
    """As with `channels_last`. The kernel takes the moments to be laid out like the weight."""

    def prepare(self):
        self.model[0].weight.data = self.model[0].weight.data.t()
        self.optimizer = torch.optim.Adam(self.model.parameters(), fused=True)


@carried
class TiesWeights(Trainer):
    def prepare(self):
        self.model[2].weight = self.model[0].weight


@carried
class FreezesALayerAndItsStatistics(Trainer):
    def change(self):
        self.model[0].requires_grad_(False)
        self.model[1].eval()


@carried
class SharesABufferAndMakesOneLate(Trainer):
    def prepare(self):
        count = torch.zeros(())
        self.model.register_buffer("first", None)
        self.model.register_buffer("ones", torch.ones(1).expand(4))
        for layer in self.model:
            layer.register_buffer("count", count, persistent=False)

    def compute(self, number):
        if self.model.first is None:
            self.model.first = torch.randn(4)
        self.model[0].count += 1
        rows = torch.randn(3, 4) * self.model[2].count + self.model.first
        self.model(rows).pow(3).sum().backward()


@carried
class KeepsItsOptimizersSettings(Trainer):
    def prepare(self):
        self.rate = torch.tensor(0.1)
        self.optimizer = torch.optim.Adam(self.model.parameters(), self.rate)
        self.settings = self.optimizer.param_groups[0]

    def apply(self, number):
        super().apply(number)
        self.rate /= 2
        self.settings["weight_decay"] += 0.1


@carried
class NamesPlainValues(Trainer):
    def prepare(self):
        self.own = np.random.default_rng(0), random.Random(0), np.zeros(1), [], {"tokens": 0}
        np.random.seed(0)
        random.seed(0)

    def named(self):
        return super().named() | dict(zip("abcde", self.own, strict=True))

    def compute(self, number):
        numpys, pythons, total, drawn, counts = self.own
        total += numpys.random() + pythons.random() + np.random.rand() + random.random()
        drawn.append(total.item())
        counts["tokens"] += 3
        (self.model(torch.randn(3, 4)) - sum(drawn) / counts["tokens"]).pow(3).sum().backward()


@carried
class LeavesPlainSgdUnnamed(Trainer):
    def prepare(self):
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.001)
        self.scaler = torch.amp.GradScaler("cpu", enabled=False)

    def named(self):
        return {"model": self.model}


@stopped
class LeavesItsAdamUnnamed(Trainer):
    def named(self):
        return {"model": self.model}


@carried
class MakesItsIteratorInItsFirstStep(Trainer):
    """That draws from the global generator, which nothing else here does."""

    batches = None

    def compute(self, number):
        if not self.batches:
            rows = torch.arange(30 * 4.0).view(30, 4).sin()
            self.batches = islice(torch.utils.data.DataLoader(rows, 3), number, None)
        self.model(next(self.batches)).pow(3).sum().backward()


@stopped
class BeginsItsDataAgain(Trainer):
    def prepare(self):
        self.batches = iter(torch.randn(STEPS, 3, 4))

    def compute(self, number):
        self.model(next(self.batches)).pow(3).sum().backward()


@carried
class SumsByIndexOnSeveralThreads(Trainer):
    """By default this backward pass adds its terms in an order that is left to chance."""

    def compute(self, number):
        torch.set_num_threads(2)
        rows = self.model(torch.randn(3, 4))[torch.randint(3, (20_000,))]
        (rows * torch.randn(20_000, 4)).mean().backward()


@stopped
class LeavesItsAverageUnnamed(Trainer):
    def prepare(self):
        self.average = torch.optim.swa_utils.AveragedModel(self.model)

    def apply(self, number):
        super().apply(number)
        self.average.update_parameters(self.model)


@stopped
class LeavesAProbeUnnamed(Trainer):
    """Nothing that is named depends on it, and the trial's step does not change it."""

    def prepare(self):
        self.probe = torch.ones(4, requires_grad=True)
        self.probes = torch.optim.SGD([self.probe], 0.1)

    def change(self):
        self.probe.square().sum().backward()
        self.probes.step()


@stopped
class LowersTheRateOfAnUnnamedSgd(LeavesPlainSgdUnnamed):
    def apply(self, number):
        if number % 4 == 3:
            super().apply(number)
            self.optimizer.param_groups[0]["lr"] /= 2


@carried
class FillsUnnamedCopiesBeforeTheirUse(Trainer):
    teacher_is_loaded = False

    def prepare(self):
        self.evaluated, self.teacher = copy.deepcopy(self.model), nn.Linear(4, 4)

    def compute(self, number):
        if not self.teacher_is_loaded:
            self.teacher_is_loaded = nn.init.ones_(self.teacher.weight) is not None
        if number % 5 == 1:
            self.evaluated.load_state_dict(self.model.state_dict())
        self.model(self.teacher(torch.randn(3, 4)).detach()).pow(3).sum().backward()


@stopped
class MakesItsOptimizerInItsFirstStep(Trainer):
    """It makes no step in the trial."""

    def prepare(self):
        self.optimizer = None

    def named(self):
        return {"model": self.model}

    def apply(self, number):
        self.optimizer = self.optimizer or torch.optim.AdamW(self.model.parameters())
        if number % 2:
            super().apply(number)


@carried
class MakesAnOptimizerForEachStep(Trainer):
    def compute(self, number):
        self.inner = torch.optim.Adam([rows := torch.randn(3, 4, requires_grad=True)])
        for _ in range(2):
            self.model(rows).pow(3).sum().backward()
            self.inner.step()


@carried
class RefillsAnUnnamedCopyThoughALayerIsFrozen(FreezesALayerAndItsStatistics):
    def prepare(self):
        self.evaluated = copy.deepcopy(self.model)

    def apply(self, number):
        super().apply(number)
        self.evaluated.load_state_dict(self.model.state_dict())
