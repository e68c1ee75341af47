"""The tables that `bench` prints."""

from benchmarks.clusters import leaf_spine, whole_cluster
from benchmarks.simulated import Scene, simulate
from timeweave.bench import table


def test_both_tables_of_a_sweep_name_each_rows_size():
    sizes = 64 << 10, 256 << 10
    workloads = [whole_cluster(leaf_spine(2, 2, 2), "all-to-all", size) for size in sizes]
    runs = [(workload, simulate(Scene(workload, 2, []))) for workload in workloads]
    for printed in table.sweep_tables(runs).split("\n\n"):
        heading, _, *rows = map(str.split, printed.splitlines())
        assert [row[1] for row in (heading, *rows)] == ["size", *map(str, sizes)]
