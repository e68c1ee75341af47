"""The checks of `run` pass a right record, and catch each way of doctoring it."""

import pytest
from msgspec.structs import replace

from tests.promises import liveness, record, safety, states
from tests.promises.history import History
from tests.promises.test_checker import add, change, drop, together

ALL, SURVIVORS = [0, 1, 2], [0, 1]


def who(rank, at, pid=None):
    pid = pid or 1 + (rank == 2) * ((at > 10) + (at > 25))
    return {"group": "g", "rank": rank, "host": f"h{rank}", "pid": pid, "at": at}


def seen(step):
    return record.Seen(step, step, 100 + step)


def right_record() -> dict[str, record.Event]:
    """h2 dies in step 1, which is repeated. It is back for step 2, and down for the last."""
    events: dict[str, record.Event] = {}

    def step(name, at, generation, number, members, counts=True):
        hosts, update = [f"h{r}" for r in members], 7 * at
        for r in members:
            events.setdefault(
                f"join {generation} {r}",
                record.Joined(generation, members, hosts, **who(r, at - 1)),
            )
            events[f"{name} began {r}"] = record.Began(generation, seen(number), **who(r, at))
            events[f"{name} computed {r}"] = record.Computed(
                generation, number, update, **who(r, at + 0.1)
            )
            if counts:
                events[f"{name} applied {r}"] = record.Applied(
                    generation, update, seen(number), 101 + number, **who(r, at + 0.2)
                )

    step("first", 2, 0, 0, ALL)
    step("lost", 3, 0, 1, ALL, counts=False)
    step("again", 6, 1, 1, SURVIVORS)
    step("whole", 13, 3, 2, ALL)
    step("last", 23, 4, 3, SURVIVORS)
    kill = {"kind": "kill-host", "host": "h2"}
    return events | {
        "kill": record.Injected(1, kill, ["h2"], at=3.15),
        "undo": record.Undone(1, at=10),
        "last kill": record.Injected(2, kill, ["h2"], at=20),
        "ending": record.Ending("g", 4, "h2", at=20.1),
        **{f"finished {r}": record.Finished(seen(4), **who(r, 24)) for r in SURVIVORS},
        "last undo": record.Undone(2, at=25),
        "back": record.Joining(**who(2, 26)),
        "told": record.TooLate("the job has ended", **who(2, 27)),
        "intruder": record.Intruded(False, **who(0, 5) | {"group": "intruder"}),
    }


def state_of(name, **fields):
    return change(name, state=lambda events: replace(events[name].state, **fields))


def stall(after, by_s):
    def doctor(events):
        for event in events.values():
            event.at += by_s * (event.at >= after)

    return doctor


PAUSED = change("kill", fault={"kind": "pause-host", "host": "h2"})


def with_a_spare(events):
    """h2 is a spare that is never needed. Step 1 is applied, taken back and repeated."""
    for name, event in list(events.items()):
        if name.endswith(" 2"):
            del events[name]
        elif isinstance(event, record.Joined):
            event.members, event.hosts = SURVIVORS, ["h0", "h1"]
        elif isinstance(event, record.Began):
            event.state = replace(event.state, shard_of=event.rank)
    events["kill"].victims = ["h1"]
    events["launch"] = record.Launched("g", 2, spares=1, at=0)
    events["taken back"] = record.Applied(0, 21, seen(1), 999, **who(0, 3.12))


