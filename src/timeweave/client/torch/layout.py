"""Puts tensors back where they lay in memory, so that those which shared it do so again."""

from __future__ import annotations

from collections.abc import Hashable

import numpy as np
import torch
from torch import Tensor, UntypedStorage

from timeweave.client.torch.tensors import memory_of


def local(tensor: Tensor) -> Tensor:
    """A DTensor's shard."""
    return getattr(tensor, "_local_tensor", tensor)


def is_plain(tensor: Tensor) -> bool:
    """Whether its elements are simply those in its storage."""
    if torch.nn.parameter.is_lazy(tensor):
        return False
    is_dense = tensor.is_cpu and tensor.layout is torch.strided
    is_odd = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    return is_dense and not is_odd and type(tensor).__torch_dispatch__ is Tensor.__torch_dispatch__


def is_hollow(tensor: Tensor) -> bool:
    """As a weight is once FSDP has freed it."""
    if not is_plain(tensor):
        return bool(tensor.is_meta)
    return tensor.numel() > 0 and not tensor.untyped_storage().nbytes()


def has_bits(tensor: Tensor) -> bool:
    """Whether `bytes_of` can read it, or its shard."""
    return is_plain(own := local(tensor)) and not is_hollow(own)


def bytes_of(tensor: Tensor) -> np.ndarray:
    """Of a plain tensor, in C order: its own memory if it is contiguous."""
    flat = tensor.detach().contiguous().as_strided([tensor.numel()], [1])
    return memory_of(flat.view(torch.uint8))


def storage_id(tensor: Tensor) -> int:
    return tensor.untyped_storage()._cdata if is_plain(tensor := local(tensor)) else id(tensor)


def elements_id(tensor: Tensor) -> Hashable:
    """The same for tensors that have the very same elements, while those last."""
    if not is_plain(tensor := local(tensor)):
        return id(tensor)
    return tensor.untyped_storage()._cdata, _geometry(tensor)


Geometry = tuple[int, tuple[int, ...], tuple[int, ...], torch.dtype]


def _geometry(tensor: Tensor) -> Geometry:
    return tensor.storage_offset(), tuple(tensor.shape), tensor.stride(), tensor.dtype


# A storage from before the loop has the path of its first tensor, and a later one has a number.
Place = tuple[str | int, Geometry]


class Storages:
    def __init__(self) -> None:
        self._given: dict[str | int, UntypedStorage] = {}
        self.paths: dict[int, str] = {}  # by `storage_id`

    def add(self, path: str, tensor: Tensor) -> None:
        if self.paths.setdefault(storage_id(tensor), path) == path and is_plain(local(tensor)):
            self._given[path] = local(tensor).untyped_storage()

    def place_of(self, tensor: Tensor, numbers: dict[int, int]) -> Place:
        """`numbers` collects those of one image."""
        key = tensor.untyped_storage()._cdata
        return self.paths.get(key) or numbers.setdefault(key, len(numbers)), _geometry(tensor)

    def loader(self) -> Loader:
        return Loader(dict(self._given))


class Loader:
    """For one image."""

    def __init__(self, storages: dict[str | int, UntypedStorage]) -> None:
        self._storages, self._taken = storages, {each._cdata for each in storages.values()}

    def put(self, value: Tensor, place: Place, old: Tensor | None) -> Tensor:
        """Returns `old`, or else a new tensor."""
        name, geometry = place
        offset, shape, strides, dtype = geometry
        if name not in self._storages:  # the program may hold other views of the old one
            fits = old is not None and _geometry(old) == geometry
            home = old if fits and storage_id(old) not in self._taken else None
            storage = UntypedStorage(0, device="cpu") if home is None else home.untyped_storage()
            self._storages[name] = storage
            self._taken.add(storage._cdata)
        tensor = torch.empty(0, dtype=dtype, device="cpu")
        tensor.set_(self._storages[name], offset, shape, strides)
        if not np.array_equal(bytes_of(tensor), bytes_of(value)):  # a file may be mapped read-only
            once = tuple(slice(None if stride else 1) for stride in strides)
            tensor[once].copy_(value[once])
        if old is not None and elements_id(old) != elements_id(tensor):
            old.data = tensor
        return tensor if old is None else old
