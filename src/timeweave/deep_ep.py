"""DeepEP's interface on a process group of the `timeweave` backend. It needs PyTorch.

After `install()`, a trainer's `import deep_ep` finds this module.
"""

from __future__ import annotations

import sys
from typing import NoReturn

import torch

from timeweave.client.torch import deep_ep as _package
from timeweave.client.torch.deep_ep.buffer import Buffer, Config
from timeweave.client.torch.deep_ep.elastic import ElasticBuffer
from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap
from timeweave.client.torch.deep_ep.exchange import EPHandle
from timeweave.client.torch.deep_ep.unbuilt import UnbuiltName
from timeweave.errors import InputError

__all__ = [
    "Buffer",
    "Config",
    "EPBuffer",
    "EPHandle",
    "ElasticBuffer",
    "EventHandle",
    "EventOverlap",
    "install",
    "topk_idx_t",
]
__path__ = _package.__path__  # trainers also import `deep_ep.utils`

EPBuffer = ElasticBuffer
topk_idx_t = torch.int64


def __getattr__(name: str) -> NoReturn:
    raise UnbuiltName(name)


def install() -> None:
    """Call it before the trainer is imported. Raises InputError if DeepEP itself has been."""
    ours = sys.modules[__name__]
    if sys.modules.setdefault("deep_ep", ours) is not ours:
        raise InputError("another deep_ep has been imported: call install() before the trainer is")
