"""TorchScript differentiates a function by other formulas once it has run a few times."""

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.torch_backend.test_saving import load, save, torch
from tests.torch_backend.test_unnamed import saver_of

pytestmark = pytest.mark.filterwarnings("ignore")
SOURCE = "def loss(x):\n    return (torch.tanh(x) * torch.sigmoid(x) / (x * x + 1)).sum()\n"
COLD = still_open("a spare's function has yet to be optimized", "last bits")


def trainer():
    model = torch.nn.Module()
    model.weight = torch.nn.Parameter(torch.linspace(-3, 3, 4096))
    loss = torch.jit.CompilationUnit(SOURCE).loss
    return saver_of(model), lambda: torch.autograd.grad(loss(model.weight), model.weight)[0]


@pytest.mark.parametrize("steps", [0, pytest.param(4, marks=COLD)])
def test_a_spares_scripted_gradients_have_the_same_bits(steps):
    saver, step = trainer()
    for _ in range(steps):
        step()
    images, expected = save(saver), step()
    saver, step = trainer()
    load(saver, images)
    found = step()
    assert found.allclose(expected, atol=1e-6)
    require(found.equal(expected), "they differ in their last bits")
