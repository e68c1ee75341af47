"""A drained host should relay nothing, even for a job that has no other way."""

import dataclasses

from msgspec.structs import replace

from tests.open_bugs import still_open
from tests.simulation import job as jobs
from tests.simulation.job import require
from tests.simulation.network import Network
from tests.simulation.test_promises import GBPS, finish
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.remote.messages import GroupOrders

CABLES = ("h0", "a"), ("h1", "b"), ("a", "b"), ("h2", "a"), ("h2", "b")
TRUNK, DRAINED = slice(4, 6), [6, 7, 8, 9]


@still_open("the dealer takes drained links for dead ones, which are a last resort", "^it relayed")
def test_a_drained_host_relays_nothing_once_a_trunk_is_cut(monkeypatch):
    def orders(*fields, **more):
        return replace(GroupOrders(*fields, **more), drained_links=DRAINED)

    monkeypatch.setattr(jobs, "GroupOrders", orders)
    hosts, links = map(Host, ("h0", "h1", "h2")), (Link(*ends, GBPS) for ends in CABLES)
    topology = Topology(tuple(hosts), tuple(links), (Switch("a"), Switch("b")))
    # As the controllers plan, though the job itself avoids nothing.
    planned = plan(Workload(topology, "all-to-all", (0, 1), (1, 1), 160_000, no_relay=(2,)))[0]
    schedule = dataclasses.replace(
        planned, workload=dataclasses.replace(planned.workload, no_relay=())
    )
    network = Network(topology, 1, jobs.Controller(jobs.Version(schedule, "planned")))
    network.factor[TRUNK] = 0, 0
    errors = finish(jobs.Job(network, 1, lambda _: 20_000))
    require(all(errors), "it relayed the step")
