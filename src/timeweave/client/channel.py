"""One generation of a group, as one process sees it: its open calls, and how each one ends.

A thread of its own reads the agent, so calls progress while the caller computes, and Ctrl-C can
never lose a message. A call ends in one of three ways:

- its last step committed: success;
- its last step is held, and the agent did not rule out a commit: OutcomeUnknown;
- otherwise: CollectiveError, with the output poisoned.

A client that gives up hangs up first and reads what is left afterwards. An agent tells nobody of
a result before it has sent Held, so a step that is not held by then can never commit.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from timeweave.agent import ipc
from timeweave.client.agent_socket import SILENCE_S, AgentSocket
from timeweave.client.arguments import dtype_name, overlap, poison
from timeweave.client.memory import Pool, take_back
from timeweave.client.operations import Operation
from timeweave.client.pending import Pending, Receipt
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.remote.rendezvous import Progress

ABORT_ANSWER_S = 0.2
IDLE_POOL_S = 30
SIGN_DELAY_S = 0.3
MAX_OPEN_CALLS = 64  # a further one waits, which bounds the scratch memory and the agent's queue


@dataclass(slots=True)
class OpenCall:
    operation: Operation
    pending: Pending
    first_step: int
    not_before_s: float
    sent: int = 0
    held: list[ipc.Held] = field(default_factory=list)

    @property
    def last_step(self) -> int:
        return self.first_step + len(self.operation.steps) - 1

    def receipt(self) -> Receipt:
        versions = tuple(held.version for held in self.held)
        return Receipt(versions, any(held.fallback for held in self.held), self.last_step)


class Channel:
    def __init__(
        self,
        agent: AgentSocket,
        attach: ipc.Attach,
        who: str,
        rank_bytes_per_s: float,
        sign_of_life: Callable[[tuple[str, ...]], bool],
    ) -> None:
        """After a failure, `sign_of_life` is called for as long as it returns True."""
        self.pool = Pool()
        self.failure: str | None = None
        self.unreachable: tuple[str, ...] = ()
        self.unknown: list[OpenCall] = []  # those that raised OutcomeUnknown
        self.failed_calls = 0  # including those
        self._agent = agent
        self._who = who
        self._rank_bytes_per_s = rank_bytes_per_s
        self._sign_of_life = sign_of_life
        self._committed = self._held = self._numbered = attach.membership.committed_step
        self._certain = False
        self._open: deque[OpenCall] = deque()
        self._unsent: deque[OpenCall] = deque()
        self._link_free_s = 0.0
        self._own_reason: str | None = None  # why this process is breaking the group
        self._hung_up = False
        self._lock = threading.RLock()  # guards the queues, and sending
        self._hurry = threading.Event()
        self._ended = threading.Event()
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._run, name="timeweave", daemon=True)
        with contextlib.suppress(OSError):  # the thread finds out what happened
            agent.send(attach)
        self._thread.start()

    @property
    def progress(self) -> Progress:
        return Progress(self._committed, self._held, self._certain)

    @property
    def busy(self) -> bool:
        return bool(self._open)

    def check(self) -> None:
        if reason := self.failure or self._own_reason:
            raise CollectiveError(f"{reason} (the group is broken until reform())")
        if not self._thread.is_alive():
            raise CollectiveError("a group cannot be used in a process forked from its own")

    def wait_for_buffers(self, outs: list, datas: list) -> None:
        """Let open calls end if they write what a new call uses, or read what it writes."""
        calls = self._open.copy()
        for call in calls:
            earlier = call.operation
            if overlap(earlier.outs, outs + datas) or overlap(earlier.datas, outs):
                call.pending.join()
        if len(calls) >= MAX_OPEN_CALLS and threading.current_thread() is not self._thread:
            calls[-MAX_OPEN_CALLS].pending.join()

    def submit(self, operation: Operation) -> Pending:
        pending = Pending(self.abort, self._thread)
        with self._lock:
            self.check()
            if self._rank_bytes_per_s:
                moved = sum(max(len(r.array) for r in s.data + s.out) for s in operation.steps)
                start_s = max(self._link_free_s, time.monotonic())
                self._link_free_s = start_s + moved / self._rank_bytes_per_s
            call = OpenCall(operation, pending, self._numbered + 1, self._link_free_s)
            self._numbered = call.last_step
            self._open.append(call)
            self._unsent.append(call)
            self._send_ready_steps()
        if operation.own_blocks:
            operation.own_blocks.start()
        return pending

    def abort(self, what_it_did: str) -> None:
        """Break the group. Returns once every open call has ended, even if the agent is frozen."""
        reason = f"{self._who} {what_it_did}"
        if self.failure is None and self._own_reason is None:
            self._own_reason = reason
            self._agent.offer(ipc.Abort(f"it {what_it_did}"[:4000]))  # the agent names the rank
        self._hurry.set()
        if threading.current_thread() is self._thread or not self._ended.wait(ABORT_ANSWER_S):
            self._hang_up(reason)
        self._wait_for_end()

    def close(self) -> None:
        """Let open calls end, then leave. Steps that have committed stand."""
        for call in self._open.copy() if self._thread.is_alive() else ():
            call.pending.join()
        self._closed.set()
        self._hang_up(f"{self._who} left the group")
        self._wait_for_end()
        if self._ended.is_set():
            self._agent.close()

    def _wait_for_end(self) -> None:
        if self._thread.is_alive() and threading.current_thread() is not self._thread:
            self._ended.wait()

    def _hang_up(self, reason: str) -> None:
        self._own_reason = self._own_reason or reason
        self._hung_up = True
        self._agent.hang_up()

    def _send_ready_steps(self) -> None:
        agent = self._agent
        try:
            while self._unsent and (call := self._unsent[0]).sent == len(call.held):
                operation = call.operation
                step = operation.steps[call.sent]
                buffers = [
                    ipc.Buffers(agent.span(data), agent.span(out), None, step.skips_own_blocks)
                    for data, out in zip(step.data, step.out, strict=True)
                ]
                for each, counts in zip(buffers, step.counts or (), strict=False):
                    each.counts = agent.span(counts)
                number, dtype = call.first_step + call.sent, dtype_name(operation.dtype)
                call.sent += 1
                if call.sent == len(operation.steps):
                    self._unsent.popleft()
                agent.send(
                    ipc.Call(number, step.collective, dtype, step.op, buffers, operation.label)
                )
            agent.unshare_freed()
        except ConnectionError:
            pass  # the thread is about to read why
        except OSError as error:
            self._hang_up(f"the agent of host {agent.host} takes no more messages ({error})")

    def _run(self) -> None:
        verdict, agent_let_go = None, False
        try:
            verdict, agent_let_go = self._read_until_failed(), True
        except EOFError:
            # An agent that drops a client goes on with a held step until the root's verdict.
            agent_let_go = not self._hung_up and self._held <= self._committed
        except Exception as error:
            self._own_reason = f"{self._who} failed inside its client: {error!r}"
            self._agent.offer(ipc.Abort(self._own_reason[:4000]))
        self._agent.hang_up()
        self._read_last_commits()
        self._end(verdict, agent_let_go)
        if verdict is not None:  # else the agent is gone, and nobody should wait for this rank
            while not self._closed.wait(SIGN_DELAY_S) and self._sign_of_life(self.unreachable):
                pass

    def _read_last_commits(self) -> None:
        """The agent took this process for a witness of each commit that it sent, read or not."""
        with contextlib.suppress(Exception):  # its end, or an error that must not leave calls open
            while message := self._agent.receive(0):
                if isinstance(message, ipc.Decided | ipc.Committed):
                    self._committed = message.step

    def _read_until_failed(self) -> ipc.Failed:
        # Silence is counted in waits, so that time for which this process was paused is not.
        silent_s = idle_s = 0
        while True:
            was_open = bool(self._open)
            message = self._agent.receive(1.0)
            silent_s = silent_s + 1 if message is None and was_open else 0
            idle_s = idle_s + 1 if message is None else 0
            if isinstance(message, ipc.Held):
                self._on_held(message)
            elif isinstance(message, ipc.Decided):
                self._committed = message.step
            elif isinstance(message, ipc.Committed):
                self._on_committed(message.step)
            elif isinstance(message, ipc.Failed):
                return message
            elif silent_s >= SILENCE_S:
                self._hang_up(
                    f"the agent of host {self._agent.host} is frozen: {silent_s} s silent"
                )
            elif message is None and not self._open:
                if idle_s == IDLE_POOL_S:
                    self.pool.clear()
                with self._lock:
                    self._send_ready_steps()

    def _on_held(self, message: ipc.Held) -> None:
        """Do the local work now, while the hosts agree on the commit."""
        with self._lock:
            call = next(call for call in self._open if call.last_step >= message.step)
        operation = call.operation
        step = operation.steps[message.step - call.first_step]
        for region in step.out:
            region.catch_up()
        if step.then:
            step.then()
        if message.step == call.last_step and not operation.overwrites_input:
            operation.deliver()
        with self._lock:
            call.held.append(message)
            self._held = message.step
            self._send_ready_steps()

    def _on_committed(self, step: int) -> None:
        self._committed = step
        while self._open and (call := self._open[0]).last_step <= step:
            if call.operation.overwrites_input:
                call.operation.deliver()
            if (early_s := call.not_before_s - time.monotonic()) > 0:
                self._hurry.wait(early_s)
            self.pool.give_back(call.operation.scratch)
            with self._lock:
                self._open.popleft()
            call.pending.finish(call.receipt())

    def _end(self, verdict: ipc.Failed | None, agent_let_go: bool) -> None:
        reason = verdict.reason if verdict else f"the agent of host {self._agent.host} died"
        with self._lock:
            self.failure = reason = self._own_reason or reason
            calls = list(self._open)
            self._open.clear()
            self._unsent.clear()
        self.pool.clear()
        if verdict is not None:
            self._certain, self.unreachable = verdict.certain, verdict.unreachable
        self.failed_calls += len(calls)
        if not self._certain:
            self.unknown = [call for call in calls if call.last_step <= self._held]
        try:
            if not agent_let_go:  # it may wake and go on using them
                take_back(region for call in calls for region in call.operation.lent)
            for call in calls[len(self.unknown) :]:
                if call.operation.own_blocks:
                    call.operation.own_blocks.cancel()
                poison(call.operation.outs, call.operation.datas)
        finally:
            unsettled = f"{reason}; the result is here, and reform() will say whether it counts"
            for index, call in enumerate(calls):
                unknown = index < len(self.unknown)
                call.pending.finish(
                    OutcomeUnknown(unsettled) if unknown else CollectiveError(reason)
                )
            self._ended.set()
