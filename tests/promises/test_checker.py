"""The checker passes a right record, and catches each way of doctoring it."""

import numpy as np
import pytest

from tests.promises import checker, liveness, rank, record, safety
from tests.promises.history import History

ALL, SURVIVORS = [0, 1, 2], [0, 1]
DEAD = "host h2 is dead"
LEADER_KILLED = {"kind": "kill-controller", "controller": "leader"}


def right_record() -> dict[str, record.Event]:
    """Three ranks step twice; h2 dies as a third step commits; two go on; h2 returns.

    In a new launch all three have two calls in flight. The first is an all-reduce in place.
    """
    events: dict[str, record.Event] = {}

    def who(rank_id, at):
        group = "again" if at > 21 else "g"
        return {"group": group, "rank": rank_id, "host": f"h{rank_id}", "pid": at > 21, "at": at}

    def join(name, at, generation, members, *settled):
        hosts = [f"h{member}" for member in members]
        for r in members:
            events[f"{name} asks {r}"] = record.Joining(**who(r, at))
            events[f"{name} {r}"] = record.Joined(
                generation, list(members), hosts, *settled, **who(r, at + 1)
            )

    def step(name, at, generation, index, number, kind, members):
        blocks = {r: [int(100 * at) + 10 * r + to + 2**63 for to in members] for r in members}
        for r in members:
            one_block, halves = kind in ("all-gather", "all-reduce"), kind == "all-reduce"
            column = [blocks[sender][0 if one_block else r] for sender in members]
            got = [sum(column) % 2**64] if "reduce" in kind else column
            sent = blocks[r][:1] if one_block else blocks[r]
            events[f"{name} call {r}"] = record.Called(
                generation, index, kind, sent, halves, **who(r, at)
            )
            events[f"{name} end {r}"] = record.Ended(
                "returned",
                got,
                halves,
                versions=("v",) * (1 + halves),
                step=number,
                **who(r, at + 1),
            )

    join("connect", 0, 0, ALL)
    step("swap", 2, 0, 0, 0, "varying", ALL)
    step("sum", 4, 0, 1, 1, "reduce-scatter", ALL)
    step("last", 6, 0, 2, 2, "all-gather", ALL)
    del events["last end 2"]
    events["last end 1"] = record.Ended(
        "unknown", events["last end 1"].got, error=DEAD, **who(1, 7)
    )
    events["doomed call"] = record.Called(0, 3, "all-gather", [5], **who(0, 7.1))
    events["doomed end"] = record.Ended("failed", [9], all_bits_set=True, error=DEAD, **who(0, 7.2))
    join("shrink", 8, 1, SURVIVORS, 2, True)
    events["shrink 0"].counted = False
    step("pair", 10, 1, 0, 3, "all-to-all", SURVIVORS)
    join("grow", 22, 0, ALL)
    step("whole", 24, 0, 0, 4, "all-to-all", ALL)
    step("both", 25.1, 0, 1, 6, "all-reduce", ALL)
    step("behind", 25.2, 0, 2, 7, "all-gather", ALL)
    return events | {
        "launch": record.Launched("g", 3, ["h0", "h1", "h2"], at=-1),
        "kill": record.Injected(1, {"kind": "kill-host", "host": "h2"}, ["h2"], at=6.9),
        "undo": record.Undone(1, at=20),
        "first controller": record.Injected(2, LEADER_KILLED, [], at=2.5),
        "second controller": record.Injected(3, LEADER_KILLED, [], at=2.6),
        "first controller back": record.Undone(2, at=3.5),
        "second controller back": record.Undone(3, at=3.5),
        "settle": record.Settled(20, ["again"], True, [], at=26),
        "stop": record.Stopped("g", at=21),
        "launch again": record.Launched("again", 3, ["h0", "h1", "h2"], at=21),
        "stop again": record.Stopped("again", at=27),
        "submit": record.Asked("job", 64, "v64", at=1),
        "reshape": record.Asked("job", 96, "v96", at=2),
        "lost answer": record.Asked("job", 32, "", at=3),
        "read": record.Read("job", 96, at=4),
        "read again": record.Read("job", 32, at=5),
        "fetch": record.Fetched("v64", "verified", 64, final=True, at=28),
        "fetch more": record.Fetched("v96", "verified", 96, final=True, at=28),
        "fetch run": record.Fetched("v", "verified", 8, at=9),
        "labels": record.Labelled({"v": False}, at=28),
        "queue": record.Queued("idle", 8, True, at=1),
        "queue again": record.Queued("idle", 16, True, at=2),
        "answer": record.Answered("idle", 16, at=28),
    }


