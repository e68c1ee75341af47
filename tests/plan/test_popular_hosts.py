"""A job's sums beside all-to-alls in which any host may be the popular one."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import fabrics
from tests.plan.test_joint import call
from timeweave.plan.joint import plan_jointly
from timeweave.plan.options import Options
from timeweave.verify import verify

SHARD_BYTES = 2 << 20


@pytest.mark.parametrize(("varying", "shards"), [(False, 7), (True, 1)])
def test_a_weak_host_gets_its_shard_ready_summed_only_if_counts_vary(varying, shards):
    whole = fabrics.sites(2, 4, 800, 5)
    weak = whole.with_rates(whole.rate * np.where((whole.head == 0) | (whole.tail == 0), 0.6, 1))
    tokens = replace(call(weak, "all-to-all", range(8)), varying=varying)
    gradients = call(weak, "reduce-scatter", range(0, 16, 2), SHARD_BYTES)
    (_, sums), _ = plan_jointly([tokens, gradients], Options(streamed=True))
    verify(sums)
    assert sums.link_bytes[weak.head == 0].sum() == pytest.approx(shards * SHARD_BYTES, rel=0.01)
