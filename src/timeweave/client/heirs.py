"""Checks the changes that an *heir* has made again, between two runs, for a rank that was lost.

The heir has made no step, so its program's variables may differ from the lost one's. The only
evidence is what the *witnesses* did, which are the processes that kept their ranks.
"""

from __future__ import annotations

import numpy as np

from timeweave.client.group import Group
from timeweave.client.recovery import gather
from timeweave.client.state import State
from timeweave.errors import StateError

Changes = list[tuple[int, int]]  # each part's digest as a run left it, and as the next was given it


def wrong_parts(group: Group, state: State, changes: Changes, heirs: list[int]) -> set[int]:
    """Those that this process must take from a witness. Raises if a shard may be wrong too."""
    own = [(state.rank, bool(changes)), *(changes or [(0, 0)] * len(state.parts))]
    table = gather(group, np.array(own, np.int64))
    (ids, are_known), before, after = table[:, 0].T, table[:, 1:, 0], table[:, 1:, 1]
    witnesses = [rank for rank in np.flatnonzero(are_known) if rank not in heirs]
    wrong: dict[int, set[int]] = {heir: set() for heir in heirs}
    for heir in heirs:
        is_unchecked = is_odd = False
        for section, parts in zip(state.sections, state.indices, strict=True):
            shards = {section.shard_of(int(ids[rank])): rank for rank in witnesses}
            if (replica := shards.get(section.shard_of(int(ids[heir])))) is not None:
                wrong[heir] |= {part for part in parts if after[heir, part] != after[replica, part]}
                continue
            is_unchecked = True  # the lost rank may have been alone in changing it
            for part in parts if len(shards) > 1 else ():
                old, new = before[heir, part], after[witnesses[0], part]
                are_alike = (table[witnesses, 1 + part] == (old, new)).all()
                is_odd |= bool(are_alike and new not in (old, after[heir, part]))
        if is_odd or (wrong[heir] and is_unchecked):
            raise StateError(
                f"rank {ids[heir]} was lost between two runs, and the process that took its place "
                "has changed the state unlike the others: keep in the state whatever such a "
                "change depends on"
            )
    return wrong.get(group.rank, set())
