"""A new call is compared with the open ones near its memory, and not with them all."""

import random

import pytest

from tests.torch_backend import test_queued
from tests.torch_backend.test_in_flight import agent, direct, filled, group  # noqa: F401

torch = pytest.importorskip("torch")

pytestmark = test_queued.pytestmark
# ruff: noqa: F811


def test_calls_on_separate_rows_are_not_compared(group, monkeypatch):
    from timeweave.client.torch.ordering.operands import Operands

    stock, compared = Operands.clashes, []
    monkeypatch.setattr(Operands, "clashes", lambda *two: compared.append(0) or stock(*two))
    data = filled(1)
    for row in torch.zeros(600, 8, dtype=torch.uint8):
        direct(group, row, data)
    assert len(compared) < 20 * 600


@pytest.mark.parametrize("seed", range(5))
def test_every_clash_is_found(group, seed):
    from timeweave.client.torch.ordering.operands import Operands
    from timeweave.client.torch.ordering.order import admit
    from timeweave.client.torch.ordering.work import Work

    def views():
        starts = (draws.randrange(len(memory)) for _ in range(draws.randint(0, 2)))
        return [memory[at :: draws.choice([1, 1, 3])][: draws.choice(lengths)] for at in starts]

    draws, memory, works = random.Random(seed), torch.zeros(4000, dtype=torch.uint8), []
    lengths = 0, 1, 2, 7, 8, 9, 64, 300
    try:
        for _ in range(300):
            work = Work(group._runner, Operands(views(), views()), ())
            expected = [each for each in works if each.operands.clashes(work.operands)]
            works.append(work)
            assert admit(work) == expected
            if draws.random() < 0.4:
                works.pop(draws.randrange(len(works))).settle()
    finally:
        for work in works:
            work.settle()
