"""What a benchmark sends at each step, and the check of what arrives.

Every block is cut from one pool of values, at places that are a hash of its sender, its
receiver, its offset and the step. So data is fresh at the cost of a copy, a receiver works out
what it should hold with no messages, and a misplaced or stale piece passes once in a million.
"""

from __future__ import annotations

import ctypes
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache, cached_property
from pathlib import Path

import ml_dtypes
import msgspec
import numpy as np

from timeweave.bench import tensors
from timeweave.bench.tokens import Tokens, with_tokens
from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.mix import Skew
from timeweave.model.workload import Collective, Workload
from timeweave.model.workload_checks import check_workload

POOL_PLACES = 1 << 20
PIECE_ELEMENTS = 1 << 17
EVERYONE = 1 << 20  # the receiver of an all-gather's block
DTYPES = ("uint8", "float32", "bfloat16")
FILL, COMPARE, ADD = range(3)

Allocator = Callable[[int, np.dtype], np.ndarray]

_walk_blocks = ctypes.CDLL(str(Path(__file__).with_name("native.so"))).walk_blocks
_walk_blocks.restype = ctypes.c_int64


def scaled(workload: Workload, size: int) -> Workload:
    """The workload at another size. A matrix is scaled so that its mean row is `size` bytes."""
    if workload.experts:
        return with_tokens(workload, workload.hosts, size // workload.experts.token_bytes)
    if workload.matrix is None:
        return check_workload(replace(workload, size=size))
    factor = size * len(workload.matrix) / max(float(workload.matrix.sum(dtype=np.float64)), 1)
    matrix = np.rint(workload.matrix * factor).astype(np.int64)
    return check_workload(replace(workload, matrix=matrix))


def element_type(workload: Workload, name: str = "") -> np.dtype:
    """By default a sum is of floats, if its blocks can hold them, and all else is bytes."""
    blocks = (
        (workload.size or 0) // sum(workload.ranks) if workload.matrix is None else workload.matrix
    )
    if not name:
        name = "float32" if workload.collective == "reduce-scatter" and blocks % 4 == 0 else "uint8"
    dtype = np.dtype(ml_dtypes.bfloat16 if name == "bfloat16" else name)
    require(
        not np.any(blocks % dtype.itemsize),
        f"what one rank sends to another must be a whole number of {name} elements",
    )
    return dtype


class Traffic(msgspec.Struct, frozen=True):
    """A workload as each rank program needs it."""

    collective: Collective
    ranks: tuple[int, ...]  # of each host
    block_bytes: int = 0  # from one rank to one rank, where there is no matrix
    matrix_file: str = ""
    reshuffle: bool = False
    dtype_name: str = "uint8"
    skew: Skew | None = None  # deals each rank's blocks afresh at every step
    tokens: Tokens | None = None  # in place of a block or a matrix
    payload: str = tensors.RANDOM
    all_reduce: bool = False  # every rank gets all of the reduce-scatter's sums

    @classmethod
    def of(
        cls,
        workload: Workload,
        reshuffle: bool,
        folder: Path,
        dtype: str = "",
        payload: str = tensors.RANDOM,
    ) -> Traffic:
        """Saves the workload's matrix, if it has one, in `folder`."""
        dtype = element_type(workload, dtype).name
        if workload.matrix is None:
            assert workload.size is not None
            block_bytes = workload.size // sum(workload.ranks)
            return cls(
                workload.collective, workload.ranks, block_bytes, dtype_name=dtype, payload=payload
            )
        path = folder / "matrix.npy"
        counts = workload.matrix.astype(np.int64) // np.dtype(dtype).itemsize
        np.save(path, np.stack((counts, counts.T)))
        return cls(
            workload.collective, workload.ranks, 0, str(path), reshuffle, dtype, payload=payload
        )

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(self.dtype_name)

    @property
    def has_counts(self) -> bool:
        return bool(self.matrix_file or self.skew or self.tokens)

    @property
    def hosts_differ(self) -> bool:
        """Whether some hosts send one another more than others do."""
        return self.has_counts or len(set(self.ranks)) > 1

    @property
    def changes(self) -> bool:
        """Whether each step has counts of its own."""
        return self.reshuffle or bool(self.skew)

    def columns(self, step: int) -> np.ndarray:
        """The matrix's column that each rank receives at this step."""
        size = sum(self.ranks)
        if not self.reshuffle:
            return np.arange(size)
        return np.random.default_rng(step % 2**32).permutation(size)


@cache
def _pool(dtype: np.dtype, limit: int) -> np.ndarray:
    """Whole numbers within `limit` of zero, or, with no limit, any bits."""
    rng, length = np.random.default_rng(0), POOL_PLACES + PIECE_ELEMENTS
    if limit:
        return tensors.whole_numbers(limit, length, dtype)
    return np.frombuffer(rng.bytes(length * dtype.itemsize), dtype)


@cache
def _tensor_pool(payload: str, dtype: np.dtype) -> np.ndarray:
    return tensors.values(payload, dtype, POOL_PLACES + PIECE_ELEMENTS)


def _limit(traffic: Traffic, by_host: bool) -> int:
    """Floats are small enough for their sum to be exact in any order.

    Timeweave sums bfloat16 in float32 and rounds once. Baselines round at every hop, and so get
    terms whose every partial sum fits bfloat16's 8 bits.
    """
    if traffic.collective != "reduce-scatter" or traffic.dtype_name == "uint8":
        return 0
    if traffic.dtype_name == "float32":
        return 2**24 // sum(traffic.ranks)
    return max(2**8 // len(traffic.ranks), 1) if by_host else 2**8


class Payload:
    """The buffers of one process. `own` and `members` are ranks' rank ids.

    With `by_host` they are hosts instead, each with all its ranks' bytes in one buffer.
    """

    def __init__(
        self,
        traffic: Traffic,
        own: Sequence[int],
        members: Sequence[int],
        allocate: Allocator = np.empty,
        by_host: bool = False,
    ) -> None:
        if by_host and traffic.collective != "all-to-all" and len(set(traffic.ranks)) > 1:
            raise InputError("this baseline needs the same number of ranks on every host")
        self.traffic = traffic
        self._own, self._members = np.array(own), np.array(members)
        self._by_host = by_host
        self._allocate = allocate
        self._limit = _limit(traffic, by_host)
        # A baseline's sums stay whole numbers: it rounds too often for any others to be checked.
        self._is_tensor = traffic.payload != tensors.RANDOM and not (by_host and self._limit)
        self._pool = (
            _tensor_pool(traffic.payload, traffic.dtype)
            if self._is_tensor
            else _pool(traffic.dtype, self._limit)
        )
        self._matrices = np.load(traffic.matrix_file, "r") if traffic.matrix_file else None
        self._arenas = [allocate(0, traffic.dtype), allocate(0, traffic.dtype)]
        self._touched = [0, 0]
        self._seed = 0
        self.datas: list[np.ndarray] = []
        self.outs: list[np.ndarray] = []
        self.sent = self.expected = np.zeros((0, 0), np.int64)  # elements, [own, member]

    def prepare(self, step: int, seed: int) -> None:
        """Set the counts for `step`, and fill the inputs with data unique to `seed`."""
        self._seed = seed
        collective = self.traffic.collective
        if self.traffic.changes or not self.datas:
            self.sent, self.expected = self._counts(step)
            scatters = collective == "reduce-scatter" and not self.traffic.all_reduce
            received = self.expected[:, :1] if scatters else self.expected
            self.datas = self._carve(0, self._blocks_sent.sum(axis=1))
            self.outs = self._carve(1, received.sum(axis=1))
        receivers = EVERYONE if collective == "all-gather" else self._members
        for rank, data, counts in zip(self._own, self.datas, self._blocks_sent, strict=True):
            self._walk(FILL, data, self._pool, rank, receivers, counts)
            if self._limit and not self._is_tensor:
                tensors.scatter(data.reshape(len(counts), counts[0]))

    @property
    def _blocks_sent(self) -> np.ndarray:
        return self.sent[:, :1] if self.traffic.collective == "all-gather" else self.sent

    def wrong_bytes(self) -> int:
        """How many bytes of the outputs are not what the last prepared step should give."""
        collective, wrong = self.traffic.collective, 0
        for rank, out, counts in zip(self._own, self.outs, self.expected, strict=True):
            if collective == "reduce-scatter":
                owners = self._members if self.traffic.all_reduce else [rank]
                for owner, sums in zip(owners, np.split(out, len(owners)), strict=True):
                    wrong += self._wrong_sum_bytes(owner, sums, counts)
            else:
                receiver = EVERYONE if collective == "all-gather" else rank
                wrong += self._walk(COMPARE, out, self._pool, self._members, receiver, counts)
        return wrong

    @cached_property
    def _terms(self) -> np.ndarray:
        """The pool, in the type that it is summed in."""
        return self._pool.astype(np.float32, copy=False) if self._limit else self._pool

    def _wrong_sum_bytes(self, rank: int, out: np.ndarray, counts: np.ndarray) -> int:
        def sum_of(terms: np.ndarray) -> np.ndarray:
            total = np.zeros(len(out), terms.dtype)
            self._walk(ADD, total, terms, self._members, rank, counts)
            return total

        total = sum_of(self._terms)
        if self._is_tensor and self._limit:
            # Each addition, here and in the call, is off by at most half of `eps` of this sum.
            slack = len(counts) * np.finfo(np.float32).eps * sum_of(abs(self._terms))
            return tensors.wrong_sum_bytes(out, total, slack)
        total = tensors.scattered_sums(total) if self._limit else total
        right = total.astype(out.dtype, copy=False)
        return int(np.count_nonzero(out.view(np.uint8) != right.view(np.uint8)))

    def unpoisoned_bytes(self) -> int:
        """How many bytes of a failed step's outputs could be mistaken for a result."""
        return sum(int(np.count_nonzero(out.view(np.uint8) != 0xFF)) for out in self.outs)

    def _counts(self, step: int) -> tuple[np.ndarray, np.ndarray]:
        traffic, own, members = self.traffic, self._own, self._members
        if traffic.tokens:
            sent = traffic.tokens.host_bytes(step, own[0])
            return sent[own], sent.T[own]
        if traffic.skew:
            count = sum(traffic.ranks)
            matrix = traffic.skew.matrix(count, count * traffic.block_bytes, step)
            self._matrices = np.stack((matrix, matrix.T)) // traffic.dtype.itemsize
        if self._matrices is None:
            block = traffic.block_bytes // traffic.dtype.itemsize
            counts = np.full((len(own), len(members)), block)
            if self._by_host:
                ranks = np.array(traffic.ranks)
                counts *= ranks[members] * (
                    ranks[own[0]] if traffic.collective == "all-to-all" else 1
                )
            return counts, counts
        by_sender, by_receiver = self._matrices
        columns = traffic.columns(step)
        if not self._by_host:
            return by_sender[own][:, columns[members]], by_receiver[columns[own]][:, members]
        firsts = np.cumsum((0, *traffic.ranks))
        local = np.arange(firsts[own[0]], firsts[own[0] + 1])
        sent, expected = by_sender[local][:, columns], by_receiver[columns[local]]
        both = np.add.reduceat([sent.sum(axis=0), expected.sum(axis=0)], firsts[:-1], axis=1)
        return both[:1], both[1:]

    def _carve(self, arena: int, lengths: np.ndarray) -> list[np.ndarray]:
        """Consecutive buffers in memory that is kept, so that no step pays for page faults."""
        ends = np.cumsum(lengths).tolist()
        if ends[-1] > len(self._arenas[arena]):
            room = 8 if self.traffic.changes else 1  # untouched pages cost nothing
            self._arenas[arena] = self._allocate(room * ends[-1], self.traffic.dtype)
            self._touched[arena] = 0
        self._arenas[arena][self._touched[arena] : ends[-1]] = 0
        self._touched[arena] = max(self._touched[arena], ends[-1])
        return np.split(self._arenas[arena][: ends[-1]], ends[:-1])

    def _walk(
        self,
        action: int,
        buffer: np.ndarray,
        pool: np.ndarray,
        senders: np.ndarray | int,
        receivers: np.ndarray | int,
        counts: np.ndarray,
    ) -> int:
        """See native/payload.c."""
        blocks = np.empty((len(counts), 3), np.int64)
        blocks[:, 0], blocks[:, 1], blocks[:, 2] = senders, receivers, counts
        source = _Pool(pool.ctypes.data, pool.itemsize, POOL_PLACES, PIECE_ELEMENTS)
        seed, count = ctypes.c_uint64(self._seed), ctypes.c_int64(len(blocks))
        return _walk_blocks(action, buffer.ctypes, ctypes.byref(source), seed, blocks.ctypes, count)


class _Pool(ctypes.Structure):
    _fields_ = (
        ("values", ctypes.c_void_p),
        *((name, ctypes.c_int64) for name in ("itemsize", "places", "piece_elements")),
    )
