"""Short steps that run in C keep every promise, wherever Python takes them back."""

from __future__ import annotations

from collections import Counter
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from tests.simulation.history import SEEDS_A_WORKLOAD
from tests.simulation.job import Controller, Version, Violation
from tests.simulation.leases import COLLECTIVES, LeasingHost, PacketJob, on_switches, run_history
from tests.simulation.network import KEY, Network
from tests.simulation.planting import rebuilt
from timeweave.agent import ipc
from timeweave.plan.api import plan_fallback
from timeweave.protocol import datagrams
from timeweave.protocol.agree.commit import root
from timeweave.protocol.agree.messages import Confirmation, Orders, Status, Vote
from timeweave.protocol.short import library

WARM = 6  # by which step every host's C runs them
RANKS = (2, 1, 1, 2, 1)  # the first three hosts are the witnesses


@pytest.mark.parametrize("workload", range(4))
def test_no_history_breaks_a_promise(workload):
    tally = Counter()
    first = workload * SEEDS_A_WORKLOAD
    for seed in *range(first, first + 10), first + 14:  # all ten of one workload have a fatal fault
        tally[run_history(seed, tally)] += 1
    assert tally["completed"] and tally["failed in time"] and tally["leased"] > 50
    assert all(tally[stage] for stage in (library.WAITING, library.RUNNING, library.HELD))


def job_on(collective="all-to-all", steps=20, shape=lambda _: 64, latency_us=5, **options):
    workload = on_switches(collective, RANKS, latency_us=latency_us)
    version = Version(plan_fallback(workload)[0], "first")
    network = Network(workload.topology, 1, Controller(version), LeasingHost)
    return PacketJob(network, steps, shape, **options)


def reach(job, step):
    job.network.run(100, lambda: step in job.steps)


def finish(job):
    job.network.run(200, lambda: not job.running)
    assert not job.running
    return [client.failure for client in job.clients]


def leased_share(job):
    return sum(host.leased_steps for host in job.hosts) / len(job.clients) / job.step_count


def new_counts(step):
    rng, ranks = np.random.default_rng(step), sum(RANKS)
    return rng.integers(100, 900, (ranks, ranks)) * (rng.random((ranks, ranks)) < 0.9)


SHAPES = {
    "even": lambda _: 64,
    "empty": lambda _: 0,
    "in turn": lambda step: (8, 64, 200)[step % 3],
    "new counts": new_counts,
}


@pytest.mark.parametrize("can_reform", [True, False])
@pytest.mark.parametrize(
    ("collective", "shape"),
    [*(("all-to-all", name) for name in SHAPES), *((name, "in turn") for name in COLLECTIVES[1:])],
)
def test_the_c_runs_nearly_all_steps_and_telemetry_counts_each_once(collective, shape, can_reform):
    job = job_on(collective, 100, SHAPES[shape], can_reform=can_reform, skew_s=1e-4)
    job.lingers = True
    assert not any(finish(job))
    assert leased_share(job) > 0.8
    job.network.run(job.network.now + 0.3)
    for host in job.hosts:
        recent = host.node.site.recent
        assert recent.counters.steps == 100
        (trace,) = recent.traces("", host.now())
        assert {step.step for step in trace.steps} == {63, 79, 87, 95, 97, 98, 99}
    (times,) = job.hosts[0].node.site.recent.report(job.hosts[0].now()).usage.steps
    assert sum(times.counts.values()) == 100 and times.call == collective


def test_the_bytes_that_it_counts_are_those_that_python_would():
    def sent_bytes(interference):
        job = job_on(shape=new_counts)
        for host in job.hosts:
            host.interference = interference
        finish(job)
        job.network.run(job.network.now + 1)
        return [host.node.site.recent.counters.sent_bytes for host in job.hosts]

    assert sent_bytes(0) == sent_bytes(1)


def test_two_groups_of_the_same_hosts_are_leased_at_once():
    job = job_on(steps=50)
    other = PacketJob(job.network, 50, new_counts, group="other", can_reform=False)
    assert not any(finish(job) + finish(other))
    assert sum(host.leased_steps for host in job.hosts) > 0.7 * 50 * len(
        job.clients + other.clients
    )


@pytest.mark.parametrize(("steps", "skew_s"), [(1, 0.5), (40, 0.006)], ids=["one", "many"])
def test_a_vote_excuses_the_time_that_steps_of_another_group_took(steps, skew_s):
    job, votes = job_on(steps=WARM), []
    job.lingers = True
    finish(job)
    other = PacketJob(job.network, steps, lambda _: 64, group="world/0.other", skew_s=skew_s)
    finish(other)
    job.network.drops = lambda _, message, __: type(message) is Vote and votes.append(message)
    job.step_count += 1
    for client in job.clients:
        job.running.add(client)
        client.thaw()
    assert not any(finish(job))
    votes = [vote for vote in votes if RANKS[vote.source] == 1]
    for vote in votes:
        (client,) = (it for it in other.clients if it.ranks[0] == vote.last_rank)
        waited_s = sum(client.ended_s[step] - client.made_s[step] for step in range(steps))
        assert vote.arrival.last_away_us / 1e6 == pytest.approx(waited_s, rel=0.01)
    assert votes


