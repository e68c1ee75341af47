"""Megatron-core's layers of experts, unedited. Each rank holds some experts.

On Timeweave they use the flex dispatcher, which calls DeepEP, and on Gloo the all-to-all one.
"""

import contextlib
import warnings
from unittest import mock

import torch
import torch.distributed as dist
from training import compare

import timeweave.deep_ep

timeweave.deep_ep.install()  # this is all that Timeweave needs

EXPERTS_A_RANK, TOP_K = 4, 8


def set_up_for_a_cpu():
    """Megatron-core takes a GPU for granted, on any backend."""
    warnings.filterwarnings("ignore", module="megatron")
    torch.cuda.current_device = lambda: "cpu"
    from megatron.core.transformer.moe import moe_utils

    moe_utils.te_general_gemm = None  # it is undefined without Transformer Engine
    torch.cuda.Stream = torch.cuda.current_stream = lambda *_: mock.Mock()
    torch.cuda.stream = contextlib.nullcontext
    stock = dist.all_to_all_single

    def with_lists(out, data, output_split_sizes=None, input_split_sizes=None, **options):
        """Split sizes that are on the CPU already stay tensors, which Gloo does not take."""
        splits = output_split_sizes, input_split_sizes
        return stock(out, data, *(it if it is None else it.tolist() for it in splits), **options)

    dist.all_to_all_single = with_lists


class Model(torch.nn.Module):
    def __init__(self, options, group):
        from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
        from megatron.core.process_groups_config import ProcessGroupCollection
        from megatron.core.transformer.moe.moe_layer import MoELayer
        from megatron.core.transformer.transformer_config import TransformerConfig

        super().__init__()
        self.group, backend, experts = group, dist.get_backend(group), EXPERTS_A_RANK * group.size()
        config = TransformerConfig(
            num_layers=options.layers,
            hidden_size=options.width,
            num_attention_heads=4,
            num_moe_experts=experts,
            moe_ffn_hidden_size=options.width // 2,
            moe_router_topk=TOP_K,
            moe_router_dtype="fp32",
            moe_router_load_balancing_type="none",
            moe_token_dispatcher_type="alltoall" if backend == "gloo" else "flex",
            expert_model_parallel_size=group.size(),
            use_cpu_initialization=True,
            add_bias_linear=False,
            init_method_std=0.2,  # large enough for the experts to matter to the loss
        )
        alone, _ = dist.new_subgroups(1, backend=backend)
        groups = ProcessGroupCollection(
            ep=group, tp_ep=group, tp=alone, cp=alone, tp_cp=alone, tp_dp_cp=alone, expt_tp=alone
        )
        groups.expt_dp = alone
        parts = get_gpt_layer_local_spec(num_experts=experts).submodules.mlp.submodules
        self.layers = torch.nn.ModuleList(
            MoELayer(config, parts, number + 1, groups) for number in range(options.layers)
        )
        for layer in self.layers:
            layer.router.weight.register_hook(self.average)

    def average(self, gradient):
        total = gradient.clone()
        dist.all_reduce(total, group=self.group)
        return total / self.group.size()

    def forward(self, tokens):
        tokens = tokens[:, None].requires_grad_()
        for layer in self.layers:
            tokens = tokens + layer(tokens)[0]
        return tokens[:, 0]


if __name__ == "__main__":
    set_up_for_a_cpu()
    compare(Model, __doc__, batch=256)
