"""One of four ranks that compare random programs with Gloo. Run as: random_programs.py SEED...

A program's calls are asynchronous, functional or compiled, in several groups, on views of one
storage that differ by rank and may be empty. On Timeweave few are waited for, unless another
group needs their bytes, and with an odd seed PyTorch registers them all. On Gloo each runs alone,
on copies.
"""

import random
import sys
import time

import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional

from timeweave.client.torch import experts

CALLS, ROWS, COLUMNS = 60, 12, 12
MEMBERS = [0, 1, 2, 3], [0, 1], [0, 2, 3], [3, 1]  # the second is inside one host
OPS = dist.ReduceOp.SUM, dist.ReduceOp.MIN, dist.ReduceOp.MAX, dist.ReduceOp.BXOR


def through_experts(x, ids, group):
    rows, _, _, route = experts.dispatch(x, ids, ids, num_experts=group.size(), group=group)
    return experts.combine(rows * (group.rank() + 1), route)


def without_experts(x, ids, group):
    return x * (ids + 1)


def layer(move, x, ids, group):
    total = functional.all_reduce(x.sum(0), "sum", group)
    return move(x, ids, group) + total


def addresses(views):
    views = [getattr(each, "elem", each) for each in views]
    return {it.data_ptr() + n * it.stride(0) * it.itemsize for it in views for n in range(len(it))}


compiled_layer = torch.compile(layer, backend="aot_eager", fullgraph=True, dynamic=True)


