"""Reads and writes the parameters, persistent buffers and FSDP shards of one layer."""

from __future__ import annotations

from typing import Any

import numpy as np
from torch import Tensor, nn

from timeweave.client.torch import layout, training
from timeweave.errors import InputError


def weights_of(it: nn.Module, is_sharded: bool) -> dict[str, Tensor]:
    """If FSDP has sharded its parameters, they count among the shards of the module above."""
    passing = vars(it).get("_non_persistent_buffers_set", ())
    held = {name: each for name, each in it._buffers.items() if name not in passing}
    held |= {} if is_sharded else dict(it._parameters.items())
    held |= {f"shard {n}": of.sharded_param for n, of in enumerate(training.fsdp_parameters(it))}
    return {name: each for name, each in held.items() if each is not None}


def put_weight(it: nn.Module, name: str, old: Any, value: Tensor, path: str) -> bool:
    """In place, if it fits. Returns whether it had another value."""
    own = layout.local(old).detach() if old is not None and layout.has_bits(old) else None
    if own is not None and (own.shape, own.dtype) == (value.shape, value.dtype):
        if np.array_equal(layout.bytes_of(own), layout.bytes_of(value)):
            return False
        own.copy_(value)
    elif name in it._parameters and old.__class__ is nn.Parameter:
        setattr(it, name, nn.Parameter(value.clone(), old.requires_grad))
    elif name in it._buffers and (old is None or type(old) is Tensor):
        setattr(it, name, value.clone())
    else:
        raise InputError(
            f"restore() has replaced {name!r} of {path}, and a spare cannot: "
            "name that module in `replicated` or `sharded`"
        )
    return True
