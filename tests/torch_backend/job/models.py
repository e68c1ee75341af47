"""Ordinary trainers, as cases for `cases.py`. None does anything for a Job's sake."""

import contextlib
from itertools import islice

import torch
import torch.distributed as dist
from cases import report
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.distributed.tensor import DTensor, Shard
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler, swa_utils
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset

from timeweave.client.torch import experts

STEPS = 14


def batches(loader, start):
    epoch, skipped = divmod(start, len(loader))
    while True:
        loader.sampler.set_epoch(epoch)
        yield from islice(loader, skipped, None)
        epoch, skipped = epoch + 1, 0


def ddp(job):
    """With batch norm, dropout, a scaler, two schedulers, a moving average and a loader.

    Each rank's batch norm has its own statistics, though they are inside a replicated wrapper.
    """
    torch.manual_seed(0)
    rows = TensorDataset(torch.randn(160, 16), torch.randint(4, (160,)))
    sampler, own = DistributedSampler(rows), torch.Generator()
    loader = DataLoader(rows, 8, sampler=sampler, generator=own, num_workers=1)
    torch.manual_seed(dist.get_rank())
    network = nn.Sequential(nn.Linear(16, 64), nn.BatchNorm1d(64), nn.Dropout(), nn.Linear(64, 4))
    model = DistributedDataParallel(network)
    average = swa_utils.AveragedModel(network, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.9))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-2)
    phases = lr_scheduler.LinearLR(optimizer), lr_scheduler.StepLR(optimizer, 3)
    schedule = lr_scheduler.SequentialLR(optimizer, list(phases), [5])
    scaler = torch.amp.GradScaler("cpu", growth_interval=4)
    state = {"both": Both(model, optimizer), "average": average}
    steps = job.steps(STEPS, replicated=state | {"schedule": schedule, "scaler": scaler})
    data = batches(loader, job.step)
    for step in steps:
        x, y = next(data)
        scaler.scale(loss := nn.functional.cross_entropy(model(x), y)).backward()
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
        schedule.step()
        average.update_parameters(network)
        report(step, loss, model, average)


class Gated(nn.ModuleList):
    def forward(self, rows, chosen):
        return self[chosen](rows)


def ddp_with_unused_layers(job):
    """The pass that reduces must also reduce the layers that only earlier passes have used."""
    layers = Gated(nn.Linear(4, 4) for _ in range(4))
    options = {"find_unused_parameters": True, "gradient_as_bucket_view": True}
    torch.manual_seed(dist.get_rank())
    for parameter in layers.parameters():
        nn.init.normal_(parameter)
    model = DistributedDataParallel(layers, **options)
    optimizer = torch.optim.NAdam(model.parameters())
    for step in job.steps(STEPS, replicated={"model": model, "optimizer": optimizer}):
        with contextlib.nullcontext() if step % 3 == 2 else model.no_sync():
            model(torch.randn(3, 4), step % 3).square().sum().backward()
        if step % 3 == 2:
            optimizer.step()
            optimizer.zero_grad()
        report(step, model)


def compresses_gradients(job):
    """The hook carries each step's rounding error over to the next."""

    def rounded(errors, bucket):
        exact = bucket.buffer() + errors.get(bucket.index(), 0)
        errors[bucket.index()] = exact - (sent := exact.round())
        return dist.all_reduce(sent, async_op=True).get_future().then(lambda _: sent)

    torch.manual_seed(dist.get_rank())
    model = DistributedDataParallel(nn.Linear(8, 8), find_unused_parameters=True)
    model.register_comm_hook(errors := {}, rounded)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    replicated = {"model": model, "optimizer": optimizer}
    for step in job.steps(STEPS, replicated=replicated, sharded={"errors": errors}):
        model(torch.randn(6, 8)).square().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        report(step, model)


def accumulates(job, norm=nn.LayerNorm, **options):
    """It keeps its gradients' memory, and names the module inside its DDP."""
    torch.manual_seed(dist.get_rank())
    layers = nn.Sequential(nn.Linear(8, 33), norm(33), nn.Linear(33, 3))
    model = DistributedDataParallel(layers, **options)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for step in job.steps(STEPS, replicated={"model": layers, "optimizer": optimizer}):
        is_last = step % 3 == 2
        with (
            contextlib.nullcontext()
            if is_last or (model.static_graph and not step)
            else model.no_sync()
        ):
            model(torch.randn(6, 8)).square().mean().backward()
        if is_last:
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)
        report(step, layers)


def batch_norm_without_sync(job):
    accumulates(job, nn.BatchNorm1d)


def bucket_views(job):
    accumulates(job, gradient_as_bucket_view=True)


def bucket_views_that_are_never_rebuilt(job):
    accumulates(job, gradient_as_bucket_view=True, find_unused_parameters=True)


def bucket_views_of_a_static_graph(job):
    accumulates(job, gradient_as_bucket_view=True, static_graph=True)


class Both:
    """As `torch.distributed.checkpoint` teaches."""

    def __init__(self, *both):
        self.both = both

    def state_dict(self):
        return get_state_dict(*self.both)

    def load_state_dict(self, values):
        set_state_dict(*self.both, model_state_dict=values[0], optim_state_dict=values[1])


