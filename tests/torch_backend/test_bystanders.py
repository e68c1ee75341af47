"""What a `Job` must neither disturb nor refuse, though its state or a hook comes near it."""

import io
import threading
import weakref
from contextlib import ExitStack
from contextvars import ContextVar
from operator import is_

import numpy as np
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


def test_a_spare_fills_a_later_hooks_object_and_all_that_it_shares():
    def run(images):
        configs, buffer = [{"scale": 1}, {"scale": 1}], torch.zeros(4)
        task = Task(configs[0])
        saver = saver_of(model := nn.Identity())
        if images:
            load(saver, images)
        else:
            model.register_forward_hook(task.log)
            task.config, task.buffer, task.rows = configs[1], buffer.add_(1), buffer[2:]
            configs[1]["scale"] = 2
        assert [it.__self__ for it in model._forward_hooks.values()] == [task]
        assert task.config is configs[1] and task.buffer is buffer
        assert configs == [{"scale": 1}, {"scale": 2}]
        assert (task.rows.add_(1).tolist(), buffer.tolist()) == ([2, 2], [1, 1, 2, 2])
        task.rows.sub_(1)
        return save(saver)

    run(run(None))


def test_a_load_does_not_undo_what_the_loop_does_only_once_to_an_older_object(steps):
    model, task, buffer, epoch = nn.Identity(), Task(config := {"scale": 1}), torch.ones(()), 0
    for step in steps({1: 1}, model=model):
        if epoch != step.number:
            epoch = step.number
            config["scale"] *= 2
            buffer *= 2
        with step:
            model.last = batch = [task, buffer]
    assert (task.config is config, config["scale"], buffer, batch[1]) == (True, 4, 4, 4)


def test_a_spare_uses_its_own_object_if_that_has_not_changed():
    def run(images):
        tasks = [Task({"rows": torch.ones(2), "shape": (1, 2)}) for _ in range(2)]
        saver = saver_of(model := nn.Identity())
        if images:
            load(saver, images)
        else:
            model.task = tasks[1]
        assert model.task is tasks[1]
        return save(saver)

    run(run(None))


def test_the_programs_own_dict_of_locals_stays_as_it_was():
    settings = locals()
    keys = set(settings)
    saver_of(nn.Identity())
    is_same = set(settings) == keys
    assert is_same


def test_an_object_is_left_alone_if_a_copy_would_take_a_members_place(steps):
    model, task = nn.Identity(), Task(text := io.StringIO())
    for step in steps({1: 1}, model=model):
        with step:
            model.task = task
    assert task.config is text


def test_what_the_loop_has_made_for_a_module_is_put_back_in_place(steps):
    model = nn.Identity()
    for step in steps({2: 1}, model=model):
        with step:
            if not step.number:
                model.notes = total, seen, counts = torch.zeros(()), Task([]), np.zeros(1)
            total += 1
            counts += 1
            seen.config.append(step.number)
    assert all(map(is_, model.notes, (total, seen, counts)))
    assert (total, seen.config, counts) == (3, [0, 1, 2], 3)


def test_what_the_state_has_dropped_is_not_kept_alive():
    saver = saver_of(model := nn.Identity())
    model.cache = [torch.zeros(1)]
    cached = weakref.ref(model.cache[0])
    save(saver)
    model.cache = None
    save(saver)
    assert cached() is None


def test_a_context_variable_that_cannot_be_unset_again_is_refused(steps):
    model = nn.Identity()
    model.count = ContextVar("count")
    with pytest.raises(InputError, match=r"count is a ContextVar.*give it a default"):
        for step in steps({0: 0}, model=model):
            with step:
                model.count.set(model.count.get(0) + 1)
