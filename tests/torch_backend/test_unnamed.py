"""What a `Job` does about things that are not named in its state, in one process."""

import copy
import gc
import itertools
import threading
from functools import partial
from queue import Queue
from types import SimpleNamespace

import numpy as np
import pytest

from tests.open_bugs import still_open
from tests.torch_backend import test_saving
from tests.torch_backend.test_saving import Saver, load, save, torch
from timeweave import InputError

nn, pytestmark = torch.nn, test_saving.pytestmark

CALLS, TOTAL, LOSSES = 0, np.zeros(1), []
NOTES, LOOKUPS = [], []


def saver_of(model):
    return Saver({"model": model}, None, None)


def counting(layer, rows, out):
    global CALLS
    CALLS += 1
    TOTAL[0] += CALLS
    return out + TOTAL[0]


class Collecting(nn.Module):
    passes = 0

    def forward(self, rows):
        Collecting.passes += 1
        LOSSES.append(Collecting.passes)
        return rows + sum(LOSSES)


def in_a_cell(model):
    def hook(layer, rows, out):
        nonlocal count
        count += 1
        return out + mean.add_(torch.rand((), generator=noise)) * count

    count, mean, noise = 0, torch.zeros(()), torch.Generator()
    model.register_forward_hook(hook)


def in_a_default(model):
    model.register_forward_hook(lambda *given, seen=[]: seen.append(1) or given[2] * len(seen))


def in_the_globals_of_a_later_hook(model):
    return lambda number: number == 1 and model.register_forward_hook(counting)


def sizing(layer, rows, out):
    global CALLS
    CALLS += 1
    LOSSES.append([CALLS])
    return out * len(LOSSES) + CALLS


def in_the_globals_of_a_hook_from_a_table(model):
    def step(number):
        global CALLS
        if number in table:
            model.register_forward_hook(table[number])
        CALLS += 10
        LOSSES.append([number])

    table = {1: sizing}
    return step


def in_a_table_by_address(model):
    def hook(layer, rows, out):
        counts[address] = counts.get(address := layer[0].weight.data_ptr(), 0) + 1
        return out * counts[address]

    counts = {}
    model.register_forward_hook(hook)


def in_a_number_that_is_set_with_a_lock_of_the_loops(model):
    def step(number):
        nonlocal strength, lock
        if number == 1:
            strength, lock = 2, threading.Lock()

    strength, lock = 1, None
    model.register_forward_hook(lambda *given: given[2] * strength)
    return step


class Gain:
    def __init__(self):
        self.seen = []

    def weigh(self, layer, rows, out):
        self.seen.append(None)
        return out * self.factor + len(self.seen)


def with_the_object_of_a_later_hook(model):
    def step(number):
        gains[0].factor = number
        if number == 1:
            model.register_forward_hook(gains[0].weigh)

    gains = [Gain()]
    return step


def in_the_trainer_of_a_later_hook(model):
    def step(number):
        trainer.factor = number
        if number == 1:
            model.register_forward_hook(trainer.weigh)

    trainer = Gain()
    trainer.factor = None
    vars(trainer).update(net=model, sgd=torch.optim.SGD(model.parameters()), lock=threading.Lock())
    return step


def in_the_globals_and_the_class_of_a_layer(model):
    model.append(Collecting())


def in_what_the_loop_sets_for_a_scheduler(model):
    def step(number):
        phase.epoch += 1
        schedule.step()

    phase, optimizer = SimpleNamespace(epoch=0), torch.optim.SGD(model.parameters(), 1)
    schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: phase.epoch)
    model.register_forward_hook(lambda *given: given[2] * optimizer.param_groups[0]["lr"])
    return step


class Rotary(nn.Module):
    def __init__(self):
        super().__init__()
        self.length = 1
        self.register_buffer("table", None, persistent=False)

    def forward(self):
        self.length += 1
        self.table = torch.arange(self.length) + (0 if self.table is None else self.table.sum())
        return self.table.sum()


def in_an_unnamed_modules_cache(model):
    teacher = Rotary()
    model.register_forward_hook(lambda *given: given[2] + teacher())


def double(layer, rows, out):
    return 2 * out


def in_a_flag_for_a_hook(model):
    def step(number):
        if not added:
            added.append(model.register_forward_hook(double) and True)
        if number == 1:
            model.register_forward_hook(lambda layer, rows, out: out + 1)

    added = []
    return step


def in_a_handle_that_is_renewed(model):
    def step(number):
        while handles:
            handles.pop().remove()
        handles.append(model.register_forward_hook(lambda layer, rows, out: out + number))

    handles = []
    return step


def in_a_handle_on_the_module(model):
    def step(number):
        if number == 3:
            model.handle.remove()
        if number in (1, 3):
            model.handle = model.register_forward_hook(lambda layer, rows, out: out + number)

    return step


def in_hooks_with_other_arguments(model):
    def step(number):
        if number in (1, 3):
            model.register_forward_hook(lambda layer, rows, out: out + number)

    return step


