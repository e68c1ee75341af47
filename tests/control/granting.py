"""Grants as an operator makes them, and agents that do nothing but keep the list of them."""

import asyncio
import contextlib
import secrets
import shutil
import threading

from click.testing import CliRunner

from benchmarks.service import Service, new_state
from tests.waiting import eventually
from timeweave.agent.grants import HeldGrants
from timeweave.agent.line import Line
from timeweave.cli import main
from timeweave.control.api.server import Config, serve
from timeweave.control.seed import Seed
from timeweave.errors import TimeweaveError
from timeweave.remote.connection import Controllers, Refused
from timeweave.remote.line import Kind
from timeweave.remote.messages import Registration
from timeweave.remote.statedir import StateDir
from timeweave.remote.telemetry import Counters, Heartbeat, HeartbeatAnswer


def command(state, *words, fails=False):
    result = CliRunner().invoke(main, [*map(str, words), "--dir", state.path])
    assert result.exit_code == fails, result.output
    assert not fails or "Error: " in result.stderr, result.exception
    return result.output


def grant(state, name, folder):
    command(state, "grant", name, "-o", folder)
    return StateDir(folder)


def admits(granted, timeout_s=30):
    """Raises Unavailable if the controllers have no list."""
    with contextlib.closing(Controllers(granted, outside=True)) as controllers:
        try:
            return controllers.call("GET", "/v1/jobs", timeout_s=timeout_s) is not None
        except Refused as refusal:
            if "revoked" not in str(refusal):
                raise
            return False


def copy_of(state, folder):
    """The cluster's folder on another machine."""
    shutil.copytree(state.path, folder, ignore=shutil.ignore_patterns("*.sock"))
    settings = folder / "cluster.json"
    settings.write_text(settings.read_text().replace('"sockets": true', '"sockets": false'))
    return StateDir(folder)


class Unplanned(Service):
    """One controller on a thread of this process. It starts at once, since it has no planner."""

    def __init__(self, folder, topology):
        super().__init__(new_state(folder), topology)
        self._data = folder / "data"

    @contextlib.contextmanager
    def running(self):
        idle = {"workers": 1, "worker_command": ["sh", "-c", "exec sleep 600"]}
        config = Config(self.state, 0, self._data, seed=Seed(self.topology), **idle)
        loop = asyncio.new_event_loop()
        serving = loop.create_task(serve(config))
        thread = threading.Thread(target=loop.run_until_complete, args=[asyncio.wait([serving])])
        thread.start()
        try:
            self.call("GET", "/v1/jobs", timeout_s=60)
            yield
        finally:
            loop.call_soon_threadsafe(serving.cancel)
            thread.join()
            loop.close()


class Keeper:
    """An agent's memory of grants. It reaches the leader only inside `Keepers.awake`."""

    def __init__(self, host):
        self.line, self.grants = None, HeldGrants(self, host, lambda: None)
        self.agent = Registration(host, secrets.randbits(53), "127.0.0.1", 1)
        self.grants.incarnation, self.rounds = self.agent.incarnation, 0

    async def call(self, *request):
        return await self.line.call(*request)

    async def run(self, state):
        self.line, self.rounds = Line(Controllers(state)), 0
        try:
            while True:
                with contextlib.suppress(TimeweaveError):
                    is_asked = True
                    with contextlib.suppress(Refused):  # its host has left the topology
                        beat = Heartbeat(self.agent, Counters())
                        answer = await self.call(Kind.HEARTBEAT, beat, HeartbeatAnswer, 5)
                        is_asked = answer.compare_grants
                    if is_asked:  # as a real agent, which says nothing unasked
                        await self.grants.compare()
                    self.rounds += 1
                await asyncio.sleep(0.05)
        finally:
            self.line.close()


class Keepers(list):
    def __init__(self, state, hosts):
        super().__init__(map(Keeper, hosts))
        self._state = state

    def restart(self, *numbers):
        for number in numbers:
            self[number] = Keeper(self[number].agent.host)

    @contextlib.contextmanager
    def awake(self, *numbers):
        """Entered once they have all shown the leader their lists. The others are paused."""
        keepers, is_over = [self[number] for number in numbers], threading.Event()

        async def run():
            tasks = [asyncio.create_task(keeper.run(self._state)) for keeper in keepers]
            await asyncio.to_thread(is_over.wait)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        for keeper in keepers:
            keeper.rounds = 0
        (thread := threading.Thread(target=asyncio.run, args=[run()])).start()
        try:
            eventually(lambda: all(keeper.rounds for keeper in keepers))
            yield
        finally:
            is_over.set()
            thread.join()
