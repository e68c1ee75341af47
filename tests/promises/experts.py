"""A rank whose calls are dispatches and combines, noted as a varying all-to-all and a sum are."""

from __future__ import annotations

import os
import time
import zlib
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

import timeweave
from tests.promises import record
from tests.promises.rank import Rank, _accepts_a_call, _fingerprint, _hash
from tests.promises.workload import PACKS, SHORT
from timeweave.model.experts import Experts

EXPERTS = Experts(48, 6, 64 if PACKS else 16, 128 if SHORT else 2048, skew=0.6)
WIDTH = EXPERTS.token_bytes // 2
ROUTINGS = 6  # they come again, so that sums of the same terms can be compared
IN_FLIGHT = int(os.environ.get("IN_FLIGHT", 0))  # calls at once; with 0, each is a blocking one


def _joined(*arrays: np.ndarray) -> int:
    return _hash(np.concatenate([np.ascontiguousarray(a).view(np.uint8).ravel() for a in arrays]))


def _started(group: timeweave.Group, method: str, *arguments: object, **more: object) -> Callable:
    """What it returns gives the call's result, or raises its error."""
    if not IN_FLIGHT:
        return partial(getattr(group, method), *arguments, **more)
    try:
        return getattr(group.start, method)(*arguments, **more).wait
    except timeweave.CollectiveError as error:
        return partial(_raise, error)


def _raise(error: Exception) -> None:
    raise error


class ExpertRank(Rank):
    def batches(self, group: timeweave.Group, calls: int | None = None) -> Iterator[None]:
        shared = np.random.default_rng(
            [self._seed, zlib.crc32(self._name.encode()), group.generation]
        )
        while not calls or self._calls < calls:
            self._flights, self._before = [], []
            routings = [int(shared.integers(ROUTINGS)) for _ in range(IN_FLIGHT or 1)]
            trips = [self._there_and_back(group, routing) for routing in routings]
            for ends in zip(*trips, strict=True):
                if errors := [error for end in ends if (error := end())]:
                    raise errors[0]
            time.sleep(self.pause_s(int(shared.integers(1 << 62)) if SHORT else 0))
            yield

    def _there_and_back(self, group: timeweave.Group, routing: int) -> Iterator[Callable]:
        """Starts a dispatch and then its combine, and yields what ends each."""
        me, ranks = group.rank, range(group.size)
        placement = np.arange(EXPERTS.count) * group.size // EXPERTS.count
        ids = [EXPERTS.draw([routing], [routing, rank], EXPERTS.tokens) for rank in ranks]
        ids[routing % group.size][::2] = -1
        own_ids = [np.where((ids[me] >= 0) & (placement[ids[me]] == r), ids[me], -1) for r in ranks]
        comes = [((each >= 0) & (placement[each] == me)).any(axis=1) for each in ids]
        cuts = np.cumsum([mask.sum() for mask in comes])[:-1]

        x = self._fresh(EXPERTS.tokens * WIDTH, np.uint16).reshape(-1, WIDTH)
        weights = self._random.random(ids[me].shape, np.float32)
        goes = ((each >= 0).any(axis=1) for each in own_ids)
        sent = [_joined(x[g], each[g], weights[g]) for g, each in zip(goes, own_ids, strict=True)]
        self._note_call(group, "dispatch", sent)
        handles, wait = [], _started(group, "dispatch", x, ids[me], weights, placement=placement)

        def dispatch() -> tuple:
            outcome = wait()
            handles.append(outcome[3])
            return outcome

        def received(outcome: tuple) -> dict:
            blocks = zip(*(np.split(each, cuts) for each in outcome[:3]), strict=True)
            return {"got": [_joined(*block) for block in blocks]}

        yield partial(self._end, group, dispatch, x, received, handles)

        # Even columns are fresh whole numbers, and odd ones round alike whenever they come.
        terms = np.random.default_rng(me).standard_normal((group.size, EXPERTS.tokens, WIDTH))
        terms[..., ::2] = self._random.integers(-4, 5, terms[..., ::2].shape)
        terms = terms.astype(np.float16) * np.array(comes)[..., None]
        results = terms[np.array(comes)]
        sent = [_fingerprint(block.ravel()) for block in terms]
        floats = f"routing {routing} on rank {me}"
        self._note_call(group, "combine", sent, floats=floats)

        def summed(y: np.ndarray) -> dict:
            return {"got": [_fingerprint(y.ravel())], "rounded": _hash(y[:, 1::2])}

        combine = _started(group, "combine", results, handles[0])
        yield partial(self._end, group, combine, results, summed, handles)

    def _end(
        self,
        group: timeweave.Group,
        call: Callable,
        data: np.ndarray,
        digest: Callable,
        handles: list,
    ) -> timeweave.CollectiveError | None:
        """A call that fails returns nothing, so nothing could pass for its result."""
        before, raised = _hash(data), None
        try:
            outcome, details = "returned", digest(call())
            details |= {
                key: getattr(handles[0].receipt, key)
                for key in ("versions", "fallback", "step", "saved_bytes")
            }
        except timeweave.CollectiveError as error:
            raised, outcome, details = error, "failed", {"got": [], "all_bits_set": True}
            if isinstance(error, timeweave.OutcomeUnknown):
                outcome, details = "unknown", digest(error.result)
            details |= {"error": str(error), "retry_accepted": _accepts_a_call(group)}
        self.note(record.Ended, outcome, input_changed=_hash(data) != before, **details)
        return raised
