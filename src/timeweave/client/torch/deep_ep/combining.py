"""The combine of both of DeepEP's buffers: the sums of rows and biases, and those of weights."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import torch
from torch import Tensor

from timeweave.client.experts.rows import sum_type
from timeweave.client.torch.backend import shared
from timeweave.client.torch.backend.runner import Runner
from timeweave.client.torch.backend.tensors import view
from timeweave.client.torch.deep_ep.events import EventOverlap
from timeweave.client.torch.deep_ep.exchange import EPHandle, Mode, make, route_of, values_of
from timeweave.client.torch.experts import sending
from timeweave.client.torch.experts.sending import Call, check_tensors
from timeweave.errors import InputError
from timeweave.protocol.sums import StandardFloats


def combine(
    runner: Runner,
    handle: EPHandle,
    x: Tensor,
    weights: Tensor | None,
    bias: Any,
    mode: Mode,
    *,
    rounds_once: bool = False,
    own_weights_only: bool = False,
) -> tuple[Callable[[], tuple[Tensor, Tensor | None]], EventOverlap]:
    """Returns what gives both sums. A deferred combine adds its bias only when that is called."""
    route = route_of(handle)
    check_tensors(x=x, **sending.given(topk_weights=weights))
    sums = totals = shared.empty((route.token_counts[0], *x.shape[1:]), x.dtype)
    terms = _read_bias(bias, sums)
    if rounds_once and x.dtype in (torch.bfloat16, torch.float16):
        totals = torch.empty_like(sums, dtype=torch.float32)
    purpose = "" if weights is None else "with topk_weights"  # a second call follows on all or none
    rows = sending.combining(runner, route, x, purpose=purpose, into=totals)
    if totals is not sums:
        rows = _preparing(rows, Tensor.float)

    target, *biases = map(sending.fixed, [sums, *terms])

    def finish(result: Any) -> None:
        got = rows.finish(result)
        _add(target, target if totals is sums else got, list(map(sending.plain, biases)))

    calls, weight_sums = [rows], None
    if mode is not Mode.DEFERRED:  # as inputs, the terms make it wait for calls that write them
        calls = [replace(_preparing(rows), datas=[x, *terms], finish=finish, outs=[sums])]
    if weights is not None:
        calls.append(_summing_weights(runner, handle, weights, own_weights_only))
        (weight_sums,) = calls[1].outs

    def results() -> tuple[Tensor, Tensor | None]:
        if mode is Mode.DEFERRED:
            _add(sums, totals, list(map(values_of, terms)))
        return sums, weight_sums

    return results, make(runner, calls, mode)[1]


def _read_bias(bias: Any, sums: Tensor) -> list[Tensor]:
    terms = [each for each in (bias if isinstance(bias, tuple) else [bias]) if each is not None]
    for term in terms:
        check_tensors(bias=term)
        if (term.shape, term.dtype) != (sums.shape, sums.dtype):
            raise InputError(f"a bias must be {list(sums.shape)} of {sums.dtype}, like the sums")
    return terms


def _summing_weights(runner: Runner, handle: EPHandle, weights: Tensor, own_only: bool) -> Call:
    route, is_foreign = route_of(handle), handle._is_foreign
    if (own_only or handle.do_expand) and weights.shape != is_foreign.shape:
        raise InputError(f"topk_weights must be {list(is_foreign.shape)}, as dispatch gives them")
    widths = (handle.topk_idx if handle.do_expand else weights).shape[1:]
    sums = weights.new_empty(route.token_counts[0], *widths)
    call = sending.combining(runner, route, weights, purpose="weights", into=sums)
    if handle.do_expand:
        return _preparing(call, partial(sending.by_choice, route))
    return _preparing(call, lambda each: each.masked_fill(is_foreign, 0)) if own_only else call


def _preparing(call: Call, prepare: Callable[[Tensor], Tensor] = lambda each: each) -> Call:
    """It sends what `prepare` makes of its first input, which it reads only in its turn."""
    return replace(call, arguments=lambda datas: call.arguments([prepare(datas[0].detach())]))


def _add(sums: Tensor, totals: Tensor, terms: list[Tensor]) -> None:
    """16-bit floats are added in 32 bits, and rounded once."""
    if terms or totals is not sums:
        with StandardFloats():
            wide = (array := view(totals)).astype(sum_type(array.dtype), copy=False)
            for term in terms:
                wide += view(term).astype(wide.dtype, copy=False)
            view(sums)[...] = wide
