"""Ranks whose tokens and graphs differ make the same calls. Run as: uneven_experts.py [inductor]"""

import contextlib
import pickle
import sys
import threading
from functools import partial

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch._C._distributed_c10d import _dump_fr_trace
from torch._inductor import comms
from torch._subclasses import FakeTensorMode
from torch.fx.experimental.symbolic_shapes import ShapeEnv
from torch.utils.checkpoint import checkpoint

from timeweave.client.torch import experts

torch.set_num_threads(1)
dist.init_process_group("timeweave")
rank, size = dist.get_rank(), dist.get_world_size()
dispatch = partial(experts.dispatch, num_experts=size)
FIRST = torch.zeros(3, 1, dtype=torch.int64)  # every token goes to rank 0


def calls_so_far():
    return [each["profiling_name"] for each in pickle.loads(_dump_fr_trace())["entries"]]


def two_layers_and_a_sum(xs, ids, weights, gains, a):
    sent = [
        experts.dispatch(*each, num_experts=size, by_expert=True)
        for each in zip(xs, ids, weights, strict=True)
    ]
    ys = [
        experts.combine((rows * gain).tanh(), route, row_weights).sum(0)
        for (rows, _, row_weights, route), gain in zip(sent, gains, strict=True)
    ]
    return *ys, (functional.all_reduce(a @ a.T, "sum", dist.group.WORLD).tanh() @ a).sum(0)


def compiled_as_eager():
    """With the compiler's defaults. Each rank would order these calls by its own sizes."""
    torch.manual_seed(rank)
    counts = [(5, 1200), (4000, 0)][rank]
    xs, weights = ([torch.rand(n, w, requires_grad=True) for n in counts] for w in (16, 1))
    ids = [torch.randint(size, (count, 1)) for count in counts]
    gains = [torch.rand(16, requires_grad=True) for _ in counts]
    given, outcomes = (xs, ids, weights, gains, torch.rand(64, 8)), []
    order, chained = comms.decide_global_ordering_of_comms, []

    def noting(nodes, *rest):
        kernels = [node.node.op_overload for node in nodes if comms.contains_collective(node)]
        chained.append(sum(each is not torch.ops.timeweave.keep.default for each in kernels))
        return order(nodes, *rest)

    comms.decide_global_ordering_of_comms = noting
    for run in two_layers_and_a_sum, torch.compile(two_layers_and_a_sum, fullgraph=True):
        before = len(calls_so_far())
        *ys, shared = run(*given)
        gradients = torch.autograd.grad([y.sum() for y in ys], [*xs, *weights, *gains])
        outcomes.append(((ys, shared + 0, gradients), calls_so_far()[before:]))
    torch.testing.assert_close(outcomes[1][0], outcomes[0][0], rtol=1e-3, atol=1e-3)
    assert outcomes[1][1] == outcomes[0][1]
    assert chained == [5, 4]  # so that order was no luck, forward or backward


def skipping_layer(x, weigh, gain):
    rows, _, row_weights, route = dispatch(x, FIRST, weigh(x))
    return experts.combine(rows * gain * row_weights if len(rows) else rows.detach(), route)


def idle_ranks_go_backward():
    recomputed = partial(checkpoint, skipping_layer, use_reentrant=False)
    broken_up = torch.compile(skipping_layer, backend="aot_eager")
    for layer in skipping_layer, recomputed, broken_up:
        for frozen in True, False:
            x, gain = torch.ones(3, 2, requires_grad=not frozen), torch.ones(2, requires_grad=True)
            y = layer(x, lambda x: x[:, :1] * x[:, 1:], gain)
            (y * torch.ones(2, requires_grad=True)).sum().backward()
            assert rank or gain.grad.tolist() == [3 * size] * 2
            assert frozen or (x.grad == 3).all()


