"""The leader's work for one request, heartbeat or presence does not grow with the group."""

import asyncio
import gc
import sys
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

from timeweave.control.groups.membership import rendezvous as module
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.remote.rendezvous import Answer, Awaited, Holding, Join, Presence, Seated


def body(rank, size, generation, **fields):
    ticket = f"{rank}.{generation}.{sorted(fields)}"
    join = Join("job", "g", ticket, f"h{rank}", 1 + rank, (rank,), size, generation, **fields)
    return msgspec.json.encode(join)


def lines_run(work):
    count = 0

    def trace(*_):
        nonlocal count
        count += 1
        return trace

    before = sys.gettrace()
    gc.disable()  # a collection runs finalizers, and a callback of Hypothesis
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
        gc.enable()
    return count


def answer_at_once(rendezvous, request):
    with pytest.raises(StopIteration):
        rendezvous.join_all([request], hold_s=0).send(None)


async def costs(size, resuming):
    """While half of the group waits for the other half."""
    rendezvous = Rendezvous(SqliteStore(":memory:"))
    first = [body(rank, size, -1) for rank in range(size)]
    while not msgspec.json.decode((await rendezvous.join_all(first))[0], type=Answer).membership:
        pass
    fields = {"resuming": True} if resuming else {"unreachable": (f"h{size - 1}",)}
    waiting = [body(rank, size, 0, **fields) for rank in range(size // 2)]
    while b"did not come" not in (await rendezvous.join_all(waiting, hold_s=0.01))[0]:
        await asyncio.sleep(0.01)
    ask = partial(answer_at_once, rendezvous)
    works = {
        "a poll": partial(ask, waiting[-1]),
        "a sign": partial(ask, body(1, size, 0, ready=False, awaited=(Awaited(7, (1, 2)),))),
        "another launch": partial(ask, body(1, 2 * size, -1, launch_id="another")),
        "a heartbeat": partial(rendezvous.note_holdings, "h1", [Holding("g", 0, (1,))]),
        "a presence": partial(
            rendezvous.note_presence, Presence("h1", [Seated("g", 0, (1,), True)], incarnation=2)
        ),
    }
    for work in works.values():
        work()
    counts = {name: lines_run(work) for name, work in works.items()}
    rendezvous.close()
    return counts


@pytest.mark.parametrize("resuming", [False, True], ids=["a reform", "a resumption"])
def test_nothing_that_is_repeated_looks_at_every_rank(resuming, monkeypatch):
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: 1000.0))
    small, large = (asyncio.run(costs(size, resuming)) for size in (8, 1024))
    assert small == large


@pytest.mark.parametrize(
    ("floods", "rests"),
    [(0, 1), (3, 4), (100, module.MOST_RESTS)],
    ids=["calm", "brief", "endless"],
)
def test_a_flood_of_requests_puts_off_the_next_tick_and_is_no_stall(floods, rests, monkeypatch):
    async def sleep(_):
        clock.now_s += 0.5 * module.STALL_S
        clock.rests += 1
        for _ in range(module.FLOOD_REQUESTS - (clock.rests > floods)):
            meeting.stir()

    meeting = module.Meeting()
    clock = SimpleNamespace(now_s=1000.0, rests=0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(module, "asyncio", SimpleNamespace(sleep=sleep))
    meeting.tick(clock.now_s, module.STALL_S)
    asyncio.run(module._rest(meeting))
    meeting.tick(clock.now_s, module.STALL_S)
    assert clock.rests == rests and not meeting.slow
