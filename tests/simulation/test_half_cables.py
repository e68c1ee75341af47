"""One of a host's ports only sends, and the other only receives."""

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.simulation.test_ports_and_relays import on_two_rails
from tests.simulation.test_promises import finish


@still_open("answers return by the same rail", "every pair has a path")
def test_steps_go_out_by_one_port_and_come_in_by_the_other():
    job = on_two_rails()
    names = list(map(job.network.topology.link_name, range(len(job.network.factor))))
    for link in "a->h2", "h2->b":
        job.network.factor[names.index(link)] = 0
    errors = finish(job)
    assert not any(errors) or job.network.now < 30
    require(not any(errors), "a step failed, though every pair has a path each way")
