"""What `why` says of steps that ran on simulated links."""

from benchmarks.clusters import leaf_spine
from tests.open_bugs import still_open
from tests.simulated.contest import contest
from tests.simulation.job import require
from timeweave.remote.telemetry import Why
from timeweave.report.why import causes


def test_a_call_that_gave_way_is_said_to_have_done_so():
    def slowest_steps():
        site = tokens._group.clients[0]._group.context.site
        return sorted(site.recent.report(site.world.now()).slow_steps, key=lambda it: it.took_s)

    with contest(leaf_spine(2, 2, 2, ranks=1), slowdown=200) as racks:
        tokens = racks.group("all-to-all", range(4), 8 << 20, priority=1)
        gradients = racks.group("reduce-scatter", range(4), 32 << 20)
        tokens_s, gradients_s = racks.alone_s(tokens, gradients)
        assert not any(step.yielded_s for step in slowest_steps())
        gradients.start()
        racks.spaced_s(tokens, 3, gradients_s / 4)
        gradients.wait_s()
        *higher, lower = slowest_steps()
    assert higher and not any(step.yielded_s for step in higher)
    cause = causes(Why(lower, 0, {}))[0]
    assert "higher priority" in cause.words and 2 * tokens_s < cause.cost_s < 4 * tokens_s


@still_open("a schedule's latency is scaled down with its bytes", "was planned for")
def test_no_step_is_planned_for_less_than_its_latency():
    topology = leaf_spine(2, 2, 2, ranks=1)
    with contest(topology, slowdown=200) as racks:
        tiny = racks.group("all-to-all", range(4), 32)
        racks.alone_s(tiny)
        site = tiny._group.clients[0]._group.context.site
        step, *_ = site.recent.report(site.world.now()).slow_steps
    least_s = 200 * 2 * min(link.latency_us for link in topology.links) / 1e6
    require(step.planned_s >= least_s, f"it was planned for {step.planned_s} s, not {least_s}")
