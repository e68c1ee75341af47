"""Which waiting ranks form a ring."""

import contextlib

import pytest

pytest.importorskip("torch")
deadlock = pytest.importorskip("timeweave.client.torch.deadlock")

pytestmark = pytest.mark.any_torch


@pytest.mark.parametrize(("counts", "ring"), [({"pair": 0}, [1, 0]), ({"pair": 1}, []), ({}, [])])
def test_a_rank_that_has_destroyed_a_group_is_not_behind_in_it(counts, ring):
    entries = {
        0: deadlock.Stuck("pair", 1, [0, 1], {"pair": 1, "world": 1}),
        1: deadlock.Stuck("world", 4, [0, 1], {"world": 4} | counts),
    }
    assert deadlock.ring_through(1, entries.get) == ring


@pytest.fixture
def long_wait(monkeypatch, capfd):
    """What a wait prints whose store ends with rank 0."""
    servers = [deadlock.dist.TCPStore("127.0.0.1", 0, is_master=True)]
    store = deadlock.dist.TCPStore("127.0.0.1", servers[0].port)

    class Runner:
        kin, global_ranks, rank, at_end = (), (0, 1, 2), 1, []

        @property
        def blocked(self):
            if servers and store.check(["stuck/any"]):
                return servers.clear()
            return None, 1.0

    def wait(store_ends_first):
        if store_ends_first:
            servers.clear()
        with contextlib.suppress(deadlock.dist.DistError):
            deadlock.Deadlocks(Runner(), store)._look(Runner(), 1.0)
        return capfd.readouterr().err

    monkeypatch.setattr(deadlock, "_entry", lambda *_: deadlock.Stuck("route", 0, [2], {}))
    return wait


def test_a_long_wait_prints_nothing_if_the_store_has_ended(long_wait):
    assert "frame #" not in long_wait(store_ends_first=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyTorch logs a failed request")
def test_nor_if_the_store_ends_during_the_wait(long_wait):
    assert "frame #" not in long_wait(store_ends_first=False)
