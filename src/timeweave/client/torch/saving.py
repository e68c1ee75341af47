"""Makes a `State` of objects that have a `state_dict`."""

from __future__ import annotations

import io
import pickle
import random
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor
from xxhash import xxh3_64_intdigest

from timeweave.client.state import Section, Sharding, ShardOf, State, divide, one_each
from timeweave.client.torch import training
from timeweave.client.torch.ddp import UsedParameters
from timeweave.errors import InputError

WORD_BYTES = 8

_meshes: dict[int, DeviceMesh] = {}  # of this process, by a name that all of their ranks share


class Entry(NamedTuple):
    get: Callable[[], Any]
    set: Callable[[Any], object]


GLOBAL_GENERATORS = {
    "torch.random": Entry(torch.get_rng_state, torch.set_rng_state),
    "numpy.random": Entry(np.random.get_state, np.random.set_state),
    "random": Entry(random.getstate, random.setstate),
}


def state_of(
    replicated: Mapping[str, Any] | None,
    sharded: Mapping[str, Any] | None,
    shard_of: Sharding,
    uses: Sequence[UsedParameters] = (),
) -> State:
    """Whatever a pass may change is each rank's own: buffers, modes, generators, gradients."""
    ways, objects = divide(replicated, sharded, shard_of), {**(replicated or {}), **(sharded or {})}
    entries = {way: [(it, _entry(it, objects[it])) for it in names] for way, names in ways.items()}
    own = entries[one_each] = entries.pop(one_each, [])  # so that it is loaded last
    listed = training.with_contents([objects[name] for name in sorted(objects)])
    own += GLOBAL_GENERATORS.items()
    own += (("used parameters", Entry(each.get, each.set)) for each in uses)
    layers = (training.Layers(it) for it in listed if isinstance(it, nn.Module))
    own += (("buffers", Entry(each.get, each.set)) for each in layers)
    settings = map(training.Settings, training.plain_optimizers(listed))
    own += (("settings", Entry(each.get, each.set)) for each in settings)
    # They come last, when a `state_dict` or its loading has made FSDP show its sharded parameters.
    gradients = Entry(partial(training.gradients, listed), partial(training.set_gradients, listed))
    own.append(("gradients", gradients))
    state = State()
    state.sections = [Objects(named, way) for way, named in entries.items()]
    return state


class Objects(Section):
    """An image is a count, that many lengths, a pickle, and the bytes of its tensors."""

    varies = True  # an optimizer's state appears at its first step

    def __init__(self, entries: list[tuple[str, Entry]], shard_of: ShardOf) -> None:
        super().__init__([name for name, _ in entries], shard_of)
        self._entries = [entry for _, entry in entries]
        self._pickle()  # which finds the meshes, and any object that cannot be saved

    def save(self, allocate: Callable[[int], np.ndarray]) -> int:
        pieces = self._pickle()
        lengths = np.array([len(pieces), *map(len, pieces)], np.int64)
        data = allocate(lengths.nbytes + int(lengths[1:].sum()))
        np.concatenate([lengths.view(np.uint8), *pieces], out=data)
        return len(data)

    def load(self, data: np.ndarray) -> None:
        start = WORD_BYTES * (1 + int(data[:WORD_BYTES].view(np.int64)[0]))
        edges = np.cumsum([start, *data[WORD_BYTES:start].view(np.int64)])
        text, *buffers = (data[low:high].copy() for low, high in pairwise(edges))
        values = pickle.loads(text.data, buffers=buffers)
        for entry, value in zip(self._entries, values, strict=True):
            entry.set(value)

    def _pickle(self) -> list[np.ndarray]:
        text, buffers = io.BytesIO(), list[pickle.PickleBuffer]()
        pickler = _Pickler(text, protocol=5, buffer_callback=buffers.append)
        pickler.fast = True  # so that equal values give equal bytes, whichever objects they share
        try:
            pickler.dump([entry.get() for entry in self._entries])
        except (pickle.PicklingError, TypeError, ValueError, AttributeError) as error:
            raise InputError(f"one of {self.name} cannot be saved: {error}") from error
        views = text.getbuffer(), *(buffer.raw() for buffer in buffers)
        return [np.frombuffer(view, np.uint8) for view in views]


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, DTensor):
            mesh = value.device_mesh
            name = next((name for name, known in _meshes.items() if known is mesh), None)
            if name is None:  # a replica's mesh has other ranks, in the same pattern
                pattern = mesh.mesh_dim_names, (mesh.mesh - mesh.mesh.min()).tolist()
                _meshes[name := xxh3_64_intdigest(repr(pattern).encode())] = mesh
            return _dtensor, (
                value._local_tensor,
                name,
                value.placements,
                value.shape,
                value.stride(),
            )
        if isinstance(value, Tensor):
            # A fused optimizer takes its moments to lie in memory as their parameter does.
            order = () if value.is_contiguous() else value.dim_order()
            laid = value.detach().permute(order) if order else value.detach()
            flat = laid.contiguous().as_strided([value.numel()], [1])
            return _tensor, (flat.view(torch.uint8).numpy(), value.dtype, laid.shape, order)
        return NotImplemented


def _tensor(data: np.ndarray, dtype: torch.dtype, shape: torch.Size, order: Any) -> Tensor:
    flat = torch.empty(shape.numel(), dtype=dtype, device="cpu")
    flat.view(torch.uint8).numpy()[:] = data
    return flat.view(shape).movedim(tuple(range(len(order))), order).detach()


def _dtensor(local: Tensor, mesh: int, placements: Any, shape: torch.Size, stride: Any) -> Tensor:
    return DTensor.from_local(local, _meshes[mesh], placements, shape=shape, stride=stride)


def _entry(name: str, it: Any) -> Entry:
    if isinstance(it, nn.Module):
        parameters = partial(training.state_dict, it, of_parameters=True)
        return Entry(parameters, partial(training.load_parameters, name, it))
    if isinstance(it, Tensor):
        return Entry(it.detach, lambda value: it.detach().copy_(value))
    if isinstance(it, torch.Generator):
        return Entry(it.get_state, it.set_state)
    if hasattr(it, "state_dict") and hasattr(it, "load_state_dict"):
        return Entry(it.state_dict, partial(training.load_exactly, it))
    raise InputError(
        f"state[{name!r}] is a {type(it).__name__}: it must be a tensor or a torch.Generator, "
        "or have state_dict() and load_state_dict()"
    )
