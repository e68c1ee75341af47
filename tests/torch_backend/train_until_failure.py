"""One rank that trains until a step raises. Run as: train_until_failure.py ddp|fsdp FOLDER"""

import itertools
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

torch.set_num_threads(1)
dist.init_process_group("timeweave")
wrap = {"ddp": DistributedDataParallel, "fsdp": fully_shard}[sys.argv[1]]
model, folder = wrap(torch.nn.Linear(128, 128)), Path(sys.argv[2])
try:
    for step in itertools.count():
        model(torch.randn(8, 128)).sum().backward()
        if step == 3:
            (folder / "training").touch()
except Exception as error:
    (folder / f"error{dist.get_rank()}").write_text(str(error))
dist.destroy_process_group()
