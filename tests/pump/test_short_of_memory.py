"""A process with a limit on its memory loses the run that wants too much, and nothing else."""

import re
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.pump.rig import GROUP, Rig, noise, stream
from timeweave.pump.program import Builder
from timeweave.pump.tables import FOLD, RECEIVE, SEND

SIZE, FRAME = 128 << 20, 64 << 10


def leave_only(free_bytes):
    used_bytes = int(re.search(r"VmData:\s*(\d+)", Path("/proc/self/status").read_text())[1]) << 10
    resource.setrlimit(resource.RLIMIT_DATA, (used_bytes + free_bytes,) * 2)


def keeping(kind):
    """A program that keeps all that it receives, or sums."""
    builder, starts = Builder(1, "float32"), np.arange(0, SIZE, FRAME)
    builder.segments(0, 0, SIZE)
    builder.rows(kind, np.full(len(starts), FRAME), peer=0, key=starts, source=starts)
    return builder


def suffer(case, free_bytes):
    with Rig(3, threads=0) as rig:
        sender, middle, _ = rig.hosts
        large, small, out = np.zeros(SIZE, np.uint8), noise(5000), np.zeros(5000, np.uint8)
        rows = stream(RECEIVE, 0, 1 << 20, 1)
        program = rows.build()
        rows.build = lambda: program
        if case == "relayed":
            middle.dial = lambda lane: None  # so all piles up there
        leave_only(free_bytes)
        if case == "tables":
            with pytest.raises(MemoryError):
                middle.start(rows, [large], 0)
        elif case == "relayed":
            run = sender.start(stream(SEND, 2, SIZE, FRAME), [large], sender.path(1, 2))
            rig.until(lambda: run.lost)
            run.stop(retire=True)
            del middle.dial
            middle.pump.reset(middle.way(2))
            rig.until(lambda: not middle.pump.relay_room())
        else:
            run = middle.start(keeping(FOLD if case == "summed" else RECEIVE), [large], 0)
            if case == "received":
                sender.start(stream(SEND, 1, SIZE, FRAME), [large], sender.path(1))
            rig.until(lambda: middle.errors)
            rig.linger()
            assert [type(error) for error in middle.errors] == [MemoryError] and not run.whole
            run.stop(retire=True)
        middle.pump.open_group(GROUP, 1, 1, middle.errors.append)
        later = middle.start(stream(RECEIVE, 0, 5000, 1000), [out], 0, step=1)
        sender.start(stream(SEND, 1, 5000, 1000), [small], sender.path(1), step=1)
        rig.until(lambda: later.whole)
        assert (out == small).all()


@pytest.mark.parametrize("free_bytes", [8 << 20, 48 << 20])
@pytest.mark.parametrize("case", ["received", "summed", "relayed", "tables"])
def test_the_process_goes_on(case, free_bytes):
    program = f"from tests.pump.test_short_of_memory import suffer; suffer({case!r}, {free_bytes})"
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[2], check=True)
