"""Values as bytes, such that equal values give equal bytes in every process.

The bytes are a count, that many lengths, a pickle, and the bytes of its tensors.
"""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor

from timeweave.client.torch.backend.tensors import memory_of
from timeweave.client.torch.ordering.order import open_calls, wait_until_written
from timeweave.errors import InputError

WORD_BYTES = 8

SetAside = Callable[[Tensor], int | None]

_meshes: dict[str, DeviceMesh] = {}  # that this process has saved, by a name that replicas share
_names: dict[int, tuple[str, DeviceMesh]] = {}


def to_pieces(value: Any, set_aside: SetAside = lambda _: None) -> list[np.ndarray]:
    """Its bytes, in pieces that may be views of its tensors.

    `set_aside` may take a tensor, and return the index at which `from_bytes` will be given it.
    """
    text, buffers = io.BytesIO(), list[pickle.PickleBuffer]()
    pickler = _Pickler(text, protocol=5, buffer_callback=buffers.append)
    pickler.set_aside, pickler.may_be_written = set_aside, bool(open_calls())
    pickler.fast = True  # so that it does not matter which objects are shared
    pickler.dump(value)
    views = text.getbuffer(), *(buffer.raw() for buffer in buffers)
    lengths = np.array([len(views), *map(len, views)], np.int64)
    return [lengths.view(np.uint8), *(np.frombuffer(view, np.uint8) for view in views)]


def from_bytes(data: np.ndarray, aside: Sequence[Tensor] = ()) -> Any:
    """The value of those pieces, joined. It shares no memory with them."""
    start = WORD_BYTES * (1 + int(data[:WORD_BYTES].view(np.int64)[0]))
    edges = np.cumsum([start, *data[WORD_BYTES:start].view(np.int64)])
    text, *buffers = (data[low:high].copy() for low, high in pairwise(edges))
    unpickler = _Unpickler(io.BytesIO(text.data), buffers=buffers)
    unpickler.aside = aside
    return unpickler.load()


class _Unpickler(pickle.Unpickler):
    aside: Sequence[Tensor]

    def persistent_load(self, key: Any) -> Any:
        return self.aside[key] if isinstance(key, int) else key[0](key[1])


class _Pickler(pickle.Pickler):
    set_aside: SetAside
    may_be_written: bool  # by a call that is still open

    def persistent_id(self, value: Any) -> Any:
        if type(value) in (set, frozenset):  # each process has its own order of strings
            return type(value), sorted(value, key=repr)
        return self.set_aside(value) if isinstance(value, Tensor) else None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is DeviceMesh:
            if id(value) not in _names:
                name = repr((value.mesh_dim_names, (value.mesh - value.mesh.min()).tolist()))
                _names[id(value)], _meshes[name] = (name, value), _meshes.get(name, value)
            return _mesh, (_names[id(value)][0],)
        if type(value) is np.ndarray and not value.dtype.hasobject:
            # numpy's own pickle differs with an array's strides, and with whether it is writable.
            is_turned = value.flags.f_contiguous and not value.flags.c_contiguous
            flat = np.ascontiguousarray(value.T if is_turned else value).reshape(-1)
            raw = flat.view(np.uint8) if flat.itemsize else np.empty(0, np.uint8)
            buffer = pickle.PickleBuffer((raw if raw.flags.writeable else raw.copy()).data)
            return _array, (buffer, value.dtype, value.shape, "F" if is_turned else "C")
        if not isinstance(value, Tensor):
            return NotImplemented
        if torch.nn.parameter.is_lazy(value):
            raise InputError("a lazy module has no shapes yet: make one pass before the loop")
        if isinstance(value, DTensor):
            where = value.device_mesh, value.placements
            return _dtensor, (value._local_tensor, *where, value.shape, value.stride())
        if hasattr(value, "trigger_wait"):  # the result of a functional collective
            value = value.trigger_wait()
        if self.may_be_written:
            wait_until_written(value)
        value = value.detach().resolve_conj().resolve_neg()
        if value.is_quantized:  # whose own pickle holds an address
            if value.qscheme() is torch.per_tensor_affine:
                return _quantized, (value.int_repr(), value.q_scale(), value.q_zero_point())
            scales, zeros = value.q_per_channel_scales(), value.q_per_channel_zero_points()
            return _quantized, (value.int_repr(), scales, zeros, value.q_per_channel_axis())
        if value.layout is not torch.strided or type(value) is not Tensor:
            return NotImplemented
        # A fused optimizer takes its moments to lie in memory as their parameter does.
        order = () if value.is_contiguous() else value.dim_order()
        order = () if list(order) == sorted(order) else order
        laid = (value.permute(order) if order else value).contiguous()
        data = _bytes_of(laid.cpu())
        return _tensor, (pickle.PickleBuffer(data.data), value.dtype, laid.shape, order)


def _bytes_of(tensor: Tensor) -> np.ndarray:
    return memory_of(tensor.as_strided([tensor.numel()], [1]).view(torch.uint8))


def _mesh(name: str) -> DeviceMesh:
    if name not in _meshes:
        raise InputError("the state uses a device mesh that it did not use before the loop")
    return _meshes[name]


def _array(data: np.ndarray, dtype: np.dtype, shape: tuple[int, ...], order: Any) -> np.ndarray:
    return np.ndarray(shape, dtype, data, order=order).copy(order)


def _tensor(data: np.ndarray, dtype: torch.dtype, shape: torch.Size, order: Any) -> Tensor:
    laid = torch.empty(shape, dtype=dtype, device="cpu")
    _bytes_of(laid)[:] = data
    return laid.movedim(tuple(range(len(order))), order).detach()


def _quantized(values: Tensor, scale: Any, zero: Any, axis: int | None = None) -> Tensor:
    if axis is None:
        return torch._make_per_tensor_quantized_tensor(values, scale, zero)
    return torch._make_per_channel_quantized_tensor(values, scale, zero, axis)


def _dtensor(local: Tensor, mesh: DeviceMesh, placements: Any, shape: Any, stride: Any) -> Tensor:
    return DTensor.from_local(local, mesh, placements, shape=shape, stride=stride).detach()
