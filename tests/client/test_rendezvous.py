"""The controller's side of a rendezvous, on a real store."""

import asyncio
from unittest.mock import MagicMock

import msgspec
import pytest

from timeweave.control.groups.membership import archive, generations
from timeweave.control.groups.membership import rendezvous as module
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.leader import Leader
from timeweave.control.state.catalog import Catalog
from timeweave.control.storage.blobs import Blobs, LocalDisk
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.errors import InputError, Unavailable
from timeweave.remote.rendezvous import Answer, Join


def request(rank, size, generation=-1, **fields):
    ticket = f"{rank}.{generation}"
    return Join("job", "g", ticket, f"h{rank // 8}", 1, (rank,), size, generation, **fields)


async def ask(rendezvous, requests):
    answers = [rendezvous.join(msgspec.json.encode(each)) for each in requests]
    return [msgspec.json.decode(body, type=Answer) for body in await asyncio.gather(*answers)]


def test_2048_processes_cost_one_write():
    async def scenario():
        store = SqliteStore(":memory:")
        before = await store.revision()
        answers = await ask(Rendezvous(store), [request(rank, 2048) for rank in range(2048)])
        assert len({answer.membership for answer in answers}) == 1
        assert len(answers[0].membership.members) == 256
        assert await store.revision() == before + 1

    asyncio.run(scenario())


def test_a_rank_that_gave_up_first_is_not_blamed(monkeypatch):
    monkeypatch.setattr(module, "POLL_S", 0.2)

    async def scenario():
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        await ask(rendezvous, [request(0, 3), request(1, 3)])
        _, answer = await ask(rendezvous, [request(0, 3, withdrawn=True), request(1, 3)])
        assert answer.waiting == "rank 2 of 3 did not connect"

    asyncio.run(scenario())


def test_two_leaders_cannot_form_two_generations(monkeypatch):
    monkeypatch.setattr(generations, "GRACE_S", 0.05)

    async def scenario():
        store = SqliteStore(":memory:")
        old, new = Rendezvous(store), Rendezvous(store)
        await ask(old, [request(rank, 4) for rank in range(4)])
        halves = [[request(rank, 4, 0) for rank in ranks] for ranks in ((0, 1), (2, 3))]
        sides = await asyncio.gather(ask(old, halves[0]), ask(new, halves[1]))
        winners = [side for side in sides if side[0].membership]
        losers = [side for side in sides if not side[0].membership]
        assert len(winners) == len(losers) == 1
        assert "went on without it" in losers[0][0].waiting and losers[0][0].left_out
        again = await ask(Rendezvous(store), halves[sides.index(winners[0])])
        assert again == winners[0]

    asyncio.run(scenario())


def test_a_deposed_leader_forms_no_group_and_its_tasks_end_with_its_term(tmp_path, monkeypatch):
    monkeypatch.setattr(module, "POLL_S", 0.2)

    async def scenario():
        store = SqliteStore(":memory:")
        storage = Storage(store, Blobs(store, LocalDisk(tmp_path)))
        await (catalog := Catalog(storage)).open()
        leader, others = Leader(0, catalog, MagicMock(), MagicMock(), 1.0), asyncio.all_tasks()
        term = asyncio.create_task(leader.keep_house())
        await Catalog(storage).open()
        (answer,) = await ask(leader.rendezvous, [request(0, 1)])
        assert not answer.membership and await store.scan(archive.PREFIX) == []
        term.cancel()
        _, running = await asyncio.wait(asyncio.all_tasks() - others, timeout=5)
        assert not running

    asyncio.run(scenario())


def test_a_write_whose_answer_was_lost_is_found_and_not_repeated():
    class Flaky(SqliteStore):
        async def _commit(self, changes, expect):
            await super()._commit(changes, expect)
            raise Unavailable("the answer was lost")

    async def scenario():
        answers = await ask(Rendezvous(Flaky(":memory:")), [request(0, 2), request(1, 2)])
        assert [answer.membership.generation for answer in answers] == [0, 0]

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("requests", "message"),
    [
        ([request(0, 2), request(1, 3)], "rank 1 was launched as one of 3 ranks"),
        ([request(5, 2)], "not among 0 to 1"),
        ([request(0, 2**40)], "a launch has 1 to"),
        ([request(0, 1, 2**64)], "out of range"),
        ([request(0, 0)], "neither a launch nor a subgroup"),
        ([{"job": 3}], "not a request"),
    ],
)
def test_bad_requests_are_refused(requests, message):
    async def scenario():
        await ask(Rendezvous(SqliteStore(":memory:")), requests)

    with pytest.raises(InputError, match=message):
        asyncio.run(scenario())


