"""Counts the processor time of each agent's Python, and lets that time pass in the simulation.

An agent has one Python thread, so a callback waits for those before it. What a callback does takes
effect as late as the time that it had used by then. The pump has threads of its own, and is free.
Steps that repeat run in the C of `protocol.short`, as in a real agent, and that is counted too.
"""

from __future__ import annotations

import ctypes
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from ctypes import CFUNCTYPE, c_double, c_int, c_int64, c_uint32, c_void_p
from functools import partial
from typing import TYPE_CHECKING, ClassVar
from unittest.mock import patch

from benchmarks.simulated.host import Host
from benchmarks.simulated.network import Network
from benchmarks.simulated.scene import Scene
from timeweave.agent.leased import LINGER_S
from timeweave.protocol.short.host import Outside
from timeweave.protocol.short.library import address_of_function
from timeweave.pump.pump import Begun, Lane
from timeweave.pump.tables import LANE_BYTES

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
        self._began_s = self._free_s = self._paid_s = 0.0
        self._turn_s = 0.0  # when the C's present turn began: our own clock would cost it too much
        self._waiting: deque[Callable[[], object]] = deque()
        super().__init__(network, controller, index, scene.silent_switches)
        self.listeners: list[tuple[int, Callable[[bytes], None]]] = []  # with ranks, by descriptor
        self.leased_steps = 0
        tell = CFUNCTYPE(c_int, c_int, c_void_p, c_int)(self._tell)
        post = CFUNCTYPE(None, c_void_p, c_int, c_void_p, c_int)(self._post)
        now = CFUNCTYPE(c_double)(lambda: self._turn_s or self.now())
        short, native = self.node.site.short, self._native
        short.connect(Outside(now, tell, post, b"".join, lambda: None))
        self._timed = {  # as Python's calls are
            "start": CFUNCTYPE(c_void_p, *[c_void_p] * 4, c_uint32, c_void_p)(self._start),
            "pace": CFUNCTYPE(None, c_void_p, c_void_p, *[c_double] * 3)(native.pump_pace),
            "stop": CFUNCTYPE(c_int64, *[c_void_p] * 3, c_int)(lambda *it: native.pump_stop(*it)),
        }
        for name, function in self._timed.items():
            setattr(short.c, name, address_of_function(function))

    def close(self) -> None:
        for lease, *_ in self.node.site.short.leases.values():
            Begun(lease.run, 0, 0, False, False, None).stop(self.pump)
        super().close()

    @property
    def true_s(self) -> float:
        return self.network.now + self._ahead_s()

    def pay_for(self, messages: int) -> None:
        self._began_s -= DATAGRAM_S * messages
        self._paid_s += DATAGRAM_S * messages

    def _start(self, pump: int, program: int, net: int, start: int, *rest: int) -> int:
        given = ctypes.cast(start, ctypes.c_char_p)
        return self._native.pump_start(pump, program, net, given, *rest)

    def _tell(self, descriptor: int, address: int, length: int) -> bool:
        ranks, hear = self.listeners[descriptor]
        self.pay_for(ranks)
        self._uncounted(lambda: hear(ctypes.string_at(address, length)))
        return True

    def _post(self, targets: int, count: int, address: int, length: int) -> None:
        def post() -> None:
            packed = ctypes.string_at(targets, count * LANE_BYTES)
            lanes = [packed[at : at + LANE_BYTES] for at in range(0, len(packed), LANE_BYTES)]
            self._send(lanes, ctypes.string_at(address, length))

        self.pay_for(count)
        self._uncounted(post)

    def offer(self, name: str, *arguments: object) -> int | None:
        """Calls the C as `agent.leased` does while steps keep coming; else returns None."""
        short = self.node.site.short
        if not short.leases or self.pump.runs or Host.now(self) > short.c.active_s + LINGER_S:
            return None
        self._turn_s, function = Host.now(self), getattr(short.native, name)
        self._began_s = self._clock() - self._paid_s  # a real agent has run no Python to get here
        result = function(short.address, *arguments)
        self._turn_s, used_s = 0.0, self._clock() - self._began_s
        if short.c.is_wanted:
            short.review()
        else:
            short.watch()
            self._began_s = self._clock() - used_s
        return result

    def run(self, action: Callable[..., object], *arguments: object) -> None:
        self._waiting.append(partial(action, *arguments))
        if len(self._waiting) == 1:
            self._run_next()

    def receive(self, data: bytes) -> None:
        self.run(self._read, data, super().now())

    def answer_bell(self) -> None:
        def answer() -> None:
            self._uncounted(self._native.sim_serve, self.index, False)
            if self.offer("short_collect") != 0:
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
        self.pay_for(len(lanes))
        self._send(lanes, data)

    def _send(self, lanes: list[Lane], data: bytes) -> None:
        self.network.at(self.true_s, partial(super().datagrams, lanes, data))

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
        self.pay_for(1)
        if not self.offer("short_hear", data, len(data), arrived_s):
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
            BusyHost.running, self._paid_s, self._began_s = self, 0.0, self._clock()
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
            timed = partial(call, function := getattr(network.native, name))
            vars(timed)["_as_parameter_"] = function  # for those who take its address
            stack.enter_context(patch.object(network.native, name, timed))
        yield
