"""What a launch under `run` learns from the controllers, and tells them, on a real store."""

import asyncio
import functools
import itertools

import msgspec
import pytest

from tests.client.test_rendezvous import ask
from timeweave.control.groups.membership import generations, reachability, replacements
from timeweave.control.groups.membership import rendezvous as module
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.errors import InputError
from timeweave.model.cause import Cause
from timeweave.remote.rendezvous import Answer, Holding, Join

_tickets = itertools.count()


@pytest.fixture(autouse=True)
def brisk(monkeypatch):
    monkeypatch.setattr(module, "POLL_S", 0.2)
    monkeypatch.setattr(generations, "GRACE_S", 0.05)
    monkeypatch.setattr(reachability, "PATIENCE_S", 0.05)  # no agents say whom they reach


def in_event_loop(test):
    return functools.wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


def request(rank, generation=-1, **fields):
    fields = {"admit": True, "launch_id": "id", "process": str(rank), "failure": "x"} | fields
    return Join("job", "g", str(next(_tickets)), f"h{rank}", 1, (rank,), 3, generation, **fields)


async def settled(rendezvous, joins):
    """Asks until each has been admitted or refused."""

    async def repeat(join):
        while not ((answer := (await ask(rendezvous, [join]))[0]).final or answer.membership):
            pass
        return answer

    return await asyncio.wait_for(asyncio.gather(*map(repeat, joins)), 60)


async def without_rank_2(store=None):
    rendezvous = Rendezvous(store or SqliteStore(":memory:"))
    first = await settled(rendezvous, [request(rank) for rank in range(3)])
    second = await settled(rendezvous, [request(rank, 0) for rank in range(2)])
    assert [(each.is_first, each.launch_id) for each in first] == [(True, "id")] * 3
    assert [(each.is_first, each.membership.size) for each in second] == [(False, 2)] * 2
    return rendezvous


async def offered(rendezvous, outsider):
    """What a member is told once the outsider's request has been looked at."""
    while not (await ask(rendezvous, [outsider]))[0].noted:
        pass
    return (await ask(rendezvous, [outsider, request(0, 1, peeks=True)]))[1].replacements


@pytest.mark.parametrize(
    ("outsider", "ranks"),
    [
        (request(2), (2,)),
        (request(2, 0, launch_id=""), (2,)),
        (request(2, launch_id=""), ()),
        (request(2, launch_id="another"), ()),
        (request(2, admit=False), ()),
        (request(2, protocol=2), ()),
        (request(1), ()),
    ],
    ids=["new", "left out", "no id", "another id", "not run", "another protocol", "not needed"],
)
@in_event_loop
async def test_members_are_told_only_of_those_whom_a_reform_would_admit(outsider, ranks):
    rendezvous = await without_rank_2()
    assert await offered(rendezvous, outsider) == ranks
    if outsider.ranks == (2,):
        asking = asyncio.create_task(settled(rendezvous, [outsider]))
        answer, _ = await settled(rendezvous, [request(rank, 1) for rank in range(2)])
        asking.cancel()
        assert answer.membership.size == 2 + len(ranks)


def test_one_that_reforms_pass_over_is_offered_ever_less_often():
    record = generations.decide(None, [request(rank) for rank in range(3)])
    record = generations.decide(record, [request(0, 0), request(1, 0)], quiet_s=9)
    waiting, outsider, offers = replacements.Replacements(), request(2), []
    for now_s in range(200):
        waiting.offer(record, [outsider], now_s)
        if waiting.ranks_for(request(0, 1)):
            offers.append(now_s)
            waiting.note_reform(record, [outsider], now_s)
    assert offers == [0, 6, 17, 38, 79, 140]


@pytest.mark.parametrize(("has_stepped", "times"), [(True, [0]), (False, [0, 6, 17])])
def test_so_is_one_that_keeps_failing_the_steps_of_a_job_that_can_do_without_it(has_stepped, times):
    record = generations.decide(None, [request(rank) for rank in range(3)])
    record = generations.decide(record, [request(0, 0), request(1, 0)], quiet_s=9)
    record = msgspec.structs.replace(record, entered={2: 1})
    waiting, offers = replacements.Replacements(), []
    outsider = request(2, 0, cause=Cause("slow", (2,), ("h2",)))
    for now_s in range(200):
        waiting.offer(record, [outsider], now_s)
        if waiting.ranks_for(request(0, 1, has_stepped=has_stepped)):
            offers.append(now_s)
            waiting.note_reform(record, [outsider], now_s)
    assert offers[:3] == times


@in_event_loop
async def test_only_its_own_replacement_is_told_that_a_launch_is_running():
    rendezvous = await without_rank_2()
    rendezvous.note_holdings("h0", [Holding("g", 1, (0,))])
    joins = [request(2), request(2, launch_id="another")]
    while not (answers := await ask(rendezvous, joins))[0].running:
        pass
    assert not answers[1].running


@in_event_loop
async def test_every_process_that_comes_after_the_end_is_told_so_by_any_leader():
    rendezvous = await without_rank_2(store := SqliteStore(":memory:"))
    waiting = asyncio.create_task(settled(rendezvous, [request(2)]))
    assert [each.ended for each in await ask(rendezvous, [request(0, 1, ends=1)] * 2)] == [1, 1]
    late = [request(1, 1), request(2, 0), *(request(rank) for rank in range(3))]
    answers = await waiting + await settled(Rendezvous(store), late)
    assert {(each.ended, each.final, each.membership) for each in answers} == {(1, True, None)}
    assert [(each.launch_id, each.missing, each.ended) for each in await rendezvous.launches()] == [
        ("id", (2,), True)
    ]


@in_event_loop
async def test_it_is_still_told_so_once_another_launch_has_the_name():
    rendezvous = await without_rank_2()
    await ask(rendezvous, [request(0, 1, ends=1)])
    second = await settled(rendezvous, [request(rank, launch_id="next") for rank in range(3)])
    assert {(each.is_first, each.launch_id) for each in second} == {(True, "next")}
    assert (await settled(rendezvous, [request(2)]))[0].ended == 1
    stale = request(1, 1, ends=1, launch="the first one's")
    assert (await ask(rendezvous, [stale]))[0].ended is None


@in_event_loop
async def test_replacements_for_every_rank_do_not_begin_the_launch_again():
    rendezvous = await without_rank_2()
    answers = await settled(rendezvous, [request(rank) for rank in range(3)])
    assert {(each.is_first, each.membership.generation) for each in answers} == {(False, 2)}


@in_event_loop
async def test_a_hosts_requests_share_one_answer_and_a_bad_one_fails_alone():
    bodies = [msgspec.json.encode(request(rank)) for rank in range(3)]
    rendezvous = Rendezvous(SqliteStore(":memory:"))
    first, second, bad = await rendezvous.join_all([*bodies[:2], b"{}"])
    assert first is second and isinstance(bad, InputError)
    while not msgspec.json.decode(
        (answers := await rendezvous.join_all(bodies))[0], type=Answer
    ).membership:
        pass
    assert answers[0] is answers[1] is answers[2]
