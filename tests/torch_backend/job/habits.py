"""Loops that keep something outside every `state_dict`, as cases for `cases.py`.

Each function prepares a model, and returns what the loop calls as a step begins. The case `NAME`
runs it as it is written. In the case `named`, all of them name their state and follow the rules.
A `carried` loop needs neither, and a `stopped` one must be refused as it is written.
"""

import copy
import io
import queue
import tempfile
import time
from array import array
from collections import defaultdict
from contextvars import ContextVar
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from cases import report
from torch import nn
from torch.distributed.tensor import distribute_tensor

STEPS, HABITS, CALLS = 12, {}, [0]
program = SimpleNamespace(is_named=False, restores=[])


class Value:
    """Gives a variable a `state_dict`."""

    def __init__(self, get, put):
        self.state_dict, self.load_state_dict = get, put


def attribute(it, name):
    return Value(partial(getattr, it, name), partial(setattr, it, name))


def item(it, key):
    return Value(partial(it.__getitem__, key), partial(it.__setitem__, key))


def carried(habit):
    HABITS[habit.__name__] = habit
    return partial(train, habits=[habit])


stopped = carried


def named(job):
    program.is_named = True
    train(job, list(HABITS.values()))


def train(job, habits):
    def name(*things):
        for thing in things if program.is_named else ():
            state[f"thing {len(state)}"] = thing

    def restore():
        for each in program.restores:
            each()
        return 0

    state, models, begins = {}, [], []
    for habit in habits:
        torch.manual_seed(0)
        models.append(model := nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 8)))
        model.optimizer = torch.optim.SGD(model.parameters(), 0.01, 0.9)
        state |= {habit.__name__: model, f"{habit.__name__}'s optimizer": model.optimizer}
        begins.append(habit(model, name) or bool)
    torch.manual_seed(dist.get_rank())
    for step in job.steps(STEPS, sharded=state, restore=restore):
        for model, begin in zip(models, begins, strict=True):
            begin(step.number)
            model(torch.randn(4, 8)).square().mean().backward()
            for parameter in model.parameters():
                dist.all_reduce(parameter.grad)
            model.optimizer.step()
            model.zero_grad()
        report(step, *models)


def scale(model, factor):
    return model.register_forward_hook(lambda layer, rows, out: out * (1 + factor() / 50))


def double(layer, rows, out):
    return 2 * out


@carried
def flag_then_hook(model, name):
    done = set()

    def begin(number):
        if number >= 3 and not done:
            done.add(1)
            dist.barrier()
            model.register_forward_hook(double)

    return begin


@stopped
def twins(model, name):
    class Gain:
        factor = 0

        def weigh(self, layer, rows, out):
            return out * (1 + self.factor / 50)

    gains, once = (Gain(), Gain()), cache(model.register_forward_hook)
    name(attribute(gains[0], "factor"))

    def begin(number):
        gains[0].factor += 1
        if number >= 3 if program.is_named else number == 3:
            once(gains[0].weigh)

    return begin


@stopped
def special_method(model, name):
    class Counting:
        def __getitem__(self, _):
            CALLS[0] += 1
            return CALLS[0]

    name(item(CALLS, 0))
    counting = Counting()
    scale(model, lambda: counting[0])


@stopped
def class_attribute(model, name):
    class Learner:
        tokens = 0

    name(attribute(learner := Learner(), "tokens"))
    scale(model, lambda: learner.tokens)
    return lambda number: setattr(learner, "tokens", learner.tokens + 1)


@carried
def older_object(model, name):
    noise = SimpleNamespace(level=0)
    scale(model, lambda: model.noise.level)

    def begin(number):
        model.noise, noise.level = noise, number

    return begin


@carried
def count_of_failures(model, name):
    """The loop sees no failure, so such a count stays 0."""
    failures = 0
    return lambda number: failures == 2 and model.register_forward_hook(double)


