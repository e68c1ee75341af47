"""Work that blocks gets done, whether or not the system has another thread."""

import asyncio
import threading

from tests.agent.test_errands import errands_calling, until
from timeweave.agent import threads
from timeweave.agent.errands import Errands


def test_no_work_waits_for_other_work():
    async def run():
        crew, together = threads.Crew(), threading.Barrier(3 * threads.KEPT_THREADS, timeout=20)
        for _ in range(2):
            await asyncio.gather(*(crew.run(together.wait) for _ in range(together.parties)))

    asyncio.run(run())


def test_errands_take_turns_when_no_thread_can_start(monkeypatch):
    def refuse(*_):
        raise RuntimeError("can't start new thread")

    class Controllers:
        def call(self, number, timeout_s):
            return 2 * number

    async def run():
        errands = Errands(Controllers(), None, errands_calling(None)._registration)
        assert await asyncio.gather(*map(errands._call, range(20))) == list(range(0, 40, 2))

    threads.crew.hire()
    monkeypatch.setattr("_thread.start_new_thread", refuse)
    monkeypatch.setattr(threading.Thread, "start", refuse)
    asyncio.run(asyncio.wait_for(run(), 20))


def test_an_errand_that_finds_no_memory_tries_again():
    async def errand():
        tries.append(None)
        if len(tries) == 1:
            raise MemoryError

    async def run():
        errands_calling(None)._keep_running("errand", errand)
        await until(lambda: len(tries) == 2)

    tries = []
    asyncio.run(run())
