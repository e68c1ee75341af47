"""A torch.distributed process group on a Timeweave group.

PyTorch fixes the methods' names. Most have two forms: lists of tensors with an options object, or
single tensors with the options spelled out.
"""

from __future__ import annotations

import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import timedelta
from functools import partial, wraps
from itertools import islice
from operator import index
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._distributed_c10d import Backend

from timeweave.client.group import Group
from timeweave.client.torch.backend import shared, sparse, terms
from timeweave.client.torch.backend.collectives import Collectives, Part, Row
from timeweave.client.torch.backend.durations import Duration, as_timedelta
from timeweave.client.torch.backend.launching import RELAUNCH_S, Origin, launch, relaunch, shrink
from timeweave.client.torch.backend.monitored_barrier import monitored_barrier
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.backend.tensors import Op, Reduction, split_counts, view, views
from timeweave.client.torch.backend.terms import describe
from timeweave.client.torch.interop import dispatcher, fsdp
from timeweave.client.torch.interop.compiling import never_compiled
from timeweave.client.torch.interop.observers import Hook, Observers
from timeweave.client.torch.options import NAME, priority_in
from timeweave.client.torch.ordering.operands import Tensors
from timeweave.client.torch.ordering.work import Work
from timeweave.errors import CollectiveError, InputError

Parts = Iterator[Part]
Method = Callable[..., Work]

_DEFAULTS = dist.ReduceOptions()
_ROOTED = frozenset({"broadcast", "reduce", "gather", "scatter"})
_PLAIN_OPS = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max"}
_FIELDS = {"op": "reduceOp", "root": "rootRank"}


def _call(**synonyms: str) -> Callable[[Method], Method]:
    """`synonyms` are the keywords of its other form. Any wrong argument breaks the group."""

    def decorate(method: Method) -> Method:
        @wraps(method)
        def call(self: TimeweaveProcessGroup, *given: Any, **named: Any) -> Work:
            if named:
                named = {synonyms.get(name, name): value for name, value in named.items()}
            try:
                dispatcher.refuse_tracing()
                return method(self, *given, **named)
            except CollectiveError:
                raise
            except Exception as error:
                self._runner.refuse_arguments(error)

        return call

    return decorate


