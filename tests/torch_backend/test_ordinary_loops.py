"""Ordinary loops that a `Job` once trained to wrong weights, or still does, in one process."""

import gc
import os
import threading
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryDirectory, mkdtemp

import numpy as np
import pytest

from tests.torch_backend import test_repeats
from tests.torch_backend.test_bystanders import Table
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import saver_of
from timeweave import CollectiveError, InputError

nn, pytestmark, steps = torch.nn, test_repeats.pytestmark, test_repeats.steps
CALLS = [0]


class Learner:
    tokens, phase, samples = 0, None, None

    def __init__(self):
        self.model = nn.PReLU()
        self.optimizer = torch.optim.SGD(self.model.parameters())
        self.model.register_forward_hook(self.hook)

    def hook(self, *_):
        return self.tokens, self.phase

    def begin(self):
        self.phase, self.samples = 1, [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the object itself lacked it")
def test_a_spare_gets_a_trainers_attribute_that_began_on_its_class():
    saver = saver_of((learner := Learner()).model)
    learner.tokens += 10
    learner.begin()
    images = save(saver)
    del learner, saver
    load(saver_of((spare := Learner()).model), images)
    assert (spare.model(torch.ones(())), spare.samples) == ((10, 1), [1])


def test_another_modules_layer_does_not_stand_for_a_lost_one_of_its_name(steps):
    model = nn.Sequential()
    add = test_repeats.once(lambda: model.append(nn.Tanh()))
    with pytest.raises(InputError, match="step 0 added the layer 0"):
        for step in steps({0: 0}, model=model):
            with step:
                add()
                nn.Sequential(nn.Identity())


def test_a_packages_object_in_a_modules_thread_local_is_put_back(steps, monkeypatch):
    monkeypatch.setattr(pytest, "Table", Table, raising=False)  # where a pickle looks for it
    model = nn.Identity()
    model.local = threading.local()
    for step in steps({1: 1}, model=model):
        with step:
            if not step.number:
                model.local.table = Table()
            model.local.table.add(step.number)
    assert model.local.table.rows == [0, 1, 2]


def test_a_temporary_folder_in_a_modules_thread_local_outlasts_a_load(steps, tmp_path):
    model = nn.Identity()
    model.local = threading.local()
    for step in steps({1: 1}, model=model):
        with step:
            gc.collect()
            if not hasattr(model.local, "scratch"):
                model.local.scratch = TemporaryDirectory(dir=tmp_path)
            Path(model.local.scratch.name, "last").touch()


class Scratch:
    def __init__(self, parent):
        self.folder, self.uses = TemporaryDirectory(dir=parent), 0
        self.name = self.folder.name

    def use(self):
        self.uses += 1
        Path(self.name, str(self.uses)).touch()


class DeletingScratch(Scratch):
    def __init__(self, parent):
        self.name, self.uses = mkdtemp(dir=parent), 0

    def __del__(self):
        rmtree(self.name, ignore_errors=True)


DELETES = pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="the original is dropped")


@pytest.mark.parametrize("kind", [Scratch, pytest.param(DeletingScratch, marks=DELETES)])
def test_the_owner_of_a_folder_is_put_back_and_keeps_its_files(steps, tmp_path, kind):
    model = nn.Identity()
    model.local = threading.local()
    for step in steps({1: 1}, model=model):
        with step:
            gc.collect()
            if not step.number:
                model.local.scratch = kind(tmp_path)
            model.local.scratch.use()
    assert sorted(os.listdir(model.local.scratch.name)) == ["1", "2", "3"]


def spares_scratch(parent):
    """On another host, where the folder is not."""
    saver = saver_of(model := nn.Identity())
    model.scratch = Scratch(parent)
    model.scratch.use()
    images = save(saver)
    model.scratch.folder.cleanup()
    del model, saver
    gc.collect()
    load(saver_of(spare := nn.Identity()), images)
    return spare.scratch


def test_a_spare_makes_the_temporary_folder_that_it_is_given(tmp_path):
    (scratch := spares_scratch(tmp_path)).use()
    assert Path(scratch.name, "2").exists()
    scratch.folder.cleanup()
    assert not os.listdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="files are in no image")
