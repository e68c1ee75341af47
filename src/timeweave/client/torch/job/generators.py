"""The global generators of PyTorch, numpy and Python, which a `Job` saves with its state."""

from __future__ import annotations

import random
from typing import Any

import numpy as np
import torch

ALL = 0b111


def get() -> list[Any]:
    """Their states, as values that compare with `==` and pickle quickly."""
    version, words, gauss = random.getstate()
    numpys = np.random.get_state(legacy=False)
    if numpys["bit_generator"] == "MT19937":
        numpys["state"]["key"] = numpys["state"]["key"].tobytes()
    pythons = version, np.array(words, np.uint32).tobytes(), gauss
    return [torch.get_rng_state().numpy().tobytes(), numpys, pythons]


def put(states: list[Any], only: int = ALL) -> None:
    """`only` has a bit for each generator to set, in the order of `get`."""
    torchs, numpys, (version, words, gauss) = states
    if only & 1:
        torch.set_rng_state(torch.frombuffer(bytearray(torchs), dtype=torch.uint8))
    if only & 2:
        if numpys["bit_generator"] == "MT19937":
            key = np.frombuffer(numpys["state"]["key"], np.uint32)
            numpys = numpys | {"state": numpys["state"] | {"key": key}}
        np.random.set_state(numpys)
    if only & 4:
        random.setstate((version, tuple(np.frombuffer(words, np.uint32).tolist()), gauss))


def unchanged(before: list[Any], after: list[Any]) -> int:
    """A bit for each generator whose two states are the same."""
    pairs = enumerate(zip(before, after, strict=True))
    return sum(1 << index for index, (old, new) in pairs if old == new)
