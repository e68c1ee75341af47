"""A launch goes on only once, though the controller cannot tell a snapshot from a restart."""

import copy
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.control.conftest import ScriptedService
from tests.waiting import eventually
from timeweave.agent.witness import Witness
from timeweave.control.groups import generations, witnesses
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Registration
from timeweave.remote.rendezvous import PATH, Answer, Join, Progress
from timeweave.remote.telemetry import Counters, Heartbeat, HeartbeatAnswer

UNHEARD, RESTORED = "has been heard since", "were restored from a backup, and"


def send_heartbeats(service, memories, *hosts, deaf=False):
    for host in 2 * hosts:  # the first may be answered by a question
        beat = Heartbeat(Registration(service.hosts[host], 1, "127.0.0.1", 1), Counters())
        memories[host].fill_in(beat)
        answer = service.call("POST", "/v1/agents/heartbeat", beat, into=HeartbeatAnswer)
        if answer.asks or not deaf:
            memories[host].hear(answer)


class Launch:
    """One rank on each of four hosts, whose agents' memories are real."""

    def __init__(self, folder):
        self.service = ScriptedService(folder)
        self.witnesses = [Witness() for _ in range(6)]
        with self.service.running():
            self.beat(*range(6))
            assert self.go_on(0, 1, 2, 3, generation=-1) is True

    def beat(self, *hosts, deaf=False):
        send_heartbeats(self.service, self.witnesses, *hosts, deaf=deaf)

    def go_on(self, *ranks, generation=0, deaf=(), stale="", **fields):
        """True, or why not, unless that is `stale`. The `deaf` miss their admission."""

        def ask(rank):
            host = self.service.hosts[rank]
            join = Join(
                "job", "g", f"{rank}.{generation}", host, 1, (rank,), 4, generation, **fields
            )
            answer = Controllers(self.service.state).call("POST", PATH, join, into=Answer)
            if answer.membership and rank not in deaf:
                self.witnesses[rank].note_entry(answer.membership)
            reasons = (
                words for words in (UNHEARD, RESTORED) if words in answer.waiting and words != stale
            )
            return bool(answer.membership) or next(reasons, "")

        def ask_all():
            outcomes = set(threads.map(ask, ranks))
            return len(outcomes) == 1 and outcomes.pop()

        with ThreadPoolExecutor() as threads:
            return eventually(ask_all, timeout_s=60)

    @contextmanager
    def rolled_back(self):
        data, snapshot = self.service.folder / "data", self.service.folder / "snapshot"
        shutil.copytree(data, snapshot)
        with self.service.running():
            yield
        shutil.rmtree(data)
        snapshot.rename(data)


@pytest.fixture
def launch(tmp_path, monkeypatch):
    monkeypatch.setattr("timeweave.control.storage.origin.Origin.is_original", is_original)
    monkeypatch.setattr(generations, "GRACE_S", 0.5)
    monkeypatch.setattr(witnesses, "HEARING_S", 0.5)
    return Launch(tmp_path)


def is_original(origin, position):
    """As with a snapshot, which keeps the inodes' times."""
    return bool(position.revision)


@pytest.mark.parametrize(
    ("first", "second", "fields"),
    [((0, 1), (2, 3), {}), ((0,), (1, 2, 3), {"min_size": 1})],
    ids=["half", "min_size"],
)
def test_the_rest_do_not_go_on_after_a_rollback(launch, first, second, fields):
    with launch.rolled_back():
        launch.beat(0, 1, 2, 3, deaf=True)
        assert launch.go_on(*first, **fields) is True
    with launch.service.running():
        launch.beat(*second)
        assert launch.go_on(*second, **fields) == UNHEARD
        launch.beat(*first)
        assert launch.go_on(*second, stale=UNHEARD, **fields) == RESTORED


def test_a_host_outside_the_launch_can_tell_of_the_rollback(launch):
    with launch.rolled_back():
        launch.beat(5)
    with launch.service.running():
        launch.beat(5)
    with launch.service.running():
        launch.beat(*range(6))
        assert launch.go_on(1, 2, 3) == RESTORED


def test_after_a_restart_most_go_on_without_a_silent_host(launch):
    with launch.service.running():
        launch.beat(1, 2, 3)
        assert launch.go_on(2, 3) is True


def test_under_run_silent_hosts_outside_the_launch_may_be_its_replacements(launch):
    with launch.service.running():
        launch.beat(1, 2, 3, 4)
        assert launch.go_on(1, 2, 3, admit=True) == UNHEARD
        launch.beat(5)
        assert launch.go_on(1, 2, 3, stale=UNHEARD, admit=True) is True


def test_hosts_that_lost_their_caches_cannot_vouch_for_a_launch(launch):
    with launch.rolled_back():
        launch.beat(0, 1, 2, 3, deaf=True)
        assert launch.go_on(0, 1) is True
    launch.witnesses[:2] = Witness(), Witness()
    for _ in range(2):  # by the second start they remember the first
        with launch.service.running():
            launch.beat(0, 1, 2, 3)
            assert launch.go_on(2, 3) == UNHEARD


def test_they_vouch_for_it_again_once_it_has_gone_on(launch):
    launch.witnesses[:2] = Witness(), Witness()
    with launch.service.running():
        launch.beat(0, 1, 2, 3)
        assert launch.go_on(0, 1, 2, 3) is True
    with launch.service.running():
        launch.beat(0, 1, 2, 3)
        assert launch.go_on(2, 3, generation=1) is True


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing that is left knows of the lost generation"
)
def test_a_launch_goes_on_once_though_its_hosts_caches_are_rolled_back_too(launch):
    snapshots = copy.deepcopy(launch.witnesses[:2])
    with launch.rolled_back():
        launch.beat(0, 1, 2, 3, deaf=True)
        launch.go_on(0, 1)
    launch.witnesses[:2] = snapshots
    with launch.service.running():
        launch.beat(0, 1, 2, 3)
        assert launch.go_on(2, 3) is not True


def test_nor_do_they_if_one_of_them_missed_its_admission_to_a_lost_generation(launch):
    """A generation makes no step without all of its hosts, so only the one after it counts."""
    with launch.rolled_back():
        launch.beat(0, 1, 2, 3, deaf=True)
        assert launch.go_on(0, 1, deaf=[1]) is True
        first = launch.go_on(0, generation=1)
    with launch.service.running():
        launch.beat(1, 2, 3)
        assert [first, launch.go_on(1, 2, 3)].count(True) == 1


def test_a_launch_halves_again_once_that_host_can_tell_of_it(launch):
    def has_a_later_mark():
        launch.beat(1)
        return launch.go_on(0, generation=1) is True

    with launch.rolled_back():
        launch.beat(0, 1, 2, 3, deaf=True)
        assert launch.go_on(0, 1, deaf=[1]) is True
        eventually(has_a_later_mark)
    with launch.service.running():
        launch.beat(1, 2, 3)
        assert launch.go_on(1, 2, 3) == RESTORED


def test_after_a_step_it_halves_again_with_no_word_from_the_lost_host(launch):
    with launch.service.running():
        launch.beat(0, 1, 2, 3)
        assert launch.go_on(0, 1) is True
        assert launch.go_on(0, generation=1, progress=Progress(0)) is True
