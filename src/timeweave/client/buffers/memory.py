"""Memory that a client shares with its agent: memfds, so that a crash leaves nothing behind.

Sharing only saves copies, and a program can tell a shared array from another by nothing else. So
where descriptors are short an array is ordinary, and a fork makes every array private.
"""

from __future__ import annotations

import bisect
import contextlib
import itertools
import mmap
import os
import resource
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from timeweave.agent import ipc
from timeweave.agent.mapping import HUGE_PAGE_BYTES, Mapping, sealed_file
from timeweave.client.buffers.arguments import has_gaps
from timeweave.client.buffers.pool import Spares
from timeweave.signals import ignoring_system_errors

MAX_SPARE_SEGMENTS = 32
MAX_SHARED_ARRAYS = 512  # and a quarter of the process's descriptors
SMALL_BYTES = 1 << 20  # such arrays are cheap to copy, and leave half of that to larger ones
ALIGNMENT_BYTES = 64
WORTH_FINDING_BYTES = 1 << 16  # in another library's memory; less is copied in the time of a search
INDEX_WAIT_S = 1.0
EXPECTED_BUFFERS = 3  # of a rank: its input, its output, and room for uneven counts

_numbers = itertools.count()
_index_lock = threading.RLock()
_index: tuple[list[int], list[weakref.ref[Segment]]] = [], []  # users' segments, by address
_expected_bytes = 0  # of the arrays that a submitted job has yet to allocate for its calls


class MemoryFile:
    """A memfd, under the number by which agents know it."""

    def __init__(self, length: int) -> None:
        self.number = next(_numbers)
        self.length = length
        self.descriptor = sealed_file(length)
        self.close = weakref.finalize(self, os.close, self.descriptor)
        self.close.atexit = False


class Segment(Mapping):
    """A mapped file. One for scratch holds no descriptor once an agent has it."""

    def __init__(self, length: int, scratch: bool = False) -> None:
        file = MemoryFile(max(length, 1))
        super().__init__(file.descriptor, file.length)
        self.file: MemoryFile | None = file  # None while it is private
        self.lock = threading.RLock()
        self._scratch = scratch

    @contextlib.contextmanager
    def lending(self, file: MemoryFile) -> Iterator[int]:
        """A descriptor to send to an agent. A restarted agent gets scratch memory in a new file."""
        if not file.close.alive:
            file = self._move_to_new_file()
        yield file.descriptor
        if self._scratch:
            file.close()

    def make_private(self) -> None:
        """Copy on write from now on. No later call uses the file, so only open ones change it."""
        with self.lock:
            if old := self.file:
                self.file = None
                self.map(old.descriptor, mmap.MAP_PRIVATE)

    def share_again(self) -> None:
        """Nobody may write to it meanwhile."""
        with _index_if_free() as is_free, self.lock, ignoring_system_errors():
            if is_free and not self.file and _may_share(self.length):
                self.file = self._move_to_new_file()

    def leave_file(self) -> None:
        """Stay shared, in a file that no agent has yet. Nobody may write to it meanwhile."""
        with self.lock:
            self.file = self._move_to_new_file()

    def _move_to_new_file(self) -> MemoryFile:
        file = MemoryFile(self.length)
        with open(file.descriptor, "wb", closefd=False) as writer:
            writer.write(np.asarray(self).data)
        self.map(file.descriptor)
        return file


@dataclass(slots=True)
class Region:
    """Bytes of a segment, with the file that was behind them when a call began."""

    segment: Segment
    file: MemoryFile
    offset: int
    length: int

    @property
    def array(self) -> np.ndarray:
        return np.asarray(self.segment)[self.offset : self.offset + self.length]

    @property
    def span(self) -> ipc.Span:
        return ipc.Span(self.file.number, self.offset, self.length)

    def catch_up(self) -> None:
        """Fetch what the agent wrote, if a fork or a failure has made the segment private."""
        with self.segment.lock:
            done = self.length if self.file is self.segment.file else 0
            while done < self.length:
                rest = self.array[done:].data
                done += os.preadv(self.file.descriptor, [rest], self.offset + done)


