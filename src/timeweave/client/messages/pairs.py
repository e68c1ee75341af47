"""Messages from one rank to another, with tags.

Each direction between two ranks is a route, opened on first use. The receiver takes a route's next
message whenever it has a receive that the sender could answer. If the tag is another, it sets the
message aside and takes the next. Routes share nothing, so no order of calls can block them.

1. A message ends as its route's last step does, whatever else fails meanwhile. So if one end
   returns, the other has the bytes and has seen the commit.
2. An end that has the bytes but no verdict raises OutcomeUnknown. The first reform that either end
   comes to settles the message by its number, for both. One that counts and that no receive has
   taken goes to the program with the reform's outcome.
3. A rank's exit ends the group's collectives, but only the messages that need that rank, until the
   program meets the error of one. Any other failure ends them all.
4. A process whose messages have ended says why on its routes, and tells its agent, which answers
   for the routes that it has not made.
5. A route that one end has made cannot outlast an agent's restart without the other, which may
   never use it. So once the group has resumed, that end makes it too.
6. A receive whose array is in use takes its message all the same, or two ranks that each send and
   then receive in place would wait for each other. It writes once the earlier calls have succeeded.

No signal's handler may interrupt the bookkeeping, so a caller leaves it to a thread of the group.
"""

from __future__ import annotations

import _thread
import contextlib
import itertools
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, NamedTuple

import numpy as np

from timeweave.agent import ipc
from timeweave.client.buffers.arguments import RefusedCall, check_buffers, per_rank, read_rank
from timeweave.client.buffers.copying import copy
from timeweave.client.buffers.hazards import cause_of
from timeweave.client.messages.route import ABORTED, Ranks, Route, like
from timeweave.client.messages.transfer import CHECK_S, Arrival, Failure, Transfer, Unreceived, Use
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.bell import Bell
from timeweave.client.session.channel import FORKED, Channel
from timeweave.client.session.deadlocks import has_callback
from timeweave.client.session.doubt import Doubt
from timeweave.client.session.errors_met import Way
from timeweave.client.session.joining import GREETING_S
from timeweave.client.session.pending import Notifier, Receipt
from timeweave.client.subgroups.descendants import Descendant
from timeweave.errors import CollectiveError, InputError, UnwrittenResult
from timeweave.model.cause import Cause, Kind
from timeweave.model.membership import Departure
from timeweave.remote.rendezvous import Message, Question, launch_name, route_family, shorten

DEPARTURE_GRACE_S = 25.0  # for a receive from any rank, once one of them has exited
LEAST_TIMEOUT_S = 2 * CHECK_S  # an agent says no sooner that the other end has called
SWEEP_S = 5.0  # between looks for memory that the routes no longer need
ENDING_S = 5.0  # for failed transfers to end, which a callback that blocks could put off for ever
MAX_UNSEEN = 4096  # transfers that are remembered until the program sees their ends
FAREWELL = "it has no more messages"


class _Exit(NamedTuple):
    heard_s: float
    fault_s: float  # earlier, if the rank had fallen silent first
    failure: Failure


