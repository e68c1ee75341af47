"""The torch.distributed backend named "timeweave".

`import torch` calls `register` through an entry point in every program, so it loads nothing more.
"""

from __future__ import annotations

from typing import Any

NAME = "timeweave"


def register() -> None:
    import torch.distributed as dist

    if dist.is_available():
        dist.Backend.register_backend(NAME, _create, devices=["cpu"])


def _create(*arguments: Any) -> Any:
    from timeweave.client.torch.process_group import create_process_group

    return create_process_group(*arguments)
