"""Starts a launch of its own for ranks that share only a store of PyTorch's."""

from __future__ import annotations

import hashlib
import secrets
import time
from contextlib import closing, suppress
from datetime import timedelta

import torch.distributed as dist

from timeweave.client.buffers.arguments import RefusedCall
from timeweave.client.group import connect
from timeweave.client.session import deadlocks
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.ordering.idle_threads import idle_threads
from timeweave.errors import CollectiveError, InputError
from timeweave.remote.rendezvous import name_ranks, renumber

CONNECT_S = 30.0  # the ranks have just met, so this is time for the agents and the controllers
RELAUNCH_S, LAST_TRY_S = 28.0, 4.0  # so that a loss ends either within 30 s
SHORTEST_POLL_S, LONGEST_POLL_S = 1e-4, 0.02


def launch(
    store: dist.Store,
    rank: int,
    global_ranks: list[int],
    timeout: timedelta,
    silence_s: float | None = None,
    priority: int = 0,
) -> tuple[Runner, dist.Store]:
    """Blocks until all have come."""
    name = agree_on_launch(store, rank, global_ranks, timeout)
    runner = _connect(name, CONNECT_S, rank, global_ranks, timeout, silence_s, priority)
    return runner, dist.PrefixStore(name, store)


def shrink(old: Runner, kept: list[int], global_ranks: list[int]) -> Runner:
    """Those ranks first meet in the old launch, which can tell one that is late from a lost one.

    The error for a lost one also names those that were left out, so that the caller can try again.
    """
    shared, rank = (old.group._request.group, kept), kept.index(old.rank)
    meeting = old.part(kept, "shrinking", old.timeout)
    assert meeting
    with closing(meeting.group):
        del meeting.kin[meeting]
        try:
            meeting.group.barrier()
        except CollectiveError as failure:
            error = meeting.shown(meeting.explain(failure))
            with suppress(CollectiveError):  # only an agent was lost, and it is back
                return relaunch(old, shared, rank, global_ranks, timedelta(seconds=LAST_TRY_S))
            left_out = set(old.global_ranks).difference(meeting.global_ranks)
            error.ranks = tuple(sorted(left_out.union(error.ranks)))
            raise error from None
        return relaunch(old, shared, rank, global_ranks, timedelta(seconds=RELAUNCH_S))


def relaunch(
    old: Runner, shared: object, rank: int, global_ranks: list[int], within: timedelta
) -> Runner:
    """With no store, which may have been lost with a rank. Only these ranks know `shared`."""
    name = hashlib.sha256(repr(shared).encode()).hexdigest()[:16]
    settings = old.timeout, old.silence_s, old.group.priority
    new = _connect(name, within.total_seconds(), rank, global_ranks, *settings)
    new.group.timeout_s = old.group.timeout_s
    return new


def _connect(
    name: str,
    within_s: float,
    rank: int,
    global_ranks: list[int],
    timeout: timedelta,
    silence_s: float | None,
    priority: int,
) -> Runner:
    """The launch's ids are the process group's ranks."""
    deadlocks.backends_idle_threads = idle_threads
    size = len(global_ranks)
    try:
        group = connect(
            within_s,
            silence_s=silence_s,
            launch=name,
            ranks=[rank],
            size=size,
            can_reform=False,
            priority=priority,
        )
    except InputError as error:
        raise RefusedCall(str(error)) from None
    except CollectiveError as error:
        raise CollectiveError(renumber(str(error), global_ranks)) from None
    return Runner(group, group.members, global_ranks, timeout)


def agree_on_launch(store: dist.Store, rank: int, names: list[int], timeout: timedelta) -> str:
    """A new random name, the same on all ranks. Blocks until all have come, or `timeout` is over.

    A store outlives torchrun's attempts and `destroy_process_group`, so any fixed key may be stale.
    Each rank therefore trusts only an answer to its own new token, and rank 0 goes on answering
    whatever tokens it finds until every rank has confirmed the name.
    """
    if rank:
        token = secrets.token_hex(8)
        store.set(f"token/{rank}", token)
        store.wait([f"launch/{token}"], timeout)
        name = store.get(f"launch/{token}").decode()
        store.set(f"{name}/confirmed/{rank}", "")
        store.wait([f"{name}/whole"], timeout)
        return name

    name, deadline_s = secrets.token_hex(8), time.monotonic() + timeout.total_seconds()
    absent, pause_s = list(range(1, len(names))), SHORTEST_POLL_S
    answered: set[bytes] = set()
    while absent := [other for other in absent if not store.check([f"{name}/confirmed/{other}"])]:
        if time.monotonic() > deadline_s:
            raise CollectiveError(
                f"late: {name_ranks(names[other] for other in absent)} did not join the process "
                f"group within its timeout of {timeout.total_seconds():g} s"
            )
        keys = [f"token/{other}" for other in absent if store.check([f"token/{other}"])]
        for fresh in set(store.multi_get(keys) if keys else ()) - answered:
            store.set(f"launch/{fresh.decode()}", name)
            answered.add(fresh)
            pause_s = SHORTEST_POLL_S
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, LONGEST_POLL_S)
    store.set(f"{name}/whole", "")
    return name
