"""What a host remembers of the controllers' decisions, in case their disks are taken back."""

from __future__ import annotations

import msgspec

MAX_GENERATIONS = 256


class Mark(msgspec.Struct, frozen=True, array_like=True):
    """A point that the controllers' store has durably reached."""

    era: str = ""  # see `control.storage.lineage`
    revision: int = 0


class Testimony(msgspec.Struct):
    mark: Mark = Mark()  # the latest that it has heard of
    generations: dict[str, int] = {}  # by group, those that its ranks entered last
    revoked: dict[str, int] = {}
    agents: int = 0  # how many hosts had had one at its mark
