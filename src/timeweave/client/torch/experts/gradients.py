"""What the backward passes of a dispatch and a combine send, whether they block or not.

A backward pass is collective, but each rank builds its own graph. So the ranks agree, going
forward, on the gradients that any of them needs, and going backward they move exactly those.
"""

from __future__ import annotations

import torch
from torch import Tensor

from timeweave.client.torch.experts.keys import Dispatched
from timeweave.client.torch.experts.sending import Call, Poll, by_choice, combining, dispatching

# A dispatch's flags: which inputs need a gradient, and whether autograd is recording at all.
BY_X, BY_WEIGHTS, RECORDING = 1, 2, 4

# It puts a call in the graph of a rank that needs no gradient, for the sake of those that do.
with torch.inference_mode(False):
    ANCHOR = torch.empty(0, device="cpu", requires_grad=True)


def flags_for(x: Tensor, weights: Tensor | None) -> int:
    """While autograd is recording."""
    by_weights = weights is not None and weights.requires_grad
    return RECORDING | BY_X * x.requires_grad | BY_WEIGHTS * by_weights


def poll_for(found: Dispatched, trains: bool) -> Poll | None:
    """Whether a call along this route goes backward, if the route's dispatch has left it open."""
    return Poll(trains) if found.handle.flags == RECORDING else None


def forward_purpose() -> str:
    """A rank that alone recomputes a call must not pair it with the others' next."""
    return "repeated going backward" if torch._C._current_graph_task_id() >= 0 else ""


def new_link(x: Tensor) -> Tensor:
    return x.new_empty((x.shape[0], 0), dtype=torch.float32)


def summing_rows(found: Dispatched, gradient: Tensor, of: str = "") -> Call:
    return combining(found.runner, found.handle, _summable(gradient), purpose=f"gradient of x{of}")


def summing_weights(found: Dispatched, gradient: Tensor, of: str = "") -> Call:
    rows = by_choice(found.handle, _summable(gradient))
    return combining(found.runner, found.handle, rows, purpose=f"gradient of weights{of}")


def spreading(found: Dispatched, gradient: Tensor, step: int) -> Call:
    """The gradient of the sums of that step's combine."""
    return dispatching(found.runner, found.handle, gradient, purpose=f"gradient of step {step}")


def unweighted(
    rows: Tensor, results: Tensor | None, weights: Tensor | None
) -> tuple[Tensor, Tensor | None]:
    """The gradients of a combine's results and weights, given those of their products."""
    if weights is None:
        return rows, None
    wide, by_weight = rows.to(torch.promote_types(rows.dtype, torch.float32)), None
    is_idle = (wide == 0).all(dim=1)  # as padding is, whose result and weight may be anything
    if results is not None:
        by_weight = (
            (wide * results.conj()).sum(dim=1).real.masked_fill(is_idle, 0).to(weights.dtype)
        )
    return (wide * weights.masked_fill(is_idle, 0)[:, None]).to(rows.dtype), by_weight


def _summable(gradient: Tensor) -> Tensor:
    return gradient.float() if gradient.itemsize == 1 else gradient
