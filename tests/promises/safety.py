"""Promises about answers. Each check yields a sentence for every violation in a history."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from tests.promises import record
from tests.promises.history import Call, Generation, History, Step


def _steps(history: History) -> Iterator[tuple[Generation, Step]]:
    for generation in history.generations.values():
        for step in generation.steps.values():
            yield generation, step


def _expected(call: Call, step: Step, members: list[int]) -> list[int] | None:
    """The digests of a right output, or None if some member never made the call."""
    if step.calls.keys() != set(members):
        return None
    place = 0 if call.called.kind == "all-gather" else members.index(call.called.rank)
    blocks = [step.calls[member].called.sent[place] for member in members]
    return [sum(blocks) % (1 << 64)] if call.called.kind == "reduce-scatter" else blocks


def exact(history: History) -> Iterator[str]:
    """An output that is returned, or left with OutcomeUnknown, has each contribution once."""
    for generation, step in _steps(history):
        for call in step.calls.values():
            if call.outcome not in ("returned", "unknown"):
                continue
            if call.ended.got != _expected(call, step, generation.members):
                yield f"{call}: {call.outcome}, with a wrong output"


def complete_everywhere(history: History) -> Iterator[str]:
    for _, step in _steps(history):
        failed = [call for call in step.calls.values() if call.outcome == "failed"]
        if failed and step.counts:
            yield f"{failed[0]}: has no result of a step that counts ({failed[0].ended.error})"


def same_version(history: History) -> Iterator[str]:
    for generation, step in _steps(history):
        receipts = {(ended.version, ended.fallback, ended.step) for ended in step.returns}
        if len(receipts) > 1 or any(not version for version, _, _ in receipts):
            yield f"{generation}: one step has the receipts {sorted(receipts)}"


def buffers(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.ended and call.ended.input_changed:
            yield f"{call}: its input was changed"
        if call.outcome == "failed" and not call.ended.all_bits_set:
            yield f"{call}: failed, but its output could pass for a result"
        if call.reformed and call.reformed.buffers_changed:
            yield f"{call}: its buffers were written after it had ended"


def broken_until_reform(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.raised and call.ended.retry_accepted:
            yield f"{call}: raised, and the next call worked with no reform"


def reform_agrees(history: History) -> Iterator[str]:
    for generation in history.generations.values():
        joins = generation.joins
        if len({(tuple(join.members), tuple(join.hosts)) for join in joins}) > 1:
            yield f"{generation}: its ranks disagree on the members"
        if len({join.committed_step for join in joins} - {None}) > 1:
            yield f"{generation}: its ranks disagree on the last committed step"
        ranks = [join.rank for join in joins]
        if len(set(ranks)) < len(ranks) or not set(ranks) <= set(generation.members):
            yield f"{generation}: was joined twice by one rank, or by a rank that is no member"


def reform_settles(history: History) -> Iterator[str]:
    """A step counts for all or for none, and those that count are numbered without a gap."""
    for _, step in _steps(history):
        counts = step.counts
        for call in step.calls.values():
            if not call.reformed:
                continue
            if call.reformed.rejoined != (call.reformed.generation > call.called.generation + 1):
                yield f"{call}: `rejoined` is wrong in generation {call.reformed.generation}"
            if counts and not call.reformed.counted:
                yield f"{call}: was told that a step which counts does not"

    last: dict[str, int | None] = {}  # the number of each group's last step that counts
    for key in sorted(history.generations):
        generation = history.generations[key]
        before = last.get(generation.group)
        for told in {join.committed_step for join in generation.joins} - {None}:
            if before is not None and told != before:
                yield f"{generation}: was told that step {told} committed last, not {before}"
            before = told
        for _, step in sorted(generation.steps.items()):
            if step.counts:
                due = None if before is None else before + 1
                before = step.returns[0].step if step.returns else due
                if due is not None and before != due:
                    yield f"{generation}: step {before} came where {due} was due"
        last[generation.group] = before


def schedules_survive(history: History) -> Iterator[str]:
    """What was acknowledged can be read back whole, and no job goes back to an older request."""
    sizes = {asked.version: asked.size for asked in history.all(record.Asked) if asked.version}
    fetches = history.all(record.Fetched)
    for fetched in fetches:
        excused = fetched.state == "unavailable" and not fetched.final
        if fetched.version in sizes and not excused and fetched.size != sizes[fetched.version]:
            yield f"{fetched.version} was acknowledged, and is {fetched.state} ({fetched.size} B)"
    for version in sizes.keys() - {fetched.version for fetched in fetches if fetched.final}:
        yield f"{version} was acknowledged, and not read back at the end"

    # A request that got no answer may take effect at any later time.
    acknowledged, unanswered = {}, defaultdict(set)
    for event in history.events:
        if isinstance(event, record.Asked) and event.version:
            acknowledged[event.job] = event.size
        elif isinstance(event, record.Asked):
            unanswered[event.job].add(event.size)
        elif isinstance(event, record.Read):
            size = acknowledged[event.job]
            if event.size not in {size, *unanswered[event.job]}:
                yield f"{event.job} was acknowledged with size {size}, and then had {event.size}"


def schedules_verified(history: History) -> Iterator[str]:
    for fetched in history.all(record.Fetched):
        if fetched.state in ("damaged", "invalid"):
            yield f"{fetched.version} was handed out, and is {fetched.state}"


CHECKS = (
    exact,
    complete_everywhere,
    same_version,
    buffers,
    broken_until_reform,
    reform_agrees,
    reform_settles,
    schedules_survive,
    schedules_verified,
)
