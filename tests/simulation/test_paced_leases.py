"""Steps that wait for the root's go-ahead run in C too, in small groups and in large ones."""

from __future__ import annotations

from collections import Counter
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tests.simulation.job import Controller, Version, Violation
from tests.simulation.leases import (
    HashedLeasingHost,
    PacketJob,
    in_miniature,
    run_history,
    under_spines,
)
from tests.simulation.network import Network
from tests.simulation.test_leases import (
    MISSED,
    RANKS,
    WARM,
    finish,
    in_c,
    leased_share,
    misnamed,
    reach,
)
from timeweave.plan.api import plan_fallback
from timeweave.protocol.advice import Report
from timeweave.protocol.agree.messages import Called, Confirmation, Orders, Status, Vote
from timeweave.protocol.send.flow import Party

EITHER_SIZE = pytest.mark.parametrize("is_wide", [False, True], ids=["small", "wide"])
EITHER_KIND = pytest.mark.parametrize("can_reform", [True, False])


def new_counts(step):
    """Each rank sends as much in all at every step, as with tokens."""
    rng, ranks = np.random.default_rng(step), sum(RANKS)
    return rng.multinomial(3000, rng.dirichlet([3] * ranks), ranks)


@contextmanager
def paced_job(is_wide=False, steps=20, shape=new_counts, early_bytes=32 << 20, **options):
    with in_miniature(is_wide, early_bytes):
        workload = under_spines("all-to-all", RANKS)
        version = Version(replace(plan_fallback(workload)[0], fallback=False), "first")
        network = Network(workload.topology, 1, Controller(version), HashedLeasingHost)
        yield PacketJob(network, steps, shape, **options)


def listen(job, drops=lambda host, message: False):
    """From step WARM on, counts messages by their kind."""
    sent, job.lingers = Counter(), True
    reach(job, WARM)
    job.network.drops = lambda host, it, _: sent.update([type(it)]) or drops(host, it)
    return sent


def test_no_history_breaks_a_promise():
    tally = Counter()
    for seed in range(100, 105):
        tally[run_history(seed, tally, hashed=True)] += 1
    assert tally["leased"] > 50


@EITHER_SIZE
@EITHER_KIND
def test_late_hosts_and_refused_frames_need_no_python(is_wide, can_reform):
    with paced_job(is_wide, 40, early_bytes=2000, can_reform=can_reform, skew_s=0.005) as job:
        sent = listen(job)
        assert not any(finish(job))
        job.network.run(job.network.now + 0.3)
    assert leased_share(job) > 0.8 and sent[Called] and not sent[Status]
    assert sent[Report], "the coordinator must still hear of the job and its links"
    counters = [host.node.site.recent.counters for host in job.hosts]
    assert all(it.steps == 40 for it in counters) and sum(it.resends for it in counters) > 10


@EITHER_SIZE
@EITHER_KIND
@pytest.mark.parametrize("kind", [Called, Vote, Confirmation, Orders])
def test_the_c_makes_up_for_any_lost_word_in_a_few_milliseconds(kind, is_wide, can_reform):
    def drops(host, message):
        """All copies of each message's first sending, in two steps."""
        if type(message) is not kind or job.clients[0].number not in (WARM + 2, WARM + 3):
            return False
        name = host.index, message.committed if kind is Orders else message.step
        name += (message.witnessed, message.go_ahead) if kind is Orders else ()
        return first_s.setdefault(name, job.network.now) == job.network.now

    first_s = {}
    with paced_job(is_wide, 12, can_reform=can_reform) as job:
        sent = listen(job, drops)
        assert not any(finish(job))
    assert first_s or (kind is Confirmation and not can_reform)
    assert not sent[Status]
    assert max(job.steps[step].duration_s for step in range(WARM + 1, 12)) < 0.009


