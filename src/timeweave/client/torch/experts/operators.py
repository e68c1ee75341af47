"""The calls as PyTorch operators, which the compiler traces and recomputation can replay.

Results are in PyTorch's own memory, which a schedule may free by resizing.

A backward pass is collective, but each rank builds its own graph. So the ranks agree, going
forward, on the gradients that any of them needs, and going backward they move exactly those.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch._C._distributed_c10d import _resolve_process_group
from torch.autograd import forward_ad

from timeweave.client.experts.arguments import read_placement
from timeweave.client.experts.calls import TokenCalls
from timeweave.client.experts.handle import Handle
from timeweave.client.group import Group
from timeweave.client.torch import terms
from timeweave.client.torch.experts.keys import Dispatched, find, make_key
from timeweave.client.torch.experts.ordering import keep_in_order, kept, new_baton
from timeweave.client.torch.runner import Runner
from timeweave.client.torch.tensors import view
from timeweave.errors import InputError

# A dispatch's flags: which inputs need a gradient, and whether autograd is recording at all.
BY_X, BY_WEIGHTS, RECORDING = 1, 2, 4

custom_op = partial(torch.library.custom_op, mutates_args=(), tags=torch.Tag.flexible_layout)
_library = torch.library.Library("timeweave", "FRAGMENT")


def runner_of(group: Any) -> Runner:
    if (runner := getattr(group, "_runner", None)) is None:
        raise InputError("dispatch needs a process group whose backend is timeweave")
    return runner


def _rows(tensor: Tensor) -> np.ndarray:
    """A row of complex numbers is twice as many real ones."""
    array = view(tensor)
    if tensor.is_complex():
        return array.reshape(*tensor.shape[:-1], 2 * tensor.shape[-1])
    return array


def _copied(rows: np.ndarray, like: Tensor, chosen: np.ndarray | None = None) -> Tensor:
    """PyTorch takes neither bfloat16 nor 8-bit floats from numpy."""
    source = torch.from_numpy(rows.view(f"i{rows.itemsize}"))
    count = len(source if chosen is None else chosen)
    widths = [width * rows.itemsize // like.itemsize for width in rows.shape[1:]]
    result = torch.empty((count, *widths), dtype=like.dtype, device="cpu")
    if chosen is None:
        result.view(source.dtype).copy_(source)
    else:
        torch.index_select(source, 0, torch.from_numpy(chosen), out=result.view(source.dtype))
    return result


def _send(group: Group, x: Tensor, *options: Any) -> tuple[Any, Any, Any, Handle]:
    """`Group.dispatch`, with rows that are grouped and copied in one pass."""
    ids, weights, placement, by_expert, handle, *rest = options

    def take(rows: np.ndarray, chosen: np.ndarray | None) -> Tensor:
        return _copied(rows, x, chosen)

    given = _rows(x), ids, weights, None, placement, None, by_expert, handle, take, *rest
    return group._tokens.call(TokenCalls.dispatch, *given)


def _sum(group: Group, found: Dispatched, results: Tensor, *options: Any) -> Tensor:
    """`Group.combine`."""
    weights, wide, purpose = options
    if ordered := terms.must_be_ordered([results]):
        purpose = ", ".join(filter(None, (purpose, terms.DETERMINISTIC)))
    given = _rows(results), found.handle, None if weights is None else view(weights), wide
    reproducible = ordered and found.runner.calls.rank_order
    return _copied(group._tokens.call(TokenCalls.combine, *given, reproducible, purpose), results)


def _source_order(runner: Runner) -> Sequence[int]:
    """Experts sum their gradients over rows, so the rows' order must not depend on the hosts."""
    calls = runner.calls
    is_fixed = calls.is_in_order or not torch.are_deterministic_algorithms_enabled()
    return () if is_fixed else calls.rank_order


def _purpose() -> str:
    """Of a forward call. A rank that alone recomputes one must not pair it with others' next."""
    return "repeated going backward" if torch._C._current_graph_task_id() >= 0 else ""


def _link(x: Tensor) -> Tensor:
    return x.new_empty((x.shape[0], 0), dtype=torch.float32)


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
    flags: int,
    group_name: str,
    after: Tensor | None,
) -> tuple[Tensor, Tensor, Tensor, Tensor, Tensor, Tensor, Tensor]:
    """Rows, their ids and weights, and the fields of a Route.

    The compiler's caches know only the arguments, so `own_experts` is one, for the results' shapes.
    """
    runner = runner_of(_resolve_process_group(group_name))

    def call(group: Group) -> Any:
        # The group numbers its ranks host by host, which PyTorch need not.
        ranks = read_placement(num_experts, placement, group.size).ranks[:-1]
        places = np.argsort(runner.calls.ranks)[ranks]
        options = by_expert, None, flags, _purpose(), _source_order(runner)
        return _send(group, x, view(ids), view(weights), places, *options)

    rows, row_ids, row_weights, handle = runner.call_directly("dispatch", (x, ids, weights), call)
    counts = torch.from_numpy(handle.expert_counts).clone()
    sides = torch.from_numpy(row_ids).clone(), _copied(row_weights, weights)
    return rows, *sides, counts, make_key(runner, handle), _link(x), new_baton()