DOCTORED = [
    ("spares_take_places", together(with_a_spare, state_of("again began 1", shard_of=0))),
    ("spares_take_places", together(with_a_spare, change("launch", ranks=3))),
    ("spares_take_places", together(with_a_spare, change("join 1 0", members=[1, 0]))),
    ("one_state_a_step", together(with_a_spare, change("launch", spares=0))),
    ("one_state_a_step", together(with_a_spare, state_of("again began 0", digest=999))),
    ("applied_once", together(with_a_spare, change("launch", spares=0))),
    ("one_state_a_step", state_of("whole began 2", digest=1)),
    ("one_state_a_step", change("first applied 1", after=1)),
    ("one_state_a_step", state_of("finished 1", digest=1)),
    ("applied_once", state_of("whole began 2", updates=3)),
    ("applied_once", add(record.Applied(1, 42, seen(1), 102, **who(0, 6.3)))),
    ("only_whole_steps_count", drop("whole computed 2")),
    ("only_whole_steps_count", change("whole computed 2", at=13.3)),
    ("only_whole_steps_count", change("again applied 0", update=21)),
    ("only_whole_steps_count", change("whole applied 2", pid=9)),
    ("one_group_goes_on", add(record.Applied(0, 21, seen(1), 102, **who(2, 3.12)))),
    ("one_state_at_the_end", drop("finished 1")),
    ("one_state_at_the_end", state_of("finished 1", digest=1)),
    ("one_state_at_the_end", change("ending", steps=5)),
    ("late_ranks_told", drop("told")),
    ("late_ranks_told", change("told", at=57)),
    ("late_ranks_told", add(record.TooLate("the job has ended", **who(2, 11)))),
    ("second_launch_stays_out", drop("intruder")),
    ("second_launch_stays_out", change("intruder", admitted=True)),
    ("harmless_faults_cost_only_time", together(PAUSED, drop("lost"))),
    ("harmless_faults_cost_only_time", together(PAUSED, change("join 1 0", members=ALL))),
    (
        "harmless_faults_cost_only_time",
        together(
            PAUSED,
            drop("lost"),
            change("join 1 0", members=ALL),
            add(record.Joining("late", **who(0, 4))),
        ),
    ),
    ("commits_end_in_time", stall(4, 38)),
]


def broken(events):
    history = History(events.values())
    return {check.__name__ for check in states.CHECKS if any(check(history))}


@pytest.mark.parametrize("variant", [together(), stall(4, 37), with_a_spare])
def test_a_right_record_passes(variant):
    variant(events := right_record())
    assert broken(events) == set()
    assert not any(safety.no_minority_goes_on(History(events.values())))


@pytest.mark.parametrize(("promise", "doctor"), DOCTORED)
def test_a_doctored_record_is_caught(promise, doctor):
    doctor(events := right_record())
    assert promise in broken(events)


def moving(fault, ended_at=30, hosts=("h0", "h3"), members=(0, 3)):
    """After one step on h0 and h1, with no error between."""
    events = [record.Launched("g", 2, spares=1, at=0), record.Injected(1, fault, [], at=1)]
    events += record.Undone(1, at=ended_at), record.Joined(0, [0, 1], ["h0", "h1"], **who(0, 0.5))
    events += record.Began(0, seen(0), **who(0, 2)), record.Began(1, seen(1), **who(0, 21))
    history = History([*events, record.Joined(1, list(members), list(hosts), **who(0, 20))])
    checks = states.harmless_faults_cost_only_time, liveness.healthy_ranks_stay
    return [any(check(history)) for check in checks]


def test_only_a_slow_host_may_give_way_and_only_to_a_spare():
    slow = {"kind": "slow-host", "host": "h1", "factor": 0.5}
    assert moving(slow) == [False, False]
    assert moving(slow | {"host": "h0"}) == moving(slow, ended_at=2) == [True, True]
    assert moving(slow, hosts=["h0"], members=[0]) == [True, True]


@pytest.mark.parametrize(("rank", "back_at", "is_late"), [(1, 90, 0), (0, 90, 1), (1, 49, 1)])
def test_only_a_process_that_has_given_way_may_wait_long_for_its_next_step(rank, back_at, is_late):
    slow = record.Injected(1, {"kind": "slow-host", "host": "h1", "factor": 0.5}, [], at=1)
    events = [record.Launched("g", 2, spares=1, at=0), slow, record.Undone(1, at=60)]
    events.append(record.Joined(0, [0, 1], ["h0", "h1"], **who(0, 0.5)))
    events.append(record.Joined(1, [0, 3], ["h0", "h3"], **who(0, 50)))
    events += (
        record.Computed(0, 0, 0, **who(rank, 2)),
        record.Began(0, seen(1), **who(rank, back_at)),
    )
    assert any(states.commits_end_in_time(History(events))) == is_late


def test_every_check_has_a_doctored_record():
    assert {check.__name__ for check in states.CHECKS} == {promise for promise, _ in DOCTORED}
