"""Random programs of experts, against the same sums without calls.

Run as: random_experts.py BACKEND SEED [SEED ...]. A seed fixes the program, which all ranks share,
and each rank's tokens, for which it compiles a graph of its own.
"""

import contextlib
import random
import sys
from functools import partial

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from torch._prims_common import clone_preserve_strides
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts

from timeweave.client.torch import experts

OWN_EXPERTS, TOP_K, WIDTH, STEPS = 2, 2, 4, 2
TOKENS = 0, 0, 1, 3, 7, 400
recomputed = partial(checkpoint, use_reentrant=False)
saving_products = partial(create_selective_checkpoint_contexts, [torch.ops.aten.mm.default])
in_region = torch.compiler.nested_compile_region(lambda function, x: function(x))
WRAPPERS = {
    "none": lambda function, x: function(x),
    "checkpoint": recomputed,
    "selective": partial(recomputed, context_fn=saving_products),
    "region": in_region,
    "recomputed region": partial(recomputed, in_region),
    "branch": lambda layer, x: torch.cond(layer.favour[0] >= 0, layer, torch.neg, (x,)),
}


def through_a_view(x):
    room = x.new_zeros(x.shape[0], WIDTH + 1)
    room[:, 1:].copy_(x)
    return (room + 0)[:, 1:]


