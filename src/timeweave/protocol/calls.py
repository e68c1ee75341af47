"""A call as one host sees it: its ranks' buffers, checked against each other."""

from __future__ import annotations

import ctypes
import re
from array import array
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import accumulate
from math import inf

import ml_dtypes  # noqa: F401, as it lets numpy find bfloat16 by its name
import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.errors import InputError
from timeweave.model.membership import Membership
from timeweave.model.routing import TokenKind
from timeweave.model.workload import Collective
from timeweave.protocol.exchange.experts.call import LEAST_ROW_BYTES, TokenCall, experts_in
from timeweave.protocol.exchange.library import native
from timeweave.protocol.sums import Summation
from timeweave.protocol.tuning import GOLDEN
from timeweave.pump.pump import Buffers
from timeweave.remote.messages import PlanKey
from timeweave.remote.rendezvous import name_ranks

VARYING_KEY = "all-to-all varying"
MIN_BLOCK_BYTES = 16
NAMED = 8  # in a list for a person
_WIDENED = " widened x"  # in the key of a reduction whose partial sums are wider than its elements
_NO_FEEDS = (memoryview(b""),) * 2


@dataclass
class RankCall:
    step: int
    collective: Collective | TokenKind
    dtype: str
    op: str
    label: str
    data: memoryview
    out: memoryview
    counts: np.ndarray | None = None  # bytes sent to each rank, then bytes expected from each
    skips_own_block: bool = False  # in an all-to-all: its client copies what it sends itself
    feeds: tuple[memoryview, memoryview] = _NO_FEEDS  # of `data` and `out`, as the pump has them
    leads: bool = False  # its client's call has another step after this one
    packet: bytes = b""  # in which it came

    @property
    def signature(self) -> str:
        """Equal on all ranks, or the step fails. It is quoted in the error."""
        if self.collective in ("dispatch", "combine"):
            return f"{self.collective} ({self.label})"
        sizes = "with counts"
        if self.counts is None:
            sizes = f"{len(self.data)} bytes in and {len(self.out)} out"
        details = self.label, self.op, self.dtype, sizes
        return f"{self.collective} ({', '.join(filter(None, details))})"

    def with_counts(self, ranks: int) -> RankCall:
        """The same bytes, for an even all-to-all that other ranks have called with counts."""
        block, rest = divmod(len(self.data), ranks)
        is_even = self.counts is None and not rest and len(self.data) == len(self.out)
        if self.collective != "all-to-all" or not is_even:
            return self
        return replace(self, counts=np.full(2 * ranks, block, np.int64))


def signature_with_counts(signature: str) -> str:
    return re.sub(r"\d+ bytes in and \d+ out\)$", "with counts)", signature)


def abridge(names: Sequence[str], most: int = NAMED, count: int = 0) -> str:
    """`count` is of all, if these are only the first."""
    more = max(count, len(names)) - most
    return ", ".join(names[:most]) + (f" and {more} more" if more > 0 else "")


def mismatch(signatures: Iterable[tuple[Iterable[int], str]]) -> str:
    """Names the ranks whose call differs from most; empty if all agree."""
    ranks: dict[str, list[int]] = defaultdict(list)
    for some, signature in signatures:
        ranks[signature] += some
    if len(ranks) < 2:
        return ""
    usual, odd = sorted(ranks, key=lambda signature: -len(ranks[signature]))[:2]
    return (
        f"calls do not match: {name_ranks(ranks[odd])} called {odd}, "
        f"but {name_ranks(ranks[usual])} called {usual}"
    )


