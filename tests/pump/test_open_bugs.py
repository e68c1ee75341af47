"""Open bugs of datagrams, between pumps in memory."""

from tests.open_bugs import still_open
from tests.pump.rig import lane_to
from tests.pump.test_datagrams import has_payload, rig, start  # noqa: F401
from tests.simulation.job import require


@still_open("after 0.5 s of silence a channel may use any source port", "^data left by")
def test_a_pause_of_the_receiver_opens_no_port_that_leads_over_an_avoided_link(rig):  # noqa: F811
    near = rig.hosts[0]
    near.pump.allow_ports(lane_to(1), 0b0110)
    carry, near.carry = near.carry, lambda _: []
    finish, until_s = start(rig)[-1], rig.now_s + 2
    rig.until(lambda: rig.now_s > until_s)
    near.carry = carry
    finish()
    others = {it.port for it in near.sent if has_payload(it)} - {1, 2}
    require(not others, f"data left by the ports {sorted(others)}")
