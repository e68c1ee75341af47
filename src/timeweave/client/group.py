"""The Python API: `connect()` and the group that it returns."""

from __future__ import annotations

import atexit
import functools
import hashlib
import itertools
import logging
import operator
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from math import inf
from types import TracebackType
from typing import Any, Concatenate, Literal, NoReturn, ParamSpec, TypeVar

import msgspec
import numpy as np
import numpy.typing as npt

from timeweave.agent import ipc
from timeweave.client.buffers.arguments import Arrays, dtype_name, read_rank
from timeweave.client.buffers.hazards import Hazards, own_calls
from timeweave.client.buffers.memory import allocate
from timeweave.client.collectives.calls import Calls
from timeweave.client.experts.calls import TokenCalls
from timeweave.client.experts.handle import Handle
from timeweave.client.experts.starting import Starts
from timeweave.client.messages.pairs import Pairs
from timeweave.client.messages.transfer import Transfer
from timeweave.client.reformed import Reformed, Removed
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.bell import Shielded
from timeweave.client.session.channel import Channel
from timeweave.client.session.counting import Meant
from timeweave.client.session.doubt import Doubt, last_unwritten
from timeweave.client.session.entry import tries_from_entry
from timeweave.client.session.environment import Identity, identify, read_timeout
from timeweave.client.session.errors_met import ErrorsMet
from timeweave.client.session.joining import Admission, Joiner, Seat
from timeweave.client.session.ledger import Ledger
from timeweave.client.session.nesting import is_from_a_call
from timeweave.client.session.pending import Receipt
from timeweave.client.subgroups.descendants import Descendant, Messages
from timeweave.client.subgroups.family import Family
from timeweave.client.subgroups.standstill import called_steps
from timeweave.errors import CollectiveError, InputError, OutcomeUnknown, UnwrittenResult
from timeweave.model.cause import Cause
from timeweave.model.membership import (
    LEAST_PRIORITY,
    LEAST_SILENCE_S,
    MOST_PRIORITY,
    SILENCE_S,
    Departure,
    Member,
    Membership,
)
from timeweave.remote.credentials import group_prefix
from timeweave.remote.rendezvous import (
    COPIES,
    Answer,
    Join,
    family_of,
    lineage,
    name_stem,
    shorten,
    subgroup_stem,
)

P = ParamSpec("P")
T = TypeVar("T")

log = logging.getLogger(__name__)

MAX_UNWRITTEN = 64  # of earlier reforms, whose `step` the program may yet read

_open_groups: set[Group] = set()


@atexit.register
def _say_why_leaving() -> None:
    """An error that ends the program reaches the ranks of its other groups too."""
    for group in _open_groups.copy():
        with suppress(CollectiveError):
            group._say_why_leaving()
        try:
            group._family.check_results()
        except UnwrittenResult as error:  # it is too late to raise
            log.error("rank %d: %s", group.rank, error)


def _one_verdict(
    call: Callable[Concatenate[Group, P], T],
) -> Callable[Concatenate[Group, P], T]:
    """Wherever an exception lands in this call, the group breaks and `reform()` knows the call."""
    moves_tokens = call.__name__ in ("dispatch", "combine")

    @functools.wraps(call)
    @tries_from_entry
    def guarded(group: Group, /, *arguments: Any, _before: Any = (inf, inf), **keywords: Any) -> T:
        try:
            _before = group._channel.ledger.whole_step, group._pairs.numbered
            result = call(group, *arguments, **keywords)
            if moves_tokens:  # no exception can land between here and the caller
                group._channel.ledger.unreturned = {}
            return result
        except BaseException as error:
            steps_before, messages_before = _before
            if call.__name__.endswith(("send", "recv")):
                group._pairs.note_raised(messages_before, is_start=call.__name__.startswith("i"))
            else:
                ledger = group._channel.ledger
                ledger.note_raised(ledger.step_since(steps_before))
            if not isinstance(error, CollectiveError):
                group._channel.abort(f"was interrupted by {type(error).__name__}")
                group._pairs.interrupt(error)
            else:
                error.with_fields(group._pairs.cause)
            raise

    return guarded


def _read_patience(seconds: float) -> float:
    if not 0 < seconds < float("inf"):
        raise InputError(f"arrival_timeout_s is {seconds}, not a positive number")
    return min(float(seconds), ipc.MAX_TIMEOUT_S)


