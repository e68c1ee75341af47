"""The Python API: `connect()` and the group that it returns."""

from __future__ import annotations

import hashlib
import itertools
import math
import os
import secrets
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from types import TracebackType
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from timeweave.agent import ipc
from timeweave.client.agent_socket import SILENCE_S, AgentSocket
from timeweave.client.arguments import Arrays, dtype_name
from timeweave.client.calls import Calls
from timeweave.client.channel import Channel
from timeweave.client.environment import Identity, identify
from timeweave.client.joining import Joiner
from timeweave.client.memory import allocate
from timeweave.client.operations import read_rank
from timeweave.client.pending import Receipt
from timeweave.errors import CollectiveError, InputError
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import Join, name_ranks

_open_groups: set[Group] = set()


@dataclass(frozen=True)
class Reformed:
    """What `reform()` settled. All but the last two fields are the same on every rank."""

    members: tuple[int, ...]  # the launch id of each rank
    generation: int
    committed_step: int  # the last step that counts; compare it with a receipt's `step`
    counted: bool  # the first call that raised here counts after all, or none raised
    rejoined: bool  # this process missed a generation, so its own state may be behind


def connect(
    arrival_timeout_s: float = 30.0,
    *,
    state_dir: str | os.PathLike[str] | None = None,
    host: str | None = None,
    job: str | None = None,
    launch: str | None = None,
    ranks: Sequence[int] | None = None,
    size: int | None = None,
) -> Group:
    """Block until every rank of the launch has connected. Keywords default to the environment.

    A rank that is later than `arrival_timeout_s`, here or at any call, raises CollectiveError on
    the others. A restarted rank waits here for the running group's next `reform()`.
    """
    if not 0 < arrival_timeout_s < math.inf:
        raise InputError(f"arrival_timeout_s is {arrival_timeout_s}, not a positive number")
    identity = identify(state_dir, host, job, launch, ranks, size)
    # Groups that are open at the same time need different names, and the same on every rank.
    taken = {
        group._request.group
        for group in _open_groups.copy()
        if group._identity.ranks == identity.ranks
    }
    names = (f"{identity.job}/{identity.launch}/{number}" for number in itertools.count())
    name = next(name for name in names if name not in taken)
    request = Join(identity.job, name, "", identity.host, 0, identity.ranks, identity.size)
    request = msgspec.structs.replace(request, patience_s=float(arrival_timeout_s))
    agent, answer = Joiner(identity).join(request)
    assert answer.membership is not None
    group = Group(identity, request, agent, answer.membership)
    _open_groups.add(group)
    return group


