"""Hooks that a `Job`'s loop adds to all modules or optimizers, in one process."""

from contextlib import nullcontext
from functools import cache

import pytest

from tests.torch_backend import test_repeats
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import double, saver_of
from timeweave import InputError

nn, pytestmark, steps = torch.nn, test_repeats.pytestmark, test_repeats.steps
TABLE = nn.modules.module._global_forward_hooks


@pytest.fixture(autouse=True)
def without_global_hooks():
    yield
    TABLE.clear()


def on_all(hook):
    return nn.modules.module.register_module_forward_hook(hook)


def double_in_place(layer, rows, out):
    out.mul_(2)


def look(layer, rows, out):
    return out


@pytest.mark.parametrize("returns", [{1: 1}, {2: 0}], ids=["repeat", "return"])
@pytest.mark.parametrize("is_once", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_global_hook_acts_once_and_from_its_own_step(steps, returns, is_once, is_late):
    model, add, outs = nn.Identity(), cache(on_all) if is_once else on_all, {}
    for step in steps(dict(returns), model=model):
        with step:
            if step.number == 1 and not is_late:
                add(double)
            outs[step.number] = model(torch.ones(())).item()
        if step.committed and step.number == 0 and is_late:
            add(double)
    assert outs == {0: 1, 1: 2, 2: 2} and [it is double for it in TABLE.values()] == [True]


def test_a_failed_trys_global_hook_that_acts_too_early_is_refused(steps):
    model = nn.Identity()
    with pytest.raises(InputError, match=r"hook double.*has run before"):
        for step in steps({0: 0}, model=model):
            with step:
                model(torch.ones(()))
                on_all(double)


@pytest.mark.parametrize("is_early", [False, True])
def test_a_repeat_that_lacks_a_removed_global_hook_is_refused(steps, is_early):
    model = nn.Identity()
    with nullcontext() if is_early else pytest.raises(InputError, match="added the hook double"):
        for step in steps({1: 1}, model=model):
            with step:
                if not step.number:
                    handle = on_all(double)
                elif is_early:
                    handle.remove()
                model(torch.ones(()))
                if step.number:
                    handle.remove()


def test_a_global_hooks_handle_on_a_module_still_removes_it_after_a_load(steps):
    model, outs = nn.Identity(), {}
    for step in steps({1: 1}, model=model):
        with step:
            if not step.number:
                model.handle = on_all(double)
            elif step.number == 2:
                model.handle.remove()
            outs[step.number] = model(1)
    assert outs == {0: 2, 1: 2, 2: 1}


def as_a_spare(add, first_step):
    """Returns the model's answer in the spare's first step."""
    with (saver := saver_of(model := nn.Identity())).watching():
        handle = add()
        model(torch.ones(()))
        images = save(saver)
        handle.remove()
    del saver
    with (saver := saver_of(model)).watching():
        load(saver, images)
        saver.outsiders.begin_step(1)
        first_step()
        out = model(torch.ones(()))
        saver.outsiders.check()
    return out


@pytest.mark.parametrize("hook", [double, double_in_place])
def test_a_spare_that_lacks_a_global_hook_is_refused(hook):
    with pytest.raises(InputError, match=f"added the hook {hook.__name__} of line"):
        as_a_spare(lambda: on_all(hook), bool)


def test_a_spare_may_add_a_global_hook_itself_or_lack_one_that_only_looks():
    assert as_a_spare(lambda: on_all(look), bool) == 1
    assert as_a_spare(lambda: on_all(double), lambda: on_all(double)) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its next step may remove the hook")
def test_a_spare_does_not_go_on_without_a_global_hook_that_was_renewed():
    def renew():
        on_all(double).remove()
        return on_all(double)

    try:
        assert as_a_spare(renew, bool) == 2
    except InputError as error:
        assert "double" in str(error)
