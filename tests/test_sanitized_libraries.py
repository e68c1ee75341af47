"""Every library of C, built with sanitizers and with warnings as errors, under tests of its own."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
FLAGS = (
    "-O1 -g -fsanitize=address,undefined -fno-sanitize-recover=all -Wconversion -Wshadow -Werror"
)
# Those that reach each library's folder. The pump has harnesses too, in pump/test_sanitized.py.
TESTS = {
    "agent": "agent/test_packets.py",
    "bench": "bench/test_payload.py",
    "bench/tuning": "bench/test_baselines.py",
    "client/buffers": "client/test_feeding.py::test_calls_of_two_steps_with_padding",
    "client/experts": "client/test_experts.py::test_so_many_tokens_that_each_host_learns_only_of_its_own",  # noqa: E501
    "client/torch/local": "torch_backend/test_one_host.py::test_races_mistakes_and_memory",
    "model": "model/test_graph.py",
    "plan/forest": "plan/test_whole_jobs.py::test_every_kind_of_move_keeps_a_plan_valid",
    "protocol/exchange": "pump/test_compiled.py",
    "protocol/exchange/experts": "protocol/test_experts.py",
    "protocol/short": "simulation/test_leases.py::test_no_history_breaks_a_promise[0]",
    "pump": "pump/test_arithmetic.py",
    "pump/packing": "pump/test_packing.py",
    "testbed": "testbed/test_network.py::test_delay_neither_reorders_nor_drops",
}


def test_no_library_is_left_out():
    package = ROOT / "src/timeweave"
    assert {str(c.parents[1].relative_to(package)) for c in package.rglob("*.c")} == TESTS.keys()


@pytest.mark.cluster
def test_the_sanitizers_find_nothing(tmp_path):
    pytest.importorskip("torch")
    shutil.copytree(ROOT / "src", tmp_path / "src", ignore=shutil.ignore_patterns("*.so"))
    shutil.copy(ROOT / "hatch_build.py", tmp_path)
    build = [sys.executable, tmp_path / "hatch_build.py"]
    subprocess.run(build, env=os.environ | {"CFLAGS": FLAGS}, check=True)
    # The sanitizer looks for the C++ library's functions as it starts.
    runtimes = (["cc", f"-print-file-name={name}"] for name in ("libasan.so", "libstdc++.so.6"))
    environment = os.environ | {
        "PYTHONPATH": str(tmp_path / "src"),
        "LD_PRELOAD": " ".join(subprocess.check_output(c, text=True).strip() for c in runtimes),
        "ASAN_OPTIONS": f"detect_leaks=0:verify_asan_link_order=0:log_path={tmp_path}/finding",
        "UBSAN_OPTIONS": f"log_path={tmp_path}/finding",
    }

    def run(test):
        # Older sanitizers cannot cope with the wider address randomisation of newer kernels.
        command = "setarch", "--addr-no-randomize", sys.executable, "-m", "pytest", f"tests/{test}"
        return subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)

    where = [sys.executable, "-c", "import timeweave; print(timeweave.__file__)"]
    assert subprocess.check_output(where, env=environment, text=True).startswith(str(tmp_path))
    with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 4, 1)) as threads:
        failures = [done.stdout for done in threads.map(run, TESTS.values()) if done.returncode]
    assert not [path.read_text() for path in tmp_path.glob("finding*")]
    assert not failures, "\n".join(failures)
