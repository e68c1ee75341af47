"""Under `timeweave launch`, on four ranks: seeded programs that reuse buffers at once after errors.

In each, one rank breaks a group while the others have calls of all kinds open. As soon as the
manual says that their buffers are free, they fill them and sum them in a group that is whole.
The arguments are `plain` or `torch`, and the seeds.
"""

import contextlib
import random
import sys
import time

import numpy as np

import timeweave
from timeweave import CollectiveError

SLOTS = 5
KINDS = "gather", "gather in place", "exchange", "sum", "list", "scatter", "receive", "send"
GROUPS = [0, 1, 2, 3], [0, 1], [1, 2, 3]  # the first two ranks share a host


class Plain:
    WAYS = "each", "reform", "parent"

    def __init__(self):
        self.world = timeweave.connect()
        self.rank, self.empty = self.world.rank, self.world.empty

    def new_group(self, ranks):
        return self.world.subgroup(ranks)

    def close(self, group):
        group.close()

    def abort(self, group):
        group.abort()

    def total(self, array):
        self.world.all_reduce(array, array)

    def start(self, group, kind, out, data, peer):
        block = len(out) // group.size
        if kind in ("gather", "list"):
            return group.start.all_gather(out, data[:block])
        if kind == "gather in place":
            return group.start.all_gather(out, out.reshape(-1, block)[group.rank])
        if kind == "exchange":
            return group.start.all_to_all(out, data)
        if kind == "sum":
            return group.start.all_reduce(out, out)
        if kind == "scatter":
            return group.start.reduce_scatter(out[:block], data)
        return group.irecv(out, peer) if kind == "receive" else group.isend(data, peer)

    def free(self, group, way, calls):
        """After one error."""
        for call in calls if way == "each" else ():
            with contextlib.suppress(CollectiveError):
                call.wait()
        if way == "parent" or (way == "reform" and group):
            (group if way == "reform" else self.world).reform()


class Torch:
    WAYS = "error", "error", "abort", "destroy"

    def __init__(self):
        import torch

        import timeweave.client.torch as tw

        self.dist, self.wrap = torch.distributed, torch.from_numpy
        self.dist.init_process_group("timeweave")
        self.rank, self.close = self.dist.get_rank(), self._destroy
        self.empty = lambda length, _: tw.empty(length, dtype=torch.int64).numpy()

    def new_group(self, ranks):
        group = self.dist.new_group(ranks)
        return group if self.rank in ranks else None

    def _destroy(self, group):
        with contextlib.suppress(ValueError):  # it has been already
            self.dist.destroy_process_group(group)

    def abort(self, group):
        group.abort()

    def total(self, array):
        self.dist.all_reduce(self.wrap(array))

    def start(self, group, kind, out, data, peer):
        dist, out, data = self.dist, self.wrap(out), self.wrap(data)
        block, options = len(out) // group.size(), {"group": group, "async_op": True}
        if kind == "gather":
            return dist.all_gather_single(out, data[:block], **options)
        if kind == "gather in place":
            return dist.all_gather_single(out, out.view(-1, block)[group.rank()], **options)
        if kind == "list":
            return dist.all_gather(list(out.split(block)), data[:block], **options)
        if kind == "exchange":
            return dist.all_to_all_single(out, data, **options)
        if kind == "sum":
            return dist.all_reduce(out, **options)
        if kind == "scatter":
            return dist.reduce_scatter(out[:block], list(data.split(block)), **options)
        return group.recv([out], peer, 0) if kind == "receive" else group.send([data], peer, 0)

    def free(self, group, way, calls):
        if group and way == "abort":
            group.abort()
        elif group and way == "destroy":
            self._destroy(group)


def break_and_reuse(client, rng):
    ranks, way = rng.choice(GROUPS), rng.choice(client.WAYS)
    breaker, length = rng.randrange(len(ranks)), 12 * rng.choice([1, 300, 50_000])
    empty = rng.choice([np.empty, client.empty])
    slots = [empty(length, np.int64) for _ in range(SLOTS)]
    plan = [("gather", 0, 1)]
    plan += [(rng.choice(KINDS), *rng.sample(range(SLOTS), 2)) for _ in range(rng.randrange(1, 8))]
    delay_s, group, calls = rng.choice([0, 0.002, 0.03]), client.new_group(ranks), []
    for slot in slots:
        slot[:] = 0
    if group:
        for _ in range(3):  # after which one host's ranks meet in their own memory
            client.start(group, "sum", slots[0], slots[1], 0).wait()
    client.total(np.zeros(1))
    if group and client.rank == ranks[breaker]:
        time.sleep(delay_s)
        client.abort(group)
    elif group:
        try:
            for kind, out, data in plan:
                calls.append(client.start(group, kind, slots[out], slots[data], breaker))
            if way not in ("abort", "destroy"):
                calls[0].wait()
        except CollectiveError:
            pass
        else:
            assert way in ("abort", "destroy"), "a call that one rank never made has succeeded"
    client.free(group, way, calls)
    for slot in slots:
        slot[:] = client.rank + 1
    for slot in slots:
        client.total(slot)
    if group:
        client.close(group)
    assert all((slot == 10).all() for slot in slots), (way, plan)


def refuse_beside_a_call(client, rng):
    """A call on a busy buffer is refused, unless the earlier call has ended. Both give the same."""
    first, second = client.new_group(GROUPS[0]), client.new_group(GROUPS[0])
    out, data = np.zeros(4 * (block := rng.choice([1, 5000])), np.int64), np.ones(block, np.int64)
    for group in first, second:
        client.start(group, "sum", out, data, 0).wait()
    call = client.start(first, rng.choice(["gather", "list"]), out, data, 0)
    time.sleep(rng.choice([0, 0.02]) * (client.rank % 2))  # so that some refuse, and some begin
    with contextlib.suppress(CollectiveError):
        client.start(second, "gather", out, data, 0).wait()
    call.wait()
    assert (out == 1).all()
    client.total(np.zeros(1))
    client.close(first), client.close(second)


client = {"plain": Plain, "torch": Torch}[sys.argv[1]]()
for seed in sys.argv[2:]:
    print("seed", seed, flush=True)
    break_and_reuse(client, rng := random.Random(int(seed)))
    refuse_beside_a_call(client, rng)
client.total(np.zeros(1))
