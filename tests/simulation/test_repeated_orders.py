"""Where switches hash, a dead spine loses a share of the root's orders, whichever way they take."""

from dataclasses import replace

from benchmarks.clusters import leaf_spine, whole_cluster
from tests.simulation.hashing import HashedHost
from tests.simulation.job import Controller, Job, Version
from tests.simulation.network import Network
from tests.simulation.test_promises import finish
from timeweave.plan.api import plan
from timeweave.protocol.agree.messages import Orders

HOSTS, BLOCK = 4, 16
TOPOLOGY = replace(leaf_spine(2, 2, 4, ranks=1), routing="ecmp")


def test_after_one_members_loss_every_answer_leaves_from_several_ports():
    workload = whole_cluster(TOPOLOGY, "all-to-all", 4 * BLOCK * HOSTS)
    network = Network(TOPOLOGY, 1, Controller(Version(plan(workload)[0], "planned")), HashedHost)
    job = Job(network, 2, lambda _: BLOCK)
    job.lingers = True
    finish(job)
    site, ways = job.hosts[0].node.site, set()

    def post_all(some, message, post=site.post_all):
        post(some := list(some), message)
        if type(message) is Orders:
            ways.update(some)

    def ways_of_an_answer(after_s):
        network.run(network.now + after_s)
        ways.clear()
        job.clients[3].member._uplink.insist()
        network.run(network.now + 0.01)
        return len(ways)

    site.post_all = post_all
    assert ways_of_an_answer(5) == 1
    other = job.clients[2].member._uplink
    other.beware()
    other.insist()
    assert ways_of_an_answer(0.1) == 5
    assert ways_of_an_answer(5) == 1
