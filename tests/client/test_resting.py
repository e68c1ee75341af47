"""A process tells the controllers of its program's end, if it was a good one."""

import subprocess
import sys

from tests.client.ranks import succeed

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
ENDINGS = {"fails": "sys.exit(1)", "raises": "raise LookupError", "exits": "sys.exit(0)"}
ENDED, LOST, FAILED = 10, 11, 12
AFTER_A_RUN = """
import sys, timeweave

given = {where} | dict(host="h" + sys.argv[1], ranks=[int(sys.argv[1])], spares=1)
try:
    timeweave.run(timeweave.State(), lambda *_: None, lambda *_: None, 20, **given)
except timeweave.TimeweaveError as error:
    kinds = timeweave.JobEnded, timeweave.StateError, timeweave.CollectiveError
    sys.exit(10 + [isinstance(error, kind) for kind in kinds].index(True))
{ending}
"""


def told_by(main):
    command = [sys.executable, "-c", PROGRAM + main]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()


def codes_of(bed, ranks, ending):
    """The launch has three ranks, of which the last is a spare."""
    where = {"state_dir": str(bed.folder), "size": 3, "launch": ending, "launch_id": "id"}
    program = AFTER_A_RUN.format(where=where, ending=ENDINGS[ending])
    children = [subprocess.Popen([sys.executable, "-c", program, str(rank)]) for rank in ranks]
    try:
        return [child.wait(120) for child in children]
    finally:
        for child in children:
            child.kill()


def test_a_program_that_exits_with_1_after_a_run_does_not_say_that_it_has_finished(bed):
    def codes(ending):
        return codes_of(bed, [0, 1, 2], ending) + codes_of(bed, [1], ending)

    assert dict(zip(ENDINGS, succeed(codes, ENDINGS), strict=True)) == {
        "fails": [1, 1, FAILED, LOST],
        "raises": [1, 1, FAILED, LOST],
        "exits": [0, 0, ENDED, ENDED],
    }


def test_a_forked_child_tells_that_its_program_has_finished():
    told = told_by(IN_CHILDREN)
    if sys.version_info >= (3, 12):  # which may have handled the exception before any finalizer
        told = [line for line in told if not line.startswith(("raises", "fails"))]
    assert told == ["returns FINISHED", "exits FINISHED"]
