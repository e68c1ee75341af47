"""Values that are spread as a real model's are, so that they pack about as well and no better.

`benchmarks.packing` sets them beside real tensors, and journal/packing.md has the figures.
"""

from __future__ import annotations

from functools import lru_cache

import ml_dtypes
import numpy as np

RANDOM = "random"
# The standard deviations, in powers of two, of the scales of a tensor's rows and of its columns.
SPREADS = {"activations": (0.3, 0.6), "gradients": (1.0, 0.4)}
PAYLOADS = (RANDOM, *SPREADS)
ROW_ELEMENTS = 1024
SCATTERED_POWERS = -120, 100  # so that no sum of up to 2 ** 24 is subnormal or infinite
FP8_BLOCK_ELEMENTS = 128  # share one scale, as in DeepSeek-V3's dispatch


def tensor(payload: str, elements: int) -> np.ndarray:
    """Rows of float32, with at least so many elements. They are the same on every host."""
    rng, shape = np.random.default_rng(0), (-(-elements // ROW_ELEMENTS), ROW_ELEMENTS)
    row_spread, column_spread = SPREADS[payload]
    powers = rng.normal(0, row_spread, (shape[0], 1)) + rng.normal(0, column_spread, shape[1])
    return (rng.standard_normal(shape) * np.exp2(powers)).astype(np.float32)


def as_fp8(rows: np.ndarray, dtype: type = ml_dtypes.float8_e4m3fn) -> np.ndarray:
    """Each block of a row is scaled to fill the type's range. The scales are left out."""
    width = rows.shape[1]
    padded = np.pad(rows, ((0, 0), (0, -width % FP8_BLOCK_ELEMENTS)))
    blocks = padded.reshape(-1, FP8_BLOCK_ELEMENTS)
    largest = abs(blocks).max(axis=1, keepdims=True).clip(np.finfo(np.float32).tiny)
    scaled = blocks / largest * float(ml_dtypes.finfo(dtype).max)
    return scaled.reshape(padded.shape)[:, :width].astype(dtype)


def values(payload: str, dtype: np.dtype, elements: int) -> np.ndarray:
    """Bytes are FP8, which is how programs hand that type to a collective."""
    rows = tensor(payload, elements)
    cast = as_fp8(rows).view(dtype) if dtype == np.uint8 else rows.astype(dtype)
    return cast.ravel()[:elements]


def whole_numbers(most: int, count: int, dtype: np.dtype) -> np.ndarray:
    """Random ones, within `most` of zero. None is zero, which has no exponent to `scatter`."""
    rng = np.random.default_rng(0)
    return (rng.integers(1, most + 1, count) * rng.choice((-1, 1), count)).astype(dtype)


def scatter(rows: np.ndarray) -> np.ndarray:
    """Multiplies each column of such floats by its own power of two, in place.

    Their sums stay exact, but look like noise to a codec. Small whole numbers would pack.
    """
    bits = rows.view(f"i{rows.itemsize}")
    bits += _powers(rows.shape[-1]).astype(bits.dtype) << ml_dtypes.finfo(rows.dtype).nmant
    return rows


def scattered_sums(totals: np.ndarray) -> np.ndarray:
    """What sums of whole numbers become, if their terms are scattered."""
    return np.ldexp(totals.astype(np.float32, copy=False), _powers(totals.shape[-1]))


@lru_cache(8)
def _powers(count: int) -> np.ndarray:
    return np.random.default_rng(0).integers(*SCATTERED_POWERS, count, np.int8)


def default_dtype(payload: str) -> str:
    """Empty where the collective decides."""
    return "" if payload == RANDOM else "bfloat16"


def wrong_sum_bytes(out: np.ndarray, total: np.ndarray, slack: np.ndarray) -> int:
    """The bytes of those sums that no value within `slack` of `total` rounds to.

    A sum of such values depends on its order, so no single result is the right one.
    """
    right = ((total - slack).astype(out.dtype) <= out) & (out <= (total + slack).astype(out.dtype))
    return out.nbytes - int(np.count_nonzero(right)) * out.itemsize
