"""A busy loop of callers does not cost a controller the lead, but a hung one does."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.storage.replicas import eventually
from timeweave.control.storage.replicated.candidacy import HUNG_S

pytestmark = pytest.mark.cluster


def test_a_leader_whose_loop_stands_for_seconds_keeps_the_lead(running):
    leader = running.wait_ready()
    follower, named = (leader + 1) % 3, set()
    assert running.call(leader, "commit", {"leader": b"%d" % leader})  # as a term begins
    with ThreadPoolExecutor(1) as thread:
        hang = thread.submit(running.call, leader, "hang", HUNG_S - 2)
        while not hang.done():
            named.add(running.call(follower, "status")["leader"])
    assert named - {None} == {leader}


def test_a_leader_whose_loop_hangs_gives_the_lead_up(running):
    leader = running.wait_ready()
    others = [index for index in running.all if index != leader]
    with ThreadPoolExecutor(1) as thread:
        thread.submit(running.call, leader, "hang", 600, timeout_s=600)
        try:
            eventually(lambda: running.call(others[0], "status")["leader"] in others)
            running.publish(running.wait_ready(*others), "job", b"goes on")
        finally:
            running.kill(leader)