@never_compiled
class TimeweaveProcessGroup(dist.ProcessGroup):  # type: ignore[misc]
    supports_splitting = supports_coalescing = supports_time_estimate = False
    supports_shrinking = supports_reconfigure = True
    supports_window = False
    use_pg_for_symm_mem_rendezvous = False

    def __init__(self, runner: Runner, store: dist.Store, *rank_and_size: int) -> None:
        rank, size = rank_and_size or (runner.rank, runner.group.size)
        super().__init__(rank, size)
        self._rank, self._size, self._store = rank, size, store
        self._runner, self._observers = runner, Observers()
        self._handle = f"{secrets.token_hex(8)}:{runner.group._identity.job}"
        # This declares the device. Only C++ can implement a `Backend`, so this object stands in.
        self._register_backend(torch.device("cpu"), self.CUSTOM, None)

    @property
    def timeweave(self) -> Group:
        return self._runner.group

    def rank(self) -> int:
        return self._rank

    def size(self) -> int:
        return self._size

    getRank, getSize = rank, size

    @_call()
    def all_to_all_single(
        self,
        output: Tensor,
        input: Tensor,
        output_split_sizes: Sequence[int],
        input_split_sizes: Sequence[int],
        *given: Any,
        **named: Any,
    ) -> Work:
        opts, agreed = _options(given, named), describe("all_to_all", ((None, input.dtype),))
        out_splits, in_splits = [*map(index, output_split_sizes)], [*map(index, input_split_sizes)]
        counts = (
            split_counts(out_splits, output) if out_splits else None,
            split_counts(in_splits, input) if in_splits else None,
        )
        if work := self._short_way("all_to_all", output, input, opts, agreed, *counts):
            return work

        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> list[Part]:
            out, data = view(outs[0]), view(datas[0])
            out_counts = split_counts(out_splits, out) if out_splits else None
            in_counts = split_counts(in_splits, data) if in_splits else None
            return [calls.all_to_all_single(out, data, out_counts, in_counts)]

        return self._run("all_to_all", [output], [input], opts, start, agreed)

    @_call()
    def alltoall(
        self, output_tensors: Tensors, input_tensors: Tensors, *given: Any, **named: Any
    ) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            yield calls.all_to_all(_rows(outs), _rows(datas))

        outs, datas = list(output_tensors), list(input_tensors)
        agreed = describe("all_to_all", terms.of_any_length(datas + outs))
        opts = _options(given, named)
        return _versioned(outs, self._run("all_to_all", outs, datas, opts, start, agreed))

    @_call()
    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> list[Part]:
            return [calls.all_gather_single(view(outs[0]), view(datas[0]))]

        fsdp.share_buffers()
        agreed = describe("all_gather", ((output.numel(), input.dtype),))
        opts = opts or _DEFAULTS
        work = self._short_way("all_gather", output, input, opts, agreed)
        return work or self._run("all_gather", [output], [input], opts, start, agreed)

    @_call(input_tensor="input_tensors")
    def allgather(self, output_tensors: Any, input_tensors: Any, *given: Any, **named: Any) -> Work:
        """Each list of outputs receives all of every rank's inputs."""

        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            (first, *others), width = _nested(outs, lists), len(datas)
            rows = [views(first[at : at + width]) for at in range(0, len(first), width)]
            yield _copied(calls.all_gather(rows, views(datas)), first, others)

        lists, datas = _lists(output_tensors), _list(input_tensors)
        agreed = describe("all_gather", terms.joined(_flat(lists[:1])))
        return self._run("all_gather", _flat(lists), datas, _options(given, named), start, agreed)

    @_call()
    def allgather_coalesced(
        self, output_lists: Sequence[Tensors], input_list: Tensors, opts: Any = None
    ) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            for own, *rows in _by_dtype(datas, *_nested(outs, by_rank)):
                yield calls.all_gather([views(row) for row in rows], views(own))

        outs = _flat(by_rank := _lists(output_lists))
        agreed = describe("all_gather", terms.each(outs))
        return self._run("all_gather", outs, list(input_list), opts or _DEFAULTS, start, agreed)

    @_call()
    def all_gather_single_coalesced(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None
    ) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            for shards, wholes in _by_dtype(datas, outs):
                yield calls.all_gather_several(views(wholes), views(shards))

        outs, datas = list(outputs), list(inputs)
        agreed = describe("all_gather", terms.each(outs))
        return self._run("all_gather", outs, datas, opts or _DEFAULTS, start, agreed)

    @_call(outputTensor="output", inputTensor="input")
    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> list[Part]:
            by = Reduction(op, outs[0].dtype)
            return [calls.reduce_scatter_several([view(outs[0])], [by.combined(datas)], by.name)]

        opts = opts or _DEFAULTS
        op = Op.of(opts.reduceOp)
        agreed = describe("reduce_scatter", ((input.numel(), input.dtype),), op.kind)
        work = self._short_sum("reduce_scatter", output, input, opts, agreed, op)
        return work or self._run("reduce_scatter", [output], [input], opts, start, agreed)

    @_call(output="output_tensors", input="input_tensors")
    def reduce_scatter(
        self, output_tensors: Any, input_tensors: Any, *given: Any, **named: Any
    ) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            by = Reduction(op, outs[0].dtype)
            rows = [by.operands(row) for row in zip(*_nested(datas, lists), strict=True)]
            yield calls.reduce_scatter(views(outs), rows, by.name)

        lists, opts = _lists(input_tensors), _options(given, named, "op")
        datas, op = _flat(lists), Op.of(opts.reduceOp)
        agreed = describe("reduce_scatter", terms.joined(datas), op.kind)
        return self._run("reduce_scatter", _list(output_tensors), datas, opts, start, agreed)

    @_call()
    def reduce_scatter_single_coalesced(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None
    ) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            for shards, wholes in _by_dtype(outs, datas):
                by = Reduction(op, shards[0].dtype)
                given = views(shards), by.operands(wholes), by.name
                yield calls.reduce_scatter_several(*given, packed=len(outs) > 1)

        outs, datas, opts = list(outputs), list(inputs), opts or _DEFAULTS
        op = Op.of(opts.reduceOp)
        agreed = describe("reduce_scatter", terms.each(datas), op.kind)
        return self._run("reduce_scatter", outs, datas, opts, start, agreed)

    @_call(tensor="tensors")
    def allreduce(self, tensors: Any, *given: Any, **named: Any) -> Work:
        """Each of `tensors` becomes the reduction of them all, over all ranks."""
        outs, opts = _list(tensors), _options(given, named, "op")
        if not (outs and outs[0].is_sparse):
            return self._reduce("all_reduce", outs, outs, opts)
        op = Op.of(opts.reduceOp)

        def start(calls: Collectives, outs: Tensors, _: Tensors) -> Iterable[Part]:
            return sparse.all_reduce(calls, outs, Reduction(op, outs[0].dtype).name)

        form = terms.abridge(f"{list(outs[0].shape)} with {outs[0].sparse_dim()} sparse")
        agreed = describe(f"all_reduce of {form}", terms.of_any_length(outs), op.kind)
        return self._run("sparse_all_reduce", outs, outs, opts, start, agreed, blocks=True)

    @_call()
    def allreduce_coalesced(self, tensors: Tensors, opts: Any = None) -> Work:
        def start(calls: Collectives, outs: Tensors, _: Tensors) -> Parts:
            for (alike,) in _by_dtype(outs):
                by = Reduction(op, alike[0].dtype)
                yield calls.all_reduce(views(alike), by.operands(alike), by.name, len(outs) > 1)

        outs, opts = list(tensors), opts or _DEFAULTS
        op = Op.of(opts.reduceOp)
        agreed = describe("all_reduce", terms.each(outs), op.kind)
        work = self._run("all_reduce", outs, outs, opts, start, agreed, op.is_bitwise)
        return _versioned(outs, work)

    @_call(tensor="tensors")
    def reduce(self, tensors: Any, *given: Any, **named: Any) -> Work:
        datas, opts = _list(tensors), _options(given, named, "root", "op")
        outs = datas[opts.rootTensor :][:1] if opts.rootRank == self._runner.rank else []
        return self._reduce("reduce", outs, datas, opts, opts.rootRank)

    @_call(tensor="tensors")
    def broadcast(self, tensors: Any, *given: Any, **named: Any) -> Work:
        def start(calls: Collectives, outs: Tensors, _: Tensors) -> Parts:
            others = [[out] for out in outs if out is not outs[first]]
            yield _copied(calls.broadcast(view(outs[first]), root), [outs[first]], others)

        outs, opts = _list(tensors), _options(given, named, "root")
        root, first = opts.rootRank, opts.rootTensor
        agreed = describe("broadcast", terms.each(outs[:1]), root=root)
        sent = outs[first:][:1] if root == self._runner.rank else ()
        return self._run("broadcast", outs, outs, opts, start, agreed, sent=sent)

    @_call(input_tensor="input_tensors")
    def gather(self, output_tensors: Any, input_tensors: Any, *given: Any, **named: Any) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            yield calls.gather(_rows(outs), views(datas), root)

        outs, datas = _flat(_lists(output_tensors)), _list(input_tensors)
        opts = _options(given, named, "root")
        root = opts.rootRank
        agreed = describe("gather", terms.of_any_length(datas + outs), root=root)
        return self._run("gather", outs, datas, opts, start, agreed)

    @_call()
    def gather_single(self, output: Tensor, input: Tensor, *given: Any, **named: Any) -> Work:
        opts = _options(given, named, "root")
        blocks = output.view(self.size(), -1) if opts.rootRank == self._runner.rank else ()
        return self.gather([list(blocks)], [input], opts)

    @_call(output_tensor="output_tensors")
    def scatter(self, output_tensors: Any, input_tensors: Any, *given: Any, **named: Any) -> Work:
        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> Parts:
            yield calls.scatter(views(outs), _rows(datas), root)

        outs, datas = _list(output_tensors), _flat(_lists(input_tensors))
        opts = _options(given, named, "root")
        root = opts.rootRank
        agreed = describe("scatter", terms.of_any_length(datas + outs), root=root)
        return self._run("scatter", outs, datas, opts, start, agreed)

    @_call()
    def barrier(self, *given: Any, **named: Any) -> Work:
        opts = _options(given, named)
        return self._run("barrier", [], [], opts, lambda calls, *_: [calls.barrier()], "barrier")

    def monitored_barrier(
        self, timeout: Duration | None = None, wait_all_ranks: bool = False
    ) -> None:
        timeout = self._runner.timeout if timeout is None else as_timedelta(timeout)
        monitored_barrier(self._runner, self._store, self.barrier, timeout, wait_all_ranks)

    @_call()
    def send(self, tensors: Tensors, dstRank: int, tag: int) -> Work:
        return self._message(list(tensors), index(dstRank), index(tag), incoming=False)

    @_call()
    def recv(self, tensors: Tensors, srcRank: int, tag: int) -> Work:
        return self._message(list(tensors), index(srcRank), index(tag), incoming=True)

    @_call()
    def recv_anysource(self, tensors: Tensors, tag: int) -> Work:
        return self._message(list(tensors), None, index(tag), incoming=True)

    alltoall_base = all_to_all_single
    _allgather_base = all_gather_single
    allgather_into_tensor_coalesced = all_gather_single_coalesced
    gather_into_tensor = gather_single
    _reduce_scatter_base = reduce_scatter_single
    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced

    def set_timeout(self, timeout: Duration) -> None:
        self._runner.timeouts.set(as_timedelta(timeout))

    def abort(self) -> None:
        self._runner.abort()

    def shutdown(self) -> None:
        self._runner.shutdown()

    def split_group(
        self,
        ranks: Sequence[int],
        timeout: Duration | None = None,
        opts: Any = None,
        group_name: str | None = None,
        group_desc: str | None = None,
        device_types: Sequence[torch.device] | None = None,
    ) -> dist.ProcessGroup | None:
        """A group of these of its ranks, in this order; None on the others. It waits for nobody."""
        name = group_name or f"{self.group_name}:split:{list(ranks)}"
        timeout = as_timedelta(timeout or self._runner.timeout)
        runner = self._runner.part(ranks, name, timeout, priority_in(opts))
        if runner is None:
            return None
        runner.log.name, runner.log.description = name, group_desc or f"{self.group_desc}:split"
        return TimeweaveProcessGroup(runner, dist.PrefixStore(name, self._store))

    def merge_remote_group(
        self,
        store: dist.Store,
        size: int,
        timeout: Duration = dist.constants.default_pg_timeout,
        group_name: str | None = None,
        group_desc: str | None = None,
    ) -> dist.ProcessGroup:
        """A group of the `size` ranks that call this with `store`, numbered as they come."""
        rank = store.add("timeweave/merged", 1) - 1
        ranks, silence_s = list(range(size)), self._runner.silence_s
        runner, own_store = launch(store, rank % size, ranks, as_timedelta(timeout), silence_s)
        runner.group.timeout_s = self._runner.group.timeout_s
        runner.log.name = group_name or f"{self.group_name}:merge"
        runner.log.description = group_desc or f"{self.group_desc}:merge"
        return TimeweaveProcessGroup(runner, own_store)

    def shrink(
        self, excluded: Sequence[int], flags: int = 0, opts: Any = None
    ) -> dist.ProcessGroup:
        """For `dist.shrink_group`. Blocks until all ranks that remain have called it."""
        old, kept = self._runner, sorted(set(range(self.size())).difference(excluded))
        if flags & dist.distributed_c10d.SHRINK_ABORT:
            old.abort()
        names = [old.global_ranks[rank] for rank in kept]
        if self is dist.group.WORLD:
            names = list(range(len(kept)))
        runner = shrink(old, kept, names)
        return TimeweaveProcessGroup(runner, dist.PrefixStore("shrunk", self._store))

    def get_reconfigure_handle(self) -> str:
        return self._handle

    def reconfigure(self, opts: Any) -> Work:
        """Go on with the processes that have these handles. Blocks until all have called it."""
        old = self._runner
        handles = sorted(opts.handles) if isinstance(opts.handles, set) else opts.handles
        if self._handle not in handles or len(set(handles)) < len(handles):
            raise InputError("the handles must all differ, and include this process group's own")
        old.abort()
        old.shutdown()
        rank, names = handles.index(self._handle), list(range(len(handles)))
        # Nothing tells a process that is late from one that is lost, since any may be new.
        within = opts.timeout or min(old.timeout, timedelta(seconds=RELAUNCH_S))
        token, _, job = handles[0].partition(":")  # the processes may be of several launchers
        new = relaunch(old, (opts.uuid, handles), Origin(job, token), rank, names, within)
        new.log.name, new.log.description = old.log.name, old.log.description
        self._runner, self._rank, self._size = new, rank, len(names)
        return self.barrier()

    def supports_tensor_alloc(self, device: torch.device) -> bool:
        return torch.device(device).type == "cpu"

    def allocate_tensor(self, size: int, *, dtype: torch.dtype, device: torch.device) -> Tensor:
        return shared.empty((size,), dtype)

    def get_group_store(self) -> dist.Store:
        return self._store

    if hasattr(dist.ProcessGroup, "register_pre_hook"):

        def register_pre_hook(self, hook_id: int, hook: Hook) -> None:
            self._observers.before[hook_id] = hook

        def register_post_hook(self, hook_id: int, hook: Hook) -> None:
            self._observers.after[hook_id] = hook

        def unregister_pre_hook(self, hook_id: int) -> None:
            self._observers.before.pop(hook_id, None)

        def unregister_post_hook(self, hook_id: int) -> None:
            self._observers.after.pop(hook_id, None)

    # What PyTorch keeps in a backend object, or asks of one.
    def getBackendName(self) -> str:
        return NAME

    def getGroupName(self) -> str:
        return self._runner.log.name

    def setGroupName(self, name: str) -> None:
        self._runner.log.name = name

    def getGroupDesc(self) -> str:
        return self._runner.log.description

    def setGroupDesc(self, description: str) -> None:
        self._runner.log.description = description

    def _get_backend(self, device: torch.device) -> Any:
        return self if torch.device(device).type == "cpu" else super()._get_backend(device)

    def _set_default_timeout(self, timeout: Duration) -> None:
        self.set_timeout(timeout)

    def _has_hooks(self) -> bool:
        return False

    def _set_sequence_number_for_group(self) -> None:
        """Every rank counts from 0, so there is nothing to agree on."""

    def _get_sequence_number_for_group(self) -> int:
        return self._runner.log.collectives

    @property
    def options(self) -> Backend.Options:
        return Backend.Options(NAME, self._runner.timeout)

    def _short_way(
        self, name: str, out: Tensor, data: Tensor, opts: Any, agreed: str, *options: Any
    ) -> Work | None:
        runner, observers = self._runner, self._observers
        if observers.before or observers.after or not runner.takes_short_way(opts):
            return None
        return runner.short_way(name, out, data, agreed, *options)

    def _short_sum(
        self, name: str, out: Tensor, data: Tensor, opts: Any, agreed: str, op: Op
    ) -> Work | None:
        is_plain = op.kind in _PLAIN_OPS and data.dtype.is_floating_point
        if not is_plain or torch.are_deterministic_algorithms_enabled():
            return None
        return self._short_way(name, out, data, opts, agreed, _PLAIN_OPS[op.kind])

    def _run(self, name: str, outs: Tensors, datas: Tensors, *rest: Any, **named: Any) -> Work:
        is_wrapped = dispatcher.is_wrapped(outs if datas is outs else [*outs, *datas])
        collective: Method = self._unwrapped if is_wrapped else self._runner.collective
        if not (self._observers.before or self._observers.after):
            return collective(name, outs, datas, *rest, **named)
        opts, call = rest[0], partial(collective, name, outs, datas, *rest, **named)
        root = opts.rootRank if name in _ROOTED else -1
        return self._observers.around(name, outs, datas, opts.asyncOp, root, call)

    def _message(self, tensors: Tensors, peer: int | None, tag: int, incoming: bool) -> Work:
        call = partial(self._transfer, tensors, peer, tag, incoming)
        if not (self._observers.before or self._observers.after):
            return call()
        name, outs, datas = ("recv", tensors, ()) if incoming else ("send", (), tensors)
        return self._observers.around(name, outs, datas, True, -1 if peer is None else peer, call)

    def _unwrapped(
        self, name: str, outs: Tensors, datas: Tensors, *rest: Any, **named: Any
    ) -> Work:
        runner, tensors = self._runner, outs if datas is outs else [*outs, *datas]

        def call(swap: dispatcher.Swap) -> Work:
            lists: Any = {key: swap(some) for key, some in named.items()}
            return runner.collective(name, swap(outs), swap(datas), *rest, **lists)

        return runner.call_unwrapped(tensors, named.get("results", outs), call)

    def _transfer(self, tensors: Tensors, peer: int | None, tag: int, incoming: bool) -> Work:
        runner = self._runner
        if not dispatcher.is_wrapped(tensors):
            return runner.message(tensors, peer, tag, incoming)
        return runner.call_unwrapped(
            tensors, tensors, lambda swap: runner.message(swap(tensors), peer, tag, incoming)
        )

    def _reduce(self, name: str, outs: Tensors, datas: Tensors, opts: Any, root: int = -1) -> Work:
        op = Op.of(opts.reduceOp)

        def start(calls: Collectives, outs: Tensors, datas: Tensors) -> list[Part]:
            if name == "reduce":
                calls.place(root)
            by = Reduction(op, datas[0].dtype)
            part = calls.all_reduce(views(outs[:1]), [by.combined(datas)], by.name, len(datas) > 1)
            return [_copied(part, outs[:1], [[out] for out in outs[1:]]) if outs[1:] else part]

        agreed = describe(name, terms.each(datas[:1]), op.kind, root)
        is_single = name == "all_reduce" and len(datas) == 1
        work = is_single and self._short_sum(name, outs[0], datas[0], opts, agreed, op)
        return work or self._run(
            name, outs, datas, opts, start, agreed, op.is_bitwise, results=datas
        )


