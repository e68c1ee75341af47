"""The rules of a reform, as a pure function."""

import itertools
import random

import msgspec
import pytest

from timeweave.control.groups.membership.blame import Blame
from timeweave.control.groups.membership.generations import (
    GRACE_S,
    LEAST_GRACE_S,
    Absent,
    Record,
    Wait,
    decide,
    first_record,
)
from timeweave.control.groups.membership.state_holders import Stray
from timeweave.model.custody import Custody, Held, Number
from timeweave.remote.rendezvous import Join, Progress, name_ranks

LONG_S = 1000.0
_tickets = itertools.count()


def join(host, generation=-1, *, hosts=4, incarnation=1, ranks=None, **fields):
    ranks = ranks or (2 * host, 2 * host + 1)
    ticket, fields = str(next(_tickets)), {"launch_id": "id"} | fields
    return Join("job", "g", ticket, f"h{host}", incarnation, ranks, 2 * hosts, generation, **fields)


def launched(hosts=4):
    return formed(None, [join(host, hosts=hosts) for host in range(hosts)])


def formed(*arguments, **keywords):
    record = decide(*arguments, **keywords)
    assert isinstance(record, Record), record
    return record


def waiting(*arguments, **keywords):
    wait = decide(*arguments, **keywords)
    assert isinstance(wait, Wait), wait
    return wait.reason


def hosts_of(record):
    return [int(member.host[1:]) for member in record.membership.members]


def test_a_launch_waits_for_every_rank_and_names_the_missing():
    assert waiting(None, [join(3), join(0)], quiet_s=LONG_S) == "ranks 2-5 of 8 did not connect"
    record = formed(None, [join(3), join(0), join(2), join(1)])
    assert (record.membership.generation, hosts_of(record)) == (0, [0, 1, 2, 3])


def test_processes_of_one_host_make_one_member():
    arrivals = [join(rank % 2, hosts=2, ranks=(rank,)) for rank in (3, 2, 1, 0)]
    assert [m.ranks for m in formed(None, arrivals).membership.members] == [(0, 2), (1, 3)]


def test_a_full_reform_is_decided_at_once():
    record = formed(launched(), [join(host, 0) for host in range(4)])
    assert (record.membership.generation, hosts_of(record)) == (1, [0, 1, 2, 3])


def hasty(hosts, generation=-1, **fields):
    return [join(host, generation, silence_s=1, **fields) for host in hosts]


def test_a_generation_takes_the_longest_limit_on_silence():
    assert formed(None, [*hasty(range(3)), join(3, silence_s=4)]).membership.silence_s == 4


@pytest.mark.parametrize(
    ("known", "hosts", "grace_s"),
    [
        (Absent.SILENT, 3, GRACE_S / 20),
        (Absent.UNEXPLAINED, 3, LEAST_GRACE_S),
        (Absent.SILENT, 2, 2 * LEAST_GRACE_S),
    ],
)
def test_the_grace_follows_the_limit_on_silence(known, hosts, grace_s):
    record, arrivals = formed(None, hasty(range(4))), hasty(range(hosts), 0)
    assert waiting(record, arrivals, quiet_s=0.99 * grace_s, known=known)
    assert len(hosts_of(formed(record, arrivals, quiet_s=grace_s, known=known))) == hosts


@pytest.mark.parametrize("hosts", [2, 3])
def test_the_dead_get_no_grace(hosts):
    arrivals = [join(host, 0) for host in range(hosts)]
    assert len(hosts_of(formed(launched(), arrivals, known=Absent.DEAD))) == hosts


def test_a_short_limit_does_not_shorten_the_wait_for_a_last_copy():
    record, facts = formed(None, hasty(range(4))), {"quiet_s": 10, "known": Absent.SILENT}
    first, second = (Custody((Held(Number(0, 5), (part,), 2),), wait_s=20) for part in range(2))
    lacking = hasty(range(3), 0, custody=first)
    assert formed(record, lacking, known=Absent.DEAD)
    facts["away"] = [Stray(record.membership.members[3], Number(0, 5))]
    assert "last copy" in waiting(record, lacking, waited_s=19.9, **facts)
    assert formed(record, lacking, waited_s=20, **facts)
    assert formed(record, lacking[:2] + hasty([2], 0, custody=second), **facts)


