"""Values as bytes, such that equal values give equal bytes in every process.

An image is a count, that many lengths, a pickle, and the bytes of its tensors.
"""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable, Mapping
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor
from xxhash import xxh3_64_intdigest

from timeweave.client.torch.census import all_instances
from timeweave.client.torch.fields import ATOMS, access_to
from timeweave.client.torch.layout import bytes_of, is_plain
from timeweave.errors import InputError

WORD_BYTES = 8
CANNOT_PICKLE = pickle.PickleError, TypeError, ValueError, AttributeError, RuntimeError

_meshes: dict[int, DeviceMesh] = {}  # of this process, by a name that all of their ranks share


def to_pieces(value: Any) -> list[np.ndarray]:
    """Together they are an image. They may be views of the value's tensors."""
    text, buffers = io.BytesIO(), list[pickle.PickleBuffer]()
    pickler = _ValuePickler(text, protocol=5, buffer_callback=buffers.append)
    pickler.fast = True  # so that it does not matter which objects are shared
    pickler.dump(value)
    views = text.getbuffer(), *(buffer.raw() for buffer in buffers)
    lengths = np.array([len(views), *map(len, views)], np.int64)
    return [lengths.view(np.uint8), *(np.frombuffer(view, np.uint8) for view in views)]


def from_image(data: np.ndarray) -> Any:
    start = WORD_BYTES * (1 + int(data[:WORD_BYTES].view(np.int64)[0]))
    edges = np.cumsum([start, *data[WORD_BYTES:start].view(np.int64)])
    text, *buffers = (data[low:high].copy() for low, high in pairwise(edges))
    return pickle.loads(text.data, buffers=buffers)


class Split(NamedTuple):
    """A value's tensors, and a pickle of the rest."""

    text: bytes
    tensors: list[Any]

    def joined(self, find: Callable[[str], Any]) -> Any:
        """`find` gives the objects that were left out."""

        def resolve(key: Any) -> Any:
            if isinstance(key, tuple):
                return key[0](key[1])
            return self.tensors[key] if isinstance(key, int) else find(key)

        return unpickle(self.text, resolve)


def split(value: Any, left_out: Mapping[int, str], met: list[Any]) -> Split:
    """`left_out` names objects by their ids. `met` is given each other one that can change."""
    (pickler := _Splitter(text := io.BytesIO(), left_out, met)).dump(value)
    return Split(text.getvalue(), pickler.tensors)


def unpickle(text: bytes, resolve: Callable[[Any], Any]) -> Any:
    (unpickler := _Unpickler(io.BytesIO(text))).resolve = resolve
    return unpickler.load()


class _Splitter(pickle.Pickler):
    def __init__(self, text: io.BytesIO, left_out: Mapping[int, str], met: list[Any]) -> None:
        super().__init__(text, protocol=5)
        self.fast, self.tensors = True, list[Tensor]()
        self._left_out, self._met = left_out, met

    def persistent_id(self, value: Any) -> Any:
        if (kind := value.__class__) in ATOMS:
            return None
        if id(value) in self._left_out:
            return self._left_out[id(value)]
        if access_to(kind) and not isinstance(value, tuple):
            self._met.append(value)
        if Tensor in kind.__mro__:
            self.tensors.append(value)
            return len(self.tensors) - 1
        if kind in (set, frozenset):  # each process has its own order of strings
            return kind, sorted(value, key=lambda member: split(member, {}, []).text)
        return None


class _Unpickler(pickle.Unpickler):
    resolve: Callable[[Any], Any]

    def persistent_load(self, key: Any) -> Any:
        return self.resolve(key)


class _ValuePickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if type(value) is DeviceMesh:
            return reduce_mesh(value)
        if not isinstance(value, Tensor):
            return NotImplemented
        if torch.nn.parameter.is_lazy(value):
            return type(value), ()
        if isinstance(value, DTensor):
            where = value.device_mesh, value.placements
            return _dtensor, (value._local_tensor, *where, value.shape, value.stride())
        if value.is_sparse:
            parts = value.detach()._indices(), value.detach()._values()
            return _sparse, (*parts, value.shape, value.is_coalesced())
        if hasattr(value, "trigger_wait"):  # the result of a functional collective
            value = value.trigger_wait()
        if not is_plain(value := value.resolve_conj().resolve_neg()):
            return NotImplemented
        # A fused optimizer takes its moments to lie in memory as their parameter does.
        order = () if value.is_contiguous() else value.dim_order()
        laid = value.detach().permute(order) if order else value
        return _tensor, (bytes_of(laid), value.dtype, laid.shape, order)


def reduce_mesh(mesh: DeviceMesh) -> Any:
    name = next((name for name, known in _meshes.items() if known is mesh), None)
    if name is None:
        _meshes[name := _name_of(mesh)] = mesh
    return _mesh, (name,)


def _name_of(mesh: DeviceMesh) -> int:
    """A replica's mesh has other ranks, in the same pattern."""
    pattern = mesh.mesh_dim_names, (mesh.mesh - mesh.mesh.min()).tolist()
    return xxh3_64_intdigest(repr(pattern).encode())


def _mesh(name: int) -> DeviceMesh:
    for mesh in () if name in _meshes else all_instances(DeviceMesh):
        _meshes.setdefault(_name_of(mesh), mesh)
    if name not in _meshes:
        raise InputError("the state uses a device mesh that was not made before the loop")
    return _meshes[name]


def _tensor(data: np.ndarray, dtype: torch.dtype, shape: torch.Size, order: Any) -> Tensor:
    laid = torch.empty(shape, dtype=dtype, device="cpu")
    bytes_of(laid)[:] = data
    return laid.movedim(tuple(range(len(order))), order).detach()


def _sparse(indices: Tensor, values: Tensor, shape: torch.Size, is_coalesced: bool) -> Tensor:
    return torch.sparse_coo_tensor(
        indices, values, shape, is_coalesced=is_coalesced, check_invariants=False
    )


def _dtensor(local: Tensor, mesh: DeviceMesh, placements: Any, shape: Any, stride: Any) -> Tensor:
    return DTensor.from_local(local, mesh, placements, shape=shape, stride=stride)


def clone(tensor: Tensor) -> Tensor:
    """A partial DTensor's own `clone` would reduce it, in a call that no other rank makes."""
    if not isinstance(tensor, DTensor):
        return tensor.clone()
    where = tensor.device_mesh, tensor.placements
    return _dtensor(tensor._local_tensor.clone(), *where, tensor.shape, tensor.stride())
