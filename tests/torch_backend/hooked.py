"""One of two ranks that compare one of PyTorch's hooks with Gloo. Run as: hooked.py NAME..."""

import sys

import pytest
import torch
import torch.distributed as dist

dist.init_process_group("timeweave")
rank = dist.get_rank()


def pair():
    return torch.ones(2)


def compressed_gradients(group):
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4), process_group=group)
    model._register_builtin_comm_hook(dist.BuiltinCommHookType.FP16_COMPRESS)
    model(torch.full((4,), 1 / 3 + rank)).sum().backward()
    return model.module.weight.grad.tolist()


def calls(group):
    def before(call):
        shapes = [
            [each.shape for each in side] for side in (call.input_tensors, call.output_tensors)
        ]
        seen.append((call.name, call.async_op, call.root, call.op_id, shapes))

    def after(call):
        seen.append((call.name, call.async_op, call.op_id, isinstance(call.work, dist.Work)))

    seen, at_root = [], None if rank else [pair(), pair()]
    group.register_pre_hook(1, before)
    group.register_post_hook(1, after)
    dist.all_reduce(pair(), group=group, async_op=True).wait()
    dist.broadcast(pair(), 1, group)
    dist.reduce(pair(), 1, group=group)
    dist.all_gather([pair(), pair()], pair(), group)
    dist.reduce_scatter_single(torch.ones(1), pair(), group=group)
    dist.all_to_all_single(pair(), pair(), group=group)
    dist.gather(pair(), at_root, 0, group)
    dist.scatter(pair(), at_root, 0, group)
    for source in 1, None:
        dist.send(pair(), 0, group) if rank else dist.recv(pair(), source, group)
    group.unregister_pre_hook(1)
    dist.barrier(group)
    group.unregister_post_hook(1)
    (work := group.allreduce(pair())).wait()
    (later := group.allreduce(pair())).wait()
    backend = group._get_backend(torch.device("cpu"))
    assert backend.supports_shrinking == (dist.get_backend(group) == "timeweave")
    return seen, later._get_sequence_number() - work._get_sequence_number()


def nan_check(group):
    attach = torch._C._distributed_c10d.NanCheckHook.attach
    attach(group).remove()
    dist.all_reduce(torch.nan * pair(), group=group)
    dist.barrier()
    attach(group)
    with pytest.raises(RuntimeError, match="NaN"):
        dist.all_reduce(torch.nan * pair(), group=group)


for name in sys.argv[1:]:
    ours, gloos = (globals()[name](dist.new_group(backend=each)) for each in ("timeweave", "gloo"))
    assert ours == gloos, (ours, gloos)
dist.barrier()
dist.destroy_process_group()
