"""What a process under `run` tells the controllers of the state that it holds."""

from __future__ import annotations

from typing import NamedTuple

import msgspec


class Number(NamedTuple):
    """Names one value of the state. The greater of two numbers is the later.

    A step that is made again is made in a later generation, so no number stands for two values.
    """

    origin: int  # the generation that was given this value, loaded it, or committed its step
    step: int


NOT_HELD = Number(-1, -1)


class Held(NamedTuple):
    """Some of the parts that make up one value of the state."""

    number: Number
    parts: tuple[int, ...]
    of: int  # so many in all


class Custody(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    held: tuple[Held, ...] = ()
    floor: Number = NOT_HELD  # from which the last step that counts began. Any below is outdated
    wait_s: float = 0.0  # for which it would yet wait for a holder of what the others lack
    unfit: tuple[int, ...] = ()  # rank ids whose state does not fit its arrays
    is_sharded: bool = False  # so its launch makes no step while a rank is missing
