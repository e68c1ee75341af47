"""Memory files mapped through libc.

Python's own `mmap` keeps a descriptor for each mapping, and cannot map at a chosen address.
"""

from __future__ import annotations

import _thread
import contextlib
import ctypes
import fcntl
import math
import mmap
import os
import time
import weakref

import numpy as np

from timeweave.agent.library import native
from timeweave.errors import InputError
from timeweave.machine import QUICKLY_FREED_BYTES, cores, free_aside, memory_file

HUGE_PAGE_BYTES = mmap.PAGESIZE**2 // 8  # what one page of a page table spans
PAGES_A_THREAD, PAGE_THREADS = 8, min(cores(), 8)  # eight pages take longer than a thread's start
# A virtual machine can take seconds to find a GiB of new pages, which a long step can hide.
PAGES_WAIT_S = 0.1

_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_MADV_REMOVE, _MADV_POPULATE_WRITE, _MADV_COLLAPSE = 9, 23, 25
_MFD_ALLOW_SEALING, _F_ADD_SEALS, _F_GET_SEALS, _F_SEAL_SHRINK = 2, 1033, 1034, 2

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_size_t, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
_libc.munmap.argtypes = (ctypes.c_size_t, ctypes.c_size_t)
_libc.madvise.argtypes = (ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int)


def sealed_file(length: int) -> int:
    """The descriptor of a new memory file that nobody can shorten. Raises OSError."""
    descriptor = memory_file("timeweave", _MFD_ALLOW_SEALING)
    try:
        os.ftruncate(descriptor, length)
        fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_SHRINK)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def view_sealed(descriptor: int, length: int) -> memoryview:
    """Map another process's file, for as long as any slice of the result lives.

    Touching a page past a file's end is fatal, so the file must be long enough, and stay so.
    """
    sealed = fcntl.fcntl(descriptor, _F_GET_SEALS) & _F_SEAL_SHRINK
    if not sealed or os.fstat(descriptor).st_size < length:
        raise InputError(f"the memory file is not sealed at {length} bytes or more")
    return np.asarray(Mapping(descriptor, length)).data


def _unmap(address: int, length: int) -> None:
    """Its pages go a few at a time, since no other thread can map memory meanwhile."""
    for done in range(QUICKLY_FREED_BYTES, length, QUICKLY_FREED_BYTES):
        _libc.madvise(address + done - QUICKLY_FREED_BYTES, QUICKLY_FREED_BYTES, mmap.MADV_DONTNEED)
    _libc.munmap(address, length)


def _map(address: int, length: int, access: int, flags: int, descriptor: int = -1) -> int:
    flags |= _MAP_NORESERVE | (_MAP_FIXED if address else 0)
    if (address := _libc.mmap(address, length, access, flags, descriptor, 0)) == -1:
        raise MemoryError(f"cannot map {length} bytes: {os.strerror(ctypes.get_errno())}")
    return address


def _reserve(length: int) -> int:
    """Unused addresses, which start on a huge page so that the file's can be mapped whole."""
    length += -length % mmap.PAGESIZE
    start = _map(0, length + HUGE_PAGE_BYTES, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    skipped = -start % HUGE_PAGE_BYTES
    _libc.munmap(start, skipped)
    _libc.munmap(start + skipped + length, HUGE_PAGE_BYTES - skipped)
    return start + skipped


class Mapping:
    """A range of addresses that lives as long as any array in it. Raises MemoryError."""

    def __init__(self, descriptor: int, length: int) -> None:
        self.address, self.length = _reserve(length) if length >= HUGE_PAGE_BYTES else 0, length
        try:
            self.map(descriptor)
        except MemoryError:
            if self.address:
                _libc.munmap(self.address, length)
            raise
        self.__array_interface__ = {
            "version": 3,
            "shape": (length,),
            "typestr": "|u1",
            "data": (self.address, False),
        }
        weakref.finalize(self, free_aside, length, _unmap, self.address, length).atexit = False

    def map(self, descriptor: int, sharing: int = mmap.MAP_SHARED) -> None:
        """Put this file behind the addresses."""
        access = mmap.PROT_READ | mmap.PROT_WRITE
        self.address = _map(self.address, self.length, access, sharing, descriptor)
        self._enlarged = bytearray(self.length // HUGE_PAGE_BYTES)  # or tried in vain

    def enlarge_pages(self, offset: int, length: int) -> None:
        """Put these bytes in huge pages, where Linux can (from 6.1). Their values do not change.

        Each process that maps them then takes one fault for 512, and streams them faster.
        Many pages are shared out among threads, which go on alone after `PAGES_WAIT_S`.
        """
        pages = offset // HUGE_PAGE_BYTES, -(-(offset + length) // HUGE_PAGE_BYTES)
        until_s = math.inf
        with contextlib.suppress(RuntimeError):  # there is no thread to be had
            for _ in range(min(self._enlarged.count(0, *pages) // PAGES_A_THREAD, PAGE_THREADS)):
                _thread.start_new_thread(self._enlarge, (*pages, math.inf))
                until_s = time.monotonic() + PAGES_WAIT_S
        self._enlarge(*pages, until_s)

    def _enlarge(self, page: int, end: int, until_s: float) -> None:
        while time.monotonic() < until_s and (page := self._enlarged.find(0, page, end)) >= 0:
            address, self._enlarged[page] = self.address + page * HUGE_PAGE_BYTES, 1
            if not _libc.madvise(address, mmap.PAGESIZE, _MADV_POPULATE_WRITE):  # it needs one
                _libc.madvise(address, HUGE_PAGE_BYTES, _MADV_COLLAPSE)

    def grow(self, offset: int, length: int) -> None:
        """As `enlarge_pages`, but on another thread if the range only extends an earlier one.

        Whoever writes there meanwhile takes small faults. For a wholly new buffer they would cost
        more than the wait (journal/first-row.md).
        """
        pages = self._enlarged[offset // HUGE_PAGE_BYTES : -(-(offset + length) // HUGE_PAGE_BYTES)]
        if not all(pages) and pages[0]:
            with contextlib.suppress(RuntimeError):  # there is no thread to be had
                _thread.start_new_thread(self.enlarge_pages, (offset, length))
                return
        self.enlarge_pages(offset, length)

    def discard(self, address: int, length: int) -> None:
        """Give these whole pages back to the system. Every process then finds zeros there."""
        _libc.madvise(address, length, _MADV_REMOVE)
        self._enlarged = bytearray(len(self._enlarged))

    def touch_pages(self, offset: int, length: int) -> None:
        """As if each were written, while other threads may write too."""
        start = offset - offset % mmap.PAGESIZE
        native.process_touch(self.address + start, offset + length - start, mmap.PAGESIZE)