def plan_size(size: int, ranks: int) -> int:
    """The size to plan for: a power of two for each block, so that few schedules serve all."""
    return ranks << (max(-(-size // ranks), MIN_BLOCK_BYTES) - 1).bit_length()


def plan_key(key: str, size: int, ranks: int) -> PlanKey:
    """What to ask the controllers for, given a call's `key` and its `plan_size`."""
    collective: Collective = key.split()[0]  # type: ignore[assignment]
    if experts := experts_in(key):  # the key fixes the size
        size = experts.tokens * experts.token_bytes
        least_row_bytes = experts.token_bytes // 2 * (experts.token_bytes > LEAST_ROW_BYTES) + 1
        least = (experts.tokens // 2 + 1) * least_row_bytes
        return PlanKey(collective, size, True, experts, calls=(least, size))
    widening = int(key.partition(_WIDENED)[2] or 1)
    least = size // 2 * (size > ranks * MIN_BLOCK_BYTES) // widening + 1
    return PlanKey(collective, size, key == VARYING_KEY, calls=(least, size // widening))


class Roster:
    """A membership's numbering. Hosts have positions, and ranks count on through them."""

    def __init__(self, membership: Membership, host: str) -> None:
        self.membership = membership
        self.id = xxh3_64_intdigest(msgspec.msgpack.encode(membership))
        # In [0, 1). It keeps groups that run one schedule from sending in the same instants.
        self.stagger = membership.members[0].ranks[0] * GOLDEN % 1
        self.hosts = [member.host for member in membership.members]
        self.firsts = [0, *accumulate(len(member.ranks) for member in membership.members)]
        self.size, self.packed_firsts = self.firsts[-1], array("q", self.firsts).tobytes()
        self.me = self.hosts.index(host)
        self.priority = 0  # as this host's ranks gave it. It bears only on paces, so none is agreed

    def ranks(self, position: int) -> range:
        return range(self.firsts[position], self.firsts[position + 1])

    def name(self, position: int) -> str:
        return f"host {self.hosts[position]} ({name_ranks(self.ranks(position))})"


@lru_cache(4)
def count_weights(ranks: int) -> bytes:
    """Each rank's as a sender, and then as a receiver."""
    odd = [xxh3_64_intdigest(i.to_bytes(8, "little")) | 1 for i in range(2 * ranks)]
    return array("Q", odd).tobytes()


class HostCall:
    """Raises InputError if the host's ranks disagree, or their buffers do not fit the call."""

    def __init__(self, roster: Roster, ranks: list[RankCall]) -> None:
        self.roster, self.own = roster, roster.ranks(roster.me)
        if len({call.counts is None for call in ranks}) > 1:
            ranks = [call.with_counts(roster.size) for call in ranks]
        first, signatures = ranks[0], [call.signature for call in ranks]
        if signatures.count(signatures[0]) != len(self.own):
            raise InputError(mismatch(([r], s) for r, s in zip(self.own, signatures, strict=True)))
        self.collective: str = first.collective
        self.signature, self.leads = signatures[0], first.leads
        self.data, self.out = [call.data for call in ranks], [call.out for call in ranks]
        self.skips_own_block = [call.skips_own_block for call in ranks]
        self._feeds = [call.feeds for call in ranks]
        self.counts: np.ndarray | None = None  # local rank x (sent, expected) x rank
        self.packed_counts: bytes | None = None
        self.summation: Summation | None = None
        self.balance = 0
        self.timeout_s = inf  # its callers', which giving way must not make it miss
        self.tokens: TokenCall | None = None
        if first.collective in ("dispatch", "combine"):
            words = [np.zeros(0, np.int64) if c.counts is None else c.counts for c in ranks]
            dtype = first.dtype if first.collective == "combine" else ""
            lengths = [len(buffer) for buffer in self.data + self.out]
            self.tokens = TokenCall(words, roster.firsts, lengths, dtype, first.label, first.op)
            self.collective = "all-to-all"
            self.size, self.key = self.tokens.size, self.tokens.key
        elif first.counts is None:
            self.size = self._check_sizes(first)
            self.key = f"{self.collective} {plan_size(self.size, roster.size)}"
            if (sums := self.summation) and sums.width > sums.dtype.itemsize:
                self.key += f"{_WIDENED}{sums.width // sums.dtype.itemsize}"
        else:
            self.packed_counts = self._check_counts(ranks)
            self.counts = np.ndarray((len(ranks), 2, roster.size), np.int64, self.packed_counts)
            self.size = sum(map(len, self.data)) // len(ranks)
            self.key = VARYING_KEY

    @cached_property
    def buffers(self) -> Buffers:
        return self.buffers_with(())

    def buffers_with(self, scratch: Sequence[memoryview]) -> Buffers:
        buffers = [*self.data, *self.out, *scratch]
        if not any(map(any, self._feeds)):
            return Buffers(buffers)
        inputs, outputs = zip(*self._feeds, strict=True)
        none, unfed = _NO_FEEDS * len(inputs), _NO_FEEDS[:1] * len(scratch)
        return Buffers(buffers, inputs + none + unfed + outputs + unfed)

    @property
    def load_bytes(self) -> int:
        """The most that one of the host's ranks sends or gets. 0 if all hosts' are the same."""
        if self.counts is None and not self.tokens:
            return 0
        sent, got = max(map(len, self.data)), max(map(len, self.out))
        is_broadcast = sent >= (self.roster.size - 1) * got  # which gives its root no more work
        return got if is_broadcast else max(sent, got)

    def counts_for(self, position: int) -> bytes:
        assert self.counts is not None
        return self.counts[:, 0, self.roster.ranks(position)].tobytes()

    def disagreement(self, position: int, counts: bytes) -> str:
        """Names a pair for which a host's `counts_for` this one are not what is expected."""
        assert self.counts is not None
        senders = self.roster.ranks(position)
        sent = np.frombuffer(counts, np.int64).reshape(len(senders), -1)
        expected = self.counts[:, 1, senders].T
        for i, j in np.argwhere(sent != expected)[:1].tolist():
            return (
                f"counts do not match: rank {senders[i]} sends {sent[i, j]} bytes to rank "
                f"{self.own[j]}, which expects {expected[i, j]}"
            )
        return ""

    def _check_sizes(self, call: RankCall) -> int:
        ranks, data, out = self.roster.size, len(call.data), len(call.out)
        size, unit = max(data, out), 1
        if call.collective == "reduce-scatter":
            self.summation = Summation(call.dtype, call.op, ranks)
            unit = self.summation.dtype.itemsize
        fits = {
            "all-to-all": data == out,
            "all-gather": data * ranks == out,
            "reduce-scatter": data == out * ranks,
        }[call.collective]
        if not fits or size % (ranks * unit):
            raise InputError(f"{name_ranks(self.own)}: {call.signature} does not fit {ranks} ranks")
        return size // unit * self.summation.width if self.summation else size

    def _check_counts(self, ranks: list[RankCall]) -> bytes:
        """Sets `balance`, and returns the counts end to end."""
        size, balance = self.roster.size, ctypes.c_uint64()
        packed = [b"" if call.counts is None else call.counts.tobytes() for call in ranks]
        wrong = next((local for local, each in enumerate(packed) if len(each) != 16 * size), -1)
        counts, lengths = b"".join(packed), array("q", map(len, self.data + self.out)).tobytes()
        if wrong < 0:
            where = len(ranks), self.own.start, size
            wrong = native.check_counts(
                counts, lengths, *where, count_weights(size), ctypes.byref(balance)
            )
        if wrong >= 0 or self.collective != "all-to-all":
            rank = self.own[max(wrong, 0)]
            raise InputError(f"rank {rank}: the counts do not add up to the buffers")
        self.balance = balance.value
        return counts