def test_a_spare_has_the_files_of_that_folder(tmp_path):
    assert Path(spares_scratch(tmp_path).name, "1").exists()


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="its folder is made, but empty")
def test_a_spare_that_fills_a_missing_folder_again_has_its_files(tmp_path):
    if not os.path.isdir((scratch := spares_scratch(tmp_path)).name):
        scratch = Scratch(tmp_path)
        scratch.use()
    assert Path(scratch.name, "1").read_bytes() == b""


def test_context_variables_that_are_set_before_use_cost_nothing(steps):
    """The module's has no default, and the one that a hook prints guards the epoch's data."""
    model, epoch, seen = nn.Identity(), ContextVar("epoch", default=None), {}
    model.lock = ContextVar("lock")
    model.register_forward_hook(lambda *_: print(epoch.get()))
    for step in steps({0: 0, 2: 1}, model=model):
        with step:
            model.lock.set(threading.Lock())
            if epoch.get() != step.number // 2:
                epoch.set(rows := step.number // 2)
            seen[step.number] = rows
    assert seen == {0: 0, 1: 0, 2: 1}


class Noise:
    def __init__(self):
        self.level = 0


class Noisy(nn.Module):
    def forward(self):
        return self.noise.level


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the module gets a copy")
def test_an_older_object_that_a_module_reads_keeps_its_other_name():
    def run(images):
        noise = Noise()
        saver = saver_of(model := Noisy())
        if not images:
            model.noise, noise.level = noise, 1
            images, noise.level = save(saver), 5
        load(saver, images)
        noise.level += 1
        assert model() == 2
        return images

    run(run(None))


def test_a_failure_does_not_leave_gradients_off(steps):
    errors, modes = [CollectiveError("lost")], []
    with torch.enable_grad():
        for step in steps({}, model=nn.Identity()):
            with step:
                modes.append(torch.is_grad_enabled())
                torch.set_grad_enabled(False)
                while errors:
                    raise errors.pop()
                torch.set_grad_enabled(True)
    assert modes == [True] * 4


class Counting:
    def __getitem__(self, _):
        CALLS[0] += 1
        return CALLS[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no code names the method")
def test_a_global_that_a_special_method_changes_is_put_back():
    model, counting = nn.Identity(), Counting()
    model.register_forward_hook(lambda *_: counting[0])
    with suppress(InputError):
        images, first = save(saver := saver_of(model)), model(0)
        load(saver, images)
        assert model(0) == first


@pytest.mark.xfail(strict=True, raises=InputError, reason="it still counts as an unnamed module")
def test_the_loop_may_add_and_train_a_layer_that_was_built_before_it(steps):
    model, block = nn.Sequential(nn.PReLU()), nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for step in steps({}, model=model, optimizer=optimizer):
        with step:
            if step.number == 1:
                optimizer.add_param_group({"params": model.append(block)[1].parameters()})
            model(torch.ones(1)).sum().backward()
        optimizer.step()
    assert model[1] is block


def test_a_load_undoes_nothing_that_the_loop_does_once_an_epoch(steps):
    model, noise, task, rows, epoch = Noisy(), Noise(), Logging(), np.zeros(2), 0
    for step in steps({1: 1}, model=model):
        if not step.number:
            model.info = info = {"scale": 0}
            model.register_forward_hook(task.log)
        if step.number and not epoch:
            epoch = noise.level = task.level = info["scale"] = rows[:] = 1
        with step:
            model.noise, model.last = noise, torch.from_numpy(rows[:1])
    assert (model(), task.level, info["scale"], rows.tolist()) == (1, 1, 1, [1, 1])


class Logging(Noise):
    def log(self, *_):
        pass


def test_the_loop_may_resize_an_array_and_swap_tensors(steps):
    log, one, other = np.zeros(0), torch.zeros(1), torch.ones(1)
    for step in steps({}, model=nn.Identity()):
        with step:
            log.resize(step.number + 1, refcheck=False)
            torch.utils.swap_tensors(one, other)
    assert (len(log), one, other) == (3, 1, 0)
