"""Starts a launch of its own for ranks that share only a store of PyTorch's."""

from __future__ import annotations

import hashlib
import json
import secrets
import time
from contextlib import closing, suppress
from datetime import timedelta
from functools import partial
from typing import NamedTuple

import torch.distributed as dist

from timeweave.client.buffers.arguments import RefusedCall
from timeweave.client.group import connect
from timeweave.client.session import deadlocks
from timeweave.client.session.environment import job_and_launch_id
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.ordering.idle_threads import idle_threads
from timeweave.client.torch.ordering.work import loss_of
from timeweave.errors import CollectiveError, InputError
from timeweave.remote.rendezvous import name_ranks, renumber

CONNECT_S = 30.0  # the ranks have just met, so this is time for the agents and the controllers
RELAUNCH_S = 28.0  # so that a loss ends it within 30 s
SHRINK_S, LAST_TRY_S = 24.0, 4.0  # likewise, though a silent controller adds up to 4.5 s
SHORTEST_POLL_S, LONGEST_POLL_S = 1e-4, 0.02


class Origin(NamedTuple):
    """What a process's launcher has told it. A group's ranks may come from several launchers."""

    job: str
    launch_id: str

    @classmethod
    def own(cls) -> Origin:
        return cls(*job_and_launch_id())


def launch(
    store: dist.Store,
    rank: int,
    global_ranks: list[int],
    timeout: timedelta,
    silence_s: float | None = None,
    priority: int = 0,
) -> tuple[Runner, dist.Store]:
    """Blocks until all have come."""
    name, origin = agree_on_launch(store, rank, global_ranks, timeout)
    runner = _connect(name, origin, CONNECT_S, rank, global_ranks, timeout, silence_s, priority)
    return runner, dist.PrefixStore(name, store)


def shrink(old: Runner, kept: list[int], global_ranks: list[int]) -> Runner:
    """Those ranks first meet in the old launch, which can tell one that is late from a lost one.

    The error for a lost one also names those that were left out, so that the caller can try again.
    """
    shared, rank = (old.group._request.group, kept), kept.index(old.rank)
    meeting = old.part(kept, "shrinking", old.timeout)
    assert meeting
    origin = Origin(old.group._identity.job, old.group._identity.launch_id)
    go_on = partial(relaunch, old, shared, origin, rank, global_ranks)
    with closing(meeting.group):
        del meeting.kin[meeting]
        try:
            meeting.group.barrier()
        except CollectiveError as failure:
            error = meeting.shown(meeting.explain(failure))
            if error.kind != "no-schedule":  # else there is no controller, and no time left
                with suppress(CollectiveError):  # only an agent was lost, and it is back
                    return go_on(timedelta(seconds=LAST_TRY_S))
        else:
            try:
                # The first rank never joins this barrier, so agents go on looking for losses.
                meeting.group.arrival_timeout_s = 2 * SHRINK_S
                with suppress(CollectiveError):
                    if rank:
                        meeting.group.start.barrier()
                return go_on(timedelta(seconds=SHRINK_S))
            except CollectiveError as failure:
                error = meeting.explain(CollectiveError(meeting.group.failure or ""))
                error = meeting.shown(error) if loss_of(error) else failure
            finally:
                meeting.group.abort("the shrink is over")
        left_out = set(old.global_ranks).difference(meeting.global_ranks)
        error.ranks = tuple(sorted(left_out.union(error.ranks)))
        raise error from None


def relaunch(
    old: Runner,
    shared: object,
    origin: Origin,
    rank: int,
    global_ranks: list[int],
    within: timedelta,
) -> Runner:
    """With no store, which may have been lost with a rank. Only these ranks know `shared`."""
    name = hashlib.sha256(repr(shared).encode()).hexdigest()[:16]
    settings = old.timeout, old.silence_s, old.group.priority
    new = _connect(name, origin, within.total_seconds(), rank, global_ranks, *settings)
    new.group.timeout_s = old.group.timeout_s
    return new


def _connect(
    name: str,
    origin: Origin,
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
            job=origin.job,
            launch=name,
            launch_id=origin.launch_id,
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


def agree_on_launch(
    store: dist.Store, rank: int, names: list[int], timeout: timedelta
) -> tuple[str, Origin]:
    """A new random name, the same on all ranks. Blocks until all have come, or `timeout` is over.

    Ranks of several launchers, as torchft's replicas are, go in rank 0's job, under a new id.

    A store outlives torchrun's attempts and `destroy_process_group`, so any fixed key may be stale.
    Each rank therefore trusts only an answer to its own new token, and rank 0 goes on answering
    whatever tokens it finds until every rank has confirmed the name.
    """
    own = Origin.own()
    if rank:
        token = secrets.token_hex(8)
        store.set(f"token/{rank}", token)
        store.wait([f"launch/{token}"], timeout)
        name = store.get(f"launch/{token}").decode()
        store.set(f"{name}/confirmed/{rank}", json.dumps(own))
        store.wait([f"{name}/whole"], timeout)
        return name, Origin(*json.loads(store.get(f"{name}/whole")))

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
    keys = [f"{name}/confirmed/{other}" for other in range(1, len(names))]
    if keys and set(store.multi_get(keys)) != {json.dumps(own).encode()}:
        own = Origin(own.job, name)
    store.set(f"{name}/whole", json.dumps(own))
    return name, own
