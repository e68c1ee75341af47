"""What the leader concludes from a connection's end."""

import asyncio

import pytest

from timeweave.control.groups import deaths
from timeweave.remote.rendezvous import Join


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a false exit is never taken back")
def test_a_rank_that_is_heard_again_has_not_exited(monkeypatch):
    async def story():
        known, loop = deaths.Deaths(), asyncio.get_running_loop()
        sign = Join("job", "group", "ticket", "h1", 0, (1,), 2, 0, ready=False, resuming=True)
        known.hear_rank(sign, line := loop.create_future())
        line.set_result(None)  # as when a slow leader has let its request time out
        await asyncio.sleep(0.1)
        known.hear_rank(sign, loop.create_future())
        return known.exits("group", {})

    monkeypatch.setattr(deaths, "GRACE_S", 0.01)
    monkeypatch.setattr(deaths, "SILENCE_S", 600)
    assert not asyncio.run(story())