def test_two_launches_of_one_name_are_both_refused_and_a_replaced_process_is_not(monkeypatch):
    monkeypatch.setattr(module, "POLL_S", 0.1)
    monkeypatch.setattr(module, "RIVAL_LIFE_S", 1.0)

    async def until_answered(rendezvous, join):
        while not ((answer := (await ask(rendezvous, [join]))[0]).final or answer.membership):
            pass
        return answer

    async def scenario(first_lives):
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        first, other = request(0, 2, process="a"), request(1, 2, process="c")
        second = msgspec.structs.replace(first, ticket="again", process="b")
        await ask(rendezvous, [first])
        joins = [second, other, first][: 2 + first_lives]
        return await asyncio.gather(*(until_answered(rendezvous, join) for join in joins))

    assert all("are both rank 0" in answer.waiting for answer in asyncio.run(scenario(True)))
    assert all(answer.membership for answer in asyncio.run(scenario(False)))


@pytest.mark.parametrize("ready", [False, True], ids=["a sign of life", "a reform"])
def test_a_group_does_not_resume_once_a_program_has_seen_it_fail(ready):
    async def scenario():
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        await ask(rendezvous, [request(0, 2), request(1, 2)])
        return await ask(
            rendezvous, [request(0, 2, 0, resuming=True), request(1, 2, 0, ready=ready)]
        )

    resuming, other = asyncio.run(scenario())
    assert resuming.final and "failed for rank 1" in resuming.waiting and not other.membership


def test_ranks_that_wait_to_resume_are_told_who_is_missing_though_another_gives_up_first():
    async def scenario():
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        await ask(rendezvous, [request(rank, 3) for rank in range(3)])
        failed = request(1, 3, 0, failure="rank 2 did not come back on h0")
        return await ask(rendezvous, [request(0, 3, 0, resuming=True), failed])

    told, _ = asyncio.run(scenario())
    assert told.final and "rank 2 did not come back on h0" in told.waiting


def test_a_resumption_hears_of_a_departure_that_it_did_not_witness(monkeypatch):
    monkeypatch.setattr(module, "POLL_S", 0.2)

    async def scenario():
        store = SqliteStore(":memory:")
        rendezvous, waiting = Rendezvous(store), request(0, 2, 0, resuming=True)
        while not (await ask(rendezvous, [request(0, 2), request(1, 2)]))[0].membership:
            pass
        await ask(rendezvous, [waiting])
        await ask(Rendezvous(store), [request(1, 2, 0, resuming=True, withdrawn=True, failure="x")])
        for _ in range(20):
            if (answer := (await ask(rendezvous, [waiting]))[0]).final:
                break
        return answer.waiting

    assert asyncio.run(scenario()) == "the group had failed for rank 1, which said: x"


def test_a_withdrawn_ticket_is_not_admitted():
    async def scenario():
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        waiting = asyncio.create_task(ask(rendezvous, [request(0, 2)]))
        await asyncio.sleep(0.1)
        await ask(rendezvous, [request(0, 2, withdrawn=True)])
        return await ask(rendezvous, [request(1, 2)]) + await waiting

    assert not any(answer.membership for answer in asyncio.run(scenario()))


def test_a_reform_waits_for_a_rank_whose_agent_is_away_and_a_resumption_goes_on(monkeypatch):
    monkeypatch.setattr(generations, "GRACE_S", 0.05)
    away = request(2, 3, 0, ready=False, resuming=True)

    async def scenario(resuming):
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        await ask(rendezvous, [request(rank, 3) for rank in range(3)])
        joins = [request(rank, 3, 0, resuming=resuming) for rank in range(3)]
        assert not any(a.membership or a.final for a in await ask(rendezvous, [away, *joins[:2]]))
        return await ask(rendezvous, joins)

    for resuming in (False, True):
        assert all(answer.membership.size == 3 for answer in asyncio.run(scenario(resuming)))


@pytest.mark.parametrize("first_dies", [False, True])
def test_few_ranks_of_a_wide_subgroup_list_its_members(first_dies):
    hosts, lists = range(64), []
    shape = {
        "first_members": tuple((8 * host,) for host in hosts),
        "first_hosts": tuple(f"h{host}" for host in hosts),
    }

    async def resume(rendezvous, join, answer):
        while not answer.membership:
            lists.append(bool((sent := join.following(answer)).first_members))
            (answer,) = await ask(rendezvous, [sent])
        return answer

    async def scenario():
        rendezvous = Rendezvous(SqliteStore(":memory:"))
        joins = [request(8 * host, 0, 0, resuming=True, **shape) for host in hosts]
        if first_dies:  # just as it is asked, and its successor comes
            lost = msgspec.structs.replace(joins[0].following(Answer()), ticket="lost")
            assert (await ask(rendezvous, [lost]))[0].needs_members
        return await asyncio.gather(*(resume(rendezvous, join, Answer()) for join in joins))

    assert {answer.membership.size for answer in asyncio.run(scenario())} == {64}
    assert 0 < sum(lists) < 8
