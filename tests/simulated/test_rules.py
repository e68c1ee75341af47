"""The referee notices a run that breaks each of its rules."""

import pytest
from msgspec import structs

from benchmarks import clusters
from benchmarks.simulated import Scene, simulate
from tests.simulated import rules
from tests.simulated.test_many_groups import MIB, racks
from timeweave.protocol.exchange.step import Step

JOB = clusters.whole_cluster(racks(2, 2, 100, "static"), "all-to-all", MIB)


def breaks(rule, on_step=None):
    with pytest.raises(AssertionError, match=f"broke the rules .*'{rule}'"):
        simulate(Scene(JOB, 1, slowdown=100), on_step)


def test_bytes_beyond_the_payload_are_noticed(monkeypatch):
    monkeypatch.setattr(rules, "MOST_SENT", 0.9)
    breaks("thrift")


def test_bytes_long_after_the_last_call_are_noticed():
    def prod_later(step, simulation):
        network, host = simulation.network, simulation.network.hosts[0]
        lane = network.lane_of(next(network.fabric.table.routes(0, 1)))
        host.after(rules.QUIET_AFTER_S + 1, lambda: host.pump.open(lane, prod=True))

    breaks("quiet", prod_later)


def test_a_healthy_link_that_is_rated_slow_is_noticed():
    breaks("ratings", lambda _, it: setattr(it.sender, "reported", lambda: {0: 0.5}))


def test_frames_on_an_avoided_link_are_noticed(monkeypatch):
    close = Step.close

    def close_as_if_avoided(step, committed):
        step.summary = structs.replace(step.summary, avoid_links=[0])
        close(step, committed)

    monkeypatch.setattr(Step, "close", close_as_if_avoided)
    breaks("forbidden")
