"""The real worker, but for faults that a test asks for with files in a folder.

`plan-SIZE` and `plan_fallback-SIZE` each hold one action a line, and every call for a workload of
that size takes the first. The last line stays. Each call is logged in `calls`.
"""

import os
import signal
import sys
import time
from pathlib import Path

from timeweave.control.workers import together, worker
from timeweave.plan import api, warm

FOLDER = Path(sys.argv[1])


def scripted(real, name):
    def run(workload, *options, **named):
        script = FOLDER / f"{name}-{workload.size}"
        warm = bool(options) and options[0].previous is not None
        with open(FOLDER / "calls", "a") as calls:
            print(script.name + " warm" * warm, file=calls)
        try:
            action, *rest = script.read_text().split()
        except FileNotFoundError:  # a test may remove it at any moment
            action, rest = "run", []
        if rest:
            script.write_text("\n".join(rest))
        if action == "die":
            os.kill(os.getpid(), signal.SIGKILL)
        if action == "kill-nursery":
            os.kill(os.getppid(), signal.SIGKILL)
            time.sleep(600)
        if action == "raise":
            raise RuntimeError("a planted bug")
        if action == "swell":
            ballast = b"x" * (700 << 20)
            time.sleep(len(ballast))
        while action == "hang" and script.exists():
            time.sleep(0.02)
        return real(workload, *options, **named)

    return run


def scripted_flow(real):
    """`plan_groups-SIZE` is for the flows whose first call has that size."""

    def run(calls, *rest):
        return scripted(lambda _: real(calls, *rest), "plan_groups")(calls[0].workload)

    return run


warm.warm_up()
warm.warm_up = lambda: None
api._on_grid = scripted(api._on_grid, "plan")
api.plan_fallback = scripted(api.plan_fallback, "plan_fallback")
together.plan_groups = scripted_flow(together.plan_groups)
worker.prepare = lambda task: None  # or it would count among the calls
worker.main()