def only_what_some_rank_needs_has_a_graph():
    rows, _, row_weights, route = dispatch(torch.ones(3, 2), FIRST, torch.ones(3, 1))
    assert not any(it.requires_grad for it in (rows, row_weights, experts.combine(rows, route)))
    tokens = 3 if rank else 0
    x = torch.ones(tokens, 2, requires_grad=tokens > 0)
    rows, _, _, route = dispatch(x, FIRST[:tokens], torch.ones(tokens, 1))
    experts.combine(2 * rows, route).sum().backward()
    assert not tokens or (x.grad == 2).all()


def eager_while_another_thread_compiles():
    """PyTorch's `is_compiling` is then true on every thread."""
    entered, released = threading.Event(), threading.Event()

    def backend(graph, _):
        entered.set()
        released.wait()
        return graph

    compiler = threading.Thread(target=torch.compile(torch.sin, backend=backend), args=(FIRST,))
    compiler.start()
    entered.wait()
    try:
        only_what_some_rank_needs_has_a_graph()
    finally:
        released.set()
        compiler.join()


def fake_tensors_make_no_call():
    with FakeTensorMode(shape_env=ShapeEnv(), allow_non_fake_inputs=True):
        rows, _, _, route = dispatch(torch.ones(3, 2), FIRST, torch.ones(3, 1))
        assert experts.combine(rows, route).shape == (3, 2)


def weighted(x, weights):
    rows, _, row_weights, route = dispatch(x, FIRST, weights, by_expert=True)
    return experts.combine(rows if rows.is_complex() else rows.float(), route, row_weights)


def any_rows_and_hooks():
    offloading = torch.autograd.graph.saved_tensors_hooks(torch.clone, lambda saved: saved)
    compiled = torch.compile(weighted, fullgraph=True, backend="aot_eager")
    for layer, dtype, trained, hooks in [
        (weighted, torch.float8_e4m3fn, False, contextlib.nullcontext()),
        (weighted, torch.float8_e4m3fn, True, contextlib.nullcontext()),
        (weighted, torch.int8, False, contextlib.nullcontext()),
        (weighted, torch.complex128, True, contextlib.nullcontext()),
        (compiled, torch.float32, True, offloading),
    ]:
        x = torch.ones(3, 8).to(dtype).requires_grad_(trained)
        weights = torch.full((3, 1), 0.5, requires_grad=True)
        with hooks:
            y = layer(x, weights)
        y.sum().real.backward()
        assert (y == 0.5).all() and (weights.grad == 8).all()
        assert not trained or (x.grad.to(torch.complex64) == 0.5).all()


def ranks_that_disagree_going_backward_fail():
    """An idle rank's combine leads to none of `inputs`. Only an eager rank repeats its calls."""

    def layer(gain, group, skips):
        rows, _, _, route = dispatch(torch.ones(3, 2), FIRST, torch.ones(3, 1), group=group)
        return experts.combine(rows if skips and rank else rows * gain, route)

    recomputed = partial(checkpoint, partial(layer, skips=False), use_reentrant=False)
    mixed = torch.compile(
        lambda *given: recomputed(*given), fullgraph=True, backend="aot_eager", disable=rank == 0
    )
    for run in partial(layer, skips=True), mixed:
        gain, group = torch.ones(2, requires_grad=True), dist.new_group()
        y = run(gain, group)
        with pytest.raises(RuntimeError, match="calls do not match"):
            torch.autograd.grad(y.sum(), gain, allow_unused=True)
            dist.barrier(group)


def crossed_calls_never_pair():
    x = torch.ones(3, 2, requires_grad=True)
    rows, _, _, route = dispatch(x, FIRST, torch.ones(3, 1), group=dist.new_group())
    ys = experts.combine(rows, route), experts.combine(2 * rows, route)
    with pytest.raises(RuntimeError, match=r"calls do not match.*gradient of step"):
        ys[rank == 1].sum().backward()


if sys.argv[1:]:
    compiled_as_eager()
else:
    idle_ranks_go_backward()
    only_what_some_rank_needs_has_a_graph()
    eager_while_another_thread_compiles()
    fake_tensors_make_no_call()
    any_rows_and_hooks()
    ranks_that_disagree_going_backward_fail()
    crossed_calls_never_pair()
dist.barrier()
dist.destroy_process_group()
