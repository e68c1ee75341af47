"""The benchmark of a whole training step."""

import importlib.util
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from benchmarks import training_step
from benchmarks.clusters import leaf_spine
from benchmarks.training_rank import Layout


def test_every_rank_is_in_one_group_of_each_kind():
    groups = Layout(16).groups
    for kind in groups.values():
        assert sorted(rank for group in kind for rank in group) == list(range(16))
    assert (groups["expert"][0], groups["pipeline"][0]) == ([0, 1, 4, 5], [0, 8])


def test_the_bound_covers_at_least_the_pipelines_bytes():
    """Four ranks in each rack send their activations to the other, twice a step."""
    topology, unit_bytes = leaf_spine(2, 2, spines=2, ranks=2), 1 << 20
    bed = SimpleNamespace(topology=topology, rates=lambda: topology.rate, efficiency=1.0)
    uplinks_bytes_per_s = 4 * 25e9 / 8
    least_s = 4 * 2 * unit_bytes / uplinks_bytes_per_s
    assert least_s <= training_step.bound_s(bed, Layout(8), unit_bytes, 0) < 4 * least_s


def test_the_bound_counts_the_flights_of_calls_that_wait_for_each_other():
    """20 exchanges among experts, 2 between stages and 3 sums cross the spine, 10 us each."""
    topology, layout = leaf_spine(4, 2, spines=2, ranks=2), Layout(16)
    one_s, two_s = (training_step.chain_s(topology, layout, 64, 0, flights) for flights in (1, 2))
    assert 25 * 10e-6 <= one_s <= 27 * 10e-6
    assert two_s == pytest.approx(2 * one_s)


@pytest.mark.cluster
@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="PyTorch is optional")
def test_both_backends_get_every_answer_right():
    flags = "unshaped-small", "--racks", "2", "--steps", "3"
    done = CliRunner().invoke(training_step.main, flags, catch_exceptions=False)
    assert done.exit_code == 0, done.output
    assert [line.split()[1] for line in done.stdout.splitlines()[-2:]] == ["timeweave", "gloo"]
