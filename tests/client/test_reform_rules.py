"""Quorums, outsiders, verdicts and names, as pure functions and on a real store."""

import asyncio
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.client.scripted import ScriptedAgent
from tests.client.test_generations import LONG_S, formed, hosts_of, join, launched, waiting
from tests.client.test_rendezvous import ask
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import ipc
from timeweave.client.session.environment import identify
from timeweave.client.session.errors_met import ErrorsMet, Way
from timeweave.control.groups.membership import archive
from timeweave.control.groups.membership.generations import REMEMBERED_GENERATIONS
from timeweave.control.groups.membership.rendezvous import Rendezvous
from timeweave.control.groups.membership.verdicts import Witness, sure_step
from timeweave.control.storage.sqlite_store import SqliteStore
from timeweave.model.membership import Member, Membership
from timeweave.remote.connection import Controllers
from timeweave.remote.rendezvous import Answer, Join, Message, Progress, SubgroupProgress
from timeweave.remote.statedir import StateDir


def blaming(blames, generation=0, **fields):
    return [
        join(
            host, generation, hosts=len(blames), unreachable=tuple(f"h{i}" for i in each), **fields
        )
        for host, each in enumerate(blames)
    ]


def test_a_root_that_blames_all_who_hear_it_is_the_one_left_out():
    once = formed(launched(5), blaming(["1234"] * 5))
    assert hosts_of(once) == [0, 1, 2, 3, 4]
    assert hosts_of(formed(once, blaming(["1234"] * 5, 1))) == [1, 2, 3, 4]


def test_a_healthy_host_that_missed_such_a_verdict_stays():
    assert hosts_of(formed(launched(5), blaming([*["1234"] * 4, ""]))) == [0, 1, 2, 3, 4]


@pytest.mark.parametrize(("min_size", "kept"), [(0, 7), (6, 3), (7, 7)])
def test_the_quorum_is_counted_after_hosts_are_left_out(min_size, kept):
    thirds = ["3456"] * 3 + ["0"] * 2 + ["01"] * 2
    assert hosts_of(formed(launched(7), blaming(thirds, min_size=min_size))) == [*range(kept)]


@pytest.mark.parametrize(
    ("other", "ended", "hosts", "step"),
    [
        (Progress(5, 5), False, 8, 5),
        (Progress(4, 4), True, 8, 4),
        (Progress(4, 5), True, 4, 4),
        (Progress(4, 5), True, 8, None),
        (Progress(4, 4), False, 8, None),
    ],
)
def test_a_parent_settles_a_subgroups_step_only_if_that_is_sure(other, ended, hosts, step):
    members = tuple(Member(f"h{host}", 1, (host,)) for host in range(hosts))
    witnesses = [
        Witness("h0", SubgroupProgress(7, Progress(4, 5), True, 1)),
        Witness("h1", SubgroupProgress(7, other, ended, 1)),
    ]
    assert sure_step(Membership("job", "group/part", 0, members), witnesses) == step


def test_the_end_of_a_generation_is_kept_for_a_rank_that_it_left_out_and_no_longer():
    def survivors(record, hosts=3, **fields):
        return [join(h, record.membership.generation, **fields) for h in range(hosts)]

    record = launched()
    record = formed(record, survivors(record, progress=Progress(7, 7)), quiet_s=LONG_S)
    for _ in range(2 * REMEMBERED_GENERATIONS):
        record = formed(record, survivors(record))
    record = formed(record, [*survivors(record, admit=True), join(3, 0, admit=True)])
    assert (record.settled[0], len(record.settled)) == (7, REMEMBERED_GENERATIONS + 1)
    assert 0 not in formed(record, survivors(record, 4)).settled


def test_a_process_of_an_earlier_launch_is_no_member_and_is_not_admitted():
    first = launched()
    second = formed(None, [join(host) for host in range(4)])
    stale = join(3, 0, admit=True, launch=first.membership.launch)
    members = [join(h, 0, admit=True, launch=second.membership.launch) for h in range(3)]
    assert waiting(second, [*members, stale]) == "ranks 6-7 did not come"
    assert hosts_of(formed(second, [*members, stale], quiet_s=LONG_S)) == [0, 1, 2]


