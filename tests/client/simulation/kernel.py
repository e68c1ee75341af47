"""One thread, one seed and a simulated clock under any number of processes and their threads.

A thread is a greenlet, and everything is a callback of one event loop. Unix sockets are real, but
nothing blocks on them, so a seed replays exactly.
"""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import select
import selectors
import sys
import warnings
from collections import deque
from queue import Empty
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from greenlet import GreenletExit, getcurrent, greenlet

OWNER = contextvars.ContextVar("owner", default=None)
PREEMPTION = 0.05  # the chance that a thread loses its turn at a lock or a queue
_run_handle = asyncio.Handle._run


class Process:
    """Nothing of it runs while it is `stopped`, and nothing ever again once it has died."""

    def __init__(self, kernel: Kernel) -> None:
        self.kernel, self.pid = kernel, len(kernel.processes) + 1
        self.stopped, self.dead, self.backlog, self.sockets = 0, False, [], []
        self.threads: dict[greenlet, str] = {}  # with the module that each runs
        self.at_exit: dict[object, greenlet] = {}  # each runs once that thread has returned
        self.handlers: dict[int, object] = {}  # of signals
        self.context = contextvars.Context()
        self.context.run(OWNER.set, self)
        kernel.processes.append(self)

    def after(self, delay_s, action, *arguments):
        return self.kernel.loop.call_later(delay_s, action, *arguments, context=self.context.copy())

    def spawn(self, work, *arguments) -> greenlet:
        def run() -> None:
            work(*arguments)
            for handler in [it for it, its in self.at_exit.items() if its is thread]:
                handler()

        thread = greenlet(run, self.kernel.hub)
        thread.gr_context = self.context.copy()
        self.threads[thread] = getattr(work, "__module__", "")
        self.kernel.threads.append(thread)
        self.after(0, thread.switch)
        return thread

    def stop(self) -> None:
        self.stopped += 1

    def go_on(self) -> None:
        self.stopped -= 1
        while self.backlog and not self.stopped:
            self.kernel.loop._ready.append(self.backlog.pop(0))

    def die(self) -> None:
        self.dead, self.stopped = True, 1 << 30
        for sock in self.sockets:
            if sock.fileno() >= 0:
                self.kernel.loop.remove_reader(sock.fileno())
                sock.close()


class _Selector(selectors.SelectSelector):
    """In place of sleeping it moves the clock."""

    def __init__(self) -> None:
        super().__init__()
        self.now_s, self.waiting = 1000.0, {}  # each thread's socket, and how to wake it

    def select(self, timeout=None):
        poller, events, woken = select.poll(), [], False
        for fd in [*self._fd_to_key, *[sock.fileno() for sock in self.waiting.values()]]:
            if fd >= 0:
                poller.register(fd, select.POLLIN)
        if ready := dict(poller.poll(0)):
            keys = [key for fd, key in self._fd_to_key.items() if fd in ready]
            events = [(key, selectors.EVENT_READ) for key in keys if _may_run(key.data[0])]
            for wake, sock in list(self.waiting.items()):
                if sock.fileno() in ready:
                    del self.waiting[wake]
                    woken = wake() or True
        self.now_s += 1e-6 if events or woken else timeout or 1e-6
        return events


def _may_run(handle: asyncio.Handle) -> bool:
    owner = handle._context.get(OWNER)
    return not (owner and owner.stopped)


def _run_unless_stopped(handle: asyncio.Handle) -> None:
    if not _may_run(handle):
        handle._context[OWNER].backlog.append(handle)
    elif not handle.cancelled():
        _run_handle(handle)


