"""Loops over torchdata's loader. Cases for `cases.py`."""

import itertools

import torch
from cases import report
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

ROWS, STEPS = torch.arange(16.0), 14


def shuffles_with_its_own_generator(job):
    own = torch.Generator().manual_seed(1)
    loader = StatefulDataLoader(ROWS, 4, shuffle=True, generator=own)
    torch.manual_seed(0)
    steps = job.steps(STEPS, sharded={"loader": loader})
    batches = itertools.chain.from_iterable(itertools.repeat(loader))
    for step in steps:
        report(step, next(batches), torch.rand(1))


def sets_its_epoch_after_the_load(job):
    def epochs(first):
        for epoch in itertools.count(first):
            sampler.set_epoch(epoch + 1)
            yield from loader

    sampler = StatefulDistributedSampler(ROWS, 1, 0)
    loader = StatefulDataLoader(ROWS, 4, sampler=sampler, num_workers=1)
    torch.manual_seed(0)
    steps = job.steps(STEPS, sharded={"loader": loader})
    batches = epochs(max(job.step - 1, 0) // len(loader))
    for step in steps:
        report(step, next(batches), torch.rand(1))
