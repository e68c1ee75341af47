"""Trains a mixture of experts twice: with one copy of each expert, and with replicas of the busy.

Every few steps the second run counts each expert's tokens, makes a new layout, and moves the
weights with their optimizer's state. Both runs end with the same loss.
"""

import numpy as np
import torch
import torch.distributed as dist

import timeweave
import timeweave.client.torch.experts as experts

WIDTH, TOKENS, TOP_K, EXPERTS_A_RANK = 32, 256, 2, 4
STEPS, BALANCE_EVERY = 12, 4


def moved(slots, old, new):
    """This rank's slots under the `new` layout. Only weights that change rank travel."""
    rank, width = dist.get_rank(), old.experts.shape[1]
    holders, places = np.divmod(new.sources(old), width)
    sent = holders == rank
    order = np.argsort(holders[rank], kind="stable")  # in which this rank's slots arrive
    arrived = slots.new_empty(len(order), *slots.shape[1:])
    counts = np.bincount(holders[rank], minlength=dist.get_world_size())
    dist.all_to_all_single(arrived, slots[places[sent]], counts.tolist(), sent.sum(1).tolist())
    return arrived[np.argsort(order)]


def sum_over_replicas(gradients, layout):
    """Each replica has seen only some of its expert's tokens."""
    shared, own = np.flatnonzero(layout.replicas > 1), layout.experts[dist.get_rank()]
    if len(shared):
        slots = np.flatnonzero(np.isin(own, shared))
        rows = torch.from_numpy(np.searchsorted(shared, own[slots]))
        totals = gradients.new_zeros(len(shared), *gradients.shape[1:])
        dist.all_reduce(totals.index_add_(0, rows, gradients[slots]))
        gradients[slots] = totals[rows]


def train(spare_slots):
    rank, size = dist.get_rank(), dist.get_world_size()
    count = EXPERTS_A_RANK * size
    layout = timeweave.ExpertLayout(np.arange(count).reshape(size, -1))
    torch.manual_seed(0)
    router, popularity = torch.randn(WIDTH, count) / WIDTH**0.5, -torch.arange(1, count + 1).log()
    weights = torch.randn(count, WIDTH, WIDTH)[layout.experts[rank].tolist()] / WIDTH
    momentum, loads = torch.zeros_like(weights), torch.zeros(count, dtype=torch.int64)
    torch.manual_seed(1 + rank)
    losses = torch.zeros(STEPS)
    for step in range(1, STEPS + 1):
        x = torch.randn(TOKENS, WIDTH)
        scores, ids = (x @ router + popularity).softmax(1).topk(TOP_K)
        loads += ids.flatten().bincount(minlength=count)

        slots = torch.from_numpy(layout.spread(ids, rank))
        rows, _, row_scores, route = experts.dispatch(
            x, slots, scores, num_experts=layout.num_slots, by_expert=True
        )
        parts = zip(rows.split(route.expert_counts.tolist()), weights.requires_grad_(), strict=True)
        results = torch.cat([(part @ weight).tanh() for part, weight in parts])
        loss = (experts.combine(results, route, weights=row_scores) - x.sin()).square().mean()
        loss.backward()
        losses[step - 1] = loss.detach() / size

        sum_over_replicas(weights.grad, layout)
        momentum = 0.9 * momentum + weights.grad
        weights = weights.detach() - momentum

        if step % BALANCE_EVERY == 0:
            dist.all_reduce(loads)
            imbalance = layout.imbalance(loads)
            if spare_slots:
                new = timeweave.balance_experts(loads, size, EXPERTS_A_RANK + spare_slots)
                weights, momentum = moved(weights, layout, new), moved(momentum, layout, new)
                layout = new
            loads.zero_()
    dist.all_reduce(losses)
    if rank == 0:
        learned = f"loss {losses[0]:.6f} to {losses[-1]:.6f}"
        print(f"{spare_slots} spare slots a rank: {learned}, imbalance {imbalance:.2f}")
    return losses


if __name__ == "__main__":
    torch.set_num_threads(1)  # the ranks of a stand-in cluster share its cores
    dist.init_process_group("timeweave")
    torch.testing.assert_close(train(spare_slots=0), train(spare_slots=1))
    dist.destroy_process_group()
