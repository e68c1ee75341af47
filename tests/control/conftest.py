import asyncio
import contextlib
import json
import math
import sys
import threading
from pathlib import Path

import pytest
from click.testing import CliRunner

from benchmarks.clusters import leaf_spine
from benchmarks.service import Root, Service, new_state
from timeweave.cli import main
from timeweave.control.api.server import Config, serve
from timeweave.control.groups import running as groups
from timeweave.control.planning import queue
from timeweave.control.seed import Seed
from timeweave.remote.admin import Collect, Drain
from timeweave.remote.messages import LinkReport


class ScriptedService(Service):
    """One controller on a thread of this process: 4 racks of 4 hosts, and scripted workers."""

    def __init__(self, folder, topology=None):
        super().__init__(new_state(folder), topology or leaf_spine(4, 4, 2))
        self.folder = folder
        self.hosts = [host.name for host in self.topology.hosts]
        self.scripts, self.roots = folder / "scripts", []
        self.scripts.mkdir()

    @contextlib.contextmanager
    def running(self):
        command = [sys.executable, str(Path(__file__).with_name("scripted_worker.py"))]
        config = Config(
            self.state,
            0,
            self.folder / "data",
            seed=Seed(self.topology, slowdown=1000),
            workers=3,
            solve_limit_bytes=600 << 20,
            worker_command=[*command, str(self.scripts)],
        )
        loop = asyncio.new_event_loop()
        serving = loop.create_task(serve(config))
        thread = threading.Thread(target=loop.run_until_complete, args=[asyncio.wait([serving])])
        thread.start()
        try:
            self.wait_until_ready()
            yield self
        finally:
            loop.call_soon_threadsafe(serving.cancel)
            thread.join()
            loop.close()

    def root(self, job, hosts, *keys):
        self.roots.append(Root(self, job, hosts, *keys))
        return self.roots[-1]

    def script(self, function, size, *actions):
        path = self.scripts / f"{function}-{size}"
        (new := path.with_suffix(".new")).write_text("\n".join(actions))
        return new.replace(path)  # so that no worker reads it half written

    def solves(self):
        calls = self.scripts / "calls"
        return calls.read_text().splitlines() if calls.exists() else []

    def report(self, links, factor):
        report = LinkReport(self.topology.wiring, dict.fromkeys(links, factor))
        self.call("POST", "/v1/links", report)

    def links_of(self, *ends):
        """The links that touch all of these nodes."""
        entries = enumerate(self.topology.links)
        return [2 * i + back for i, k in entries if {*ends} <= {k.tail, k.head} for back in (0, 1)]

    def command(self, *words, fails=False):
        """Run a command with --json. Returns what it printed, parsed unless it failed."""
        result = CliRunner().invoke(main, [*map(str, words), "--dir", self.state.path, "--json"])
        assert result.exit_code == fails, result.output
        assert not fails or result.stderr.startswith("Error: ")
        return result.stderr if fails else json.loads(result.stdout)

    def reset(self):
        while self.roots:
            self.roots.pop().leave()
        for job in self.status().jobs:
            self.call("DELETE", f"/v1/jobs/{job.name}")
        for script in self.scripts.iterdir():
            script.unlink()
        self.call("PUT", "/v1/topology", self.topology.to_json())
        self.report(range(2 * len(self.topology.links)), 1.0)
        status = self.status()
        for target in status.drained_nodes + status.drained_links:
            self.call("POST", "/v1/drains", Drain(target, undo=True))
        assert not self.settle()
        self.call("POST", "/v1/schedules/collect", Collect())
        assert self.status().versions == 0
        (self.scripts / "calls").unlink(missing_ok=True)


@pytest.fixture(scope="session")
def shared_service(tmp_path_factory):
    # The depth of the folder is past what a Unix socket's name may hold.
    folder = tmp_path_factory.mktemp("service") / ("deep" * 30)
    folder.mkdir()
    with ScriptedService(folder).running() as service:
        yield service


@pytest.fixture
def service(shared_service):
    with pytest.MonkeyPatch.context() as patch:
        # A test's roots send no heartbeats, so they must not lapse while it does something slow.
        patch.setattr(groups, "LIVE_FOR_S", math.inf)
        patch.setattr(queue, "CALM_S", 0.0)
        yield shared_service
        shared_service.reset()
