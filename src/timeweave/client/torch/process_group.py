"""A torch.distributed process group on a Timeweave group. PyTorch fixes the methods' names."""

from __future__ import annotations

import secrets
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch import Tensor

from timeweave.client.group import Group, connect
from timeweave.client.torch import NAME, packed
from timeweave.client.torch.order import Footprint, OpenWorks
from timeweave.client.torch.tensors import blocks, op_name, split_counts, view, views
from timeweave.client.torch.work import Part, Work
from timeweave.errors import CollectiveError, InputError

ARRIVAL_TIMEOUT_S = 30.0


def create_process_group(
    store: dist.Store, rank: int, size: int, timeout: timedelta
) -> TimeweaveProcessGroup:
    """Each process group connects by itself, so hosts may be in any order, and Gloo the default."""
    # Ranks may start minutes apart. They wait for each other here, under PyTorch's own timeout.
    if store.add("arrived", 1) == size:
        store.set("launch", secrets.token_hex(8))
    launch = store.get("launch").decode()

    arrival_timeout_s = timeout.total_seconds()
    if timeout is dist.constants.default_pg_timeout:  # none was given, and 30 minutes is a hang
        world = dist.group.WORLD
        ours = isinstance(world, TimeweaveProcessGroup)
        arrival_timeout_s = world.arrival_timeout_s if ours else ARRIVAL_TIMEOUT_S
    group = connect(arrival_timeout_s, launch=launch, ranks=[rank], size=size)
    if (group.rank, group.size) != (rank, size):
        group.close()
        raise CollectiveError(
            f"rank {rank} of {size} connected as {group.rank} of {group.size}: "
            "the ranks on one host must have consecutive numbers in a process group"
        )
    return TimeweaveProcessGroup(group, arrival_timeout_s)


def _by_dtype(tensors: Sequence[Tensor], *others: Sequence[Any]) -> Iterator[tuple[Any, ...]]:
    """The lists, cut down to one of `tensors`' dtypes at a time."""
    groups = defaultdict(list)
    for items in zip(tensors, *others, strict=True):
        groups[items[0].dtype].append(items)
    return (tuple(zip(*group, strict=True)) for group in groups.values())