def test_queued_calls_overlap_where_flights_are_long():
    def duration_s(interference):
        job = job_on(steps=40, latency_us=2000, queued=3)
        for host in job.hosts:
            host.interference = interference
        reach(job, WARM)
        for client in job.clients:  # a pause, in which the group is leased
            client.frozen_s = 0.0
            job.network.at(job.network.now + 0.1, client.thaw)
        assert not any(finish(job))
        return job.network.now

    assert duration_s(0) < 1.02 * duration_s(1)


def test_a_leased_step_sends_only_votes_and_confirmations():
    job, sent = job_on(shape=new_counts, steps=40), Counter()
    reach(job, 20)
    job.network.drops = lambda _, message, __: sent.update([type(message)])
    reach(job, 30)
    assert sent[Vote] and sent[Confirmation] and not sent[Status] + sent[Orders]


def test_an_idle_group_is_soon_left_alone():
    job = job_on()
    job.lingers = True
    finish(job)
    job.network.run(job.network.now + 3)
    assert not any(host.node.site.short.leases for host in job.hosts)


@pytest.mark.parametrize("kind", [Vote, Confirmation])
@pytest.mark.parametrize("can_reform", [True, False])
def test_lost_words_cost_a_step_milliseconds(kind, can_reform):
    job = job_on(can_reform=can_reform)
    job.network.drops = lambda host, message, _: (
        type(message) is kind and message.step == WARM and host.index == 1
    )
    assert not any(finish(job))
    assert job.steps[WARM].duration_s < 0.03


def test_a_new_version_takes_over_at_one_step():
    job = job_on(steps=300, skew_s=0.002)
    reach(job, WARM)
    first = job.network.controller.current
    job.network.controller.publish(Version(first.schedule, "second"))
    assert not any(finish(job))
    assert job.steps[299].version == "second" and leased_share(job) > 0.3


def misnamed(job):
    """Two labels take turns, and then one host is out of turn. The steps move no bytes."""
    for client in job.clients:

        def name(calls, is_odd=client.host.index == 3):
            label = "ab"[(calls[0].step + (is_odd and calls[0].step == 12)) % 2]
            return [replace(call, label=label) for call in calls]

        client.tamper = name


@pytest.mark.parametrize("can_reform", [True, False])
def test_calls_that_do_not_match_are_found(can_reform):
    job = job_on(shape=lambda _: 0, can_reform=can_reform)
    misnamed(job)
    assert all("calls do not match" in failure for failure in finish(job))
    assert job.steps[11].decided and not job.steps[12].decided and leased_share(job) > 0.2


def miscounted(job):
    """In one step, the last rank expects nothing from the third, so it is whole without that."""

    def forget(calls):
        if calls[-1].step != 15:
            return calls
        counts, ranks = calls[-1].counts.copy(), sum(RANKS)
        out, counts[ranks + 2] = calls[-1].out[counts[ranks + 2] :], 0
        return [*calls[:-1], replace(calls[-1], counts=counts, out=out)]

    job.clients[-1].tamper = forget


def test_counts_that_do_not_match_are_found():
    job = job_on(shape=lambda _: np.full((sum(RANKS),) * 2, 100))
    miscounted(job)
    assert all("counts do not match" in failure for failure in finish(job))
    assert job.steps[14].decided and not job.steps[15].decided and leased_share(job) > 0.4


@pytest.mark.parametrize(
    ("span", "words"),
    [
        (lambda it: ipc.Span(it.segment, (4 << 20) - 4, it.length), "outside the shared memory"),
        (lambda it: ipc.Span(it.segment + 1, it.offset, it.length), "outside the shared memory"),
        (lambda it: ipc.Span(it.segment, 2**64 - 4, it.length), "refused"),
        (lambda it: ipc.Span(it.segment, it.offset + 1, it.length), "whole elements"),
        (lambda it: ipc.Span(it.segment, it.offset, it.length - 4), "does not fit"),
    ],
)
def test_a_bad_buffer_is_refused_as_python_refuses_it(span, words):
    job = job_on("reduce-scatter")
    reach(job, WARM)
    job.network.run(100, lambda: job.clients[-1].number > WARM)

    def edit(call):
        return msgspec.structs.replace(
            call, buffers=[ipc.Buffers(it.data, span(it.out)) for it in call.buffers]
        )

    assert job.clients[-1].link.is_leased
    job.clients[-1].edit = edit
    assert all(words in failure for failure in finish(job))


