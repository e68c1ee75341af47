"""The smallest job: every rank sends its number to every other. Run it under `timeweave launch`."""

import numpy as np

import timeweave

with timeweave.connect() as group:
    data = np.full(group.size, group.rank)
    out = np.empty_like(data)
    receipt = group.all_to_all(out, data)
    assert out.tolist() == list(range(group.size))
    if group.rank == 0:
        print(f"{group.size} ranks exchanged their numbers on version {receipt.version}")