@stopped
def array_and_context(model, name):
    model.counts, model.count = array("i", [0]), ContextVar("count", default=0)
    name(item(model.counts, 0), Value(model.count.get, model.count.set))
    scale(model, lambda: model.counts[0] + model.count.get())

    def begin(number):
        model.counts[0] += 1
        model.count.set(model.count.get() + 1)

    return begin


@stopped
def node_hook(model, name):
    node = torch.autograd.graph.get_gradient_edge(model[0].weight).node
    once = cache(lambda: node.register_prehook(lambda gradients: (2 * gradients[0],)))
    return lambda number: (number >= 3 if program.is_named else number == 3) and once()


@stopped
def deep_in_a_data_set(model, name):
    class Rows(torch.utils.data.Dataset):
        def __init__(self):
            self.shards = [{"read": [0]}]

        def take(self):
            self.shards[0]["read"][0] += 1
            return self.shards[0]["read"][0]

    name(attribute(rows := Rows(), "shards"))
    scale(model, rows.take)


@stopped
def restore_fills_a_reference(model, name):
    name(reference := nn.Linear(1, 1).requires_grad_(False))
    scale(model, lambda: reference.weight.item())
    program.restores.append(lambda: reference.weight.fill_(3))


@stopped
def scripted_copy(model, name):
    targets = [torch.jit.script(copy.deepcopy(model[0]))]
    name(targets[0])
    scale(model, lambda: targets[0](torch.ones(8)).sum().item())

    def begin(number):
        if number == 3 and program.is_named:
            targets[0].load_state_dict(model[0].state_dict())
        elif number == 3:
            targets[0] = torch.jit.script(copy.deepcopy(model[0]))

    return begin


@carried
def phase_and_its_data(model, name):
    phase = samples = None
    model.register_forward_hook(lambda *_: repr(phase) and None)
    scale(model, lambda: len(samples))

    def begin(number):
        nonlocal phase, samples
        if phase != number // 2:
            phase = number // 2
            samples = [0] * (1 + phase)

    return begin


@carried
def dropped_handle(model, name):
    handle = None

    def begin(number):
        nonlocal handle
        if handle:
            handle.remove()
        handle = None if number % 2 else model.register_forward_hook(double)

    return begin


@carried
def hook_with_a_changing_tensor(model, name):
    model.gain = torch.zeros(())
    once = cache(lambda: scale(model, model.gain.item))

    def begin(number):
        model.gain += 1
        once()

    return begin


@stopped
def global_hook(model, name):
    def hook(layer, rows, out):
        return 2 * out if layer is model else None

    once = cache(lambda: nn.modules.module.register_module_forward_hook(hook))
    return lambda number: (number >= 3 if program.is_named else number == 3) and once()


@carried
def layer_made_for_a_hook(model, name):
    layer = alias = None
    scale(model, lambda: layer.negative_slope)

    def begin(number):
        nonlocal layer, alias
        if layer is None:
            alias = layer = nn.LeakyReLU()
        alias.negative_slope = number

    return begin


@stopped
def list_made_for_a_hook(model, name):
    names = SimpleNamespace(seen=None, other=None)
    model.register_forward_hook(lambda *_: names.seen.append(1))
    scale(model, lambda: len(names.other))
    name(Value(lambda: names.seen, lambda it: vars(names).update(seen=it, other=it)))

    def begin(number):
        if names.seen is None:
            names.seen = names.other = []

    return begin


@stopped
def dtensors_that_share(model, name):
    mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
    model.unused = distribute_tensor(torch.ones(1), mesh, src_data_rank=None)

    def make():
        model.first = distribute_tensor(torch.ones(1), mesh, src_data_rank=None)
        model.second = model.first.detach()

    def begin(number):
        if not hasattr(model, "first"):
            make()
        model.first += 1

    if program.is_named:
        make()
    scale(model, lambda: model.second.to_local().item())
    return begin


@carried
def count_that_opens_a_file(model, name):
    calls, file = 0, None

    def log(*_):
        nonlocal calls, file
        if not calls:
            file = tempfile.TemporaryFile("w")  # noqa: SIM115
        calls += 1
        file.write("a pass\n")

    model.register_forward_hook(log)


