"""Compares the replicas of a sharded state whose loop was left early."""

from __future__ import annotations

from collections import defaultdict

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.client.group import Group
from timeweave.client.recovery import gather, odd_ones
from timeweave.client.shards import Image
from timeweave.client.state import State
from timeweave.errors import StateError


def digest_replicas(group: Group, state: State) -> list[int]:
    """Of each section as it is now, or 0 if no other rank holds the same shard."""
    digests, image = [], Image()
    for section in state.sections:
        shards = [section.shard_of(member) for member in group.members]
        size_bytes = section.save(image.open) if shards.count(shards[group.rank]) > 1 else 0
        digests.append(size_bytes and xxh3_64_intdigest(image.open(size_bytes).data) >> 1)
    return digests


def compare_replicas(group: Group, state: State, digests: list[int] | None) -> None:
    """Raises StateError if they differ, or did when those digests were taken."""
    table = gather(group, np.array(digests or digest_replicas(group, state), np.int64))
    for section, column in zip(state.sections, table.T, strict=True):
        replicas = defaultdict(list)
        for rank, member in enumerate(group.members):
            replicas[section.shard_of(member)].append(rank)
        for ranks in replicas.values():
            if odd := odd_ones(group, ranks, column[ranks]):
                raise StateError(f"{section.name} of the state differs {odd}, as the loop was left")
