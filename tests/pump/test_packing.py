"""The codec gives back every bit, in every variant. test_sanitized.py fuzzes it."""

from pathlib import Path

import numpy as np
import pytest

from timeweave.bench import tensors
from timeweave.pump.packing import VARIANTS, Kind, Packer

FRAME_BYTES = 65536
PACKERS = [Packer(variant) for variant in VARIANTS]


def floats(kind, size_bytes=FRAME_BYTES, seed=0):
    dtype = np.dtype(kind.name)
    rows = np.random.default_rng(seed).standard_normal((size_bytes // 128 + 1, 128), np.float32)
    cast = tensors.as_fp8(rows, dtype.type) if dtype.itemsize == 1 else rows.astype(dtype)
    return cast.tobytes()[:size_bytes]


def code_of(kind, payload, offset_bytes=0):
    """Every variant must write this code, and read it."""
    (code,) = {packer.encode(kind, payload, offset_bytes) for packer in PACKERS}
    assert not code or all(packer.decode(code, len(payload)) == payload for packer in PACKERS)
    return code


def gain(kind, payload, offset_bytes=0):
    return len(payload) / len(code_of(kind, payload, offset_bytes) or payload)


@pytest.mark.parametrize("kind", Kind)
def test_every_pattern_of_bits_survives_among_ordinary_values(kind):
    """NaNs, infinities and subnormals are among them. A float32 gets every pattern of each half."""
    patterns = np.arange(1 << 16, dtype=np.uint16)
    for first in range(2):
        payload = np.frombuffer(floats(kind, 64 << 16), np.uint16).copy()
        payload[first::32] = patterns
        assert code_of(kind, payload.tobytes())


@pytest.mark.parametrize("kind", Kind)
def test_frames_of_any_length_from_any_byte(kind):
    whole, rng = floats(kind, 3 * FRAME_BYTES), np.random.default_rng(0)
    around_a_block = range(FRAME_BYTES - 4, FRAME_BYTES + 260, 3)
    for length in (*around_a_block, *rng.integers(8192, 2 * FRAME_BYTES + 999, 100).tolist()):
        offset = int(rng.integers(1000))
        assert code_of(kind, whole[offset : offset + length], offset)
    for length in range(1300):
        assert bool(code_of(kind, whole[:length])) <= (length >= 1024)


@pytest.mark.parametrize(
    ("kind", "least"),
    [
        (Kind.bfloat16, 1.48),
        (Kind.float16, 1.15),
        (Kind.float32, 1.19),
        (Kind.float8_e4m3fn, 1.17),
        (Kind.float8_e5m2, 1.37),
    ],
)
def test_normal_values_shrink_wherever_the_frame_begins(kind, least):
    whole = floats(kind, FRAME_BYTES + 4)
    assert min(gain(kind, whole[at : at + FRAME_BYTES], at) for at in range(4)) > least


@pytest.mark.parametrize("kind", [Kind.bfloat16, Kind.float32])
def test_rows_of_different_scales_shrink_as_well_as_equal_ones(kind):
    rows = np.frombuffer(floats(kind), kind.name).reshape(-1, 1024)
    scales = np.exp2(np.random.default_rng(0).integers(-20, 20, (len(rows), 1)))
    scaled = (rows * scales).astype(rows.dtype).tobytes()
    assert gain(kind, scaled) > 0.98 * gain(kind, rows.tobytes())


def test_scattered_zeros_are_not_taken_for_a_change_of_scale():
    values = np.frombuffer(floats(Kind.bfloat16), np.int16)
    assert gain(Kind.bfloat16, values.clip(0).tobytes()) > 1.5  # as after a ReLU


@pytest.mark.parametrize(("terms", "least"), [(1, 2.3), (8, 1.7), (128, 1.3)])
def test_partial_sums_of_bfloat16_shrink_more_than_other_float32(terms, least):
    each = np.frombuffer(floats(Kind.bfloat16, terms * FRAME_BYTES // 2), "bfloat16")
    sums = each.astype(np.float32).reshape(terms, -1).sum(axis=0)
    assert gain(Kind.float32, sums.tobytes()) > least


@pytest.mark.parametrize("kind", Kind)
def test_noise_is_left_alone(kind):
    rng = np.random.default_rng(0)
    assert not any(code_of(kind, rng.bytes(FRAME_BYTES)) for _ in range(50))


@pytest.mark.parametrize("noisy_bytes", [100, FRAME_BYTES // 2, FRAME_BYTES])
def test_a_tensor_may_turn_to_noise_inside_a_frame(noisy_bytes):
    noise = np.random.default_rng(0).bytes(noisy_bytes)
    assert gain(Kind.bfloat16, floats(Kind.bfloat16) + noise) > 1.1


@pytest.mark.parametrize("told", Kind)
def test_a_wrong_kind_or_offset_only_costs_bytes(told):
    gains = [gain(told, floats(kind), offset) for kind in Kind for offset in range(4)]
    assert min(gains) == 1 < max(gains)


def test_a_code_is_for_one_length_only():
    code = code_of(Kind.bfloat16, floats(Kind.bfloat16))
    for packer in PACKERS:
        assert not any(packer.decode(bad, FRAME_BYTES) for bad in (b"", code[:-1], code + b"\0"))
        assert not any(packer.decode(code, FRAME_BYTES + more) for more in (-128, -1, 1, 128))


def test_the_format_is_as_its_header_says():
    """A code written by hand: a skipped byte, one group with two levels, and a last byte."""
    scales, plans = bytes([1, 120]), bytes([0, 2, 0, 7, 8, 9, 255, 255, 255])
    odd, none = b"\xaa" * 8, bytes(8)
    record = bytes(range(100, 164)) + odd + none
    others = b"\x20\0\0\0" + b"\xfe" + b"\xff" * 7 + b"\1\0\0\0" + b"\x14"
    code = bytes([Kind.bfloat16 + 16, 0xEE]) + scales + plans + record + others + b"\xdd"
    exponents, rest = np.array([140, 127, *[119, 127] * 31]), np.arange(100, 164)
    elements = (rest >> 7 << 15 | exponents << 7 | rest & 0x7F).astype(np.uint16)
    for packer in PACKERS:
        assert packer.decode(code, 130) == b"\xee" + elements.tobytes() + b"\xdd"


def test_the_variants_are_those_that_the_kernel_says_can_run():
    flags = set(Path("/proc/cpuinfo").read_text().split())
    needs = {"PORTABLE": set(), "AVX2": {"avx2"}, "AVX512": {"avx512bw", "avx512_vbmi2"}}
    assert [each.name for each in VARIANTS] == [name for name in needs if needs[name] <= flags]