def fsdp(job, shape=(4,), begin=lambda model, is_last: None):
    """In bfloat16. It clips, and accumulates over three steps."""
    mesh = dist.init_device_mesh("cpu", shape, mesh_dim_names=("copies", "shards")[-len(shape) :])
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.TransformerEncoderLayer(16, 2, 16) for _ in range(2)))
    for module in (*model, model):
        fully_shard(module, mesh=mesh, mp_policy=MixedPrecisionPolicy(torch.bfloat16))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    data = torch.Generator().manual_seed(dist.get_rank())
    state = {"both": Both(model, optimizer), "data": data}
    for step in job.steps(STEPS, sharded=state, shard_of={"both": lambda rank: rank % shape[-1]}):
        begin(model, is_last := step % 3 == 2)
        x = torch.randn(8, 2, 16, generator=data)
        (loss := (model(x) - x.roll(1, 0)).square().mean()).backward()
        if is_last:
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
            optimizer.zero_grad()
        report(step, loss, model)


def fsdp_that_reduces_late(job):
    fsdp(job, begin=lambda model, is_last: model.set_requires_gradient_sync(is_last))


def hsdp(job):
    fsdp(job, (2, 2), lambda model, is_last: model.set_requires_all_reduce(is_last))


def pipeline(job):
    """Two stages, each under FSDP2, which accumulate over three steps.

    The pass that finds their shapes counts in batch norm, and clears the gradients.
    """
    mesh = dist.init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "dp"))
    torch.manual_seed(index := mesh.get_local_rank("pp"))
    model = nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.Dropout(0.1), nn.Linear(16, 16))
    fully_shard(model, mesh=mesh["dp"])
    optimizer = torch.optim.Adam(model.parameters(), 1e-2)
    stage = PipelineStage(model, index, 2, torch.device("cpu"), group=mesh.get_group("pp"))
    schedule = Schedule1F1B(stage, 4, nn.functional.mse_loss, scale_grads=False)
    torch.manual_seed(dist.get_rank())
    for step in job.steps(STEPS, sharded={"model": model, "optimizer": optimizer}):
        rows = torch.randn(16, 16)
        schedule.step(target=rows) if index else schedule.step(rows)
        if step % 3 == 2:
            optimizer.step()
            optimizer.zero_grad()
        report(step, model)


def zero(job):
    """It also makes calls before and after the loop."""
    torch.manual_seed(dist.get_rank())
    model = DistributedDataParallel(nn.Sequential(*(nn.Linear(8, 8) for _ in range(4))))
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam, lr=0.01)
    schedule = lr_scheduler.ExponentialLR(optimizer, 0.9)
    dist.all_reduce(scale := torch.rand(()))
    replicated = {"model": model, "schedule": schedule}
    for step in job.steps(STEPS, replicated=replicated, sharded={"optimizer": optimizer}):
        (loss := model(scale * torch.randn(8, 8)).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
        report(step, loss, model)
    dist.all_reduce(score := model.module(torch.randn(8, 8)).sum().detach())
    report(STEPS, score)


def compiled(job):
    torch._inductor.config.compile_threads = 1
    torch.manual_seed(dist.get_rank())
    layers = nn.Sequential(nn.Linear(8, 8), nn.GELU(), nn.Linear(8, 8))
    model = torch.compile(DistributedDataParallel(layers))
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for step in job.steps(STEPS, replicated={"model": model, "optimizer": optimizer}):
        (loss := model(torch.randn(8, 8)).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        report(step, loss, model)


class Experts(nn.Module):
    def __init__(self, mesh, generator):
        super().__init__()
        self.router = nn.Linear(32, 2 * mesh.size())
        own = torch.randn(2, 32, 32, generator=generator) / 32
        self.experts = nn.Parameter(DTensor.from_local(own, mesh, [Shard(0)]))
        self.register_buffer("bias", torch.zeros(2 * mesh.size()))

    def forward(self, x):
        scores, ids = (self.router(x) + self.bias).topk(2)
        load = ids.flatten().bincount(minlength=len(self.bias)).float()
        self.bias -= 0.01 * (load - load.mean()).sign()
        rows, _, weights, route = experts.dispatch(
            x, ids, scores.softmax(-1), num_experts=len(self.bias), by_expert=True
        )
        pairs = zip(rows.split(route.expert_counts.tolist()), self.experts.to_local(), strict=True)
        return x + experts.combine(torch.cat([a @ b for a, b in pairs]), route, weights)


def mixture_that_saves_seldom(job):
    mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
    data = torch.Generator().manual_seed(dist.get_rank())
    torch.manual_seed(0)
    model = nn.Sequential(Experts(mesh, data), Experts(mesh, data))
    for module in (*model, model):
        fully_shard(module, mesh=mesh, ignored_params={block.experts for block in model})
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    state = {"model": model, "optimizer": optimizer, "data": data}
    for step in job.steps(STEPS, sharded=state, save_every=4):
        x = torch.randn(64, 32, generator=data)
        (loss := (model(x) - x.roll(1, 1)).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        report(step, loss, model)
