"""Senders that start one call on each of several groups, and then wait for all of them."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from timeweave.bench.messages import Spec
from timeweave.bench.payload import Payload
from timeweave.bench.senders import (
    Outcome,
    TimeweaveSender,
    TorchSender,
    bind,
    bind_torch,
    saving_of,
)
from timeweave.bench.token_senders import TokenCall
from timeweave.bench.tokens import TokenPayload
from timeweave.client.group import Group
from timeweave.errors import CollectiveError, OutcomeUnknown

CALL_SEEDS = 1 << 48  # apart, so that no two groups send the same bytes

T = TypeVar("T")
Errors = list[CollectiveError]


class Payloads(Payload):
    """Those of a process's calls, by each one's place in the mix. Each call may fail alone."""

    def __init__(self, parts: Mapping[int, Payload | TokenPayload]) -> None:
        self.parts = parts
        self.failed: set[int] = set()

    def prepare(self, step: int, seed: int) -> None:
        self.failed.clear()
        for number, part in self.parts.items():
            part.prepare(step, seed + number * CALL_SEEDS)
        self.gather_outs()

    def gather_outs(self) -> None:
        self.outs = [out for part in self.parts.values() for out in part.outs]

    def wrong_bytes(self) -> int:
        return sum(
            part.unpoisoned_bytes() if number in self.failed else part.wrong_bytes()
            for number, part in self.parts.items()
        )

    unpoisoned_bytes = wrong_bytes


class MixSender(TimeweaveSender):
    payload: Payloads
    _groups: dict[int, Group]

    def _equip(self) -> None:
        """Each group goes on with those of its ranks that are left."""
        spec, whole = self._spec, self.group
        allocate = np.empty if spec.plain_arrays else whole.empty
        rank_of = {member: rank for rank, member in enumerate(whole.members)}
        self._groups, parts = {}, dict[int, Payload | TokenPayload]()
        for number, call in enumerate(spec.calls):
            left = [place for place, member in enumerate(call.ranks) if member in rank_of]
            ranks = [rank_of[call.ranks[place]] for place in left]
            if ranks and (group := whole.subgroup(ranks, call.name)):
                own = [left[rank] for rank in group.ranks]
                self._groups[number] = group
                parts[number] = (
                    TokenPayload(tokens, np.array(left), group.ranks, call.traffic.payload)
                    if (tokens := call.traffic.tokens)
                    else Payload(call.traffic, own, left, allocate)
                )
        self.payload = Payloads(parts)

    def _bind(self) -> Callable[[], Any]:
        starts = {
            number: TokenCall(self._groups[number], part).bind()
            if isinstance(part, TokenPayload)
            else bind(self._groups[number].start, part, self._spec.reproducible)
            for number, part in self.payload.parts.items()
        }
        return partial(self._each, starts)

    def _each(self, actions: Mapping[int, Callable[[], T]]) -> tuple[dict[int, T], Errors]:
        """A call may fail as it starts, if its group is broken already, or as it is awaited."""
        results, errors = {}, []
        for number, action in actions.items():
            try:
                results[number] = action()
            except CollectiveError as error:
                errors.append(error)
                has_tokens = isinstance(self.payload.parts[number], TokenPayload)
                if has_tokens or not isinstance(error, OutcomeUnknown):  # those return nothing
                    self.payload.failed.add(number)
        return results, errors

    def run(self) -> Outcome:
        started, refused = self._call()
        receipts, failed = self._each({number: it.wait for number, it in started.items()})
        return_s = time.monotonic()
        self.payload.gather_outs()
        if errors := refused + failed:
            raise errors[0]
        fallback = any(receipt.fallback for receipt in receipts.values())
        versions = {self._spec.calls[number].name: it.version for number, it in receipts.items()}
        return Outcome(return_s, "", fallback, versions, saving_of(*receipts.values()))


class TorchMixSender(TorchSender):
    payload: Payloads

    def __init__(self, spec: Spec, host: str, folder: Path) -> None:
        super().__init__(spec, host, folder)
        self._groups, parts = {}, {}
        for number, call in enumerate(spec.calls):
            group = self._torch.distributed.new_group(list(map(spec.hosts.index, call.hosts)))
            if host in call.hosts:
                self._groups[number] = group
                own, members = [call.hosts.index(host)], range(len(call.hosts))
                parts[number] = Payload(call.traffic, own, members, by_host=True)
        self.payload = Payloads(parts)

    def _bind(self) -> Callable[[], Any]:
        starts = [
            bind_torch(self._torch, part, group=self._groups[number], async_op=True)
            for number, part in self.payload.parts.items()
            if isinstance(part, Payload)
        ]
        return lambda: [work.wait() for work in [start() for start in starts]]
