"""The real protocol under seeded faults, and proof that the checks would notice a bug."""

from __future__ import annotations

import msgspec
import pytest

from tests.simulation.history import (
    OUTLASTED,
    SEEDS_A_WORKLOAD,
    run_history,
    run_workload,
    versions,
)
from tests.simulation.job import Violation
from timeweave.protocol import all_to_all, frames, member, reduce_scatter, root, step, witnesses

WORKLOADS = 30
ONCE_BROKEN = [558, 953, 1028, 1554, 2408, 2490, 3935, 4500, 5144, 12423, 37419]
ONCE_BROKEN += [43136, 85654, 91014, 110399, 109458, 115842, 186366, 200233, 200249, 204377]
ONCE_BROKEN += [446, 91026, 99625, 130939]


@pytest.mark.parametrize("workload", range(WORKLOADS))
def test_no_history_breaks_a_promise(workload):
    tally = run_workload(workload)
    assert tally["violations"] == tally[OUTLASTED] == 0
    assert tally["completed"] > 25
    assert tally["failed in time"] > 25


@pytest.mark.parametrize("seed", ONCE_BROKEN)
def test_a_history_that_once_broke_a_promise(seed):
    assert run_history(seed) != OUTLASTED


def before(patch, owner, name, meddle):
    real = getattr(owner, name)

    def meddled(self, *arguments, **keywords):
        meddle(self, *arguments)
        return real(self, *arguments, **keywords)

    patch.setattr(owner, name, meddled)


def count_repeats(patch):
    before(patch, all_to_all.AllToAll, "receive", lambda self, *_: self._seen.clear())


def sum_repeats(patch):
    def forget_who_is_in(self, header, _):
        total = self._sums.get(header.offset)
        if total and header.source in total.senders[: total.turn] != total.senders:
            total.senders = [*total.senders]
            total.senders[total.turn] = header.source

    before(patch, reduce_scatter.ReduceScatter, "receive", forget_who_is_in)


def succeed_early(patch):
    patch.setattr(step.Step, "whole", property(lambda self: self._local_done))


def commit_on_one_hosts_word(patch):
    def trust(self, status, _):
        if status.held:
            self._round.held.update(range(len(self.roster.hosts)))

    before(patch, root.Root, "_note", trust)


def return_on_one_witness(patch):
    patch.setattr(
        witnesses.Witnesses,
        "enough",
        property(lambda self: len(self._unaware) < len(self._roster.hosts)),
    )


def mix_versions(patch):
    """Every other host misses each change of version, and frames do not name theirs."""
    first = {}

    def stay(self, *_):
        if self.roster.me % 2:
            first[self] = self.table.active | first.get(self, {})
            self.table = msgspec.structs.replace(self.table, active=first[self])

    before(patch, member.Member, "_begin", stay)
    patch.setattr(step, "xxh3_64_intdigest", lambda _: 0)


def skip_checksums(patch):
    patch.setattr(frames, "checksum", lambda parts, seed: 0)


def seeds_of(collective):
    for number in range(WORKLOADS):
        if collective in (None, versions(number)[0].schedule.workload.collective):
            yield from range(number * SEEDS_A_WORKLOAD, (number + 1) * SEEDS_A_WORKLOAD)


WRONG_BYTES = "success, but a receiver is wrong"


@pytest.mark.parametrize(
    ("plant", "collective", "symptom", "side_effect"),
    [
        (count_repeats, "all-to-all", WRONG_BYTES, "still lacked data"),
        (sum_repeats, "reduce-scatter", WRONG_BYTES, None),
        (succeed_early, None, WRONG_BYTES, None),
        (commit_on_one_hosts_word, None, WRONG_BYTES, "the hosts ran different versions"),
        (mix_versions, "all-to-all", "hosts ran different versions of one step", None),
        (return_on_one_witness, None, "a call returned, and a reform could miss its commit", None),
        (skip_checksums, None, WRONG_BYTES, None),
    ],
)
def test_a_planted_bug_is_caught(plant, collective, symptom, side_effect, monkeypatch):
    """Only the history's own check counts. A `side_effect` is the protocol failing the step."""
    plant(monkeypatch)
    for seed in seeds_of(collective):
        try:
            run_history(seed)
        except Violation as violation:
            if str(violation) == symptom:
                monkeypatch.undo()
                assert run_history(seed) != OUTLASTED
                return
            assert side_effect and side_effect in str(violation)
    pytest.fail("no history showed the bug's symptom")
