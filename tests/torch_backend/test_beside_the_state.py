"""Reference models, tables, kept gradients and copies beside a `Job`'s state, in one process."""

import copy
import io
import pickle

import numpy as np
import pytest

from tests.torch_backend.test_open_bugs import still_open
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import nn, pytestmark, saver_of  # noqa: F401
from timeweave import InputError


def fill(module):
    for value in module.state_dict().values():
        value.fill_(3)


def assign(module):
    values = {name: torch.full(it.shape, 3) * 1.0 for name, it in module.state_dict().items()}
    module.load_state_dict(values, assign=True)


@pytest.mark.parametrize(("device", "restore"), [("cpu", fill), ("meta", assign)])
def test_spares_get_what_restore_has_loaded_into_an_unnamed_module(device, restore):
    def process(images):
        reference = nn.Sequential(nn.BatchNorm1d(2, device=device)).requires_grad_(False)
        saver = saver_of(nn.Identity())
        if images:
            load(saver, images)
        else:
            restore(reference)
            saver.strangers.note_restore()
        assert all((it == 3).all() for it in reference.state_dict().values())
        images = save(saver)
        reference[0].bias += 1
        with pytest.raises(InputError, match="a step has changed 'bias'"):
            save(saver)
        return images

    process(process(None))


def test_restore_may_not_load_one_of_two_equal_unnamed_modules():
    twins = nn.PReLU(), nn.PReLU()
    saver = saver_of(nn.Identity())
    saver.strangers.note_restore()
    fill(twins[0])
    with pytest.raises(InputError, match=r"restore\(\) has changed 'weight' of a PReLU"):
        saver.strangers.note_restore()


def test_a_kept_activation_comes_back_with_its_retained_gradient():
    saver = saver_of(model := nn.PReLU())
    model.out = model(torch.ones(1))
    model.out.retain_grad()
    (3 * model.out).backward()
    for _ in range(2):
        load(saver, save(saver))
        assert model.out.grad == 3


def reading(cached_rows):
    (model := nn.Identity()).register_forward_hook(lambda *_: cached_rows[0])
    return model, saver_of(model)


@pytest.mark.parametrize(
    ("first", "later", "is_refused"), [(1, 1, False), (2, 2, True), (2, 1, True)]
)
def test_a_spare_may_map_a_file_that_equals_an_unchanged_table(tmp_path, first, later, is_refused):
    np.save(file := tmp_path / "table.npy", np.full(2, 1))
    model, saver = reading(table := np.full(2, first))
    table[:] = later
    images = save(saver)
    del model, saver
    model, saver = reading(np.load(file, mmap_mode="r"))
    if is_refused:
        with pytest.raises(InputError, match="is missing here"):
            load(saver, images)
    else:
        load(saver, images)
        assert model(0) == 1


def test_a_later_step_may_script_a_copy_of_the_model_but_still_not_run_it():
    with (saver := saver_of(model := nn.Sequential(nn.PReLU()))).watching():
        best = copy.deepcopy(model)
        save(saver)
        torch.jit.save(torch.jit.script(best), io.BytesIO())
        save(saver)
        with pytest.raises(InputError, match="a copy of the state's PReLU"):
            best(torch.ones(1))


@still_open("the hook that guards the copy is pickled with it")
def test_a_copy_of_the_model_that_a_later_step_pickles_does_not_need_timeweave():
    with (saver := saver_of(model := nn.PReLU())).watching():
        best = copy.deepcopy(model)
        save(saver)
        assert b"timeweave" not in pickle.dumps(best)
