"""`monitored_barrier`: a barrier whose failure names the ranks that did not come.

Each rank signs in at PyTorch's store. Rank 0 keeps the time, and reads the names if it runs out.
"""

from __future__ import annotations

from collections.abc import Callable
from datetime import timedelta

import torch.distributed as dist

from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.ordering.work import Work
from timeweave.errors import CollectiveError
from timeweave.model.cause import Cause

SPARE = timedelta(
    seconds=30
)  # the group itself waits this much longer, so that rank 0 speaks first


def monitored_barrier(
    runner: Runner,
    store: dist.Store,
    start_barrier: Callable[[timedelta], Work],
    timeout: timedelta,
    name_all: bool,
) -> None:
    """Blocks. Raises CollectiveError in the words that programs know from PyTorch."""
    rank, turn, names = runner.rank, runner.log.collectives, runner.log.ranks
    if rank:
        store.set(f"monitored/{rank}", str(turn))
        try:
            start_barrier(max(timeout, runner.timeout) + SPARE).wait()
        except CollectiveError as error:
            raise CollectiveError(
                f"Rank {names[rank]} successfully reached monitoredBarrier, but received errors "
                f"while waiting for send/recv from rank {names[0]}: {error}"
            ).with_fields(error) from error
        return

    work = start_barrier(timeout + SPARE)
    if not work.waits_within(timeout.total_seconds()):
        keys = {other: f"monitored/{other}" for other in range(1, runner.group.size)}
        absent = [
            str(names[other])
            for other, key in keys.items()
            if not store.check([key]) or int(store.get(key)) < turn
        ]
        if absent:  # otherwise all have come, and the barrier is about to end
            who = f"Ranks {', '.join(absent)}" if name_all else f"Rank {absent[0]}"
            reason = (
                f"Rank {names[0]} timed out in monitoredBarrier after "
                f"{timeout.total_seconds():g} s: {who} failed to pass monitoredBarrier"
            )
            runner.group.abort(reason)
            runner.excuse()
            late = tuple(map(int, absent))
            hosts = (runner.group.hosts[runner.names.index(each)] for each in late)
            raise CollectiveError(reason).with_fields(Cause("late", late, (*dict.fromkeys(hosts),)))
    work.wait()
