"""When a group that has made no step may shrink."""

import asyncio

import pytest
from msgspec import msgpack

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


def may_go_on(leader, revision, places, lost, coming):
    """The last reform, if any, has left out the `lost` ranks."""
    generation, members = len(lost[:1]), tuple(Member(h, 1, ranks) for h, ranks in places.items())
    record = Record(Membership("job", "g", generation, members), unheard=dict.fromkeys(lost, (0,)))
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
