"""Rank 2 freezes while rank 0's calls to it wait behind messages from rank 1, which is late."""

import os
import signal
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

folder = Path(sys.argv[1])
dist.init_process_group("timeweave")
first, second = (dist.new_group([0, 1, 2]) for _ in range(2))
dist.barrier()
if dist.get_rank() == 2:
    os.kill(os.getpid(), signal.SIGSTOP)
if dist.get_rank() == 0:
    rows = torch.ones(2, 4)
    dist.irecv(rows[0], 1, first), dist.irecv(rows[1], 1, second)
    works = {
        "collective": dist.all_reduce(rows[0], group=first, async_op=True),
        "send": dist.isend(rows[1], 2, second),
    }
    (folder / "queued").touch()
    for name, work in works.items():
        try:
            work.wait()
        except RuntimeError as error:
            (folder / name).write_text(str(error))
time.sleep(600)
