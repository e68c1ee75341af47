"""A process group for torchft's `Manager`."""

from __future__ import annotations

from datetime import timedelta

import torch.distributed as dist
from torchft.process_group import ProcessGroupWrapper

from timeweave.client.torch.backend.launching import launch
from timeweave.client.torch.backend.process_group import TimeweaveProcessGroup
from timeweave.model.membership import SILENCE_S


class ProcessGroupTimeweave(ProcessGroupWrapper):  # type: ignore[misc]
    """Use it where you would use `torchft.ProcessGroupGloo`.

    As there, a call fails if a replica is silent for `timeout`. `silence_s` may shorten that.
    """

    def __init__(
        self, timeout: timedelta = timedelta(seconds=60), silence_s: float | None = None
    ) -> None:
        super().__init__(timeout)
        self._silence_s = silence_s

    def _create_pg(self, store: dist.Store, rank: int, world_size: int) -> dist.ProcessGroup:
        silence_s, timeout_s = self._silence_s, self._timeout.total_seconds()
        if silence_s is None and timeout_s < SILENCE_S:
            silence_s = timeout_s
        ranks = list(range(world_size))
        return TimeweaveProcessGroup(*launch(store, rank, ranks, self._timeout, silence_s))

    def shutdown(self) -> None:
        if self._pg is not None:
            self._pg.shutdown()
        super().shutdown()

    def abort(self, errored: bool = True) -> None:
        """torchft only drops the old group, which would keep its threads and its memory."""
        old = self._pg
        super().abort(errored)
        if old is not None:
            old.shutdown()

    def getBackendName(self) -> str:
        return "torchft-timeweave"
