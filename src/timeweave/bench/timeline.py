"""Plays a workload's faults on a testbed, and remembers what was true when."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain

import msgspec
import numpy as np

from timeweave.model.faults import Fault
from timeweave.testbed.api import Testbed


@dataclass
class Injection:
    fault: Fault
    start_s: float
    end_s: float = math.inf
    handle: int | None = None  # the testbed's, while the fault is in force

    def overlaps(self, start_s: float, end_s: float) -> bool:
        return self.start_s <= end_s and start_s <= self.end_s


@dataclass
class _Rates:
    rate: np.ndarray
    start_s: float  # the span in which any link may have had it, both changes included
    end_s: float = math.inf


class Timeline:
    """Faults that are due at one moment strike together, and so are those undone together."""

    def __init__(self, bed: Testbed, faults: Sequence[Fault]) -> None:
        self.injections: list[Injection] = []
        self._bed = bed
        self._topology = bed.topology
        self._faults = faults
        self._history = [_Rates(bed.rates(), -math.inf)]
        self._lock = threading.RLock()
        self._over = threading.Event()
        self._in_step: list[threading.Thread] = []
        self._ongoing: list[threading.Thread] = []
        self._error: Exception | None = None

    def before_step(self, step: int) -> None:
        self._undo([each for each in self.injections if each.fault.until_step == step])

    def start_step(self, step: int) -> None:
        self._inject([f for f in self._faults if f.at_step == step and not f.at_fraction])

    def arm(self, step: int, start_s: float, length_s: float) -> None:
        """Schedule the faults that fall inside a step which should last about `length_s`."""
        inside = [fault for fault in self._faults if fault.at_step == step and fault.at_fraction]
        for fraction in {fault.at_fraction for fault in inside}:
            delay_s = start_s + fraction * length_s - time.monotonic()
            due = [fault for fault in inside if fault.at_fraction == fraction]
            self._in_step.append(self._later(delay_s, partial(self._inject, due)))

    def end_step(self) -> None:
        while self._in_step:
            self._in_step.pop().join()
        if self._error:
            raise self._error

    def finish(self) -> None:
        """Undo whatever is still in force."""
        self._over.set()
        for thread in chain(self._in_step, self._ongoing):
            thread.join()
        self._undo(self.injections)

    def stopped_hosts(self) -> set[str]:
        return {host for fault in self._in_force() for host in fault.stopped_hosts}

    def isolated_hosts(self) -> set[str]:
        """Those that cannot be expected to rejoin yet."""
        topology = self._topology
        linked = set(topology.tail[self._history[-1].rate > 0].tolist())
        unplugged = (host.name for node, host in enumerate(topology.hosts) if node not in linked)
        return self.stopped_hosts().union(unplugged, *(fault.hosts for fault in self._in_force()))

    def slowest_rates(self, start_s: float, end_s: float, members: Container[str]) -> np.ndarray:
        """Each link's least rate in this span. A relay that is stopped or cut off has no links."""
        seen = [
            each.rate for each in self._history if each.start_s <= end_s and start_s <= each.end_s
        ]
        rate, topology = np.min(seen, axis=0), self._topology
        for fault in (each.fault for each in self.injections if each.overlaps(start_s, end_s)):
            cut_off = fault.hosts if fault.plane == "all" else ()
            lost = [topology.index[h] for h in (*fault.stopped_hosts, *cut_off) if h not in members]
            rate[np.isin(topology.tail, lost) | np.isin(topology.head, lost)] = 0
        return rate

    def _in_force(self) -> list[Fault]:
        return [each.fault for each in self.injections if each.end_s == math.inf]

    def _later(self, delay_s: float, action: Callable[[], None]) -> threading.Thread:
        def act() -> None:
            try:
                if not self._over.wait(delay_s):
                    action()
            except Exception as error:
                self._error = error

        thread = threading.Thread(target=act, daemon=True)
        thread.start()
        return thread

    def _inject(self, faults: Sequence[Fault]) -> None:
        """A controller's role has a holder only once the fault before has taken effect."""
        together = [fault for fault in faults if not fault.roles]
        for batch in filter(None, [together, *([fault] for fault in faults if fault.roles)]):
            with self._lock:
                start_s = time.monotonic()
                new = [Injection(fault, start_s) for fault in batch]
                self.injections += new
                self._strike(new)
                for each in new:
                    if each.fault.kind == "restart-agent":  # it is over by now
                        each.handle, each.end_s = None, time.monotonic()
                    elif each.fault.down_s:
                        self._ongoing.append(self._later(0, partial(self._flap, each)))
                for duration_s in filter(None, {fault.duration_s for fault in batch}):
                    ending = [each for each in new if each.fault.duration_s == duration_s]
                    self._ongoing.append(self._later(duration_s, partial(self._undo, ending)))

    def _flap(self, injection: Injection) -> None:
        """The testbed could do this alone, but then the bound would not know when."""
        fault, start_s = injection.fault, injection.start_s
        while not self._over.wait(
            fault.next_flap_s(elapsed_s := time.monotonic() - start_s) - elapsed_s
        ):
            with self._lock:
                if injection.end_s < math.inf:
                    return
                if not fault.cuts(time.monotonic() - start_s):
                    self._lift([injection])
                elif injection.handle is None:
                    self._strike([injection])

    def _undo(self, injections: Sequence[Injection]) -> None:
        with self._lock:
            self._lift(injections)
            for each in injections:
                each.end_s = min(each.end_s, time.monotonic())

    def _strike(self, injections: Sequence[Injection]) -> None:
        start_s = time.monotonic()
        handles = self._bed.faults([_until_undone(each.fault) for each in injections])
        for each, handle in zip(injections, handles, strict=True):
            each.handle = handle
        self._note_rates(start_s)

    def _lift(self, injections: Sequence[Injection]) -> None:
        if handles := [each.handle for each in injections if each.handle is not None]:
            start_s = time.monotonic()
            self._bed.undo(*handles)
            for each in injections:
                each.handle = None
            self._note_rates(start_s)

    def _note_rates(self, change_start_s: float) -> None:
        self._history[-1].end_s = time.monotonic()
        self._history.append(_Rates(self._bed.rates(), change_start_s))


def _until_undone(fault: Fault) -> Fault:
    """As the testbed gets it, with no timing of its own."""
    kind = "cut-link" if fault.kind == "flap-link" else fault.kind
    return msgspec.structs.replace(fault, kind=kind, duration_s=None, down_s=None, up_s=None)
