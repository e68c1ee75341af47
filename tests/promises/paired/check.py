"""What is wrong with one testbed's record.

A shard is lost only if both of its holders are killed in one episode, with no step committed in
between. Only then may the job load its checkpoint. Otherwise it may go back by one step.

A job that must be launched again, because the controllers refuse its reform, is a violation too.
The driver goes on from its checkpoint, so that the rest of the faults are still checked.
"""

from __future__ import annotations

from collections.abc import Iterator
from itertools import pairwise

from tests.promises.paired.job import Event, undisturbed


class Holders:
    """Whether a shard has been lost in this episode. Opposite hosts keep each other's copies."""

    def __init__(self) -> None:
        self.have_lost_a_shard = False
        self._hosts: dict[int, Event] = {}  # each rank's last step in its latest generation
        self._alone: dict[str, int] = {}  # hosts with only copies, and since which generation

    def note(self, event: Event) -> None:
        if event["what"] == "episode":
            self.have_lost_a_shard, self._alone = False, {}
        elif event["what"] == "refused":
            self.have_lost_a_shard, self._hosts = True, {}
        elif event["what"] == "computes":
            last, generation = self._hosts.get(event["rank"], event), event["generation"]
            if generation == last["generation"] and event["step"] > last["step"]:
                self._alone = {host: its for host, its in self._alone.items() if its >= generation}
            self._hosts[event["rank"]] = event if generation >= last["generation"] else last
        elif event["what"] == "fault" and event["kind"] == "kill":
            self.have_lost_a_shard |= event["host"] in self._alone
            ring = sorted(each["host"] for each in self._hosts.values())
            if event["host"] in ring:
                opposite = ring[ring.index(event["host"]) - len(ring) // 2]
                self._alone[opposite] = max(each["generation"] for each in self._hosts.values())


def spoiled_chores(events: list[Event]) -> Iterator[str]:
    """An operator's work fails no call and repeats no step, in an episode with no host's fault."""
    is_harmless, steps = False, {}
    for event in events:
        what = event["what"]
        if what == "episode":
            is_harmless = event.get("is_harmless", False)
        elif what == "restored" and event["got"] != event["saved"]:
            yield f"a job's revisions are not the backup's: {event}"
        elif what in ("failure", "declined") and is_harmless:
            yield f"something failed with no fault: {event}"
        elif what == "moved" and is_harmless and event["host"] in event["hosts"]:
            yield f"a host still has ranks after its move: {event}"
        elif what == "computes":
            if is_harmless and event["step"] != steps.get(event["rank"], -1) + 1:
                yield f"a step was repeated or skipped with no fault: {event}"
            steps[event["rank"]] = event["step"]


def violations(events: list[Event]) -> Iterator[str]:
    size = next((event["size"] for event in events if event["what"] == "launch"), None)
    if size is None:
        yield "the job was never launched"
        return
    yield from spoiled_chores(events)
    right, model, holders = [], undisturbed(size), Holders()
    latest = generation = 0
    for event in events:
        what, step = event["what"], event.get("step", 0)
        holders.note(event)
        if what in ("raised", "stuck"):
            yield f"a living job has stopped: {event}"
        elif what == "refused":
            generation = 0
            yield f"its reform was refused, so it had to be launched again: {event}"
        elif what == "crashed":
            yield f"a node has ended with no fault: {event}"
        elif what == "loaded":
            latest = step
            if not holders.have_lost_a_shard:
                yield f"it loaded its checkpoint while living processes held its state: {event}"
        elif what in ("computes", "finished"):
            while len(right) <= step:
                right.append(next(model))
            if event["digest"] != right[step][event["rank"]]:
                yield f"a state differs from that of an undisturbed run: {event}"
            # A rank that has just woken may still be in an earlier generation.
            if event["generation"] >= generation:
                if step < latest - 1:
                    yield f"it went back from step {latest}: {event}"
                latest, generation = max(latest, step), event["generation"]
    ends = sorted((e["rank"], e["step"]) for e in events if e["what"] == "finished")
    if not ends or ends != [(rank, ends[0][1]) for rank in range(size)]:
        yield f"not every rank finished once and at one step: {ends}"


def longest_stop_s(events: list[Event]) -> float:
    times_s = (e["at"] for e in events if e["what"] == "computes" and e["rank"] == 0)
    return max((later - earlier for earlier, later in pairwise(times_s)), default=0)
