"""The backend's name, and the options that a process group takes."""

from __future__ import annotations

from typing import Any, NamedTuple

NAME = "timeweave"


class Options(NamedTuple):
    """For `pg_options`. They are as in `timeweave.connect`, and a group inherits its parent's."""

    silence_s: float | None = None  # only in `init_process_group`
    priority: int | None = None
    timeout_s: float | None = None

    @property
    def _timeout(self) -> None:
        """A device mesh reads this from the options in its `backend_override`."""


def priority_in(options: Any) -> int | None:
    """None if they ask for none. Trainers mark their urgent groups in NCCL's options."""
    if isinstance(options, Options):
        return options.priority
    return 1 if getattr(options, "is_high_priority_stream", False) else None
