"""Holds a job under `run` between its last step and the reform that admits a rank."""

from __future__ import annotations

import os
import time

import numpy as np

from tests.recovery.counting import add_up, train
from tests.recovery.scene import Rank, Scene

NEWS_S = 4.0  # by when the job has heard that a process waits to join


def admits_when_told(rank: Rank, steps: int, delays_s: list[float]) -> None:
    """The last rank is lost. After so many steps without it, the next commit is the last."""
    held_in, made = None, 0

    def compute(group, state):
        nonlocal held_in, made
        if held_in is not None and held_in != group.generation:
            if not rank.has(f"next{rank.id}"):
                rank.say("next", [group.members, state.step - rank.get(f"held{rank.id}")])
        elif group.size == len(delays_s) and (made := made + 1) == steps:
            held_in = group.generation
            rank.say("held", state.step)
            rank.get("commit")
        elif group.size == len(delays_s):
            data = np.full(group.size * 64, group.rank, np.uint8)
            group.all_to_all(np.empty_like(data), data)
            time.sleep(0.1)
        return add_up(group, state)

    def applied(state):
        rank.say("up")
        if held_in is not None and not rank.has(f"applying{rank.id}"):
            rank.say("applying", os.getpid())
            rank.get("reform")
            time.sleep(delays_s[rank.id])

    def note(error):
        if held_in is not None:
            rank.say("failure", str(error))

    if rank.has_restarted:
        rank.put("waiting")
        train(rank)
    train(rank, compute, applied, on_failure=note)


def hold_before_admission(scene: Scene, steps: int, delays_s: list[float]) -> list[int]:
    """Returns the members' pids. Once the test puts "reform", each does so after its delay."""
    members = range(len(delays_s))
    scene.launch(admits_when_told, steps, delays_s, rejoin=True)
    scene.each("up", range(len(members) + 1))
    kill = scene.fault("kill-host", host=f"h{len(members)}")
    scene.each("held", members)
    scene.bed.undo(kill)
    scene.get("waiting")
    time.sleep(NEWS_S)
    scene.put("commit")
    return scene.each("applying", members)


def assert_next_members(scene: Scene, members, limit_s: float) -> None:
    """The very next step has them, and the newcomer last, and none of them saw a failure."""
    *old, _ = members
    assert scene.each("next", old, limit_s) == [[list(members), 1]] * len(old)
    assert [scene.get(f"failure{rank}") for rank in old if scene.has(f"failure{rank}")] == []
