"""Eager calls on the results of functional collectives."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811

# Rank 1 is late, so that rank 0's functional result is still in flight.
IN_FLIGHT = """
import signal, time, torch, torch.distributed as dist
import torch.distributed._functional_collectives as functional
dist.init_process_group("timeweave")
rank, world = dist.get_rank(), dist.group.WORLD
functional.all_reduce(torch.ones(2), "sum", world) + 0
dist.barrier()
signal.alarm(12)
time.sleep(3 * rank)
"""
ON_A_REGISTERED_RESULT = """
with functional.allow_inflight_collective_as_graph_input_ctx():
    y = functional.all_reduce(torch.ones(2), "sum", world)
    dist.all_reduce(y)
    assert (y + 0).tolist() == [4, 4]
"""
ON_AN_EMPTY_RESULT = """
sends, gets = [0, 2], [2 * rank] * 2
y = functional.all_to_all_single(torch.ones(2), gets, sends, world)
dist.all_to_all_single(torch.zeros(2), y, sends, gets)
"""


def run_program(bed, folder, program):
    # On busy cores, unloading PyTorch alone can outlast the alarm.
    ending = "dist.barrier()\ndist.destroy_process_group()\nsignal.alarm(0)"
    run(bed, folder, [sys.executable, "-c", program + ending], hosts=["b", "c"])


def test_an_eager_call_takes_a_registered_functional_result(bed, tmp_path):
    run_program(bed, tmp_path, IN_FLIGHT + ON_A_REGISTERED_RESULT)


def test_an_eager_call_takes_an_empty_functional_result(bed, tmp_path):
    run_program(bed, tmp_path, IN_FLIGHT + ON_AN_EMPTY_RESULT)


# Rank 1 makes Gloo's call only after the barrier.
BESIDE_GLOO = """
gloo, (first, second) = dist.new_group(backend="gloo"), torch.ones(2, 4)
with functional.allow_inflight_collective_as_graph_input_ctx():
    work = dist.all_reduce(first, async_op=True)
    other = rank or dist.all_reduce(second, group=gloo, async_op=True)
    work.wait()
    dist.barrier()
    (dist.all_reduce(second, group=gloo, async_op=True) if rank else other).wait()
dist.barrier()
assert first.eq(2).all() and second.eq(2).all()
assert torch._C._distributed_c10d._get_work_registry_size() == 0
"""


def test_a_wait_is_not_for_gloos_call_on_the_same_storage(bed, tmp_path):
    run_program(bed, tmp_path, IN_FLIGHT.replace("time.sleep(3 * rank)", "") + BESIDE_GLOO)


def test_nor_is_it_after_many_calls_on_that_storage(bed, tmp_path):
    more = "    for _ in range(130):\n        dist.broadcast(first, 0, async_op=True).wait()\n"
    program = BESIDE_GLOO.replace("    work.wait()\n", "    work.wait()\n" + more)
    run_program(bed, tmp_path, IN_FLIGHT.replace("time.sleep(3 * rank)", "") + program)
