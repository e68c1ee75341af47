"""The agreement's own datagrams do not fill a slow link on which hundreds of calls wait."""

from tests.simulated.contest import contest
from tests.simulated.test_many_groups import KIB, from_hosts, pairs, racks, ready


def test_they_stay_in_proportion_to_the_payload():
    count, block_bytes = 400, 8 * KIB
    with contest(racks(1, 2, 10, "ecmp"), slowdown=4000) as scene:
        groups, network = pairs(scene, count, (0, 1), block_bytes), ready(scene)
        for group in [group.start() for group in groups]:
            group.wait_s()
        assert from_hosts(network) < 2 * 2 * count * block_bytes
