"""What an agent remembers of a connection's calls stays bounded, whatever they are."""

import os
import tracemalloc

import msgspec
import numpy as np
import pytest

from timeweave.agent import ipc, requests
from timeweave.agent.mapping import sealed_file


@pytest.mark.parametrize("passing_segment", [False, True])
@pytest.mark.parametrize("collective", ["all-to-all", "all-gather", "dispatch", "combine"])
def test_calls_that_never_repeat_leave_nothing_behind(monkeypatch, collective, passing_segment):
    monkeypatch.setattr(requests, "MAX_REMEMBERED_CALLS", 10)
    memory, descriptor = requests.SharedMemory(), sealed_file(64)
    memory.share(ipc.Share(0, 64), descriptor)

    def held_bytes_after(numbers):
        for number in numbers:
            segment = number * passing_segment
            if passing_segment:
                memory.share(ipc.Share(segment, 64), descriptor)
            buffers = [ipc.Buffers(ipc.Span(0, 0, 32), ipc.Span(segment, 32, 32))]
            call = ipc.Call(collective, "int8", "", buffers, f"number {number}")
            assert memory.resolve(call, msgspec.msgpack.encode(call))[0].label == call.label
            if passing_segment:
                memory.unshare(segment)
        sizes = sorted(trace.size for trace in tracemalloc.take_snapshot().traces)
        return sum(sizes), sum(sizes[:-1])  # and without the largest block

    tracemalloc.start()
    try:
        batches = range(1, 201), range(201, 1201), range(1201, 2201)
        totals, small = np.diff([held_bytes_after(numbers) for numbers in batches], axis=0).T
        assert max(small) < 30_000
        # A table that is older than the trace may be rebuilt once, which looks like growth.
        assert min(totals) < 30_000
    finally:
        tracemalloc.stop()
        memory.clear()
        os.close(descriptor)
