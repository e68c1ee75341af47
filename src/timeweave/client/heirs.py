"""Checks the state of an *heir*, which has passed between two runs in a lost rank's place.

The heir has made no step, so its program's variables may differ from the lost one's, and no change
that it makes is trusted. Its shard counts only on this evidence:

1. The lost rank had called the next run, and told the controllers the same digest.
2. A *witness*, which is a process that kept its rank, holds a replica of the shard.
3. No process's program has written to those arrays, and the heir's other arrays are right.
"""

from __future__ import annotations

import numpy as np

from timeweave.client.group import Group
from timeweave.client.recovery import gather
from timeweave.client.state import State


def judge(
    group: Group, state: State, digests: list[int], claim: int | None, heirs: list[int]
) -> tuple[set[int], set[int]]:
    """The heirs with no evidence, and the parts that this process must take from a witness.

    `digests` are of the parts as this run was given them. An heir's `claim` is of all together.
    """
    told = group._channel.seat.admission
    own = [state.rank, bool(digests), claim in told.starts, *(digests or [0] * len(state.parts))]
    table = gather(group, np.array(own, np.int64))
    (ids, are_known, are_proven), given = table.T[:3], table[:, 3:]
    witnesses = [rank for rank in np.flatnonzero(are_known) if rank not in heirs]
    written = {part for _, part in told.written}
    wrong: dict[int, set[int]] = {heir: set() for heir in heirs if not are_proven[heir]}
    unproven = set()
    for heir in wrong:
        unchecked: set[int] = set()
        for section, parts in zip(state.sections, state.indices, strict=True):
            shards = {section.shard_of(int(ids[rank])): rank for rank in witnesses}
            if (replica := shards.get(section.shard_of(int(ids[heir])))) is None:
                unchecked.update(parts)
            else:
                wrong[heir] |= {part for part in parts if given[heir, part] != given[replica, part]}
        if unchecked & written or (unchecked and wrong[heir]):
            unproven.add(heir)
    return unproven, wrong.get(group.rank, set())
