"""A host's only port drops large packets, so it is heard, and yet can take no part in a step."""

import pytest

from tests.simulation.job import Violation, require
from tests.simulation.test_promises import finish, star, start


@pytest.mark.xfail(strict=True, raises=Violation, reason="the test of contact sends small packets")
def test_a_reform_finds_that_a_host_gets_no_large_packets():
    job = start(star().slowed(100), "all-to-all", 1 << 12)
    network, (root, *_, victim) = job.network, job.hosts
    network.largest[network.fabric.table.links_in[victim.index][0]] = 1500
    assert all(finish(job))
    contact = victim.node.test_contact((root.name, root.incarnation), [root.name, victim.name])
    network.run(network.now + 10)
    require(contact.reached is False, "the reform would admit it, and fail the next step too")


@pytest.mark.xfail(strict=True, raises=Violation, reason="its verdict blames the root")
def test_an_all_gather_blames_the_host_that_gets_none():
    job = start(star().slowed(300), "all-gather", 15000)
    victim = job.hosts[-1]
    job.network.largest[job.network.fabric.table.links_in[victim.index][0]] = 1500
    assert all(finish(job))
    require(all(it.blamed == (victim.name,) for it in job.clients), "another host is blamed")
