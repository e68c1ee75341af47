"""One process that holds all the ranks that a host may have."""

import numpy as np
import pytest

from timeweave import InputError
from timeweave.agent import ipc
from timeweave.client.collectives.operations import Programs
from timeweave.client.collectives.programs import Compiler

RANKS = 4096


def compile_call(ranks):
    counts = [np.eye(1, ranks, dtype=np.int64)[0]] * ranks
    outs, datas = ([np.zeros(1) for _ in range(ranks)] for _ in range(2))
    programs = Programs(ranks, tuple(range(ranks)))
    return programs.apply(Compiler.all_to_all, outs, datas, (counts, counts))


def test_its_call_with_counts_fits_in_one_message_to_the_agent():
    assert len(compile_call(RANKS).program.steps[0].packet) <= ipc.MAX_MESSAGE_BYTES


def test_a_call_that_does_not_fit_is_refused_with_the_limit(monkeypatch):
    monkeypatch.setattr(ipc, "MAX_MESSAGE_BYTES", 100)
    with pytest.raises(InputError, match=r"can hold about \d+ ranks"):
        compile_call(16)
