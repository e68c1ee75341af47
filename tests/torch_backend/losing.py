"""Programs with no `Job` whose calls fail, with a rank on each host. The argument names one."""

import os
import sys
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh

from timeweave import CollectiveError
from timeweave.client.torch import alarms, deadlock

RANK, FOLDER = int(os.environ["RANK"]), Path(sys.argv[2])
alarms.GRACE_S = deadlock.STUCK_S = 2.0


def meet(name, ranks):
    (FOLDER / f"{name} {RANK}").touch()
    while not all((FOLDER / f"{name} {rank}").exists() for rank in ranks):
        time.sleep(0.05)


def lose(*ranks):
    meet("all", range(4))
    if RANK in ranks:
        os._exit(0)


def square():
    groups = init_device_mesh("cpu", (2, 2)).get_all_groups()
    for group in groups:
        dist.barrier(group)
    return groups


def ddp_shrinks_by_two():
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    loss = model(torch.ones(2)).sum()
    lose(0, 3)
    with pytest.raises(CollectiveError) as caught:
        loss.backward()
    assert caught.value.kind == "left" and set() < set(caught.value.ranks) <= {0, 3}
    with pytest.raises(CollectiveError) as caught:
        dist.shrink_group([0])
    dist.shrink_group(list(caught.value.ranks))
    dist.all_reduce(total := torch.tensor(RANK))
    assert total == 3


def a_distant_rank_hears():
    """Rank 0 shares no group with rank 3, and its neighbours neither call nor exit."""
    groups = square()
    lose(3)
    with pytest.raises(CollectiveError) as caught:
        for group in 2 * groups:
            dist.barrier(group)
    assert (caught.value.kind, caught.value.ranks) == ("left", (3,))
    meet("raised", range(3))


def survivors_keep_their_groups():
    survivors, groups = dist.new_group([1, 2]), square()
    lose(3)
    if RANK:
        with pytest.raises(CollectiveError):
            dist.barrier(groups[RANK - 1])
        time.sleep(6 * (RANK == 2))
        dist.barrier(survivors)
    meet("done", range(3))


def opposite_orders():
    """Each rank waits for the next in a ring. Before that, one is only late."""
    groups = square()
    time.sleep(5 * (RANK == 0))
    for group in groups:
        dist.barrier(group)
    with pytest.raises(CollectiveError) as caught:
        dist.barrier(groups[RANK in (0, 3)])
    print(caught.value)


if __name__ == "__main__":
    dist.init_process_group("timeweave")
    globals()[sys.argv[1]]()
    dist.destroy_process_group()