class TimeweaveProcessGroup(dist.ProcessGroup):  # type: ignore[misc]
    def __init__(self, group: Group, arrival_timeout_s: float) -> None:
        super().__init__(group.rank, group.size)
        self.timeweave = group
        self.arrival_timeout_s = arrival_timeout_s
        self._name = self._description = ""
        self._open = OpenWorks()

    def all_to_all_single(
        self,
        out: Tensor,
        data: Tensor,
        out_splits: list[int],
        in_splits: list[int],
        opts: Any = None,
    ) -> Work:
        with self._calling([out], [data]) as work:
            counts = split_counts(out_splits, out), split_counts(in_splits, data)
            return work(Part(self.timeweave.start.all_to_all(view(out), view(data), *counts)))

    def alltoall(self, outs: list[Tensor], datas: list[Tensor], opts: Any = None) -> Work:
        with self._calling(outs, datas) as work:
            return work(packed.all_to_all(self.timeweave, _rows(outs), _rows(datas)))

    def all_gather_single(self, out: Tensor, data: Tensor, opts: Any = None) -> Work:
        with self._calling([out], [data]) as work:
            return work(Part(self.timeweave.start.all_gather(view(out), view(data))))

    def allgather(self, outs: list[list[Tensor]], datas: list[Tensor], opts: Any = None) -> Work:
        return self.allgather_coalesced(list(zip(*outs, strict=True)), datas)

    def allgather_coalesced(
        self, outs_by_rank: Sequence[Sequence[Tensor]], datas: list[Tensor], opts: Any = None
    ) -> Work:
        with self._calling(_flat(outs_by_rank), datas) as work:
            parts = [
                packed.all_gather(self.timeweave, [views(row) for row in rows], views(own))
                for own, *rows in _by_dtype(datas, *outs_by_rank)
            ]
            return work(*parts)

    def all_gather_single_coalesced(
        self, outs: list[Tensor], datas: list[Tensor], opts: Any = None
    ) -> Work:
        with self._calling(outs, datas) as work:
            parts = [
                packed.all_gather(self.timeweave, self._block_rows(wholes, shards), views(shards))
                for shards, wholes in _by_dtype(datas, outs)
            ]
            return work(*parts)

    def reduce_scatter_single(self, out: Tensor, data: Tensor, opts: Any = None) -> Work:
        with self._calling([out], [data]) as work:
            op = _op(opts, out)
            return work(Part(self.timeweave.start.reduce_scatter(view(out), view(data), op)))

    def reduce_scatter(
        self, outs: list[Tensor], datas: list[list[Tensor]], opts: Any = None
    ) -> Work:
        with self._calling(outs, _flat(datas)) as work:
            (out,), (by_rank,) = outs, datas
            op = _op(opts, out)
            return work(packed.reduce_scatter(self.timeweave, views(outs), _rows(by_rank), op))

    def reduce_scatter_single_coalesced(
        self, outs: list[Tensor], datas: list[Tensor], opts: Any = None
    ) -> Work:
        with self._calling(outs, datas) as work:
            parts = []
            for shards, wholes in _by_dtype(outs, datas):
                rows, op = self._block_rows(wholes, shards), _op(opts, shards[0])
                parts.append(packed.reduce_scatter(self.timeweave, views(shards), rows, op))
            return work(*parts)

    def allreduce(self, tensors: list[Tensor], opts: Any = None) -> Work:
        with self._calling(tensors) as work:
            (array,) = views(tensors)
            return work(Part(self.timeweave.start.all_reduce(array, array, _op(opts, tensors[0]))))

    def allreduce_coalesced(self, tensors: list[Tensor], opts: Any = None) -> Work:
        with self._calling(tensors) as work:
            parts = [
                packed.all_reduce(self.timeweave, views(alike), views(alike), _op(opts, alike[0]))
                for (alike,) in _by_dtype(tensors)
            ]
            return work(*parts)

    def reduce(self, tensors: list[Tensor], opts: Any) -> Work:
        with self._calling(tensors) as work:
            datas, op = views(tensors), _op(opts, tensors[0])
            outs = datas if opts.rootRank == self.rank() else []
            return work(packed.all_reduce(self.timeweave, datas, outs, op))

    def broadcast(self, tensors: list[Tensor], opts: Any = None) -> Work:
        with self._calling(tensors) as work:
            (array,) = views(tensors)
            return work(Part(self.timeweave.start.broadcast(array, opts.rootRank if opts else 0)))

    def gather(self, outs: list[list[Tensor]], datas: list[Tensor], opts: Any) -> Work:
        with self._calling(_flat(outs), datas) as work:
            to_root, at_root = self._rooted(datas, outs, opts.rootRank)
            return work(packed.all_to_all(self.timeweave, at_root, to_root))

    def scatter(self, outs: list[Tensor], datas: list[list[Tensor]], opts: Any) -> Work:
        with self._calling(outs, _flat(datas)) as work:
            from_root, at_root = self._rooted(outs, datas, opts.rootRank)
            return work(packed.all_to_all(self.timeweave, from_root, at_root))

    def barrier(self, opts: Any = None) -> Work:
        with self._calling([]) as work:
            return work(Part(self.timeweave.start.barrier()))

    def send(self, *_: Any) -> Work:
        raise InputError(
            'the timeweave backend runs collectives only: send on new_group(backend="gloo")'
        )

    recv = recv_anysource = send

    def abort(self) -> None:
        self.timeweave.abort("PyTorch aborted the process group")

    def shutdown(self) -> None:
        self.timeweave.close()

    def getBackendName(self) -> str:
        return NAME

    # PyTorch keeps these in a C++ backend object, which a process group written in Python lacks.
    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupDesc(self) -> str:
        return self._description

    def setGroupDesc(self, description: str) -> None:
        self._description = description

    @contextmanager
    def _calling(
        self, outs: list[Tensor], datas: Sequence[Tensor] = ()
    ) -> Iterator[Callable[..., Work]]:
        """Wait for the tensors, and yield what makes the call's Work of its parts.

        A call that only this rank fails to make breaks the group, so that the others hear.
        """
        footprint = Footprint(outs, datas)

        def make_work(*parts: Part) -> Work:
            work = Work(parts, outs, self.timeweave.abort)
            self._open.add(work, footprint)
            return work

        try:
            self._open.wait_for_turn(footprint)
            yield make_work
        except CollectiveError:
            raise
        except Exception as error:
            self.timeweave.abort(str(error))
            raise CollectiveError(f"rank {self.rank()} cannot make this call: {error}") from error

    def _block_rows(self, wholes: Sequence[Tensor], shards: Sequence[Tensor]) -> list[packed.Row]:
        pairs = zip(views(wholes), views(shards), strict=True)
        split = [blocks(whole, self.size(), shard) for whole, shard in pairs]
        return [list(row) for row in zip(*split, strict=True)]

    def _rooted(
        self, own: list[Tensor], roots: list[list[Tensor]], root: int
    ) -> tuple[list[packed.Row], list[packed.Row]]:
        """The rows of an all-to-all in which only the root deals with every rank."""
        ranks = range(self.size())
        with_root = [views(own) if rank == root else [] for rank in ranks]
        return with_root, _rows(roots[0]) if self.rank() == root else [[] for _ in ranks]


def _flat(lists: Sequence[Sequence[Tensor]]) -> list[Tensor]:
    return [tensor for tensors in lists for tensor in tensors]


def _rows(tensors: Sequence[Tensor]) -> list[packed.Row]:
    return [[view(tensor)] for tensor in tensors]


def _op(opts: Any, tensor: Tensor) -> str:
    return op_name((opts or dist.AllreduceOptions()).reduceOp, tensor)
