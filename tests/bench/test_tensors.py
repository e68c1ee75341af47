"""The realistic payloads pack as real tensors do, and a wrong result of them is still caught."""

import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.clusters import leaf_spine
from tests.bench.test_payload import prepared, workload
from tests.graphs import COLLECTIVES
from timeweave.bench.payload import DTYPES, Traffic
from timeweave.bench.tensors import SPREADS
from timeweave.model.topology_file import save_topology
from timeweave.pump.packing import Kind, Packer

FRAME_BYTES = 65536


# The mean gains on SmolLM2-135M's tensors, from `benchmarks.packing`.
@pytest.mark.parametrize(
    ("payload", "dtype", "kind", "real_gain"),
    [
        ("activations", "bfloat16", Kind.bfloat16, 1.484),
        ("activations", "float32", Kind.float32, 1.195),
        ("activations", "uint8", Kind.float8_e4m3fn, 1.163),
        ("gradients", "bfloat16", Kind.bfloat16, 1.478),
        ("gradients", "float32", Kind.float32, 1.193),
        ("gradients", "uint8", Kind.float8_e4m3fn, 1.181),
        ("random", "bfloat16", Kind.bfloat16, 1),
    ],
)
def test_what_a_rank_sends_packs_as_a_real_tensor_does(payload, dtype, kind, real_gain, tmp_path):
    traffic = Traffic.of(workload(block=4 * FRAME_BYTES), False, tmp_path, dtype, payload)
    frames = prepared(traffic)[0].datas[0].view(np.uint8).reshape(-1, FRAME_BYTES)
    packer = Packer()
    packed_bytes = sum(len(packer.encode(kind, each) or each) for each in map(bytes, frames))
    assert frames.size / packed_bytes == pytest.approx(real_gain, abs=0.02)


@pytest.mark.parametrize("payload", SPREADS)
@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("collective", COLLECTIVES)
@pytest.mark.parametrize("by_host", [False, True])
def test_only_the_right_result_passes(by_host, collective, dtype, payload, tmp_path):
    traffic = Traffic.of(workload(collective, 4000), False, tmp_path, dtype, payload)
    first, *rest = prepared(traffic, by_host=by_host)
    assert [each.wrong_bytes() for each in (first, *rest)] == [0, 0, 0]
    first.outs[0].view(np.uint8)[-1] ^= 0x80
    assert 0 < first.wrong_bytes() <= traffic.dtype.itemsize
    first.outs[0].view(np.uint8)[:] = 0xFF  # as a failed step leaves it
    assert first.wrong_bytes() > 0.9 * first.outs[0].nbytes
    rest[0].prepare(0, seed=1)
    assert rest[0].wrong_bytes() > rest[0].outs[0].nbytes // 4


def test_a_sum_that_lacks_a_term_or_is_rounded_too_often_is_wrong(tmp_path):
    traffic = Traffic.of(workload("reduce-scatter", 4000), False, tmp_path, "bfloat16", "gradients")
    payloads = prepared(traffic)
    terms = np.array([data[:2000] for payload in payloads for data in payload.datas])
    for wrong in terms[1:].sum(axis=0, dtype=np.float32), sum(terms):
        payloads[0].outs[0][:] = wrong
        assert payloads[0].wrong_bytes() > 1000


@pytest.mark.cluster
@pytest.mark.parametrize(
    "keys",
    [
        {"collective": "reduce-scatter", "size": "64KiB"},
        {"collective": "combine", "experts": 8, "top_k": 4, "tokens": 32, "token_bytes": "2KiB"},
    ],
    ids=lambda keys: keys["collective"],
)
def test_real_sums_pass_the_check(keys, tmp_path):
    save_topology(leaf_spine(racks=2, servers=2, spines=2, ranks=2), tmp_path / "topology.json")
    (tmp_path / "workload.json").write_text(json.dumps(keys))
    flags = "--json", "--steps", "2", "--payload", "gradients"
    command = [sys.executable, "-m", "timeweave", "bench", tmp_path, *flags]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert (report["payload"], report["completed_steps"]) == ("gradients", 2)
    assert report["wrong_bytes"] == 0 < report["checked_bytes"]
