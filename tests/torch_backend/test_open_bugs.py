"""Programs that 0.3.0 ran, and that fail now."""

import sys

import pytest

from tests.torch_backend import test_backend
from tests.torch_backend.test_backend import bed, run  # noqa: F401

pytestmark = test_backend.pytestmark
# ruff: noqa: F811

FILLED_THROUGH_A_VIEW = """
import torch, torch.distributed as dist, timeweave.client.torch.experts as experts
dist.init_process_group("timeweave")
ids = torch.tensor([[0], [1], [0], [1]])

def layer(h, w):
    x = torch.zeros(4, 2)
    x[:3].copy_(h)
    rows, _, own, route = experts.dispatch(x, ids, w, num_experts=2, by_expert=True)
    return experts.combine(rows * 2, route, weights=own)

h, w = torch.ones(3, 2, requires_grad=True), torch.ones(4, 1, requires_grad=True)
torch.compile(layer, fullgraph=True, backend="aot_eager")(h, w).sum().backward()
print("gradient", h.grad.sum().item())
dist.destroy_process_group()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tracer's flags are stale")
def test_tokens_that_are_filled_through_a_view_get_their_gradient(bed, tmp_path):
    said = run(bed, tmp_path, [sys.executable, "-c", FILLED_THROUGH_A_VIEW], hosts=["b", "c"])
    assert said.count("gradient 12.0") == 2, said


SELECTIVE_CHECKPOINT = """
import torch, torch.distributed as dist, timeweave.client.torch.experts as experts
from torch.utils.checkpoint import checkpoint, create_selective_checkpoint_contexts as selective
dist.init_process_group("timeweave")
ids = torch.tensor([[0], [1], [0], [1]])

@torch.compile(fullgraph=True, backend="aot_eager")
def layer(x, w):
    rows, _, own, route = experts.dispatch(x, ids, w, num_experts=2, by_expert=True)
    return experts.combine(rows * 2, route, weights=own)

x, policy = torch.ones(4, 2, requires_grad=True), lambda: selective([torch.ops.aten.mm.default])
checkpoint(layer, x, torch.ones(4, 1), use_reentrant=False, context_fn=policy).sum().backward()
assert x.grad.sum() == 16
"""


def run_program(bed, folder, program):
    ending = "dist.barrier()\ndist.destroy_process_group()"
    run(bed, folder, [sys.executable, "-c", program + ending], hosts=["b", "c"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the graph keeps `with_effects`")
def test_a_selective_checkpoint_takes_compiled_experts(bed, tmp_path):
    run_program(bed, tmp_path, SELECTIVE_CHECKPOINT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Inductor reruns the fake kernel")
def test_the_default_compiler_takes_padded_tokens(bed, tmp_path):
    program = FILLED_THROUGH_A_VIEW.replace("x[:3].copy_(h)", "x[:3] = h")
    settings = {"TORCHINDUCTOR_CACHE_DIR": str(tmp_path), "TORCHINDUCTOR_COMPILE_THREADS": "1"}
    command = [sys.executable, "-c", program.replace("aot_eager", "inductor")]
    assert run(bed, tmp_path, command, hosts=["b", "c"], env=settings).count("gradient 12.0") == 2


PLAIN_CHECKPOINT = """
import torch, torch.distributed as dist, timeweave.client.torch.experts as experts
from torch.utils.checkpoint import checkpoint
dist.init_process_group("timeweave")
torch.manual_seed(dist.get_rank())
router = torch.nn.Linear(8, 4)

@torch.compile(fullgraph=True, backend="aot_eager")
def layer(x):
    weights, ids = router(x).softmax(-1).topk(2)
    rows, _, own, route = experts.dispatch(x, ids, weights, num_experts=4, by_expert=True)
    return experts.combine(rows.tanh(), route, weights=own)

for _ in range(40):
    x = torch.randn(256, 8, requires_grad=True)
    checkpoint(layer, x, use_reentrant=False).sum().backward()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the saved key's length varies")
def test_a_checkpoint_takes_compiled_experts(bed, tmp_path):
    run_program(bed, tmp_path, PLAIN_CHECKPOINT)


NESTED_REGION = """
import torch, torch.distributed as dist, timeweave.client.torch.experts as experts
dist.init_process_group("timeweave")
torch.manual_seed(dist.get_rank())

class Layer(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.router, self.expert = torch.nn.Linear(8, 4), torch.nn.Linear(8, 8)

    @torch.compiler.nested_compile_region
    def forward(self, x):
        weights, ids = self.router(x).softmax(-1).topk(2)
        rows, _, own, route = experts.dispatch(x, ids, weights, num_experts=4, by_expert=True)
        return experts.combine(self.expert(rows).tanh(), route, weights=own)

layers = torch.nn.ModuleList([Layer(), Layer()])

@torch.compile(fullgraph=True, backend="aot_eager")
def model(x):
    for layer in layers:
        x = x + layer(x)
    return x

model(torch.randn(6, 8, requires_grad=True)).square().mean().backward()
assert all(each.grad is not None for each in layers.parameters()), "no gradient"
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a region with effects is untracked")
def test_experts_in_a_nested_compile_region_get_their_gradients(bed, tmp_path):
    run_program(bed, tmp_path, NESTED_REGION)