def change(name, **fields):
    def doctor(events):
        for field, value in fields.items():
            setattr(events[name], field, value(events) if callable(value) else value)

    return doctor


def delay(after, by_s):
    def doctor(events):
        for event in events.values():
            event.at += by_s * (event.at >= after)
        events["settle"].healed_at += by_s * (after <= 20)

    return doctor


def drop(*prefixes):
    def doctor(events):
        for name in [name for name in events if name.startswith(prefixes)]:
            del events[name]

    return doctor


def summed(*senders):
    return lambda events: [sum(events[f"sum call {r}"].sent[0] for r in senders) % 2**64]


def together(*doctors):
    def doctor(events):
        for each in doctors:
            each(events)

    return doctor


# The two calls that raise have one buffer each, which holds its input until the reform.
IN_PLACE = together(
    change("last call 1", in_place=True),
    change("shrink 1", in_place=lambda events: events["last end 1"].got),
    change("last end 1", got=lambda events: events["last call 1"].sent),
    change("doomed call", in_place=True),
    change("doomed end", all_bits_set=False),
    change("shrink 0", in_place=[5]),
)

# All three ranks of the all-reduce sum floats, and round alike.
FLOATS = together(
    *(change(f"both call {r}", floats="9 float32") for r in ALL),
    *(change(f"both end {r}", rounded=7) for r in ALL),
)


def add(*more):
    return lambda events: events.update({repr(event): event for event in more})


def agent_stopped(host, for_s):
    """In order, as the survivors begin to reform."""
    number, fault = -1 - int(host[1:]), {"kind": "stop-agent", "host": host}
    return add(record.Injected(number, fault, [], at=8), record.Undone(number, at=8 + for_s))


def sum_again(rounded):
    """The reduce-scatter is on floats, and rank 0 makes it again on the same version."""
    return together(
        change("sum call 0", floats="9 float32"),
        change("sum end 0", rounded=7),
        change("whole call 0", kind="reduce-scatter", floats="9 float32"),
        change("whole end 0", rounded=rounded),
    )


def relaunched(*steps):
    who = {"name": "n", "rank": 0, "host": "h0", "pid": 9}
    return add(
        *(record.Relaunched(step=s, group=f"n.{i}", at=i, **who) for i, s in enumerate(steps))
    )


# The three ranks run a version that they have run before, for a call of another size.
BORROWED = together(*(change(f"sum end {r}", fallback=True) for r in ALL))


def on_direct(short_bytes, took_s, submitted="g"):
    """A call of 8 bytes is the first to run on the direct schedule, and is labelled."""
    return together(
        BORROWED,
        add(record.Asked(submitted, 64, "v64", at=1)),
        add(record.Fetched("w", "verified", 4000, short_bytes=short_bytes, at=9)),
        change("labels", fallbacks={"v": False, "w": False}),
        *(change(f"sum call {r}", size=8) for r in ALL),
        *(change(f"sum end {r}", versions=("w",), at=4 + took_s) for r in ALL),
    )


def outgrown(size):
    """A call with counts is labelled, on a new schedule for 8 bytes. One rank has it all."""
    return together(
        change("swap call 0", size=size), *(change(f"swap end {r}", fallback=True) for r in ALL)
    )


def outgrown_direct(size):
    """The same, on a direct schedule for 64 bytes."""
    return together(
        outgrown(size),
        add(record.Fetched("w", "verified", 64, short_bytes=256, at=9)),
        change("labels", fallbacks={"v": False, "w": False}),
        *(change(f"swap end {r}", versions=("w",)) for r in ALL),
    )


