"""The cluster as agents fetch it. Thousands ask at once, so each answer is encoded only once."""

from __future__ import annotations

import time
from math import inf
from typing import NamedTuple

import msgspec
import zstandard

from timeweave.control.state.cluster import ClusterState

STALE_S_PER_AGENT = 2e-5  # for an agent that is starting: some 50 times what it takes to encode one


class Compressed(NamedTuple):
    """An answer's body, in Zstandard."""

    data: bytes

    @classmethod
    def of(cls, body: bytes) -> Compressed:
        return cls(zstandard.compress(body, 1))


class Descriptions:
    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._topology, self._file = Compressed(b""), ""
        self._outline, self._epoch = Compressed(b""), -1
        self._outlined_file, self._good_until_s = "", -inf

    def topology(self, file: str) -> Compressed:
        """Empty if it has been replaced."""
        if file != self._cluster.file:
            return Compressed.of(b"")
        if file != self._file:
            self._topology, self._file = Compressed.of(self._cluster.text), file
        return self._topology

    async def outline(self, is_starting: bool) -> Compressed:
        """The present `Cluster`, less its topology.

        While all agents start, each one changes it. One that is starting cannot know of those that
        come after it anyway, and asks again when it needs them. So it may get a recent one.
        """
        cluster = self._cluster
        is_recent = time.monotonic() < self._good_until_s and self._outlined_file == cluster.file
        if self._epoch != cluster.epoch and not (is_starting and is_recent):
            epoch, described = cluster.epoch, await cluster.describe(None)
            described.topology = msgspec.Raw(b"null")
            self._outline, self._epoch = Compressed.of(msgspec.json.encode(described)), epoch
            self._outlined_file = described.file
            self._good_until_s = time.monotonic() + STALE_S_PER_AGENT * len(described.agents)
        return self._outline
