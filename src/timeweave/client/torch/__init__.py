"""The torch.distributed backend named "timeweave".

`import torch` calls `register` through an entry point in every program. So it loads little more,
changes nothing for other backends, and never raises: what is wrong is said when a group is made.
"""

from __future__ import annotations

import atexit
import sys
from functools import partial
from typing import Any, NoReturn

from timeweave.client.torch.options import NAME, Options

__all__ = ["NAME", "Options", "empty", "register"]

OLDEST, NEWEST = (2, 13), (2, 14)


class _Plugins(dict[str, Any]):
    """Before 2.14, PyTorch gives a device string no default backend if it lists any plugin."""

    def keys(self) -> Any:
        return [name for name in self if name != NAME.upper()]


def empty(*size: Any, dtype: Any = None) -> Any:
    """Like `torch.empty`, but calls use the tensor and its contiguous views in place."""
    import torch

    from timeweave.client.torch.backend import shared

    form = torch.empty(*size, dtype=dtype, device="meta")
    return shared.empty(form.shape, form.dtype)


def register() -> None:
    import torch
    import torch.distributed as dist

    if not dist.is_available():
        return
    create: Any = _create
    release = tuple(int(number) for number in torch.__version__.split(".")[:2])
    if release < OLDEST:
        create = partial(_refuse, f"needs PyTorch {OLDEST[0]}.{OLDEST[1]} or later")
    elif release > NEWEST:
        create = partial(_refuse, f"needs PyTorch {NEWEST[0]}.{NEWEST[1]} or earlier")
    else:
        try:
            from timeweave.client.torch.interop import exiting, hooks

            hooks.install()
            atexit.register(exiting.at_exit)  # this early, so it runs after the program's own
        except (AttributeError, ImportError) as error:
            create = partial(_refuse, f"does not know this PyTorch ({error})")
    dist.Backend.register_backend(NAME, create, extended_api=True, devices=["cpu"])
    if release < (2, 14):
        dist.Backend._plugins = _Plugins(dist.Backend._plugins)


def _create(options: Any, backend_options: Any) -> Any:
    from timeweave.client.torch.backend.creation import create

    # PyTorch passes neither the device that it is setting up, nor the rest of the device string.
    return create(options, sys._getframe(1).f_locals)


def _refuse(problem: str, *_: Any) -> NoReturn:
    import torch

    raise RuntimeError(f"the {NAME} backend {problem}, and this is {torch.__version__}")
