"""Random commands, against a model that knows only what each command asked for.

`TIMEWEAVE_MODEL_SEEDS=40` makes a long run.
"""

import os
import random
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from itertools import product

import pytest

from tests.control.conftest import ScriptedService
from tests.control.test_operator import HOSTS, SPINES, apply, drain, fabric
from timeweave.control.api import server
from timeweave.control.planning import queue
from timeweave.control.state.catalog import TERM_KEY
from timeweave.errors import Unavailable
from timeweave.model.hostlist import compress
from timeweave.model.schedule_file import encode_schedule
from timeweave.model.workload import Workload
from timeweave.plan.api import plan
from timeweave.remote.admin import Collect, GroupRequest, JobInfo, RevisionInfo, Rollback
from timeweave.remote.connection import Refused
from timeweave.remote.messages import LinkReport

SEEDS, COMMANDS = int(os.environ.get("TIMEWEAVE_MODEL_SEEDS", "2")), 120
SIZES = 1 << 20, 2 << 20, 4 << 20  # few, so that submits share versions
PLACES = ("h0",), ("h0", "h2"), ("h1", "h3")
EVERY_HOST = tuple(HOSTS)


@dataclass(frozen=True)
class Asked:
    calls: tuple[tuple[tuple[str, ...], int, int], ...]  # hosts, size and copies
    weight: float
    has_groups: bool
    is_chosen: bool = False

    @property
    def shown(self):
        return [(compress(hosts), size, copies) for hosts, size, copies in self.calls]


def calls_of(it):
    return [(call.hosts, call.size, call.copies) for call in it.plans]


class Model:
    def __init__(self, service, draw, restart):
        self.service, self.draw, self.restart = service, draw, restart
        self.asked = {"a": {}, "b": {}}  # by job and number
        self.listed, self.now, self.collected = {}, {}, set()
        self.undo = {}  # by job, the revisions that a plain rollback may name
        self.rewired = set()  # the jobs that have had a new topology since their last revision
        self.topology, self.drained, self.seen = fabric(), set(), Counter()

    def revisions(self, name):
        path = f"/v1/jobs/{name}/revisions"
        found = self.service.call("GET", path, into=list[RevisionInfo]) if self.asked[name] else []
        return {it.number: it for it in found}

    def note(self, name, job, asked, undo=None):
        """A command has succeeded, and must have made the next revision."""
        number, had = len(self.asked[name]) + 1, self.now.get(name)
        assert (job.revision, job.weight) == (number, asked.weight)
        assert sorted(calls_of(job)) == sorted(asked.shown)
        if undo:
            self.undo[name] = {undo}
        elif not had:
            self.undo[name] = {0}
        elif replace(had, is_chosen=False) != replace(asked, is_chosen=False):
            self.undo[name] = {number - 1}
        elif job.pin or self.listed[name, number - 1].kind != "submit":
            self.undo[name].add(number - 1)  # if its pins have changed
        assert job.previous_revision in self.undo[name]
        self.rewired.discard(name)
        self.undo[name] = {job.previous_revision}
        self.asked[name][number] = self.now[name] = asked
        self.listed[name, number] = listed = self.revisions(name)[number]
        assert calls_of(listed) == asked.shown and listed.weight == asked.weight

    def check(self):
        jobs = {job.name: job for job in self.service.status().jobs}
        assert set(jobs) == set(self.now)
        for name, asked in self.now.items():
            assert sorted(calls_of(jobs[name])) == sorted(asked.shown)
            assert (jobs[name].revision, jobs[name].weight) == (len(self.asked[name]), asked.weight)
            assert {jobs[name].previous_revision} == self.undo[name]
        for name, numbers in self.asked.items():
            found = self.revisions(name)
            assert set(found) <= set(numbers)
            for number in numbers:
                if (name, number) in self.collected:
                    assert number not in found or found[number].gap
                else:
                    assert found[number] == self.listed[name, number]

    def submit(self, name):
        draw = self.draw
        places = draw.choice([(EVERY_HOST,), PLACES[:2], PLACES[1:], PLACES])
        copies = draw.choice([1, 1, 2]) if places[1:] else 1
        calls = tuple((hosts, draw.choice(SIZES), copies) for hosts in places)
        asked = Asked(calls, draw.choice([1, 1, 2]), bool(places[1:]))
        if name in self.now and draw.random() < 0.2:
            asked = replace(self.now[name], is_chosen=False)
        fields = {"size": asked.calls[0][1]}
        if asked.has_groups:
            each = ((hosts, size) for hosts, size, copies in asked.calls for _ in range(copies))
            fields = {"groups": tuple(GroupRequest("all-to-all", h, size=n) for h, n in each)}
        job = self.service.submit(name, hosts=EVERY_HOST, weight=asked.weight, **fields)
        self.note(name, job, asked)

    def publish(self, name):
        had = self.now.get(name, Asked(((EVERY_HOST, 0, 1),), 1, False))
        calls, at = list(had.calls), self.draw.randrange(len(had.calls))
        hosts, size, _ = calls[at] = calls[at][0], self.draw.choice(SIZES), calls[at][2]
        numbers = tuple(self.topology.index[host] for host in hosts)
        workload = Workload(self.topology, "all-to-all", numbers, (1,) * len(hosts), size)
        file = encode_schedule(plan(workload)[0])
        try:
            job = self.service.call("POST", f"/v1/schedules?job={name}", file, into=JobInfo)
        except Refused as refusal:
            assert any(spine in str(refusal) for spine in self.drained), refusal
        else:
            self.note(name, job, replace(had, calls=tuple(calls), is_chosen=True))

    def roll_back(self, name):
        kept = [n for n in self.asked[name] if (name, n) not in self.collected] or [1]
        anything = self.draw.randint(0, len(self.asked[name]) + 1)
        to = self.draw.choice([None, None, anything, *self.draw.choices(kept, k=3)])
        (number,) = self.undo.get(name, {0}) if to is None else {to}
        asked = self.asked[name].get(number)
        try:
            request = Rollback(job=name, to=to)
            job = self.service.call("POST", "/v1/schedules/rollback", request, into=JobInfo)
        except Refused as refusal:
            if "a new topology and new schedules" in str(refusal):
                assert to is None and name in self.rewired
            elif (name, number) in self.collected:
                assert "collected" in str(refusal)
            elif asked:
                is_gone = any(word in str(refusal) for word in (*self.drained, "lacks"))
                assert asked.is_chosen and is_gone, refusal
            self.seen["refused"] += 1
            return
        assert asked and job.returned_to == number and (name, number) not in self.collected
        assert not (asked.is_chosen and job.replanned) and bool(job.pin) != bool(job.replanned)
        self.note(name, job, asked, undo=number * (to is None))
        self.seen["replanned" if job.replanned else "pinned"] += 1

    def remove(self, name):
        self.service.call("DELETE", f"/v1/jobs/{name}")
        self.now.pop(name, None)
        self.undo.pop(name, None)

    def collect(self, _):
        stored = [it["version"] for it in self.service.call("GET", "/v1/schedules")]
        named = self.draw.sample(stored, min(len(stored), self.draw.randrange(2)))
        with suppress(Refused):  # it is in use
            request = Collect(named, 0 if named else self.draw.randrange(12))
            gone = self.service.call("POST", "/v1/schedules/collect", request)["collected"]
            for row, listed in self.listed.items():
                if any(call.version in gone for call in listed.plans):
                    self.collected.add(row)

    def drain(self, _):
        spine = self.draw.choice(
            [it.name for it in self.topology.switches if it.name in SPINES[1:]]
        )
        drain(self.service, spine, undo=spine in self.drained)
        self.drained ^= {spine}

    def rewire(self, _):
        self.topology = fabric(self.draw.randint(2, 3), self.draw.randint(2, 3))
        apply(self.service, self.topology)
        self.rewired.update(self.now)

    def slow_a_link(self, _):
        link, factor = self.draw.randrange(len(self.topology.rate)), self.draw.choice([0.3, 1.0])
        self.service.call("POST", "/v1/links", LinkReport(self.topology.wiring, {link: factor}))

    def run(self):
        weights = {self.submit: 25, self.roll_back: 32, self.publish: 10, self.remove: 2}
        weights |= {self.collect: 5, self.drain: 8, self.rewire: 6, self.slow_a_link: 4}
        weights |= {lambda _: self.service.settle(): 5, lambda _: self.restart(): 1}
        for command in self.draw.choices(list(weights), list(weights.values()), k=COMMANDS):
            command(self.draw.choice("aab"))
            self.check()


