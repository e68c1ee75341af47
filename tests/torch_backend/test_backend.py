"""The torch.distributed backend, in real jobs."""

import importlib.util
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.waiting import eventually
from timeweave.model.faults import parse_fault
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="PyTorch is optional"),
]

HERE = Path(__file__).parent
EXAMPLES = HERE.parents[1] / "examples" / "torch"
TOPOLOGY = Topology(
    (Host("a", ranks=2), Host("b", ranks=1), Host("c", ranks=1)),
    tuple(Link(host, "switch", 100, 1) for host in "abc"),
    (Switch("switch"),),
)


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    with api.up(TOPOLOGY, tmp_path_factory.mktemp("state"), shaped=False, workers=2) as bed:
        yield bed


def run(bed, folder, command, **options) -> str:
    with (folder / "output").open("w") as output:
        codes = bed.launch(list(map(str, command)), stdout=output, **options).wait(400)
    assert set(codes.values()) == {0}
    return (folder / "output").read_text()


@pytest.mark.any_torch
def test_importing_torch_registers_the_name_and_loads_nothing_more():
    program = "import sys, torch; print(torch.distributed.Backend.TIMEWEAVE, *sys.modules)"
    name, *modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert name == "timeweave"
    assert "timeweave.client.group" not in modules


def test_importing_torch_changes_nothing_for_other_backends():
    """Not even where PyTorch is too old for this one."""
    program = (
        "import torch, torch.distributed as dist, timeweave.client.torch as ours\n"
        "torch.__version__ = '2.7.1'; del dist.distributed_c10d._set_pg_timeout; ours.register()\n"
        "alone = dict(store=dist.HashStore(), rank=0, world_size=1)\n"
        "dist.init_process_group('cpu:gloo', **alone); print(dist.group.WORLD.name())\n"
        "dist.new_group(backend='timeweave')"
    )
    environment = os.environ | {"TORCH_DEVICE_BACKEND_AUTOLOAD": "0"}
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.stdout.split() == ["gloo"]
    assert "needs PyTorch 2.13 or later, and this is 2.7.1" in result.stderr


@pytest.mark.parametrize(
    "ranks",
    [
        pytest.param("0123", id="host by host"),
        pytest.param("0312", id="dealt in turn", marks=pytest.mark.any_torch),
    ],
)
def test_every_call(bed, tmp_path, ranks):
    run(bed, tmp_path, [sys.executable, HERE / "every_call.py", *ranks])


@pytest.mark.any_torch
def test_what_is_built_on_the_calls(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "features.py", tmp_path], ranks_per_host=1)


@pytest.mark.parametrize("example", ["ddp", "fsdp", "moe", "pipeline"])
def test_an_example_learns_as_it_does_on_gloo(bed, tmp_path, example):
    flags = ["--json", "--width=63", "--batch=52"]
    result = json.loads(run(bed, tmp_path, [sys.executable, EXAMPLES / f"{example}.py", *flags]))
    losses = result["timeweave"]["losses"]
    assert losses == pytest.approx(result["gloo"]["losses"], rel=1e-5)
    assert losses[-1] < 0.9 * losses[0]


def test_replicas_of_busy_experts_even_out_the_load_and_train_to_the_same_loss(bed, tmp_path):
    printed = run(bed, tmp_path, [sys.executable, EXAMPLES / "balanced_moe.py"])
    found = re.findall(r"loss (\S+) to (\S+), imbalance (\S+)", printed)
    (first, plain, uneven), (_, balanced, even) = (map(float, each) for each in found)
    assert balanced == pytest.approx(plain, rel=1e-5) and plain < 0.9 * first
    assert even < 1.2 and uneven > 2


def test_under_torchrun(bed, tmp_path):
    torchrun = (
        'exec "$0" -m torch.distributed.run --nnodes 3 --node-rank $RANK '
        "--nproc-per-node $((RANK == 0 ? 2 : 1)) "
        '--master-addr $MASTER_ADDR --master-port $MASTER_PORT "$1" --width 32'
    )
    command = ["sh", "-c", torchrun, sys.executable, EXAMPLES / "ddp.py"]
    assert "The losses differ by at most" in run(bed, tmp_path, command, per_host=True)


def test_two_jobs_on_the_same_port_never_mix(bed, tmp_path):
    """Each job's other rank comes late, so that the two early ones would make a whole group."""
    program = (
        "import os, sys, time, torch, torch.distributed as dist\n"
        "job = int(sys.argv[1]); time.sleep(3 * (os.environ['RANK'] == str(job)))\n"
        "store, rank = dist.FileStore(sys.argv[2]), int(os.environ['RANK'])\n"
        "dist.init_process_group('timeweave', store=store, rank=rank, world_size=2)\n"
        "dist.all_reduce(total := torch.tensor([10.0**job]))\n"
        "assert total.item() == 2 * 10**job"
    )
    command = ["env", "TIMEWEAVE_LAUNCH=same", "MASTER_PORT=29500", sys.executable, "-c", program]
    launches = [
        bed.launch([*command, str(job), f"{tmp_path}/{job}"], hosts=hosts)
        for job, hosts in enumerate((["a"], ["b", "c"]))
    ]
    assert [set(launch.wait(200).values()) for launch in launches] == [{0}, {0}]


@pytest.mark.parametrize("wrapper", ["ddp", "fsdp", "ring"])
def test_a_killed_host_raises_in_every_survivor(tmp_path, wrapper):
    with api.up(TOPOLOGY, tmp_path / "state", shaped=False, workers=2) as bed:
        script = HERE / "train_until_failure.py"
        launch = bed.launch([sys.executable, str(script), wrapper, str(tmp_path)])
        deadline_s = time.monotonic() + 200
        while not (tmp_path / "training").exists():
            assert time.monotonic() < deadline_s
            time.sleep(0.05)
        bed.fault(parse_fault('{"kind": "kill-host", "host": "b"}'))
        codes = launch.wait(30)
    for rank in (0, 1, 3):
        assert codes[rank] == 0
        assert re.search(r"\bb\b", (tmp_path / f"error{rank}").read_text().splitlines()[0])


def test_a_frozen_rank_is_reported_in_30_s_to_calls_behind_a_late_message(bed, tmp_path):
    with bed.launch([sys.executable, str(HERE / "frozen_behind.py"), str(tmp_path)]):
        eventually((tmp_path / "queued").exists, timeout_s=200)
        errors = [tmp_path / "collective", tmp_path / "send"]
        eventually(lambda: all(path.exists() and path.read_text() for path in errors), timeout_s=30)
    assert all("rank 2 on host b" in path.read_text() for path in errors)


def test_a_frozen_rank_is_reported_in_30_s_though_the_timeout_is_30_minutes(bed, tmp_path):
    script = HERE / "train_until_failure.py"
    with bed.launch([sys.executable, str(script), "ring", str(tmp_path)]):
        eventually((tmp_path / "training").exists, timeout_s=200)
        os.kill(int((tmp_path / "pid2").read_text()), signal.SIGSTOP)
        errors = [tmp_path / f"error{rank}" for rank in (0, 1, 3)]
        eventually(lambda: all(path.exists() and path.read_text() for path in errors), timeout_s=30)
    assert all("rank 2 on host b" in path.read_text() for path in errors)


def test_shared_tensors_are_like_any_other(bed, tmp_path):
    run(bed, tmp_path, [sys.executable, HERE / "shared_tensors.py"])
