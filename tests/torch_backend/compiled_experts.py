"""Compiled experts under the compiler's other features, against the same sums without calls.

Run as: compiled_experts.py BACKEND [CASE ...]. Each rank prints the cases that came out right.
"""

import copy
import sys
import traceback
from datetime import timedelta
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from functorch.compile import make_boxed_func, min_cut_rematerialization_partition
from torch._dynamo.backends.common import aot_autograd
from torch._guards import detect_fake_mode
from torch.autograd import forward_ad
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

from timeweave.client.torch import experts

EXPERTS, WIDTH = 4, 8
CASES = {}
recomputed = partial(checkpoint, use_reentrant=False)
saving_products = partial(create_selective_checkpoint_contexts, [torch.ops.aten.mm.default])


def case(function):
    CASES[function.__name__] = function
    return function


def compiled(function, **options):
    return torch.compile(function, **{"backend": sys.argv[1], "fullgraph": True} | options)


class Layer(torch.nn.Module):
    """Every rank has all the experts' gains, and uses its own. Without a group it uses them all."""

    def __init__(self):
        super().__init__()
        self.router = torch.nn.Linear(WIDTH, EXPERTS)
        self.gains = torch.nn.Parameter(torch.randn(EXPERTS, WIDTH))
        self.group = None

    def run_experts(self, rows, ids):
        return (rows * self.gains[ids]).tanh()

    def forward(self, x):
        weights, ids = self.router(x).softmax(-1).topk(2)
        if self.group is None:
            return (self.run_experts(x[:, None], ids) * weights[..., None]).sum(1)
        rows, ids, weights, route = experts.dispatch(
            x, ids, weights, num_experts=EXPERTS, by_expert=True, group=self.group
        )
        return experts.combine(self.run_experts(rows, ids), route, weights)


class Model(torch.nn.Module):
    def __init__(self, body, kind=Layer):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.second, self.body = kind(), kind(), body

    def forward(self, x):
        return self.body(self.first, self.second, x)


def outcome(model, run, x):
    """The result and all gradients. Those of parameters are summed over the ranks."""
    model.zero_grad()
    y = run(x := x.detach().requires_grad_(x.requires_grad))
    if y.requires_grad:
        y.square().sum().backward()
    sums = [torch.zeros_like(it) if it.grad is None else it.grad for it in model.parameters()]
    return y, torch.zeros_like(x) if x.grad is None else x.grad, sums


def check(group, model, prepare=compiled, counts=((5, 300),), frozen=False):
    plain, found, expected = copy.deepcopy(model), [], []
    model.first.group = model.second.group = group
    run = prepare(model)
    for each in counts:
        torch.manual_seed(group.rank())
        x = torch.randn(each[group.rank()], WIDTH, requires_grad=not frozen)
        found.append(outcome(model, run, x))
        expected.append(outcome(plain, plain, x))
        for gradient in found[-1][2] + expected[-1][2]:
            dist.all_reduce(gradient, group=group)
    torch.testing.assert_close(found, expected, rtol=1e-3, atol=1e-3)


def stacked(first, second, x):
    return second(x + first(x))


def side_by_side(first, second, x):
    """Each rank would save memory by another order, and has no tokens for one of the layers."""
    cut = x.shape[0] if x.shape[0] < 9 else 0
    return torch.cat([first(x[:cut] * 2).exp(), second(x[cut:] * 3).exp()])


def padded(first, second, x):
    room = torch.zeros(x.shape[0] + 1, WIDTH)
    room[:-1].copy_(x)
    more = torch.zeros(x.shape[0] + 2, WIDTH)
    more[:-1] = first(room)
    return second(more)[:-2]


@case
def tokens_filled_through_a_view(group):
    check(group, Model(padded))


class FillingLayer(Layer):
    def run_experts(self, rows, ids):
        results = torch.zeros_like(rows * self.gains[ids].detach())
        results[..., :3].copy_(super().run_experts(rows, ids)[..., :3])
        return results


@case
def results_filled_through_a_view(group):
    model = Model(lambda first, second, x: first(x), FillingLayer)
    model.first.router.requires_grad_(False)
    check(group, model, frozen=True)