class Group:
    """Ranks that make the same calls in the same order.

    A process that holds several ranks passes a list with an array for each. Every call blocks, and
    raises CollectiveError if it fails; later ones then fail at once until `reform()`.
    """

    rank: int  # the first of `ranks`
    ranks: tuple[int, ...]  # those that this process holds
    size: int
    members: tuple[int, ...]  # the launch id of each rank
    hosts: tuple[str, ...]  # the host of each rank
    generation: int
    agent_pid: int  # of this host's agent; 0 if this process cannot see it
    start: Calls  # the same collectives, returning at once

    def __init__(
        self, identity: Identity, request: Join, agent: AgentSocket, membership: Membership
    ) -> None:
        self._identity = identity
        self._request = request
        self._joiner = Joiner(identity)
        self._subgroups: list[Group] = []
        self._closed = False
        self._enter(agent, membership)

    def _enter(self, agent: AgentSocket, membership: Membership) -> None:
        self._membership = membership
        self._subgroup_counts: Counter[str] = Counter()
        self.generation = membership.generation
        self.members = tuple(rank for member in membership.members for rank in member.ranks)
        self.hosts = tuple(member.host for member in membership.members for _ in member.ranks)
        self.size = len(self.members)
        self.ranks = tuple(map(self.members.index, self._identity.ranks))
        self.rank = self.ranks[0]
        self.agent_pid = agent.pid
        sign = msgspec.structs.replace(
            self._request, ticket=secrets.token_hex(6), generation=self.generation, ready=False
        )
        self._channel = Channel(
            agent,
            ipc.Attach(membership, self._identity.ranks, self._request.patience_s),
            f"{name_ranks(self.ranks)} on {self._identity.host}",
            self._identity.rank_bytes_per_s,
            lambda blamed: self._joiner.ask_to_be_waited_for(
                msgspec.structs.replace(sign, unreachable=blamed)
            ),
        )
        self.start = Calls(self._channel, self.size, self.ranks)

    def all_to_all(
        self, out: Arrays, data: Arrays, out_counts: Any = None, in_counts: Any = None
    ) -> Receipt:
        """Block j of rank i's `data` becomes block i of rank j's `out`.

        `in_counts` and `out_counts` give the elements in each block of `data` and of `out`.
        """
        return self.start.all_to_all(out, data, out_counts, in_counts).wait()

    def all_gather(self, out: Arrays, data: Arrays) -> Receipt:
        """Rank i's `data` becomes block i of every `out`."""
        return self.start.all_gather(out, data).wait()

    def reduce_scatter(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Receipt:
        """Rank i's `out` becomes the sum, avg, min, max or prod of every `data`'s block i.

        The schedule's version fixes the order of a float sum; `reproducible` makes it rank order.
        """
        return self.start.reduce_scatter(out, data, op, reproducible).wait()

    def all_reduce(
        self, out: Arrays, data: Arrays, op: str = "sum", reproducible: bool = False
    ) -> Receipt:
        """Every `out`, which may be `data` itself, becomes the reduction of every `data`."""
        return self.start.all_reduce(out, data, op, reproducible).wait()

    def broadcast(self, buffer: Arrays, root: int = 0) -> Receipt:
        """Every `buffer` becomes the root's."""
        return self.start.broadcast(buffer, root).wait()

    def barrier(self) -> Receipt:
        return self.start.barrier().wait()

    @staticmethod
    def empty(shape: int | Sequence[int], dtype: npt.DTypeLike = np.float64) -> np.ndarray:
        """An array that the agent uses in place, in any group. So are its contiguous views."""
        if isinstance(dtype, str) and dtype == "bfloat16":
            import ml_dtypes

            dtype = ml_dtypes.bfloat16
        dtype = np.dtype(dtype)
        dtype_name(dtype)
        like = np.broadcast_to(np.empty((), dtype), shape)
        return allocate(like.nbytes).view(dtype).reshape(like.shape)

    def subgroup(self, ranks: Iterable[int], name: str = "") -> Group | None:
        """A group of some of these ranks, in ascending order; None if this process holds none.

        It waits for nobody, and only its members need call. It fails and reforms on its own.
        """
        chosen = {self.members[read_rank("a subgroup's rank", rank, self.size)] for rank in ranks}
        own = tuple(rank for rank in self._identity.ranks if rank in chosen)
        if not own:
            return None
        members = tuple(
            Member(member.host, member.incarnation, kept)
            for member in self._membership.members
            if (kept := tuple(rank for rank in member.ranks if rank in chosen))
        )
        digest = hashlib.sha256(msgspec.json.encode([name, sorted(chosen)])).hexdigest()[:12]
        self._subgroup_counts[digest] += 1
        group = f"{self._request.group}/{self.generation}.{digest}.{self._subgroup_counts[digest]}"
        request = msgspec.structs.replace(
            self._request,
            group=group,
            ranks=own,
            launch_size=0,
            first_members=tuple(member.ranks for member in members),
        )
        identity = replace(self._identity, ranks=own)
        agent = AgentSocket(identity.state, identity.host, SILENCE_S)
        subgroup = Group(identity, request, agent, Membership(identity.job, group, 0, members))
        self._subgroups = [each for each in self._subgroups if not each._closed] + [subgroup]
        return subgroup

    def reform(self, min_size: int = 0) -> Reformed:
        """Agree with the other survivors on the members and on the last step that counts.

        Call it after an error, or on all ranks to admit those that wait to join. `rank` and `size`
        may change. Raises CollectiveError, and may be called again, if this rank is not admitted
        within the arrival timeout. Fewer than half of the group go on only if they number at
        least `min_size`, which is unset by default.
        """
        if self._closed:
            raise CollectiveError("the group is closed")
        old, generation = self._channel, self.generation
        old.close()
        request = msgspec.structs.replace(
            self._request,
            generation=generation,
            progress=old.progress,
            unreachable=old.unreachable,
            min_size=min_size,
        )
        agent, answer = self._joiner.join(request)
        assert answer.membership is not None
        settled = -1 if answer.settled_step is None else answer.settled_step
        counted = [call.operation for call in old.unknown if call.last_step <= settled]
        for operation in counted:
            if operation.overwrites_input:
                operation.deliver()
        self._enter(agent, answer.membership)
        return Reformed(
            self.members,
            self.generation,
            answer.membership.committed_step,
            counted=bool(counted) or not old.failed_calls,
            rejoined=self.generation != generation + 1,
        )

    def abort(self, reason: str = "no reason given") -> None:
        """Break the group now, from any thread. Every rank's calls fail, naming this rank."""
        self._channel.abort(f"aborted: {reason}")

    def close(self) -> None:
        """Wait for calls in flight, then leave this group and its subgroups."""
        self._closed = True
        _open_groups.discard(self)
        for subgroup in self._subgroups:
            subgroup.close()
        self._channel.close()

    def __enter__(self) -> Group:
        return self

    def __exit__(
        self, kind: type | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error is not None:
            self._abandon(error)
        self.close()

    def _abandon(self, error: BaseException) -> None:
        for subgroup in self._subgroups:
            subgroup._abandon(error)
        if self._channel.busy:
            self._channel.abort(f"left on {type(error).__name__}")
