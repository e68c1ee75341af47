"""Random programs, against a model that makes their calls one at a time.

A round mixes calls and messages on a few buffers, in a group and a subgroup. A rank waits for a
call before it gives that call's buffer to the other group, unless its mishap is an `overlap`. Most
rounds have a mishap, and end in a reform.
`python -m tests.client.simulation.mixed N [FIRST]` runs many.
"""

from __future__ import annotations

import contextlib
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from tests.client.simulation import story
from tests.client.simulation.programs import Stage, staged
from tests.simulation.job import require
from timeweave import CollectiveError, OutcomeUnknown, UnwrittenResult
from timeweave.agent import clients

RANKS, BUFFERS, ROUNDS = 3, 3, 5
MISHAPS = None, None, "exception", "abort", "timeout", "doubt", "doubt", "crash", "overlap"
MARK = -1


class Call(NamedTuple):
    kind: str
    in_subgroup: bool
    blocks: bool
    source: int  # of a message or a broadcast
    target: int
    data: int  # buffers
    out: int

    def reads(self, rank: int) -> bool:
        return self.kind == "sum" or rank == self.source

    def writes(self, rank: int) -> bool:
        if self.kind == "message":
            return rank == self.target
        return self.kind == "sum" or rank != self.source

    def is_in_place(self, rank: int) -> bool:
        return self.kind != "message" and self.data == self.out and self.writes(rank)

    def shares_a_buffer(self, other: Call, rank: int) -> bool:
        def overwrites(one: Call, two: Call) -> bool:
            used = {two.data} if two.reads(rank) else set()
            return one.writes(rank) and one.out in used | ({two.out} if two.writes(rank) else set())

        return overwrites(self, other) or overwrites(other, self)


class Round:
    def __init__(self, random: Random) -> None:
        self.calls = [_draw_call(random) for _ in range(random.choice([1, 3, 6, 9]))]
        self.mishap, self.victim = random.choice(MISHAPS), random.randrange(RANKS)
        self.at = random.randrange(len(self.calls))
        self.first = np.array(random.sample(range(1000), RANKS * BUFFERS)).reshape(RANKS, -1)
        self.verdicts: dict[int, set[bool]] = {}
        self.decisions = 0

        state, self.results, self.before = self.first.copy(), [], []
        for call in self.calls:
            self.before.append(state.copy())
            self.results.append(sum(state[r, call.data] for r in range(RANKS) if call.reads(r)))
            state[list(filter(call.writes, range(RANKS))), call.out] = self.results[-1]

    def check(self, rank: int, counts: dict[int, bool], buffers: np.ndarray) -> None:
        """`counts` says which of this rank's calls have taken effect here."""
        expected, needed = [{each} for each in self.first[rank].tolist()], set()
        for index, call in ((index, self.calls[index]) for index in counts):
            if counts[index] and call.writes(rank):
                require(call.out not in needed, f"call {index} overwrote a failed call's input")
                expected[call.out] = {self.results[index]}
            elif not counts[index]:
                needed |= {call.data} if call.reads(rank) else set()
                if call.writes(rank) and call.out not in needed:
                    expected[call.out] |= {MARK, self.results[index]}
        is_right = all(value in its for value, its in zip(buffers[:, 0], expected, strict=True))
        require(is_right, f"rank {rank} has {buffers[:, 0]} for {expected}: {counts}, {self.calls}")


def _draw_call(random: Random) -> Call:
    kind = random.choice(["sum", "broadcast", "message", "message"])
    data, out = random.choices(range(BUFFERS), k=2)
    manner = random.random() < 0.4, random.random() < 0.25
    ends = random.sample(range(RANKS), 2)
    return Call(kind, *manner, *ends, data, data if kind == "broadcast" else out)


def _make(group, call: Call, tag: int, buffers: np.ndarray):
    data, out, calls = buffers[call.data], buffers[call.out], group if call.blocks else group.start
    if call.kind == "sum":
        return calls.all_reduce(out, data)
    if call.kind == "broadcast":
        return calls.broadcast(data, call.source)
    if group.rank == call.source:
        return (group.send if call.blocks else group.isend)(data, call.target, tag)
    return (group.recv if call.blocks else group.irecv)(out, call.source, tag)


def _refuses(holder, name: str) -> bool:
    try:
        getattr(holder, name)
    except UnwrittenResult:
        return True
    return False


