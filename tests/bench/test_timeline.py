"""A fault inside a step, with ranks that do not return until it has struck."""

import threading
import time
from collections import defaultdict
from types import SimpleNamespace

from tests.client.ranks import star
from timeweave.bench.conductor import Conductor
from timeweave.bench.messages import Go, Waiting, extended
from timeweave.bench.timeline import Timeline
from timeweave.model.faults import Fault
from timeweave.testbed.counters import Counters

BOUND_S = 0.2


class Bed:
    topology = star(1)

    def __init__(self):
        self.struck = threading.Event()

    def rates(self):
        return self.topology.rate * (0.25 if self.struck.is_set() else 1)

    def faults(self, faults):
        self.struck_s = time.monotonic()
        self.struck.set()
        return [1]

    def undo(self, handle):
        self.struck.clear()


class Crew:
    def __init__(self, bed):
        self._bed, self._go = bed, None
        self.waiting = {"h0": Waiting(("h0",), (0, 0), 0)}
        self.ready, self.checked = (defaultdict(lambda: {"h0": None}) for _ in range(2))
        self.failed = {}
        self.timed = defaultdict(dict)

    def tell(self, hosts, message):
        self._go = message if isinstance(message, Go) else None

    def end_turn(self, hosts):
        if hosts:
            self.waiting["h0"] = Waiting(("h0",), (0, 1), extended(0, 0))

    def wait(self, done, timeout_s):
        if self._go:
            assert self._bed.struck.wait(timeout_s), "the fault did not come during its step"
            self.timed[self._go.serial]["h0"] = SimpleNamespace(error="", return_s=time.monotonic())
        return done()


def test_a_fault_strikes_at_its_fraction_and_lowers_the_rates_of_its_step_alone():
    bed = Bed()
    healthy = bed.rates().tolist()
    fault = Fault("slow-host", host="h0", factor=0.25, at_step=0, at_fraction=0.5, until_step=1)
    timeline, attempts = Timeline(bed, [fault]), []
    hooks = attempts.append, lambda: None, lambda: Counters({}, {}, 0, 0, 0)
    conductor = Conductor(Crew(bed), timeline, ("h0",), BOUND_S, *hooks)
    conductor.gather_ranks(lambda: False)
    conductor.step(0)
    timeline.before_step(1)

    def slowest(start_s, end_s):
        return timeline.slowest_rates(start_s, end_s, ("h0",)).tolist()

    start_s, end_s = attempts[0].start_s, attempts[0].timed["h0"].return_s
    assert bed.struck_s >= start_s + 0.5 * BOUND_S
    assert slowest(start_s, end_s) == [rate / 4 for rate in healthy]
    assert slowest(start_s - 1, start_s) == slowest(time.monotonic(), end_s + 1e6) == healthy