@pytest.mark.parametrize("prepare", [it for name, it in globals().items() if name[:3] == "in_"])
def test_survivors_and_spares_agree_with_the_plain_loop_on_what_is_kept(prepare):
    def build():
        global CALLS
        CALLS = Collecting.passes = TOTAL[0] = 0
        LOSSES.clear()
        before = prepare(model := nn.Sequential(nn.PReLU())) or bool
        return model, lambda number: (before(number), model(torch.ones(())).item())[1]

    expected, images = list(map(build()[1], range(5))), []
    model, step = build()
    with (saver := saver_of(model)).watching():
        for number in range(5):
            images.append(save(saver))
            if number:
                step(number)  # a try that fails
                load(saver, images[number])
            assert step(number) == expected[number]
    del model, step, saver
    locals()  # which drops them from the frame's own copy too
    model, step = build()
    with (saver := saver_of(model)).watching():
        for _ in range(2):
            load(saver, images[3])
            assert [step(3), step(4)] == expected[3:]


class Boost:
    """No other test's hook may name its attribute, or a `Job` follows that from the start."""

    def weigh(self, layer, rows, out):
        return out * self.late_boost


@still_open("the spare's trainer has no such attribute yet", "is missing here", InputError)
def test_a_spare_gets_a_trainers_attribute_that_the_loop_first_set():
    def prepare(model):
        def step(number):
            trainer.late_boost = number
            if number == 1:
                model.register_forward_hook(trainer.weigh)

        trainer, sgd = Boost(), torch.optim.SGD(model.parameters())
        vars(trainer).update(net=model, sgd=sgd, lock=threading.Lock())
        return step

    test_survivors_and_spares_agree_with_the_plain_loop_on_what_is_kept(prepare)


def test_a_second_hook_that_a_spare_would_take_for_the_first_is_refused():
    with (saver := saver_of(model := nn.Identity())).watching():
        model.register_forward_hook(double)
        load(saver, save(saver))
        with pytest.raises(InputError, match="the hook double"):
            model.register_forward_hook(double)


def test_hooks_for_two_names_are_not_taken_for_each_other():
    from torch.nn.utils import prune

    with (saver := saver_of(model := nn.Linear(2, 2))).watching():
        for name in "weight", "bias":
            prune.l1_unstructured(model, name, 1)
            load(saver, save(saver))
    assert len(model._forward_pre_hooks) == 2


class Fitter:
    def __init__(self):
        self.model, self.passes, self.failures = nn.PReLU(), 0, 0
        self.optimizer = torch.optim.SGD(self.model.parameters())
        self.model.register_forward_hook(self.count)

    def count(self, *_):
        self.passes += 1

    def fit(self):
        images = save(saver := saver_of(self.model))
        self.model(torch.ones(1))
        self.failures += 1
        load(saver, images)
        return self.passes, self.failures


def test_of_the_object_that_runs_the_loop_only_what_a_hook_names_is_put_back():
    assert Fitter().fit() == (0, 1)


def test_what_belongs_to_the_process_is_left_alone():
    writer = SimpleNamespace(thread=threading.Thread(), lines=[])
    kit = SimpleNamespace(writer=writer, queue=Queue(), count=0)
    (model := nn.Identity()).register_forward_hook(lambda *_: kit.count)
    saver = saver_of(model)
    made = {"lock": threading.Lock(), "batches": iter([1]), "rows": torch.utils.data.Dataset()}
    vars(kit).update(made, count=1)
    images = save(saver)
    writer.lines.append("sent")
    kit.queue.put("sent")
    kit.count = 2
    load(saver, images)
    assert kit.count == kit.queue.qsize() == len(writer.lines) == 1
    assert all(vars(kit)[name] is it for name, it in made.items())


@pytest.mark.parametrize("make", [torch.zeros, np.zeros, lambda size: [0] * (size >> 8)])
def test_large_data_that_a_hook_reaches_is_not_copied_and_must_not_change(make):
    data = make(5 << 20)
    (model := nn.Identity()).register_forward_hook(lambda *_: len(data))
    saver = saver_of(model)
    images = [save(saver) for _ in range(4)][-1]
    assert sum(map(len, images)) < 50_000
    data[7] = 1
    with pytest.raises(InputError, match=r"data.*is large"):
        load(saver, images)


def test_an_iterator_that_a_hook_names_is_refused():
    calls = itertools.count()
    (model := nn.Identity()).register_forward_hook(lambda *_: next(calls))
    with pytest.raises(InputError, match="calls is an iterator"):
        saver = saver_of(model)
        model(0)
        save(saver)


def test_a_spare_may_lack_a_closure_that_shared_a_hooks_variable():
    def loop(images):
        _report = None if images else lambda: strength
        saver = saver_of(model := nn.Identity())
        if not images:
            strength, model.gate = 2, lambda: strength
        load(saver, images := images or save(saver))
        assert model.gate() == 2
        del model.gate
        return images

    loop(loop(None))