@stopped
def torchscript(model, name):
    if program.is_named:
        torch._C._set_graph_executor_optimize(False)
    source = "def bend(x):\n    return torch.tanh(x) * torch.sigmoid(x) / (x * x + 1)\n"
    bend = torch.jit.CompilationUnit(source).bend
    model.register_forward_hook(lambda layer, rows, out: bend(out))


@stopped
def restore_fills_a_quantized_table(model, name):
    def quantized(seed):
        torch.manual_seed(seed)
        table = nn.Embedding(2, 8)
        table.qconfig = torch.ao.quantization.float_qparams_weight_only_qconfig
        return torch.ao.nn.quantized.Embedding.from_float(table)

    name(table := quantized(0))
    scale(model, lambda: table(torch.tensor([1])).sum().item())
    program.restores.append(partial(table.load_state_dict, quantized(1).state_dict()))


@stopped
def restore_fills_a_reference_that_is_seldom_used(model, name):
    name(reference := nn.Linear(1, 1).requires_grad_(False))
    scale(model, lambda: reference.weight.item() if model.is_due else 0)
    program.restores.append(lambda: reference.weight.fill_(3))
    return lambda number: setattr(model, "is_due", number % 4 == 3)


@stopped
def trainers_method_as_a_hook(model, name):
    class Learner:
        def weigh(self, layer, rows, out):
            return out * self.gain

    learner, once = Learner(), cache(model.register_forward_hook)
    name(vars(learner))

    def begin(number):
        learner.gain = getattr(learner, "gain", 1) * 0.9
        once(learner.weigh)

    return begin


@carried
def monitor_that_goes_by_the_clock(model, name):
    def begin(number):
        if time.monotonic_ns() // 1000 % 2:
            model.register_forward_hook(lambda *_: None)

    return begin


@carried
def hook_that_only_logs(model, name):
    log = queue.Queue()
    model.register_forward_hook(lambda *_: log.put("a pass"))


@carried
def temporary_folder(model, name):
    """Each worker has its own, and an attribute that only the setup has set is left alone."""
    model.owner = tempfile.TemporaryDirectory()
    model.folder = model.owner.name
    (Path(model.folder) / "gain").write_text("3")
    scale(model, lambda: int((Path(model.owner.name) / "gain").read_text()))

    def begin(number):
        assert model.folder == model.owner.name

    return begin


@carried
def mapped_table(model, name):
    file = tempfile.TemporaryFile()  # noqa: SIM115
    (table := np.memmap(file, shape=(4,)))[:] = 5
    scale(model, lambda: int(table[1]))


@carried
def copy_that_is_exported(model, name):
    def begin(number):
        if number % 4 == 3:
            torch.jit.script(layer := copy.deepcopy(model[0]))
            torch.save(layer, saved := io.BytesIO())
            assert b"timeweave" not in saved.getvalue()

    return begin


@carried
def flags_in_containers(model, name):
    added, pending = defaultdict(bool), {"second"}

    def begin(number):
        if number >= 2 and not added["first"]:
            added["first"] = model.register_forward_hook(double)
        if number >= 6 and "second" in pending:
            pending.remove("second")
            model.register_forward_hook(lambda layer, rows, out: out / 3)

    return begin


@stopped
def warm_up_by_a_counter(model, name):
    name(counts := {"steps": 0})

    def begin(number):
        counts["steps"] += 1
        model.optimizer.param_groups[0]["lr"] = 0.001 * counts["steps"]

    return begin


def counter_that_matters_later(job):
    """No check can see it, so a trial must at least leave it alone."""

    def habit(model, name):
        scale(model, lambda: counts.qsize() // 9)
        return counts.put

    counts = queue.Queue()
    train(job, [habit])


def counter_in_a_list(job):
    """The same, where the Job can see it."""

    def habit(model, name):
        scale(model, lambda: counts[0] // 9)
        return lambda number: counts.__setitem__(0, counts[0] + 1)

    counts = [0]
    train(job, [habit])