TENSOR_CALLS = [
    *("all_to_all_single", "alltoall_base", "alltoall"),
    *("all_gather_single", "_allgather_base", "allgather", "allgather_coalesced"),
    *("all_gather_single_coalesced", "allgather_into_tensor_coalesced"),
    *("reduce_scatter_single", "_reduce_scatter_base", "reduce_scatter"),
    *("reduce_scatter_single_coalesced", "reduce_scatter_tensor_coalesced"),
    *("allreduce", "allreduce_coalesced", "reduce", "broadcast", "gather", "scatter"),
    *("gather_single", "gather_into_tensor", "send", "recv", "recv_anysource"),
]


def _options(given: Sequence[Any], named: dict[str, Any], *names: str) -> Any:
    """The call's options object. Spelled out, they are `names` and then a timeout."""
    opts = given[0] if given else named.get("opts")
    if hasattr(opts, "asyncOp"):
        return opts
    opts = dist.ReduceOptions()  # it has every field
    for name, value in (dict(zip((*names, "timeout"), given, strict=False)) | named).items():
        if value is not None:
            setattr(opts, _FIELDS.get(name, name), value)
    return opts


def _versioned(outs: Tensors, work: Work) -> Work:
    """For a form of a call that Gloo versions, though not the others: see `runner.VERSIONED`."""
    torch.autograd.graph.increment_version(outs)
    return work


