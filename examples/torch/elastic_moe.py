"""A mixture of experts with FSDP2, which goes on when a spare takes a lost host's place.

Its losses are the same, bit for bit, whichever hosts are lost. To see that on a testbed:

    timeweave launch --dir state --ranks-per-host 1 --spares 1 -- python elastic_moe.py
    timeweave fault --dir state '{"kind": "kill-host", "host": "r1s0"}'
"""

import argparse
import uuid
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard

from timeweave.client.torch import experts
from timeweave.client.torch.elastic import Job

EXPERTS_PER_RANK, CHOICES = 2, 2


class Block(nn.Module):
    """FSDP2 shards its dense layers, and each rank has experts of its own."""

    def __init__(self, width, mesh, generator):
        super().__init__()
        self.dense = nn.Sequential(nn.Linear(width, width), nn.GELU(), nn.Dropout(0.1))
        self.router = nn.Linear(width, EXPERTS_PER_RANK * mesh.size())
        own = torch.randn(EXPERTS_PER_RANK, width, width, generator=generator) / width
        self.experts = nn.Parameter(DTensor.from_local(own, mesh, [Shard(0)]))
        self.register_buffer("bias", torch.zeros(self.router.out_features))

    def forward(self, x):
        x = x + self.dense(x)
        scores, ids = (self.router(x) + self.bias).topk(CHOICES)
        load = ids.flatten().bincount(minlength=len(self.bias)).float()
        self.bias -= 0.001 * (load - load.mean()).sign()  # which evens out the experts' loads
        rows, _, weights, route = experts.dispatch(
            x, ids, scores.softmax(-1), num_experts=len(self.bias), by_expert=True
        )
        pairs = zip(rows.split(route.expert_counts.tolist()), self.experts.to_local(), strict=True)
        return x + experts.combine(torch.cat([a @ b for a, b in pairs]), route, weights)


def build(options, generator):
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    torch.manual_seed(0)
    model = nn.Sequential(*(Block(options.width, mesh, generator) for _ in range(options.layers)))
    for module in (*model, model):
        fully_shard(module, mesh=mesh, ignored_params={block.experts for block in model})
    return model, torch.optim.AdamW(model.parameters(), 1e-3)


def step_of(folder_name):
    return int(folder_name.partition("-")[0])


def train(job, options):
    rank = dist.get_rank()
    data = torch.Generator().manual_seed(rank)
    model, optimizer = build(options, data)

    def contents():
        weights, moments = get_state_dict(model, optimizer)
        own = {name: weights.pop(name) for name, _ in model.named_buffers()}
        generators = {"data": data.get_state(), "dropout": torch.get_rng_state()}
        return {"weights": weights, "moments": moments, f"rank {rank}": [own, generators]}

    def latest():
        """The last whole checkpoint, as rank 0 sees it, and a name that nobody has used."""
        whole = [path.parent.name for path in options.checkpoints.glob("*/.metadata")]
        found = [max(whole, key=step_of, default="0"), uuid.uuid4().hex]
        dist.broadcast_object_list(found)
        return found

    def save(step):
        """Each try has a folder of its own, so no old rank or launch can spoil a whole one."""
        name, new = latest()
        if step_of(name) < step:  # else this step is being made again
            checkpoint.save(contents(), checkpoint_id=options.checkpoints / f"{step}-{new}")

    def restore():
        """As the launch begins, and if both copies of a shard are lost."""
        name, _ = latest()
        if not step_of(name):
            return None
        checkpoint.load(values := contents(), checkpoint_id=options.checkpoints / name)
        weights, moments, (own, generators) = values.values()
        set_state_dict(model, optimizer, model_state_dict=weights | own, optim_state_dict=moments)
        data.set_state(generators["data"])
        torch.set_rng_state(generators["dropout"])
        return step_of(name)

    state = {"model": model, "optimizer": optimizer, "data": data}
    for step in job.steps(options.steps, sharded=state, restore=options.checkpoints and restore):
        if options.checkpoints and step.number and step.number % options.every == 0:
            save(step.number)
        x = torch.randn(options.tokens, options.width, generator=data)
        loss = (model(x) - x.roll(1, 1)).square().mean()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(loss := loss.detach(), dist.ReduceOp.AVG)
        if rank == 0:
            note = " (state loaded)" * step.is_restored
            print(f"step {step.number} loss {loss.item()!r}{note}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    for name, default in {"steps": 1000, "width": 128, "layers": 2, "tokens": 128}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--checkpoints", type=Path, help="a folder that all hosts share")
    parser.add_argument("--every", type=int, default=100, help="steps between two checkpoints")
    options = parser.parse_args()
    with Job() as job:
        train(job, options)
