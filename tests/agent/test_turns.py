"""Clients' calls take turns with each other, and with the agent's other work."""

import asyncio
from types import SimpleNamespace

from timeweave.agent import turns


def served_in_turns(monkeypatch, clients, cost_s, others_s, count):
    """Every client always has a call waiting, and the loop offers them in one order."""
    clock, served = [100.0], []
    monkeypatch.setattr(turns, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    async def run():
        own = turns.Turns()
        for _ in range(count):
            served.append([])
            for client in filter(own.admit, range(clients)):
                served[-1].append(client)
                clock[0] += cost_s
            clock[0] += others_s
            await asyncio.sleep(0)

    asyncio.run(run())
    return served


def test_a_few_clients_never_wait(monkeypatch):
    assert served_in_turns(monkeypatch, 8, 0.001, 0.0, 5) == [list(range(8))] * 5


def test_a_flood_leaves_turns_short_and_passes_over_nobody(monkeypatch):
    served = served_in_turns(monkeypatch, 100, 0.003, 0.0, 50)
    assert max(map(len, served)) == 4
    assert [client for turn in served for client in turn] == [*range(100)] * 2


def test_a_busy_agent_gives_clients_half_of_its_time(monkeypatch):
    served = served_in_turns(monkeypatch, 1000, 0.001, 0.1, 5)
    assert all(100 <= len(turn) <= 102 for turn in served[1:])
