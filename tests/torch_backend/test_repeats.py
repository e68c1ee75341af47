"""A `Job`'s own loop in one process, whose commits fail as a test says."""

import threading
from collections import defaultdict
from contextlib import ExitStack, nullcontext
from queue import Queue
from types import SimpleNamespace
from weakref import WeakKeyDictionary

import pytest

from tests.torch_backend import test_saving
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import attach, double
from timeweave import CollectiveError, InputError
from timeweave.model.custody import Number

elastic = pytest.importorskip("timeweave.client.torch.elastic")
nn, pytestmark = torch.nn, test_saving.pytestmark


class LoneLoop:
    """Stands for `Loop`. `returns` maps each step that fails once to the one that comes next."""

    def __init__(self, group, state, steps, restore, on_failure, returns):
        self.group, self.state, self.steps = group, state, steps
        self.on_failure, self.returns, self.images, self.next = on_failure, returns, {}, 0
        self.has_failed = False

    def begin_step(self):
        if self.has_failed:
            load(self, self.images[self.next])
        self.state.mark(Number(0, self.next))
        self.images[self.next], self.has_failed = save(self), False
        return self.next < self.steps

    def commit(self):
        if self.next in self.returns:
            return bool(self.fail(CollectiveError("lost")))
        self.next += 1
        return True

    def fail(self, error):
        self.next, self.has_failed = self.returns.pop(self.next, self.next), True
        self.group.generation += 1
        self.on_failure(error)

    def close(self):
        pass


@pytest.fixture
def steps(monkeypatch):
    def steps(returns, on_failure=bool, **named):
        job = object.__new__(elastic.Job)
        job._group = SimpleNamespace(generation=0, _family=SimpleNamespace(), _finish_calls=bool)
        job._loop, job._runners, job._generation, job._options = None, {}, -1, (on_failure, returns)
        return job.steps(3, replicated=named)

    monkeypatch.setattr(elastic, "Loop", LoneLoop)
    return steps


def in_a_defaultdict(model, optimizer):
    def add():
        if not hooked["first"]:
            hooked["first"] = bool(model.register_forward_hook(double))

    hooked = defaultdict(bool)
    return add, "hook double"


def in_a_set_that_shrinks(model, optimizer):
    def add():
        if "first" in pending:
            model.register_forward_hook(double)
            pending.remove("first")

    pending = {"first"}
    return add, "hook double"


def once(change):
    def run():
        nonlocal is_done
        if not is_done:
            is_done = True
            change()

    is_done = False
    return run


def in_a_flag_two_calls_away(model, optimizer):
    return once(lambda: attach(model, double)), "hook double"


def in_a_flag_for_a_gradients_hook(model, optimizer):
    return once(lambda: model[0].weight.register_hook(lambda it: 2 * it)), "hook .*lambda"


def in_a_flag_for_a_layer(model, optimizer):
    return once(lambda: model.append(nn.Tanh())), "layer 2"


def in_a_flag_for_a_group(model, optimizer):
    return once(lambda: optimizer.add_param_group({"params": model[1].weight})), "parameter group 1"


@pytest.mark.parametrize("returns", [{1: 1}, {2: 0}], ids=["repeat", "return"])
@pytest.mark.parametrize("note", [it for name, it in globals().items() if name[:3] == "in_"])
def test_a_step_that_does_not_add_a_part_again_is_refused(steps, note, returns):
    model, counted = nn.Sequential(nn.PReLU(), nn.PReLU()), []
    add, part = note(model, optimizer := torch.optim.SGD(model[0].parameters()))
    with pytest.raises(InputError, match=f"step 1 added the {part}.* to state"):
        for step in steps(dict(returns), model=model, optimizer=optimizer):
            with step:
                if step.number:
                    add()
            counted += [step.number] * step.committed
    assert counted == ([0] if 1 in returns else [0, 1, 0, 1])


@pytest.mark.parametrize("returns", [{1: 1}, {2: 0}], ids=["repeat", "return"])
def test_parts_that_are_added_by_number_or_for_one_pass_are_not_refused(steps, returns):
    model, errors = nn.Sequential(), [CollectiveError("lost")]
    for step in steps(dict(returns), model=model):
        with step:
            if step.number == 1:
                model.append(nn.Identity())[0].register_forward_hook(double)
            handle = model.register_forward_pre_hook(lambda *_: None)
            while errors:
                raise errors.pop()
            handle.remove()
    assert model(1) == 2


