"""Reference models, tables, kept gradients and copies beside a `Job`'s state, in one process."""

import copy
import io
import pickle
from contextlib import nullcontext, suppress

import numpy as np
import pytest

from tests import open_bugs
from tests.torch_backend.test_open_bugs import still_open
from tests.torch_backend.test_saving import alone, load, save, torch  # noqa: F401
from tests.torch_backend.test_unnamed import nn, pytestmark, saver_of  # noqa: F401
from timeweave import InputError


def fill(module):
    for value in module.state_dict().values():
        value.fill_(3)


def assign(module):
    values = {name: torch.full(it.shape, 3) * 1.0 for name, it in module.state_dict().items()}
    module.load_state_dict(values, assign=True)


@still_open("a spare does not run it, and those weights are in no image")
@pytest.mark.parametrize(("device", "restore"), [("cpu", fill), ("meta", assign)])
def test_spares_get_what_restore_has_loaded_into_an_unnamed_module(device, restore):
    def process(images):
        reference = nn.Sequential(nn.BatchNorm1d(2, device=device)).requires_grad_(False)
        saver = saver_of(nn.Identity())
        if images:
            load(saver, images)
        else:
            restore(reference)
            saver.strangers.accept()
        assert all(not it.is_meta and (it == 3).all() for it in reference.state_dict().values())
        images = save(saver)
        reference[0].bias += 1
        with pytest.raises(InputError, match="a step has changed 'bias'"):
            save(saver)
        return images

    process(process(None))


def packed(value):
    (layer := torch.ao.nn.quantized.dynamic.Linear(1, 1)).set_weight_bias(quantized(value), None)
    return layer, layer.weight


def in_a_buffer(value):
    (layer := nn.Identity()).register_buffer("weight", quantized(value))
    return layer, lambda: layer.weight


def quantized(value):
    return torch.quantize_per_tensor(torch.full((1, 1), float(value)), 1, 0, torch.qint8)


UNSEEN = still_open("a spare does not run `restore`, and those weights are in no image")


@pytest.mark.parametrize(
    ("make", "count"),
    [
        (packed, 1),
        pytest.param(packed, 2, marks=UNSEEN),
        pytest.param(in_a_buffer, 1, marks=UNSEEN),
    ],
)
def test_spares_get_the_quantized_weights_that_restore_has_loaded(make, count):
    def process(images):
        (reference, weight), *_twins = (make(1) for _ in range(count))
        saver = saver_of(nn.Identity())
        if images:
            load(saver, images)
        else:
            reference.load_state_dict(make(3)[0].state_dict())
            saver.strangers.accept()
        assert weight().dequantize() == 3
        return save(saver)

    with suppress(InputError) if count > 1 else nullcontext():  # twins may be refused
        process(process(None))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(RuntimeError, match="clone for quantized"),
    reason="PyTorch cannot clone its weights",
)
def test_a_load_puts_back_a_quantized_embedding_that_restore_has_loaded():
    def embedding(scale):
        layer = nn.Embedding.from_pretrained(scale * torch.eye(4))
        layer.qconfig = torch.ao.quantization.float_qparams_weight_only_qconfig
        return torch.ao.nn.quantized.Embedding.from_float(layer)

    reference, rows = embedding(1), torch.arange(4)
    saver = saver_of(nn.Identity())
    trained = embedding(3)  # its `state_dict` is valid only while it lives
    reference.load_state_dict(trained.state_dict())
    saver.strangers.accept()
    assert torch.allclose(reference(rows), 3 * torch.eye(4))
    load(saver, save(saver))
    assert torch.allclose(reference(rows), 3 * torch.eye(4))


@pytest.mark.parametrize("shrink", [torch.clone, torch.Tensor.half, lambda _: torch.empty(0)])
def test_a_kept_activation_comes_back_with_its_retained_gradient(shrink):
    saver = saver_of(model := nn.PReLU())
    model.out = model(torch.ones(1))
    model.out.retain_grad()
    (3 * model.out).backward()
    model.out.data = values = shrink(model.out.data)
    for _ in range(2):
        load(saver, save(saver))
        torch.testing.assert_close((model.out, model.out.grad), (values, torch.tensor([3.0])))


@pytest.mark.usefixtures("alone")
@pytest.mark.parametrize("kept", ["leaf", "activation"])
def test_a_dtensor_that_the_loop_made_comes_back_with_its_gradient(kept):
    mesh = torch.distributed.init_device_mesh("cpu", (1,))
    saver = saver_of(model := nn.Identity())
    leaf = torch.distributed.tensor.distribute_tensor(torch.ones(1), mesh).requires_grad_()
    model.out = leaf if kept == "leaf" else 2 * leaf
    model.out.retain_grad()
    (3 * model.out).sum().backward()
    load(saver, save(saver))
    assert model.out.grad is not None and model.out.grad.to_local() == 3
    assert model.out.requires_grad or kept != "leaf"


@pytest.mark.usefixtures("alone")
def test_a_partial_gradient_comes_back_unreduced():
    tensor, mesh = torch.distributed.tensor, torch.distributed.init_device_mesh("cpu", (1,))
    saver = saver_of(model := nn.Identity())
    model.out = tensor.distribute_tensor(torch.ones(1), mesh).requires_grad_()
    model.out.grad = tensor.DTensor.from_local(torch.ones(1), mesh, [tensor.Partial()])
    load(saver, save(saver))
    assert model.out.grad.placements == (tensor.Partial(),)


@still_open("only a plain tensor is saved with its place in memory")
@pytest.mark.usefixtures("alone")
def test_a_dtensor_that_the_loop_made_still_shares_its_weights_memory():
    mesh, model = torch.distributed.init_device_mesh("cpu", (1,)), nn.Identity()
    model.weight = nn.Parameter(torch.distributed.tensor.distribute_tensor(torch.ones(1), mesh))
    saver = saver_of(model)
    model.watched = [model.weight.data]
    load(saver, save(saver))
    model.weight.data += 1
    assert model.watched[0].to_local() == 2


def reading(cached_rows):
    (model := nn.Identity()).register_forward_hook(lambda *_: cached_rows[0])
    return model, saver_of(model)


MISSING = open_bugs.still_open("a mapped file has no path", "is missing here", InputError)


@pytest.mark.parametrize(
    ("first", "later", "is_refused"),
    [pytest.param(1, 1, False, marks=MISSING), (2, 2, True), (2, 1, True)],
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


@open_bugs.still_open("the hook that guards it is compiled too", "_refuse_copy", RuntimeError)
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


@still_open("only a plain tensor is saved with its place in memory")
@pytest.mark.usefixtures("alone")
def test_two_dtensors_that_the_loop_made_still_share_their_memory():
    mesh = torch.distributed.init_device_mesh("cpu", (1,))
    saver = saver_of(model := nn.Identity())
    model.first = torch.distributed.tensor.distribute_tensor(torch.ones(1), mesh)
    model.second = model.first.detach()
    load(saver, save(saver))
    model.first += 1
    assert model.second.to_local() == 2
