"""Background tasks that end with their owner."""

from __future__ import annotations

import asyncio
from collections.abc import Coroutine
from contextlib import AsyncExitStack
from typing import Any
from weakref import WeakSet

Work = Coroutine[Any, Any, None]

_stopped: WeakSet[asyncio.Task[None]] = WeakSet()


async def stop(task: asyncio.Task[None]) -> None:
    """Cancel a task and wait for its end. A second cancellation would cut its cleanup short."""
    if task not in _stopped:  # `cancelling()` is also true of a task whose own timeout has fired
        _stopped.add(task)
        task.cancel()
    await asyncio.wait([task])


def run_until_closed(stack: AsyncExitStack, work: Work) -> None:
    stack.push_async_callback(stop, asyncio.create_task(work))


async def race(*works: asyncio.Task[None] | Work) -> None:
    """Run until one of them ends, and raise what it raised."""
    tasks = [asyncio.ensure_future(work) for work in works]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()
