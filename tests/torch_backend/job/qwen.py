"""A stock Qwen3 under DDP. Its dynamic RoPE keeps the longest length so far, in no `state_dict`."""

import torch
import torch.distributed as dist
from cases import report
from transformers import Qwen3Config, Qwen3ForCausalLM, get_cosine_schedule_with_warmup

STEPS = 14


def dynamic_rope(job):
    config = Qwen3Config(
        vocab_size=128,
        hidden_size=32,
        intermediate_size=64,
        num_hidden_layers=2,
        num_attention_heads=4,
        num_key_value_heads=2,
        head_dim=8,
        attention_dropout=0.1,
        max_position_embeddings=8,
        rope_parameters={"rope_type": "dynamic", "factor": 2.0, "rope_theta": 100.0},
        tie_word_embeddings=True,
    )
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(Qwen3ForCausalLM(config))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-2)
    schedule = get_cosine_schedule_with_warmup(optimizer, 3, STEPS)
    data = torch.Generator().manual_seed(dist.get_rank())
    replicated = {"model": model, "optimizer": optimizer, "schedule": schedule}
    for step in job.steps(STEPS, replicated=replicated, sharded={"data": data}):
        length = {2: 40, 9: 6}.get(step, 12 + step % 5)
        tokens = torch.randint(128, (2, length), generator=data)
        (loss := model(tokens, labels=tokens).loss).backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
        report(step, loss, model)
