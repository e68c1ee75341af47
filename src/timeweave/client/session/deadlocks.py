"""Fails a blocking call for which the ranks wait in a ring, which the controllers find.

A process is *stuck* if it has long waited for a collective or a message, and nothing else in it
could make a call: no other thread, callback or signal's handler. It then tells the controllers how
far it has got in each of its groups. A message's route is a group like any other, and so is each of
PyTorch's process groups.
"""

from __future__ import annotations

import _thread
import contextlib
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from signal import getsignal, valid_signals
from typing import Protocol, cast

from msgspec.structs import replace

from timeweave.client.buffers.hazards import Hazards
from timeweave.client.session.joining import Seat
from timeweave.client.session.pending import Notifier, Pending
from timeweave.client.subgroups.offspring import Child, key_of
from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import STUCK_EVERY_S, Stuck, family_of, launch_name

STUCK_S = 10.0
ANY_STEP = 1 << 60
# To spare the controllers, a larger group's members are not listed, and tell only if they have
# other groups too.
MOST_MEMBERS = 256
AGAIN_S = STUCK_EVERY_S + 1.5  # a process tells only at a beat
# These modules' threads make no call.
HARMLESS = "multiprocessing.queues", "tqdm.", "torch.utils.data."
OWN, BACKEND = "timeweave.", "timeweave.client.torch."  # the second's threads start queued calls
SETTLING = "timeweave.client.torch.ordering.work"  # this module's callbacks only end their own call
# Nor do these modules' handlers of signals. Those of asyncio need its loop, and so a thread.
HARMLESS_HANDLERS = "_signal", "asyncio.", "torch.utils.data."


class Waiter(Child, Protocol):
    """What this module needs of a channel."""

    hazards: Hazards

    @property
    def seat(self) -> Seat: ...
    def abort(self, what_it_did: str, *, cause: Cause | None) -> None: ...


class _Messages(Protocol):
    @property
    def may_call(self) -> bool: ...


# Once PyTorch's backend is in use, this is `client.torch.ordering.idle_threads.idle_threads`.
backends_idle_threads: Callable[[Waiter], set[int | None] | None] | None = None


def module_of(thread: threading.Thread) -> str:
    return str(getattr(getattr(thread, "_target", None) or thread, "__module__", ""))


def _come_from(functions: Iterable[object], modules: tuple[str, ...]) -> bool:
    names = (str(getattr(getattr(it, "func", it), "__module__", "")) for it in functions)
    return all(name.startswith(modules) for name in names)


def has_handler() -> bool:
    """Whether a signal may yet run the program's own code."""
    return not _come_from(filter(callable, map(getsignal, valid_signals())), HARMLESS_HANDLERS)


def has_callback(call: Notifier) -> bool:
    """Whether the end of that call will run code that could make another."""
    return not _come_from(call.callbacks.copy(), (SETTLING,))


class Waits:
    """One launch's, in one process."""

    def __init__(self) -> None:
        self._channels = weakref.WeakValueDictionary[int, Waiter]()
        self.pairs = weakref.WeakValueDictionary[int, _Messages]()
        self.latest: tuple[weakref.ref[Pending], int, float] | None = None  # thread, and start
        self._due_s = 0.0
        self._told: Stuck | None = None

    def add(self, channel: Waiter) -> None:
        self._channels[_key(channel)] = channel

    def look(self, channel: Waiter) -> None:
        """Now and then, while that has a call open. It does not block."""
        if (wait := self.latest) and (pending := wait[0]()) and pending.is_of(channel):
            self.tell(channel, pending, *wait[1:])

    def tell(self, channel: Waiter, pending: Notifier, thread: int, since_s: float) -> None:
        """If it is time to. That thread is blocked behind the channel's first open call."""
        now_s, step = time.monotonic(), channel.ledger.committed + 1
        if now_s < max(since_s + STUCK_S, self._due_s) or channel.all_have_called:
            return
        self._due_s = now_s + STUCK_EVERY_S
        if any(pairs.may_call for each in self.pairs.valuerefs() if (pairs := each())):
            return
        if channel.hazards.running_callbacks or has_handler():
            return
        channels = (it for each in self._channels.valuerefs() if (it := each()) and not it.failure)
        called = {_key(each): _last_called(each) for each in channels}
        is_small = len(channel.seat.members) <= MOST_MEMBERS
        members = channel.seat.members if is_small and step == 0 else ()
        is_open = channel.ledger.open and pending.outcome is None
        if (is_small or len(called) > 1) and is_open and _is_alone(thread, channel):
            self._told = stuck = Stuck(_key(channel), step, now_s - since_s, called, members)
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(_ask, (channel, stuck))

    def withdraw(self, channel: Waiter) -> None:
        """That has failed, so its wait is over. The rest of a ring that ended it must fail too."""
        told = self._told
        if told and told.group == _key(channel) and channel.ledger.cause.kind != "mismatch":
            self._told, free = None, replace(told, step=-1)  # for which it needs nobody
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(_tell, (channel, free))


def _find_ring(channel: Waiter, stuck: Stuck) -> tuple[int, ...]:
    has_ended = channel.failure or channel.ledger.committed >= stuck.step
    return () if has_ended else _tell(channel, stuck)


def _tell(channel: Waiter, stuck: Stuck) -> tuple[int, ...]:
    seat = channel.seat
    request = replace(seat.request(seeks_ring=True, stuck=stuck), first_members=(), first_hosts=())
    request = replace(request, group=launch_name(request.group))
    return seat.new_joiner().ask_once(request, STUCK_EVERY_S).ring


def _ask(channel: Waiter, stuck: Stuck) -> None:
    """A wait may have ended since it was told of, so all of a ring's must be told of again."""
    if not _find_ring(channel, stuck):
        return
    time.sleep(AGAIN_S)
    ring = _find_ring(channel, replace(stuck, waited_s=AGAIN_S))
    if ring and channel.ledger.committed < stuck.step:
        subject = "aborted: it " if _is_route(channel) else ""
        channel.abort(
            f"{subject}found that the rank ids {list(ring)} wait for each other: their blocking "
            "calls are in opposite orders",
            cause=Cause("mismatch", ring),
        )


def _key(channel: Waiter) -> int:
    first = channel.seat.first
    return key_of(f"{first.group} {first.launch} {first.generation}")


def _is_route(channel: Waiter) -> bool:
    return bool(family_of(channel.seat.first.group))


def _last_called(channel: Waiter) -> int:
    """A busy route goes on to further steps by itself."""
    if not (calls := channel.ledger.open.copy()):
        return channel.ledger.committed
    return ANY_STEP if _is_route(channel) else calls[-1].last_step


def _is_alone(thread: int, channel: Waiter) -> bool:
    idle = backends_idle_threads(channel) if backends_idle_threads else set()
    if idle is None:
        return False
    others = (module_of(it) for it in threading.enumerate() if it.ident not in {thread, *idle})
    if any(it.startswith(BACKEND) or not it.startswith((OWN, *HARMLESS)) for it in others):
        return False
    calls = (each.pending for each in channel.hazards.calls.copy())
    return not any(has_callback(it) for it in calls if not _is_route(cast(Waiter, it._channel)))
