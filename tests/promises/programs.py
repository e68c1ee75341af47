"""What a launch runs: `python -m tests.promises.programs RECORD GROUP SEED PROGRAM`.

`run` is under `timeweave.run`, `shrink` reforms by itself, and `intruder` is a second launch with
the name of one that runs. `torch`, `subgroup` and `torchrun` exit at the first error.
"""

from __future__ import annotations

import os
import sys
import traceback
from pathlib import Path

from tests.promises import elastic, record
from tests.promises.experts import ExpertRank
from tests.promises.rank import Rank


def main(folder: str, name: str, seed: str, program: str) -> None:
    kind = ExpertRank if os.environ["EXPERTS"] else Rank
    rank = kind(Path(folder), name, int(seed), program == "torch")
    programs = {
        "run": lambda: elastic.Trainer(rank, Path(folder)).run(int(os.environ["STEPS"])),
        "intruder": lambda: elastic.intrude(rank),
        "shrink": rank.run_and_shrink,
        "torch": rank.run_on_torch,
        "subgroup": rank.run_in_late_subgroup,
        "torchrun": rank.run_as_under_torchrun,
    }
    try:
        programs[program]()
    except Exception:
        rank.note(record.Crashed, traceback.format_exc())
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
