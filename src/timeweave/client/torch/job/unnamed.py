"""The optimizers, schedulers, scalers and weights that a program has made but not named.

Their loss need not show in the named state: nothing there depends on a moving average. So they are
refused, or their digests are checked with the image. They are never saved.
"""

from __future__ import annotations

import gc
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_post_hook
from xxhash import xxh3_64

from timeweave.client.torch.job.layers import Layers
from timeweave.client.torch.job.pickling import to_pieces
from timeweave.errors import InputError, StateError

STEPPED = Optimizer, LRScheduler, torch.amp.GradScaler

Found = list[weakref.ref]
Reached = Mapping[int, Any]  # by id


def find_objects() -> Found:
    """Those kinds, and modules, if they are younger than the last `gc.freeze()`."""
    gc.collect()
    kinds = (*STEPPED, nn.Module)
    return [weakref.ref(it) for it in gc.get_objects() if issubclass(type(it), kinds)]


def alive(found: Found) -> list[Any]:
    return [it for each in found if (it := each()) is not None]


class Unnamed:
    """`reached` is what the named state's `state_dict`s reach, and `reach` finds that anew."""

    def __init__(
        self, found: Found, reached: Reached, reach: Callable[[], Reached], layers: Layers
    ) -> None:
        objects, self._layers = alive(found), layers
        self._optimizers = [it for it in objects if isinstance(it, Optimizer)]
        self._stepped = [
            it for it in objects if isinstance(it, STEPPED) and not _is_covered(it, reached)
        ]
        self._modules = [weakref.ref(it) for it in objects if isinstance(it, nn.Module)]
        self._digests: dict[int, int] = {}  # of their weights, as last seen
        # Optimizers that the loop has made, and that have stepped: in this step, and in any before.
        self._reach, self._known = reach, weakref.WeakSet(self._optimizers)
        self._new, self._earlier = weakref.WeakSet[Optimizer](), weakref.WeakSet[Optimizer]()
        register_optimizer_step_post_hook(self._note_optimizer)

    @torch.compiler.disable
    def _note_optimizer(self, optimizer: Optimizer, *_: object) -> None:
        if optimizer not in self._known:
            self._new.add(optimizer)

    def note_step(self) -> None:
        """An optimizer that the loop has made is state once it has served in two steps."""
        if lasting := [it for it in self._new if it in self._earlier]:
            reached = self._reach()
            self._known.update(lasting)
            if any(_has_state(it) and not _is_covered(it, reached) for it in lasting):
                raise StateError(
                    "the loop has made an optimizer that lasts: make it before the loop, "
                    "and name it in steps()"
                )
        self._earlier.update(self._new)
        self._new.clear()

    def refuse_stepped(self) -> None:
        """Raises StateError, unless they have no state, like plain SGD or a scaler that is off."""
        for it in self._stepped:
            if _has_state(it):
                kind = type(it).__name__
                raise StateError(f"the program's {kind} is not in the state: name it in steps()")

    def digest_trained(self) -> list[int]:
        """Of unnamed optimizers' settings, and of what any optimizer trains outside the modules."""
        named = self._named_ids()
        groups = [group for it in self._optimizers for group in _groups(it)]
        weights = {id(it): it for group in groups for it in group["params"] if id(it) not in named}
        settings = [
            [(key, it) for key, it in group.items() if isinstance(it, int | float | tuple | Tensor)]
            for optimizer in self._stepped
            for group in _groups(optimizer)
        ]
        return sorted(map(digest, [*weights.values(), *settings]))

    def digest_changed(self) -> list[int]:
        """Of each unnamed model whose weights have changed since the last call.

        One that has not may be a copy that the program fills anew before each use.
        """
        named, before, self._digests = self._named_ids(), self._digests, {}
        modules = [it for it in alive(self._modules) if "_modules" in vars(it)]
        inner = {id(child) for it in modules for child in it.children()}
        for root in (it for it in modules if id(it) not in inner):
            if weights := [it for it in root.parameters() if id(it) not in named]:
                self._digests[id(root)] = digest(list(map(digest, weights)))
        return sorted(it for key, it in self._digests.items() if before.get(key, it) != it)

    def _named_ids(self) -> set[int]:
        return {id(it) for layer in self._layers.all() for _, it in layer._parameters.items()}


def _has_state(it: Any) -> bool:
    if isinstance(it, Optimizer):
        return any(vars(it).get("state", {}).values())
    return isinstance(it, LRScheduler) or bool(it.is_enabled())


def _groups(it: Any) -> Iterable[dict[str, Any]]:
    return vars(it).get("param_groups", ())


def _is_covered(it: Any, reached: Reached) -> bool:
    """A wrapper, such as ZeRO, is covered if the optimizer inside it is."""
    inner = vars(it).values() if isinstance(it, Optimizer) else ()
    return id(it) in reached or any(isinstance(x, Optimizer) and id(x) in reached for x in inner)


def digest(value: Any) -> int:
    """0 for a tensor that holds no values, such as a lazy one or one that FSDP has freed."""
    total = xxh3_64()
    try:
        for piece in to_pieces(value):
            total.update(piece.data)
    except (InputError, RuntimeError):
        return 0
    return total.intdigest()