def test_survivors_go_on_after_the_grace():
    arrivals = [join(host, 0) for host in (1, 2, 3)]
    assert waiting(launched(), arrivals, quiet_s=GRACE_S - 0.1) == "ranks 0-1 did not come"
    assert hosts_of(formed(launched(), arrivals, quiet_s=GRACE_S)) == [1, 2, 3]


def test_a_live_rank_is_waited_for_until_the_arrival_timeout():
    arrivals = [join(host, 0, patience_s=30) for host in (1, 2, 3)]
    assert isinstance(decide(launched(), arrivals, {0}, quiet_s=29, waited_s=29), Wait)
    assert hosts_of(formed(launched(), arrivals, {0}, quiet_s=31, waited_s=31)) == [1, 2, 3]


def test_a_minority_never_goes_on_unless_it_asks_to():
    assert "fewer than half" in waiting(launched(), [join(0, 0)], (), LONG_S, LONG_S)
    assert "fewer than half" in waiting(launched(), [join(0, 0, min_size=3)], (), LONG_S, LONG_S)
    assert hosts_of(formed(launched(), [join(0, 0, min_size=2)], (), LONG_S, LONG_S)) == [0]


def test_half_goes_on_after_twice_the_grace_and_the_other_half_cannot():
    first, second = [join(0, 0), join(1, 0)], [join(2, 0), join(3, 0)]
    assert isinstance(decide(launched(), first, quiet_s=1.5 * GRACE_S), Wait)
    record = formed(launched(), first, quiet_s=2 * GRACE_S)
    assert "formed without it" in waiting(record, second, (), LONG_S, LONG_S)


def test_the_smaller_of_two_hosts_survives_the_larger():
    record = formed(None, [join(0, ranks=(0, 1, 2)), join(1, ranks=(3, 4, 5, 6, 7))])
    assert hosts_of(formed(record, [join(0, 0, ranks=(0, 1, 2))], quiet_s=LONG_S)) == [0]


