"""The far side of the pool: a process that has loaded the planner, and forks the workers.

The pool sends it a number with a socket to start a worker, and the number alone to kill that one.
A worker sends its process id when it takes a task up, and then the reply.
"""

from __future__ import annotations

import contextlib
import gc
import os
import signal
import socket
import threading
from collections.abc import Callable
from pathlib import Path

from timeweave.control.workers.tasks import NUMBER
from timeweave.machine import die_with_parent

COLLECT_EVERY_OBJECTS = 50_000  # a topology's links alone would cause many collections in a task


def serve(warm_up: Callable[[], None], reply_to: Callable[[bytes], bytes]) -> None:
    """Runs until the pool closes standard input, which is a socket."""
    die_with_parent(os.getppid())
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    warm_up()
    if threading.active_count() > 1:
        raise RuntimeError("the planner left a thread running, so a fork of it could hang")
    gc.freeze()  # or a worker's first collection would copy every shared page
    gc.set_threshold(COLLECT_EVERY_OBJECTS)
    pool = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    pool.send(b"!")
    own_pid, pids = os.getpid(), {}
    while True:
        name, channels, _, _ = socket.recv_fds(pool, NUMBER.size, 1)
        if not name:
            return
        if channels:
            with socket.socket(fileno=channels[0]) as channel:
                if (pid := os.fork()) == 0:
                    try:
                        pool.close()  # or requests to a dead nursery would queue, and not fail
                        die_with_parent(own_pid)
                        _work(channel, reply_to)
                    finally:
                        os._exit(0)
            pids[name] = pid
        elif name in pids:
            os.kill(pids[name], signal.SIGKILL)
            os.waitpid(pids.pop(name), 0)


def _work(channel: socket.socket, reply_to: Callable[[bytes], bytes]) -> None:
    with contextlib.suppress(OSError):  # when memory runs out, lose a worker and not an agent
        Path("/proc/self/oom_score_adj").write_text("1000")
    requests = channel.makefile("rb")
    while header := requests.read(NUMBER.size):
        channel.sendall(NUMBER.pack(os.getpid()))
        (length,) = NUMBER.unpack(header)
        if len(request := requests.read(length)) < length:
            return  # the task was cancelled on its way
        reply = reply_to(request)
        channel.sendall(NUMBER.pack(len(reply)))
        channel.sendall(reply)
