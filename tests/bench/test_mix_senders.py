"""What a benchmark of several groups makes of a step in which one of them fails."""

import pytest

from benchmarks.clusters import whole_cluster
from tests.client.ranks import Job, everywhere, star
from timeweave.bench.messages import Spec
from timeweave.bench.mix_senders import MixSender
from timeweave.bench.mixes import group_calls
from timeweave.bench.rank import checked_step, timed_step
from timeweave.model.groups_file import GroupsEntry, mix_of
from timeweave.testbed import api

pytestmark = pytest.mark.cluster


def test_a_group_that_is_broken_before_its_call_leaves_no_wrong_bytes(tmp_path):
    topology, entries = star(2, 2), [GroupsEntry("all-to-all", stride=2, size=4096)]
    mix = mix_of(whole_cluster(topology, "all-to-all"), entries, tmp_path)
    calls = group_calls(mix, tmp_path, "", "random")
    spec = Spec("timeweave", calls[0].traffic, calls[0].hosts, calls=calls)
    with api.up(topology, tmp_path / "bed", shaped=False, workers=1) as bed:
        job = Job(bed, [2, 2], per_host=True)
        with job.groups() as groups:

            def step(group):
                sender = MixSender(spec)
                sender.enter(group)
                sender.prepare(0, 1)
                group.barrier()
                sender._groups[0].abort("the test broke it")
                timed = timed_step(sender, 1)
                assert "the test broke it" in timed.error
                assert sender.payload.failed == {0}
                return checked_step(sender, timed).wrong_bytes

            assert everywhere(step, groups) == [0, 0]
