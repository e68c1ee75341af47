"""Starts a supervisor. `api.up` runs this; people run `timeweave up`."""

import os
import sys
from pathlib import Path

environment = dict(os.environ)
# Importing numpy would start threads, and a process that has any cannot create a user namespace.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")

from timeweave.testbed.supervisor import main  # noqa: E402

main(Path(sys.argv[1]), environment)
