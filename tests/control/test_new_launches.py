"""A drained host takes no new job, even one that was never submitted."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.client.test_rendezvous import ask, request
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.errors import InputError


def test_only_a_job_that_has_had_a_drained_host_may_launch_there():
    async def scenario():
        drained, first = set(), request(0, 1)
        submitted = {"planned": {"h0"}, "elsewhere": {"h1"}}
        rendezvous = Rendezvous(
            SqliteStore(":memory:"),
            drained=lambda: drained,
            is_submitted=submitted.__contains__,
            hosts_of=lambda job: submitted.get(job, ()),
        )
        await ask(rendezvous, [first])
        drained.add(first.host)
        for job in "new", "elsewhere":
            with pytest.raises(InputError, match="'h0' is drained"):
                await ask(rendezvous, [replace(first, job=job, group=job)])
        for job in first.job, "planned":
            (answer,) = await ask(rendezvous, [replace(first, job=job, group=job)])
            assert answer.membership

    asyncio.run(scenario())
