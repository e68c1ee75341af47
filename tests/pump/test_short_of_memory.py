"""A process with a limit on its memory loses the run that wants too much, and nothing else."""

import re
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.pump.rig import GROUP, Rig, noise, stream
from timeweave.machine import memory_groups
from timeweave.pump.library import heed_limits, native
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


def suffer(case, free_bytes, leave_only=leave_only):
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


def in_a_process(call):
    program = f"from tests.pump.test_short_of_memory import *; {call}"
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[2], check=True)


@pytest.mark.parametrize("free_bytes", [8 << 20, 48 << 20])
@pytest.mark.parametrize("case", ["received", "summed", "relayed", "tables"])
def test_the_process_goes_on(case, free_bytes):
    in_a_process(f"suffer({case!r}, {free_bytes})")


def enter_cgroup(root, free_bytes, version=2, limit=1 << 30, cached_bytes=0, swap_kib=0):
    """A mock of the kernel's files. The limit is on the group that encloses the process's own."""
    used, cache = (1 << 30) - free_bytes, f"inactive_file {cached_bytes}\n"
    files = {
        "proc/self/cgroup": "0::/pod/agent\n",
        "sys/fs/cgroup/pod/memory.max": limit,
        "sys/fs/cgroup/pod/memory.current": used,
        "sys/fs/cgroup/pod/memory.stat": f"anon 1\nfile {used}\n{cache}active_file 0\n",
    }
    if version == 1:
        files = {
            "proc/self/cgroup": "4:memory:/pod/agent\n1:cpu:/\n0::/\n",
            "sys/fs/cgroup/memory/pod/memory.limit_in_bytes": limit,
            "sys/fs/cgroup/memory/pod/memory.usage_in_bytes": used,
            "sys/fs/cgroup/memory/pod/memory.stat": f"rss 0\ntotal_{cache}total_active_file 0\n",
        }
    for name, text in (files | {"proc/meminfo": f"SwapTotal:   {swap_kib} kB\n"}).items():
        Path(root, name).parent.mkdir(parents=True, exist_ok=True)
        Path(root, name).write_text(str(text))
    heed_limits(memory_groups(Path(root)))
    return bool(native.pump_has_memory(0))


@pytest.mark.parametrize("case", ["received", "summed", "relayed", "tables"])
def test_so_it_does_in_a_cgroup_that_would_kill_it(case, tmp_path):
    in_a_process(f"suffer({case!r}, 8 << 20, lambda free: enter_cgroup('{tmp_path}', free))")


@pytest.mark.parametrize(
    ("group", "has_room"),
    [
        ("version=1", False),
        ("version=1, cached_bytes=1 << 25", True),
        ("cached_bytes=1 << 25", True),
        ("limit='max'", True),
        ("swap_kib=1 << 20", True),
    ],
)
def test_a_cgroup_is_full_only_if_the_kernel_can_make_no_room(group, has_room, tmp_path):
    in_a_process(f"assert enter_cgroup('{tmp_path}', 8 << 20, {group}) is {has_room}")


def test_a_cgroup_that_shows_only_its_limit_is_passed_over(tmp_path):
    for name, text in ("proc/self/cgroup", "0::/\n"), ("sys/fs/cgroup/memory.max", "1024"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text)
    assert memory_groups(tmp_path) == []
