"""The trees that agents get for a job's sums, beside its all-to-alls."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import fabrics
from tests.plan.test_joint import call
from timeweave.plan.forest.whole import plan_whole
from timeweave.plan.options import Options
from timeweave.verify import verify

SHARD_BYTES = 2 << 20


@pytest.mark.parametrize(("varying", "shards"), [(False, 7), (True, 1)])
def test_a_weak_host_gets_its_shard_ready_summed_only_if_counts_vary(varying, shards):
    whole = fabrics.sites(2, 4, 800, 5)
    weak = whole.with_rates(whole.rate * np.where((whole.head == 0) | (whole.tail == 0), 0.6, 1))
    tokens = replace(call(weak, "all-to-all", range(8)), varying=varying)
    gradients = call(weak, "reduce-scatter", range(0, 16, 2), SHARD_BYTES)
    (_, sums), _ = plan_whole([tokens, gradients], Options(streamed=True))
    verify(sums)
    assert sums.link_bytes[weak.head == 0].sum() == pytest.approx(shards * SHARD_BYTES, rel=0.01)


@pytest.mark.parametrize(("latency_us", "shards"), [(5, 32), (500, 8)])
def test_shards_are_summed_within_a_site_if_the_other_is_far(latency_us, shards):
    sites = fabrics.sites(2, 4, 800, latency_us)
    gradients = call(sites, "reduce-scatter", range(0, 16, 2), SHARD_BYTES)
    tokens = call(sites, "all-to-all", range(8))
    (_, sums), _ = plan_whole([tokens, gradients], Options(streamed=True))
    assert sums.link_bytes[-4:].sum() == pytest.approx(shards * SHARD_BYTES, rel=0.01)
