"""Programs that make something before `Job()` that a fork shares. Cases for `cases.py`."""

import ctypes
import multiprocessing
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import suppress
from multiprocessing.managers import BaseManager

import pytest
import torch
from cases import is_first_time, run, say
from programs import count

from timeweave import InputError
from timeweave.client.torch.elastic import Job


def crash_soon(step):
    if step == 6 and is_first_time("crash"):
        threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGKILL)).start()
        return True
    return False


class Samples:
    def batch(self, number, is_slow):
        time.sleep(is_slow)
        return number


class Store(BaseManager):
    pass


Store.register("Samples", Samples)


def asks_a_manager():
    (store := Store()).start()
    (samples := store.Samples()).batch(0, False)
    with Job() as job:
        for step in count(job):
            assert samples.batch(int(step), crash_soon(step)) == step


def asks_over_a_socket():
    ours, theirs = socket.socketpair()
    if not os.fork():
        ours.close()
        with suppress(OSError):
            while request := theirs.recv(2):
                time.sleep(request[1])
                theirs.send(request[:1])
        os._exit(0)
    theirs.close()
    with Job() as job:
        for step in count(job):
            ours.send(bytes([step, crash_soon(step)]))
            assert ours.recv(1)[0] == step


def greets_over_a_socket_in_its_setup():
    ours, _theirs = socket.socketpair()
    try:
        with Job() as job:
            ours.send(b"hello")
            for _ in count(job):
                pass
    except InputError:
        say("saved")


def logs_over_a_connection():
    with socket.create_server(("127.0.0.1", 0)) as server:
        log = socket.create_connection(server.getsockname())
        with Job() as job:
            for _ in count(job):
                log.sendall(b"a step")


def holds_locks():
    locks = multiprocessing.Lock(), multiprocessing.RLock(), multiprocessing.Semaphore()
    queue = multiprocessing.SimpleQueue()
    with Job() as job:
        for step in count(job):
            with locks[0], locks[1], locks[2]:
                queue.put(int(step))
                time.sleep(crash_soon(step))
                assert queue.get() == step


def writes_files():
    with (run.folder / "log").open("a") as log, tempfile.TemporaryFile(buffering=0) as data:
        log.write("header ")
        data.write(bytes(range(100)))
        data.seek(0)
        with Job() as job:
            data.read(job.step)
            for step in count(job, trial_steps=[4]):
                assert data.read(1)[0] == step
    say("log", (run.folder / "log").read_text())


def shares_memory_through_files():
    torch.multiprocessing.set_sharing_strategy("file_system")
    torch.ones(1).share_memory_()
    with Job() as job:
        for _ in count(job):
            torch.ones(1).share_memory_()


def writes_on_in_a_log_that_it_can_read():
    with (run.folder / "both ways").open("w+", buffering=1) as log, Job() as job:
        for step in count(job):
            log.write(f"{step}\n")
    say("lines", *sorted(set((run.folder / "both ways").read_text().split())))


def waits_for_an_older_process():
    def help_until_told():
        told.wait()
        os._exit(3)

    told = multiprocessing.Event()
    (helper := multiprocessing.Process(target=help_until_told)).start()
    with Job():
        assert helper.is_alive()
        told.set()
        helper.join()
        say("code", helper.exitcode, helper.is_alive())


def starts_processes():
    def is_alive(pid):
        return os.path.exists(f"/proc/{pid}")

    with Job() as job:
        (helper := multiprocessing.Process(target=time.sleep, args=[100], daemon=True)).start()
        with (run.folder / "helpers").open("a") as file:
            file.write(f"{helper.pid} ")
        for _ in count(job, trial_steps=[4]):
            pass
        say("alive", *map(is_alive, (run.folder / "helpers").read_text().split()))


def load_library(name, source):
    command = ["cc", "-shared", "-fPIC", "-pthread", "-xc", "-", "-o", run.folder / name]
    subprocess.run(command, input=source.encode(), check=True)
    return ctypes.CDLL(str(run.folder / name))


POOL = """
#include <pthread.h>
#include <unistd.h>
static void *rest(void *unused) { for (;;) pause(); return unused; }
void start(void) { pthread_t thread; pthread_create(&thread, 0, rest, 0); }
"""


def starts_a_native_thread():
    load_library("libpool.so", POOL).start()
    with pytest.raises(InputError, match=r"native threads of libpool\.so"):
        Job()
    say("refused")


def has_harmless_threads_and_an_old_openmp():
    load_library("libgomp-old.so.1", "int has_no_pause;")
    load_library("libarrow.so", POOL).start()
    load_library("librenewing.so", POOL + "void note(void) { pthread_atfork(0, 0, 0); }").start()
    torch.set_num_threads(2)
    torch.ones(1 << 20).exp()
    with Job() as job:
        for _ in count(job):
            torch.ones(1 << 20).exp()
