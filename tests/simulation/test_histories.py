"""The real protocol under seeded faults, and proof that the checks would notice a bug."""

from __future__ import annotations

import re

import pytest

from tests.simulation.history import OUTLASTED, SEEDS_A_WORKLOAD, run_history, run_workload
from tests.simulation.job import Violation
from timeweave.protocol import all_to_all, frames, member, reduce_scatter, root, step

WORKLOADS = 30
ONCE_BROKEN = [558, 953, 1028, 1554, 2408, 2490, 3935, 4500, 5144, 12423, 37419]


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


def mix_versions(patch):
    """Hosts switch as soon as they have a slice, and neither frames nor the root notice."""

    def switch(self, *_):
        for version in set(self.table.coming) & self._site.slices.keys():
            active = dict.fromkeys(self.table.active, version)
            self.table = type(self.table)(self.table.revision, active, self.table.coming)

    before(patch, member.Member, "_begin", switch)
    patch.setattr(step, "xxh3_64_intdigest", lambda _: 0)


def skip_checksums(patch):
    patch.setattr(frames, "checksum", lambda parts, seed: 0)


@pytest.mark.parametrize(
    ("plant", "symptom"),
    [
        (count_repeats, "receiver is wrong|harmless fault"),
        (sum_repeats, "receiver is wrong"),
        (succeed_early, "receiver is wrong"),
        (commit_on_one_hosts_word, "receiver is wrong"),
        (mix_versions, "different versions"),
        (skip_checksums, "receiver is wrong"),
    ],
)
def test_a_planted_bug_is_caught(plant, symptom, monkeypatch):
    plant(monkeypatch)
    for seed in range(WORKLOADS * SEEDS_A_WORKLOAD):
        try:
            run_history(seed)
        except Violation as violation:
            if re.search(symptom, str(violation)):
                return
            # The root's own check of versions can trip over this bug before any rank returns.
            assert plant is commit_on_one_hosts_word and "ran different versions" in str(violation)
    pytest.fail("no history showed the bug's symptom")
