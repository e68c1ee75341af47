"""A verdict that anyone has been told is the verdict for everyone, whichever reform tells it."""

from math import inf

import numpy as np
import pytest

from tests.client.simulation import nested
from tests.client.simulation.programs import staged
from tests.simulation.job import require
from timeweave import CollectiveError, OutcomeUnknown
from timeweave.agent import clients
from timeweave.client.session import joining
from timeweave.control.groups.membership import archive
from timeweave.control.storage.store import Entry
from timeweave.errors import Unavailable


def test_a_parents_reform_keeps_the_verdict_of_its_subgroups():
    """The rank on h0 alone hears that a step has committed, and is then cut off."""

    def work(group):
        replicas = group.subgroup(range(4))
        replicas.barrier()
        stage.sleep(5)
        with pytest.raises(CollectiveError) as caught:
            replicas.all_reduce(np.zeros(1), np.ones(1))
        if group.rank:
            replicas.reform()
        stage.sleep(due_s - stage.kernel.now())
        group.reform()
        return getattr(caught.value, "counted", False)

    def hear_alone(client, step, real=clients.Connection.decided):
        is_first = client._node.site.host == "h0"
        if is_first:
            stage.cluster.agents["h0"].cut_s = stage.kernel.now()
        return is_first and real(client, step)

    with staged(4) as stage, pytest.MonkeyPatch.context() as patch:
        due_s = stage.kernel.now() + 120
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(3)
        patch.setattr(clients.Connection, "decided", hear_alone)
        stage.kernel.run(100)
        stage.cluster.agents["h0"].cut_s = inf
        verdicts = stage.results(programs)
        assert all(isinstance(each, bool) for each in verdicts), verdicts
        require(len(set(verdicts)) == 1, f"two verdicts: {verdicts}")


def test_a_subgroups_reform_keeps_the_verdict_of_its_parents():
    turns = [[(110, 1)], *[[(0, 0), (110, 1)]] * 3]
    with staged(4) as stage:
        verdicts = nested.Doubt(stage, {"h0"}, turns, depth=1).run()
    assert (0, 1, False) in verdicts


def test_a_step_is_not_settled_again_once_its_record_has_gone(monkeypatch):
    def other_launches():
        value = stage.cluster.entries[f"{archive.PREFIX}default:launch:0"].value
        for key in (f"{archive.PREFIX}{number}" for number in range(3)):
            stage.cluster.entries[key] = Entry(key, value, 9)
        stage.kernel.loop.create_task(stage.cluster.term.rendezvous._archive.note_new_record())

    def disturb():
        stage.cluster.listed.append("default:launch:0")
        stage.cluster.world.after(90, other_launches)

    monkeypatch.setattr(archive, "KEPT_RECORDS", 2)
    monkeypatch.setattr(archive, "FORGET_EVERY", 1)
    turns = [*[[(110, 1)]] * 2, *[[(0, 1)]] * 2]
    with staged(4) as stage:
        verdicts = nested.Doubt(stage, {"h0", "h1"}, turns, depth=1).run(disturb)
        assert not [key for key in stage.cluster.entries if key.count("/") > 1]
    assert sorted(verdicts) == [(2, 1, False), (3, 1, False)]


def test_a_message_that_returned_on_a_resumption_counts_for_the_end_that_missed_it(monkeypatch):
    def work(group):
        group.barrier()
        stage.sleep(2)
        if group.rank == 0:
            group.send(np.ones(1), 1)
            returned.append(True)
            stage.cluster.world.after(0, stage.kill, 0, programs[0])
            stage.sleep(1)
        elif group.rank == 1:
            with pytest.raises(OutcomeUnknown):
                group.recv(np.zeros(1), 0)
        else:
            stage.sleep(30)
        return group.reform().counted

    def hear_alone(client, step, real=clients.Connection.decided):
        if client._node.site.host == "h0":
            real(client, step)
            client._member._end("an agent is restarting", (), resumable=True)
        return False

    def lose_admissions(joiner, request, timeout_s, *rest, real=joining.Joiner._ask):
        answer = real(joiner, request, timeout_s, *rest)
        if answer.membership and request.resuming and request.host == "h1":
            stage.sleep(timeout_s)
            raise Unavailable("no controller answered")
        return answer

    returned = []
    with staged(3) as stage:
        programs = stage.launch(work, range(3))
        stage.kernel.run(1)
        monkeypatch.setattr(clients.Connection, "decided", hear_alone)
        monkeypatch.setattr(joining.Joiner, "_ask", lose_admissions)
        assert stage.results(programs[1:2]) == returned == [True]


