"""Hooks and flags at the edges of a `Job`'s search, in one process."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from threading import Lock

import pytest

from tests.torch_backend import test_reached
from tests.torch_backend.test_reached import Trainer, scale
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import double, saver_of
from timeweave import InputError

nn, pytestmark = torch.nn, test_reached.pytestmark
OWNER = None  # of a later hook


@dataclass(slots=True)
class Slotted:
    model: object
    optimizer: object
    factor: int = 1

    def weigh(self, layer, rows, out):
        return out * self.factor


def test_a_trainer_with_slots_is_put_back():
    learner = Slotted(model := nn.PReLU(), torch.optim.SGD(model.parameters()))
    model.register_forward_hook(learner.weigh)
    images = save(saver := saver_of(model))
    learner.factor = 2
    load(saver, images)
    assert learner.factor == 1


def test_a_later_hook_stays_bound_to_its_trainer(monkeypatch):
    class Learner(Slotted):
        def __init__(self, model):
            self.net, self.sgd, self.factor = model, torch.optim.SGD(model.parameters()), 1

    def attach():
        model.register_forward_hook(OWNER.weigh)

    learner = Learner(model := nn.PReLU())
    monkeypatch.setitem(globals(), "OWNER", learner)
    saver = saver_of(model)
    attach()
    load(saver, save(saver))
    learner.factor = 3
    assert model(torch.ones(())) == 3


def test_a_later_hook_may_belong_to_an_object_with_an_executor(monkeypatch):
    class Monitor:
        def report(self, *_):
            return self

    def attach():
        model.register_forward_hook(OWNER.report)

    model, monitor = nn.Identity(), Monitor()
    monitor.pool = ThreadPoolExecutor(1)
    monkeypatch.setitem(globals(), "OWNER", monitor)
    saver = saver_of(model)
    attach()
    load(saver, save(saver))
    assert model(0) is monitor


def test_a_flag_is_cleared_though_a_second_hook_needs_it():
    has_first = has_second = False
    images = save(saver := saver_of(model := nn.Identity()))
    for _ in range(2):
        load(saver, images)
        if not has_first:
            has_first = bool(model.register_forward_hook(double))
        if has_first and not has_second:
            has_second = bool(model.register_forward_hook(partial(scale, 3)))
        assert model(1) == 6


class HooksAChangingTensor(Trainer):
    is_hooked = False

    def prepare(self):
        self.model.gain = torch.ones(())

    def run(self, number):
        self.model.gain += 1
        if not self.is_hooked:
            self.model.register_forward_hook(partial(scale, self.model.gain))
            self.is_hooked = True
        return super().run(number)


class HooksAChangingTensorOnce(HooksAChangingTensor):
    def prepare(self):
        super().prepare()
        self.once = cache(lambda run: run())

    def add(self):
        self.model.register_forward_hook(partial(scale, self.model.gain))

    def run(self, number):
        self.model.gain += 1
        self.once(self.add)
        return Trainer.run(self, number)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no flag shows that it is added once")
def test_a_spare_does_not_run_a_hook_with_a_changing_tensor_twice():
    def begin():
        return (trainer := HooksAChangingTensorOnce()), saver_of(trainer.model)

    trainer, saver = begin()
    with saver.watching():
        trainer.run(0)
        images, expected = save(saver), trainer.run(1)
    del trainer, saver
    spare, saver = begin()
    with saver.watching():
        load(saver, images)
        assert spare.run(1) == expected


class KeepsItsBatch(Trainer):
    is_halving = False
    hook = test_reached.Phases.hook

    def halve(self, layer, rows, out):
        return out / 2

    def run(self, number):
        self.batch = torch.tensor(number)
        if not self.is_halving:
            self.model.register_forward_hook(self.halve)
            self.is_halving = True
        return super().run(number)


class DerivesFromACount(Trainer):
    def __init__(self):
        super().__init__()
        self.seen, self.share = 0, 1.0

    def hook(self, layer, rows, out):
        return out * self.share

    def run(self, number):
        self.seen += 1
        self.share = 1 / self.seen
        return super().run(number)


class AddsTwoMasksBesideAFlag(Trainer):
    is_doubling, hook = False, test_reached.Phases.hook

    def run(self, number):
        if number in (1, 3):
            self.model.register_forward_hook(partial(scale, torch.tensor(number + 1)))
        if not self.is_doubling:
            self.model.register_forward_hook(double)
            self.is_doubling = True
        return super().run(number)


@pytest.mark.parametrize(
    "kind", [HooksAChangingTensor, KeepsItsBatch, DerivesFromACount, AddsTwoMasksBesideAFlag]
)
def test_survivors_and_spares_agree(kind):
    test_reached.test_survivors_and_spares_agree_with_the_plain_trainer(kind)


def test_a_number_beside_a_lock_is_put_back_if_a_function_changes_it():
    class Damper:
        def begin(self):
            self.lock, self.level = Lock(), 8

    def anneal(it):
        it.level /= 2

    damper = Damper()
    (model := nn.Identity()).register_forward_hook(lambda *_: damper.level)
    saver = saver_of(model)
    damper.begin()
    images = save(saver)
    anneal(damper)
    load(saver, images)
    assert model(0) == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load gives the hook a copy")
def test_a_layer_that_the_loop_made_for_a_hook_keeps_its_other_name():
    layer = None
    (model := nn.Identity()).register_forward_hook(lambda *_: layer.negative_slope)
    saver = saver_of(model)
    alias = layer = nn.LeakyReLU()
    load(saver, save(saver))
    alias.negative_slope = 2
    assert model(0) == 2


def test_a_graph_that_grows_in_place_across_steps_is_refused():
    model = nn.PReLU()
    model.hidden = model.weight.clone()
    with (saver := saver_of(model)).watching(), pytest.raises(InputError):
        model.hidden += model.weight
        save(saver)
        model.hidden.sum().backward()


class Anneals(test_reached.Phases):
    level = lock = None

    def hook(self, layer, rows, out):
        if not self.lock:
            self.lock, self.level = Lock(), 8
        return out * self.level


def test_a_spare_refuses_a_changed_number_whose_lock_it_lacks():
    saver = saver_of((trainer := Anneals()).model)
    trainer.model(torch.ones(()))
    save(saver)
    vars(trainer).update(level=4)
    images = save(saver)
    del trainer, saver
    with pytest.raises(InputError, match=r"level's value cannot be put back without .*lock"):
        load(saver_of(Anneals().model), images)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only plain, added entries are flags")
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_flag_in_a_defaultdict_or_taken_from_a_set_is_put_back(is_removed):
    hooked, pending = defaultdict(bool), {"first"}
    images = save(saver := saver_of(model := nn.Sequential(nn.Identity(), nn.Identity())))
    for _ in range(2):
        load(saver, images)
        if not hooked["first"]:
            hooked["first"] = bool(model[0].register_forward_hook(double))
        if "first" in pending:
            model[1].register_forward_hook(double)
            pending.remove("first")
    assert model[int(is_removed)](1) == 2
