"""A job under `run` whose state shows which steps it has applied, and how often."""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import cache

import numpy as np
import xxhash

import timeweave
from tests.recovery.scene import Rank, Scene

START = 42  # the weights of a first generation. A process that has restarted passes in zeros
STEPS = 1 << 40  # never reached: a test looks at the state once the job has stepped after a fault


@cache
def noise(elements: int) -> np.ndarray:
    """It cannot be packed, so a copy of it has its full size on the wire."""
    return np.frombuffer(np.random.default_rng(0).bytes(8 * elements), np.int64)


def new_state(rank: Rank, elements: int = 1000, is_noisy: bool = False) -> timeweave.State:
    weights = np.full(elements, 0 if rank.has_restarted else START, np.int64)
    if is_noisy and not rank.has_restarted:
        weights += noise(elements)
    return timeweave.State(replicated={"weights": weights, "tally": np.zeros(2, np.int64)})


def add_up(group: timeweave.Group, state: timeweave.State) -> int:
    total = np.ones(1, np.int64)
    group.all_reduce(total, total)
    return int(total[0])


def apply(state: timeweave.State, update: int) -> None:
    state["weights"][:] += update
    state["tally"][:] += 1, update


def summary(state: timeweave.State, is_noisy: bool = False) -> list[int]:
    weights, (updates, total) = state["weights"], state["tally"].tolist()
    assert updates == state.step, f"{updates} updates were applied by step {state.step}"
    if is_noisy:
        weights = weights - noise(len(weights))
    assert (weights == START + total).all(), f"the weights are {np.unique(weights)}"
    return [state.step, xxhash.xxh3_64_intdigest(weights)]


def train(
    rank: Rank,
    compute: Callable = add_up,
    applied: Callable[[timeweave.State], object] = lambda _: None,
    elements: int = 1000,
    is_noisy: bool = False,
    **keywords,
) -> None:
    """Once the test puts "look", every member says its state at one and the same step."""
    state, has_said = new_state(rank, elements, is_noisy), False

    def step(group: timeweave.Group, state: timeweave.State) -> tuple[int, list[int] | None]:
        rank.say("members", group.members)
        update, look = compute(group, state), np.array([rank.has("look")], np.int64)
        group.all_reduce(look, look, "min")
        return update, list(group.members) if look[0] else None

    def apply_and_say(state: timeweave.State, update: tuple[int, list[int] | None]) -> None:
        nonlocal has_said
        before = summary(state, is_noisy)
        if update[1] and not has_said:
            rank.say("state", [update[1], *before])
            has_said = True
        apply(state, update[0])
        applied(state)
        time.sleep(0.02)

    timeweave.run(state, step, apply_and_say, STEPS, **keywords)


def assert_one_state(scene: Scene, ranks, limit_s: float = 120) -> None:
    """The ranks are the whole group, and each has every step in its state once."""
    scene.put("look")
    first, *others = scene.each("state", ranks, limit_s)
    assert first[0] == list(ranks)
    assert others == [first] * len(others)
