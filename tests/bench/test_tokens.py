"""`bench` on dispatches and combines, and proof that it would notice a wrong one."""

import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine
from timeweave.bench.tensors import PAYLOADS
from timeweave.bench.tokens import TokenPayload, Tokens
from timeweave.model.experts import Experts
from timeweave.model.topology_file import save_topology


@pytest.mark.cluster
@pytest.mark.parametrize("call", ["dispatch", "combine"])
def test_groups_side_by_side_are_exact_and_no_faster_than_the_token_bound(tmp_path, call):
    save_topology(leaf_spine(racks=2, servers=4, spines=2, ranks=2), tmp_path / "topology.json")
    keys = {"collective": call, "experts": 32, "top_k": 4, "tokens": 99, "token_bytes": "2KiB"}
    keys |= {"skew": 0.6, "hosts": "r[0-1]s[0-1],r[0-1]s[2-3]", "hosts_per_group": 4}
    (tmp_path / "workload.json").write_text(json.dumps(keys))
    flags = "--json --size 64KiB --steps 2 --baseline plain --baseline ecmp --baseline-steps 1"
    command = [sys.executable, "-m", "timeweave", "bench", tmp_path, *flags.split()]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (report["collective"], report["hosts"], len(report["baselines"])) == (call, 8, 2)
    for result in [report, *report["baselines"]]:
        assert result["wrong_bytes"] == 0
        assert all(
            step["checked_bytes"] >= 1 << 20 and step["ratio"] > 0.9 for step in result["steps"]
        )
    assert len({step["bound_s"] for step in report["steps"]}) > 1


@pytest.mark.parametrize("values", PAYLOADS)
def test_a_missing_term_or_a_stale_step_is_counted_as_wrong(values):
    tokens = Tokens(Experts(8, 3, 5, 64), (2, 2), ((0, 1),), combine=True)
    payload = TokenPayload(tokens, np.arange(4), range(4), values)
    payload.prepare(0, seed=1)
    ranks = payload.placement[np.concatenate(payload.ids)]

    def wrong_bytes(results):
        total = np.zeros((20, 32), tokens.dtype)
        for rank, rows in enumerate(results):
            total[(ranks == rank).any(axis=1)] += rows
        payload.outs = np.split(total, 4)
        return payload.wrong_bytes()

    results = payload.results()
    assert wrong_bytes(results) == 0 < wrong_bytes(results[:-1])
    payload.prepare(0, seed=2)
    assert wrong_bytes(results) > 0
