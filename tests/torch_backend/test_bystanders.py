"""What a `Job` must neither disturb nor refuse, though its state or a hook comes near it."""

import io
import threading
from contextlib import ExitStack

import pytest

from tests.torch_backend import test_repeats
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import double, saver_of
from timeweave import CollectiveError, InputError

prune = pytest.importorskip("torch.nn.utils.prune")
nn, pytestmark, steps = torch.nn, test_repeats.pytestmark, test_repeats.steps


class Task:
    def __init__(self, config):
        self.config = config

    def log(self, *_):
        pass


def test_an_object_that_the_loop_gives_to_a_module_keeps_what_it_shares(steps):
    model, task = nn.Identity(), Task(config := {})
    for step in steps({1: 1}, model=model):
        with step:
            model.task = task
    assert task.config is config


def test_the_object_of_a_later_hook_keeps_what_it_shares(steps):
    model, task = nn.Identity(), Task(config := {})
    for step in steps({1: 1}, model=model):
        with step:
            if not step.number:
                model.register_forward_hook(task.log)
    assert task.config is config


def test_a_spare_gets_a_number_that_the_loop_sets_beside_its_own_lock():
    def run(images):
        epoch, lock = 0, None
        (model := nn.Identity()).register_forward_hook(lambda *_: epoch)
        saver = saver_of(model)
        if images:
            load(saver, images)
        else:
            epoch, lock = 1, threading.Lock()
        if epoch:
            print(lock)
        return save(saver), model(0)

    assert run(run(None)[0])[1] == 1


def test_a_list_that_is_set_beside_a_logged_number_keeps_its_other_name(steps):
    epoch, history, losses = 0, {}, []
    (model := nn.Identity()).register_forward_hook(lambda *_: print(epoch))
    for step in steps({1: 1}, model=model):
        if not step.number:
            epoch = 1
            losses = history[epoch] = []
        with step:
            pass
        losses.extend([step.number] * step.committed)
    assert history == {1: [0, 1, 2]}


def test_a_spare_gets_no_global_hook_that_it_could_not_remove():
    with (
        (saver := saver_of(nn.Identity())).watching(),
        nn.modules.module.register_module_forward_hook(double),
    ):
        images = save(saver)
    del saver
    with ExitStack() as ending:
        ending.callback(nn.modules.module._global_forward_hooks.clear)
        load(saver_of(model := nn.Identity()), images)
        assert model(1) == 1


class Table:
    __module__ = "pytest"

    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)
        return row and len(self.rows)


def test_a_lambda_may_tell_a_packages_object_what_it_does_not_answer(steps):
    model, table = nn.Identity(), Table()
    model.register_forward_hook(lambda *given: table.add(given[2]))
    for step in steps({}, model=model):
        with step:
            model(None)
            with pytest.raises(InputError, match=r"changes .*table's"):
                model(1)


@pytest.mark.xfail(strict=True, raises=InputError, reason="variables are known by name alone")
def test_so_it_may_though_an_unused_hook_reads_a_variable_of_that_name(steps):
    def never_called(other, ledger):
        other.register_forward_hook(lambda *_: ledger[0])

    model, ledger = nn.Identity(), Table()
    model.register_forward_hook(lambda *given: ledger.add(given[2]))
    for step in steps({}, model=model):
        with step:
            model(None)


@pytest.mark.parametrize("is_layer", [False, True])
def test_a_parameter_or_layer_for_one_pass_is_not_refused(steps, is_layer):
    model, errors = nn.Linear(2, 2), [CollectiveError("lost")]
    for step in steps({}, model=model):
        with step:
            if is_layer:
                nn.utils.parametrize.register_parametrization(model, "weight", nn.Identity())
            else:
                prune.identity(model, "weight")
            while errors:
                raise errors.pop()
            remove = nn.utils.parametrize.remove_parametrizations if is_layer else prune.remove
            remove(model, "weight")
    assert sorted(model.state_dict()) == ["bias", "weight"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="it looks like a hook under a flag")
def test_a_hook_that_logs_only_some_tries_is_not_refused(steps):
    model, errors = nn.Identity(), [CollectiveError("lost")]
    for step in steps({}, model=model):
        with step:
            while errors:
                handle = model.register_forward_pre_hook(lambda *_: None)
                raise errors.pop()
        handle.remove()
    assert not model._forward_pre_hooks


def test_a_modules_thread_local_keeps_a_file_that_the_loop_has_opened(steps):
    model = nn.Identity()
    model.local = threading.local()
    model.local.count = 0
    for step in steps({1: 1}, model=model):
        with step:
            if not hasattr(model.local, "log"):
                model.local.log = io.BufferedWriter(io.BytesIO())
            model.local.count += model.local.log.write(b".")
    assert (model.local.count, model.local.log.tell()) == (3, 4)
