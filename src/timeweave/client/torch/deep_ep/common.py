"""What both of DeepEP's buffers have."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

import torch.distributed as dist

from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap
from timeweave.client.torch.deep_ep.unbuilt import without
from timeweave.client.torch.experts.sending import runner_of
from timeweave.errors import InputError

Event = EventHandle | EventOverlap | None


@without("get_comm_stream", "CUDA")
@without("runtime")
class BufferBase:
    """It reserves nothing, since a call takes any number of tokens. Making one waits for nobody."""

    def __init__(self, group: dist.ProcessGroup, explicitly_destroy: bool) -> None:
        """Raises InputError unless the group's backend is timeweave."""
        self.group, self.explicitly_destroy = group, explicitly_destroy
        self._runner = runner_of(group)

    def destroy(self) -> None:
        """The process group owns all memory, and frees it when it is destroyed."""

    @contextlib.contextmanager
    def _calling(self, previous_event: Event) -> Iterator[None]:
        """A mistake in the arguments breaks the group, so that no rank is left waiting."""
        with self._runner.refusing():
            if isinstance(previous_event, EventHandle | EventOverlap):
                previous_event.precede(self._runner)
            elif previous_event is not None:
                raise InputError(f"previous_event is a {type(previous_event).__name__}")
            yield
