"""Programs with no `Job` whose calls fail, with a rank on each host. The argument names one."""

import contextlib
import os
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional
from torch.distributed.device_mesh import init_device_mesh

from timeweave import CollectiveError, connect
from timeweave.client.messages import transfer
from timeweave.client.session import deadlocks
from timeweave.client.torch.backend import alarms, launching

RANK, FOLDER = int(os.environ["RANK"]), Path(sys.argv[2])
MINUTE = timedelta(minutes=1)
alarms.GRACE_S = 2.0
deadlocks.STUCK_S, deadlocks.STUCK_EVERY_S, deadlocks.AGAIN_S = 0.5, 0.9, 1.5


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


def so_it_does_under_a_default_group_of_gloo():
    groups = [dist.new_group(it, MINUTE, "timeweave") for it in ([0, 1], [2, 3], [0, 2], [1, 3])]
    lose(3)
    with pytest.raises(CollectiveError) as caught:
        for group in 2 * [it for it in groups if it != dist.GroupMember.NON_GROUP_MEMBER]:
            dist.barrier(group)
    assert (caught.value.kind, caught.value.ranks) == ("left", (3,))
    meet("raised", range(3))


def a_message_that_fails_alone_names_the_rank():
    dist.barrier()
    lose(3)
    if RANK == 2:
        receive = dist.irecv(torch.zeros(1), 3)
        while not receive.is_completed():  # so nothing has waited for it
            time.sleep(0.05)
        hears_of(3, receive.wait)
    meet("raised", range(3))


def no_receive_marks_after_the_error():
    """Nothing has waited for them, so they fail one by one. Rank 0 hears of it from a barrier."""
    dist.barrier()
    if RANK < 2:
        transfer.mark = lambda *given, stock=transfer.mark: (time.sleep(0.1), stock(*given))
        works = [dist.irecv(tensor, 3) for tensor in torch.zeros(5, 1)]
    lose(3)
    if RANK < 2:
        while not (works[0].is_completed() and dist.group.WORLD.timeweave.failure):
            time.sleep(0.01)
        hears_of(3, works[0].wait if RANK else dist.barrier)
        assert all(work.has_ended for work in works)
    meet("raised", range(3))


def a_monitored_barrier_names_the_rank():
    dist.barrier()
    lose(3)
    hears_of(3, dist.monitored_barrier)
    meet("raised", range(3))


def a_rank_is_lost_between_the_meeting_and_the_launch():
    dist.barrier()
    lose(3)
    launching.SHRINK_S = 3.0
    if RANK == 2:
        launching.relaunch = lambda *_: time.sleep(1) or os._exit(0)
    with pytest.raises(CollectiveError) as caught:
        dist.shrink_group([3])
    assert caught.value.ranks == (2, 3)
    launching.SHRINK_S = 24.0
    dist.shrink_group(list(caught.value.ranks))
    dist.barrier()


def ranks_of_separate_launchers_meet():
    """As torchft's replicas do."""
    os.environ.update(TIMEWEAVE_JOB=f"job{RANK // 2}", TIMEWEAVE_LAUNCH_ID=f"launch{RANK // 2}")
    group = dist.new_group(backend="timeweave")
    dist.all_reduce(total := torch.tensor(RANK), group=group)
    assert total == 6


def survivors_keep_their_groups():
    survivors, groups = dist.new_group([1, 2]), square()
    lose(3)
    if RANK:
        with pytest.raises(CollectiveError):
            dist.barrier(groups[RANK - 1])
        time.sleep(6 * (RANK == 2))
        dist.barrier(survivors)
    meet("done", range(3))


def hears_of(lost, wait):
    with pytest.raises(CollectiveError) as caught:
        wait()
    error = caught.value
    assert (error.kind, error.ranks, error.hosts) == ("left", (lost,), ("abcd"[lost],)), error


def chain(*others):
    """Rank 1 meets the loss of rank 3, and rank 0 does not. Returns the groups of the `others`."""
    broken, *groups = [dist.new_group(ranks, timeout=MINUTE) for ranks in ([1, 3], *others)]
    lose(3)
    if RANK == 1:
        hears_of(3, lambda: dist.barrier(broken))
    meet("met", range(3))
    return groups


def every_way_of_waiting_ends():
    """A call of rank 0 has failed too, unseen by its main thread, as in DDP's backward pass."""
    groups, one = chain(*5 * [[0, 1]]), lambda: torch.ones(1)
    if RANK == 0:
        with contextlib.suppress(CollectiveError), ThreadPoolExecutor() as aside:
            aside.submit(lambda: dist.barrier(async_op=True).get_future()).result()
        for wait in [
            dist.barrier(groups[0], async_op=True).get_future().wait,
            dist.irecv(one(), 1, groups[1]).get_future().wait,
            dist.irecv(one(), None, groups[2]).get_future().wait,
            dist.isend(one(), 1, groups[3]).wait,
            functional.all_reduce(one(), "sum", groups[4]).wait,
            dist.barrier(dist.new_group([0, 1], timeout=MINUTE), async_op=True).wait,
        ]:
            hears_of(3, wait)
    meet("done", range(3))


