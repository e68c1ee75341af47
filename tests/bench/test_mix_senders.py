"""What a benchmark of several groups makes of a step in which one of them fails."""

import numpy as np
import pytest

from benchmarks.clusters import whole_cluster
from tests.client.ranks import Job, everywhere, star
from timeweave.bench.messages import Spec
from timeweave.bench.mix_senders import MixSender
from timeweave.bench.mixes import group_calls, whole_job
from timeweave.bench.rank import checked_step, timed_step
from timeweave.bench.run import Bench, run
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


def test_tokens_and_a_pipelines_sends_run_beside_sums_and_every_byte_is_checked(tmp_path):
    tokens = {"experts": 8, "top_k": 2, "tokens": 16, "token_bytes": 64, "hosts_per_group": 2}
    entries = [
        GroupsEntry("dispatch", **tokens),
        GroupsEntry("combine", **tokens),
        GroupsEntry("send", hosts_per_group=2, size=1024),
        GroupsEntry("reduce-scatter", stride=2, size=4096),
    ]
    mix = mix_of(whole_cluster(topology := star(2, 2), "all-to-all"), entries, tmp_path)
    assert mix.calls[2].workload.matrix.tolist() == (1024 * np.eye(4, k=2)).tolist()
    with api.up(topology, tmp_path / "bed", shaped=False, workers=1) as bed:
        result = run(bed, Bench(whole_job(mix), steps=2, mix=mix))
    assert result.ok and [step.wrong_bytes for step in result.steps] == [0, 0, 0]
    others_bytes, combined_bytes = 2 * 1024 + 2 * 4096, 4 * 16 * 64
    assert min(it.checked_bytes for it in result.steps) > others_bytes + 2 * combined_bytes
