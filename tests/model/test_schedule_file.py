"""The native schedule file, and the commands that read it."""

import json
import random
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import xxhash
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.verify.builders import COLLECTIVES, random_schedule
from tests.verify.test_mutations import setting, tight
from tests.verify.test_period import repeating
from timeweave.cli import main
from timeweave.errors import InputError, InvalidSchedule
from timeweave.model import container
from timeweave.model.schedule_file import (
    INTEGER_COLUMNS,
    decode_schedule,
    encode_schedule,
    load_schedule,
    save_schedule,
    version_of,
)
from timeweave.verify import verify

SAMPLES = Path(__file__).parent / "samples"


def resealed(data):
    return bytes(data[:-16]) + xxhash.xxh3_128_digest(data[:-16])


def assert_same(one, other):
    for name in (
        *INTEGER_COLUMNS,
        "certificate",
        "method",
        "epochs",
        "fallback",
        "repeats",
        "period_ps",
    ):
        assert np.array_equal(getattr(one, name), getattr(other, name)), name
    for name in one.workload.__dataclass_fields__:
        assert np.array_equal(getattr(one.workload, name), getattr(other.workload, name)), name


@pytest.mark.parametrize("seed", range(20))
def test_a_schedule_survives_and_keeps_its_version(seed):
    schedule = replace(random_schedule(random.Random(seed)), epochs=seed, fallback=seed % 2 == 1)
    data = encode_schedule(schedule)
    assert_same(decode_schedule(data), schedule)
    assert encode_schedule(decode_schedule(data)) == data
    assert (
        encode_schedule(replace(schedule, send_chunk=schedule.send_chunk.astype(np.int16))) == data
    )
    assert version_of(encode_schedule(replace(schedule, epochs=99))) != version_of(data)


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_files_of_format_1_still_open(collective):
    schedule = load_schedule(SAMPLES / f"format-1-{collective}.plan")
    assert_same(schedule, tight(collective))
    assert verify(schedule).sends == 6


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_files_of_format_2_still_open(collective, tmp_path):
    path = SAMPLES / f"format-2-{collective}.plan"
    schedule = load_schedule(path)
    assert_same(schedule, repeating(tight(collective), 5, 10**10))
    assert (encode_schedule(schedule)[8], encode_schedule(tight(collective))[8]) == (2, 1)
    assert CliRunner().invoke(main, ["export", str(path), "-o", tmp_path / "flat"]).exit_code == 0
    with np.load(tmp_path / "flat") as flat:
        assert len(flat["send_chunk"]) == 5 * verify(schedule).sends == 30


@pytest.mark.parametrize(
    ("name", "version", "figures"),
    [
        ("all-gather", "f8340022a2279510", "39 sends repeated 2,000 times, finish 4.37385 ms"),
        ("groups", "385acc278bcdbe60", "13 groups, 4,109 sends, finish 4.39785 ms"),
    ],
)
def test_files_of_format_3_still_open(name, version, figures):
    """Release 0.5.0 wrote them, and printed these figures."""
    path = SAMPLES / f"format-3-{name}.plan"
    result = CliRunner().invoke(main, ["verify", str(path)])
    assert (path.read_bytes()[8], result.exit_code) == (3, 0)
    assert result.output.startswith(version) and figures in result.output


@settings(max_examples=40)
@given(st.lists(st.integers(-(2**63), 2**63 - 1)), st.sampled_from([1, 3000]))
def test_any_integers_survive(values, repeats):
    column = np.tile(np.array(values, np.int64), repeats)
    data = container.pack({}, {"x": column})
    assert np.array_equal(container.unpack(data, dict, {"x": 10**9})[1]["x"], column)


def test_long_columns_survive_and_sorted_ones_shrink():
    column = np.random.default_rng(0).integers(0, 4, 17 * container.BLOCK_VALUES + 1).cumsum()
    data = container.pack({}, {"x": column})
    assert np.array_equal(container.unpack(data, dict, {"x": 10**9})[1]["x"], column)
    assert len(data) < len(column)


