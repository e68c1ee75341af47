"""How far the simulator's stand-in for the codec shrinks a frame."""

from __future__ import annotations

import ml_dtypes
import numpy as np

from timeweave.bench import tensors
from timeweave.protocol.tuning import SHARED_FRAME_BYTES
from timeweave.pump.packing import Kind, Packer

FRAMES = 32


def share_of(payload: str) -> float:
    """What the real codec leaves of one of `bench`'s payloads, as bfloat16."""
    if payload == tensors.RANDOM:
        return 1.0
    values = tensors.values(payload, np.dtype(ml_dtypes.bfloat16), FRAMES * SHARED_FRAME_BYTES // 2)
    packer, frames = Packer(), [each.tobytes() for each in np.split(values, FRAMES)]
    return sum(len(packer.encode(Kind.bfloat16, each) or each) for each in frames) / values.nbytes