def unlabelled(size, short_bytes):
    """The same, with no label, and each rank has that much."""
    return together(
        add(record.Fetched("w", "verified", 64, short_bytes=short_bytes, at=9)),
        *(change(f"swap call {r}", size=size) for r in ALL),
    )


# That version has not run yet, but was planned for the size of the first call.
NEWER = together(
    BORROWED,
    add(record.Fetched("w", "verified", 8, at=9)),
    change("labels", fallbacks={"v": False, "w": False}),
    *(change(f"swap call {r}", size=8) for r in ALL),
    *(change(f"sum end {r}", versions=("w",)) for r in ALL),
)


def on_old_plan(name, members, ranks, fallback):
    """That all-to-all runs on a version of its own, which was planned for so many ranks."""
    return together(
        add(record.Fetched("w", "verified", 8, ranks=ranks, at=9)),
        change("labels", fallbacks={"v": False, "w": False}),
        *(change(f"{name} end {r}", versions=("w",), fallback=fallback) for r in members),
    )


def borrows_for(floats):
    """The second of two sums of one size, on one version, is labelled."""
    return together(
        BORROWED,
        *(change(f"swap call {r}", kind="reduce-scatter") for r in ALL),
        *(change(f"sum call {r}", floats=floats) for r in ALL),
    )


def frozen_with_limit(silence_s):
    return together(
        change("kill", fault={"kind": "pause-host"}),
        *(change(name, silence_s=silence_s) for name in ("launch", "launch again")),
    )


def messages(*got, all_bits_set=False, unknown=False, unsent=()):
    """Rank 0 sends 5 and then 6 to rank 1."""
    ranks = [{"group": "g", "rank": r, "host": f"h{r}", "pid": False} for r in SURVIVORS]
    return add(
        *(record.Sent(0, 1, 0, digest, at=2 + digest / 100, **ranks[0]) for digest in (5, 6)),
        *(record.Unsent(digest, at=2.6, **ranks[0]) for digest in unsent),
        *(
            record.Received(0, 0, 0, digest, all_bits_set, unknown, at=2.5 + n / 100, **ranks[1])
            for n, digest in enumerate(got)
        ),
    )


SIX_NOT_RECEIVED = together(
    messages(5), add(record.Delivered(6, group="g", rank=0, host="h0", pid=False, at=2.7))
)

# A barrier whose outcome is unknown, and that the other ranks never call.
LONE_BARRIER = together(
    change("doomed call", kind="barrier", sent=[]),
    change("doomed end", outcome="unknown", got=[]),
)


def lone_varying(*got):
    """Likewise. Its rank holds what the others never sent only if that is nothing."""
    return together(
        change("doomed call", kind="varying", sent=[7, 7, 7]),
        change("doomed end", outcome="unknown", got=[7, *got]),
    )


RANK_PAUSED = {"kind": "pause-rank", "group": "g", "rank": 2}
RANK_KILLED = change("kill", fault=RANK_PAUSED | {"kind": "kill-rank"}, victims=[])

CRAWLING = change("kill", fault={"kind": "slow-host", "host": "h2", "factor": 0.01}, victims=[])


def with_timeout(timeout_s):
    return change("launch", timeout_s=timeout_s)


def paused(kind):
    """Every host, for 5 s of the first call."""
    fault, hosts = {"kind": kind}, [f"h{r}" for r in ALL]
    return add(record.Injected(9, fault, hosts, at=2.2), record.Undone(9, at=7.2))


