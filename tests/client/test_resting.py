"""A process tells the controllers of its program's end, if it was a good one."""

import subprocess
import sys

import pytest

PROGRAM = """
import multiprocessing, sys, time
from unittest.mock import Mock

from timeweave.client import resting
from timeweave.remote.rendezvous import Join

resting.AgentSocket = lambda *_: Mock(receive=time.sleep)
resting.Joiner = lambda _: Mock(ask_once=lambda it, _: print(it.job, it.departure.name, flush=True))

def train(end):
    rest = resting.Rest(Mock(), Join(end, "launch", "ticket", "h0", 1, (0,), 2), True)
    if end == "raises":
        raise LookupError
    if end == "resumes":
        rest.end()
    if end in ("exits", "fails"):
        sys.exit(int(end == "fails"))
"""
IN_CHILDREN = """
for end in "returns", "raises", "resumes", "exits", "fails":
    child = multiprocessing.get_context("fork").Process(target=train, args=(end,))
    child.start()
    child.join()
"""


def told_by(main):
    command = [sys.executable, "-c", PROGRAM + main]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a handler of atexit is not given the exit status"
)
def test_a_program_that_exits_with_1_after_a_run_does_not_say_that_it_has_finished():
    assert not told_by("train('fails')")


def test_a_forked_child_tells_that_its_program_has_finished():
    told = told_by(IN_CHILDREN)
    if sys.version_info >= (3, 12):  # which may have handled the exception before any finalizer
        told = [line for line in told if not line.startswith(("raises", "fails"))]
    assert told == ["returns FINISHED", "exits FINISHED"]