@case
def exported_without_gradients_and_trained(group):
    def export(model, decomposed):
        with torch.no_grad():
            program = torch.export.export(model, (torch.ones((5, 300)[group.rank()], WIDTH),))
        return (program.run_decompositions() if decomposed else program).module()

    for decomposed in False, True:
        check(group, Model(stacked), partial(export, decomposed=decomposed))


@case
def nested_regions(group):
    region = torch.compiler.nested_compile_region(lambda layer, x: layer(x))
    for body in stacked, side_by_side:

        def in_regions(first, second, x, body=body):
            return body(lambda x: region(first, x), lambda x: region(second, x), x)

        check(group, Model(in_regions))


@case
def checkpoint_outside(group):
    """The routing travels in another form once a call has shown how much room it needs."""
    counts = [(5, 300)] * 3
    check(group, Model(stacked), lambda model: partial(recomputed, compiled(model)), counts)


@case
def selective_checkpoint_outside(group):
    def prepare(model):
        return partial(recomputed, compiled(model), context_fn=saving_products)

    check(group, Model(stacked), prepare)


@case
def checkpoint_outside_with_one_rank_eager(group):
    def prepare(model):
        return partial(recomputed, compiled(model) if group.rank() else model)

    check(group, Model(stacked), prepare)


@case
def branches(group):
    def branch(layer, x):
        return torch.cond(layer.gains.isfinite().all(), layer, lambda x: x * 2, (x,))

    def body(first, second, x):
        return side_by_side(lambda x: branch(first, x), lambda x: branch(second, x), x)

    check(group, Model(body))


class BreakingLayer(Layer):
    def run_experts(self, rows, ids):
        torch._dynamo.graph_break()
        return super().run_experts(rows, ids)


@case
def memory_budgets(group):
    backend = sys.argv[1].replace("aot_eager", "aot_eager_decomp_partition")
    for budget, kind in (0, Layer), (0.3, BreakingLayer):
        prepare = partial(compiled, backend=backend, fullgraph=kind is Layer)
        with torch._functorch.config.patch(activation_memory_budget=budget):
            check(group, Model(side_by_side, kind), prepare, counts=[(5, 300), (300, 5)])


class SplittingLayer(Layer):
    def run_experts(self, rows, ids):
        if self.group is None:
            return super().run_experts(rows, ids)
        evens = (ids % 2 == 0).sum().item()
        parts = rows.split([evens, rows.shape[0] - evens])
        gains = self.gains.chunk(2)[self.group.rank()]
        return torch.cat([(part * gain).tanh() for part, gain in zip(parts, gains, strict=True)])


@case
def memory_budget_with_sizes_from_data(group):
    """Inductor fails if the partitioner leaves it sizes that nothing in the graph defines."""

    def compiler(graph, inputs):
        assert not detect_fake_mode(inputs).shape_env.pending_fresh_unbacked_symbols
        return make_boxed_func(graph)

    backend = aot_autograd(fw_compiler=compiler, partition_fn=min_cut_rematerialization_partition)
    with torch._functorch.config.patch(activation_memory_budget=0.01):
        check(group, Model(stacked, SplittingLayer), partial(compiled, backend=backend))


class HeavyLayer(Layer):
    """Each of its offsets fills a bucket, and the graph is cut there."""

    def __init__(self):
        super().__init__()
        self.offsets = torch.nn.Parameter(torch.randn(40_000, WIDTH))

    def run_experts(self, rows, ids):
        return super().run_experts(rows + self.offsets.mean(0), ids)


@case
def ddp_with_several_buckets(group):
    def prepare(model):
        alone, _ = dist.new_subgroups(1)
        return DistributedDataParallel(compiled(model), process_group=alone, bucket_cap_mb=1)

    check(group, Model(stacked, HeavyLayer), prepare, counts=[(5, 300)] * 2)


@case
def equal_calls_and_unused_results(group):
    def body(first, second, x):
        y, again, unused = first(x), first(x * 1 if x.shape[0] < 9 else x), second(x)
        return (y + again + (0 * unused if x.shape[0] < 9 else 0)).detach()

    check(group, Model(body))


