"""What every call of a process group goes through: order, timeouts, records and errors."""

from __future__ import annotations

import contextlib
import os
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from copy import copy
from datetime import timedelta
from typing import Any, NoReturn

import torch
from torch import Tensor

from timeweave.client.arguments import RefusedCall, poison
from timeweave.client.group import Group
from timeweave.client.route import without_reform
from timeweave.client.torch import terms
from timeweave.client.torch.collectives import Collectives, Part
from timeweave.client.torch.local.neighbours import Neighbours
from timeweave.client.torch.order import Footprint, Order, obstacles
from timeweave.client.torch.recorder import Log
from timeweave.client.torch.tensors import view, views
from timeweave.client.torch.work import Work
from timeweave.errors import CollectiveError, InputError
from timeweave.remote.rendezvous import renumber

# Agents give up this much before an arrival timeout is over, and PyTorch's must be waited out.
EARLY_S = 0.5
LONGEST_S = 1e9
MAX_FAILED_CALLS = 1024
UNSET = timedelta(milliseconds=-1)


class Runner:
    def __init__(
        self, group: Group, ranks: Sequence[int], global_ranks: list[int], timeout: timedelta
    ) -> None:
        """`ranks` has PyTorch's number for each of the group's; it indexes `global_ranks`."""
        self.group = group
        self._local = local = Neighbours(group) if len(set(group.hosts)) == 1 else None
        self.order = Order(most_open=1) if local else Order()
        self.calls = Collectives(group, local or copy(group.start), ranks)  # a copy, to label
        self._awaited = Collectives(group, local or copy(group.awaited), ranks)
        self.rank = self.calls.rank
        self._names = [global_ranks[rank] for rank in ranks]
        self.log = Log(global_ranks)
        in_order = global_ranks == sorted(global_ranks)
        self._among = "" if in_order else f" among {terms.abridge(str(global_ranks))}"
        self._refuses_nan = os.environ.get("TORCH_DIST_NAN_CHECK") == "1"
        self._own_timeouts: dict[Work, timedelta] = {}  # of open calls
        self._failed_inputs: deque[Sequence[Tensor]] = deque(maxlen=MAX_FAILED_CALLS)
        self.set_timeout(timeout)

    def part(self, ranks: Sequence[int], name: str, timeout: timedelta) -> Runner | None:
        """For a subgroup of these ranks, in this order; None if this is not among them."""
        places = [self.calls.place(rank) for rank in ranks]
        if not 0 < len(places) == len(set(places)):
            raise InputError(f"a group's ranks must be given once each, not as {list(ranks)}")
        group = self.group.subgroup(places, name)
        if group is None:
            return None
        numbers = {self.group.members[place]: number for number, place in enumerate(places)}
        names = [self._names[place] for place in places]
        return Runner(group, [numbers[member] for member in group.members], names, timeout)

    def set_timeout(self, timeout: timedelta) -> None:
        self.timeout = timeout
        longest = max([timeout, *self._own_timeouts.copy().values()])
        self.group.arrival_timeout_s = min(max(longest.total_seconds(), 0) + EARLY_S, LONGEST_S)

    def collective(
        self,
        name: str,
        outs: Sequence[Tensor],
        datas: Sequence[Tensor],
        opts: Any,
        start: Callable[[Collectives], Iterable[Part]],
        agreed: str,
        blocks: bool = False,
        sent: Sequence[Tensor] | None = None,
    ) -> Work:
        """`start` is called in its turn; on another thread, if it `blocks`.

        The call fails unless `agreed` is the same on all ranks. In a broadcast, `sent` is what this
        rank only reads.
        """
        work, timeout, awaited = Work(self, outs, datas), opts.timeout, not opts.asyncOp
        if sent:
            work.written = [out for out in outs if out is not sent[0]]
        if timeout > UNSET:
            self._limit(work, timeout)
            awaited = False

        if self._local and len(datas) > 1 and len({data.dtype for data in datas}) > 1:
            blocks = True  # each dtype has a call, which waits for the one before

        def begin() -> list[Part]:
            # The group would poison the outputs, and it does not know what packed calls read.
            if reason := self.group.failure:
                raise CollectiveError(f"{reason} (the group is broken)")
            if self._refuses_nan:
                _refuse_nan(datas if sent is None else sent)
            calls = self._awaited if awaited else self.calls
            calls.start.label = agreed + self._among
            return list(start(calls))

        try:
            work.entry = self.log.record(name, outs, datas, work.timeout or self.timeout)
            self.order.submit(work, begin, blocks)
        except BaseException as error:
            self._refuse(work, error)
        if not awaited and (work.entry.span or work.is_packed):
            work.when_done(_nothing)  # so that it ends on time, even if nobody waits
        elif not awaited and self._local:
            self._local.watch()
        return work

    def message(
        self, tensors: Sequence[Tensor], peer: int | None, tag: int, incoming: bool
    ) -> Work:
        """A send or a receive, which waits for no call on other tensors."""
        outs, datas = (list(tensors), []) if incoming else ([], list(tensors))
        name = "recvAnySource" if peer is None else "recv" if incoming else "send"
        peers = f"{self.rank}{'<-' if incoming else '->'}{-1 if peer is None else peer}"
        work = Work(self, outs, datas)

        def begin() -> list[Part]:
            if self._refuses_nan:
                _refuse_nan(datas)
            start: Any = self.group.irecv if incoming else self.group.isend
            return [Part(start(view(tensors[0]), place, tag))]

        try:
            work.entry = self.log.record(name, outs, datas, self.timeout, peers)
            if len(tensors) != 1:
                raise InputError(f"a message is one tensor, not {len(tensors)}")
            place = None if peer is None else self.calls.place(peer)
            self.order.submit(work, begin, False, lane=(None if incoming else peer, tag))
        except BaseException as error:
            self._refuse(work, error)
        work.when_done(_nothing)  # so that it lets go of its tensor, even if nobody waits
        return work

    def wait_for_turn(self, datas: Sequence[Tensor]) -> None:
        """Block until a call that reads these may be made directly. Raises CollectiveError."""
        self.order.join()
        Work(self, (), datas).follow(obstacles(Footprint((), datas)))

    def break_after(self, error: Exception, inputs: Sequence[Tensor]) -> NoReturn:
        """A call with these inputs has failed, and the next one here shares its memory."""
        self._failed_inputs.append(inputs)
        reason = f"an earlier call on the same tensor failed: {error}"
        if not self.group.failure:
            self.group.abort(reason)
        raise CollectiveError(self.group.failure or reason)

    def tell_others(self, error: Exception) -> None:
        """A mistake on this rank alone breaks the group for all."""
        if not isinstance(error, CollectiveError):
            self.group.abort(f"it cannot make its call: {error}")

    def explain(self, error: Exception) -> CollectiveError:
        """What PyTorch's caller is told. It names global ranks."""
        if not isinstance(error, CollectiveError):
            return RefusedCall(
                f"rank {self._names[self.group.rank]} cannot make this call: {error}"
            )
        text = renumber(without_reform(str(error)), self._names)
        if text.startswith("late"):
            text += f"; the process group's timeout is {self.timeout.total_seconds():g} s"
        return type(error)(text)

    def mark_failed(self, outs: Sequence[Tensor], datas: Sequence[Tensor]) -> None:
        """Poison a failed call's outputs, but nothing that it or an earlier one was to read."""
        self._failed_inputs.append(datas)
        inputs = {id(data): data for each in self._failed_inputs.copy() for data in each}
        outs = [out for out in outs if id(out) not in inputs]
        with contextlib.suppress(Exception):  # the tensors may be what was wrong with the call
            poison(views(outs), views(data for data in inputs.values() if not data.is_sparse))

    def _refuse(self, work: Work, error: BaseException) -> NoReturn:
        self.order.forget_failures()
        if isinstance(error, Exception):
            raise work.refuse(error) from error
        work.refuse(InputError(f"it was interrupted by {type(error).__name__}"))
        raise error

    def _limit(self, work: Work, timeout: timedelta) -> None:
        work.timeout = max(timeout, timedelta.resolution)
        if timeout > self.timeout:
            self._own_timeouts[work] = timeout
            self.set_timeout(self.timeout)
            work.when_done(lambda: self._unlimit(work))

    def _unlimit(self, work: Work) -> None:
        del self._own_timeouts[work]
        self.set_timeout(self.timeout)


def _refuse_nan(tensors: Iterable[Tensor]) -> None:
    for tensor in tensors:
        if tensor.is_floating_point() and bool(torch.isnan(tensor).any()):
            raise InputError("its input holds a NaN, and TORCH_DIST_NAN_CHECK is set")


def _nothing() -> None:
    pass
