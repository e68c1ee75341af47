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
    with saver.watching():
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
    del trainer, saver  # a spare's process has only its own
    spare, saver = begin(kind)
    with saver.watching():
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


def test_a_hook_goes_on_sharing_a_variable_of_the_running_loop():
    def loop(images):
        saver = Saver({"model": (model := torch.nn.Identity())}, None, None)
        if not images:
            strength = 2
            model.register_forward_hook(lambda layer, rows, out: out * strength)
        load(saver, images := images or save(saver))
        assert model(1) == 2
        strength = 3
        assert model(1) == 3
        return images

    loop(loop(None))


def test_a_hook_whose_variable_a_spare_would_lack_is_refused():
    def gate(model):
        model.register_forward_hook(lambda layer, rows, out: out * strength)
        for strength in range(9):  # noqa: B007
            yield

    trainer, saver = begin(keeping.Trainer)
    next(_strengths := gate(trainer.model))
    with pytest.raises(InputError, match="the variable 'strength'"):
        save(saver)


def test_a_spare_keeps_a_loaded_value_that_it_had_built_otherwise():
    class Seeded(torch.nn.Module):
        def get_extra_state(self):
            return self.seed

        def set_extra_state(self, seed):
            self.seed = seed

    def build(seed):
        (it := Seeded()).seed = seed
        optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], seed)
        return it, optimizer, Saver(None, {"it": it, "optimizer": optimizer}, None)

    images = save(build(1)[2])
    for seed in 2, 3:
        it, optimizer, saver = build(seed)
        load(saver, images)
        assert it.seed == optimizer.param_groups[0]["lr"] == 1
        images = save(saver)


@pytest.fixture
def alone():
    torch.distributed.init_process_group(
        "gloo", store=torch.distributed.HashStore(), rank=0, world_size=1
    )
    yield
    torch.distributed.destroy_process_group()


def test_an_attribute_of_ddp_itself_is_put_back(alone):
    layer = torch.nn.Linear(2, 2)
    (
        model := torch.nn.parallel.DistributedDataParallel(layer, find_unused_parameters=True)
    ).seen = 0
    images = save(saver := Saver({"model": model}, None, None))
    model(torch.ones(2)).sum().backward()
    model.seen = model.late = 1
    later = save(saver)
    load(saver, images)
    assert model.seen == 0 and not hasattr(model, "late")
    load(saver, later)
    assert model.seen == model.late == 1


def test_fsdp_still_saves_shards_after_a_return_to_step_0(alone):
    mesh = torch.distributed.init_device_mesh("cpu", (1,))
    model = torch.distributed.fsdp.fully_shard(torch.nn.Linear(2, 2), mesh=mesh)
    saver = Saver(None, {"model": model}, None)
    images = save(saver)
    model(torch.ones(2))
    load(saver, images)
    model(torch.ones(2))
    assert isinstance(model.state_dict()["weight"], torch.distributed.tensor.DTensor)


def test_an_unnamed_module_may_not_fill_a_buffer_that_starts_empty():
    loss = torch.nn.Identity()
    loss.register_buffer("centre", None)
    _, saver = begin(keeping.Trainer)
    loss.centre = torch.ones(1)
    with pytest.raises(InputError, match="'centre' of a Identity"):
        save(saver)


@pytest.mark.parametrize("is_restored", [True, False])
def test_a_scheduler_that_the_loop_makes_must_be_made_again_when_restored(is_restored):
    trainer, saver = begin(keeping.Trainer)
    with saver.strangers.watching():
        saver.strangers.begin_step(is_restored)
        schedule = torch.optim.lr_scheduler.ExponentialLR(trainer.optimizer, 0.5)
    save(saver)
    if is_restored:
        schedule.step()
        save(saver)
        saver.strangers.begin_step(True)
    schedule.step()
    with pytest.raises(InputError, match="of a ExponentialLR"):
        save(saver)


def test_a_variable_that_is_not_named_is_put_back():
    calls, model = [], torch.nn.Identity()
    model.register_forward_hook(lambda *given: calls.append(1) or given[2] * len(calls))
    images = save(saver := Saver({"model": model}, None, None))
    first = model(torch.ones(()))
    load(saver, images)
    assert model(torch.ones(())) == first


def test_an_unnamed_module_may_be_given_a_value_for_one_step():
    (loss := torch.nn.Identity()).temperature = 1.0
    _, saver = begin(keeping.Trainer)
    loss.temperature = 2.0
    save(saver)


def test_a_helper_that_holds_the_model_and_its_optimizer_is_put_back():
    trainer = keeping.Trainer()
    trainer.model.helper = helper = SimpleNamespace(**trainer.named(), count=0)
    images = save(saver := Saver(trainer.named(), None, None))
    helper.count = 1
    load(saver, images)
    assert helper.count == 0


def test_an_iterator_in_a_module_is_refused():
    (model := torch.nn.Identity()).rates = iter([0.1, 0.2])
    with pytest.raises(InputError, match=r"state\['model'\]\.rates is an iterator"):
        Saver({"model": model}, None, None)


def test_so_is_one_in_a_helper_once_it_has_moved():
    (model := torch.nn.Identity()).tally = keeping.Tally()
    model.tally.rates = iter([0.1, 0.2])
    save(saver := Saver({"model": model}, None, None))
    next(model.tally.rates)
    with pytest.raises(InputError, match=r"tally\.rates is an iterator"):
        save(saver)


def test_a_backward_pass_through_an_earlier_steps_graph_is_refused():
    with (saver := Saver({"model": (model := torch.nn.PReLU())}, None, None)).watching():
        model.hidden = model(torch.ones(1))
        save(saver)
        model(model.hidden.detach()).backward()
        with pytest.raises(InputError, match=r"\['model'\]\.hidden"):
            model(model.hidden).backward()
    model.hidden.backward()


def test_a_loader_that_the_loop_gives_a_module_is_put_back():
    (model := torch.nn.Identity()).loader = torch.utils.data.DataLoader(range(4))
    saver = Saver({"model": model}, None, None)
    model.loader = torch.utils.data.DataLoader(range(4), 2, generator=torch.Generator())
    load(saver, save(saver))
    assert len(list(model.loader)) == 2


def test_a_call_that_a_module_keeps_is_put_back_finished(alone):
    saver = Saver({"model": (model := torch.nn.Identity())}, None, None)
    model.work = torch.distributed.all_reduce(torch.ones(1), async_op=True)
    load(saver, save(saver))
    assert model.work.wait() and model.work.is_completed()


def test_a_route_that_a_module_keeps_is_refused_in_a_later_step():
    from timeweave.client.torch.experts import keys

    saver = Saver({"model": (model := torch.nn.Identity())}, None, None)
    model.route = keys.Route(torch.ones(1), keys.make_key(None, "its handle"), torch.ones(1))
    assert model.route.handle
    save(saver)
    with pytest.raises(InputError, match="a route from an earlier step"):
        _ = model.route.handle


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
