"""How a rank's groups and its process end, whatever other threads were doing."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import bed, run  # noqa: F401

pytestmark = [*test_backend.pytestmark, pytest.mark.any_torch]
# ruff: noqa: F811

START = """
import atexit, os, sys, threading, time, torch, torch.distributed as dist
def start():
    dist.init_process_group("timeweave")
    return dist.get_rank()
class SlowShutdown:
    def __del__(self, sleep=time.sleep):
        sleep(2)
sys.slow_shutdown = SlowShutdown()
"""
# Gloo's thread has the last hold on the tensor, and rank 0 keeps Python's lock from it.
GLOO_FREES_LATE = """
rank, gloo = start(), dist.new_group(backend="gloo")
dist.barrier()
time.sleep(0.5 * rank)
sys.setswitchinterval(100)
work = dist.all_reduce(torch.ones(1), group=gloo, async_op=True)
if rank:
    work.wait()
else:
    del work
    until_s = time.monotonic() + 2
    while time.monotonic() < until_s:
        pass
"""
# Rank 0's call ends, and its callback begins, only once Python is exiting.
LATE_CALLBACK = """
begun = threading.Event()
def work(_):
    begun.set()
    time.sleep(1)
rank = start()
dist.barrier()
time.sleep(rank)
future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
if rank:
    future.wait()
else:
    future.then(work)
    atexit.register(begun.wait)
"""
IN_AN_EXIT_HANDLER = """
def last_call():
    try:
        dist.all_reduce(total := torch.ones(1))
        assert total == 2
    except BaseException:
        os._exit(1)
atexit.register(last_call)
start()
"""


@pytest.mark.parametrize(
    "program",
    [
        pytest.param(GLOO_FREES_LATE, id="Gloo's frees a tensor"),
        pytest.param(LATE_CALLBACK, id="a future's runs a callback"),
        pytest.param(IN_AN_EXIT_HANDLER, id="the program's own handler makes a call"),
    ],
)
def test_no_thread_aborts_the_exit(bed, tmp_path, program):
    run(bed, tmp_path, [sys.executable, "-c", START + program], hosts=["b", "c"])


# A rank that goes straight on to another launch must not find the last one's store.
DESTROYED = """
import socket
rank = start()
for _ in range(int(sys.argv[1])):
    dist.new_group()
time.sleep(0.1 + 4 * rank)
dist.barrier()
getattr(dist.distributed_c10d, sys.argv[2])()
if rank == 0:
    with socket.socket() as probe:
        assert probe.connect_ex((os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])))
"""


@pytest.mark.parametrize(
    ("subgroups", "end"),
    [(0, "destroy_process_group"), (1, "destroy_process_group"), (1, "_abort_process_group")],
)
def test_the_store_ends_with_the_last_group(bed, tmp_path, subgroups, end):
    run(bed, tmp_path, [sys.executable, "-c", START + DESTROYED, subgroups, end], hosts=["b", "c"])
