"""Counts the processor time of each agent's Python, and lets that time pass in the simulation.

An agent has one Python thread, so a callback waits for those before it. What a callback does takes
effect as late as the time that it had used by then. The pump has threads of its own, and is free.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import TYPE_CHECKING, ClassVar
from unittest.mock import patch

from benchmarks.simulated.host import Host
from benchmarks.simulated.network import Network
from benchmarks.simulated.scene import Scene
from timeweave.pump.pump import Lane

if TYPE_CHECKING:
    from benchmarks.simulated.controller import Controller

# The kernel's parts, which no simulated agent pays by itself.
DATAGRAM_S = 3e-6  # to send one, or to read one
CONNECTION_S = 100e-6  # to dial one, and to accept one of another host's
TIMED_CALLS = ("pump_start", "pump_pace", "pump_progress")  # those that place a step's timetable


class BusyHost(Host):
    running: ClassVar[BusyHost | None] = None  # whose callback this is

    def __init__(self, network: Network, controller: Controller, index: int, scene: Scene) -> None:
        self._clock, self._factor = scene.processor_clock, scene.processor_factor or 0.0
        self.busy_s = self.longest_s = 0.0  # as measured, since the step began
        self._began_s = self._free_s = 0.0
        self._waiting: deque[Callable[[], object]] = deque()
        super().__init__(network, controller, index, scene.silent_switches)

    def run(self, action: Callable[..., object], *arguments: object) -> None:
        self._waiting.append(partial(action, *arguments))
        if len(self._waiting) == 1:
            self._run_next()

    def receive(self, data: bytes) -> None:
        self.run(self._read, data, super().now())

    def answer_bell(self) -> None:
        def answer() -> None:
            self._uncounted(self._native.sim_serve, self.index, False)
            self.pump.dispatch(self)
            self._uncounted(self._native.sim_serve, self.index, True)

        self.run(answer)

    def dial(self, lane: Lane) -> None:
        self._began_s -= CONNECTION_S
        self._uncounted(super().dial, lane)

    def now(self) -> float:
        return super().now() + self._ahead_s()

    def after(self, delay_s: float, action: Callable[[], object]) -> None:
        super().after(delay_s + self._ahead_s() * (delay_s > 0), action)

    def offload(self, work: Callable[[], object], done: Callable[..., object]) -> None:
        super().offload(partial(self._uncounted, work), done)

    def datagrams(self, lanes: list[Lane], data: bytes) -> None:
        self._began_s -= DATAGRAM_S * len(lanes)
        self.network.at(self.network.now + self._ahead_s(), partial(super().datagrams, lanes, data))

    def call_pump(self, function: Callable[..., object], *arguments: object) -> object:
        """With the pump's clock as far ahead as this callback's."""
        now_s = self._state.now_s
        self._state.now_s += self._ahead_s()
        self._native.sim_enter(self.index)
        result = function(*arguments)
        self._state.now_s = now_s
        self._native.sim_enter(self.index)
        return result

    def _read(self, data: bytes, arrived_s: float) -> None:
        self._began_s -= DATAGRAM_S
        self.node.on_datagram(data, arrived_s)

    def _ahead_s(self) -> float:
        return self._factor * (self._clock() - self._began_s) if BusyHost.running is self else 0.0

    def _uncounted(self, action: Callable[..., object], *arguments: object) -> object:
        used_s = self._clock() - self._began_s
        result = action(*arguments)
        self._began_s = self._clock() - used_s
        return result

    def _run_next(self) -> None:
        while self._waiting and self.network.now >= self._free_s:
            self._native.sim_enter(self.index)
            BusyHost.running, self._began_s = self, self._clock()
            try:
                self._waiting[0]()
            finally:
                BusyHost.running = None
            took_s = self._clock() - self._began_s
            self._waiting.popleft()
            self.busy_s, self.longest_s = self.busy_s + took_s, max(self.longest_s, took_s)
            self._free_s = self.network.now + self._factor * took_s
            self._native.sim_serve(self.index, False)
        if self._waiting:
            self.network.at(self._free_s, self._run_next)


def on_this_thread(action: Callable[[], object]) -> Callable[[], object]:
    """What an agent leaves to asyncio, such as its dialer's work, is its own to pay for."""
    return partial(BusyHost.running.run, action) if BusyHost.running else action


@contextmanager
def timed_pumps(network: Network) -> Iterator[None]:
    def call(function: Callable[..., object], *arguments: object) -> object:
        host = BusyHost.running
        return host.call_pump(function, *arguments) if host else function(*arguments)

    with ExitStack() as stack:
        for name in TIMED_CALLS:
            timed = partial(call, getattr(network.native, name))
            stack.enter_context(patch.object(network.native, name, timed))
        yield