def test_one_hosts_needless_replacement_keeps_no_other_out():
    members = [join(host, 0, hosts=5, admit=True) for host in range(4)]
    new = [join(7, hosts=5, ranks=(0, 1), admit=True), join(8, hosts=5, ranks=(8, 9), admit=True)]
    assert hosts_of(formed(launched(5), members + new, quiet_s=LONG_S)) == [0, 1, 2, 3, 8]


def test_a_name_whose_record_has_gone_is_still_known_in_a_later_term(monkeypatch):
    monkeypatch.setattr(archive, "KEPT_RECORDS", 2)
    monkeypatch.setattr(archive, "FORGET_EVERY", 1)

    async def launch(rendezvous, name, ticket):
        (answer,) = await ask(rendezvous, [Join("job", name, ticket, "h0", 1, (0,), 1)])
        await asyncio.gather(*rendezvous._tasks)
        return answer

    async def scenario():
        store = SqliteStore(":memory:")
        first = await launch(rendezvous := Rendezvous(store), "nightly", "a")
        for name in "bcde":
            await launch(rendezvous, name, name)
        assert not await store.get(f"{archive.PREFIX}nightly")
        return first, await launch(Rendezvous(store), "nightly", "f")

    first, again = asyncio.run(scenario())
    assert (again.is_first, again.membership.committed_step) == (True, 10**12 - 1)
    assert again.membership.launch != first.membership.launch


@pytest.mark.parametrize(
    ("variables", "named"),
    [({}, True), ({"TIMEWEAVE_SIZE": "2"}, True), ({"WORLD_SIZE": "8"}, False)],
)
def test_a_launch_of_one_process_has_the_name_that_it_was_given(
    variables, named, tmp_path, monkeypatch
):
    state = StateDir.create(tmp_path, ["127.0.0.1:1"])
    monkeypatch.setattr(os, "environ", variables | {"TIMEWEAVE_LAUNCH": "train"})
    assert (identify(state.path, "h", None, None, [0, 1], 2).launch == "train") == named


def test_counted_is_about_the_first_error_of_each_kind_and_one_that_raised_hides_the_rest():
    met, book = ErrorsMet(("g",)), SimpleNamespace()
    for way, meant in zip(reversed(Way), [[3], [3, 2], [1], [1, 0]], strict=True):
        met.note(way, book, way.value)
        met.note(way, book, -1)
        assert [each.number for each in met.in_question()] == meant


def test_another_threads_calls_do_not_make_an_error_old():
    parent, book = ErrorsMet(("g",)), SimpleNamespace(has_returned=lambda _: False)
    ErrorsMet(("g", "g/part"), parent.errors).note(Way.CALL_RAISED, book, 1)
    with ThreadPoolExecutor(1) as other:
        other.submit(parent.note_start).result()
        other.submit(parent.note, Way.MESSAGE_RAISED, book, 2).result()
    assert [each.number for each in parent.in_question()] == [1, 2]


def test_a_settled_error_of_another_thread_is_forgotten_once_this_one_has_gone_on():
    parent = ErrorsMet(("g",))
    side = ErrorsMet(("g", "g/side"), parent.errors)
    with ThreadPoolExecutor(1) as other:
        other.submit(side.note, Way.CALL_RAISED, SimpleNamespace(), 1).result()
    side.close(by_reform=True)
    parent.note_start()
    assert not parent.in_question()


@pytest.fixture
def agent(tmp_path):
    agent = ScriptedAgent(StateDir.create(tmp_path, ["127.0.0.1:1"]))
    with contextlib.closing(agent.socket), contextlib.closing(agent.group):
        yield agent


