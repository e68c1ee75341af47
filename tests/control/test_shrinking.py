"""When a group that has made no step may shrink."""

import asyncio

import pytest
from msgspec import msgpack

from tests.client.simulation.programs import staged
from timeweave.control.groups.archive import Archive
from timeweave.control.groups.generations import Record
from timeweave.control.groups.witnesses import Witnesses
from timeweave.control.storage.lineage import LINEAGE_KEY, Position
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import Join


class Leaders:
    def __init__(self):
        self.store = SqliteStore(":memory:")
        self.unsaved = {LINEAGE_KEY: msgpack.encode(Position().continued("ours"))}

    async def save(self):
        if self.unsaved:
            await self.store.commit(dict(self.unsaved))
            self.unsaved.clear()
        return await self.store.revision()

    async def next(self):
        await self.save()
        await (leader := Witnesses(self.store, self.unsaved.__setitem__)).load()
        return leader


def may_go_on(leader, revision, places, lost, coming, formed_at=0):
    """The last reform, if any, has left out the `lost` ranks."""
    generation, members = len(lost[:1]), tuple(Member(h, 1, ranks) for h, ranks in places.items())
    membership = Membership("job", "g", generation, members)
    record = Record(membership, unheard=dict.fromkeys(lost, (0,)), formed_at=formed_at)
    joins = [Join("job", "g", host, host, 1, places[host], 6, generation) for host in coming]
    return not leader.objection(record, revision, None, joins)


@pytest.mark.parametrize(("lost", "may"), [([], True), ([5], True), ([5, 6], False)])
def test_half_of_the_hosts_go_on_though_they_have_few_ranks(lost, may):
    leader = asyncio.run(Leaders().next())
    assert may_go_on(leader, 1, {"a": (0,), "b": (1,), "c": (2, 3, 4)}, lost, "ab") == may


@pytest.mark.parametrize("is_in_term", [False, True])
def test_the_next_leader_knows_which_hosts_can_tell_of_a_reform(is_in_term):
    async def story():
        leader = await (leaders := Leaders()).next()
        leaders.unsaved["record"] = b"shrunk"
        reform = await leaders.save(), {"a": (0,), "b": (1,)}, [2], "a"
        leader.note_shrunk(reform[0])
        if not is_in_term:
            leader = await leaders.next()
        assert not may_go_on(leader, *reform)
        revisions = []
        for _ in range(4):
            leader.note_heard("b", leader.mark)
            await leader.refresh()
            revisions.append(await leaders.save())
        assert revisions[-1] == revisions[-2], "its writes never end"
        assert may_go_on(await leaders.next(), *reform)

    asyncio.run(story())


def test_a_host_need_know_only_of_the_reform_and_of_no_later_write():
    async def story():
        leader = await (leaders := Leaders()).next()
        formed_at = await leaders.save()
        leader.note_shrunk(formed_at)
        await leader.refresh()
        leader.note_heard("b", leader.mark)
        reform = formed_at + 10, {"a": (0,), "b": (1,)}, [2], "a"
        assert may_go_on(leader, *reform, formed_at) and not may_go_on(leader, *reform)

    asyncio.run(story())


def test_a_record_that_is_written_again_remembers_when_it_was_formed(monkeypatch):
    def work(group):
        group.reform()
        group.barrier()
        stage.sleep(6)
        if group.rank:
            return group.close()  # while it resumes, which is stored
        stage.sleep(1)
        return group.reform()

    async def write(self, group, record, revision, real=Archive.write):
        writes.append((record.membership.generation, record.formed_at, revision))
        return await real(self, group, record, revision)

    writes = []
    monkeypatch.setattr(Archive, "write", write)
    with staged(2) as stage:
        programs = stage.launch(work, range(2))
        stage.kernel.run(5)
        stage.cluster.restart_agent("h1", away_s=10)
        stage.results(programs)
    formed, again, following = writes[-3:]
    assert (formed[:2], again[:2], following[:2]) == ((1, 0), (1, again[2]), (2, 0))
