"""The calls as PyTorch operators, which the compiler traces and recomputation can replay."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch._C._distributed_c10d import _resolve_process_group
from torch.autograd import forward_ad

from timeweave.client.torch.backend.tensors import view
from timeweave.client.torch.experts import gradients
from timeweave.client.torch.experts.gradients import BY_WEIGHTS, BY_X, forward_purpose, new_link
from timeweave.client.torch.experts.keys import count_rows, find, make_key
from timeweave.client.torch.experts.ordering import keep_in_order, kept, new_baton
from timeweave.client.torch.experts.sending import Routing, combining, dispatching, run, runner_of

custom_op = partial(torch.library.custom_op, mutates_args=(), tags=torch.Tag.flexible_layout)
_library = torch.library.Library("timeweave", "FRAGMENT")


@custom_op("timeweave::dispatch")
def dispatch(
    x: Tensor,
    ids: Tensor,
    weights: Tensor,
    anchor: Tensor | None,
    num_experts: int,
    own_experts: int,
    placement: Sequence[int] | None,
    by_expert: bool,
    alignment: int,
    flags: int,
    group_name: str,
    after: Tensor | None,
) -> tuple[Tensor, Tensor, Tensor, Tensor, Tensor, Tensor, Tensor]:
    """Rows, their ids and weights, and the fields of a Route.

    The compiler's caches know only the arguments, so `own_experts` is one, for the results' shapes.
    """
    runner = runner_of(_resolve_process_group(group_name))
    routing = Routing(ids, num_experts, placement, by_expert, alignment, flags)
    got = run(runner, dispatching(runner, routing, x, weights, purpose=forward_purpose()))
    route = count_rows(got.handle), make_key(runner, got.handle), new_link(x)
    return got.rows, got.ids, got.weights, *route, new_baton()


@dispatch.register_fake
def _(x: Tensor, ids: Tensor, weights: Tensor, *options: Any) -> tuple[Tensor, ...]:
    _, _, own_experts, _, by_expert, *_ = options
    count = torch.library.get_ctx().new_dynamic_size()
    side = (count,) if by_expert else (count, ids.shape[1])
    row_ids = ids.new_empty(side, dtype=ids.dtype if ids.is_signed() else torch.int64)
    counts, key = (ids.new_empty(length, dtype=torch.int64) for length in (own_experts, 1))
    rows = x.new_empty((count, x.shape[1]))
    return rows, row_ids, weights.new_empty(side), counts, key, new_link(x), new_baton()


@custom_op("timeweave::dispatch_backward")
def _dispatch_backward(
    rows: Tensor, weights: Tensor, key: Tensor, tokens: int, top_k: int, after: Tensor | None
) -> tuple[Tensor, Tensor, Tensor]:
    found = find(key)
    if found.handle.flags & BY_X:
        by_x = run(found.runner, gradients.summing_rows(found, rows)).to(rows.dtype)
    else:
        by_x = rows.new_zeros(tokens, rows.shape[1])
    if not found.handle.flags & BY_WEIGHTS:
        return by_x, weights.new_zeros(tokens, top_k), new_baton()
    by_weights = run(found.runner, gradients.summing_weights(found, weights))
    return by_x, by_weights.to(weights.dtype), new_baton()


@_dispatch_backward.register_fake
def _(rows: Tensor, weights: Tensor, key: Tensor, tokens: int, top_k: int, after: Any) -> Any:
    return rows.new_empty((tokens, rows.shape[1])), weights.new_empty((tokens, top_k)), new_baton()


@custom_op("timeweave::combine")
def combine(
    results: Tensor,
    weights: Tensor | None,
    key: Tensor,
    link: Tensor,
    wide: bool,
    trains: bool,
    after: Tensor | None,
) -> tuple[Tensor, Tensor, Tensor]:
    """The sums, and a *ticket* for going backward: the call's step, or -1 if no rank `trains`."""
    found = find(key)
    call = combining(found.runner, found.handle, results, weights, wide, forward_purpose())
    sums = run(found.runner, call, poll := gradients.poll_for(found, trains))
    step = -1 if poll and poll.is_denied else found.handle.receipt.step
    return sums, torch.tensor([step], device="cpu"), new_baton()


