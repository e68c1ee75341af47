"""An etcd cluster that most controllers have left may keep a quorum, which counts for nothing."""

import asyncio
import os
import signal
from types import SimpleNamespace

import pytest

from tests.storage.replicas import NoAnswer, eventually
from tests.storage.test_replicated import etcd_of
from timeweave.control.storage.replicated.admission import Sponsors
from timeweave.control.storage.replicated.neighbours import Neighbours
from timeweave.control.storage.replicated.peers import Phase, Report
from timeweave.control.waking import Signal
from timeweave.errors import Unavailable

of_five = pytest.mark.parametrize("running", [5], indirect=True)


def found_with_three_voters(running, fault):
    """Two of them are then a quorum to etcd, though they are no majority of the controllers."""
    running.publish(0, "old", b"0")
    fault(3, 4)
    os.kill(etcd_of(running, 0), signal.SIGKILL)
    running.publish(0, "before", b"1")
    running.wait_ready(0, 1, 2)


@of_five
@pytest.mark.cluster
def test_it_neither_answers_nor_gains_a_majority_from_an_empty_disk(running):
    found_with_three_voters(running, lambda *these: running.signal(signal.SIGSTOP, *these))
    assert running.fetch(0, "before") and running.fetch(1, "before")
    running.signal(signal.SIGSTOP, 0, 1)
    running.signal(signal.SIGCONT, 3, 4)
    running.publish(2, "since", b"2")
    running.wait_ready(2, 3, 4)

    running.signal(signal.SIGSTOP, 2, 3)
    running.kill(4)
    running.swap_disk(4, "empty")
    running.start(4)
    running.signal(signal.SIGCONT, 0, 1)
    for call in [("get", "since"), ("commit", {}, {"since": 0}), ("commit", {"late": b"3"})]:
        with pytest.raises(NoAnswer):
            running.call(0, *call)
    assert "waiting for every" in eventually(lambda: running.call(4, "status"))["detail"]

    running.signal(signal.SIGCONT, 2, 3)
    assert [running.fetch(index, "since") for index in running.all] == [b"2"] * 5


@of_five
@pytest.mark.cluster
def test_controllers_that_may_not_join_it_found_another(running):
    found_with_three_voters(running, running.kill)
    running.kill(2)
    running.start(2, 3, 4)
    assert running.fetch(4, "before") == b"1"


def sponsors_among(heard, now):
    """Controller 0 of three. The others' generations are as last `heard`, and as they are `now`."""

    def report(index, generation):
        return Report(index, "", Phase.VOTING, 1, 1, generation, bool(generation), False, [])

    def peer(index):
        return SimpleNamespace(
            index=index, report=lambda: asyncio.sleep(0, report(index, now[index]))
        )

    neighbours = Neighbours(list(map(peer, range(3))), 0, Signal())
    neighbours.reports = {index: report(index, heard[index]) for index in (1, 2)}
    return Sponsors(neighbours)


def test_one_that_has_just_started_joins_only_where_a_majority_votes_now():
    assert not sponsors_among([0, 7, 0], [0, 7, 0]).latest()
    with pytest.raises(Unavailable, match="majority"):
        asyncio.run(sponsors_among([0, 7, 7], [0, 7, 0]).choose())
    asyncio.run((sponsors := sponsors_among([0, 7, 7], [0, 7, 7])).choose())
    assert sponsors.least == 7


def test_one_that_was_halted_for_a_generation_joins_no_earlier_founder():
    sponsors = sponsors_among([0, 7, 8], [0, 7, 8])
    sponsors.promise(8)
    assert [report.index for report in sponsors.latest()] == [2]
    sponsors.promise(9)
    assert not sponsors.latest()