@pytest.mark.parametrize("make", [lambda _: nn.BatchNorm1d(2), copy.deepcopy])
def test_a_module_that_a_late_step_makes_is_noticed_at_once(make):
    with (saver := saver_of(model := nn.BatchNorm1d(2))).watching():
        for _ in range(3):
            save(saver)
        average = make(model)
        save(saver)
        average.weight.data += 1
        with pytest.raises(InputError, match="'weight' of a BatchNorm1d"):
            save(saver)


@pytest.mark.parametrize("change", [nn.Module.eval, lambda it: it.noise.random()])
def test_twins_that_a_spare_could_not_tell_apart_must_not_change(change):
    twins = nn.Dropout(), nn.Dropout()
    for it in twins:
        it.noise = np.random.default_rng(0)
    saver = saver_of(nn.Identity())
    change(twins[0])
    with pytest.raises(InputError, match="of a Dropout"):
        save(saver)


def test_an_optimizer_that_a_late_step_makes_is_noticed_at_once():
    with (saver := saver_of(model := nn.PReLU())).watching():
        for _ in range(3):
            save(saver)
        optimizer = torch.optim.Adam(model.parameters())
        save(saver)
        model(torch.ones(1)).backward()
        optimizer.step()
        with pytest.raises(InputError, match="of a Adam"):
            save(saver)


def test_a_copy_of_the_model_may_run_only_in_its_own_step_or_after_the_loop():
    with (saver := saver_of(model := nn.PReLU())).watching():
        (run := partial(copy.deepcopy(model), torch.ones(1)))()
        save(saver)
        with pytest.raises(InputError, match="a copy of the state's PReLU"):
            run()
    run()


def test_freezing_the_collector_hides_nothing():
    teacher = nn.BatchNorm1d(2)
    gc.freeze()
    saver = saver_of(nn.Identity())
    gc.unfreeze()
    teacher(torch.randn(3, 2))
    with pytest.raises(InputError, match="of a BatchNorm1d"):
        save(saver)


def test_a_whole_graph_may_make_modules_and_hooks():
    def forward(rows):
        rows.register_hook(lambda gradient: 2 * gradient)
        return nn.ReLU()(rows)

    rows = torch.ones((), requires_grad=True)
    with saver_of(nn.Identity()).watching():
        torch.compile(forward, fullgraph=True, backend="eager")(rows).backward()
    assert rows.grad == 2


class AddsOnce:
    def add(self, model):
        if hasattr(self, "handle"):
            return
        self.handle = model.register_forward_hook(lambda layer, rows, out: 3 * out)


def test_a_hooks_flag_is_cleared_when_the_hook_is_taken_away():
    step, once, is_first = in_a_flag_for_a_hook(model := nn.Identity()), AddsOnce(), True
    with (saver := saver_of(model)).watching():
        images = save(saver)
        for _ in range(2):
            load(saver, images)
            step(0)
            once.add(model)
            if is_first:
                is_first = False
                model.register_forward_hook(lambda layer, rows, out: 5 * out)
            assert model(1) == 30


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="flags are looked for only one call away"
)
def test_a_flag_that_is_two_calls_from_its_hook_is_cleared():
    def equip():
        attach(model, double)

    images, is_equipped = save(saver := saver_of(model := nn.Identity())), False
    for _ in range(2):
        load(saver, images)
        if not is_equipped:
            is_equipped = True
            equip()
        assert model(1) == 2


def attach(model, hook):
    model.register_forward_hook(hook)


def noting(layer, rows, out):
    NOTES.append(out)
    return len(NOTES)


def test_a_hook_may_be_passed_to_a_function_that_adds_it():
    is_attached = has_failed = False
    images = save(saver := saver_of(model := nn.Identity()))
    for tries in range(2):
        load(saver, images)
        assert has_failed == bool(tries)
        if not is_attached:
            if not has_failed:  # which has nothing to do with the hook
                is_attached = has_failed = True
            attach(model, noting)
        assert model(0) == 1


def looked_up(layer, rows, out):
    LOOKUPS.append(out)


def test_the_globals_of_a_hook_that_the_loop_looks_up_are_put_back():
    images = save(saver := saver_of(model := nn.Identity()))
    with saver.watching():
        for hook in [looked_up]:
            model.register_forward_hook(hook)
    model(0)
    load(saver, images)
    assert not LOOKUPS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells the two apart")
def test_a_spare_binds_a_later_hook_to_the_right_twin():
    def run(images):
        gains = Gain(), Gain()
        saver = saver_of(model := nn.Identity())
        gains[0].factor = 1
        load(saver, images) if images else model.register_forward_hook(gains[0].weigh)
        images, gains[0].factor = save(saver), 2
        return images, model(1)

    images, expected = run(None)
    assert run(images)[1] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load gives the hook a copy")
def test_a_later_hook_stays_bound_to_its_plain_object():
    test_survivors_and_spares_agree_with_the_plain_loop_on_what_is_kept(
        with_the_object_of_a_later_hook
    )