def reform(agent, settled_step):
    """Returns the request, and the outcome of this answer to it."""
    group, asked = agent.group, []
    following = ScriptedAgent(group._identity.state, attach=False)
    membership = Membership("job", "g", 1, group._channel.seat.first.members)

    def admit(request):
        asked.append(request)
        return following.client, Answer(membership, settled_step)

    group._joiner.join = admit
    with contextlib.closing(following.socket):
        outcome = group.reform()
    return asked[0], outcome


def test_a_verdict_that_nobody_knows_is_neither_true_nor_false(agent):
    pending = agent.group.start.barrier()
    agent.hold()
    agent.send(ipc.Failed("a fault", certain=False))
    with pytest.raises(OutcomeUnknown):
        pending.wait()
    _, outcome = reform(agent, settled_step=None)
    with pytest.raises(OutcomeUnknown, match="no longer know"):
        bool(outcome.counted)


@pytest.mark.parametrize("settled_step", [-1, 0])
def test_an_error_has_its_own_verdict_though_another_call_raised_first(agent, settled_step):
    first, second = agent.group.start.barrier(), agent.group.start.barrier()
    agent.hold()
    agent.send(ipc.Failed("a fault", certain=False))
    with pytest.raises(CollectiveError):
        second.wait()
    with pytest.raises(OutcomeUnknown) as raised:
        first.wait()
    assert raised.value.counted is None
    _, outcome = reform(agent, settled_step)
    assert (outcome.counted, raised.value.counted) == (False, settled_step == 0)


@pytest.mark.parametrize("in_callback", [True, False], ids=["callback", "thread"])
def test_a_background_call_that_raises_first_elsewhere_is_not_taken_for_the_step(
    agent, in_callback
):
    def wait(pending):
        with contextlib.suppress(OutcomeUnknown):
            pending.wait()

    background, step = agent.group.start.barrier(), agent.group.start.barrier()
    agent.hold()
    agent.send(ipc.Failed("a fault", certain=False))
    step.let_end()
    if in_callback:
        background.add_done_callback(wait)
    else:
        with ThreadPoolExecutor(1) as thread:
            thread.submit(wait, background)
    with pytest.raises(CollectiveError):
        step.wait()
    counted = reform(agent, settled_step=0)[1].counted
    with contextlib.nullcontext() if in_callback else pytest.raises(OutcomeUnknown, match="severa"):
        assert not counted


def test_one_connection_that_has_found_the_leader_spares_its_siblings_the_wait(
    tmp_path, monkeypatch
):
    def attempt(_, index, *rest):
        asked.append(index)
        if not index:
            raise TimeoutError
        return SimpleNamespace(status=200, getheader=lambda *_: str(ipc.PROTOCOL)), b"1"

    monkeypatch.setattr(Controllers, "_try", attempt)
    asked, first = [], Controllers(StateDir.create(tmp_path, ["127.0.0.1:1", "127.0.0.1:2"]))
    for each in first, first.sibling():
        each.call("GET", "/")
    assert asked == [0, 1, 1]


@pytest.mark.parametrize("take_seat", [lambda g: g.subgroup([0, 1]), lambda g: g.reform()])
def test_a_forked_child_takes_no_seat(agent, take_seat, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(CollectiveError, match="forked"):
        patch.setattr(os, "getpid", lambda: -1)
        take_seat(agent.group)
    assert agent.group.failure is None


@pytest.mark.parametrize("seen", [2, 3])
def test_a_rank_that_enters_a_new_launch_is_told_the_verdict_that_it_is_owed(seen):
    doubt = Message(0, 0, 6, 3)
    others = [join(host, 0, messages=(doubt._replace(number=seen),)) for host in range(3)]
    record = formed(launched(), others, quiet_s=LONG_S)
    own = (doubt._replace(number=5 - seen),)
    left_out = join(3, 0, admit=True, doubts=(doubt,), messages=own)
    new = [join(host, admit=True) for host in range(3)]
    assert formed(record, [*new, left_out]).counted == (doubt,) * (seen == 3)
