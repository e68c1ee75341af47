"""Open bugs in keeping data off avoided and drained links, where switches hash."""

import asyncio
from contextlib import contextmanager
from dataclasses import replace

import msgspec
import pytest

from tests.agent.test_routes import simulated, spare, uplink, used
from tests.open_bugs import still_open
from tests.simulated.contest import contest
from tests.simulation.job import require
from tests.survey.test_survey import leaves
from timeweave.control.state.demands import request_for
from timeweave.model.workload import Workload
from timeweave.protocol.fabric import Fabric
from timeweave.protocol.send.rehash import needs_routes

RACKS, EVERY_HOST, SIZE = leaves(2, 2), (0, 1, 2, 3), 2 << 20


def links_of(spine: str) -> tuple[int, ...]:
    return tuple(link for link in range(len(RACKS.rate)) if spine in RACKS.link_name(link))


@contextmanager
def racks():
    with contest(RACKS, slowdown=200, known_routes=True) as them:
        yield them


def job(them, name: str, hosts, avoids: str = ""):
    avoided = links_of(avoids) if avoids else ()
    calls = Workload(RACKS, "all-to-all", hosts, (1,) * len(hosts), SIZE, avoid_links=avoided)
    leader = them.simulation.sender.controller.leader
    submit = leader.submits.submit(name, request_for(calls), leader.changes.begin())
    them.simulation.network.run(60, asyncio.get_running_loop().start(submit).done)
    return them.group("all-to-all", hosts, SIZE, job=name)


def share_on(spine: str, them, caller) -> float:
    """Of that caller's bytes between the racks."""
    wires = them.simulation.network.wires
    before = wires["bytes"].copy()
    caller.start(3).wait_s()
    carried = wires["bytes"] - before
    return carried[list(links_of(spine))].sum() / carried[[*links_of("S0"), *links_of("S1")]].sum()


def test_a_job_alone_keeps_off_the_spine_that_it_avoids():
    with racks() as them:
        them.alone_s(red := job(them, "red", EVERY_HOST, "S0"))
        assert share_on("S0", them, red) < 0.05 and not them.simulation.sender.reported()


@still_open("a host has one mask for the links that any of its groups avoids", "^red has put")
def test_two_jobs_on_the_same_hosts_each_keep_off_their_own_spine():
    with racks() as them:
        red, blue = job(them, "red", EVERY_HOST, "S0"), job(them, "blue", EVERY_HOST, "S1")
        them.alone_s(red, blue)
        blue.start().wait_s()
        share = share_on("S0", them, red)
    require(share < 0.05, f"red has put {share:.0%} on the spine that it avoids")


@still_open("a host has one mask for the links that any of its groups avoids", "^blue has put")
def test_a_spine_that_one_job_avoids_stays_open_to_another_on_its_hosts():
    with racks() as them:
        red, blue = job(them, "red", EVERY_HOST, "S0"), job(them, "blue", EVERY_HOST)
        them.alone_s(blue, red)
        share = share_on("S0", them, blue)
    require(share > 0.2, f"blue has put {share:.0%} on the spine that red avoids")


@still_open("the coordinator knows only what its own host spares", "^called dead")
@pytest.mark.breaks("ratings")
def test_a_spine_that_a_job_on_other_hosts_avoids_is_not_called_dead():
    with racks() as them:
        blue = job(them, "blue", (0, 2))
        them.alone_s(blue)
        them.alone_s(red := job(them, "red", (1, 3), "S0"))
        them.spaced_s(red, 30, 0.05)
        dead = [link for link, left in them.simulation.sender.reported().items() if not left]
    require(not dead, f"called dead: {dead}")


@still_open("drains and ceilings are one set, and it covers the bundle", "^spared are only")
def test_a_drained_spine_is_spared_though_the_other_has_a_ceiling():
    capped = (
        msgspec.structs.replace(it, max_gbps=40) if it.head == "S1" else it for it in RACKS.links
    )
    fabric, drained = Fabric(replace(RACKS, links=tuple(capped)), bytes, 9000), {*links_of("S0")}
    spared = needs_routes(fabric, drained)
    require(spared >= drained, f"spared are only {sorted(spared)}")


@still_open("agents remember a drain for 20 s, and the coordinator does not", "^still unused")
def test_a_link_whose_drain_is_undone_is_used_before_it_could_be_called_dead():
    async def scenario(fabric):
        await spare(fabric, cable := uplink(fabric), 60)
        assert not used(fabric) & cable
        await spare(fabric, frozenset(), 3)
        require(used(fabric) >= cable, "still unused after 3 s")

    simulated(scenario, leaves(3, 2))


def test_one_host_that_sends_to_all_others_in_turn_gets_no_healthy_link_rated_slow():
    with contest(leaves(3, 3), slowdown=4000) as them:
        pairs = [them.group("all-to-all", (4, peer), 480 << 10) for peer in range(8) if peer != 4]
        slow = {}
        for _ in range(30):
            for each in [it.start() for it in pairs]:
                each.wait_s()
            slow |= {k: left for k, left in them.simulation.sender.reported().items() if left < 0.5}
    require(not slow, f"rated slow: {slow}")
