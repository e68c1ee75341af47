"""Real controller processes that are killed, frozen and deposed."""

import asyncio
import shutil
import signal

import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService, Root
from timeweave.control.state.catalog import Catalog
from timeweave.control.state.job import Job
from timeweave.control.storage.blobs import Blobs
from timeweave.control.storage.files import LocalDisk
from timeweave.control.storage.opening import Storage
from timeweave.control.storage.replicated.etcd_process import find_etcd
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.errors import InputError, Unavailable
from timeweave.model.schedule_file import version_of
from timeweave.remote.admin import Collect, Drain
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Cluster, PlanKey, Registration
from timeweave.remote.statedir import StateDir

SIZE = 1 << 20
TOPOLOGY = leaf_spine(2, 4, 2)
HOSTS = [host.name for host in TOPOLOGY.hosts]


def test_a_deposed_leader_can_neither_write_nor_answer(tmp_path):
    async def run():
        store = SqliteStore(":memory:")
        storage = Storage(store, Blobs(store, LocalDisk(tmp_path)))
        for writes in (True, False):
            old, new = Catalog(storage), Catalog(storage)
            await old.open()
            await new.open()
            if writes:
                old.jobs["late"] = Job()
            answer = asyncio.create_task(old.settle())
            with pytest.raises(Unavailable, match="took the lead"):
                await old.keep_saving()
            assert answer.cancel() and await store.scan("jobs/") == []

    asyncio.run(run())


def test_a_killed_controller_keeps_all_that_it_accepted_and_speaks_tls(tmp_path):
    with LocalService(tmp_path, TOPOLOGY, tls=True) as service:
        agent = Registration(HOSTS[0], 7, "127.0.0.1", 1)
        service.call("POST", "/v1/agents", agent)
        service.call("POST", "/v1/drains", Drain(HOSTS[7]))
        root = Root(service, "default", HOSTS[:2], PlanKey("all-gather", SIZE))
        root.in_use = [root.next_version()]
        root.keys = []
        root.sync()
        published = service.submit("a", size=SIZE, hosts=HOSTS[:2]).version
        service.kill(0)
        service.start(0)
        # The planner is still loading, so this request can only be in the store.
        assert service.submit("b", size=SIZE, hosts=HOSTS[4:6], wait=False).pending
        service.kill(0)
        service.start(0)

        assert service.call("POST", "/v1/schedules/collect", Collect()) == {"collected": []}
        jobs = service.settle()
        assert jobs["a"].version == published and jobs["b"].version and not jobs["b"].pending
        assert service.call("GET", "/v1/cluster", into=Cluster).agents == [agent]
        assert Controllers(service.state, outside=True).call("GET", "/v1/status")
        assert service.status().hosts[7].state == "drained"

        stranger = StateDir.create(tmp_path / "other", service.state.controllers, tls=True)
        with pytest.raises(Unavailable, match="not this cluster's certificate"):
            Controllers(stranger).call("GET", "/v1/status", timeout_s=1)


def test_three_controllers_outlive_a_frozen_leader_and_then_one_that_loses_its_disk(tmp_path):
    try:
        find_etcd()
    except InputError as error:
        pytest.skip(str(error))
    with LocalService(tmp_path, TOPOLOGY, count=3) as service:
        root = Root(service, "a", HOSTS, PlanKey("all-to-all", SIZE))
        versions = [service.submit("a", size=SIZE).version]
        frozen = service.status().leader
        service.signal(frozen, signal.SIGSTOP)
        assert root.next_version() == versions[0]
        versions.append(service.submit("a", size=2 * SIZE).version)
        service.signal(frozen, signal.SIGCONT)
        try:
            assert (
                service.call("GET", "/v1/jobs/a", only=frozen, timeout_s=1)["version"]
                == versions[1]
            )
        except Unavailable:
            assert service.status().leader != frozen
        service.wait_until_ready(frozen)

        killed = service.status().leader
        service.kill(killed)
        shutil.rmtree(tmp_path / f"data-{killed}")
        versions.append(service.submit("a", size=SIZE // 2).version)
        assert root.next_version() == versions[2]
        for version in versions:
            assert (
                version_of(service.call("GET", f"/v1/schedules/{version}", into=bytes)) == version
            )
