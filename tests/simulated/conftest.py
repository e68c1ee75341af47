"""Has a referee watch the simulations of this folder's tests."""

import pytest

from benchmarks.simulated.run import Simulation
from tests.simulated.rules import Referee
from timeweave.protocol.exchange.step import Step


@pytest.fixture(autouse=True)
def referees(request, monkeypatch):
    excused = {rule for mark in request.node.iter_markers("breaks") for rule in mark.args}
    watching = []

    def after(owner, name, watch):
        real = getattr(owner, name)

        def both(self, *arguments, **keywords):
            real(self, *arguments, **keywords)
            watch(self, *arguments)

        monkeypatch.setattr(owner, name, both)

    def begin(simulation, scene, stack):
        if not scene.is_blind and scene.processor_factor is None:
            watching.append(Referee(simulation, scene))
            stack.push(judge)

    def judge(error, *_):
        referee = watching.pop()
        if error is None:
            referee.finish()
            broken = {rule: how for rule, how in referee.broken.items() if rule not in excused}
            assert not broken, f"the run broke the rules of tests/simulated/rules.py: {broken}"

    after(Simulation, "__init__", begin)
    after(Step, "__init__", lambda step, *_: [it.note_start(step) for it in watching[-1:]])
    after(Step, "close", lambda step, *_: [it.note_end(step) for it in watching[-1:]])
