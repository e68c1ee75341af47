import asyncio
import contextlib

from timeweave.control.lifetimes import stop


def test_a_task_is_stopped_even_just_as_its_own_timeout_fires():
    async def run():
        timeouts = []

        async def retry_for_ever():
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None) as timeout:
                        timeouts.append(timeout)
                        await asyncio.Event().wait()

        task = asyncio.create_task(retry_for_ever())
        await asyncio.sleep(0)
        timeouts[0].reschedule(0)
        await asyncio.sleep(0)
        assert task.cancelling()
        async with asyncio.timeout(5):
            await stop(task)
        assert task.cancelled()

    asyncio.run(run())


def test_a_second_stop_lets_the_cleanup_finish():
    async def run():
        cleaned = asyncio.Event()

        async def work():
            try:
                await asyncio.Event().wait()
            finally:
                await asyncio.sleep(0.05)
                cleaned.set()

        task = asyncio.create_task(work())
        first = asyncio.create_task(stop(task))
        await asyncio.sleep(0.01)
        await asyncio.gather(first, stop(task))
        assert cleaned.is_set()

    asyncio.run(run())