def losing_answers(monkeypatch, should_lose, should_end_term):
    """The change is stored, but its caller must try again, perhaps in another term."""

    async def answer(entry, leader, request, answer=server._answer):
        outcome = await answer(entry, leader, request)
        if entry.method != "GET" and should_lose():
            await leader.catalog.settle()
            if should_end_term():
                await leader.catalog.store.commit({TERM_KEY: b"another leader's"}, {})
                await leader.catalog.settle()
            raise Unavailable("lost")
        return outcome

    monkeypatch.setattr(server, "_answer", answer)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_rollback_gives_exactly_the_named_revisions_request(tmp_path, monkeypatch, seed):
    def restart():
        running.close()
        running.enter_context(service.running())

    service, losses = ScriptedService(tmp_path, fabric()), random.Random(seed)
    monkeypatch.setattr(queue, "CALM_S", 0.0)
    losing_answers(monkeypatch, lambda: losses.random() < 0.1, bool)
    with ExitStack() as running:
        restart()
        (model := Model(service, random.Random(seed), restart)).run()
        restart()
        model.check()
    assert model.seen["pinned"] and model.seen["refused"]


def test_a_command_whose_answer_is_lost_makes_one_revision(tmp_path, monkeypatch):
    def once(*request):
        losses.append(True)
        job = service.call(*request, into=JobInfo)
        assert not losses
        numbers.append(job.revision)
        return job

    service, losses, numbers = ScriptedService(tmp_path, fabric()), [], []
    ends_term = iter(it for it, _ in product([False, True], range(5)))
    losing_answers(monkeypatch, lambda: losses and losses.pop(), lambda: next(ends_term))
    with service.running():
        for size in SIZES[:2]:
            request = {"collective": "all-to-all", "hosts": HOSTS, "size": size}
            first = once("PUT", "/v1/jobs/train", request)
            file = service.call("GET", f"/v1/schedules/{first.version}", into=bytes)
            once("POST", "/v1/schedules?job=train", file)
            once("POST", "/v1/schedules/rollback", Rollback(first.version))
            once("POST", "/v1/schedules/rollback", Rollback(job="train"))
            drain(service, "s0")
            back = Rollback(job="train", to=first.revision)
            assert once("POST", "/v1/schedules/rollback", back).replanned
            drain(service, "s0", undo=True)
        listed = [it["number"] for it in service.command("job", "revisions", "train")]
    assert numbers == listed == list(range(1, 11))