def take_back(lent: Iterable[Region], written: Sequence[Region]) -> None:
    """Keep these bytes at their addresses, where no agent can change them.

    An agent may still write to the `written` regions, so those are copied, and no more. Their
    segment stays shared only if all of it is lent, since its owner may be at work on the rest.
    """
    reach: dict[Segment, int] = defaultdict(int)  # up to here, every byte is lent
    for region in sorted(lent, key=lambda region: region.offset):
        if region.offset <= (end := reach[region.segment]):
            reach[region.segment] = max(end, region.offset + region.length)
    for segment, end in reach.items():
        regions = [region for region in written if region.segment is segment]
        with segment.lock:
            if regions and segment.file and end == segment.length:
                segment.leave_file()
            else:
                segment.make_private()
                for region in regions:
                    segment.touch_pages(region.offset, region.length)


@contextlib.contextmanager
def _index_if_free() -> Iterator[bool]:
    """A signal's handler may have interrupted its holder, and be waiting for this thread."""
    try:
        yield _index_lock.acquire(timeout=INDEX_WAIT_S)
    finally:
        with contextlib.suppress(RuntimeError):  # it is another thread's
            _index_lock.release()


def _living() -> list[Segment]:
    return [segment for reference in _index[1] if (segment := reference())]


def _may_share(length: int) -> bool:
    most = min(MAX_SHARED_ARRAYS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
    return sum(bool(segment.file) for segment in _living()) < most // (1 + (length < SMALL_BYTES))


def expect_calls(call_bytes: int, ranks: int) -> None:
    """The next arrays get their huge pages at once, which a first call would wait for otherwise."""
    global _expected_bytes
    _expected_bytes = EXPECTED_BUFFERS * ranks * call_bytes


def allocate(length: int) -> np.ndarray:
    """Zeroed bytes, which `locate` will find unless too many are shared already."""
    global _index, _expected_bytes
    shared = None
    with _index_if_free() as is_free, ignoring_system_errors():
        if is_free and _may_share(length):
            segment = Segment(length)
            living = sorted([*_living(), segment], key=lambda each: each.address)
            _index = [each.address for each in living], list(map(weakref.ref, living))
            shared = segment
    if shared is None:
        return np.zeros(length, np.uint8)
    if HUGE_PAGE_BYTES <= length <= _expected_bytes:
        _expected_bytes -= length
        shared.enlarge_pages(0, length)
    return np.asarray(shared)[:length]


def is_shared(allocated: np.ndarray) -> bool:
    """Whether an array that `allocate` returned is shared now."""
    return bool(getattr(getattr(allocated.base, "base", None), "file", None))


def _before_fork() -> None:
    _index_lock.acquire()
    for segment in _living():
        segment.make_private()


os.register_at_fork(
    before=_before_fork, after_in_parent=_index_lock.release, after_in_child=_index_lock.release
)


def locate(array: np.ndarray) -> Region | None:
    """Where an agent can use this array in place. It goes by address, so any view is found."""
    addresses, segments = _index
    if not addresses or (base := array.base) is None:
        return None
    if not isinstance(base, np.ndarray) and array.nbytes < WORTH_FINDING_BYTES:
        return None
    flags, length = array.flags, array.nbytes
    if not (length and flags.c_contiguous and flags.aligned) or has_gaps(array.dtype):
        return None
    address = array.ctypes.data
    segment = segments[bisect.bisect(addresses, address) - 1]()
    if segment is None or not 0 <= address - segment.address <= segment.length - length:
        return None
    if not segment.file and length == segment.length:  # the call has all of it
        segment.share_again()
    file = segment.file
    return Region(segment, file, address - segment.address, length) if file else None


class Pool:
    """Scratch segments for one connection."""

    def __init__(self) -> None:
        self._spare: Spares[Segment] = Spares(MAX_SPARE_SEGMENTS)

    def take(self, lengths: list[int]) -> list[Region]:
        """Regions of these lengths, all in one segment."""
        padded = (length + -length % ALIGNMENT_BYTES for length in lengths)
        *offsets, total = itertools.accumulate(padded, initial=0)
        capacity = max(mmap.PAGESIZE, 1 << (total - 1).bit_length())  # untouched pages are free
        segment = self._spare.take(capacity, 4 * capacity) or Segment(capacity, scratch=True)
        assert segment.file, "scratch memory is never detached"
        places = zip(offsets, lengths, strict=True)
        return [Region(segment, segment.file, offset, length) for offset, length in places]

    def give_back(self, segments: list[Segment]) -> None:
        for segment in segments:
            self._spare.give(segment, segment.length)

    def clear(self) -> None:
        self._spare.clear()