def test_a_count_of_failures_is_no_flag(steps):
    model, failures = nn.Identity(), []
    for step in steps({1: 1}, failures.append, model=model):
        with step:
            if len(failures) == 2:
                model.register_forward_hook(double)
    assert len(failures) == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the search finds only the variable that the hook names",
)
@pytest.mark.parametrize("make", [list, torch.utils.data.ConcatDataset])
def test_a_phase_that_a_hook_prints_stays_with_its_data(steps, make):
    phase, seen = None, {}
    (model := nn.Identity()).register_forward_hook(lambda *_: print(phase))
    for step in steps({2: 1}, model=model):
        with step:
            if phase != step.number // 2:
                phase = step.number // 2
                samples = make([[0]] * (1 + phase))
            seen[step.number] = len(samples)
    assert seen == {0: 1, 1: 1, 2: 2}


class Noise(torch.utils.data.Dataset):
    def __init__(self):
        self.draws = 0

    def __getitem__(self, index):
        self.draws += bool(index)
        return self.draws


class Installed:
    __module__, __init__, draw = "pytest", Noise.__init__, Noise.__getitem__


@pytest.mark.parametrize("name", ["waiting", "noise", "installed", None])
def test_a_hook_may_not_depend_on_its_change_to_what_is_not_put_back(steps, name):
    def hook(layer, rows, out):
        waiting.put(out)
        waiting.put(out)
        waiting.get_nowait()
        logger.draw(1)
        out += waiting.get() if name == "waiting" else 0
        return out + noise[name == "noise"] + installed.draw(name == "installed")

    waiting, noise, installed, logger = Queue(), Noise(), Installed(), Installed()
    (model := nn.Identity()).register_forward_hook(hook)
    with pytest.raises(InputError, match=f"hook changes .*{name}'s") if name else nullcontext():
        for step in steps({1: 1}, model=model):
            with step:
                model(noise[1] + installed.draw(1))
                waiting.get()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no try has added the hook")
def test_a_failure_between_a_hidden_flag_and_its_hook_loses_no_hook(steps):
    def equip():
        while errors:
            raise errors.pop()
        attach(model, double)

    model, errors, add = nn.Identity(), [CollectiveError("lost")], once(equip)
    for step in steps({}, model=model):
        with step:
            add()
    assert model(1) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a count of tries")
def test_a_count_of_failures_that_the_loop_keeps_is_no_flag(steps):
    model, failures = nn.Identity(), 0
    for step in steps({1: 1}, model=model):
        with step:
            if failures == 2:
                model.register_forward_hook(double)
        failures += not step.committed
    assert failures == 1


class Tally:
    calls = 0

    def count(self, *_):
        self.calls += 1


def test_hooks_on_nodes_and_on_all_modules_are_followed(steps):
    model, tallies = nn.PReLU(), [Tally(), Tally()]
    node = torch.autograd.graph.get_gradient_edge(model.weight).node
    on_all = nn.modules.module.register_module_forward_hook
    with ExitStack() as handles:
        for add, tally in zip([node.register_hook, on_all], tallies, strict=True):
            handles.enter_context(add(tally.count))
        for step in steps({1: 1}, model=model):
            with step:
                model(-torch.ones(())).backward()
    assert [it.calls for it in tallies] == [3, 3] and model.weight.grad == -3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a spare would lack its handle")
def test_a_global_hook_that_the_loop_adds_is_taken_back(steps):
    model = nn.Identity()
    with ExitStack() as handles:
        for step in steps({1: 1}, model=model):
            with step:
                if step.number == 1:
                    handles.enter_context(nn.modules.module.register_module_forward_hook(double))
        assert model(1) == 2


def test_a_modules_weak_table_and_thread_local_are_put_back(steps):
    model = nn.Identity()
    model.counts, model.context = WeakKeyDictionary({model: 0}), threading.local()
    model.context.seen = []
    for step in steps({1: 1}, model=model):
        with step:
            model.counts[model] += 1
            model.context.seen.append(step.number)
    assert (model.counts[model], model.context.seen) == (3, [0, 1, 2])


def test_a_hook_for_one_pass_does_not_stand_for_a_lost_one_of_its_name(steps):
    model, hooked = nn.Identity(), defaultdict(bool)
    with pytest.raises(InputError, match="step 0 added the hook"):
        for step in steps({0: 0}, model=model):
            with step, model.register_forward_hook(lambda *_: None):
                if not hooked[0]:
                    hooked[0] = bool(model.register_forward_hook(lambda *_: 2))
