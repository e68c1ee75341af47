"""Megatron-core's GPT, with its own DDP, optimizers and scheduler, and its default Gloo groups."""

import contextlib
from unittest import mock

import torch
import torch.distributed as dist
from cases import report
from megatron.core import parallel_state
from megatron.core.distributed import (
    DistributedDataParallel,
    DistributedDataParallelConfig,
    finalize_model_grads,
)
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from megatron.core.tensor_parallel.random import CudaRNGStatesTracker
from megatron.core.transformer.module import Float16Module
from megatron.core.transformer.transformer_config import TransformerConfig

STEPS, LENGTH = 14, 8


def let_the_cpu_stand_for_a_gpu():
    """Megatron-core takes a GPU for granted, on any backend."""

    def on_cpu(make):
        return lambda *given, **named: make(*given, **named | {"device": "cpu"})

    torch.cuda.current_device = lambda: "cpu"
    torch.cuda.Stream = torch.cuda.current_stream = lambda *_, **__: mock.Mock()
    torch.cuda.stream = contextlib.nullcontext
    torch.tensor, torch.zeros = on_cpu(torch.tensor), on_cpu(torch.zeros)
    kind = torch.Tensor.type
    torch.Tensor.type = lambda it, *given: (
        kind(it, *given) if given else kind(it).replace("torch.", "torch.cuda.")
    )
    torch.Tensor.cuda = lambda it, *_, **__: it
    CudaRNGStatesTracker.fork = lambda *_: contextlib.nullcontext()


def train(job, is_distributed, dtype, passes=1):
    let_the_cpu_stand_for_a_gpu()
    parallel_state.initialize_model_parallel()
    torch.manual_seed(0)
    is_half = dtype is torch.bfloat16
    config = TransformerConfig(
        num_layers=1,
        hidden_size=16,
        num_attention_heads=2,
        use_cpu_initialization=True,
        bf16=is_half,
        params_dtype=dtype,
    )
    model = GPTModel(config, get_gpt_layer_local_spec(), 32, LENGTH)
    model = Float16Module(config, model) if is_half else model
    sharding = {"use_distributed_optimizer": is_distributed}
    model = DistributedDataParallel(config, DistributedDataParallelConfig(**sharding), model)
    settings = OptimizerConfig(lr=0.01, min_lr=0.001, bf16=is_half, params_dtype=dtype, **sharding)
    optimizer = get_megatron_optimizer(settings, [model])
    schedule = OptimizerParamScheduler(
        optimizer, 0.0, 0.01, 0.001, 2, STEPS, "cosine", 0.01, 0.01, STEPS, "constant"
    )
    torch.manual_seed(dist.get_rank())
    places = torch.arange(LENGTH).expand(2, -1)
    mask = torch.ones(1, 1, LENGTH, LENGTH).triu(1).bool()
    replicated = {"model": model, "schedule": schedule}
    for step in job.steps(STEPS, replicated=replicated, sharded={"optimizer": optimizer}):
        if step % passes == 0:
            model.zero_grad_buffer()
            optimizer.zero_grad()
        tokens = torch.randint(32, (2, LENGTH))
        (loss := model(tokens, places, mask).float().square().mean()).backward()
        if step % passes == passes - 1:
            finalize_model_grads([model])
            assert optimizer.step()[0]
            schedule.step(1)
        report(step, loss, model)


def distributed_optimizer(job):
    train(job, True, torch.bfloat16)


def plain_optimizer(job):
    train(job, False, torch.float32)


def accumulates(job):
    """Its gradients add up over several steps, outside `grad`."""
    train(job, False, torch.float32, passes=4)
