"""The pump's C under sanitizers, driven by the programs in harness/.

For a longer search, set PUMP_SEEDS to how many seeds each should try.
"""

import fcntl
import json
import os
import subprocess
import zlib
from pathlib import Path

import pytest

import timeweave.pump

SOURCES = Path(timeweave.pump.__file__).with_name("native")
CODEC = SOURCES.parent / "packing/native"
HARNESSES = Path(__file__).with_name("harness")
SEEDS = range(1, 1 + int(os.environ.get("PUMP_SEEDS", "2")))
MEMORY = "address,undefined"


def compiled(native, flags, folder):
    """As one object file, which the first test to ask makes for all of pytest's workers."""
    shared = folder.parents[int("PYTEST_XDIST_WORKER" in os.environ)]
    path = shared / f"{zlib.crc32(repr((native, flags)).encode())}.o"
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            subprocess.run(["cc", *flags, "-r", *native.glob("*.c"), "-o", path], check=True)
    return path


def findings(name, sanitizers, rounds, folder, natives=(SOURCES, CODEC), options=()):
    """What the harness counted with each seed. It aborts if it, or a sanitizer, finds a fault."""
    flags = ["-O1", "-g", "-pthread", f"-fsanitize={sanitizers}", "-fno-sanitize-recover=all"]
    flags += "-Wall", "-Wextra", "-Wconversion", "-Wshadow", "-Werror", "-I", SOURCES, "-I", CODEC
    sources = [HARNESSES / f"{name}.c", *(compiled(native, flags, folder) for native in natives)]
    subprocess.run(["cc", *flags, *options, *sources, "-o", folder / name, "-lm"], check=True)
    for seed in SEEDS:
        # Older sanitizers cannot cope with the wider address randomisation of newer kernels.
        command = ["setarch", "--addr-no-randomize", folder / name, str(seed), str(rounds)]
        environment = os.environ | {"TSAN_OPTIONS": "halt_on_error=1"}
        done = subprocess.run(command, capture_output=True, text=True, env=environment)
        assert done.returncode == 0, f"seed {seed}: {done.stderr}"
        yield json.loads(done.stdout)


@pytest.mark.parametrize("sanitizers", [MEMORY, "thread"])
def test_threads_survive_resets_reroutes_and_sudden_stops(sanitizers, tmp_path):
    for counts in findings("stress", sanitizers, 100, tmp_path):
        assert counts["exact"] > 100 and counts["stopped"] > 20 and counts["resends"] > 20
        assert counts["packed"] > 20


@pytest.mark.parametrize("sanitizers", [MEMORY, "thread"])
def test_datagrams_survive_loss_repeats_disorder_damage_and_restarts(sanitizers, tmp_path):
    for counts in findings("stress", sanitizers, 30, tmp_path, options=["-DDATAGRAMS=1"]):
        assert counts["exact"] > 30 and counts["stopped"] > 5 and counts["resends"] > 20
        assert counts["packed"] > 3


@pytest.mark.parametrize("sanitizers", [MEMORY, "thread"])
def test_datagrams_and_bursts_on_sockets_survive_drops_noise_and_sudden_stops(sanitizers, tmp_path):
    for counts in findings("sockets", sanitizers, 120, tmp_path):
        assert counts["exact"] > 45 and counts["stopped"] > 2 and counts["noise"] > 45


@pytest.mark.parametrize("sanitizers", [MEMORY, "thread"])
def test_feeds_are_exact_and_noise_in_them_is_harmless(sanitizers, tmp_path):
    for counts in findings("feeds", sanitizers, 200, tmp_path):
        assert min(counts.values()) > 10


def test_absurd_tables_and_frames_touch_no_other_memory(tmp_path):
    for counts in findings("fuzz", MEMORY, 30_000, tmp_path):
        assert min(counts.values()) > 3000


def test_the_codec_is_exact_and_damaged_codes_touch_no_other_memory(tmp_path):
    for counts in findings("packing", MEMORY, 1000, tmp_path, [CODEC]):
        assert min(counts.values()) > 200
