"""Layers from before a `Job`'s loop, which it adds to the model later, in one process."""

import pytest

from tests.torch_backend import test_repeats
from tests.torch_backend.test_saving import load, save, torch
from timeweave import InputError

Saver = pytest.importorskip("timeweave.client.torch.saving").Saver
nn, pytestmark, steps = torch.nn, test_repeats.pytestmark, test_repeats.steps


class Growing:
    def __init__(self, is_appended=True):
        torch.manual_seed(0)
        self.model, self.is_appended = nn.Sequential(nn.Linear(2, 2)), is_appended
        self.block = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.1)
        self.named = {"model": self.model, "optimizer": self.optimizer}

    def backward(self, number):
        if number == 1:
            self.block[0].weight.data.mul_(2)
            self.optimizer.add_param_group({"params": self.block.parameters()})
            if self.is_appended:
                self.model.append(self.block)
        out = self.model[0](torch.randn(4, 2))
        (self.block(out) if number else out).sin().sum().backward()

    def update(self):
        self.optimizer.step()
        self.optimizer.zero_grad()

    def run(self, *numbers):
        for number in numbers:
            self.backward(number)
            self.update()
        return [
            it.tolist() for part in (self.model, self.block) for it in part.state_dict().values()
        ]


@pytest.mark.parametrize(
    ("returns", "is_appended"), [({1: 1}, True), ({2: 2}, True), ({2: 0}, True), ({2: 1}, False)]
)
def test_the_loop_may_add_and_train_a_layer_that_was_built_before_it(steps, returns, is_appended):
    expected, growing = Growing(is_appended).run(0, 1, 2), Growing(is_appended)
    for step in steps(dict(returns), **growing.named):
        with step:
            growing.backward(step.number)
        if step.committed:
            growing.update()
    assert growing.run() == expected
    assert not is_appended or growing.model[1] is growing.block


def test_a_spare_trains_its_own_such_layer():
    saver = Saver((growing := Growing()).named, None, None)
    growing.run(0, 1)
    images, expected = save(saver), growing.run(2)
    del growing, saver
    load(Saver((spare := Growing()).named, None, None), images)
    assert spare.run(2) == expected and spare.model[1] is spare.block


def test_one_that_has_gathered_gradients_outside_the_state_is_refused(steps):
    growing = Growing()
    with pytest.raises(InputError, match="of a Linear that is not in the state"):
        for step in steps({}, **growing.named):
            with step:
                growing.block[0](torch.ones(2)).sum().backward()
                growing.backward(step.number)
