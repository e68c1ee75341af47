"""Where a `Job`'s search through hooks' variables stops, in one process."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Lock

import pytest

from tests.torch_backend import test_saving
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import double, saver_of
from timeweave import InputError

nn, data, pytestmark = torch.nn, torch.utils.data, test_saving.pytestmark


class Trainer:
    def __init__(self):
        self.model = nn.Sequential(nn.PReLU(), nn.Identity())
        self.optimizer = torch.optim.SGD(self.model.parameters())
        self.prepare()

    def prepare(self):
        self.model.register_forward_hook(self.hook)

    def run(self, number):
        return self.model(torch.ones(())).item()


class Phases(Trainer):
    def prepare(self):
        super().prepare()
        self.open(0)

    def hook(self, *_):
        pass

    def open(self, phase):
        self.phase, self.samples = phase, data.TensorDataset(torch.tensor([phase]))

    def run(self, number):
        if self.phase != (number > 1):
            self.open(1)
        return self.samples[0][0].item()


class LoggedPhases(Phases):
    def hook(self, *_):
        print(self.phase)


class LoggedPhasesOfTensors(Trainer):
    prepare, run = lambda self: (Trainer.prepare(self), self.open(0)), Phases.run
    hook = LoggedPhases.hook

    def open(self, phase):
        self.phase, self.samples = phase, torch.tensor([[phase]])


class OpensLate(Trainer):
    def prepare(self):
        def hook(layer, rows, out):
            nonlocal is_open, lock, calls
            if not is_open:
                lock, is_open = Lock(), True
            with lock:
                calls += 1
            return out * calls

        is_open, lock, calls = False, None, 0
        self.model.register_forward_hook(hook)


class CountsFromItsClass(Trainer):
    calls = 0

    def prepare(self):
        from timeweave.client.torch.elastic import Job

        super().prepare()
        self.job = object.__new__(Job)

    def hook(self, layer, rows, out):
        self.calls += 1
        self.lock = Lock()
        return out * self.calls


class HasAFunction(Trainer):
    def prepare(self):
        class Scale(torch.autograd.Function):
            factor = 1

            @staticmethod
            def forward(context, rows):
                Scale.factor += 1
                return rows * Scale.factor

        self.model.register_forward_hook(lambda layer, rows, out: Scale.apply(out))


class SwapsAModule(Trainer):
    def prepare(self):
        super().prepare()
        self.last = nn.Sequential(nn.Tanh())

    def hook(self, layer, rows, out):
        return self.last(out)

    def change(self):
        self.last = nn.GELU()

    def run(self, number):
        if number == 1:
            self.change()
        return super().run(number)


class AppendsAModule(SwapsAModule):
    def change(self):
        self.last.append(nn.GELU())


def scale(factor, layer, rows, out):
    return out * factor


class AddsTwoMasks(Trainer):
    hook = Phases.hook

    def run(self, number):
        if number in (1, 4):
            self.model.register_forward_hook(partial(scale, torch.tensor(number + 1)))
        return super().run(number)


class NotesItsHooks(Trainer):
    def prepare(self):
        self.hooked, self.progress = set(), {"is_hooked": False}

    def run(self, number):
        if (place := int(number > 1)) not in self.hooked:
            self.model[place].register_forward_hook(double)
            self.hooked.add(place)
        if number and not self.progress["is_hooked"]:
            self.model.register_forward_hook(double)
            self.progress["is_hooked"] = True
        return super().run(number)


@pytest.mark.parametrize("kind", [*Trainer.__subclasses__(), LoggedPhases, AppendsAModule])
def test_survivors_and_spares_agree_with_the_plain_trainer(kind):
    expected, images, trainer = list(map(kind().run, range(5))), [], kind()
    with (saver := saver_of(trainer.model)).watching():
        for number in range(5):
            images.append(save(saver))
            trainer.run(number)  # a try that fails
            load(saver, images[number])
            assert trainer.run(number) == expected[number]
    del trainer, saver
    with (saver := saver_of((spare := kind()).model)).watching():
        load(saver, images[3])
        assert [spare.run(3), spare.run(4)] == expected[3:]


def test_a_finished_upload_is_not_pending_again():
    trainer = Phases()
    trainer.pool, trainer.is_uploading = ThreadPoolExecutor(1), True
    images = save(saver := saver_of(trainer.model))
    trainer.is_uploading = False
    load(saver, images)
    assert not trainer.is_uploading


def test_a_generator_that_the_first_step_replaces_is_not_refused():
    batches = (row for row in range(3))
    (model := nn.Identity()).register_forward_hook(lambda *_: batches)
    saver, batches = saver_of(model), (row for row in range(3))
    next(batches)
    load(saver, save(saver))
    assert next(batches) == 1


@pytest.mark.parametrize("place", ["unnamed", "helper", "named"])
def test_an_iterator_is_refused_wherever_a_pass_advances_it(place):
    class Rates(object if place == "helper" else nn.Module):
        def forward(self):
            return next(self.rates)

    it, model = Rates(), nn.Identity()
    it.rates = iter(data.DataLoader(range(3))) if place == "named" else itertools.count()
    model.inner = it if place == "named" else None
    model.register_forward_hook(lambda *_: it.forward())
    with pytest.raises(InputError, match="rates is an iterator"):
        saver = saver_of(model)
        model(0)
        save(saver)


def test_a_view_from_before_the_loop_is_no_earlier_steps_graph():
    model, last = nn.PReLU(), {}
    view = model.weight.expand(2)
    model.register_forward_hook(lambda layer, rows, out: last.update(rows=rows[0]))
    with (saver := saver_of(model)).watching():
        for _ in range(2):
            model(view).sum().backward()
            save(saver)
    assert model.weight.grad == 4


def test_a_count_that_lets_a_hook_be_added_is_no_flag():
    failures, is_checking = 0, False
    images = save(saver := saver_of(model := nn.Identity()))
    for _ in range(3):
        load(saver, images)
        if failures and not is_checking:
            is_checking = bool(model.register_forward_hook(double))
        failures += 1
    assert (failures, model(1)) == (3, 2)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the search finds only the variable that the hook names",
)
def test_the_loops_own_variables_stay_in_step_though_a_hook_names_one():
    phase, samples = 0, [0]
    (model := nn.Identity()).register_forward_hook(lambda *_: print(phase))
    images = save(saver := saver_of(model))
    phase, samples = 1, [1]
    load(saver, images)
    assert samples == [phase]
