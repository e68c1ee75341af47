"""The real protocol under seeded faults, and proof that the checks would notice a bug."""

from __future__ import annotations

from functools import partial

import msgspec
import pytest

from tests.open_bugs import still_open
from tests.simulation.default_timeout import also_at_the_default
from tests.simulation.history import (
    OUTLASTED,
    SEEDS_A_WORKLOAD,
    run_history,
    run_seeds,
    run_workload,
    versions,
)
from tests.simulation.job import Violation, require
from tests.simulation.luck import with_any_luck
from tests.simulation.planting import rebuilt
from timeweave.protocol.agree.commit import member, root, shortcut, votes
from timeweave.protocol.exchange import compiled, step
from timeweave.pump import library, pump

WORKLOADS = 30
ONCE_BROKEN = [558, 953, 1028, 1554, 2408, 2490, 3935, 4500, 5144, 12423, 37419]
ONCE_BROKEN += [43136, 85654, 91014, 110399, 109458, 115842, 186366, 200233, 200249, 204377]
ONCE_BROKEN += [446, 91026, 130939, 91021, 91065, 420000772, 1300, 2409, 22900, 23900]
ONCE_BROKEN += [9851, 26539, 173811, 186308, 91085, 99643, 91066, 335941, 600399]
ONCE_BROKEN += [134611, 91989, 75264, 331991]


@pytest.mark.parametrize("workload", range(WORKLOADS))
def test_no_history_breaks_a_promise(workload):
    tally = run_workload(workload)
    assert tally["violations"] == tally[OUTLASTED] == 0
    assert tally["completed"] > 25
    assert tally["failed in time"] > 25


@pytest.mark.parametrize("seed", ONCE_BROKEN)
def test_a_history_that_once_broke_a_promise(seed):
    assert run_history(seed) != OUTLASTED


@pytest.mark.parametrize("seed", [2007, 2041])
def test_a_history_with_gateways_that_once_broke_a_promise(seed):
    require(run_history(seed, gateways=True) != OUTLASTED, OUTLASTED)


def test_no_history_with_datagrams_breaks_a_promise():
    tally = run_seeds(range(100, 140), partial(run_history, hashed=True))
    assert tally["violations"] == tally[OUTLASTED] == 0
    assert tally["completed"] > 10 and tally["failed in time"] > 10


@pytest.mark.parametrize("seed", [20254, 20306])
def test_very_slow_links_that_lose_a_fifth_of_all_datagrams_fail_no_step(seed):
    assert run_history(seed, gateways=True, hashed=True) == "completed"


@pytest.mark.parametrize(("seed", "gateways", "timeout_s"), [(99625, False, 60), (2078, True, 84)])
@also_at_the_default
def test_so_did_one_whose_steps_take_over_30_s(seed, gateways, timeout_s):
    assert run_history(seed, gateways=gateways, timeout_s=timeout_s) == "completed"


@still_open("a very slow link that keeps breaking", "^a harmless fault failed a step")
@with_any_luck
def test_a_history_whose_harmless_fault_still_fails_a_step():
    run_history(504081)


def before(patch, owner, name, meddle):
    real = getattr(owner, name)

    def meddled(self, *arguments, **keywords):
        meddle(self, *arguments)
        return real(self, *arguments, **keywords)

    patch.setattr(owner, name, meddled)


def succeed_early(patch):
    patch.setattr(step.Step, "whole", property(lambda _: True, lambda *_: None), raising=False)


def commit_on_one_hosts_word(patch):
    def trust(self, vote, arrived_s):
        for position in self._everyone:
            self.round.votes[position], self.round.called_s[position] = vote, arrived_s

    before(patch, root.Root, "on_vote", trust)


def confirm_on_most_votes(patch):
    def count(self, vote, present):
        return real(self, vote, present) or 2 * len(self._votes.get(present, ())) > self._size

    real = shortcut.Shortcut.count
    patch.setattr(shortcut.Shortcut, "count", count)


def return_on_one_witness(patch):
    patch.setattr(votes, "too_few", lambda roster, hosts, _: hosts < len(roster.hosts))


def mix_versions(patch):
    """Every other host misses each change of version, and neither frames nor votes name theirs."""
    first = {}

    def stay(self, *_):
        if self._roster.me % 2:
            first[self] = self.table.active | first.get(self, {})
            self.table = msgspec.structs.replace(self.table, active=first[self])

    before(patch, member.Member, "_begin", stay)
    patch.setattr(compiled, "xxh3_64_intdigest", lambda _: 0)


def rebuild_pump(patch, right, wrong, name="frames.c"):
    patch.setattr(pump, "native", rebuilt(library, name, right, wrong))


REPEAT = "if ((uint32_t)row->length != header->length || task->stage != WAITING) return false;"


def count_repeats(patch):
    counted = "run->progress.missing -= task && task->stage == DONE && run->progress.missing > 1;"
    rebuild_pump(patch, REPEAT, counted + REPEAT)


def sum_repeats(patch):
    summed = """for (int i = 0; task && task->stage == DONE && i < run->program->row_count; i++) {
        Buffer *sum = run->tasks[i].kept;
        if (sum && (uint32_t)run->program->rows[i].length == header->length)
            sum_add(run->program->arithmetic, sum->bytes, payload, header->length);
    }"""
    rebuild_pump(patch, REPEAT, summed + REPEAT)


def skip_checksums(patch):
    check = "header.checksum == pump->hash(frame + head, header.length, pump->seed)"
    rebuild_pump(patch, check, "true", "codes.c")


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
        (commit_on_one_hosts_word, None, WRONG_BYTES, None),
        (confirm_on_most_votes, None, WRONG_BYTES, None),
        (mix_versions, "all-to-all", "hosts ran different versions of one step", "lacked data"),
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
