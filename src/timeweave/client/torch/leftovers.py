"""What a step may leave on a module, though no other process could be given it as it is."""

from __future__ import annotations

import inspect
import io
import pickle
import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NoReturn
from weakref import WeakValueDictionary

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.utils.data import DataLoader

from timeweave.client.torch.pickling import CANNOT_PICKLE
from timeweave.errors import InputError

# These end with their generation, or are made again when `step.is_restored`.
PASSING = "timeweave.", "torch.utils.data.dataloader", "torch.distributed.pipelining"


def is_passing(value: Any) -> bool:
    """An attribute that holds one is put back as it was given. Elsewhere it becomes None."""
    is_saved = isinstance(value, dist.Work | DataLoader | nn.Module)
    return not is_saved and str(type(value).__module__).startswith(PASSING)


def drop(value: Any) -> bool:
    """Whether it is passing. A route or a call of experts then refuses to be used again."""
    if (passes := is_passing(value)) and hasattr(value, "expire"):
        value.expire()
    return passes


def is_iterator(it: Any) -> bool:
    is_builtin = type(it).__module__ in ("builtins", "itertools")
    return is_builtin and isinstance(it, Iterator) and bool(getattr(it, "gi_frame", True))


def has_position(it: Any) -> bool:
    return is_iterator(it) or _is_loaders(it)


def _is_loaders(it: Any) -> bool:
    """Not so with persistent workers, whose iterator is also the one that is made anew."""
    is_one = type(it).__module__ == DataLoader.__module__ and isinstance(it, Iterator)
    return is_one and not it._persistent_workers


def refuse_iterator(path: str) -> NoReturn:
    raise InputError(f"{path} is an iterator, which cannot be put back: keep a count")


class Iterators:
    """Each is refused once it has moved, or at once if it would not show that."""

    def __init__(self) -> None:
        self._given: dict[str, tuple[Any, bytes]] = {}

    def note(self, path: str, it: Any) -> None:
        if has_position(it) and path not in self._given:
            self._given[path] = it, _position(path, it)

    def check(self) -> None:
        for path, (it, position) in self._given.items():
            if _position(path, it) != position:
                refuse_iterator(path)


class _Positions(pickle.Pickler):
    def persistent_id(self, it: Any) -> int | None:
        if inspect.isgenerator(it) and inspect.getgeneratorstate(it) == inspect.GEN_CREATED:
            return 0
        return it._num_yielded if _is_loaders(it) else None


def _position(path: str, it: Any) -> bytes:
    try:
        with warnings.catch_warnings(action="ignore"):  # Python 3.14 pickles none of `itertools`
            shown = it.__length_hint__() if hasattr(it, "__length_hint__") else it
            _Positions(text := io.BytesIO()).dump(shown)
            return text.getvalue()
    except CANNOT_PICKLE:
        refuse_iterator(path)


class Finished(dist.Work):  # type: ignore[misc]
    """Stands for a call of a step that has committed."""

    def __init__(self, results: list[Tensor]) -> None:
        super().__init__()
        self.results = results

    def wait(self, timeout: object = None) -> bool:
        return True

    is_completed = is_success = wait

    def exception(self) -> None:
        return None

    def result(self) -> list[Tensor]:
        return self.results

    def get_future(self) -> torch.futures.Future:
        (future := torch.futures.Future()).set_result(self.results)
        return future


class Graphs:
    """A tensor is saved without its graph, so no later step may go backward through that."""

    def __init__(self) -> None:
        self.are_guarded = False
        self._exempt = WeakValueDictionary[int, Tensor]()

    def exempt(self, tensors: Iterable[Tensor]) -> None:
        """A spare makes the graphs from before the loop for itself."""
        for it in (it for it in tensors if not it.is_leaf):
            self._exempt[id(it)] = it
            if node := _base_of(it).grad_fn:
                node.metadata.setdefault(__name__, None)

    @contextmanager
    def guarded(self, are_guarded: bool) -> Iterator[None]:
        before, self.are_guarded = self.are_guarded, are_guarded
        try:
            yield
        finally:
            self.are_guarded = before

    def guard(self, tensor: Tensor, path: str) -> None:
        def refuse(_: object) -> None:
            if self.are_guarded:
                raise InputError(
                    f"a step has gone backward through {path}, whose graph an earlier step made "
                    "and a failure would lose: detach it, or make those passes in one step"
                )

        for it in _base_of(tensor), *(() if id(tensor) in self._exempt else (tensor,)):
            with suppress(RuntimeError):  # autograd refuses some views whose base has changed
                if (node := it.grad_fn) and __name__ not in node.metadata:
                    node.metadata[__name__] = path
                    node.register_prehook(refuse)


def _base_of(tensor: Tensor) -> Tensor:
    """A view gets a new node whenever its base is written to. The base does only if it grows."""
    return tensor if tensor._base is None else tensor._base
