"""A launch goes on only once, though the controller cannot tell a snapshot from a restart."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from benchmarks.clusters import leaf_spine
from tests.control.granting import Unplanned
from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.waiting import eventually
from timeweave.control.groups.liveness.attendance import Attendance
from timeweave.control.groups.membership import generations, rendezvous
from timeweave.remote.connection import Controllers
from timeweave.remote.messages import Registration
from timeweave.remote.rendezvous import EXITED, PATH, Answer, Holding, Join, Progress
from timeweave.remote.telemetry import Counters, Heartbeat

DOUBTED, UNKNOWN = "may have gone on alone", "no record of this group"
TOO_FEW = "which may be alive"


class Launch:
    """One process on each of four hosts. Only they remember anything, and no agent does."""

    def __init__(self, folder, min_size):
        self.service, self.entered, self.attempts = Unplanned(folder, leaf_spine(1, 8, 1)), {}, 0
        self.folder, self.hosts = folder, [host.name for host in self.service.topology.hosts]
        with self.service.running():
            assert self.go_on(0, 1, 2, 3, launch_min_size=min_size) is True

    def beat(self, *hosts, listing=None):
        """Their agents list them as "working", "failed" or "exited", or list nothing."""
        for host in hosts:
            beat = Heartbeat(Registration(self.hosts[host], 1, "127.0.0.1", 1), Counters())
            if listing:
                its, has_exited = self.entered[host], listing == "exited"
                place = "g" + EXITED * has_exited, its.generation, (host,)
                known = {"closed": has_exited, "ended": listing == "failed", "epoch": its.epoch}
                beat.holdings = [Holding(*place, **known, launch=its.launch)]
            self.service.call("POST", "/v1/agents/heartbeat", beat)

    def go_on(self, *ranks, deaf=(), new=(), in_place_under=0, **fields):
        """True, or why not. The `deaf` miss their admission, and the `new` replace their ranks.

        Those are on other hosts, unless they are `in_place_under` the agent with that incarnation.
        """
        self.attempts += 1
        self.coming = set(ranks) - set(new)  # a reform waits for these, and for no others
        admitted, anchors = {}, {}

        def ask(rank):
            its = None if rank in new else self.entered.get(rank)
            last = {"generation": its.generation, "epoch": its.epoch} if its else {}
            last |= {"anchor": anchors.get(rank), "reaches_anchor": rank in anchors or None}
            agent = in_place_under * (rank in new)
            host = self.hosts[rank + 4 * (rank in new and not agent)]
            place = f"{rank}.{self.attempts}", host, agent or 1, (rank,), 4
            join = Join("job", "g", *place, launch_id="id", **last, **fields)
            answer = Controllers(self.service.state).call("POST", PATH, join, into=Answer)
            anchors[rank] = answer.anchor
            if answer.membership and rank not in deaf:
                admitted[rank] = answer.membership
            reasons = (it for it in (DOUBTED, UNKNOWN, TOO_FEW) if it in answer.waiting)
            return bool(answer.membership) or next(reasons, "")

        def ask_all():
            outcomes = set(threads.map(ask, ranks))
            return len(outcomes) == 1 and outcomes.pop()

        with ThreadPoolExecutor() as threads:
            outcome = eventually(ask_all, timeout_s=60)
        self.entered |= admitted
        return outcome

    def put_back(self, name):
        shutil.rmtree(data := self.folder / "data")
        shutil.copytree(self.folder / name, data)

    def snapshot(self, name):
        shutil.copytree(self.folder / "data", self.folder / name)

    @contextmanager
    def rolled_back(self):
        """The launch is seen working, and what it does then is lost."""
        self.snapshot("before")
        with self.service.running():
            self.beat(0, 1, 2, 3, listing="working")
            yield
        self.put_back("before")


@pytest.fixture
def launch(tmp_path, monkeypatch, request):
    """Its parameter is the `min_size` with which the ranks connect."""
    monkeypatch.setattr(generations, "GRACE_S", 0.25)
    monkeypatch.setattr(rendezvous, "HEARING_S", 0.25)
    monkeypatch.setattr(rendezvous, "POLL_S", 0.25)
    launch = Launch(tmp_path, getattr(request, "param", 0))
    monkeypatch.setattr(Attendance, "awaited", lambda _, record, came, *__: launch.coming - came)
    return launch


@pytest.mark.parametrize(
    ("launch", "first", "second", "fields"),
    [(0, (0, 1), (2, 3), {}), (1, (0,), (1, 2, 3), {"min_size": 1})],
    ids=["half", "min_size"],
    indirect=["launch"],
)
def test_the_rest_do_not_go_on_after_a_rollback(launch, first, second, fields):
    with launch.rolled_back():
        assert launch.go_on(*first, **fields) is True
    with launch.service.running():
        launch.beat(*second, listing="working")
        assert launch.go_on(*second, **fields) == DOUBTED
        launch.beat(*first, listing="working")
        eventually(lambda: launch.go_on(*second, **fields) == UNKNOWN)


@pytest.mark.parametrize(
    ("launch", "outcomes"),
    [(0, (TOO_FEW, True)), (1, (True, DOUBTED)), (2, (TOO_FEW, True))],
    indirect=["launch"],
)
def test_one_side_goes_on_though_only_one_rank_passes_min_size(launch, outcomes):
    with launch.rolled_back():
        first = launch.go_on(0, min_size=1, launch_min_size=1)
    with launch.service.running():
        assert (first, launch.go_on(1, 2, 3)) == outcomes


@pytest.mark.parametrize("agent", [1, 2], ids=["same agent", "another machine"])
def test_a_successor_on_its_host_does_not_prove_that_a_process_has_ended(launch, agent):
    with launch.rolled_back():
        assert launch.go_on(0, 1, new=[1], in_place_under=agent, admit=True) == TOO_FEW
    with launch.service.running():
        assert launch.go_on(1, 2, 3, admit=True) is True


def test_successors_make_up_for_processes_that_were_seen_to_exit(launch):
    with launch.service.running():
        launch.beat(1, 2, 3, listing="exited")
        assert launch.go_on(0, 1, 2, 3, new=[1, 2, 3], in_place_under=1, admit=True) is True


def test_processes_that_replace_every_rank_share_no_step_with_the_old_ones(launch):
    everybody, old = (0, 1, 2, 3), dict(launch.entered)
    with launch.rolled_back():
        launch.beat(*everybody)
        assert launch.go_on(*everybody, new=everybody, admit=True) is True
    new, launch.entered = launch.entered[0], old
    with launch.service.running():
        assert launch.go_on(*everybody, admit=True) is True
    assert new.committed_step - launch.entered[0].committed_step == generations.RESTART_STEPS


def test_a_launch_goes_on_once_though_its_hosts_caches_are_rolled_back_too(launch):
    with launch.rolled_back():
        assert launch.go_on(0, 1) is True
    for _ in range(2):
        with launch.service.running():
            launch.beat(0, 1, 2, 3)
            assert launch.go_on(2, 3) == DOUBTED


def test_nor_does_it_go_on_again_once_those_that_went_on_have_exited(launch):
    with launch.rolled_back():
        assert launch.go_on(0, 1) is True
    with launch.service.running():
        launch.beat(0, 1, listing="exited")
        assert launch.go_on(2, 3) == UNKNOWN


@pytest.mark.parametrize("admit", [False, True])
@still_open("the other half may have gone on alone before a rollback", f"^{DOUBTED}$")
def test_after_a_restart_most_go_on_without_a_silent_host(launch, admit):
    with launch.service.running():
        outcome = launch.go_on(2, 3, admit=admit)
    require(outcome is True, outcome)


@pytest.mark.parametrize("admit", [False, True])
def test_after_a_restart_three_of_four_go_on(launch, admit):
    with launch.service.running():
        assert launch.go_on(1, 2, 3, admit=admit) is True


@pytest.mark.parametrize("listing", ["working", "exited", "failed"])
def test_half_go_on_if_the_rest_are_known_not_to_have_left(launch, listing):
    """A process whose generation has failed may hold an admission that it has yet to read."""
    with launch.service.running():
        launch.beat(0, 1, listing=listing)
        assert launch.go_on(2, 3) == (DOUBTED if listing == "failed" else True)


def test_replacements_do_not_make_up_for_most_ranks_while_those_may_be_alive(launch):
    with launch.rolled_back():
        assert launch.go_on(0, 1, 2, 3, new=(1, 2, 3), admit=True) == TOO_FEW
    with launch.service.running():
        assert launch.go_on(1, 2, 3, admit=True) is True


def test_nor_does_half_of_a_generation_that_one_of_its_hosts_may_never_have_entered(launch):
    with launch.rolled_back():
        assert launch.go_on(0, 1, deaf=[1]) is True
        assert launch.go_on(0) == TOO_FEW
    with launch.service.running():
        assert launch.go_on(1, 2, 3) is True


@pytest.mark.parametrize("has_stepped", [False, True])
def test_it_halves_again_once_it_has_stepped_or_that_host_has_been_seen_in_it(launch, has_stepped):
    with launch.rolled_back():
        assert launch.go_on(0, 1) is True
        launch.beat(1, listing=None if has_stepped else "failed")
        assert launch.go_on(0, progress=Progress(has_stepped - 1)) is True
    with launch.service.running():
        assert launch.go_on(2, 3) == DOUBTED


def test_two_generations_with_one_number_are_not_taken_for_each_other(launch):
    launch.snapshot("first")
    with launch.service.running():
        assert launch.go_on(0, 1, 2, deaf=[1, 2]) is True
    launch.snapshot("abandoned")
    launch.put_back("first")
    with launch.service.running():
        assert launch.go_on(1, 2, 3) is True
    launch.put_back("abandoned")
    with launch.service.running():
        launch.beat(1, 2, listing="working")
        assert launch.go_on(0, min_size=1) == UNKNOWN
