"""The timer of a short call does not run while a rank has yet to make it."""

import time

import numpy as np
import pytest

from tests.client.ranks import Job, succeed

pytestmark = pytest.mark.cluster

LATE_S = 33


def barrier(group, late):
    time.sleep(LATE_S * (group.rank == late))
    group.barrier()
    return True


def subgroup(group, late):
    time.sleep(LATE_S * (group.rank == late))
    with group.subgroup([0, 1, 2]) as made:
        made.barrier()
    return True


def message(group, late, source, target, named):
    data = np.array([group.rank])
    time.sleep(LATE_S * (group.rank == late))
    if group.rank == source:
        group.send(data, target)
    elif group.rank == target:
        group.recv(data, source if named else None)
    group.barrier()
    return group.rank != target or data[0] == source


def test_no_kind_of_call_fails_for_waiting_over_30_s_for_a_rank(bed):
    programs = [(program, late) for program in (barrier, subgroup) for late in (0, 1, 2)]
    for source, target in (0, 2), (2, 0), (1, 2):
        ends = source, target
        programs += [(message, late, *ends, named) for late in ends for named in (True, False)]

    def launch(entry):
        program, *arguments = entry
        with Job(bed, [1, 2], arrival_timeout_s=120).groups() as groups:
            return all(succeed(lambda group: program(group, *arguments), groups))

    assert all(succeed(launch, programs))