@dispatch.register_fake
def _(x: Tensor, ids: Tensor, weights: Tensor, *options: Any) -> tuple[Tensor, ...]:
    _, _, own_experts, _, by_expert, *_ = options
    count = torch.library.get_ctx().new_dynamic_size()
    side = (count,) if by_expert else (count, ids.shape[1])
    row_ids = ids.new_empty(side, dtype=ids.dtype if ids.is_signed() else torch.int64)
    counts, key = (ids.new_empty(length, dtype=torch.int64) for length in (own_experts, 1))
    rows = x.new_empty((count, x.shape[1]))
    return rows, row_ids, weights.new_empty(side), counts, key, _link(x), new_baton()


@custom_op("timeweave::dispatch_backward")
def _dispatch_backward(
    rows: Tensor, weights: Tensor, key: Tensor, tokens: int, top_k: int, after: Tensor | None
) -> tuple[Tensor, Tensor, Tensor]:
    found = find(key)
    if found.handle.flags & BY_X:
        by_x = _sum_back(found, _summable(rows), "gradient of x").to(rows.dtype)
    else:
        by_x = rows.new_zeros(tokens, rows.shape[1])
    if not found.handle.flags & BY_WEIGHTS:
        return by_x, weights.new_zeros(tokens, top_k), new_baton()
    rows = _summable(weights)
    if found.handle.by_expert and (grouping := found.handle.groupings[0]):
        choices = torch.from_numpy(grouping.choice)[:, None]
        rows = rows.new_zeros(len(rows), top_k).scatter_(1, choices, rows[:, None])
    return by_x, _sum_back(found, rows, "gradient of weights").to(weights.dtype), new_baton()


@_dispatch_backward.register_fake
def _(rows: Tensor, weights: Tensor, key: Tensor, tokens: int, top_k: int, after: Any) -> Any:
    return rows.new_empty((tokens, rows.shape[1])), weights.new_empty((tokens, top_k)), new_baton()


def _summable(gradient: Tensor) -> Tensor:
    return gradient.float() if gradient.itemsize == 1 else gradient


def _sum_back(found: Dispatched, rows: Tensor, purpose: str) -> Tensor:
    def call(group: Group) -> Tensor:
        return _sum(group, found, rows, None, False, purpose)

    return found.runner.call_directly("combine", (rows,), call)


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

    def call(group: Group) -> tuple[Tensor, Tensor]:
        anyone, asking = np.ones(1, np.uint8), None
        if found.handle.flags == RECORDING:  # only then does the dispatch leave it open
            asking = group.start.all_reduce(anyone, np.array([trains], np.uint8), "max")
        sums = _sum(group, found, results, weights, wide, _purpose())
        if asking:
            asking.wait()
        return sums, torch.tensor([found.handle.receipt.step if anyone[0] else -1], device="cpu")

    datas = (results,) if weights is None else (results, weights)
    return *found.runner.call_directly("combine", datas, call), new_baton()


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
    found, purpose = find(key), f"gradient of step {step}"

    def call(group: Group) -> Tensor:
        return _send(group, gradient, None, None, None, False, found.handle, 0, purpose)[0]

    return found.runner.call_directly("dispatch", (gradient,), call), new_baton()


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
    gradients = by_x if needs_x else None, None, by_weights if needs_weights else None
    return *gradients, *[None] * len(others)


def _keep_combine(ctx: Any, inputs: tuple[Any, ...], output: tuple[Tensor, ...]) -> None:
    results, weights, ctx.key, link, *_ = inputs
    ctx.count, ctx.ticket = results.shape[0], output[1]
    ctx.save_for_backward(link, results if ctx.needs_input_grad[1] else None, weights)


def _combine_gradients(ctx: Any, gradient: Tensor, *_: Any) -> Any:
    _, results, weights = ctx.saved_tensors
    (rows,), by_weight = (
        kept(_combine_backward(gradient, ctx.key, ctx.ticket, ctx.count, None)),
        None,
    )
    if weights is not None:
        wide = rows.to(torch.promote_types(rows.dtype, torch.float32))
        if results is not None:
            by_weight = (wide * results.conj()).sum(dim=1).real.to(weights.dtype)
        rows = (wide * weights[:, None]).to(rows.dtype)
    return rows, by_weight, None, _link(gradient), None, None, None


def _add_flags(given: list[Any]) -> None:
    x, _, weights, *_ = given
    given[-3] |= RECORDING | BY_X * x.requires_grad | BY_WEIGHTS * weights.requires_grad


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
