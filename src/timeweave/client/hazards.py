"""Keeps calls that share memory in order, in all of a process's groups.

Two rules make any chain of calls safe to repeat from the first that failed. A call that shares
written bytes with an earlier one starts only once that has succeeded. And the marking of a failed
call's output spares every byte that a call which has yet to succeed would read.
"""

from __future__ import annotations

import os
from functools import cache
from weakref import WeakSet

import numpy as np

from timeweave.client.arguments import overlap, poison
from timeweave.client.ledger import OpenCall
from timeweave.client.operations import Operation
from timeweave.client.programs import Arguments, Program
from timeweave.errors import CollectiveError

MAX_SPARED = 1024  # past this, a program that calls on and on gets its outputs back unmarked
MAX_CLOSED = 1024  # failed calls of closed groups, each of which keeps its buffers
CLOSED = object()  # in place of such a call's group


class Uses(dict[OpenCall, object]):
    """A process's calls, open or failed, each with its group."""


class Hazards:
    """One connection's view, which its subgroups share."""

    def __init__(self, calls: dict[OpenCall, object]) -> None:
        self.calls = calls  # all of the process's, open or failed, each with its group
        # A program that connects again after a failure repeats what failed, as after a reform.
        self._bygone = WeakSet(call for call in calls.copy() if call.pending.outcome)
        self._spared: dict[object, list[np.ndarray]] = {}  # the inputs of calls that never started

    def wait(self, outs: list[np.ndarray], datas: list[np.ndarray]) -> None:
        """Let calls end if they write what a new one uses, or read what it writes.

        Raises CollectiveError if one fails, unless the thread that started it has caught that.
        """
        used = outs + datas
        for call, owner in self.calls.copy().items():
            earlier, pending = call.operation, call.pending
            if not (pending.has_raised or call in self._bygone) and (
                overlap(earlier.outs, used) or overlap(earlier.datas, outs)
            ):
                pending.let_end()
                if isinstance(pending.outcome, CollectiveError):
                    if owner is CLOSED:
                        self.calls.pop(call, None)
                    raise CollectiveError(
                        f"an earlier call on the same buffer failed: {pending.outcome}"
                    )

    def mark_refused(self, group: object, outs: list[np.ndarray], datas: list[np.ndarray]) -> None:
        """Poison the outputs of a call that did not start."""
        if sum(map(len, self._spared.values())) >= MAX_SPARED:
            return
        self._spared.setdefault(group, []).extend(datas)
        kept = [array for arrays in self._spared.copy().values() for array in arrays]
        for call in self.calls.copy():
            earlier = call.operation
            if call.pending.outcome is None:
                outs = [out for out in outs if not overlap([out], earlier.outs + earlier.datas)]
            kept += earlier.datas + (earlier.outs if call.delivered else [])
        poison(outs, kept)

    def forget(self, group: object) -> None:
        """The program repeats what has failed in it, or in all that are CLOSED."""
        self._spared.pop(group, None)
        for call, owner in self.calls.copy().items():
            if owner is group:
                self.calls.pop(call, None)

    def close(self, group: object) -> None:
        """Closing raises nothing, so a failure that has not raised is kept until it has once."""
        self._spared.pop(group, None)
        for call, owner in self.calls.copy().items():
            if owner is group:
                self.calls.pop(call, None)
                if not call.pending.has_raised:
                    self.calls[call] = CLOSED
                    _keep_only_buffers(call)
        closed = [call for call, owner in self.calls.copy().items() if owner is CLOSED]
        for call in closed[:-MAX_CLOSED]:
            self.calls.pop(call, None)


def _keep_only_buffers(call: OpenCall) -> None:
    """Unless a parent's reform may yet deliver its result, from its scratch memory."""
    if type(call.pending.outcome) is CollectiveError:
        buffers = Arguments(call.operation.outs, call.operation.datas, [], [], False)
        call.operation = Operation(Program(), None, buffers)


@cache
def own_calls() -> Uses:
    return Uses()


os.register_at_fork(after_in_child=own_calls.cache_clear)
