"""Calls that return at once, and whose backward passes overlap the same work.

Autograd gets two nodes for a call, one where it starts and one where it is waited for. Going
backward they swap roles: the second starts the gradient's call, and the first waits for it.
Autograd runs nodes in the reverse of the order that they were made in, so whatever ran between the
two going forward runs between them again.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar

import torch
from torch import Tensor

from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.experts import gradients
from timeweave.client.torch.experts.gradients import ANCHOR, BY_WEIGHTS, BY_X, RECORDING, new_link
from timeweave.client.torch.experts.keys import (
    Dispatched,
    Route,
    count_rows,
    find,
    link_of,
    make_key,
)
from timeweave.client.torch.experts.sending import (
    Call,
    Poll,
    Received,
    Routing,
    Started,
    combining,
    dispatching,
)

T = TypeVar("T")
Gradients = Sequence[Tensor | None]


class TokenWork(Generic[T]):
    """A dispatch or a combine in flight. Until it has ended, leave its inputs alone."""

    def __init__(self, started: Started, finish: Callable[[Any], T]) -> None:
        self._started, self._finish, self._is_recording = started, finish, torch.is_grad_enabled()
        self._results: list[T] = []

    def is_completed(self) -> bool:
        return self._started.work.is_completed()

    @torch.compiler.disable
    def wait(self, timeout: Any = None) -> T:
        """What the blocking call returns. It raises and times out as any `Work` does."""
        if not self._results:
            self._started.work.wait(timeout)
            with torch.set_grad_enabled(self._is_recording):
                self._results.append(self._finish(*self._started.wait()))
        return self._results[0]


class _Return:
    """The way back from a call's outputs to its inputs. It holds neither."""

    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self.make_calls: Callable[..., list[Call | None]]  # for each input; set by the wait
        self._started: tuple[list[bool], Started | None] | None = None

    def start(self, *outputs: Tensor | None) -> None:
        calls = self.make_calls(*outputs)
        some = [call for call in calls if call]
        self._started = list(map(bool, calls)), Started(self._runner, some) if some else None

    def wait(self) -> list[Any]:
        assert self._started
        (made, started), self._started = self._started, None
        results = iter(started.wait() if started else ())
        return [next(results) if each else None for each in made]


