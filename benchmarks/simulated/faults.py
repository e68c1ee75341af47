"""Plays a scene's faults on the simulated links."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from benchmarks.simulated.network import Network
from timeweave.model.faults import Fault


class Faults:
    def __init__(self, network: Network, faults: Sequence[Fault]) -> None:
        self._network, self._faults = network, faults
        self._healthy = network.wires["rate"].copy()
        self._in_force: dict[int, Fault] = {}
        self._up: set[int] = set()  # flapping links that are whole for now
        self.slowest = self._healthy.copy()  # each link's least rate since the step began

    def begin_step(self, step: int) -> None:
        for number, fault in enumerate(self._faults):
            if fault.until_step == step:
                self._undo(number)
            if fault.at_step == step and not fault.at_fraction:
                self._inject(number)
        self.slowest = self._network.wires["rate"] * (1 - self._network.wires["loss"])

    def arm(self, step: int, start_s: float, length_s: float) -> None:
        """Schedule the faults that fall inside a step which should last about `length_s`."""
        for number, fault in enumerate(self._faults):
            if fault.at_step == step and fault.at_fraction:
                at_s = start_s + fault.at_fraction * length_s
                self._network.at(at_s, partial(self._inject, number))

    def _inject(self, number: int) -> None:
        fault = self._in_force[number] = self._faults[number]
        self._set_rates()
        if fault.down_s:
            self._later(fault.down_s, self._flap, number)
        if fault.duration_s:
            self._later(fault.duration_s, self._undo, number)

    def _flap(self, number: int) -> None:
        if fault := self._in_force.get(number):
            self._up ^= {number}
            self._set_rates()
            self._later(fault.up_s if number in self._up else fault.down_s, self._flap, number)

    def _undo(self, number: int) -> None:
        self._in_force.pop(number, None)
        self._set_rates()

    def _later(self, delay_s: float, action: Callable[[int], None], number: int) -> None:
        self._network.at(self._network.now + delay_s, partial(action, number))

    def _set_rates(self) -> None:
        topology, rate = self._network.topology, self._healthy.copy()
        delivered = np.ones_like(rate)
        for number, fault in self._in_force.items():
            if fault.host:
                rate[topology.tail == topology.index[fault.host]] *= fault.factor
            elif fault.loss:
                delivered.reshape(-1, 2)[fault.cables(topology)] *= 1 - fault.loss
            elif number not in self._up:
                rate.reshape(-1, 2)[fault.cables(topology)] *= fault.factor or 0
        self._network.wires["rate"], self._network.wires["loss"] = rate, 1 - delivered
        self.slowest = np.minimum(self.slowest, rate * delivered)