class Kernel:
    def __init__(self, seed: object) -> None:
        self.random, self.hub, self._selector = Random(seed), getcurrent(), _Selector()
        self.processes: list[Process] = []
        self.threads: list[greenlet] = []
        self.errors: list[BaseException] = []
        self._over, self._fuses = False, {}
        self.loop = asyncio.SelectorEventLoop(self._selector)
        self.loop.time = self.now
        self.loop.set_exception_handler(lambda _, context: self._crash(context))

    def now(self) -> float:
        return self._selector.now_s

    def _crash(self, context: dict) -> None:
        if "exception" in context and not self._over:
            self.errors.append(context["exception"])
            self.loop.stop()

    @contextlib.contextmanager
    def under(self, modules):
        """Give these modules this kernel's clock, threads and chance."""
        own = _stand_ins(self)
        with contextlib.ExitStack() as stack:
            stack.enter_context(patch.object(asyncio.Handle, "_run", _run_unless_stopped))
            for module in modules:
                for name in own.keys() & vars(module).keys():
                    stack.enter_context(patch.object(module, name, own[name]))
            stack.callback(self._shut_down)
            yield stack

    def run(self, for_s: float, until=lambda: False) -> bool:
        """Whether the condition came to hold. Raises what any thread or callback raised."""
        end_s = self.now() + for_s
        while not until() and self.now() < end_s and not self.errors:
            self.loop.call_later(min(end_s - self.now(), 0.1), self.loop.stop)
            self.loop.run_forever()
        if self.errors:
            raise self.errors[0]
        return bool(until())

    def _shut_down(self) -> None:
        self._over = True
        sys.setprofile(None)
        for process in self.processes:
            process.die()
        for thread in self.threads:
            with contextlib.suppress(Exception):
                thread.throw()
        with warnings.catch_warnings(action="ignore"):  # of coroutines that never started
            for task in asyncio.all_tasks(self.loop):
                task._log_destroy_pending = False
                with contextlib.suppress(Exception):
                    task.get_coro().close()
        self.loop.close()

    # For a simulated thread

    def block(self, timeout_s: float | None, enlist=lambda wake: None) -> None:
        """Until the function that `enlist` is given is called, or the time is up."""
        if self._over:
            raise GreenletExit
        thread, owner, waiting = getcurrent(), OWNER.get(), [True]

        def resume() -> None:
            if waiting:
                thread.switch()

        timer = None if timeout_s is None else owner.after(timeout_s, resume)
        enlist(lambda: self.loop.call_soon(resume, context=owner.context.copy()))
        self.hub.switch()
        waiting.clear()
        if timer:
            timer.cancel()

    def preempt(self) -> None:
        if getcurrent() is not self.hub and self.random.random() < PREEMPTION:
            self.block(self.random.choice([0, 1e-4, 3e-3]))

    def poll(self, sock, timeout_ms: float) -> bool:
        poller, waiting, wakes = select.poll(), self._selector.waiting, []
        if sock.fileno() >= 0:
            poller.register(sock, select.POLLIN)
        if timeout_ms and not poller.poll(0):
            self.block(
                timeout_ms / 1000, lambda wake: (wakes.append(wake), waiting.update({wake: sock}))
            )
            waiting.pop(wakes[0], None)
        return sock.fileno() < 0 or bool(poller.poll(0))

    @contextlib.contextmanager
    def interrupting(self, points: int):
        """Raise KeyboardInterrupt in this thread after so many of the points where Python can.

        Those are a function's start and the end of a call into C, such as the stand-ins replace.
        """
        self._fuses[thread := getcurrent()] = points
        sys.setprofile(self._burn)
        try:
            yield
        finally:
            self._fuses.pop(thread, None)
            sys.setprofile(self._burn if self._fuses else None)

    def _burn(self, frame, event: str, _) -> None:
        if (thread := getcurrent()) not in self._fuses:
            return
        if event == "return" and frame.f_code.co_filename == __file__:
            if frame.f_code.co_name == "__enter__":
                return
            frame = frame.f_back
        elif event not in ("call", "c_return"):
            return
        if frame and "/timeweave/client/" in frame.f_code.co_filename:
            self._fuses[thread] -= 1
            if self._fuses[thread] < 0 and frame.f_code.co_name != "<lambda>":
                del self._fuses[thread]
                raise KeyboardInterrupt


def _stand_ins(kernel: Kernel) -> dict[str, object]:
    class SimpleQueue:
        def __init__(self) -> None:
            self._items, self._wakes = deque(), []

        def empty(self) -> bool:
            return not self._items

        def put(self, item) -> None:
            self._items.append(item)
            while self._wakes:
                self._wakes.pop()()
            kernel.preempt()

        def get(self, timeout=None):
            due_s = None if timeout is None else kernel.now() + timeout
            while not self._items:
                if due_s is not None and kernel.now() >= due_s:
                    raise Empty
                kernel.block(due_s and due_s - kernel.now(), self._wakes.append)
            return self._items.popleft()

    class Lock:
        reentrant = False

        def __init__(self) -> None:
            self._holders, self._wakes = [], []

        def locked(self) -> bool:
            return bool(self._holders)

        def acquire(self, blocking=True) -> bool:
            kernel.preempt()
            while self._holders and not (self.reentrant and self._holders[0] is getcurrent()):
                if not blocking:
                    return False
                kernel.block(None, self._wakes.append)
            self._holders.append(getcurrent())
            return True

        def release(self) -> None:
            if not self._holders or (self.reentrant and self._holders[0] is not getcurrent()):
                raise RuntimeError("cannot release un-acquired lock")
            self._holders.pop()
            while self._wakes:
                self._wakes.pop()()

        def __enter__(self) -> None:
            self.acquire()

        def __exit__(self, *_) -> None:
            self.release()

    class RLock(Lock):
        reentrant = True

    class Thread:
        def __init__(self, target, args=(), name="", daemon=True) -> None:
            self._work, self._thread, self.ident = (target, *args), None, None

        def start(self) -> None:
            self._thread = OWNER.get().spawn(*self._work)
            self.ident = id(self._thread)

        def is_alive(self) -> bool:
            return self._thread is not None and not self._thread.dead

    def threads() -> list[SimpleNamespace]:
        own = OWNER.get().threads
        return [SimpleNamespace(ident=id(it), __module__=own[it]) for it in own if not it.dead]

    def token_hex(length: int) -> str:
        return kernel.random.randbytes(length).hex()

    return {
        "time": SimpleNamespace(monotonic=kernel.now, sleep=kernel.block),
        "SimpleQueue": SimpleQueue,
        "atexit": SimpleNamespace(
            register=lambda handler: OWNER.get().at_exit.update({handler: getcurrent()}),
            unregister=lambda handler: OWNER.get().at_exit.pop(handler, None),
        ),
        "parent_process": lambda: None,
        "getsignal": lambda number: OWNER.get().handlers.get(number),
        "threading": SimpleNamespace(
            Thread=Thread,
            Lock=Lock,
            RLock=RLock,
            enumerate=threads,
            get_ident=lambda: id(getcurrent()),
        ),
        "_thread": SimpleNamespace(
            start_new_thread=lambda work, given: Thread(work, given).start()
        ),
        "secrets": SimpleNamespace(token_hex=token_hex),
    }
