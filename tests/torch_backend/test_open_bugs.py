"""What a `Job` still neither puts back nor refuses, in one process."""

from array import array
from contextlib import suppress
from contextvars import ContextVar
from copy import deepcopy

import pytest

from tests.torch_backend import test_reached, test_repeats
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import double, saver_of
from timeweave import InputError

nn, pytestmark, steps = torch.nn, test_reached.pytestmark, test_repeats.steps


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def assert_repeats_or_is_refused(model, step):
    with suppress(InputError), (saver := saver_of(model)).watching():
        images, first = save(saver), step()
        save(saver)
        load(saver, images)
        assert step() == first


@still_open("its value is in no attribute")
@pytest.mark.parametrize("kind", ["array", "ContextVar"])
def test_a_modules_array_or_context_variable_is_put_back(kind):
    def step():
        model.counts[0] += 1
        model.count.set(model.count.get() + 1)
        return model.counts[0] if kind == "array" else model.count.get()

    model = nn.Identity()
    model.counts, model.count = array("i", [0]), ContextVar("count", default=0)
    assert_repeats_or_is_refused(model, step)


@still_open("only its attributes and their dicts are compared")
def test_a_hooks_change_deep_inside_a_data_set_is_put_back():
    class Rows(torch.utils.data.Dataset):
        def __init__(self):
            self.shards = [{"read": [0]}]

        def take(self):
            self.shards[0]["read"][0] += 1
            return self.shards[0]["read"][0]

    model, rows = nn.Identity(), Rows()
    model.register_forward_hook(lambda *_: rows.take())
    assert_repeats_or_is_refused(model, lambda: model(0))


@still_open("it is not followed, and cannot be unset")
def test_a_hooks_context_variable_without_a_default_is_unset_again():
    def hook(*_):
        count.set(count.get(0) + 1)
        return count.get()

    model, count = nn.Identity(), ContextVar("count")
    model.register_forward_hook(hook)
    assert_repeats_or_is_refused(model, lambda: model(0))


@still_open("the hook is put back, and the program's variable is not")
def test_a_hook_whose_handle_the_loop_has_dropped_is_removed_again(steps):
    model, handle = nn.Identity(), None
    with suppress(InputError):
        for step in steps({1: 1}, model=model):
            with step:
                if handle:
                    handle.remove()
                handle = None if step.number else model.register_forward_hook(double)
        assert model(1) == 1


@still_open("the count is copied, and the file cannot be")
def test_a_spare_gets_no_hooks_count_without_the_file_that_it_opens(tmp_path):
    def begin():
        def log(*_):
            nonlocal calls, file
            if not calls:
                file = (tmp_path / "log").open("a")
                file.close()
            calls += 1
            return file is not None

        calls, file = 0, None
        (model := nn.Identity()).register_forward_hook(log)
        return model, saver_of(model)

    with suppress(InputError):
        (model, saver), (spare, spares_saver) = begin(), begin()
        model(0)
        load(spares_saver, save(saver))
        assert spare(0)


@still_open("hooks on a graph's nodes are not searched")
def test_a_hook_that_the_loop_adds_to_a_graphs_node_is_taken_back():
    def step():
        node.register_prehook(lambda gradients: (2 * gradients[0],))
        model.zero_grad()
        model(-torch.ones(1)).backward()
        return model.weight.grad.item()

    node = torch.autograd.graph.get_gradient_edge((model := nn.PReLU()).weight).node
    assert_repeats_or_is_refused(model, step)


@still_open("it comes back as a copy")
def test_a_list_that_the_loop_made_for_a_hook_keeps_its_other_name():
    def begin():
        nonlocal seen
        seen = []
        return seen

    model, seen = nn.Identity(), None
    model.register_forward_hook(lambda *_: seen.append(1))
    with suppress(InputError):
        saver, other_name = saver_of(model), begin()
        images = save(saver)
        model(0)
        load(saver, images)
        assert other_name == seen == []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it has no guard")
def test_a_later_step_may_not_run_a_copy_of_the_model_that_was_scripted_at_once():
    with (saver := saver_of(model := nn.Sequential(nn.PReLU()))).watching():
        target = torch.jit.script(deepcopy(model))
        with pytest.raises(InputError):
            save(saver)
            target(torch.ones(1))
            save(saver)
