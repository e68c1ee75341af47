"""A launch keeps its direct schedule after one of its ranks has left."""

from functools import partial

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.simulation.test_direct import on_a_star, subgroup
from tests.simulation.test_promises import finish
from timeweave.model.membership import Departure


def test_a_new_subgroup_needs_no_controller_after_a_rank_has_left():
    world = on_a_star()
    last = world.clients[-1]
    last.host.after(0, partial(last.group.leave, last, "has left", departure=Departure.EXITED))
    world.network.run(60)
    world.network.controller.is_down = True
    assert not any(finish(subgroup(world, "all-to-all", 2, lambda _: 8, [1, 2])))


@still_open("a group that a fault has ended bequeaths no schedule", "^the call failed.*schedule")
def test_nor_after_a_host_has_died():
    world = on_a_star()
    world.clients[-1].host.kill()
    world.network.run(60)
    world.network.controller.is_down = True
    errors = finish(subgroup(world, "all-to-all", 2, lambda _: 8, [1, 2]))
    require(not any(errors), f"the call failed: {errors}")
