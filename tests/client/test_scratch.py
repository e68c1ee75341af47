"""What a job's kept programs take of its agent."""

import os
from contextlib import ExitStack

import numpy as np
import pytest

from timeweave.agent import ipc, requests
from timeweave.agent.mapping import sealed_file
from timeweave.client.buffers.arguments import dtype_name
from timeweave.client.collectives.operations import Programs
from timeweave.client.collectives.programs import Compiler
from timeweave.errors import InputError
from timeweave.remote.quota import Quota


def test_the_small_programs_of_all_groups_share_a_few_files():
    groups, files = [Programs(9, (0,)) for _ in range(8)], set()
    for length in range(1000, 1300):
        for programs in groups * 2:
            out, data = np.ones((2, length), np.float32)
            operation = programs.apply(Compiler.all_reduce, [out], [data], ("sum", False))
            files |= {block.file.number for block in operation.program.scratch}
            programs.give_back(operation)
    assert len(files) <= 8


def test_no_launch_takes_the_mappings_that_another_needs(monkeypatch):
    monkeypatch.setattr(requests, "_mappings", Quota(64))
    with ExitStack() as stack:
        descriptor = sealed_file(1)
        stack.callback(os.close, descriptor)

        def share(group, count):
            memory = requests.SharedMemory()
            stack.callback(memory.clear)
            memory.group = group
            for number in range(count):
                memory.share(ipc.Share(number, 1), descriptor)

        share("job:greedy:0", 20)
        with pytest.raises(InputError, match="no more of this job's"):
            share("job:greedy:1/sub", 20)
        share("job:other:0", 16)


def test_what_a_launch_gives_back_may_be_taken_again():
    quota = Quota(8, held_by=["job:a:0"] * 3)
    assert [quota.take("job:a:0/sub") for _ in range(2)] == [True, False]
    quota.give_back("job:a:0")
    assert quota.take("job:a:1") and quota.take("job:b:0")


def test_records_of_one_width_are_told_apart():
    assert dtype_name(np.dtype("i4,f4")) != dtype_name(np.dtype("f4,i4"))


def test_launches_that_take_all_they_may_leave_room_for_one_more():
    quota = Quota(768)
    for launch in range(12):
        while quota.take(f"job:{launch}:0"):
            pass
    assert all(quota.take("job:small:0") for _ in range(4))
