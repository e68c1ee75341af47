"""`torch.use_deterministic_algorithms(True)`."""

import sys

from tests.client.ranks import star
from tests.torch_backend.test_backend import HERE, pytestmark, run  # noqa: F401
from timeweave.testbed import api


def test_every_sum_is_in_rank_order_wherever_the_ranks_are(tmp_path):
    with api.up(star(3, 1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        run(bed, tmp_path, [sys.executable, HERE / "same_bits.py", *"30412"])


# Its trial makes step 1 again in new processes, which must find the same order.
JOB = """
import torch, torch.distributed as dist
from timeweave.client.torch.elastic import Job
from timeweave.client.torch.experts import combine, dispatch
with Job() as job:
    terms, total = torch.randn(4, 1 << 18, generator=torch.manual_seed(0)), torch.zeros(1 << 18)
    for step in job.steps(3, replicated={"total": total}, trial_steps=[1]):
        dist.all_reduce(own := terms[dist.get_rank()].clone())
        assert own.equal((terms[0] + terms[1]) + (terms[2] + terms[3]))
        total += own
        ids, rank = torch.arange(4).repeat(64, 1), dist.get_rank()
        route = dispatch(torch.ones(64, 1), ids, ids.float(), num_experts=4)[3]
        sums = combine(terms[rank].view(256, -1), route)
        assert sums.equal(own.view(4, 64, -1)[rank])
        # Small sums take other routes, to the same bits.
        dist.all_reduce(few := terms[rank, :256].clone())
        assert few.equal(own[:256])
        route = dispatch(torch.ones(4, 1), ids[:4], ids[:4].float(), num_experts=4)[3]
        assert combine(terms[rank, :256].view(16, -1), route).equal(few.view(4, 4, -1)[rank])
"""


def test_a_job_adds_each_hosts_terms_first(tmp_path):
    with api.up(star(2, 2), tmp_path / "state", shaped=False, workers=1) as bed:
        run(bed, tmp_path, [sys.executable, "-c", JOB])
