"""`benchmarks.one_agent`, with the other hosts' process stopped for a while as step 0 starts."""

import os
import signal
import threading

from benchmarks.one_agent import __main__ as command
from benchmarks.one_agent import ranks
from timeweave import Group

STALL_S = 2.0


def stall_first(scene, group, number, buffers, pipe, others_pid, real=ranks._step):
    def stalled(*arguments):
        del group.all_to_all
        os.kill(others_pid, signal.SIGSTOP)
        threading.Timer(STALL_S, os.kill, (others_pid, signal.SIGCONT)).start()
        return Group.all_to_all(group, *arguments)

    if not number:
        group.all_to_all = stalled
    return real(scene, group, number, buffers, pipe, others_pid)


if __name__ == "__main__":
    ranks._step, os.environ[command.INSIDE] = stall_first, "1"
    command.main()