class Layer(torch.nn.Module):
    """Every rank has all the experts' gains, and uses its own. The reference uses them all."""

    def __init__(self, draws, captures, frozen):
        super().__init__()
        self.count, self.is_reference = OWN_EXPERTS * dist.get_world_size(), False
        self.first = OWN_EXPERTS * dist.get_rank()
        self.router, self.gains = (
            torch.nn.Parameter(torch.randn(shape), draws.random() > frozen)
            for shape in ((WIDTH, self.count), (self.count, WIDTH))
        )
        self.favour = torch.zeros(self.count)  # it leaves all other ranks idle
        self.favour[draws.randrange(self.count) // TOP_K * TOP_K :][:TOP_K] = draws.choice([0, 30])
        self.style = draws.choice(["by rank", "by expert", "split", *["skip"] * (not captures)])
        self.fills, self.detaches, self.sums = (draws.random() < 0.25 for _ in range(3))

    def extra_repr(self):
        trained = self.router.requires_grad, self.gains.requires_grad
        return f"{self.style}, {trained=}, {self.fills=}, {self.detaches=}, {self.sums=}"

    def weighted(self, rows, ids, weights):
        return ((rows[:, None] * self.gains[ids]).tanh() * (weights * (ids >= 0))[..., None]).sum(1)

    def send(self, x):
        x = x.detach() if self.detaches else x
        x = through_a_view(x) if self.fills else x
        scores = (x @ self.router).tanh()
        ids = (scores + self.favour).topk(TOP_K).indices
        weights = scores.gather(1, ids)
        if self.is_reference:
            return x, ids, weights, None
        by_expert = self.style != "by rank"
        return experts.dispatch(x, ids, weights, num_experts=self.count, by_expert=by_expert)

    def gather(self, rows, ids, weights, route):
        if self.is_reference:
            return self.weighted(rows, ids, weights)
        if self.style == "by rank":
            results, weights = self.weighted(rows, ids, weights), None
        elif self.style == "split":
            parts = enumerate(rows.split(route.expert_counts.tolist()), self.first)
            results = torch.cat([(part * self.gains[index]).tanh() for index, part in parts])
        elif self.style == "skip" and not len(rows):
            results = torch.zeros(0, WIDTH)
        else:
            results = (rows * self.gains[ids]).tanh()
        return experts.combine(through_a_view(results) if self.fills else results, route, weights)

    def forward(self, x):
        return self.gather(*self.send(x))


class Stage(torch.nn.Module):
    """A layer for each stream of tokens. No stream depends on another."""

    def __init__(self, draws, streams, wrappers, *options):
        super().__init__()
        self.layers = torch.nn.ModuleList(Layer(draws, *options) for _ in range(streams))
        self.wrapper = draws.choice([*wrappers, "overlapped"])

    def extra_repr(self):
        return self.wrapper

    def forward(self, *xs):
        pairs, totals = list(zip(self.layers, xs, strict=True)), []
        if self.wrapper == "overlapped":
            sent = [layer.send(x) for layer, x in pairs]
            ys = [layer.gather(*each) for layer, each in zip(self.layers, sent, strict=True)]
        else:
            wrapper = WRAPPERS["none" if self.layers[0].is_reference else self.wrapper]
            ys = [wrapper(layer, x) for layer, x in pairs]
        for layer, x in pairs:
            total = layer.gains.detach()[0] * x.shape[0] / 400
            totals.append(
                functional.all_reduce(total, "sum", dist.group.WORLD) if layer.sums else 0
            )
        return [x + y + total for x, y, total in zip(xs, ys, totals, strict=True)]


class Program(torch.nn.Module):
    def __init__(self, seed, backend, is_reference):
        super().__init__()
        torch.manual_seed(seed)
        self.seed, draws = seed, random.Random(seed)
        self.streams, self.whole = draws.randint(1, 2), draws.random() < 0.6
        self.frozen, self.infers = draws.choice([0, 0.5, 0.9]), draws.random() < 0.15
        self.form = draws.choice(["at once", "at once", "by stage", "recomputed stages", "eager"])
        self.offloads, self.dynamic = draws.random() < 0.2, draws.choice([None, None, True])
        self.budget = draws.choice([1, 1, 0.3, 0])
        self.mixed = draws.random() < 0.3
        wrappers = ["none", "checkpoint", "selective"]
        if self.whole and self.form != "eager":
            # A graph saves the calls in its checkpoints, which an eager rank would repeat.
            wrappers = ["none", "region"] if self.mixed else WRAPPERS
        self.captures = self.whole or draws.random() < 0.3
        options = self.streams, wrappers, self.captures, self.frozen
        self.stages = torch.nn.ModuleList(
            Stage(draws, *options) for _ in range(draws.randint(1, 2))
        )
        self.head = torch.nn.Parameter(torch.randn(WIDTH))
        self.trained = [draws.random() > self.frozen for _ in range(self.streams)]
        self.steps, self.run = list(self.stages), self.forward
        for stage in self.stages:
            for layer in stage.layers:
                layer.is_reference = is_reference
                # Unlike a graph, eager code stops recomputing before a last collective.
                layer.sums &= not (self.mixed and self.form == "recomputed stages")
                layer.sums &= self.budget > 0  # or PyTorch repeats them, as each rank needs
        if not is_reference:
            self.prepare(backend)

    def extra_repr(self):
        names = "seed", "form", "whole", "infers", "offloads", "dynamic", "budget", "mixed"
        return ", ".join(
            f"{name}={getattr(self, name)}" for name in (*names, "captures", "trained")
        )

    def prepare(self, backend):
        disable = self.form == "eager" or (self.mixed and dist.get_rank() == self.seed % 2)
        options = {"fullgraph": self.whole, "dynamic": self.dynamic, "disable": disable}
        compiled = partial(torch.compile, backend=backend, **options)
        if self.form == "at once":
            self.run = compiled(self.forward)
        else:
            self.steps = [compiled(stage.forward) for stage in self.stages]
        if self.form == "recomputed stages":
            self.steps = [partial(recomputed, step) for step in self.steps]

    def forward(self, *xs):
        for step in self.steps:
            xs = step(*xs)
        return [x * self.head for x in xs]

    def outcome(self, step):
        """The results and all gradients. Those of parameters are summed over the ranks."""
        torch.manual_seed(seed := (self.seed * STEPS + step) * 64 + dist.get_rank())
        counts = random.Random(seed).choices(TOKENS, k=self.streams)
        xs = [
            torch.randn(count, WIDTH, requires_grad=trained)
            for count, trained in zip(counts, self.trained, strict=True)
        ]
        hooks = torch.autograd.graph.saved_tensors_hooks(
            clone_preserve_strides, lambda saved: saved
        )
        self.zero_grad()
        hooks = hooks if self.offloads else contextlib.nullcontext()
        with hooks, torch.set_grad_enabled(not self.infers):
            ys = self.run(*xs)
        if not self.infers:
            sum(y.square().sum() for y in ys).backward()
        sums = [torch.zeros_like(it) if it.grad is None else it.grad for it in self.parameters()]
        for gradient in sums:
            dist.all_reduce(gradient)
        return ys, [x.grad for x in xs], sums


def check(seed, backend):
    torch.compiler.reset()
    ours, reference = Program(seed, backend, False), Program(seed, backend, True)
    torch._functorch.config.activation_memory_budget = ours.budget
    torch._dynamo.config.capture_dynamic_output_shape_ops = ours.captures
    try:
        for step in range(STEPS):
            torch.testing.assert_close(ours.outcome(step), reference.outcome(step))
    except Exception as error:
        error.add_note(repr(ours))
        raise


if __name__ == "__main__":
    torch.set_num_threads(1)
    torch.set_default_dtype(torch.float64)
    dist.init_process_group("timeweave")
    for each in sys.argv[2:]:
        check(int(each), sys.argv[1])
    dist.barrier()
    dist.destroy_process_group()
