"""Fails a blocking call for which the ranks wait in a ring, which the controllers find.

A process is *stuck* if it has long waited for a collective or a message, and nothing else in it
could make a call: no other thread, callback or signal's handler. It then tells the controllers how
far it has got in each of its groups. A message's route is a group like any other, and so is each of
PyTorch's process groups. A receive from any rank waits in several routes, of which any one will do.
"""

from __future__ import annotations

import _thread
import contextlib
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Protocol, cast

from msgspec.structs import replace

from timeweave.client.buffers.hazards import Hazards
from timeweave.client.session.handlers import come_from, has_handler
from timeweave.client.session.joining import Seat
from timeweave.client.session.pending import Notifier, Pending
from timeweave.client.subgroups.offspring import Child, key_of
from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import STUCK_EVERY_S, Stuck, Wait, family_of, launch_name

STUCK_S = 10.0
ANY_STEP = 1 << 60
# To spare the controllers, a larger group's members are not listed, and tell only if they have
# other groups too.
MOST_MEMBERS = 256
MOST_ROUTES = 32  # of a receive from any rank, since the search grows with their square
AGAIN_S = STUCK_EVERY_S + 1.5  # a process tells only at a beat
# These modules' threads make no call.
HARMLESS = "multiprocessing.queues", "tqdm.", "torch.utils.data."
OWN, BACKEND = "timeweave.", "timeweave.client.torch."  # the second's threads start queued calls
SETTLING = "timeweave.client.torch.ordering.work"  # this module's callbacks only end their own call


class Waiter(Child, Protocol):
    """What this module needs of a channel."""

    hazards: Hazards

    @property
    def seat(self) -> Seat: ...


class _Messages(Protocol):
    @property
    def may_call(self) -> bool: ...


# Once PyTorch's backend is in use, this is `client.torch.ordering.idle_threads.idle_threads`.
backends_idle_threads: Callable[[Waiter], set[int | None] | None] | None = None


def module_of(thread: threading.Thread) -> str:
    return str(getattr(getattr(thread, "_target", None) or thread, "__module__", ""))


def has_callback(call: Notifier) -> bool:
    """Whether the end of that call will run code that could make another."""
    return not come_from(call.callbacks.copy(), (SETTLING,))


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
            self.tell([channel], pending, *wait[1:])

    def tell(
        self, any_of: Sequence[Waiter], pending: Notifier, thread: int, since_s: float
    ) -> None:
        """If it is time to. That thread is blocked until one of their first open calls ends."""
        now_s, channel = time.monotonic(), any_of[0]
        if now_s < max(since_s + STUCK_S, self._due_s) or len(any_of) > MOST_ROUTES:
            return
        waits = [_wait_in(each) for each in any_of]  # first, or a step might end unnoticed
        if any(each.all_have_called for each in any_of):
            return
        self._due_s = now_s + STUCK_EVERY_S
        if any(pairs.may_call for each in self.pairs.valuerefs() if (pairs := each())):
            return
        if channel.hazards.running_callbacks or has_handler():
            return
        channels = (it for each in self._channels.valuerefs() if (it := each()) and not it.failure)
        called = {_key(each): _last_called(each) for each in channels}
        is_small = len(channel.seat.members) <= MOST_MEMBERS
        is_open = all(each.ledger.open for each in any_of) and pending.outcome is None
        if (is_small or len(called) > 1) and is_open and _is_alone(thread, channel):
            (group, step, members), *others = waits
            stuck = Stuck(group, step, now_s - since_s, called, members, tuple(others))
            self._told = stuck
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(_ask, (any_of, stuck))

    def withdraw(self, channel: Waiter) -> None:
        """That has failed, so its wait is over. The rest of a ring that ended it must fail too."""
        told = self._told
        is_over = told and any(each.group == _key(channel) for each in told.waits)
        if told and is_over and channel.ledger.cause.kind != "mismatch":
            self._told, free = None, replace(told, step=-1)  # for which it needs nobody
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(_tell, (channel, free))


def _wait_in(channel: Waiter) -> Wait:
    step, members = channel.ledger.committed + 1, channel.seat.members
    return Wait(_key(channel), step, members if len(members) <= MOST_MEMBERS and not step else ())


def _has_moved(any_of: Sequence[Waiter], stuck: Stuck) -> bool:
    return any(it.ledger.committed >= at.step for it, at in zip(any_of, stuck.waits, strict=True))


def _find_ring(any_of: Sequence[Waiter], stuck: Stuck) -> tuple[int, ...]:
    has_ended = any(each.failure for each in any_of) or _has_moved(any_of, stuck)
    return () if has_ended else _tell(any_of[0], stuck)


def _tell(channel: Waiter, stuck: Stuck) -> tuple[int, ...]:
    seat = channel.seat
    request = replace(seat.request(seeks_ring=True, stuck=stuck), first_members=(), first_hosts=())
    request = replace(request, group=launch_name(request.group))
    return seat.new_joiner().ask_once(request, STUCK_EVERY_S).ring


def _ask(any_of: Sequence[Waiter], stuck: Stuck) -> None:
    """A wait may have ended since it was told of, so all of a ring's must be told of again."""
    if not _find_ring(any_of, stuck):
        return
    time.sleep(AGAIN_S)
    ring = _find_ring(any_of, replace(stuck, waited_s=AGAIN_S))
    if ring and not _has_moved(any_of, stuck):
        channel = any_of[0]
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