class Pairs:
    """One process's messages in one generation of a group."""

    def __init__(self, group: Ranks, channel: Channel) -> None:
        self.group, self._channel, self.hazards = group, channel, channel.hazards
        self._lock = threading.Lock()
        self._later: list[Callable[[], object]] = []
        self._routes: dict[tuple[int, bool], Route] = {}  # by peer, and whether it is incoming
        self._receives: list[Transfer] = []  # in the order of their calls
        self._set_aside: list[Arrival] = []  # in order of arrival
        self._exits: list[_Exit] = []  # that a receive from any rank has met
        self.failure: str | None = None
        self._met_failure = ""  # which is about to be that
        self._own_cause: Cause | None = None  # of that, unless this process has aborted
        self.unreachable: tuple[str, ...] = ()  # the hosts that it is blamed on
        self.numbered = self._posted = 0  # of the transfers
        self.numbers = itertools.count(1)
        self.met = channel.ledger.met
        self._settled = self._was_ended = False
        self._lost: set[int] = set()  # those that failed and do not count
        self._unfinished: set[int] = set()
        self._unseen: set[int] = set()  # those whose ends the program has not looked at
        self._was_cancelled = False  # by `close` or by all other ranks', with nothing wrong
        self._doubts: dict[Message, Doubt] = {}
        self._untaken: dict[Message, Unreceived] = {}  # in doubt too, but with no receive
        self._family = route_family(channel.seat.first, group.generation)
        self._has_parent = launch_name(channel.seat.first.group) != channel.seat.first.group
        self._members, self._generation = group.members, group.generation
        self._rank, self._hosts = group.rank, group.hosts
        self._errands: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self._working = threading.Lock()  # held for good by the thread that runs them
        self._pid, self._closed, self._bell = os.getpid(), False, Bell()
        self._has_company = False  # by rule 5, though it may have no transfer
        channel.on_failure, channel.on_resumed = self._follow_group, self._follow_resumption
        channel._family.waits.pairs[id(self)] = self

    def name(self, rank: int) -> str:
        return f"rank {rank} on host {self.group.hosts[rank]}"

    def route_name(self, peer: int, incoming: bool) -> str:
        source, target = (peer, self._rank) if incoming else (self._rank, peer)
        return f"{self._family}.{source}-{target}"

    def start(self, array: Any, peer: Any, tag: Any, incoming: bool) -> Transfer:
        group = self.group
        try:
            group._family.check_call()
            if len(group.ranks) > 1:
                raise InputError("a process that holds several ranks cannot send or receive")
            arrays = per_rank("out" if incoming else "data", array, 1)
            check_buffers(arrays if incoming else [], arrays)
            if peer is not None or not incoming:
                peer = read_rank("source" if incoming else "destination", peer, group.size)
            if not isinstance(tag, int | np.integer) or not -(2**63) <= tag < 2**63:
                raise InputError(f"tag is {tag!r}, not an integer of 64 bits")
        except UnwrittenResult:
            raise
        except InputError as error:
            call = "recv" if incoming else "send"
            group.abort(f"could not call {call}: {error}")
            raise RefusedCall(f"{call} on rank {group.rank}: {error}") from None
        outs, datas = (arrays, []) if incoming else ([], arrays)
        rivals = self.hazards.rivals(outs, datas)
        try:
            self._check_open()
            earlier = self._follow_earlier(outs, datas, rivals)
            self._check_open()
        except CollectiveError:
            self.hazards.mark_refused(self._channel, outs, datas, rivals)
            raise
        transfer = Transfer(self, arrays[0], peer, int(tag), incoming)
        try:
            transfer.behind = dict.fromkeys(earlier)
            if outs and not earlier:
                transfer.replaced = self.hazards.copy_unseen(self._channel, outs)
            self.hazards.add(transfer, self._channel)
            if len(self._unseen) < MAX_UNSEEN:
                self._unseen.add(transfer.number)
            self.numbered = max(self.numbered, transfer.number)
            self._hand_over(lambda: self._post(transfer), even_if_failed=True)
        except BaseException:  # it may never be posted, and so never end
            self.hazards.remove(transfer)
            raise
        for each in earlier:
            each.pending.add_done_callback(partial(self._hear_of_earlier, transfer, each))
        group._family.has_aborted = False
        self.met.note_start()
        return transfer

    def _check_open(self) -> None:
        if reason := self.failure or self._group_failure or self._met_failure:
            self._follow_group()
            raise self.group._family.broken(reason)

    def _follow_earlier(
        self, outs: list[np.ndarray], datas: list[np.ndarray], rivals: list[Use]
    ) -> list[Use]:
        """A send waits here, as a collective does. Returns those that a receive is behind."""
        try:
            return self.hazards.enter(self._channel, outs, datas, rivals, waits=not outs)
        except CollectiveError as error:
            self._channel.failed_calls += 1
            reason = f"could not call {'recv' if outs else 'send'}: {error}"
            self.group._abort(reason, cause_of(error))
            raise

    def _hear_of_earlier(self, receive: Transfer, earlier: Use, ended: Notifier) -> None:
        if isinstance(ended.outcome, Receipt):
            self._hand_over(partial(self._release, receive, earlier))
        else:
            error = self.hazards.error_behind(earlier, self._channel)
            failure = Failure(str(error), cause=cause_of(error))
            self._hand_over(partial(self._fail_if_open, receive, failure))

    def _release(self, receive: Transfer, earlier: Use) -> None:
        """Rule 6."""
        receive.behind.pop(earlier, None)
        if receive.arrival and not receive.behind and receive in self._receives:
            self._give(receive, receive.arrival)

    def note_seen(self, number: int) -> None:
        self._unseen.discard(number)

    def unseen(self) -> list[float]:
        """The numbers of those that ended unseen, other than by a close while all was well."""
        ignored = self._lost if self._was_cancelled or not self.failure else ()
        return list(self._unseen.difference(self._unfinished, ignored))

    def forget_unseen(self) -> None:
        self._unseen.intersection_update(self._unfinished)

    def let_end(self) -> None:
        """Block until every transfer that has been started has ended, well or badly."""
        if self.numbered > self._posted or self._unfinished:
            found: list[list[Transfer]] = []

            def find() -> None:
                found.append(self._open())
                self._bell.ring()

            self._hand_over(find, even_if_failed=True)
            self._bell.until(lambda: found)
            for transfer in found[0]:
                transfer.join()

    @property
    def has_failed(self) -> bool:
        """Whether all transfers have failed, or are about to."""
        return bool(self._was_ended or self.failure or self._met_failure or self._group_failure)

    def let_failed_end(self) -> None:
        if self.has_failed:
            self._follow_group()
            self._drain(ENDING_S)

    @property
    def failure_of_a_transfer(self) -> str | None:
        return (self.failure or "a message has failed") if self._lost else None

    def abort(self, reason: str, cause: Cause | None = None) -> None:
        """Fail every transfer, here and at its other end."""
        told = Failure(reason, cause=cause)
        self._end_all(f"{self.name(self.group.rank)} {ABORTED}{reason}", told)

    def abort_for(self, interruption: BaseException) -> None:
        """The whole group, since that has cut short a wait for a transfer."""
        self.group.abort(f"interrupted by {type(interruption).__name__}")
        self.interrupt(interruption)

    def interrupt(self, error: BaseException) -> None:
        """Abort, and return once no transfer uses its array."""
        self.abort(f"interrupted by {type(error).__name__}")
        self._drain()

    def close(self) -> None:
        """Transfers that are still open fail, since nobody may ever answer them."""
        self._follow_group()
        self._was_cancelled |= not (self._was_ended or self.failure or self._met_failure)
        why, cause = self.met.why_leaving
        farewell = Failure(shorten(FAREWELL + why), (), Departure.FINISHED, cause)
        self._end_all("the group is closed", farewell)
        self._drain()
        if self._was_cancelled:  # as a receive that only listens is, whose array the next may use
            self.hazards.forget_transfers(self._channel)
        self._closed, self._channel.on_failure, self._channel.on_resumed = True, None, None
        self._errands.put(None)

    def disuse(self) -> None:
        """For a route's own group, whose end its agent need not remember."""
        self.failure = "a route has no messages of its own"

    def note_raised(self, numbered_before: int, is_start: bool) -> None:
        """A call has raised, which began when `numbered` was this."""
        number = self.numbered if self.numbered > numbered_before else math.inf
        self.met.note(Way.MESSAGE_RAISED, self, number, is_start and number == math.inf)

    def note_raised_at(self, number: float) -> None:
        self.met.note(Way.MESSAGE_RAISED, self, number)

    def meet(self, transfer: Transfer) -> None:
        """The program has seen that it failed, which it may have done alone until now."""
        if failure := transfer.unmet:
            self._hand_over(lambda: self._fail(failure))
            self._own_cause, self._met_failure = self._own_cause or failure.cause, failure.reason
            transfer.unmet = None

    def meet_exit(self) -> None:
        """Rule 3, for a layer above that has refused a call since the group is broken."""
        if self._channel.failure and not self.has_failed:
            self._channel.failed_calls += 1
            self._follow_group()

    def verdict(self, number: float) -> bool | None:
        """Whether the transfer with this number counts, or None while that is not known."""
        if number > self._posted:
            return None if number <= self.numbered and not self._closed else False
        if number in self._unfinished or (self.doubt_of(number) and not self._settled):
            return None
        return number not in self._lost

    def has_returned(self, number: float) -> bool:
        return bool(self.verdict(number)) and not self.doubt_of(number)

    def doubt_of(self, number: float) -> Message | None:
        return next(
            (key for key, each in self._doubts.copy().items() if each.number == number), None
        )

    def last_messages(self) -> tuple[Message, ...]:
        """The last that this end saw commit, on each route whose ends may see it differently."""
        doubted = {each.route for each in self.doubts()}
        seen = {route: self._message(route, route.committed) for route in self._routes.values()}
        return tuple(last for r, last in seen.items() if last.route in doubted or r.may_be_ahead)

    def doubts(self) -> tuple[Message, ...]:
        return *self._doubts, *self._untaken

    def questions(self) -> tuple[Question, ...]:
        """About the doubts that something besides this group's reform may settle.

        That is a resumption of their route, or the reform of a parent.
        """
        doubts = {each.route: each for each in self.doubts()}
        return tuple(
            Descendant(channel.seat.first, 1, channel.ledger).question(doubt)
            for route in self._routes.values()
            if (channel := route.group._channel).has_left_a_resumption or self._has_parent
            if (doubt := doubts.get(self._message(route, 0).route))
        )

    def settle_by(self, steps: Mapping[int, int]) -> tuple[Unreceived, ...]:
        """For a parent's reform, with its answers to the `questions`."""
        asked = [(each.message, steps.get(each.own.key)) for each in self.questions()]
        counted = [m for m, step in asked if m and step is not None and m.number <= step]
        if all(step is not None for _, step in asked):
            self.settle(counted)
        messages = tuple(Unreceived(*each) for each in self.unreceived(counted))
        for each in messages:
            each.subgroup = self.group
        return messages

    @property
    def has_unreceived(self) -> bool:
        return bool(self._set_aside or self._untaken)

    def settle(self, counted: Collection[Message]) -> None:
        for message, doubt in self._doubts.items():
            doubt.counts = bool(doubt.counts) or message in counted
            if doubt.counts:
                self._lost.discard(int(doubt.number))
        self._settled, self.unreachable = True, ()

    def unreceived(self, counted: Collection[Message]) -> tuple[Unreceived, ...]:
        """Each source's in the order of their sending."""
        sure = (
            Unreceived(self._members[each.source], each.tag, each.payload.tobytes())
            for each in self._set_aside
        )
        return *sure, *(each for key, each in self._untaken.items() if key in counted)

    def coming_failure(self) -> str | None:
        """For one that holds the lock, for which the news of a route's end is waiting."""
        faults = (each.fault for each in self._routes.values() if each.stepping)
        return self._group_failure or next(filter(None, faults), None)

    def _message(self, route: Route, number: int) -> Message:
        own, peer = self._channel.seat.identity.ranks[0], self._members[route.peer]
        return Message(self._generation, *((peer, own) if route.incoming else (own, peer)), number)

    def _follow_group(self) -> None:
        """Rule 3. Like `_end_all`, for any thread or signal's handler."""
        if reason := self._group_failure:
            channel = self._channel
            self._end_all(reason, Failure(reason, channel.unreachable, cause=channel.cause))

    def _follow_resumption(self) -> None:
        """Rule 5."""
        seat, hosts = self._channel.seat, self._hosts
        if self.failure or len(seat.ranks) > 1:
            return
        for key in itertools.product(range(len(hosts)), (False, True)):
            ends = hosts[self._rank], hosts[key[0]]
            if key not in self._routes and seat.offspring.is_stranded(self.route_name(*key), ends):
                self._has_company = True
                self._hand_over(partial(self._accompany, key))

    def _accompany(self, key: tuple[int, bool]) -> None:
        """Nothing needs it yet, so an error is left to the transfer that does."""
        if key not in self._routes and not self._was_ended:
            with contextlib.suppress(CollectiveError):
                self._routes[key] = Route(self, *key)

    def _end_all(self, reason: str, told: Failure) -> None:
        self._was_ended = True
        if self._has_work:
            self._hand_over(lambda: self._stop(reason, told))
        elif not self.failure and self._pid == os.getpid():
            self.failure = reason
            self._tell_agent(told)

    def _tell_agent(self, told: Failure) -> None:
        """Rule 4."""
        own = self._channel.seat.identity
        told = told._replace(cause=told.cause and told.cause.to_pass_on())
        ending = ipc.EndMessages(self._family, own.ranks, shorten(ABORTED + told.reason), *told[1:])

        def reconnect() -> None:
            with contextlib.suppress(CollectiveError):
                agent = AgentSocket(own.state, own.host, GREETING_S)
                agent.offer(ending)
                agent.close()

        # A group that an exit has ended tells the others nothing, and misses its agent's restart.
        if not self._channel.agent.offer(ending) and self._channel.departure:
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(reconnect, ())

    @property
    def _has_work(self) -> bool:
        return (
            (self.numbered > 0 or self._has_company)
            and not self._closed
            and self._pid == os.getpid()
        )

    def _hand_over(self, action: Callable[[], object], even_if_failed: bool = False) -> None:
        if self._has_work:
            self._errands.put(partial(self.act, None, action, even_if_failed))
            if not self._working.locked():
                _thread.start_new_thread(self._work, ())

    def _work(self) -> None:
        if not self._working.acquire(blocking=False):
            return
        sweep_s = time.monotonic() + SWEEP_S
        while True:
            with contextlib.suppress(Empty):
                if not (errand := self._errands.get(timeout=SWEEP_S)):
                    return
                errand()
                del errand  # it may hold a caller's array
            if time.monotonic() > sweep_s:
                sweep_s = time.monotonic() + SWEEP_S
                with self._lock:
                    for route in self._routes.values():
                        route.release_memory()

    def _drain(self, timeout_s: float | None = None) -> None:
        """After a stop has been handed over, wait until every transfer has ended."""
        if self._has_work:
            heard: list[None] = []
            self._hand_over(lambda: self.when_unlocked(lambda: heard.append(None)), True)
            self._bell.until(lambda: heard and not self._unfinished, timeout_s)

    def check(self, transfer: Transfer, waited_since_s: float | None = None) -> None:
        """Break the group if an open transfer has no hope left."""
        self._channel.check_process()
        if transfer.arrival:
            return
        now, timeout_s, reason = time.monotonic(), self.group.arrival_timeout_s, ""
        cause = None
        for heard_s, fault_s, gone in self._exits if transfer.peer is None else ():
            since_s = fault_s if transfer.started_s < heard_s else transfer.started_s
            if now > since_s + DEPARTURE_GRACE_S and not reason:
                reason = f"{gone.reason}, and no other rank has answered the {transfer}"
                cause = gone.cause
        if waited_since_s is not None and not reason:
            transfer.is_awaited, patience_s = True, max(timeout_s, LEAST_TIMEOUT_S)
            late = [each.is_late(waited_since_s, patience_s) for each in self._serving(transfer)]
            if all(late) and now > waited_since_s + patience_s:
                reason = f"late: the {transfer} was not answered within {timeout_s:g} s"
                cause = self._blame("late", transfer.peer)
        if reason:
            self._hand_over(lambda: self._fail_if_open(transfer, Failure(reason, cause=cause)))

    def note_blocked(self, transfer: Transfer, since_s: float) -> None:
        """The calling thread will do nothing else until that has ended."""
        family, channels = self.group._family, self._awaited_by(transfer)
        family.standstill.note([(weakref.ref(it), it.ledger.numbered) for it in channels], since_s)
        # After an exit, a receive from any rank fails by itself, and names the rank that has gone.
        if len(channels) == 1 or (channels and not self._exits):
            family.waits.tell(channels, transfer, threading.get_ident(), since_s)

    def _awaited_by(self, transfer: Transfer) -> list[Channel]:
        """It cannot end before one of these has made a step. Empty if it waits for no route."""
        peer = transfer.peer
        peers = set(range(len(self._members)) if peer is None else [peer]) - {self._rank}
        routes = [self._routes.get((each, transfer.incoming)) for each in peers]
        if transfer.arrival or not all(routes):
            return []
        return [each.group._channel for each in routes if each and not each.failure]

    @property
    def may_call(self) -> bool:
        """Whether a call may follow with no help from the program's threads."""
        if not self._closed and (not self._errands.empty() or self._lock.locked()):
            return True  # a route may be about to begin a step
        queues = (route.queue.copy() for route in self._routes.copy().values())
        return any(map(has_callback, itertools.chain(self._receives.copy(), *queues)))

    def _blame(self, kind: Kind, peer: int | None) -> Cause:
        return (
            Cause(kind)
            if peer is None
            else Cause(kind, (self._members[peer],), (self._hosts[peer],))
        )

    def _serving(self, transfer: Transfer) -> list[Route]:
        """In both directions, since an answer may follow from a message that is still moving."""
        if transfer.peer is None:
            return list(self._routes.values())
        routes = (self._routes.get((transfer.peer, incoming)) for incoming in (False, True))
        return list(filter(None, routes))

    def act(
        self, route: Route | None, action: Callable[[], object], even_if_failed: bool = False
    ) -> None:
        """Run `action` under the lock; what it raises is the route's failure."""
        with self._lock:
            try:
                if even_if_failed or not self.failure:
                    action()
            except Exception as error:
                if route and isinstance(error, CollectiveError):
                    self._lose(route, route.fail(error))
                else:
                    who = self.name(self.group.rank)
                    self._fail(Failure(f"{who} cannot move a message: {error!r}"))
            if self.failure and not any(each.stepping for each in self._routes.values()):
                self._fail_the_rest(self.failure)
            later, self._later = self._later, []
        while later:  # emptied, since an error's traceback may keep this frame
            later.pop(0)()
        if self.failure:
            self._bell.ring()

    def when_unlocked(self, action: Callable[[], object]) -> None:
        """For what waits for a route's thread, or may run a callback: both may want the lock."""
        self._later.append(action)

    def end(
        self, transfer: Transfer, outcome: Receipt | CollectiveError, cause: Cause | None = None
    ) -> None:
        if isinstance(outcome, CollectiveError):
            self._lost.add(transfer.number)
            outcome.with_fields(cause := cause or self.cause)
            if not (self.met.failure or self._was_cancelled):
                self.met.failure, self.met.cause = str(outcome), cause
        self.when_unlocked(lambda: transfer.finish(outcome))
        self.when_unlocked(lambda: self._unfinished.discard(transfer.number))

    def doubt(
        self, route: Route, number: int, tag: int, payload: np.ndarray, failure: Failure
    ) -> None:
        """A route has ended with a whole message at both ends or at one, and cannot tell which."""
        message = self._message(route, number)
        if route.incoming:
            transfer = self._receive_for(route.peer, tag)
            if not transfer or transfer.behind or not self._fill(transfer, route.peer, payload):
                self._untaken[message] = Unreceived(message.source, tag, payload.tobytes())
                return
        else:
            transfer = route.queue.popleft()
        self._fail(failure)
        self._doubts[message] = transfer.doubt = Doubt(transfer.number)
        transfer.held = transfer.array
        advice = "reform() will say whether it counts"
        self.end(transfer, self.group._family.in_doubt(failure.reason, advice))

    def _receive_for(self, source: int, tag: int) -> Transfer | None:
        return next((each for each in self._receives if each.answers(source, tag)), None)

    def listens_to(self, peer: int) -> bool:
        return any(each.peer in (peer, None) for each in self._listening())

    def _listening(self) -> Iterator[Transfer]:
        return (each for each in self._receives if not each.arrival)

    def arrived(self, source: int, tag: int, payload: np.ndarray, receipt: Receipt) -> None:
        """It counts, so it is kept before anything that could fail."""
        self._set_aside.append(arrival := Arrival(source, tag, payload, receipt))
        receive = self._receive_for(source, tag)
        if not (receive and self._give(receive, arrival)):
            arrival.payload = payload.copy()

    @property
    def cause(self) -> Cause:
        """Why the group is broken. A route that has failed makes this rank abort the group."""
        return self._own_cause or self._channel.cause or Cause()

    @property
    def _group_failure(self) -> str | None:
        if self._pid != os.getpid():
            return FORKED
        return self._channel.failure_of_messages

    def _post(self, transfer: Transfer) -> None:
        self._unfinished.add(transfer.number)
        # Another thread's may be overtaken, and then be interrupted before it is posted.
        self._lost.update(range(self._posted + 1, transfer.number))
        self._lost.discard(transfer.number)
        group, peer, self._posted = self.group, transfer.peer, max(self._posted, transfer.number)
        if self.failure:
            self.end(transfer, CollectiveError(self.failure))
            return
        if transfer.incoming:
            self._receives.append(transfer)
            for arrival in self._set_aside:
                if not arrival.is_taken and transfer.answers(arrival.source, arrival.tag):
                    self._give(transfer, arrival)
                    return
        elif peer == group.rank:
            with self._answering(transfer, "cannot copy the message"):
                payload = np.frombuffer(transfer.array.tobytes(), np.uint8)
            self.end(transfer, receipt := Receipt(("",), False, -1))
            self.arrived(peer, transfer.tag, payload, receipt)
            return
        for other in range(group.size) if peer is None else [peer]:
            if other != group.rank and not self.failure:
                self._use_route(other, transfer)

    def _use_route(self, peer: int, transfer: Transfer) -> None:
        key = peer, transfer.incoming
        with self._answering(transfer, "cannot open a route"):
            route = self._routes.get(key) or self._routes.setdefault(key, Route(self, *key))
        if not transfer.incoming:
            route.queue.append(transfer)
        try:
            route.advance()
        except CollectiveError as error:
            route.fail(error)
        if route.failure:
            self._lose(route, route.failure)

    @contextlib.contextmanager
    def _answering(self, transfer: Transfer, problem: str) -> Iterator[None]:
        """A send that is in no route's queue yet would never be ended."""
        try:
            yield
        except Exception as error:
            if not transfer.incoming:
                self.end(transfer, CollectiveError(f"{problem}: {error}"))
            raise

    def _give(self, receive: Transfer, arrival: Arrival) -> bool:
        """Whether the message is in the receive's array now."""
        if receive.behind:
            receive.peer, receive.arrival, arrival.is_taken = arrival.source, arrival, True
            return False
        if fits := self._fill(receive, arrival.source, arrival.payload):
            self._set_aside.remove(arrival)
            self.end(receive, arrival.receipt)
        return fits

    def _fill(self, receive: Transfer, source: int, payload: np.ndarray) -> bool:
        receive.peer, out = source, receive.array
        if out.nbytes != len(payload):
            reason = (
                f"counts do not match: {self.name(source)} sent {len(payload)} bytes with tag "
                f"{receive.tag}, but {self.name(self.group.rank)} expects {out.nbytes}"
            )
            self._fail(Failure(reason, cause=self._blame("mismatch", source)))
            return False
        copy([(out, like(out, payload))])
        self._receives.remove(receive)
        return True

    def _lose(self, route: Route, failure: Failure) -> None:
        """A route's end is a failure only if some transfer needed it."""
        sources = {each.peer for each in self._listening()} if route.incoming else set()
        if route.queue or route.peer in sources:
            self._fail_on(route, failure)
        if None in sources and not self.failure:
            ended = sum(bool(each.failure) for each in self._routes.values() if each.incoming)
            if not failure.departure or ended == self.group.size - 1:
                self._was_cancelled = bool(failure.departure)
                self._fail(failure)
            elif failure.departure is Departure.EXITED:
                self._note_exit(route.group._channel.fault_s, failure)

    def _fail_on(self, route: Route, failure: Failure) -> None:
        """Nobody may ever wait for what needs that route, as for a receive that only listens."""
        needed = [each for each in self._listening() if route.incoming and each.peer == route.peer]
        if not failure.departure or any(each.is_awaited for each in (*needed, *route.queue)):
            self._fail(failure)
            return
        for transfer in (*needed, *route.queue):
            transfer.unmet = failure
            self.end(transfer, CollectiveError(failure.reason), failure.cause)
        self._receives = [each for each in self._receives if each not in needed]
        route.queue.clear()

    def _note_exit(self, fault_s: float, failure: Failure) -> None:
        now_s = time.monotonic()
        if all(fault_s < each.fault_s for each in self._exits):
            self._exits.append(_Exit(now_s, min(fault_s, now_s), failure))

    def _open(self) -> list[Transfer]:
        return self._receives + [each for route in self._routes.values() for each in route.queue]

    def _fail_if_open(self, transfer: Transfer, failure: Failure) -> None:
        if transfer in self._open():
            self._fail(failure)

    def _fail(self, failure: Failure) -> None:
        """It passes on no departure: whatever the cause was, this process has failed."""
        if not self.failure:  # The group is broken before anyone hears, so a reform() finds it so.
            told = failure._replace(reason=shorten(failure.reason), departure=Departure.NONE)
            self._stop(failure.reason, told, abort_group=True)

    def _stop(self, reason: str, told: Failure, abort_group: bool = False) -> None:
        """The other ends may have yet to hear of a fault that has broken the group here."""
        cause, abort = self._channel.failure, (ABORTED + told.reason, *told[1:])
        self._own_cause = told.cause
        if abort_group:  # first, or a reform could close it as if nothing had failed
            self._channel.begin_abort(*abort)
        self.failure, self.unreachable = reason, told.unreachable
        if cause and not told.departure and cause not in told.reason and told.reason not in cause:
            told = told._replace(reason=f"{told.reason}, since the group had failed: {cause}")
        self._tell_agent(told)
        for route in self._routes.values():
            self.when_unlocked(partial(route.begin_end, told))
        if abort_group:
            self.when_unlocked(partial(self._channel.abort, *abort))
        for route in self._routes.values():
            self.when_unlocked(partial(route.end, told))

    def _fail_the_rest(self, reason: str) -> None:
        for transfer in self._open():
            self.end(transfer, CollectiveError(reason))
        self._receives = []
        for route in self._routes.values():
            route.queue.clear()
            route.release_memory(idle_s=0)