@pytest.mark.parametrize(
    ("members_admit", "straggler_asks", "newcomers"),
    [("111", True, (6, 7, 8, 9)), ("111", False, (8, 9)), ("101", True, ()), ("000", True, ())],
)
def test_ranks_with_other_state_enter_only_where_all_expect_it(
    members_admit, straggler_asks, newcomers
):
    record = formed(launched(5), [join(host, 0, hosts=5) for host in (0, 1, 2)], quiet_s=LONG_S)
    straggler = join(3, 0, hosts=5, progress=Progress(99, 99), admit=straggler_asks)
    outsiders = [straggler, join(4, hosts=5, incarnation=2, admit=True)]
    assert "timeweave.run" in waiting(record, outsiders, (), LONG_S, LONG_S)
    members = [
        join(host, 1, hosts=5, progress=Progress(7, 7), admit=admits == "1")
        for host, admits in enumerate(members_admit)
    ]
    record = formed(record, outsiders + members)
    assert hosts_of(record) == [0, 1, 2, *(rank // 2 for rank in newcomers[::2])]
    assert (record.membership.committed_step, record.settled) == (7, {0: -1, 1: 7})
    assert record.entered == dict.fromkeys(newcomers, 2)


def test_restarted_ranks_make_up_no_quorum_unasked():
    arrivals = [join(0, 0), *(join(host, incarnation=2) for host in (1, 2, 3))]
    assert "fewer than half" in waiting(launched(), arrivals, (), LONG_S, LONG_S)


@pytest.mark.parametrize("straggler", [False, True])
def test_step_numbers_never_go_back_when_every_member_is_lost(straggler):
    record = formed(launched(), [join(h, 0, progress=Progress(9, 9)) for h in range(3)], (), LONG_S)
    steps = [record.membership.committed_step]
    for _ in range(3):
        last = join(3, 0, admit=True) if straggler else join(3)
        record = formed(record, [*(join(host, admit=straggler) for host in range(3)), last])
        steps.append(record.membership.committed_step)
    assert steps == [9, 10**12 - 1, 2 * 10**12 - 1, 3 * 10**12 - 1]
    assert (record.entered, record.settled) == (dict.fromkeys(range(8), 4), {0: 9})
    assert record.first_generation == (0 if straggler else 4)


def test_a_name_is_launched_again_only_once_its_last_launch_has_ended():
    elsewhere = [join(4 + host, ranks=(2 * host, 2 * host + 1)) for host in range(4)]
    assert "may still be running" in waiting(launched(), elsewhere, may_be_running=True)
    assert hosts_of(formed(launched(), elsewhere)) == [4, 5, 6, 7]
    assert "may still be running" in waiting(launched(), [join(0, running=True), *elsewhere[1:]])
    assert formed(launched(), [join(0), *elsewhere[1:]], may_be_running=True)


def test_hosts_that_speak_different_protocols_are_named():
    arrivals = [join(0, hosts=2, protocol=2), join(1, hosts=2, protocol=3)]
    assert "h0 speaks 2 and h1 speaks 3" in waiting(None, arrivals)


def test_a_group_resumes_only_whole_and_admits_nobody():
    arrivals = [join(h, 0, resuming=True, progress=Progress(4 + h % 2)) for h in range(4)]
    restarted = join(3, admit=True)
    assert "ranks 6-7 did not" in waiting(launched(), [*arrivals[:3], restarted], (), LONG_S)
    record = formed(launched(), [*arrivals, restarted])
    assert (record.membership.committed_step, record.resumptions, record.entered) == (5, 1, {})
    # One gave up just as this was decided, so it reforms from the generation before.
    record = formed(record, [join(0, 0), *(join(host, 1) for host in (1, 2, 3))])
    assert (hosts_of(record), record.entered, record.resumptions) == ([0, 1, 2, 3], {}, 1)
    assert record.membership.committed_step == 5


def test_an_arrival_from_before_its_agent_restarted_is_dropped():
    arrivals = [join(host, 0) for host in range(4)] + [join(2, 0, incarnation=9)]
    record = formed(launched(), arrivals)
    assert [member.incarnation for member in record.membership.members] == [1, 1, 9, 1]
    assert arrivals[2].ticket not in record.tickets


@pytest.mark.parametrize("steps_between", [0, 1])
def test_a_host_that_stays_unreachable_is_left_out(steps_between):
    def arrivals(generation, step):
        blamed = [("h3",)] * 4  # it hears the verdict, but is not heard
        progress = Progress(step, step)
        return [join(h, generation, unreachable=blamed[h], progress=progress) for h in range(4)]

    once = formed(launched(), arrivals(0, 5))
    assert hosts_of(once) == [0, 1, 2, 3]
    assert hosts_of(formed(once, arrivals(1, 5 + steps_between))) == [0, 1, 2]


@pytest.mark.parametrize(
    ("blames", "kept"),
    [
        (["3", "3", "3", "0"], [0, 1, 2]),
        (["123", "0", "0", "0"], [1, 2, 3]),  # the root is the one cut off
        (["23", "23", "0", "0"], [0, 1]),
        (["234", "234", "0", "0", "0"], [2, 3, 4]),
        (["1", "0"], [0]),
        (["3", "3", "3", "3"], [0, 1, 2, 3]),  # it woke, and heard the verdict
        (["0", "0", "0", "0"], [0, 1, 2, 3]),  # the root woke
    ],
)
def test_the_first_reform_leaves_out_the_far_side_of_a_split(blames, kept):
    hosts = len(blames)
    arrivals = [
        join(host, 0, hosts=hosts, unreachable=tuple(f"h{other}" for other in blamed))
        for host, blamed in enumerate(blames)
    ]
    assert hosts_of(formed(launched(hosts), arrivals)) == kept
    assert Blame(launched(hosts).membership, arrivals).beyond == {
        f"h{host}" for host in range(hosts) if host not in kept
    }


def test_a_blamed_host_that_has_not_heard_the_verdict_is_left_out():
    """It is unplugged, and its ranks gave up for a reason of their own."""
    arrivals = [join(host, 0, unreachable=("h3",) * (host < 3)) for host in range(4)]
    assert hosts_of(formed(launched(), arrivals)) == [0, 1, 2]


@pytest.mark.parametrize("resuming", [False, True])
def test_the_same_ranks_keep_their_order(resuming):
    """Ids 1 and 2 of a launch whose ids were dealt to two hosts in turn."""
    shape = {"first_members": ((2,), (1,)), "resuming": resuming}
    arrivals = [join(host, 0, ranks=(2 - host,), **shape) for host in (1, 0)]
    assert hosts_of(formed(first_record(arrivals[0]), arrivals)) == [0, 1]


@pytest.mark.parametrize(
    ("reports", "counted"),
    [
        ([Progress(4, 5), Progress(5, 5)], 5),
        ([Progress(4, 5), Progress(4, 5)], None),
        ([Progress(4, 5), Progress(4, 4)], 4),
        ([Progress(4, 5), Progress(4, 5, failed=True)], 4),
        ([Progress(4, 5), Progress(5, 5, failed=True)], 5),
        ([Progress(4, 5), Progress(5, 6)], 5),
    ],
)
def test_which_step_counts(reports, counted):
    assert counted_by_minority(reports) == counted


def counted_by_minority(reports, **fields):
    """None if they are told that they cannot know."""
    arrivals = [
        join(host, 0, hosts=12, progress=report, min_size=1, **fields)
        for host, report in enumerate(reports)
    ]
    outcome = decide(launched(12), arrivals, quiet_s=LONG_S)
    assert isinstance(outcome, Record) or outcome.in_doubt
    return outcome.membership.committed_step if isinstance(outcome, Record) else None


def test_no_survivors_verdict_contradicts_what_any_rank_was_told():
    rng = random.Random(1)
    for _ in range(5000):
        holds = [rng.random() < 0.9 for _ in range(5)]
        committed = all(holds) and rng.random() < 0.5
        told = [rng.random() < 0.3 for _ in holds]
        reports = [
            Progress(int(committed and heard), int(held), failed=heard and not committed)
            for held, heard in zip(holds, told, strict=True)
        ]
        survivors = rng.sample(reports, rng.randint(1, 5))
        step = counted_by_minority(survivors)
        assert step is None or (step == 1) == committed


@pytest.mark.parametrize("survivors", [(1, 2, 3), (2, 3), (0, 3)])
def test_half_of_a_group_counts_only_a_commit_that_one_of_them_saw(survivors):
    """All of them may hold a step that a lost host never got."""

    def settled(first):
        reports = [first] + [Progress(4, 5)] * 3
        arrivals = [join(host, 0, progress=reports[i]) for i, host in enumerate(survivors)]
        return formed(launched(), arrivals, quiet_s=LONG_S).membership.committed_step

    assert (settled(Progress(4, 5)), settled(Progress(5, 5))) == (4, 5)


def test_a_minority_that_cannot_know_goes_on_only_by_discarding_the_step():
    assert counted_by_minority([Progress(4, 5)], discard=True) == 4
    restarted = [join(host, incarnation=2, admit=True) for host in range(3)]
    arrivals = [*restarted, join(3, 0, progress=Progress(4, 5), admit=True)]
    assert "nobody can know whether step 5 counts" in waiting(launched(), arrivals, quiet_s=LONG_S)


def test_a_stored_record_of_the_first_format_opens():
    stored = {
        "format": 1,
        "membership": {"job": "j", "group": "g", "generation": 3, "members": []},
        "tickets": ["a"],
        "settled": {2: 8},
        "suspects": [],
    }
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=Record).settled == {2: 8}


def test_ranks_are_named_in_runs():
    assert name_ranks([3]) == "rank 3"
    assert name_ranks([12, *range(8)]) == "ranks 0-7, 12"
    assert name_ranks(range(0, 20, 2), most_runs=2) == "ranks 0, 2 and 8 more"
