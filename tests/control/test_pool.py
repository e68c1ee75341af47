"""The pool, on a nursery whose workers answer every task with their own and their parent's id."""

import asyncio
import itertools
import os
import signal
import sys

import pytest

from timeweave.control.workers import pool as pool_module
from timeweave.control.workers import tasks
from timeweave.control.workers.pool import Pool

NURSERY = """
import os, msgspec
from timeweave.control.workers import nursery
encode = msgspec.msgpack.encode
nursery.serve(lambda: None, lambda _: encode({"answer": [os.getpid(), os.getppid()]}))
"""
TASK = tasks.Check(b"", b"")


def after_a_warm_start(scenario):
    """Call `scenario(ask, workers, nursery)` when three workers are idle."""

    async def run():
        pool = Pool(3, 1 << 30, [sys.executable, "-c", NURSERY])

        def ask():
            return pool.run(TASK, tuple[int, int], 60)

        try:
            async with asyncio.timeout(120):
                workers, nurseries = zip(*await asyncio.gather(ask(), ask(), ask()), strict=True)
                assert len(set(workers)) == 3 and len(set(nurseries)) == 1
                await scenario(ask, workers, nurseries[0])
        finally:
            await pool.close()

    asyncio.run(run())


@pytest.mark.parametrize("nursery_too", [False, True])
def test_deaths_that_came_before_a_task_are_not_held_against_it(monkeypatch, nursery_too):
    monkeypatch.setattr(pool_module, "DEATHS_ALLOWED", 0)

    async def scenario(ask, workers, nursery):
        for pid in [*workers, *[nursery] * nursery_too]:
            os.kill(pid, signal.SIGKILL)  # the loop has no turn in which to notice
        worker, parent = await ask()
        assert worker not in workers and (parent != nursery) == nursery_too

    after_a_warm_start(scenario)


def test_a_stuck_nursery_is_replaced(monkeypatch):
    async def scenario(ask, workers, nursery):
        monkeypatch.setattr(pool_module, "TAKE_UP_LIMIT_S", 2.0)
        os.kill(nursery, signal.SIGSTOP)
        for pid in workers:
            os.kill(pid, signal.SIGKILL)
        assert (await ask())[1] != nursery

    after_a_warm_start(scenario)


def test_workers_that_are_frozen_while_idle_hold_no_task_up(monkeypatch):
    async def scenario(ask, workers, nursery):
        monkeypatch.setattr(pool_module, "TAKE_UP_LIMIT_S", 600.0)
        monkeypatch.setattr(pool_module, "FROZEN_S", 0.3)
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        assert (await asyncio.wait_for(ask(), 30))[0] not in workers

    after_a_warm_start(scenario)


def test_nor_is_any_of_them_waited_for(monkeypatch):
    async def scenario(ask, workers, nursery):
        monkeypatch.setattr(pool_module, "TAKE_UP_LIMIT_S", 600.0)
        monkeypatch.setattr(pool_module, "FROZEN_S", 600.0)
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        while None in map(pool_module._ticks_if_stopped, workers):
            await asyncio.sleep(0.01)
        assert (await asyncio.wait_for(ask(), 10))[0] not in workers

    after_a_warm_start(scenario)


def test_a_task_whose_worker_freezes_goes_to_another(monkeypatch, tmp_path):
    mark, stop = repr(str(tmp_path)), f"os.kill(os.getpid(), {signal.SIGSTOP:d})"
    once = f"os.path.exists({mark}) and (os.rmdir({mark}), {stop})"
    program = NURSERY.replace("lambda _: encode", f"lambda _: ({once}, 1) and encode")
    monkeypatch.setattr(pool_module, "FROZEN_S", 0.3)

    async def run():
        pool = Pool(2, 1 << 30, [sys.executable, "-c", program])
        try:
            await asyncio.wait_for(pool.run(TASK, tuple[int, int], 300), 30)
        finally:
            await pool.close()

    asyncio.run(run())
    assert not tmp_path.exists()


def test_a_worker_that_is_throttled_is_not_taken_for_frozen(monkeypatch):
    monkeypatch.setattr(pool_module, "FROZEN_S", 0.3)

    async def scenario(ask, workers, nursery):
        ticks = itertools.chain([None], (n // 2 for n in itertools.count()))  # awake when chosen
        monkeypatch.setattr(pool_module, "_ticks_if_stopped", lambda _: next(ticks))
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        asked = asyncio.ensure_future(ask())
        await asyncio.sleep(1.5)
        for pid in workers:
            os.kill(pid, signal.SIGCONT)
        assert (await asked)[0] in workers

    after_a_warm_start(scenario)