@EITHER_SIZE
def test_a_host_in_python_takes_part_in_the_others_steps(is_wide):
    for position in 0, 3:
        with paced_job(is_wide) as job:
            job.hosts[position].interference = 1
            assert not any(finish(job))
        assert leased_share(job) > 0.4
        assert max(job.steps[step].duration_s for step in range(WARM, 20)) < 0.005


def test_two_jobs_that_share_links_stay_in_python_where_advice_divides_them(monkeypatch):
    monkeypatch.setattr(Party, "job", property(lambda party: party.roster.id % 2**32))
    with paced_job(steps=10**6, skew_s=0.008) as job:
        PacketJob(job.network, 10**6, new_counts, group="other", skew_s=0.008)
        job.network.run(job.network.now + 0.5)
        before, steps = sum(host.leased_steps for host in job.hosts), len(job.steps)
        job.network.run(job.network.now + 0.1)
    assert sum(host.leased_steps for host in job.hosts) == before and len(job.steps) > steps + 5


def with_skew(is_wide=True):
    with paced_job(is_wide, skew_s=1e-3) as job:
        assert not any(finish(job))


def with_a_deaf_witness():
    """It hears no orders for a while, so the root lacks its confirmation."""
    with paced_job(True) as job:
        head = job.network.topology.head
        job.network.drops = lambda _, message, route: (
            type(message) is Orders
            and (message.committed, message.witnessed, head[route[-1]]) == (WARM, False, 2)
        )
        assert not any(finish(job))


def with_a_new_version():
    with paced_job(True, 60, skew_s=0.008) as job:
        reach(job, WARM)
        job.network.controller.publish(Version(job.network.controller.current.schedule, "second"))
        job.require(not any(finish(job)) and job.steps[59].version == "second", "it never came")


def with_a_label_that_is_lost():
    """One rank's part outgrows the version. The last host misses the orders that say so."""

    def counts(step):
        matrix = new_counts(step)
        matrix[2, 2] += 900_000 * (step == WARM)
        return matrix

    def drops(_, message, route):
        if type(message) is not Orders or not message.outgrown or head[route[-1]] != 4:
            return False
        lost_s.append(job.network.now)
        return job.network.now < lost_s[0] + 0.005

    with paced_job(True, WARM + 1, counts) as job:
        head, lost_s, labels = job.network.topology.head, [], {}
        job.lingers, job.network.drops = True, drops
        for client in job.clients:
            client.held = partial(note_label, labels, client, client.held)
        assert not any(finish(job)) and lost_s
        job.require(all(labels.values()), "a host missed the label")


def note_label(labels, client, held, step, version, fallback):
    labels[client] = fallback
    return held(step, version, fallback)


def with_a_mistake():
    with paced_job(True, shape=lambda _: 0) as job:
        misnamed(job)
        job.require(all(finish(job)), "a mistake went unnoticed")


PLANTED = {
    "returns on a commit": (
        in_c("if (has_committed && orders->witnessed)", "if (has_committed)", "words.c"),
        with_skew,
        MISSED,
    ),
    "releases on a commit": (
        in_c(".witnessed = !has_decided", ".witnessed = true", "words.c"),
        with_a_deaf_witness,
        MISSED,
    ),
    "drops a table": (
        in_c("is_plain && !answers && !rest.failed", "is_plain || answers || true", "wire.c"),
        with_a_new_version,
        "it never came",
    ),
    "answers for a step before its lease": (
        in_c("word->asks && word->step < (uint64_t)lease->first", "false", "words.c"),
        with_a_label_that_is_lost,
        "label",
    ),
    "ignores a large group's tags": (
        in_c("vote->tag == tag", "vote->tag || tag"),
        with_a_mistake,
        "a mistake went unnoticed",
    ),
}


@pytest.mark.parametrize(("plant", "story", "symptom"), PLANTED.values(), ids=PLANTED)
def test_a_planted_bug_is_caught(plant, story, symptom, monkeypatch):
    story()
    plant(monkeypatch)
    with pytest.raises(Violation, match=symptom):
        story()