@combine.register_fake
def _(results: Tensor, weights: Tensor | None, key: Tensor, link: Tensor, *_: Any) -> Any:
    return results.new_empty((link.shape[0], results.shape[1])), key.new_empty(1), new_baton()


def step_of(ticket: Tensor) -> int:
    return int(view(ticket)[0])


@custom_op("timeweave::combine_backward")
def _combine_backward(
    gradient: Tensor, key: Tensor, ticket: Tensor, count: int, after: Tensor | None
) -> tuple[Tensor, Tensor]:
    if (step := step_of(ticket)) < 0:
        return gradient.new_zeros(count, gradient.shape[1]), new_baton()
    found = find(key)
    return run(found.runner, gradients.spreading(found, gradient, step)).rows, new_baton()


@_combine_backward.register_fake
def _(gradient: Tensor, key: Tensor, ticket: Tensor, count: int, after: Any) -> Any:
    return gradient.new_empty((count, gradient.shape[1])), new_baton()


# Reading a saved tensor may recompute a region, with its calls. Each backward step therefore reads
# the link first, so that no rank does that later than the others, whatever else it has saved. Keys
# and tickets are not saved, since the recomputed ones are other calls'.
def _keep_dispatch(ctx: Any, inputs: tuple[Any, ...], output: tuple[Tensor, ...]) -> None:
    ctx.key, ctx.shape = output[4], inputs[1].shape
    ctx.save_for_backward(output[5])


def _dispatch_gradients(ctx: Any, rows: Any, _ids: Any, weights: Any, *_: Any) -> Any:
    (link,) = ctx.saved_tensors
    rows, weights = (link.detach() if each is None else each for each in (rows, weights))  # ints
    by_x, by_weights = kept(_dispatch_backward(rows, weights, ctx.key, *ctx.shape, None))
    needs_x, _, needs_weights, *others = ctx.needs_input_grad
    needed = by_x if needs_x else None, None, by_weights if needs_weights else None
    return *needed, *[None] * len(others)


def _keep_combine(ctx: Any, inputs: tuple[Any, ...], output: tuple[Tensor, ...]) -> None:
    results, weights, ctx.key, link, *_ = inputs
    ctx.count, ctx.ticket = results.shape[0], output[1]
    ctx.save_for_backward(link, results if ctx.needs_input_grad[1] else None, weights)


def _combine_gradients(ctx: Any, gradient: Tensor, *_: Any) -> Any:
    _, results, weights = ctx.saved_tensors
    (rows,) = kept(_combine_backward(gradient, ctx.key, ctx.ticket, ctx.count, None))
    return *gradients.unweighted(rows, results, weights), None, new_link(gradient), None, None, None


def _add_flags(given: list[Any]) -> None:
    x, _, weights, *_ = given
    given[-3] |= gradients.flags_for(x, weights)


def _add_training(given: list[Any]) -> None:
    given[-2] |= any(each is not None and each.requires_grad for each in given[:2])


def _has_tangent(argument: Any) -> bool:
    return isinstance(argument, Tensor) and forward_ad.unpack_dual(argument).tangent is not None


def _tell_needs(operator: Any, add: Callable[[list[Any]], None]) -> None:
    """Have `add` put in a call's arguments what autograd needs, just as it records that call.

    Any earlier, a tracer may not know yet, and an exported program may be run on other inputs.
    """
    record = torch.library.get_kernel(operator._opoverload, "AutogradCPU")

    def kernel(keys: Any, *arguments: Any) -> Any:
        given = list(arguments)
        if forward_ad._current_level >= 0 and any(map(_has_tangent, given)):
            raise NotImplementedError("dispatch and combine have no forward-mode derivatives")
        if torch.is_grad_enabled():
            add(given)
        return record.call_boxed(keys, *given)

    _library.impl(operator._opoverload, kernel, "AutogradCPU", with_keyset=True)


dispatch.register_autograd(_dispatch_gradients, setup_context=_keep_dispatch)
combine.register_autograd(_combine_gradients, setup_context=_keep_combine)
_tell_needs(dispatch, _add_flags)
_tell_needs(combine, _add_training)
for _operator in dispatch, _dispatch_backward, combine, _combine_backward:
    keep_in_order(_operator)