@case
def frozen_layers_with_an_idle_rank(group):
    model = Model(lambda first, second, x: stacked(first, second, x) * scale, BreakingLayer)
    model.requires_grad_(False)
    scale = torch.ones(WIDTH, requires_grad=True)
    model.first.router.bias[:2] += 100
    check(group, model, partial(compiled, fullgraph=False), frozen=True)


class HalvedLayer(Layer):
    """Each call is a whole graph, and a rank that gets no row leaves its experts out."""

    def forward(self, x):
        if self.group is None:
            return super().forward(x)
        weights, ids = self.router(x).softmax(-1).topk(2)
        where = {"num_experts": EXPERTS, "by_expert": True, "group": self.group}
        rows, ids, weights, route = compiled(experts.dispatch)(x, ids, weights, **where)
        results = self.run_experts(rows, ids) if len(rows) else rows.detach()
        return compiled(experts.combine)(results, route, weights)


@case
def calls_in_separate_graphs_with_an_idle_rank(group):
    scale = torch.ones(WIDTH, requires_grad=True)
    for trained in False, True:
        model = Model(lambda first, second, x: stacked(first, second, x) * scale, HalvedLayer)
        model.requires_grad_(False).first.router.bias[:2] += 100
        model.first.gains.requires_grad_(trained)
        check(group, model, lambda model: model, frozen=True)


@case
def checkpoint_that_only_one_rank_can_compile(group):
    def logged(layer, x):
        if group.rank():
            torch._dynamo.graph_break()
        return layer(x)

    model = Model(lambda first, second, x: recomputed(logged, second, x))
    with torch._dynamo.config.patch(capture_dynamic_output_shape_ops=True):
        check(group, model, partial(compiled, fullgraph=False))


@case
def repeated_call_never_pairs_with_a_new_one(group):
    layer, scale = Layer().requires_grad_(False), torch.ones(WIDTH, requires_grad=True)
    layer.group, x = dist.new_group(), torch.ones(3, WIDTH)
    run = (lambda function: function()) if group.rank() else recomputed
    y = run(lambda: layer(x) * scale)
    with pytest.raises(RuntimeError, match=r"calls do not match.*repeated"):
        y.sum().backward()
        assert group.rank(), "it went backward with another call's result"
        layer(2 * x)


@case
def eager_once_warmed_up(group):
    """Dynamo then runs what it has compiled even where it is disabled."""
    model = Model(stacked).requires_grad_(False)
    model.second.gains.requires_grad_()

    def prepare(model):
        (run := compiled(model, fullgraph=False))(torch.ones(5, WIDTH))
        return torch.compiler.set_stance("eager_on_recompile")(lambda x: run(x))

    check(group, model, prepare, frozen=True)


@case
def placements_that_are_not_plain_numbers(group):
    def layer(x, where):
        rows, ids, _, route = experts.dispatch(x, chosen, x, by_expert=True, group=group, **where)
        return experts.combine(rows * ids[:, None], route)

    ranks, chosen = np.array([1, 0, 0, 1]), torch.arange(4)[:, None]
    placements = [{"placement": form(ranks)} for form in (np.array, torch.tensor, list)]
    for where in *placements, {"num_experts": np.int64(4)}:
        torch.compiler.reset()
        x = torch.ones(4, 1, requires_grad=True)
        (y := compiled(layer, fullgraph=False)(x, where)).sum().backward()
        assert (y == chosen).all() and (x.grad == chosen).all()


@case
def hooks_that_are_compiled_in(group):
    hooks = [torch.fx.symbolic_trace(lambda saved: torch.clone(saved))] * 2
    with torch.autograd.graph.saved_tensors_hooks(*hooks):
        check(group, Model(lambda first, second, x: first(x)))


@case
def checkpoint_of_a_region_with_one_rank_eager(group):
    """As when that rank has reached the limit of recompilations."""
    region = torch.compiler.nested_compile_region(lambda layer, x: layer(x))
    model = Model(lambda first, second, x: recomputed(region, first, x))
    with torch._dynamo.config.patch(capture_dynamic_output_shape_ops=True):
        check(group, model, partial(compiled, fullgraph=False, disable=group.rank() == 1))