def _read_silence(seconds: float | None) -> float:
    name = "TIMEWEAVE_SILENCE_S" if seconds is None else "silence_s"
    given = (os.environ.get(name) or SILENCE_S) if seconds is None else seconds
    with suppress(TypeError, ValueError):
        if 0 < float(given) <= SILENCE_S:
            return max(float(given), LEAST_SILENCE_S)
    raise InputError(
        f"{name} is {given!r}, not a positive number of at most {SILENCE_S:g}, "
        "which lets every call fail within 30 s"
    )


def _read_min_size(ranks: int | None) -> int:
    name = "TIMEWEAVE_MIN_SIZE" if ranks is None else "min_size"
    given = (os.environ.get(name) or "0") if ranks is None else ranks
    with suppress(TypeError, ValueError):
        if 0 <= (size := int(given if isinstance(given, str) else operator.index(given))) < 1 << 31:
            return size
    raise InputError(f"{name} is {given!r}, not a number of ranks")


def _read_priority(given: int) -> int:
    with suppress(TypeError):
        if LEAST_PRIORITY <= (priority := int(operator.index(given))) <= MOST_PRIORITY:
            return priority
    raise InputError(
        f"priority is {given!r}, not a whole number from {LEAST_PRIORITY} to {MOST_PRIORITY}"
    )


def connect(
    arrival_timeout_s: float = 30.0,
    *,
    timeout_s: float | None = None,
    silence_s: float | None = None,
    min_size: int | None = None,
    state_dir: str | os.PathLike[str] | None = None,
    host: str | None = None,
    job: str | None = None,
    launch: str | None = None,
    ranks: Sequence[int] | None = None,
    size: int | None = None,
    launch_id: str | None = None,
    can_reform: bool = True,
    priority: int = 0,
    _join: Callable[[Identity, Join], Group] | None = None,
) -> Group:
    """Block until every rank of the launch has connected, and return their group.

    Three limits apply to every call of the group:

    - `timeout_s` (TIMEWEAVE_TIMEOUT_S, or 30): how long a call may take once all ranks have made
      it. A call that is planned to take over half of that raises at once.
    - `arrival_timeout_s`: how long to wait for a live rank to connect, or to make a call.
    - `silence_s` (TIMEWEAVE_SILENCE_S, or 20): the silence after which a host or rank is lost.

    `min_size` (TIMEWEAVE_MIN_SIZE, or 0) is the smallest minority that `reform()` may let go on,
    where 0 allows none. `can_reform=False` promises no `reform()`, which makes short calls faster.
    Where a job's groups share a link, the calls of the group with the higher `priority` go first.
    The other keywords say who this process is, and default to the launcher's variables.

    Raises InputError for a bad setting, and CollectiveError if a rank does not come in time. A rank
    that has restarted can join its launch again only through `timeweave.run`.
    """
    patience_s, silence_s = _read_patience(arrival_timeout_s), _read_silence(silence_s)
    timeout_s = read_timeout(timeout_s)
    identity = identify(state_dir, host, job, launch, ranks, size, launch_id)
    identity = replace(
        identity, can_reform=can_reform, priority=_read_priority(priority), timeout_s=timeout_s
    )
    # Groups that are open at the same time need different names, and the same on every rank.
    taken = {
        group._request.group
        for group in _open_groups.copy()
        if group._identity.ranks == identity.ranks
    }
    stem = group_prefix(identity.state.owner, identity.launch)
    stem += name_stem(identity.job, identity.launch)
    names = (f"{stem}:{number}" for number in itertools.count())  # a slash leads to a subgroup
    name = next(name for name in names if name not in taken)
    request = Join(identity.job, name, "", identity.host, 0, identity.ranks, identity.size)
    request = msgspec.structs.replace(
        request,
        patience_s=patience_s,
        silence_s=silence_s,
        launch_id=identity.launch_id,
        launch_min_size=_read_min_size(min_size),
    )
    if _join:  # for `run`
        group = _join(identity, request)
    elif identity.is_added:
        raise InputError(
            "TIMEWEAVE_SPARE_OF is set, and a spare can join only through timeweave.run or a Job"
        )
    else:
        group = Group(identity, request, Joiner(identity).join(request))
    _open_groups.add(group)
    if group._is_first and group._is_submitted:
        try:
            group._channel.get_ready()
        except BaseException:
            group.close()
            raise
    return group