DOCTORED = [
    ("exact", lone_varying(safety.NOTHING, 7)),
    ("exact", together(lone_varying(*[safety.NOTHING] * 2), change("shrink 0", counted=True))),
    ("exact", together(LONE_BARRIER, change("shrink 0", counted=True))),
    ("messages_kept", SIX_NOT_RECEIVED),
    ("messages_kept", together(SIX_NOT_RECEIVED, change("shrink 1", unreceived=[5, 6]))),
    ("messages_exact", messages(6, 5)),
    ("messages_exact", messages(5, 5)),
    ("messages_exact", messages(5, 6, 6)),
    ("messages_exact", messages(5, None)),
    ("messages_exact", messages(6, unknown=True)),
    ("messages_exact", messages(5, unsent=[5])),
    ("fallbacks_labelled", NEWER),
    ("fallbacks_labelled", outgrown(96)),
    ("fallbacks_labelled", outgrown_direct(192)),
    ("fallbacks_labelled", unlabelled(129, short_bytes=64)),
    ("fallbacks_labelled", on_direct(short_bytes=8, took_s=0.9)),
    ("fallbacks_labelled", on_direct(short_bytes=7, took_s=1.1)),
    ("fallbacks_labelled", on_direct(short_bytes=8, took_s=1.1, submitted="other")),
    ("fallbacks_labelled", together(on_direct(8, 1.1), drop("first contr", "second contr"))),
    ("controllers_answer", change("settle", controllers=5)),
    ("reform_admits_nobody", change("shrink 1", pid=7)),
    ("reform_admits_nobody", change("shrink 0", members=[0, 1, 3])),
    ("launches_stay_apart", change("launch", hosts=["h0", "h1"])),
    ("launches_stay_apart", relaunched(29, 10)),
    ("fallbacks_labelled", change("swap end 0", fallback=True)),
    ("fallbacks_labelled", change("sum call 0", size=4000)),
    (
        "fallbacks_labelled",
        together(change("sum call 0", size=4000), change("fetch run", short_bytes=3999)),
    ),
    (
        "buffers",
        together(change("doomed call", chained=True), change("doomed end", all_bits_set=False)),
    ),
    ("same_bits", together(FLOATS, change("both end 1", rounded=8))),
    ("same_bits", sum_again(rounded=8)),
    ("buffers", add(record.Overwritten(group="g", rank=0, host="h0", pid=False, at=3.5))),
    (
        "complete_everywhere",
        together(*(change(f"{name} end 1", outcome="unknown") for name in ("both", "behind"))),
    ),
    ("no_minority_goes_on", change("shrink 0", members=[0], hosts=["h0"])),
    (
        "no_minority_goes_on",
        together(drop("pair"), *(change(f"shrink {r}", generation=2) for r in SURVIVORS)),
    ),
    ("healthy_ranks_stay", change("shrink 0", members=[0, 2], hosts=["h0", "h2"])),
    ("harmless_faults_complete", change("kill", fault={"kind": "partition"})),
    ("controllers_answer", drop("second controller")),
    ("controllers_answer", change("lost answer", at=47)),
    ("controllers_answer", add(record.Queued("idle", 24, False, at=1))),
    ("controllers_answer", add(record.Fetched("v", "unavailable", at=1))),
    ("run_is_whole", drop("labels")),
    ("run_is_whole", change("settle", in_vain=True)),
    ("exact", change("both end 0", got=lambda events: events["both call 0"].sent)),
    ("exact", change("behind end 2", got=lambda events: events["last end 0"].got)),
    ("exact", together(IN_PLACE, change("shrink 1", in_place=[1]))),
    ("buffers", together(IN_PLACE, change("shrink 0", in_place=[6]))),
    ("buffers", together(IN_PLACE, change("doomed end", input_changed=True))),
    ("waits_for_all", together(change("swap end 0", at=2.1), change("swap call 1", at=2.2))),
    ("broken_until_reform", change("both end 1", outcome="unknown")),
    ("reform_settles", change("both end 0", step=5)),
    ("reform_settles", change("whole end 0", versions=("v", "v"), step=5)),
    ("schedules_verified", change("fetch run", state="missing")),
    ("fallbacks_labelled", change("labels", fallbacks={"v": True})),
    ("requests_survive", change("answer", size=8)),
    ("requests_survive", change("answer", size=None)),
    ("exact", change("swap end 1", got=lambda events: events["swap end 1"].got[::-1])),
    ("exact", change("whole end 1", got=lambda events: events["swap end 1"].got)),
    ("exact", change("sum end 0", got=summed(0, 1))),
    ("exact", change("sum end 0", got=summed(0, 1, 2, 2))),
    ("exact", change("last end 1", got=[1, 2, 3])),
    ("exact", drop("last call 2")),
    ("complete_everywhere", change("last end 1", outcome="failed", all_bits_set=True)),
    ("same_version", change("sum end 2", versions=("w",))),
    ("same_version", change("sum end 2", fallback=True)),
    ("buffers", change("sum end 2", input_changed=True)),
    ("buffers", change("doomed end", all_bits_set=False)),
    ("buffers", change("shrink 0", buffers_changed=True)),
    ("broken_until_reform", change("doomed end", retry_accepted=True)),
    ("reform_agrees", change("grow 1", members=[0, 1])),
    ("reform_agrees", change("shrink 1", committed_step=1)),
    ("reform_settles", change("shrink 1", counted=False)),
    ("reform_settles", change("shrink 1", counted=None)),
    ("reform_settles", change("shrink 0", counted=True)),
    ("reform_settles", change("pair end 0", step=2)),
    ("schedules_survive", change("fetch", state="missing", size=None)),
    ("schedules_survive", change("fetch", state="unavailable", size=None)),
    ("schedules_survive", drop("fetch more")),
    ("schedules_survive", change("read", size=64)),
    ("schedules_survive", change("read", size=None)),
    ("schedules_verified", change("fetch", state="invalid")),
    ("harmless_faults_complete", change("kill", fault={"kind": "slow-host"}, victims=[])),
    ("harmless_faults_complete", change("undo", at=3)),
    ("harmless_faults_complete", change("kill", fault={"kind": "pause-host"})),
    ("harmless_faults_complete", change("kill", victims=["relay"])),
    ("culprit_named", change("doomed end", error="host h22 is dead")),
    ("rank_named", RANK_KILLED),
    ("harmless_faults_complete", together(RANK_KILLED, change("kill", fault=RANK_PAUSED))),
    ("reported_in_time", together(RANK_KILLED, delay(7, 31))),
    ("schedules_verified", together(*(change(f"whole end {r}", versions=("local",)) for r in ALL))),
    ("reported_in_time", delay(7, 31)),
    ("reported_in_time", together(frozen_with_limit(2), delay(7, 8))),
    ("harmless_faults_complete", together(frozen_with_limit(3), delay(7, 2))),
    ("old_plans_replaced", together(on_old_plan("pair", SURVIVORS, 3, True), delay(10, 15))),
    ("fallbacks_labelled", on_old_plan("pair", SURVIVORS, 3, fallback=False)),
    ("fallbacks_labelled", on_old_plan("pair", SURVIVORS, 2, fallback=True)),
    ("fallbacks_labelled", on_old_plan("whole", ALL, 4, fallback=True)),
    ("fallbacks_labelled", borrows_for("9 float32")),
    ("calls_end_in_time", delay(3, 30)),
    ("calls_end_in_time", together(with_timeout(45), delay(3, 45))),
    ("calls_end_in_time", together(delay(3, 30), paused("pause-agent"))),
    ("calls_end_in_time", together(delay(3, 35), paused("pause-host"))),
    ("calls_end_in_time", together(delay(3, 30), drop("swap end", "sum ", "last", "doomed"))),
    ("messages_end_in_time", together(messages(5, 6), delay(2.4, 31))),
    ("harmless_faults_complete", CRAWLING),
    (
        "run_names_culprit",
        add(record.Joining("h1 is dead", group="g", rank=0, host="h0", pid=7, at=8)),
    ),
    ("no_hang", delay(3, 61)),
    ("no_hang", delay(9, 61)),
    ("survivors_go_on", delay(9, 7)),
    ("survivors_go_on", delay(11, 7)),
    ("survivors_go_on", together(delay(9, 11), agent_stopped("h1", 4))),
    ("survivors_go_on", together(delay(9, 11), agent_stopped("h0", 4), agent_stopped("h1", 4))),
    ("survivors_go_on", together(delay(9, 11), agent_stopped("h2", 5))),
    ("survivors_go_on", together(delay(9, 29), agent_stopped("h1", 29))),
    ("everyone_rejoins", drop("whole", "both", "behind")),
    ("everyone_rejoins", change("settle", controllers_ready=False)),
    ("nothing_crashes", change("settle", crashed=["h1"])),
]


