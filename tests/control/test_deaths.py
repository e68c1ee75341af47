"""What the leader concludes from a connection's end."""

import asyncio
import select
import socket

from timeweave.client.session.environment import identify
from timeweave.client.session.joining import Joiner
from timeweave.control.groups.liveness import deaths
from timeweave.remote.rendezvous import Join
from timeweave.remote.statedir import StateDir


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


def test_a_live_rank_does_not_hang_up_on_a_slow_leader(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as leader:
        state = StateDir.create(tmp_path / "state", [f"127.0.0.1:{leader.getsockname()[1]}"])
        identity = identify(state.path, "h1", "job", "launch", [1], 2)
        joiner = Joiner(identity)
        joiner._ask_for_time(Join("job", "group", "", "h1", 0, (1,), 2, 0, resuming=True))
        with leader.accept()[0] as line:
            ending = select.poll()
            ending.register(line, select.POLLRDHUP)
            assert not ending.poll(0)
            joiner.close()
            assert ending.poll(30_000)