def test_counts_that_change_under_a_running_step_do_not_reach_python():
    job = job_on(shape=lambda _: np.full((sum(RANKS),) * 2, 100))
    reach(job, WARM)
    client, places = job.clients[-1], []
    client.edit = lambda call: places.append(call.buffers[0].counts) or call
    job.network.run(100, lambda: bool(places))
    assert client.link.is_leased
    job.arena[places[0].offset :][: places[0].length] = 0
    client.group.settle()
    assert not any(finish(job))


def test_a_word_with_another_key_counts_for_nothing():
    job = job_on()
    reach(job, WARM)
    short, group = job.hosts[1].node.site.short, job.clients[0].group.id
    ((lease, *_),) = short.leases.values()
    vote = Vote(group, 2, lease.number, 2**64 - 1, 2**40, lease.vote.table_ready, 300, 70000, True)
    sealed = datagrams.seal(b"", datagrams.encode(vote), KEY)
    damaged = [sealed[:i] + bytes([sealed[i] ^ 1]) + sealed[i + 1 :] for i in range(len(sealed))]
    others = datagrams.seal(b"", datagrams.encode(vote), b"x" * 32), sealed + b"\0"
    for data in *damaged, *others, *(sealed[:end] for end in range(len(sealed))):
        assert not short.native.short_hear(short.address, data, len(data), 0.0)
    assert short.native.short_hear(short.address, sealed, len(sealed), 0.0)


def test_the_seal_is_blake2b_at_every_length():
    short = job_on().hosts[0].node.site.short
    for length in range(400):
        sealed = datagrams.seal(b"", np.random.default_rng(length).bytes(length), KEY)
        assert short.native.short_is_sealed(short.address, sealed, len(sealed))


# Planted bugs


def in_c(right, wrong, name="steps.c"):
    return lambda patch: patch.setattr(library, "native", rebuilt(library, name, right, wrong))


def forget_the_shared_vote(patch):
    real = root.Root.take_round
    patch.setattr(root.Root, "take_round", lambda it, step, _, last: real(it, step, False, last))


def with_skew(**options):
    assert not any(finish(job_on(skew_s=1e-3, **options)))


def with_a_slow_host():
    job = job_on(can_reform=False)
    reach(job, WARM)
    job.network.factor[2 * 4 + 1] = 0.01  # the link into the last host
    assert not any(finish(job))


def with_a_client_that_leaves():
    """Just as the others commit a step without the first two hosts, which have voted."""
    job = job_on(can_reform=False)
    head = job.network.topology.head
    job.network.drops = lambda _, message, route: (
        type(message) in (Vote, Status) and message.step >= WARM and head[route[-1]] < 2
    )
    job.network.run(100, lambda: WARM in job.steps and job.steps[WARM].decided)
    job.clients[0].leave()
    finish(job)


def with_mistakes(mistake, shape):
    job = job_on(shape=shape)
    mistake(job)
    job.require(all(finish(job)), "a mistake went unnoticed")


ALL_VOTES = "if (step->counts[VOTE] < lease->hosts) return false;"
MOST_VOTES = "if (2 * step->counts[VOTE] > lease->hosts) return true;"
WRONG_BYTES, UNNOTICED = "a receiver is wrong", "a mistake went unnoticed"
MISSED = "a reform could miss its commit"
PLANTED = {
    "votes before it is whole": (in_c("if (is_whole) hold", "hold"), with_skew, WRONG_BYTES),
    "commits on most votes": (
        in_c(ALL_VOTES, MOST_VOTES + ALL_VOTES),
        with_a_slow_host,
        WRONG_BYTES,
    ),
    "returns on one witness": (
        in_c("counts[CONFIRMATION] == lease->witnesses", "counts[CONFIRMATION]"),
        with_skew,
        MISSED,
    ),
    "confirms untold": (
        in_c(" && tell_clients(host, lease, &lease->decided)", ""),
        with_skew,
        MISSED,
    ),
    "ignores tags": (
        in_c("vote->tag == tag", "vote->tag || tag"),
        lambda: with_mistakes(misnamed, lambda _: 0),
        UNNOTICED,
    ),
    "ignores balances": (
        in_c("is_one_call && !balance", "is_one_call"),
        lambda: with_mistakes(miscounted, lambda _: np.full((sum(RANKS),) * 2, 100)),
        WRONG_BYTES,
    ),
    "the root forgets its vote": (
        forget_the_shared_vote,
        with_a_client_that_leaves,
        "both committed and failed for certain",
    ),
}


@pytest.mark.parametrize(("plant", "story", "symptom"), PLANTED.values(), ids=PLANTED)
def test_a_planted_bug_is_caught(plant, story, symptom, monkeypatch):
    story()
    plant(monkeypatch)
    with pytest.raises(Violation, match=symptom):
        story()