@pytest.mark.parametrize(
    "variant",
    [
        together(),
        IN_PLACE,
        FLOATS,
        BORROWED,
        LONE_BARRIER,
        lone_varying(*[safety.NOTHING] * 2),
        together(NEWER, delay(5, 5)),
        on_direct(short_bytes=8, took_s=1.1),
        outgrown(99),
        outgrown_direct(195),
        on_old_plan("pair", SURVIVORS, 3, fallback=True),
        together(frozen_with_limit(2), delay(7, 2)),
        together(delay(9, 11), agent_stopped("h1", 5)),
        unlabelled(128, short_bytes=8),
        unlabelled(129, short_bytes=65),
        relaunched(29, 30),
        together(with_timeout(45), delay(3.6, 40)),
        together(delay(3, 30), paused("pause-host")),
        together(CRAWLING, delay(7, 14.95)),
        messages(5, 6),
        together(SIX_NOT_RECEIVED, change("shrink 1", unreceived=[6])),
        messages(5, None, all_bits_set=True),
    ],
)
def test_a_right_record_passes(variant):
    events = right_record()
    variant(events)
    assert checker.violations(History(events.values())) == {}


@pytest.mark.parametrize(("promise", "doctor"), DOCTORED)
def test_a_doctored_record_is_caught(promise, doctor):
    events = right_record()
    doctor(events)
    assert promise in checker.violations(History(events.values()))