class Group:
    """Ranks that make the same calls in the same order.

    A process that holds several ranks passes a list with an array for each. Every call blocks, and
    raises CollectiveError if it fails; later ones then fail at once until `reform()`.
    """

    rank: int  # the first of `ranks`
    ranks: tuple[int, ...]  # those that this process holds
    size: int
    members: tuple[int, ...]  # the id of each rank: the number that it was launched with
    hosts: tuple[str, ...]  # the host of each rank
    generation: int
    launch_id: str  # what a replacement must show to join this launch
    start: Starts  # the same collectives, returning at once
    awaited: Calls  # a little faster, for a caller that waits straight away

    def __init__(
        self, identity: Identity, request: Join, admission: Admission, parent: Group | None = None
    ) -> None:
        self._identity = identity
        self._request = request
        self._joiner = Joiner(identity)
        self._hazards: Hazards = parent._hazards if parent else Hazards(own_calls())
        self._subgroups: list[Group] = []
        # A route's calls are not the program's, which sees only their messages.
        kin = None if family_of(request.group) else parent
        self._family: Family = kin._family if kin else Family()
        self._descendants = self._family.descendants
        self.launch_id = parent.launch_id if parent else admission[1].launch_id
        self._is_first = admission[1].is_first  # it entered in its launch's first generation
        self._is_submitted = admission[1].is_submitted
        self._admission: Admission | None = None  # these two until a reform has returned
        self._entering: Shielded[Reformed] | None = None
        self._untold: Reformed | None = None  # the outcome of one that was interrupted
        self._unwritten_at: int | None = None  # the last `step` that hid an unwritten result
        self._unwritten: tuple[Doubt, ...] = ()  # the calls whose results that hid
        self._meant = Meant([])  # by its `counted`
        self._orphans: list[Messages] = []  # the messages of closed subgroups that it asks about
        self._doubted: list[Descendant] = []  # and the subgroups' steps
        self._closed = self._has_bequeathed = False  # they differ if `close` is interrupted
        self._enter(*admission, request.patience_s, parent._channel if parent else None)

    def _enter(
        self, agent: AgentSocket, answer: Answer, timeout_s: float, parent: Channel | None = None
    ) -> None:
        if answer.ranks:
            self._identity = replace(self._identity, ranks=answer.ranks)
            self._request = msgspec.structs.replace(self._request, ranks=answer.ranks)
        seat = Seat(self._identity, self._request, self._joiner, answer)
        seat.arrival_timeout_s = timeout_s
        self._joiner.enter(agent)
        self._subgroup_counts: Counter[str] = Counter()
        self._gave_up = False  # the program has aborted, or reforms after an exception of its own
        self._knows_of_doubt = False  # a reform has told it that nobody can know its last verdict
        self._discards_unseen = False  # it has not, and has gone on as asked
        self.generation = seat.first.generation - answer.resumptions
        self.members, self.ranks = seat.members, seat.ranks
        self.hosts = tuple(member.host for member in seat.first.members for _ in member.ranks)
        self.size, self.rank = len(self.members), self.ranks[0]
        self._channel: Channel = Channel(agent, seat, self._hazards, self._family, parent)
        names = tuple(lineage(self._request.group))
        self._channel.ledger.met = ErrorsMet(names, self._family.errors)
        if names[1:] and self.can_reform:
            self._descendants.add(Descendant(seat.first, len(self.ranks), self._channel.ledger))
        if hasattr(self, "start"):
            self.start.follow(self._channel)
            self.awaited.follow(self._channel)
        else:
            self.start = Starts(self._channel, self._family)
            self.awaited = Calls(self._channel, self._family, awaited=True)
        self._pairs = Pairs(self, self._channel)
        self._tokens = self.start.tokens = TokenCalls(self.awaited, self.hosts, self.ranks)

    @property
    def newcomers(self) -> NoReturn:
        raise Removed("group.newcomers")

    @property
    def agent_pid(self) -> int:
        """The process id of this host's agent, or 0 if this process cannot see it."""
        return self._channel.agent.pid

    @property
    def can_reform(self) -> bool:
        return self._identity.can_reform

    @property
    def priority(self) -> int:
        return self._identity.priority

    @property
    def failure(self) -> str | None:
        """Why the group is broken, if it is. An idle group learns within half a second."""
        return self._channel.failure

    @property
    def arrival_timeout_s(self) -> float:
        """How long calls wait for a rank that is alive. It may be set at any time."""
        return self._channel.seat.arrival_timeout_s

    @arrival_timeout_s.setter
    def arrival_timeout_s(self, seconds: float) -> None:
        if (timeout_s := _read_patience(seconds)) != self.arrival_timeout_s:
            self._channel.set_timeouts(timeout_s, self.timeout_s)

    @property
    def timeout_s(self) -> float:
        """How long a call or a message may take once all its ranks have made it. It may be set."""
        return self._identity.timeout_s

    @timeout_s.setter
    def timeout_s(self, seconds: float) -> None:
        if (timeout_s := read_timeout(seconds)) != self.timeout_s:
            self._identity = replace(self._identity, timeout_s=timeout_s)
            self._channel.set_timeouts(self.arrival_timeout_s, timeout_s)
            for route in [each for each in self._subgroups if family_of(each._request.group)]:
                route.timeout_s = timeout_s

    @_one_verdict
    def all_to_all(
        self, out: Arrays, data: Arrays, out_counts: Any = None, in_counts: Any = None
    ) -> Receipt:
        """Block j of rank i's `data` becomes block i of rank j's `out`.

        `in_counts` and `out_counts` give the elements in each block of `data` and of `out`.
        """
        return self.awaited.all_to_all(out, data, out_counts, in_counts).wait()

    @_one_verdict
    def all_gather(self, out: Arrays, data: Arrays) -> Receipt:
        """Rank i's `data` becomes block i of every `out`."""
        return self.awaited.all_gather(out, data).wait()

    @_one_verdict
    def reduce_scatter(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Receipt:
        """Rank i's `out` becomes the sum, avg, min, max or prod of every `data`'s block i.

        The schedule's version fixes the order of a float sum; `reproducible` makes it rank order.
        """
        return self.awaited.reduce_scatter(out, data, op, reproducible).wait()

    @_one_verdict
    def all_reduce(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Receipt:
        """Every `out`, which may be `data` itself, becomes the reduction of every `data`."""
        return self.awaited.all_reduce(out, data, op, reproducible).wait()

    @_one_verdict
    def broadcast(self, buffer: Arrays, root: int = 0) -> Receipt:
        """Every `buffer` becomes the root's."""
        return self.awaited.broadcast(buffer, root).wait()

    @_one_verdict
    def barrier(self) -> Receipt:
        """Returns once every rank has called it."""
        return self.awaited.barrier().wait()

    @_one_verdict
    def send(self, data: np.ndarray, destination: int, tag: int = 0) -> Receipt:
        """Returns once that rank holds `data`, which may be only after it has begun to receive."""
        return self._pairs.start(data, destination, tag, incoming=False).wait()

    @_one_verdict
    def recv(self, out: np.ndarray, source: int | None = None, tag: int = 0) -> Receipt:
        """`out` becomes the next message with this tag from `source`, or from any rank."""
        return self._pairs.start(out, source, tag, incoming=True).wait()

    @_one_verdict
    def isend(self, data: np.ndarray, destination: int, tag: int = 0) -> Transfer:
        """Start a `send`, and return a handle whose `wait()` finishes it."""
        return self._pairs.start(data, destination, tag, incoming=False)

    @_one_verdict
    def irecv(self, out: np.ndarray, source: int | None = None, tag: int = 0) -> Transfer:
        """Start a `recv`, and return a handle whose `wait()` finishes it."""
        return self._pairs.start(out, source, tag, incoming=True)

    @_one_verdict
    def dispatch(
        self,
        x: Arrays,
        expert_ids: Arrays | None = None,
        weights: Arrays | None = None,
        num_experts: int | None = None,
        *,
        placement: Any = None,
        scales: Arrays | None = None,
        by_expert: bool = False,
        handle: Handle | None = None,
    ) -> tuple[Any, Any, Any, Handle]:
        """Send each row of `x` to the ranks of its experts. Returns rows, ids, weights, handle.

        A rank gets a row for each token that chose any of its experts, by source rank and then by
        token; ids of other ranks' experts become -1. docs/experts.md has the keywords.
        """
        options = num_experts, placement, scales, by_expert, handle
        return self._tokens.call(TokenCalls.dispatch, x, expert_ids, weights, *options)

    @_one_verdict
    def combine(
        self,
        results: Arrays,
        handle: Handle,
        weights: Arrays | None = None,
        *,
        wide: bool = False,
        reproducible: bool = False,
    ) -> Any:
        """Given a result for each row that a dispatch returned, sum those of each own token."""
        return self._tokens.call(TokenCalls.combine, results, handle, weights, wide, reproducible)

    @staticmethod
    def empty(shape: int | Sequence[int], dtype: npt.DTypeLike = np.float64) -> np.ndarray:
        """An array in shared memory. Any group's calls use it and its contiguous views uncopied."""
        if isinstance(dtype, str) and dtype == "bfloat16":
            import ml_dtypes

            dtype = ml_dtypes.bfloat16
        dtype = np.dtype(dtype)
        dtype_name(dtype)
        like = np.broadcast_to(np.empty((), dtype), shape)
        return allocate(like.nbytes).view(dtype).reshape(like.shape)

    @tries_from_entry
    def subgroup(
        self,
        ranks: Iterable[int],
        name: str = "",
        arrival_timeout_s: float | None = None,
        *,
        priority: int | None = None,
    ) -> Group | None:
        """A group of some of these ranks, in ascending order; None if this process holds none.

        It waits for nobody, and only its members need call. It fails and reforms on its own.
        Its `priority` is as in `connect`, and by default this group's. So is its `timeout_s`,
        until that is set.
        """
        try:
            # Under a profiler, `tries_from_entry` works only for a function with a closure.
            return (lambda: self._subgroup(ranks, name, arrival_timeout_s, priority))()
        except (CollectiveError, InputError, TypeError):
            raise
        except BaseException as interruption:
            self._lose_subgroup(interruption)
            raise

    def _subgroup(
        self, ranks: Iterable[int], name: str, arrival_timeout_s: float | None, priority: int | None
    ) -> Group | None:
        self._channel.check_process()
        self._family.check_call()
        timeout_s = self.arrival_timeout_s if arrival_timeout_s is None else arrival_timeout_s
        priority = self.priority if priority is None else _read_priority(priority)
        chosen = {self.members[read_rank("a subgroup's rank", rank, self.size)] for rank in ranks}
        if chosen.isdisjoint(self._identity.ranks):
            return None
        digest = hashlib.sha256(msgspec.json.encode([name, sorted(chosen)])).hexdigest()[:12]
        self._subgroup_counts[digest] += 1
        stem = subgroup_stem(self._channel.seat.first, self.generation)
        group = f"{stem}.{digest}.{self._subgroup_counts[digest]}" + COPIES * (name == COPIES)
        channel, timeout_s = self._channel, _read_patience(timeout_s)
        had_failed = channel.failure  # which need not concern the subgroup
        try:
            return self._open_subgroup(
                group,
                chosen,
                timeout_s,
                priority,
                lambda: None if had_failed else channel.failure_of_messages,
            )
        except (CollectiveError, InputError) as error:
            self._lose_subgroup(error)
            raise

    def _lose_subgroup(self, error: BaseException) -> None:
        """It stands for the call that was to be made there."""
        self._channel.ledger.note_raised(inf)
        self._channel.abort(f"could not make a subgroup: {str(error) or type(error).__name__}")
        self._pairs.interrupt(error)

    def _open_route(self, name: str, source: int, target: int, timeout_s: float) -> Group:
        ends = {self.members[source], self.members[target]}
        route = self._open_subgroup(
            name, ends, timeout_s, self.priority, self._pairs.coming_failure
        )
        route._pairs.disuse()
        return route

    def _open_subgroup(
        self,
        group: str,
        chosen: set[int],
        timeout_s: float,
        priority: int,
        failure: Callable[[], str | None],
    ) -> Group:
        own = tuple(rank for rank in self._identity.ranks if rank in chosen)
        key, offspring = self._channel.reserve_subgroup(group), self._channel.seat.offspring
        members = tuple(
            Member(member.host, member.incarnation, kept)
            for member in offspring.base_of(key).members
            if (kept := tuple(rank for rank in member.ranks if rank in chosen))
        )
        request = msgspec.structs.replace(
            self._request,
            group=group,
            ranks=own,
            launch_size=0,
            patience_s=min(timeout_s, ipc.MAX_TIMEOUT_S),
            first_members=tuple(member.ranks for member in members),
            first_hosts=tuple(member.host for member in members),
        )
        identity = replace(self._identity, ranks=own, priority=priority)
        agent = self._channel.reach_agent(failure)
        its = self._channel.seat.first
        answer = Answer(Membership(identity.job, group, 0, members, -1, its.launch, its.silence_s))
        subgroup = Group(identity, request, (agent, answer), parent=self)
        offspring.add(key, subgroup._channel)
        self._subgroups = [each for each in self._subgroups if not each._has_bequeathed]
        self._subgroups.append(subgroup)
        return subgroup

    def reform(
        self,
        min_size: int = 0,
        *,
        discard: bool = False,
        admit: Literal[False] = False,
        has_state: None = None,
    ) -> Reformed:
        """Agree with the other survivors on the members and on the last step that counts.

        Call it after an error, whose `result` then says how its call ended, or on all ranks at any
        time. It writes into no buffer. `rank` and `size` may change, and the group never grows.
        Raises CollectiveError, and may be called again, if this rank does not get in. Two keywords
        each lift a restriction, if all who come give them:

        - `min_size`: fewer than half of the group may go on, if they number at least so many.
          The launch must have allowed that, with `connect(min_size=...)`.
        - `discard`: a minority that cannot know whether its last step counts goes on without it,
          though lost ranks may have returned from it. Otherwise this raises OutcomeUnknown.
        """
        if admit or has_state is not None:
            raise Removed("reform(admit=True)" if admit else "reform(has_state=...)")
        if self._family.is_under_run:
            raise InputError("timeweave.run reforms by itself: let the error leave compute()")
        if (error := sys.exception()) is not None and error is not self._family.handled_at_connect:
            self._gave_up |= not is_from_a_call(error)
        if not (discard and (self._knows_of_doubt or self._discards_unseen)):
            try:
                return self._reform(min_size)
            except OutcomeUnknown:
                self._knows_of_doubt, self._discards_unseen = not discard, discard
                if not discard:
                    raise
        return self._reform(min_size, discard=True)

    def _reform(
        self,
        min_size: int = 0,
        *,
        admit: bool = False,
        discard: bool = False,
    ) -> Reformed:
        """`admit` is for `run`, and as in `Join`."""
        self._channel.check_process()
        if self._closed:
            raise CollectiveError("the group is closed")
        if not self.can_reform:
            raise CollectiveError("the group was connected with can_reform=False")
        entering = self._entering
        if entering is None or entering.error or (not self._admission and self._has_been_used):
            self._admission = self._admission or self._ask_to_reform(
                min_size=min_size, admit=admit, discard=discard
            )
            entering = self._entering = Shielded(self._enter_reformed)
        try:
            outcome, self._entering, self._untold = entering.result(), None, None
            return outcome
        except BaseException:
            self._entering = entering  # the next reform() completes this one
            raise

    @property
    def _has_been_used(self) -> bool:
        called = self._channel.ledger.numbered > self._channel.seat.first.committed_step
        return called or self._pairs.numbered > 0 or self._channel.ledger.met.has_raised

    def _ask_to_reform(self, **options: object) -> Admission:
        old, pairs = self._channel, self._pairs
        departure = old.departure if old.failure else Departure.EXITED  # of its own accord
        pairs.close()
        old.close()
        self._complete_closes()
        blames = (each.book.unreachable for each in reversed(old.ledger.met.in_question()))
        tree = list(self._tree())
        gave_up = self._gave_up or (self._family.has_aborted and any(it._gave_up for it in tree))
        self._meant = meant = Meant.find([(it._channel.ledger, it._pairs) for it in tree], gave_up)
        self._doubted = self._descendants.doubted(self._request.group, meant.books_in_doubt())
        questions = tuple(each.question() for each in self._doubted)
        self._orphans = self._descendants.closed_below(self._request.group)
        theirs = (each for orphan in self._orphans for each in orphan.questions())
        questions += tuple(msgspec.structs.replace(each, message=None) for each in theirs)
        usable = old.seat.offspring.usable()
        request = old.seat.request(
            old.failure,
            progress=old.ledger.progress,
            unreachable=old.unreachable or pairs.unreachable or next(filter(None, blames), ()),
            frozen=self._frozen_ranks(),
            messages=pairs.last_messages(),
            doubts=pairs.doubts(),
            departure=departure,
            lost_call=meant.has_lost_a_call,
            unused=None if usable is None else usable + called_steps(self._channels_below()),
            subgroups=self._descendants.reports(self._request.group),
            questions=questions + pairs.questions(),
            **options,
        )
        anchor = old.seat.likely_anchor(request.unreachable)
        return self._joiner.join(msgspec.structs.replace(request, anchor=anchor))

    def _frozen_ranks(self) -> tuple[int, ...]:
        """As its own error says, or that of a subgroup."""
        ledger = self._channel.ledger
        books = [ledger, *(each.book for each in ledger.met.in_question())]
        causes = (it.cause for it in books if isinstance(it, Ledger) and not it.unreachable)
        return next((cause.ranks for cause in causes if cause.kind == "silent"), ())

    def _complete_closes(self) -> None:
        for subgroup in self._subgroups:
            if subgroup._closed and not subgroup._has_bequeathed:
                subgroup.close()
            subgroup._complete_closes()

    def _channels_below(self) -> Iterator[Channel]:
        for subgroup in self._subgroups:
            yield subgroup._channel
            yield from subgroup._channels_below()

    def _tree(self) -> Iterator[Group]:
        """This group, and then the subgroups that the program has made."""
        yield self
        for subgroup in self._subgroups:
            if not family_of(subgroup._request.group):
                yield from subgroup._tree()

    def _enter_reformed(self) -> Reformed:
        assert self._admission
        old, (agent, answer) = self._channel, self._admission
        if (settled_step := answer.settled_step) is not None:
            old.ledger.settle(settled_step)
            if self._discards_unseen:
                old.ledger.leave_in_doubt(settled_step)
            self._descendants.settle(self._request.group, answer.subgroup_steps, self._doubted)
            self._pairs.settle(answer.messages)
        unreceived = self._pairs.unreceived(answer.messages)
        theirs = tuple(m for each in self._orphans for m in each.settle_by(answer.subgroup_steps))
        if untold := self._untold:
            unreceived = untold.unreceived + unreceived
            theirs = untold.unreceived_in_subgroups + theirs
        counted = self._meant.counted((old.ledger, self._pairs), answer.lost_call)
        result = self._result(settled_step)
        hidden = self._hidden_results(counted is True, result is not None, settled_step)
        self._forget_failures()
        for group in self._tree():
            group._gave_up, group._channel.ledger.seen = False, group._channel.ledger.whole_step
            group._pairs.forget_unseen()
        self._enter(agent, answer, old.seat.arrival_timeout_s)
        old.ledger.met.close(by_reform=True)
        self._descendants.forget(self._orphans)
        for ledger in old.ledger, *(each.ledger for each in self._doubted):
            ledger.note_reform()
        self._orphans, self._doubted, self._meant = [], [], Meant([])
        self._admission, step = None, self._channel.seat.first.committed_step
        if "committed_step" in hidden or self._unwritten_at == step:  # it may reform twice
            self._unwritten_at = step
            hidden.setdefault("committed_step", None)
        if unwritten := [each for each in old.ledger.unknown if each.counts and each.is_unwritten]:
            self._unwritten = tuple(unwritten)
            self._family.unwritten = self._family.unwritten[-MAX_UNWRITTEN:] + unwritten
        elif "committed_step" not in hidden:
            self._unwritten = ()
        rest = unreceived, theirs, counted, result, hidden, self._unwritten
        self._untold = outcome = Reformed(self.members, self.generation, step, *rest)
        return outcome

    def _hidden_results(self, counted: bool, has_result: bool, step: int | None) -> dict[str, Any]:
        """The unwritten result that each of the outcome's fields would hide, if it hides one."""
        meant = self._meant.unwritten()
        own = None if step is None else last_unwritten(self._channel.ledger.unknown, step)
        hiding = {
            "counted": meant if counted else None,
            "committed_step": own,
            "result": meant if has_result else None,
        }
        return {name: doubt.spare for name, doubt in hiding.items() if doubt}

    def _result(self, settled_step: int | None) -> Any:
        """Of a dispatch or combine that raised and counts, here or else in a subgroup."""
        ledger = self._channel.ledger
        results = [ledger.result_up_to(-1 if settled_step is None else settled_step)]
        for each in self._meant.entries:
            if isinstance(each.book, Ledger) and each.verdict:
                results.append(each.book.result_up_to(each.book.step_of(each.number)))
        return next((each for each in results if each is not None), None)

    def _forget_failures(self) -> None:
        """A program that has met an error, or given up, repeats its calls on the same buffers.

        One that has met none would read a failed output as a result.
        """
        repeats = self._channel.ledger.met.has_seen or self._family.is_under_run
        repeats |= self._meant.gave_up
        self._hazards.close(self._channel)
        if repeats:
            self._hazards.forget_closed()
        self._forget_failures_below(repeats)

    def _forget_failures_below(self, repeats: bool) -> None:
        for subgroup in self._subgroups:
            channel = subgroup._channel
            if channel.failure and (repeats or channel.ledger.met.has_seen):
                channel.let_failed_calls_end()
                subgroup._pairs.let_failed_end()
                self._hazards.forget(channel)
            subgroup._forget_failures_below(repeats)

    def _finish_calls(self) -> None:
        """Wait for all calls and messages, also in subgroups. Raises if any of them has failed."""
        for call in self._channel.ledger.open.copy():
            call.pending.let_end()
        self._pairs.let_end()
        for subgroup in self._subgroups:
            if not (subgroup._closed or family_of(subgroup._request.group)):
                subgroup._finish_calls()
        if failure := self._failure_of_a_call or self._family.closed_after:
            raise CollectiveError(failure).with_fields(self._pairs.cause)

    @property
    def _failure_of_a_call(self) -> str | None:
        channel = self._channel
        return channel.failure if channel.failed_calls else self._pairs.failure_of_a_transfer

    def _close_subgroups(self, reason: str) -> None:
        """Without waiting for their calls."""
        cause = self._pairs.cause if self._pairs.cause.kind != "other" else None
        for channel in [it for group in self._subgroups for it in group._abandon(reason, cause)]:
            channel.abort(reason)
        for subgroup in self._subgroups:
            subgroup.close()
        self._subgroups, self._family.closed_after = [], None

    def abort(self, reason: str = "no reason given") -> None:
        """Break the group now, from any thread. Every rank's calls fail, naming this rank."""
        self._abort(reason, None)

    def _abort(self, reason: str, cause: Cause | None) -> None:
        self._gave_up = self._family.has_aborted = True
        self._channel.abort(f"aborted: {reason}", cause=cause)
        self._pairs.abort(reason, cause)

    def close(self) -> None:
        """Wait for calls in flight, then leave this group and its subgroups."""
        self._closed = True
        _open_groups.discard(self)
        self._family.apart.discard(self)
        self._pairs.close()
        is_asked = self.can_reform and not self._family.is_under_run  # which repeats whole steps
        if not self._has_bequeathed and is_asked and "/" in self._request.group:
            self._descendants.bequeath(self._request.group, self._pairs)
        is_first_close, self._has_bequeathed = not self._has_bequeathed, True
        for subgroup in self._subgroups:
            subgroup.close()
        self._channel.close()
        self._hazards.close(self._channel)
        if is_first_close and (failure := self._failure_of_a_call):
            self._family.closed_after = failure
        if not _open_groups and "/" not in self._request.group:  # no call can follow
            self._hazards.forget_closed()
        if is_first_close and "/" not in self._request.group:
            closed = self._pairs, *self._descendants.closed_below(self._request.group)
            if any(each.has_unreceived for each in closed):
                log.warning("rank %d has left with messages that no receive took", self.rank)
            self._descendants.forget(closed)
        self._channel.ledger.met.close()
        self._joiner.close()
        if "/" not in self._request.group and sys.exception() is None:
            self._family.check_results()

    def __enter__(self) -> Group:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error is not None:
            reason, cause = f"left on {type(error).__name__}", None
            if isinstance(error, CollectiveError):
                why, cause = self._channel.ledger.met.why_leaving
                reason += why
            for channel in list(self._abandon(reason, cause)):
                channel.abort(reason)
        self.close()

    def _say_why_leaving(self) -> None:
        self._channel.check_process()
        why, cause = self._channel.ledger.met.why_leaving
        if cause:
            for group in self, *self._family.apart.copy():
                for each in group._channel, *group._channels_below():
                    each.agent.offer(ipc.LastWords(shorten(f"has left{why}"), cause))

    def _abandon(self, reason: str, cause: Cause | None = None) -> Iterator[Channel]:
        """Yields those that it has begun to abort."""
        self._pairs.abort(reason, cause)
        for subgroup in self._subgroups:
            yield from subgroup._abandon(reason, cause)
        if self._channel.ledger.open:
            self._channel.begin_abort(reason, cause=cause)
            yield self._channel
