"""What a `Job` saves of a trainer's objects, in one process."""

import threading
from types import SimpleNamespace

import numpy as np
import pytest

from timeweave import InputError

torch = pytest.importorskip("torch")
keeping = pytest.importorskip("tests.torch_backend.keeping")
Saver = pytest.importorskip("timeweave.client.torch.saving").Saver

pytestmark = [pytest.mark.any_torch, pytest.mark.filterwarnings("ignore")]

STEPS = 5


def save(saver):
    memories = [(it, np.empty(1 << 20, np.uint8)) for it in saver.state.sections]
    return [memory[: it.save(lambda size, m=memory: m[:size])] for it, memory in memories]


def load(saver, images):
    for section, image in zip(saver.state.sections, images, strict=True):
        section.load(image)


def train(trainer, numbers):
    for number in numbers:
        trainer.compute(number)
        trainer.apply(number)
    return repr([it.tolist() for it in trainer.model.state_dict().values()])


def begin(kind):
    trainer = kind()
    return trainer, Saver(trainer.named(), None, None)


@pytest.mark.parametrize("kind", keeping.KINDS)
def test_survivors_and_spares_end_as_the_plain_loop_does(kind):
    expected, (trainer, saver), images = train(kind(), range(STEPS)), begin(kind), []
    given = np.concatenate(saver.image())
    load(saver, save(saver))
    for number in range(STEPS):
        images.append(save(saver))
        found = train(trainer, [number])
    assert found == expected
    for number in 3, 1, 0:
        trainer.compute(STEPS)  # a pass that fails
        load(saver, images[number])
        assert train(trainer, range(number, STEPS)) == expected
    saver.load(given)
    assert train(trainer, range(STEPS)) == expected
    spare, saver = begin(kind)
    load(saver, images[3])
    load(saver, save(saver))
    assert train(spare, range(3, STEPS)) == expected


@pytest.mark.parametrize("kind", [keeping.NamesAWrapperWithSlots, keeping.NamesOnlyClosures])
def test_a_wrappers_buffers_are_each_ranks_own(kind):
    trainer, saver = begin(kind)
    before = save(saver)[0]
    trainer.model[1].running_mean += 1
    assert np.array_equal(save(saver)[0], before)
    trainer.model[0].weight.data += 1
    assert not np.array_equal(save(saver)[0], before)


def test_equal_sets_have_equal_images():
    def image(members):
        it = SimpleNamespace(state_dict=lambda: [members], load_state_dict=loaded.extend)
        load(saver := Saver({"it": it}, None, None), images := save(saver))
        load(saver, images)
        return images[0].tobytes()

    loaded, first, second = [], set((0, 8)), set((8, 0))  # noqa: C405
    assert list(first) != list(second)
    assert image(first) == image(second) and loaded == [first, second]


def test_what_could_not_be_put_back_is_refused_by_its_path():
    trainer, saver = begin(keeping.Trainer)
    trainer.model[1].guard = threading.Lock()
    with pytest.raises(InputError, match=r"state\['model'\].*\['1'\]\.guard"):
        save(saver)
    del trainer.model[1].guard
    seen = []
    trainer.model.register_forward_hook(lambda *given: seen.append(given))
    with pytest.raises(InputError, match=r"_forward_hooks.*holds a list"):
        save(saver)


@pytest.mark.xfail(strict=True, reason="a Job cannot tell such a variable from a log")
def test_a_variable_that_is_not_named_is_put_back():
    calls, model = [], torch.nn.Identity()
    model.register_forward_hook(lambda *given: calls.append(1) or given[2] * len(calls))
    images = save(saver := Saver({"model": model}, None, None))
    first = model(torch.ones(()))
    load(saver, images)
    assert model(torch.ones(())) == first


def test_an_iterator_in_a_module_is_refused():
    (model := torch.nn.Identity()).rates = iter([0.1, 0.2])
    with pytest.raises(InputError, match=r"state\['model'\]\.rates is an iterator"):
        Saver({"model": model}, None, None)


def test_an_unnamed_module_may_run_but_not_change():
    teacher = torch.nn.BatchNorm1d(4).eval()
    _, saver = begin(keeping.Trainer)
    teacher(torch.randn(3, 4)).sum().backward()
    save(saver)
    teacher.train()(torch.randn(3, 4))
    with pytest.raises(InputError, match="'running_mean' of a BatchNorm1d"):
        save(saver)


def test_an_optimizer_that_the_loop_has_made_is_refused():
    trainer, saver = begin(keeping.Trainer)
    trainer.optimizer = torch.optim.Adagrad(trainer.model.parameters())
    save(saver)
    train(trainer, [0])
    with pytest.raises(InputError, match="'state' of a Adagrad"):
        save(saver)


def test_an_undisturbed_job_calls_no_loading_of_the_programs():
    saver = Saver({"it": (it := keeping.Stages(seen=(seen := [])))}, None, None)
    load(saver, save(saver))
    assert it.seen is seen


def test_a_model_whose_ddp_is_hidden_is_refused():
    from torch.distributed._composable import replicate

    with pytest.raises(InputError, match=r"'model'.*replicate\(\)"):
        Saver({"model": replicate(torch.nn.Linear(2, 2))}, None, None)


def test_a_module_that_would_ignore_its_own_saved_parameters_is_refused():
    def rename(module, values, *_):
        values["exported"] = values.pop("weight")

    (model := torch.nn.Linear(2, 2)).register_state_dict_post_hook(rename)
    images = save(saver := Saver(None, {"model": model}, None))
    with pytest.raises(InputError, match=r"'model'.*'exported'"):
        load(saver, images)
