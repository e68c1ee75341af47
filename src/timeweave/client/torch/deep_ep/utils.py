"""What trainers import from `deep_ep.utils`."""

from timeweave.client.torch.deep_ep.events import EventHandle, EventOverlap

__all__ = ["EventHandle", "EventOverlap"]
