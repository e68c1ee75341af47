"""The potential that both roundings minimise: `sum(exp(sharpness * (fill - level)))` over cells.

A cell is a resource during one epoch, and its fill is the share of it that is taken. The static
rounding has a single epoch. As the sharpness rises, the potential comes to see only the fullest.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.kernel import inner

LARGEST_EXPONENT = 320.0  # the product of two such terms is still a finite number
CACHED_ITEMS = 200_000
SPLIT_COST = 0.02  # what a new chunk must save, where a cell at the level has a pressure of 1


class Cells(NamedTuple):
    fill: np.ndarray
    per_byte: np.ndarray  # how much of the cell one byte takes
    pressure: np.ndarray  # each cell's term of the potential
    sharpness: float
    level: float
    scratch: np.ndarray  # zero between calls


def cells_at(fill: np.ndarray, per_byte: np.ndarray, sharpness: float, level: float) -> Cells:
    exponent = np.clip(sharpness * (fill - level), -LARGEST_EXPONENT, LARGEST_EXPONENT)
    scratch = np.zeros(len(fill), np.int32)
    return Cells(fill, per_byte, np.exp(exponent), float(sharpness), float(level), scratch)


@inner
def bounded_exp(exponent: float) -> float:
    return np.exp(min(max(exponent, -LARGEST_EXPONENT), LARGEST_EXPONENT))


@inner
def add_bytes(cells: Cells, chosen: np.ndarray, size: int) -> float:
    """Returns the change in the potential."""
    change = 0.0
    for cell in chosen:
        cells.fill[cell] += size * cells.per_byte[cell]
        pressure = bounded_exp(cells.sharpness * (cells.fill[cell] - cells.level))
        change += pressure - cells.pressure[cell]
        cells.pressure[cell] = pressure
    return change


@inner
def cost_of_adding(cells: Cells, chosen: np.ndarray, size: int) -> float:
    cost = 0.0
    for cell in chosen:
        after = cells.fill[cell] + size * cells.per_byte[cell]
        cost += bounded_exp(cells.sharpness * (after - cells.level)) - cells.pressure[cell]
    return cost


@inner
def slope(cells: Cells, chosen: np.ndarray) -> float:
    """What one more byte would cost, over the sharpness."""
    total = 0.0
    for cell in chosen:
        total += cells.pressure[cell] * cells.per_byte[cell]
    return total


@inner
def fullest(fill: np.ndarray, chosen: np.ndarray) -> float:
    most = 0.0
    for cell in chosen:
        most = max(most, fill[cell])
    return most


@inner
def best_transfer(
    cells: Cells, source: np.ndarray, sink: np.ndarray, most: int
) -> tuple[int, float]:
    """How many bytes, up to `most`, to move between two sets of cells, and the potential saved.

    The logarithm of (slope on the sink / slope on the source) is nearly linear in the bytes moved,
    so a few Newton steps find its root.
    """
    change = cells.scratch
    for cell in source:
        change[cell] -= 1
    for cell in sink:
        change[cell] += 1
    moved = saved = 0.0
    for attempt in range(5):
        rising = falling = rising_bend = falling_bend = saved = 0.0
        for chosen, sign in ((source, -1), (sink, 1)):
            for cell in chosen:
                if change[cell] * sign > 0:
                    rate = cells.sharpness * cells.per_byte[cell]
                    exponent = cells.sharpness * (cells.fill[cell] - cells.level)
                    term = bounded_exp(exponent + change[cell] * rate * moved)
                    saved += cells.pressure[cell] - term
                    if sign > 0:
                        rising, rising_bend = rising + term * rate, rising_bend + term * rate * rate
                    else:
                        falling += term * rate
                        falling_bend += term * rate * rate
        if attempt == 4 or falling == 0:
            break
        better = float(most)
        if rising > 0:
            slope = rising_bend / rising + falling_bend / falling
            better = min(max(np.rint(moved + np.log(falling / rising) / slope), 0.0), better)
        if better == moved:
            break
        moved = better
    for chosen in (source, sink):
        for cell in chosen:
            change[cell] = 0
    return (min(int(moved), most), saved) if saved > 0 else (0, 0.0)


@inner
def shuffled(turn: int, count: int, seed: int) -> int:
    """A permutation of `range(count)` by a large prime stride, in runs if it outgrows the cache."""
    run = 1 + count // CACHED_ITEMS * 4
    runs, within = count // run, turn % run
    if turn >= runs * run:
        return turn
    return (turn // run * 2_654_435_761 + seed * 7919) % runs * run + within


@inner
def scramble(value: int) -> float:
    """A number in [0, 1) that looks unrelated to its neighbours'."""
    mixed = np.uint64(value + 1) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ mixed >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)
    return (mixed >> np.uint64(11)) / 2.0**53