def a_second_loss_is_heard_too():
    """All have raised for the first. This time the waiting rank's host is not the root."""
    second, near = chain([0, 2], [0, 1])
    if RANK != 1:
        hears_of(3, dist.barrier)
    if RANK < 2:
        dist.barrier(near)
    meet("again", range(3))
    if RANK == 2:
        os._exit(0)
    hears_of(2, lambda: dist.barrier(near if RANK else second))
    meet("done", range(2))


def a_call_withdraws_the_alarm():
    """And a receive for which nobody waits breaks nothing."""
    used, idle = chain([0, 1], [0, 1])
    if RANK < 2:
        posted = RANK or dist.irecv(torch.ones(1), 1, idle)
        time.sleep(4)
        dist.barrier(used)
        time.sleep(4 * RANK)
        dist.barrier(used)
        dist.send(torch.ones(1), 0, idle) if RANK else meet("sent", [1])
        meet("sent", [1]) if RANK else posted.wait()
    meet("done", range(3))


def ending_a_group_passes_on_the_loss():
    groups = destroyed, aborted = chain([0, 1], [0, 1])
    if RANK == 1:
        dist.destroy_process_group(destroyed)
        aborted.abort()
    for group in groups if RANK == 0 else ():
        hears_of(3, partial(dist.barrier, group))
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


def opposite_orders_with_a_queued_call():
    """The backend's own thread makes a sparse sum, while the program's thread waits for that."""
    groups = dist.new_group(), dist.new_group()
    with pytest.raises(CollectiveError, match="wait for each other"):
        dist.all_reduce(torch.eye(2).to_sparse(), group=groups[RANK in (0, 3)])
    meet("done", range(4))


def opposite_messages():
    """Before that, rank 0 and 1 only seem to wait for each other, behind a rank that is late."""
    token = torch.zeros(1)
    for maker in "queue", "future":
        if RANK == 0:
            work = dist.irecv(token, 2)
            if maker == "queue":
                dist.isend(token, 1)
            else:
                work.get_future().then(lambda _: dist.send(token, 1))
            dist.recv(torch.zeros(1), 1)
        elif RANK == 1:
            dist.recv(token, 0)
            dist.send(token, 0)
        elif RANK == 2:
            time.sleep(4)
            dist.send(token, 0)
        dist.barrier()
    dist.distributed_c10d._set_pg_timeout(timedelta(seconds=30))
    with pytest.raises(CollectiveError, match="wait for each other"):
        dist.barrier() if RANK > 1 else (dist.send, dist.recv)[RANK](token, RANK + 1)
    meet("done", range(4))


def a_callback_or_a_handler_sends():
    """Rank 0 and 1 wait for each other until then. The callback is one of the plain client's."""

    def send(*_):
        dist.isend(token, 1, pair)

    token, pair = torch.zeros(1), dist.new_group([0, 1])
    with connect(launch="plain") as plain:
        for maker in "callback", "handler":
            if RANK == 0:
                if maker == "callback":
                    plain.irecv(np.zeros(1), 2).add_done_callback(lambda _: send(time.sleep(5)))
                else:
                    signal.signal(signal.SIGALRM, send)
                    signal.alarm(5)
                meet(maker, [0])
                dist.recv(torch.zeros(1), 1)
            elif RANK == 1:
                dist.recv(token, 0, pair)
                dist.send(token, 0)
            elif RANK == 2 and maker == "callback":
                meet(maker, [0])
                plain.send(np.zeros(1), 0)
            dist.barrier()


def a_ring_beside_a_future():
    """The future has no callback, so nothing will ever make the missing call."""
    pair = dist.new_group([0, 1], timedelta(seconds=6))
    if RANK == 0:
        dist.irecv(torch.zeros(1), 2).get_future()
    if RANK < 2:
        with pytest.raises(CollectiveError) as caught:
            dist.recv(torch.zeros(1), 1 - RANK, pair)
        print(caught.value)
    meet("done", range(4))


def store_accepts():
    with socket.socket() as probe:
        return not probe.connect_ex((os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])))


def a_ring_after_rank_0():
    pair = dist.new_group([1, 2], timedelta(seconds=30))
    dist.barrier()
    if RANK in (1, 2):
        while store_accepts():
            time.sleep(0.5)
        with pytest.raises(CollectiveError) as caught:
            dist.recv(torch.zeros(1), 3 - RANK, pair)
        print(caught.value)
        meet("done", [1, 2])


if __name__ == "__main__":
    ON_GLOO = "so_it_does_under_a_default_group_of_gloo", "ranks_of_separate_launchers_meet"
    dist.init_process_group("gloo" if sys.argv[1] in ON_GLOO else "timeweave")
    globals()[sys.argv[1]]()
    dist.destroy_process_group()
