"""The things that a benchmark can time, each behind the same few methods."""

from __future__ import annotations

import ctypes
import gc
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from timeweave.bench.baselines import mpi_library
from timeweave.bench.messages import Spec
from timeweave.bench.payload import Payload
from timeweave.client.group import Group
from timeweave.client.session.pending import Receipt, joined
from timeweave.errors import TimeweaveError
from timeweave.machine import peak_private_bytes

MPI_TYPES = {"uint8": "uint8_t", "float32": "float", "bfloat16": "uint16_t"}  # never summed


class Outcome(NamedTuple):
    return_s: float
    version: str = ""
    fallback: bool = False
    versions: dict[str, str] | None = None  # of each group, where there are several
    saving: tuple[int, int] = (0, 0)


def saving_of(*receipts: Receipt) -> tuple[int, int]:
    """Their packable bytes, and their saved ones."""
    whole = joined(receipts, 0)
    return whole.packable_bytes, whole.saved_bytes


def bind(calls: Any, payload: Payload, reproducible: bool) -> Callable[[], Any]:
    """The payload's collective, on a group or on its `start`."""
    buffers = payload.outs, payload.datas
    if payload.traffic.collective == "all-gather":
        return partial(calls.all_gather, *buffers)
    if payload.traffic.collective == "reduce-scatter":
        call = calls.all_reduce if payload.traffic.all_reduce else calls.reduce_scatter
        return partial(call, *buffers, reproducible=reproducible)
    counts = (payload.expected, payload.sent) if payload.traffic.has_counts else ()
    return partial(calls.all_to_all, *buffers, *counts)


def bind_torch(torch: Any, payload: Payload, **keywords: object) -> Callable[[], Any]:
    dtype = getattr(torch, payload.traffic.dtype_name)
    out, data = (
        torch.from_numpy(each.view(np.uint8)).view(dtype)
        if len(each)
        else torch.empty(0, dtype=dtype)
        for each in (payload.outs[0], payload.datas[0])
    )
    if payload.traffic.collective == "all-gather":
        return partial(torch.distributed.all_gather_single, out, data, **keywords)
    if payload.traffic.all_reduce:
        return partial(torch.distributed.all_reduce, out.copy_(data), **keywords)
    if payload.traffic.collective == "reduce-scatter":
        return partial(torch.distributed.reduce_scatter_single, out, data, **keywords)
    splits = (payload.expected[0].tolist(), payload.sent[0].tolist())
    uneven = payload.traffic.hosts_differ
    return partial(torch.distributed.all_to_all_single, out, data, *splits * uneven, **keywords)


class Sender(ABC):
    payload: Payload

    def prepare(self, step: int, seed: int) -> None:
        """All that can be done before the step is timed."""
        self.payload.prepare(step, seed)
        self._call = self._bind()

    @abstractmethod
    def _bind(self) -> Callable[[], Any]:
        """The step, with its arguments worked out."""

    def run(self) -> Outcome:
        """One step, on the prepared payload."""
        self._call()
        return Outcome(time.monotonic())

    def agent_peak_bytes(self) -> int:
        return 0

    def close(self) -> None:  # noqa: B027
        pass


class TimeweaveSender(Sender):
    group: Group

    def __init__(self, spec: Spec) -> None:
        self._spec = spec
        self._generation: int | None = None

    def enter(self, group: Group) -> None:
        """Call this as each turn begins. It makes new buffers if the members may have changed."""
        self.group = group
        if group.generation != self._generation:
            self._equip()
            self._generation = group.generation
            gc.collect()  # a failure's traceback holds the old buffers, in a cycle

    def _equip(self) -> None:
        group = self.group
        own = [group.members[rank] for rank in group.ranks]
        allocate = np.empty if self._spec.plain_arrays else group.empty
        self.payload = Payload(self._spec.traffic, own, group.members, allocate)

    def _bind(self) -> Callable[[], Any]:
        return bind(self.group, self.payload, self._spec.reproducible)

    def run(self) -> Outcome:
        receipt = self._call()
        return Outcome(
            time.monotonic(), receipt.version, receipt.fallback, saving=saving_of(receipt)
        )

    def agent_peak_bytes(self) -> int:
        try:
            return peak_private_bytes(self.group.agent_pid)
        except (OSError, KeyError):  # it has just died, or is in another container
            return 0


class Baseline(Sender):
    """One rank a host, with its ranks' bytes already packed, which spares it all work inside."""

    def __init__(self, spec: Spec, host: str) -> None:
        self.index, self.size = spec.hosts.index(host), len(spec.hosts)
        self.payload = Payload(spec.traffic, [self.index], range(self.size), by_host=True)


class TorchSender(Baseline):
    """PyTorch's collectives, on Gloo or on Timeweave's backend."""

    def __init__(self, spec: Spec, host: str, folder: Path) -> None:
        super().__init__(spec, host)
        import torch
        import torch.distributed

        torch.set_num_threads(1)
        self._torch = torch
        torch.distributed.init_process_group(
            "gloo" if spec.sender == "gloo" else "timeweave",
            init_method=(folder / "store").as_uri(),
            rank=self.index,
            world_size=self.size,
            timeout=timedelta(minutes=10),
        )

    def _bind(self) -> Callable[[], Any]:
        return bind_torch(self._torch, self.payload)

    def close(self) -> None:
        self._torch.distributed.destroy_process_group()


class MpiSender(Baseline):
    """Open MPI through its C interface, so that no Python binding has to be built."""

    def __init__(self, spec: Spec, host: str) -> None:
        super().__init__(spec, host)
        self._mpi = ctypes.CDLL(mpi_library(), ctypes.RTLD_GLOBAL)
        self._function("Init", None, None)()
        self._world, self._sum = self._handle("comm_world"), self._handle("op_sum")
        self._type = self._handle(MPI_TYPES[spec.traffic.dtype_name])

    def _handle(self, name: str) -> object:
        return ctypes.byref(ctypes.c_char.in_dll(self._mpi, f"ompi_mpi_{name}"))

    def _function(self, name: str, *arguments: object) -> Callable[[], Any]:
        """If it fails, MPI ends the process."""
        plain = (
            each.ctypes.data_as(ctypes.c_void_p) if isinstance(each, np.ndarray) else each
            for each in arguments
        )
        return partial(getattr(self._mpi, f"MPI_{name}"), *plain)

    def _bind(self) -> Callable[[], Any]:
        payload, kind, world = self.payload, self._type, self._world
        out, data, traffic = payload.outs[0], payload.datas[0], payload.traffic
        if max(len(out), len(data)) >= 2**31:
            raise TimeweaveError("MPI counts elements in 32 bits")
        block = int(payload.sent[0, 0])
        if traffic.collective == "all-gather":
            return self._function("Allgather", data, block, kind, out, block, kind, world)
        if traffic.all_reduce:
            return self._function("Allreduce", data, out, len(data), kind, self._sum, world)
        if traffic.collective == "reduce-scatter":
            counts = payload.sent[0].astype(np.int32)
            return self._function("Reduce_scatter", data, out, counts, kind, self._sum, world)
        if traffic.hosts_differ:
            sent, expected = _layout(payload.sent[0]), _layout(payload.expected[0])
            return self._function("Alltoallv", data, *sent, kind, out, *expected, kind, world)
        return self._function("Alltoall", data, block, kind, out, block, kind, world)

    def close(self) -> None:
        self._function("Finalize")()


def _layout(counts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return counts.astype(np.int32), (np.cumsum(counts) - counts).astype(np.int32)