@pytest.mark.parametrize(
    "doctor",
    [
        on_direct(short_bytes=8, took_s=1.1, submitted="other"),
        together(on_direct(8, 1.1), drop("first contr", "second contr")),
    ],
)
def test_a_false_label_is_caught_under_run_too(doctor):
    events = right_record()
    doctor(events)
    history = History(events.values())
    history.under_run = {generation.group for generation in history.generations.values()}
    assert list(safety.fallbacks_labelled(history))


@pytest.mark.parametrize(("first_ended_at", "is_late"), [(0.5, True), (2, False)])
def test_a_message_waits_for_those_ahead_though_one_has_no_known_end(first_ended_at, is_late):
    sender, receiver = ({"group": "g", "rank": r, "host": f"h{r}", "pid": r} for r in (0, 1))
    events = [record.Launched("g", 2, at=0), record.Delivered(0, at=first_ended_at, **sender)]
    events += (record.Sent(0, 1, tag, tag, at=tag / 100, **sender) for tag in range(3))
    events.append(record.Received(0, 0, 2, None, at=31, **receiver))
    assert any(liveness.messages_end_in_time(History(events))) == is_late


def test_every_check_has_a_doctored_record():
    checks = {check.__name__ for check in safety.CHECKS + liveness.CHECKS}
    assert checks == {promise for promise, _ in DOCTORED}


def test_fingerprints_add_up_as_the_blocks_do():
    counts = np.array([2039])
    blocks = np.random.default_rng(1).integers(-(2**63), 2**63, (5, counts[0]))
    (whole,) = rank.digests(blocks.sum(axis=0), counts)
    assert whole == sum(rank.digests(block, counts)[0] for block in blocks) % 2**64
    assert whole != rank.digests(np.roll(blocks.sum(axis=0), 1), counts)[0]


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_float_fingerprints_count_contributions_and_show_fractions(dtype):
    counts, blocks = np.array([122]), np.empty((300, 122), dtype)
    for number, block in enumerate(blocks):
        rank.fill_floats(block, number, np.random.default_rng([1, number]))
    total = blocks.sum(axis=0, dtype=np.float32).astype(dtype)
    due = [sum(rank.digests(block, counts)[0] for block in blocks) % 2**64]
    assert rank.digests(total, counts) == due
    assert rank.digests(total + blocks[0], counts) != due
    total[0] += np.copysign(0.25, total[0])
    assert rank.digests(total, counts) != due


def test_a_line_is_read_only_once_it_is_whole(tmp_path):
    record.Writer(tmp_path, "driver")(record.Undone(1, at=1))
    reader = record.Reader(tmp_path)
    with (tmp_path / "driver.jsonl").open("a", buffering=1) as file:
        print('{"type":"Undone",', end="", file=file, flush=True)
        assert reader.new_events() == [record.Undone(1, at=1)]
        print('"number":2,"at":2}', file=file)
        assert reader.new_events() == [record.Undone(2, at=2)]