@pytest.mark.parametrize("seed", [0, 3, 8, 10, 15, 24])
def test_a_random_order_of_reforms_gives_one_verdict(seed):
    assert nested.run_story(seed)


@pytest.mark.parametrize("then", ["failure", "nothing", "subgroup"])
def test_a_parents_reform_hands_over_what_is_left_in_a_closed_subgroup(then):
    def work(group):
        with group.subgroup(range(2)) as part, part.subgroup(range(2)) as inner:
            for tag in 1, 2:
                if group.rank:
                    inner.send(np.array([tag], np.uint8), 0, tag)
                elif tag == 2:
                    inner.recv(np.zeros(1, np.uint8), 1, tag)
            group.barrier()
            if then == "failure":
                with pytest.raises(CollectiveError):
                    group.abort() if group.rank else None
                    group.barrier()
        if then != "nothing":
            group.subgroup(range(2))
        outcome = group.reform()
        messages = outcome.unreceived_in_subgroups
        assert not outcome.unreceived  # or they would be taken for the parent's
        assert all(each.subgroup is inner for each in messages)
        return messages, group.reform().unreceived_in_subgroups

    with staged(2) as stage:
        found = stage.results(stage.launch(work, range(2)))
    assert found == [(((1, 1, b"\x01"),), ()), ((), ())]


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_failure_that_was_met_in_a_sibling_or_not_at_all_loses_no_message(goes_on):
    def work(group):
        mail, pair = group.subgroup(range(3)), group.subgroup([0, 3])
        if group.rank == 1:
            for rank, tag in (0, 1), (0, 2), (2, 1), (2, 2):
                mail.send(np.zeros(1), rank, tag)
        elif mail:
            mail.recv(np.zeros(1), 1, 2)
        if goes_on:
            mail and mail.close()
            group.barrier()
        stage.sleep(2)
        if group.rank == 3:
            programs[3].freeze()
            stage.sleep(1)
        elif pair:
            with pytest.raises(CollectiveError):
                pair.barrier()
        else:
            stage.sleep(19)
        mail.close()
        return len(group.reform().unreceived_in_subgroups)

    with staged(4) as stage:
        programs = stage.launch(work, range(4))
        assert stage.results(programs[:3]) == [1, 0, 1]


@pytest.mark.parametrize("told", [(), ("h0",), ("h1",), ("h0", "h1")])
@pytest.mark.parametrize("order", ["parent", "sender first", "receiver first"])
def test_a_subgroups_message_in_doubt_has_one_verdict(told, order, monkeypatch):
    """No receive takes it. One end may reform the subgroup alone, and the other only its parent."""

    def work(group):
        part, outcomes = group.subgroup(range(2)), []
        with pytest.raises(CollectiveError):
            part.recv(np.zeros(1), 0, tag=2) if group.rank else part.send(np.ones(1), 1, tag=1)
        if order == ("sender first", "receiver first")[group.rank]:
            outcomes.append(part.reform())
        part.close()
        outcomes.append(group.reform())
        if not group.rank:
            return [each.counted for each in outcomes]
        return [bool(each.unreceived + each.unreceived_in_subgroups) for each in outcomes]

    def hear(client, step, real=clients.Connection.decided):
        if client._node.site.host in told:
            real(client, step)
        stage.cluster.world.after(1, client._member._end, "a link is dead", ())
        return False

    monkeypatch.setattr(clients.Connection, "decided", hear)
    with staged(2) as stage:
        sent, received = stage.results(stage.launch(work, range(2)))
    assert sent[0] is (sum(received) == 1) and sum(received) < 2
    assert sent[0] or len(told) < 2
