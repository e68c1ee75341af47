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
Write = tuple[int, int]  # a run, and the index of an array that the program changed before it


class Held(NamedTuple):
    """Some of the parts that make up one value of the state."""

    number: Number
    parts: tuple[int, ...]
    of: int  # so many in all
    is_left: bool = (
        False  # as the run before left them, since when the program may have changed them
    )


class Stop(NamedTuple):
    """How an exception ended a run."""

    step: int
    error: int  # a digest of its class's name
    is_repeated: bool = False  # the program then made the same call again

    def is_retry_beside(self, jobs: Stop | None) -> bool:
        """Whether that call is still of this run, given how the run ended for the job."""
        return self.is_repeated and not (jobs and jobs[:2] == self[:2])

    def is_doubtful_beside(self, jobs: Stop | None) -> bool:
        """Ranks may end a run at one step with exceptions of different classes."""
        return self.is_retry_beside(jobs) and jobs is not None and jobs.step == self.step


class Custody(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    held: tuple[Held, ...] = ()
    floor: Number = NOT_HELD  # from which the last step that counts began. Any below is outdated
    wait_s: float = 0.0  # for which it would yet wait for a holder of what the others lack
    unfit: tuple[int, ...] = ()  # rank ids whose state does not fit its arrays
    first_step: int = 0  # before which its run cannot make steps again
    starts: tuple[int, ...] = ()  # digests of its state as it began runs, with no change since
    written: frozenset[Write] = frozenset()  # to its state, since a run of another began
    is_opening: bool = False  # its shards are from the run before, and this one has made no step
    stop: Stop | None = None  # of the run before
    is_pinned: bool = False  # it holds another state too, which a drain would not hand over
