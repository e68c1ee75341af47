"""One replica of a data-parallel job under torchft, on Gloo or on Timeweave.

TIMEWEAVE_SILENCE_S limits both its calls and its heartbeats. Rank 0 also runs the lighthouse.
"""

from __future__ import annotations

import os
import socket
import sys
from datetime import timedelta
from itertools import count

import torch
import torch.distributed as dist
import torchft
from torch.nn.utils import parameters_to_vector
from torchft.checkpointing.pg_transport import PGTransport
from torchft.coordination import LighthouseServer

from timeweave.client.torch.torchft import ProcessGroupTimeweave

WIDTH, LAYERS, TOKENS = 128, 6, 128  # as many weights and products as a rank of the example has


def main(backend: str) -> None:
    silence_s, master = float(os.environ["TIMEWEAVE_SILENCE_S"]), os.environ["MASTER_ADDR"]
    layers = (torch.nn.Linear(WIDTH, WIDTH) for _ in range(LAYERS))
    model, timeout = torch.nn.Sequential(*layers), timedelta(seconds=silence_s)
    inner = torch.optim.AdamW(model.parameters(), 1e-3)
    shared, rank, size = next(dist.rendezvous("env://"))
    if rank == 0:
        lighthouse = LighthouseServer(
            f"{master}:0", size - 1, 10_000, heartbeat_timeout_ms=int(1000 * silence_s)
        )
        shared.set("port", lighthouse.address().rpartition(":")[2])
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((master, 1))
        address = probe.getsockname()[0]
    group = (torchft.ProcessGroupGloo if backend == "gloo" else ProcessGroupTimeweave)(timeout)
    store = dist.TCPStore(address, 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        group,
        lambda saved: (model.load_state_dict(saved[0]), inner.load_state_dict(saved[1])),
        lambda: [model.state_dict(), inner.state_dict()],
        min_replica_size=size - 1,
        timeout=timeout,
        rank=0,
        world_size=1,
        store_addr=address,
        store_port=store.port,
        lighthouse_addr=f"http://{master}:{shared.get('port').decode()}",
        replica_id=f"r{rank}",
        hostname=address,
        checkpoint_transport=PGTransport(group, timedelta(seconds=10), torch.device("cpu")),
    )
    optimizer, replicas, steps = torchft.Optimizer(manager, inner), 0, count()
    while True:
        before, x = manager.current_step(), torch.randn(TOKENS, WIDTH)
        optimizer.zero_grad()
        (loss := (model(x) - x.roll(1, 1)).square().mean()).backward()
        gradients = [parameter.grad for parameter in model.parameters()]
        manager.allreduce(flat := parameters_to_vector(gradients)).wait()
        for own, mean in zip(gradients, flat.split([g.numel() for g in gradients]), strict=True):
            own.copy_(mean.view_as(own))
        optimizer.step()
        has_begun = replicas or manager.num_participants() == size
        if rank == 0 and has_begun and manager.current_step() > before:
            note = " (replicas changed)" * (replicas != (replicas := manager.num_participants()))
            print(f"step {next(steps)} loss {loss.item()!r}{note}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