def _list(tensors: Any) -> list[Tensor]:
    return [tensors] if isinstance(tensors, Tensor) else list(tensors)


def _lists(tensors: Any) -> list[list[Tensor]]:
    if tensors and isinstance(tensors[0], Tensor):
        return [list(tensors)]
    return [list(each) for each in tensors]


def _flat(lists: Sequence[Sequence[Any]]) -> list[Any]:
    return [item for each in lists for item in each]


def _nested(flat: Tensors, like: Sequence[Tensors]) -> list[list[Tensor]]:
    rest = iter(flat)
    return [list(islice(rest, len(each))) for each in like]


def _rows(tensors: Tensors) -> list[Row]:
    return [[view(tensor)] for tensor in tensors]


def _copied(part: Part, results: Tensors, copies: Sequence[Tensors]) -> Part:
    """`part`, which then also writes its results into each of `copies`."""

    def copy() -> None:
        for targets in copies:
            for target, result in zip(views(targets), views(results), strict=True):
                target[...] = result

    return part.then(copy) if copies else part


def _by_dtype(tensors: Tensors, *others: Sequence[Any]) -> Iterator[tuple[Any, ...]]:
    """The lists, cut down to one of `tensors`' dtypes at a time."""
    if not tensors:
        raise InputError("the list of tensors is empty")
    groups = defaultdict(list)
    for items in zip(tensors, *others, strict=True):
        groups[items[0].dtype].append(items)
    return (tuple(zip(*group, strict=True)) for group in groups.values())
