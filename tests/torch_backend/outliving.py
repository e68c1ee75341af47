"""Programs that go on after a failure, on four ranks. The argument names one."""

import os
import sys
from datetime import timedelta
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh

import timeweave
from timeweave.client.torch import Options

LAUNCHED_AS = int(os.environ["RANK"])


def sum_of_launched_ranks(group=None):
    dist.all_reduce(total := torch.tensor([LAUNCHED_AS]), group=group)
    return total.item()


def priorities():
    def priority_of(group):
        assert sum_of_launched_ranks(group) == sum(dist.get_process_group_ranks(group))
        return group._runner.group._channel.seat.attachment().priority

    dist.init_process_group("timeweave", pg_options=Options(priority=-2))
    assert priority_of(dist.group.WORLD) == priority_of(dist.new_group()) == -2
    assert priority_of(dist.new_group(pg_options=Options(priority=0))) == 0
    like_nccls = SimpleNamespace(is_high_priority_stream=LAUNCHED_AS < 3)  # ranks may differ
    assert priority_of(dist.new_group(pg_options=like_nccls)) == (1 if LAUNCHED_AS < 3 else -2)
    override = {"ep": ("timeweave", Options(priority=5))}
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("ep", "dp"), backend_override=override)
    assert [priority_of(mesh.get_group(name)) for name in ("ep", "dp")] == [5, -2]
    with pytest.raises(ValueError, match="priority is 101"):
        dist.new_group(pg_options=Options(priority=101))
    dist.barrier()
    dist.destroy_process_group()


def timeouts():
    def timeout_of(group):
        assert sum_of_launched_ranks(group) == sum(dist.get_process_group_ranks(group))
        return group._runner.group._channel._deadline.timeout_s

    dist.init_process_group("timeweave", pg_options=Options(timeout_s=90))
    assert timeout_of(dist.group.WORLD) == timeout_of(dist.new_group()) == 90
    assert timeout_of(dist.new_group(pg_options=Options(timeout_s=45))) == 45
    with pytest.raises(ValueError, match="timeout_s is 1, not a number of at least 3"):
        dist.new_group(pg_options=Options(timeout_s=1))
    dist.barrier()
    dist.destroy_process_group()


def shrink():
    """Rank 0 takes PyTorch's store with it."""
    dist.init_process_group("timeweave", pg_options=Options(silence_s=7))
    odd = dist.new_group([1, 2, 3])
    if LAUNCHED_AS > 1:
        pair = dist.shrink_group([0], odd)
        assert dist.get_process_group_ranks(pair) == [2, 3] and sum_of_launched_ranks(pair) == 5
    for lost, host in (0, "a"), (2, "b"):
        dist.barrier()
        if lost == LAUNCHED_AS:
            os._exit(0)
        with pytest.raises(timeweave.CollectiveError) as caught:
            sum_of_launched_ranks() if lost else dist.recv(torch.zeros(1), 0)
        error = caught.value
        if lost or error.kind != "aborted":  # one rank's failed receive aborts the others'
            assert (error.kind, error.ranks, error.hosts) == ("left", (lost // 2,), (host,))
        dist.shrink_group([lost // 2])
        assert dist.group.WORLD._runner.silence_s == 7
    assert (dist.get_rank(), dist.get_world_size()) == (LAUNCHED_AS // 2, 2)
    assert sum_of_launched_ranks() == sum_of_launched_ranks(dist.new_group([0, 1])) == 4
    dist.destroy_process_group()


def reconfigure():
    store, rank, size = next(dist.rendezvous("env://"))
    dist.init_process_group(
        "timeweave", store=store, rank=rank, world_size=size, enable_reconfigure=True
    )
    assert dist._supports_reconfigure() and dist.get_rank() == rank
    store.set(str(rank), dist._get_reconfigure_handle())
    handles = [store.get(str(each)).decode() for each in range(size)]
    for uuid, ranks in enumerate([[0, 1, 2, 3], [3, 1], [2, 3, 0, 1]]):
        if rank in ranks:
            dist._reconfigure(uuid, [handles[each] for each in ranks]).wait()
            assert (dist.get_rank(), dist.get_world_size()) == (ranks.index(rank), len(ranks))
            dist.all_gather_object(found := [None] * len(ranks), rank)
            assert found == ranks
            total = dist._functional_collectives.all_gather_single(
                torch.ones(1), 0, dist.group.WORLD
            )
            assert total.sum() == len(ranks)
            store.set(f"{uuid} {rank}", "")
        store.wait([f"{uuid} {each}" for each in ranks])
    dist.barrier()
    dist.destroy_process_group()


def torchft():
    from timeweave.client.torch.torchft import ProcessGroupTimeweave

    store, rank, _ = next(dist.rendezvous("env://"))
    group, where = ProcessGroupTimeweave(timedelta(seconds=15)), f"{store.host}:{store.port}"
    store.set(f"here {rank}", "")
    store.wait([f"here {each}" for each in range(4)])
    group.configure(f"{where}/0", "replica", rank, 4)
    group.allreduce([total := torch.ones(1)], dist.ReduceOp.SUM).wait()
    assert total == 4
    if rank == 3:
        os._exit(0)
    with pytest.raises(RuntimeError, match="rank 3"):
        group.allreduce([total], dist.AllreduceOptions()).wait()
    group.configure(f"{where}/1", "replica", rank, 3)
    group.allreduce([total := torch.ones(1)], dist.AllreduceOptions()).wait()
    assert total == group.size() == 3
    group.shutdown()


if __name__ == "__main__":
    torch.use_deterministic_algorithms(True)
    globals()[sys.argv[1]](*sys.argv[2:])