class Program:
    """All ranks draw alike from `shared`, whether or not they are in a call's group."""

    def __init__(self, seed, groups, is_reference):
        self.rank, self.groups, self.is_reference = dist.get_rank(), groups, is_reference
        self.shared, self.own = random.Random(seed), random.Random(f"{seed} {self.rank}")
        numbers = [self.own.randrange(-1000, 1000) for _ in range(ROWS * COLUMNS)]
        self.storage = torch.tensor(numbers).view(ROWS, COLUMNS)
        self.results, self.works, self.options = [], [], dist.AllreduceOptions()
        self.open, self.seen, self.registers = [], [], seed % 2 == 1
        self.group, self.uses = None, {}  # each work's group, and what it writes and uses

    def run(self):
        registered = torch._C._distributed_c10d._get_work_registry_size
        before, registers = registered(), self.registers and not self.is_reference
        with functional.allow_inflight_collective_as_graph_input_ctx(registers):
            self.make_calls()
            self.wait()
        values = [each.tolist() for each in (self.storage, *self.results)]
        assert self.is_reference or registered() == before
        return values, self.seen

    def make_calls(self):
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("call_")]
        for _ in range(CALLS):
            call, index = self.shared.choice(kinds), self.shared.randrange(len(MEMBERS))
            draws = random.Random(self.shared.random())
            if self.rank in MEMBERS[index]:
                self.group = self.groups[index]
                call(self.group, draws)
            pause, pick = self.own.random(), self.own.random()
            if self.works and pause < 0.1:
                work = self.works[int(pick * len(self.works))]
                (work if pause < 0.05 else work.get_future()).wait()
            elif self.registers and 0.1 < pause < 0.15:
                self.seen.append(torch.ops._c10d_functional.wait_tensor(self.storage).tolist())
            elif pause > 0.9 and not self.is_reference:
                time.sleep(0.02 * pick)

    def wait(self):
        while self.works:
            self.works.pop().wait()
        self.uses.clear()

    def view(self, length):
        """Part of a row, of a column, or of a functional collective's result."""
        lines = self.own.choice([self.storage, self.storage.t(), self.results or self.storage])
        first = self.own.randint(0, COLUMNS - length)
        return lines[self.own.randrange(len(lines))][first : first + length]

    def take_over(self, outs, datas):
        """Wait for the calls of other groups that own these bytes."""
        written, used = addresses(outs), addresses([*outs, *datas])
        for work, (group, its_written, its_used) in self.uses.items():
            if group is not self.group and (written & its_used or used & its_written):
                work.wait()
        return self.group, written, used

    def start(self, call, outs, datas, needs_next=False):
        if not self.is_reference:
            use = self.take_over(outs, datas)
            self.works.append(work := call(*outs, *datas))
            self.uses[work] = use
            return
        copies = [each.clone(memory_format=torch.contiguous_format) for each in (*outs, *datas)]
        self.open.append(call(*copies))
        while self.open and not needs_next:
            self.open.pop().wait()
        for out, copy in zip(outs, copies, strict=False):
            out.copy_(copy)

    def call_all_reduce(self, group, draws):
        self.options.reduceOp = draws.choice(OPS)
        tensor = self.view(draws.randint(0, COLUMNS))
        self.start(lambda it: group.allreduce([it], self.options), [tensor], [])

    def call_broadcast(self, group, draws):
        root, tensor = draws.randrange(group.size()), self.view(draws.randint(0, COLUMNS))
        self.start(lambda it: group.broadcast(it, root), [tensor], [])

    def call_reduce(self, group, draws):
        root, tensor = draws.randrange(group.size()), self.view(draws.randint(1, COLUMNS))
        sides = ([tensor], []) if group.rank() == root else ([], [tensor])
        self.start(lambda it: group.reduce(it, root), *sides)

    def call_all_gather(self, group, draws):
        length = draws.randint(0, 3)
        self.start(group._allgather_base, [self.view(length * group.size())], [self.view(length)])

    def call_reduce_scatter(self, group, draws):
        length = draws.randint(1, 3)
        datas = [self.view(length) for _ in range(group.size())]
        self.start(lambda out, *its: group.reduce_scatter(out, its), [self.view(length)], datas)

    def splits(self, group, draws):
        """What this rank gets and sends. Either is often nothing at all."""
        ranks = range(group.size())
        most = [draws.choice([0, 3, 3]) for _ in ranks]
        counts = [[draws.randint(0, most[to]) for to in ranks] for _ in ranks]
        return [row[group.rank()] for row in counts], counts[group.rank()]

    def call_all_to_all(self, group, draws):
        splits = self.splits(group, draws)
        out, data = (self.view(sum(each)) for each in splits)
        self.start(lambda *its: group.alltoall_base(*its, *splits), [out], [data])

    def call_all_to_all_with_few_splits(self, group, draws):
        length, usual = draws.randint(0, 3), draws.randint(0, 3)
        one, other = draws.sample(range(group.size()), 2)
        splits = [[usual] * group.size() for _ in range(2)]
        if group.rank() in (one, other):
            splits[group.rank() == one][one + other - group.rank()] = length
        out, data = (self.view(sum(each)) for each in splits)
        if group.rank() not in (one, other) and not self.is_reference:
            splits = [], []
        self.start(lambda *its: group.alltoall_base(*its, *splits), [out], [data])

    def call_there_and_back(self, group, draws):
        """The program never waits for the functional result."""
        gets, sends = self.splits(group, draws)
        data = torch.arange(sum(sends)) + self.own.randrange(100)
        there, out = functional.all_to_all_single(data, gets, sends, group), self.view(sum(sends))
        self.start(lambda *its: group.alltoall_base(*its, sends, gets), [out], [there])

    def call_ring(self, group, draws):
        length, rank, size = draws.randint(0, COLUMNS), group.rank(), group.size()
        self.start(lambda it: group.send([it], (rank + 1) % size, 2), [], [self.view(length)], True)
        self.start(lambda it: group.recv([it], (rank - 1) % size, 2), [self.view(length)], [])

    def call_message(self, group, draws):
        source, destination = draws.sample(range(group.size()), 2)
        tensor, tag = self.view(draws.randint(0, COLUMNS)), draws.randrange(2)
        if group.rank() == source:
            self.start(lambda it: group.send([it], destination, tag), [], [tensor])
        elif group.rank() == destination:
            self.start(lambda it: group.recv([it], source, tag), [tensor], [])

    def call_functional(self, group, draws):
        data = torch.arange(COLUMNS) * self.own.randrange(100)
        result = functional.all_reduce(data, draws.choice(["sum", "max"]), group)
        self.results.append(result.wait() if self.is_reference else result)

    def call_experts(self, group, draws):
        tokens = self.own.randint(0, 5)
        x = self.view(tokens)[:, None]
        self.take_over([], [x])
        ids = torch.tensor([self.own.randrange(group.size()) for _ in x], dtype=int)[:, None]
        if draws.random() < 0.3 and group.size() == len(MEMBERS[0]):
            self.wait()  # the graph's own sums read `x`
            run, x = (layer if self.is_reference else compiled_layer), x.clone()
            y = run(without_experts if self.is_reference else through_experts, x, ids, group)
        else:
            y = (without_experts if self.is_reference else through_experts)(x, ids, group)
        self.results.append(torch.cat([y[:, 0], y.new_zeros(COLUMNS - tokens)]))


if __name__ == "__main__":
    torch.set_num_threads(1)
    dist.init_process_group("timeweave")
    ours, gloos = (
        [dist.new_group(ranks, backend=backend, sort_ranks=False) for ranks in MEMBERS]
        for backend in ("timeweave", "gloo")
    )
    for seed in map(int, sys.argv[1:]):
        assert Program(seed, ours, False).run() == Program(seed, gloos, True).run(), seed
    dist.barrier()
    dist.destroy_process_group()
