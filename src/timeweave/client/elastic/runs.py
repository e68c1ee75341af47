"""`run`. A launch makes one, with one `State`, so nothing can happen between two."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import closing
from typing import Any

from timeweave.client.elastic import loop as loops
from timeweave.client.elastic.loop import Loop, Update
from timeweave.client.elastic.recovery import Restore
from timeweave.client.elastic.state import State
from timeweave.client.group import Group
from timeweave.errors import CollectiveError, InputError


def run(
    state: State,
    compute: Callable[[Group, State], Update],
    apply: Callable[[State, Update], object],
    steps: int | None = None,
    *,
    until: Callable[[State], object] | None = None,
    restore: Restore | None = None,
    on_failure: Callable[[CollectiveError], object] | None = None,
    spares: int | None = None,
    replace_sick: bool | None = None,
    min_size: int = 0,
    rejoin_timeout_s: float = 300.0,
    **keywords: Any,
) -> None:
    """Make a job's steps through the loss of any host. Call it once in a launch, on every rank.

    It connects, with `connect`'s keywords. Each step calls `compute(group, state)`, and then
    `apply(state, update)` with what that returned. Either may be repeated after a failure, but the
    state has each step once. Returns once `state.step` is `steps`, or `until(state)` is true.

    Raises StateError if the ranks' states differ or are lost, JobEnded if this process came too
    late, and CollectiveError if too few ranks are left. See docs/elastic.md for the keywords.
    """
    if not isinstance(state, State):
        raise InputError(f"state must be a timeweave.State, not {type(state).__name__}")
    if until is not None and not callable(until):
        raise InputError(f"until must be a function of the state, not {type(until).__name__}")
    last, options = loops.read_steps(steps), (restore, on_failure, min_size, rejoin_timeout_s)
    loop, keywords["min_size"] = None, min_size
    try:
        with (
            loops.joined(spares, replace_sick, rejoin_timeout_s, keywords, state) as group,
            closing(loop := Loop(group, state, last, *options, until=until)),
        ):
            while loop.begin_step():
                loops.make_step(loop, compute, apply)
    finally:
        if loop:
            loop.undo()