@case
def rank_whose_empty_inputs_need_no_gradient(group):
    """Without `fullgraph`, as in eager code."""
    model = Model(lambda first, second, x: first(x if x.shape[0] else x.detach()))
    model.first.router.requires_grad_(False)
    check(group, model, partial(compiled, fullgraph=False), counts=[(0, 5)])


@case
def compiled_autograd(group):
    with torch._dynamo.compiled_autograd._enable(torch.compile(backend=sys.argv[1])):
        check(group, Model(lambda first, second, x: first(x)), counts=[(5, 300)] * 2)


@case
def forward_mode_is_refused(group):
    layer = Layer()
    layer.group = group
    with torch.no_grad(), forward_ad.dual_level(), pytest.raises(NotImplementedError):
        layer(forward_ad.make_dual(torch.ones(3, WIDTH), torch.ones(3, WIDTH)))


def in_halves(group, dispatching=None, combining=None, trained=True, skips=False):
    """All tokens go to rank 0. Either half of the layer may be wrapped, as in a checkpoint."""

    def first(x):
        ids = torch.zeros(3, 1, dtype=torch.int64)
        return experts.dispatch(x * x, ids, torch.ones(3, 1), num_experts=2, group=group)

    def second(rows, route):
        return experts.combine(rows if skips and group.rank() else rows * gain, route)

    gain = torch.full((2,), 2.0, requires_grad=trained)
    x = torch.ones(3, 2, requires_grad=trained)
    rows, _, _, route = dispatching(first, x) if dispatching else first(x)
    y = combining(second, rows, route) if combining else second(rows, route)
    assert (y == 2).all()
    return (y * torch.ones(2, requires_grad=True)).sum(), x, gain


def check_halves(group, **options):
    loss, x, gain = in_halves(group, **options)
    loss.backward()
    assert not x.requires_grad or (x.grad == 4).all()
    assert not gain.requires_grad or group.rank() or (gain.grad == 6).all()


@case
def checkpoint_of_either_half(group):
    check_halves(group, dispatching=recomputed, skips=True)
    check_halves(group, combining=recomputed, skips=True)


@case
def one_rank_checkpoints_its_dispatch(group):
    check_halves(group, dispatching=recomputed if group.rank() else None)


@case
def one_rank_checkpoints_its_combine(group):
    check_halves(group, combining=recomputed if group.rank() else None)


@case
def one_rank_compiles_its_checkpoint(group):
    whole = compiled(lambda *given: recomputed(*given))
    check_halves(group, combining=whole if group.rank() else recomputed)


@case
def one_rank_compiles_a_frozen_combine_in_a_checkpoint(group):
    def combining(function, *given):
        return recomputed(compiled(function) if group.rank() else function, *given)

    check_halves(group, combining=combining, trained=False)


@case
def whole_graphs_of_which_one_trains(group):
    def layer(gain):
        x, ids = torch.ones(3, 2), torch.zeros(3, 1, dtype=torch.int64)
        rows, _, _, route = experts.dispatch(x, ids, x[:, :1], num_experts=2, group=group)
        return experts.combine(rows * gain, route)

    gain = torch.ones(2, requires_grad=group.rank() == 0)
    (compiled(layer)(gain) * torch.ones(2, requires_grad=True)).sum().backward()
    assert group.rank() or (gain.grad == 6).all()


@case
def chosen_gradients_with_an_idle_rank(group):
    loss, _, gain = in_halves(group, skips=True)
    (gradient,) = torch.autograd.grad(loss, gain, allow_unused=True)
    assert group.rank() or (gradient == 6).all()


if __name__ == "__main__":
    torch.set_num_threads(1)
    dist.init_process_group("timeweave")
    for name in sys.argv[2:] or CASES:
        own_group = dist.new_group(timeout=timedelta(minutes=5))
        torch.compiler.reset()
        try:
            CASES[name](own_group)
            dist.barrier(own_group)
            print(f"right: {name}\n", end="", flush=True)
        except (Exception, pytest.fail.Exception) as error:
            if "calls do not match" in str(error):
                print(f"mismatch: {name}\n", end="", flush=True)
            print(f"wrong: {name}\n{traceback.format_exc()}", file=sys.stderr, flush=True)
            own_group.abort()
    dist.barrier()
    dist.destroy_process_group()