class Player:
    """One rank in one round."""

    def __init__(self, stage: Stage, group, its: Round, buffers: np.ndarray) -> None:
        self.stage, self.group, self.round, self.buffers = stage, group, its, buffers
        self.mishap = its.mishap if group.rank == its.victim else None
        self.made: dict[int, object] = {}  # a handle, a receipt or an error
        self.meant: int | None = None  # the call that it would repeat

    def play(self) -> None:
        its, group, outcome = self.round, self.group, None
        self.buffers[:, 0] = its.first[group.rank]
        try:
            with group.subgroup(range(RANKS)) as part:
                self._make_calls(part)
        except (CollectiveError, TimeoutError) as error:
            require(its.mishap, f"a round with no mishap failed: {error}")
            outcome = group.reform()
            self._check_counted(outcome)
        if its.mishap and not outcome:
            self.stage.sleep(5)
            outcome = group.reform()
        self._take_results(outcome)
        self._judge(outcome.unreceived + outcome.unreceived_in_subgroups if outcome else ())

    def _unwritten(self) -> list[int]:
        """The in-place calls that have raised, and count."""
        calls, rank = self.round.calls, self.group.rank
        raised = (index for index in self.made if self._error(index) and self._counts(index))
        return [index for index in raised if calls[index].is_in_place(rank)]

    def _check_counted(self, outcome) -> None:
        """A program that asks only this takes every result from its buffer."""
        try:
            told = bool(outcome.counted)
        except OutcomeUnknown:
            require(len(self.round.calls) > 1, "the manual's loop has no answer")
        except UnwrittenResult:
            require(self._counts(self.meant) and self._unwritten(), "`counted` raised needlessly")
        else:
            require(told == self._counts(self.meant), f"call {self.meant} was told {told}")
            require(self.meant not in self._unwritten(), "`counted` hid an unwritten result")

    def _take_results(self, outcome) -> None:
        its, rank, unwritten = self.round, self.group.rank, self._unwritten()
        for index in filter(self._error, self.made):
            call, error = its.calls[index], self._error(index)
            if self._counts(index) and call.writes(rank):
                require(error.result[0] == its.results[index], f"call {index}'s result is wrong")
            if index in unwritten:
                held = self.buffers[call.out]
                require(held[0] == its.before[index][rank, call.out], f"call {index} was written")
                require(_refuses(error, "counted"), "`error.counted` hid an unwritten result")
                held[:] = error.result
        hides = any(not its.calls[index].in_subgroup for index in unwritten)
        require(not hides or _refuses(outcome, "committed_step"), "a step hid an unwritten result")

    def _make_calls(self, part) -> None:
        its, rank = self.round, self.group.rank
        for index, call in enumerate(its.calls):
            self.meant = index
            if index == its.at:
                self._meet_mishap()
            if call.reads(rank) or call.writes(rank):
                if self.mishap != "overlap":
                    self._wait_for_the_other_group(call)
                self.meant = index
                try:
                    group = part if call.in_subgroup else self.group
                    self.made[index] = made = _make(group, call, index, self.buffers)
                except CollectiveError as error:
                    self.made[index] = error
                    raise
                is_timed = self.mishap == "timeout" and not call.blocks and call.kind != "message"
                if index == its.at and is_timed and not made.join(1):
                    group.abort("it takes too long")
                    raise TimeoutError
        for index, made in self.made.items():
            self.meant = index
            if hasattr(made, "wait"):
                made.wait()

    def _wait_for_the_other_group(self, call: Call) -> None:
        for index, made in self.made.items():
            earlier = self.round.calls[index]
            is_other = earlier.in_subgroup != call.in_subgroup and hasattr(made, "wait")
            if is_other and earlier.shares_a_buffer(call, self.group.rank):
                self.meant = index
                made.wait()

    def _meet_mishap(self) -> None:
        cluster, host = self.stage.cluster, f"h{self.group.rank}"
        if self.mishap == "abort":
            self.group.abort()
        if self.mishap in ("abort", "exception"):
            raise TimeoutError
        if self.mishap == "crash":
            cluster.agents[host].die()
            cluster.start_agent(host)
        if self.round.mishap == "timeout" and not self.mishap:
            self.stage.sleep(self.stage.kernel.random.choice([0.99, 2]))

    def _error(self, index: int | None) -> CollectiveError | None:
        """Without the look at it that `error` notes for the next reform."""
        made = self.made.get(index)
        if isinstance(getattr(made, "outcome", None), CollectiveError):
            return made._error()
        return made if isinstance(made, CollectiveError) else None

    def _counts(self, index: int | None) -> bool:
        if not (error := self._error(index)):
            return bool(getattr(made := self.made.get(index), "outcome", made))
        with contextlib.suppress(OutcomeUnknown):
            return error.result is not None
        return False

    def _judge(self, unreceived) -> None:
        its, rank = self.round, self.group.rank
        handed = {each.tag: np.frombuffer(each.data, np.int64)[0] for each in unreceived}
        counts = {index: self._counts(index) for index in self.made}
        for index, value in handed.items():
            require(value == its.results[index] and not counts.get(index), "a wrong message")
        for index, call in enumerate(its.calls):
            if call.reads(rank) or call.writes(rank):
                verdicts = its.verdicts.setdefault(index, set())
                verdicts.add(counts.get(index, False) or index in handed)
                require(len(verdicts) == 1, f"two verdicts on call {index}: {call}")
        its.check(rank, counts, self.buffers)


def run_story(seed: int) -> None:
    random = Random(f"mixed {seed}")
    rounds, latest = [Round(random) for _ in range(ROUNDS)], {}

    def work(group) -> None:
        buffers = np.zeros((BUFFERS, 1), np.int64)
        for number, its in enumerate(rounds):
            stage.sleep(start_s + 100 * number + 5 - stage.kernel.now())
            latest[f"h{group.rank}"] = its
            Player(stage, group, its, buffers).play()

    def decided(client, step, real=clients.Connection.decided) -> bool:
        """From some step on, only the victim hears of commits."""
        its = latest[host := client._node.site.host]
        its.decisions += 1
        if its.mishap != "doubt" or its.decisions <= 2 * its.at or host == f"h{its.victim}":
            return real(client, step)
        stage.cluster.world.after(1, client._member._end, "a link is dead", ())
        return False

    with staged(RANKS, seed) as stage, patch.object(clients.Connection, "decided", decided):
        start_s = stage.kernel.now()
        ends = stage.results(stage.launch(work, range(RANKS)), within_s=100 * ROUNDS)
        require(ends == [None] * RANKS, f"the programs ended with {ends}")


if __name__ == "__main__":
    story.main(run_story)