# Reading a saved tensor may recompute a region, with its calls. So both nodes save one and read it
# first, and no rank recomputes less than the others, or later.
class _Start(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(ctx: Any, back: _Return, settle: Callable[..., Gradients], *inputs: Any) -> Tensor:
        """`inputs` are a link, the call's own two, and what `settle` needs beside the results."""
        ctx.back, ctx.settle, ctx.link_shape = back, settle, inputs[0].shape
        ctx.save_for_backward(_nothing(), *inputs[3:])
        return _nothing()

    @staticmethod
    def backward(ctx: Any, _: Tensor) -> Any:
        _, *saved = ctx.saved_tensors
        link = torch.empty(ctx.link_shape, dtype=torch.float32, device="cpu")
        found = ctx.settle(*ctx.back.wait(), *saved)
        pairs = zip(found, ctx.needs_input_grad[3:5], strict=True)
        needed = (gradient if is_needed else None for gradient, is_needed in pairs)
        return None, None, link, *needed, *[None] * len(saved)


class _Wait(torch.autograd.Function):  # type: ignore[misc]
    @staticmethod
    def forward(ctx: Any, back: _Return, outputs: list[Tensor | None], start: Tensor) -> Any:
        ctx.back = back
        ctx.save_for_backward(start)
        return tuple(outputs)

    @staticmethod
    def backward(ctx: Any, *outputs: Tensor | None) -> Any:
        if torch.is_grad_enabled():
            raise NotImplementedError("dispatch and combine have no second derivatives")
        _ = ctx.saved_tensors
        ctx.back.start(*outputs)
        return None, None, _nothing()


def dispatch(
    runner: Runner, route: Routing | Route, x: Tensor, weights: Tensor | None, scales: Tensor | None
) -> TokenWork[tuple[Any, Tensor, Tensor | None, Route]]:
    """A `Routing` must have the flags of these inputs."""
    back, link, poll = _Return(runner), new_link(x), None
    earlier = route if isinstance(route, Route) else None
    if earlier:
        poll = gradients.poll_for(find(earlier.key), _trains(x, weights))
    way = route if isinstance(route, Routing) else route.handle
    call = dispatching(runner, way, x, weights, scales, gradients.forward_purpose())
    started = Started(runner, [call], poll)
    start = _Start.apply(back, lambda *sums: sums, _anchored(earlier), x, weights)

    def finish(got: Received) -> tuple[Any, Tensor, Tensor | None, Route]:
        key = earlier.key if earlier else make_key(runner, got.handle)
        found, flags, of = find(key), got.handle.flags, ""
        if earlier:  # the ranks have not said which gradients they need
            step = _ticket(started, poll)
            flags, of = _possible_flags(got) if step >= 0 else 0, f" of step {step}"
        back.make_calls = _dispatch_calls(found, flags, of)
        rows, row_weights, new = _Wait.apply(back, [got.rows, got.weights, link], start)
        if not flags & ~RECORDING:
            rows, row_weights = rows.detach(), None if row_weights is None else row_weights.detach()
        rows = rows if got.scales is None else (rows, got.scales)
        return rows, got.ids, row_weights, Route(count_rows(got.handle), key, new)

    return TokenWork(started, finish)


def combine(results: Tensor, route: Route, weights: Tensor | None, wide: bool) -> TokenWork[Tensor]:
    found = find(route.key)
    runner, poll = found.runner, gradients.poll_for(found, _trains(results, weights))
    call = combining(runner, found.handle, results, weights, wide, gradients.forward_purpose())
    started, back = Started(runner, [call], poll), _Return(runner)
    saved = results if weights is not None and weights.requires_grad else None, weights
    start = _Start.apply(back, _unweighted, _anchored(route), results, weights, *saved)

    def finish(sums: Tensor) -> Tensor:
        if (step := _ticket(started, poll)) < 0:
            return sums
        back.make_calls = _combine_calls(found, step)
        return _Wait.apply(back, [sums], start)[0]

    return TokenWork(started, finish)


def _dispatch_calls(found: Dispatched, flags: int, of: str) -> Callable[..., list[Call | None]]:
    return lambda rows, weights, _: [
        gradients.summing_rows(found, rows, of) if flags & BY_X else None,
        gradients.summing_weights(found, weights, of) if flags & BY_WEIGHTS else None,
    ]


def _combine_calls(found: Dispatched, step: int) -> Callable[..., list[Call | None]]:
    return lambda sums: [gradients.spreading(found, sums, step)]


def _unweighted(got: Received, results: Tensor | None, weights: Tensor | None) -> Gradients:
    return gradients.unweighted(got.rows, results, weights)


def _possible_flags(got: Received) -> int:
    def may_train(each: Tensor | None) -> bool:
        return each is not None and (each.is_floating_point() or each.is_complex())

    return BY_X * may_train(got.rows) | BY_WEIGHTS * may_train(got.weights)


def _ticket(started: Started, poll: Poll | None) -> int:
    """The call's step, or -1 if no rank goes backward through it."""
    return -1 if poll and poll.is_denied else started.work.receipts[-1].step


def _trains(*inputs: Tensor | None) -> bool:
    return torch.is_grad_enabled() and any(it is not None and it.requires_grad for it in inputs)


def _anchored(route: Route | None) -> Tensor:
    """What puts a call in this rank's graph, after the route's dispatch."""
    return link if route and (link := link_of(route)).requires_grad else ANCHOR


def _nothing() -> Tensor:
    return torch.empty(0, dtype=torch.float32, device="cpu")