def test_every_cut_and_every_changed_byte_is_refused():
    data = encode_schedule(tight())
    for place in range(1, len(data)):
        with pytest.raises(InputError, match="cut short"):
            decode_schedule(data[:place])
        with pytest.raises(InputError):
            decode_schedule(data[:place] + bytes([data[place] ^ 4]) + data[place + 1 :])
    with pytest.raises(InputError, match="corrupt"):
        decode_schedule(data + b"\n")


def test_damage_under_a_right_checksum_gives_only_clear_errors():
    data, rng, refused = encode_schedule(tight()), random.Random(0), 0
    for _ in range(1500):
        forged = bytearray(data)
        forged[rng.randrange(20, len(data) - 16)] ^= 1 << rng.randrange(8)
        try:
            verify(decode_schedule(resealed(forged)))
        except (InputError, InvalidSchedule):
            refused += 1
    assert refused > 1000


def test_other_files_are_named_as_such():
    data = encode_schedule(tight())
    for other in (b"", b"\x80\x04K\x01.", b"TWOTHER\n" + encode_schedule(tight())[8:]):
        with pytest.raises(InputError, match="not a Timeweave schedule"):
            decode_schedule(other)
    with pytest.raises(InputError, match="has format 4"):
        decode_schedule(resealed(data[:8] + b"\4" + data[9:]))


def test_claimed_sizes_are_checked_before_anything_is_allocated(tmp_path):
    data = container.pack({}, {"x": np.zeros(11, int)})
    with pytest.raises(InputError, match="past the limit of 10"):
        container.unpack(data, dict, {"x": 10})
    with open(tmp_path / "huge", "wb") as file:
        file.truncate(1 << 34)
    with pytest.raises(InputError, match=r"huge: .*limit of 2 GiB"):
        load_schedule(tmp_path / "huge")


@pytest.mark.parametrize(
    "changes", [{"hosts": (0, 9)}, {"ranks": (1, -1)}, {"size": 2**70}, {"no_relay": (-1,)}]
)
def test_the_embedded_workload_is_checked(changes):
    forged = replace(tight(), workload=replace(tight().workload, **changes))
    with pytest.raises(InputError, match="its workload"):
        decode_schedule(encode_schedule(forged))


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_verify_and_export(tmp_path, collective):
    plan, flat = str(tmp_path / "plan"), str(tmp_path / "flat")
    version = save_schedule(tight(collective), plan)
    printed = json.loads(CliRunner().invoke(main, ["verify", plan, "--json"]).stdout)
    assert (printed["version"], printed["sends"]) == (version, 6)
    assert CliRunner().invoke(main, ["export", plan, "--format", "flat", "-o", flat]).exit_code == 0
    with np.load(flat) as arrays:
        assert set(arrays) - set(INTEGER_COLUMNS) == {
            "bound_prices" if collective == "all-to-all" else "bound_cut"
        }
        for name in INTEGER_COLUMNS:
            assert arrays[name].dtype == np.int64
            assert np.array_equal(arrays[name], getattr(tight(collective), name))
    assert "is an input" in CliRunner().invoke(main, ["export", plan, "-o", plan]).stderr


def test_an_invalid_schedule_is_neither_passed_nor_exported(tmp_path):
    plan, flat = str(tmp_path / "plan"), tmp_path / "flat"
    save_schedule(setting("send_start_ps", 1, 0)(tight()), plan)
    for command in (["verify", plan], ["export", plan, "-o", str(flat)]):
        result = CliRunner().invoke(main, command)
        assert result.exit_code == 1 and "invalid schedule: link a->s1" in result.stderr
    assert not flat.exists()


def test_a_few_recurring_times_take_little_room():
    random = np.random.default_rng(0)
    column = random.choice(random.integers(0, 2**40, 100), 100_000)
    data = container.pack({}, {"x": column})
    _, columns = container.unpack(data, dict, {"x": 10**9})
    assert np.array_equal(columns["x"], column) and len(data) < 3 * len(column)
