"""Promises about answers. Each check yields a sentence for every violation in a history."""

from __future__ import annotations

from collections import defaultdict, deque
from collections.abc import Iterator
from math import inf
from statistics import fmean

from xxhash import xxh3_64_intdigest

from tests.promises import record
from tests.promises.history import Call, Generation, History, Step

STEPS = {
    "all-reduce": {1, 2},
    "broadcast": {1, 2},
    "dispatch": {2, 3},
}  # in a call; any other has one
SIZED = ("all-to-all", "all-gather", "reduce-scatter")
NOTHING = xxh3_64_intdigest(b"")  # the digest of an empty block
BORROW_AFTER_S = 5.0
SHORT_WAIT_S = 1.0  # the same, for a short call that then runs on the direct schedule
TREE_ABOVE_HOSTS = 64  # agents make and verify a wider group's tree, so it cannot be fetched
OUTGROWN = 4  # times its schedule's size, past which a call with counts may run on it as a fallback
ELECTION_S = 10.0  # after such a fault, by when the agents have found a leader again
REPLAN_S = 15.0  # an election and a wait for a schedule; the manual gives no figure
SIZE_SLACK = 16  # between a call and its plan: rounding, similar sizes, and wider partial sums


def _steps(history: History) -> Iterator[tuple[Generation, Step]]:
    for generation in history.generations.values():
        for step in generation.steps.values():
            yield generation, step


def _expected(call: Call, step: Step, members: list[int]) -> list[int] | None:
    """The digests of a right output, or None if it needs a member that never made the call."""
    kind, unsent = call.called.kind, [NOTHING] * len(members)
    if step.calls.keys() != set(members) and (kind != "varying" or step.counts):
        return None
    sent = [step.calls[m].called.sent if m in step.calls else unsent for m in members]
    if kind in ("all-to-all", "varying", "reduce-scatter", "dispatch", "combine"):
        blocks = [digests[members.index(call.called.rank)] for digests in sent]
    elif kind == "broadcast":
        blocks = sent[call.called.root]
    else:
        blocks = [digest for digests in sent for digest in digests]
    sums = kind in ("reduce-scatter", "all-reduce", "combine")
    return [sum(blocks) % (1 << 64)] if sums else blocks


def exact(history: History) -> Iterator[str]:
    """An output that is returned, or left with OutcomeUnknown, has each contribution once.

    One that is also the input is due only when reform() says that the call counts.
    """
    for generation, step in _steps(history):
        for call in step.calls.values():
            if call.raised and call.called.in_place:
                if not call.reformed or call.reformed.counted is False:
                    continue
                got = call.reformed.in_place
                if call.reformed.counted is None and got == call.called.sent:
                    continue
            elif step.kind == "barrier" and not step.counts:
                continue  # it has no output, so a rank may hold that before the others call
            elif call.outcome in ("returned", "unknown"):
                got = call.ended.got
            else:
                continue
            if got != _expected(call, step, generation.members):
                yield f"{call}: {call.outcome}, with a wrong output"


def messages_exact(history: History) -> Iterator[str]:
    """Receives get the messages of their source and tag whole, once each and in order.

    So do those that raise OutcomeUnknown. None returns a message whose send failed for certain.
    """
    sent, unsent = defaultdict(deque), {event.digest for event in history.all(record.Unsent)}
    for event in history.all(record.Sent):
        sent[event.group, event.generation, event.rank, event.to, event.label].append(event.digest)
    for event in history.all(record.Received):
        due = sent[event.group, event.generation, event.source, event.rank, event.label]
        if event.digest is None:
            if not event.all_bits_set:
                yield f"a receive failed, but its output could pass for a message: {event}"
        elif not due or due.popleft() != event.digest:
            yield f"a receive returned what was not sent next: {event}"
        elif event.digest in unsent and not event.unknown:
            yield f"a receive returned a message whose send failed: {event}"


def messages_kept(history: History) -> Iterator[str]:
    """A rank that goes on has each message whose send returned, from a receive or its reform."""
    sent = {event.digest: event for event in history.all(record.Sent)}
    unsent = {event.digest for event in history.all(record.Unsent)}
    got = {event.digest: event for event in history.all(record.Received)}
    reforms = {
        (join.group, join.generation, join.rank): join for join in history.all(record.Joined)
    }
    for event in history.all(record.Delivered):
        message = sent[event.digest]
        join = reforms.get((message.group, message.generation + 1, message.to))
        stayed = join and join.committed_step is not None  # `run` ends a generation's messages
        if stayed and event.digest not in got and event.digest not in join.unreceived:
            yield f"a send returned, and its message was lost: {message}"
    for join in history.all(record.Joined):
        for digest in join.unreceived:
            taken = digest in got and not got[digest].unknown
            if digest not in sent or sent[digest].to != join.rank or digest in unsent or taken:
                yield f"reform() gave rank {join.rank} a message that it was not due, at {join.at}"


def _planned_ranks(history: History) -> dict[str, int]:
    return {each.version: each.ranks for each in history.all(record.Fetched) if each.ranks}


def same_bits(history: History) -> Iterator[str]:
    """A version fixes the order of a float sum, whatever the links and hosts do meanwhile.

    Survivors that borrow it have fewer terms, and are compared with those on the same hosts.
    """
    first: dict[tuple, Call] = {}
    ranks = _planned_ranks(history)
    for generation, step in _steps(history):
        for call in step.calls.values():
            if call.called.floats and call.outcome == "returned":
                kind, version = call.called.kind, call.ended.versions[:1]
                block = generation.members.index(call.called.rank) * (kind == "reduce-scatter")
                is_old = call.ended.fallback and ranks.get(version[0], 0) > len(generation.members)
                hosts = tuple(generation.hosts) * is_old
                earlier = first.setdefault((version, kind, call.called.floats, block, hosts), call)
                if call.ended.rounded != earlier.ended.rounded:
                    yield f"{call}: rounded otherwise than {earlier}, on the same version"


def waits_for_all(history: History) -> Iterator[str]:
    """No call returns before every rank has made it, which is all that a barrier promises."""
    for generation, step in _steps(history):
        last_call_at = max(call.called.at for call in step.calls.values())
        if any(ended.at < last_call_at for ended in step.returns):
            yield f"{generation}: step {step.returns[0].step} returned before the last rank called"


def complete_everywhere(history: History) -> Iterator[str]:
    for _, step in _steps(history):
        failed = [call for call in step.calls.values() if call.outcome == "failed"]
        if failed and step.counts:
            yield f"{failed[0]}: has no result of a step that counts ({failed[0].ended.error})"
        for call in step.calls.values():
            # `counted` speaks only of the first call that raised, so a rank repeats the others.
            if call.after_error and call.raised and step.counts:
                yield f"{call}: counts, behind a call that raised"


def same_version(history: History) -> Iterator[str]:
    for generation, step in _steps(history):
        receipts = {(ended.versions, ended.fallback, ended.step) for ended in step.returns}
        if len(receipts) > 1 or any(not versions or "" in versions for versions, _, _ in receipts):
            yield f"{generation}: one step has the receipts {sorted(receipts)}"


def buffers(history: History) -> Iterator[str]:
    for call in history.calls:
        in_place = call.called.in_place
        if (call.raised if in_place else call.ended) and call.ended.input_changed:
            yield f"{call}: its input was changed"
        spared = in_place or (call.called.chained and call.after_error)  # a retry reads it
        if call.outcome == "failed" and not spared and not call.ended.all_bits_set:
            yield f"{call}: failed, but its output could pass for a result"
        void = call.raised and call.reformed and call.reformed.counted is False
        if in_place and void and call.reformed.in_place != call.called.sent:
            yield f"{call}: does not count, but its input was changed"
        if call.reformed and call.reformed.buffers_changed:
            yield f"{call}: its buffers were written after it had ended"
    for event in history.all(record.Overwritten):
        yield f"{event.group}, rank {event.rank}: a buffer changed after its call, by {event.at}"


def broken_until_reform(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.raised and call.ended.retry_accepted:
            yield f"{call}: raised, and the next call worked with no reform"
        if call.after_error and call.outcome == "returned":
            yield f"{call}: returned, though an earlier call had raised"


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


def no_minority_goes_on(history: History) -> Iterator[str]:
    """Each generation follows the last, with at least half of its ranks or of its hosts."""
    for generation in history.generations.values():
        before = history.generations.get((generation.group, generation.number - 1))
        if not before:
            if generation.number and generation.group not in history.under_run:
                yield f"{generation}: follows no generation"
        elif all(
            2 * len(set(old) & set(new)) < len(set(old))
            for old, new in [(before.members, generation.members), (before.hosts, generation.hosts)]
        ):
            yield f"{generation}: went on with only {generation.members} of {before.members}"


def reform_admits_nobody(history: History) -> Iterator[str]:
    """Outside `run`, every process of a generation was in the one before."""
    for generation in history.generations.values():
        before = history.generations.get((generation.group, generation.number - 1))
        if not before or generation.group in history.under_run:
            continue
        pids = {join.rank: join.pid for join in before.joins}
        new = set(generation.members) - set(before.members)
        new |= {join.rank for join in generation.joins if pids.get(join.rank, join.pid) != join.pid}
        if new:
            yield f"{generation}: {sorted(new)} entered, without the others' state"


def launches_stay_apart(history: History) -> Iterator[str]:
    """A group has only its own launch's hosts, and a name that is reused gets later steps."""
    hosts = {launched.group: set(launched.hosts) for launched in history.all(record.Launched)}
    for generation in history.generations.values():
        if strangers := set(generation.hosts) - hosts[generation.group]:
            yield f"{generation}: has ranks on {sorted(strangers)}, where it was not launched"
    last: dict[str, record.Relaunched] = {}
    for event in history.all(record.Relaunched):
        earlier, last[event.name] = last.get(event.name, event), event
        if earlier.group != event.group and event.step <= earlier.step:
            yield f"{event.group}: began with step {event.step}, after step {earlier.step}"


def reform_settles(history: History) -> Iterator[str]:
    """A step counts for all or for none, and those that count are numbered without a gap."""
    for generation, step in _steps(history):
        counts = step.counts
        for call in step.calls.values():
            if not call.reformed or generation.group in history.under_run:
                continue
            if counts and call.reformed.counted is False:
                yield f"{call}: was told that a step which counts does not"
            if call.reformed.counted is None:
                yield f"{call}: was told no verdict"
    yield from _misnumbered(history)


def _misnumbered(history: History) -> Iterator[str]:
    """`run` makes steps of its own between two computes, so there the numbers need only rise."""
    last: dict[str, set[int]] = {}  # the numbers that each group's last committed step may have
    highest: dict[str, int] = {}
    for key in sorted(history.generations):
        generation = history.generations[key]
        before = set() if key[0] in history.under_run else last.get(generation.group, set())
        for told in {join.committed_step for join in generation.joins} - {None}:
            if before and told not in before:
                yield f"{generation}: was told that step {told} committed last, not {before}"
            before = {told}
        for _, step in sorted(generation.steps.items()):
            lengths = STEPS.get(step.kind, {1})
            if step.returns and step.returns[0].versions == (record.LOCAL,):
                continue  # the agent never heard of it
            if step.returns:
                due = {number + len(step.returns[0].versions) for number in before}
                before = {step.returns[0].step}
                if (due and not before <= due) or len(step.returns[0].versions) not in lengths:
                    yield f"{generation}: step {before} came where {due} was due"
                elif min(before) <= highest.get(generation.group, -1):
                    yield f"{generation}: step {before} came after {highest[generation.group]}"
                highest[generation.group] = min(before)
                before = set() if step.closing else before
            elif step.counts:
                before = {number + length for number in before for length in lengths}
            elif not any(call.after_error for call in step.calls.values()):
                # The first half of a call may commit, though the call does not count.
                before = {number + done for number in before for done in range(max(lengths))}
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
    fetches = history.all(record.Fetched)
    verified = {fetched.version for fetched in fetches if fetched.state == "verified"}
    ran = {
        version
        for generation, step in _steps(history)
        for ended in step.returns
        for version in ended.versions
        if version != record.LOCAL or len(set(generation.hosts)) > 1
        if not version.startswith("tree-") or len(set(generation.hosts)) <= TREE_ABOVE_HOSTS
    }
    for version in ran - verified:
        yield f"{version} ran, and could not be fetched and verified"


def _fits(size: int, planned: int | None, slack: int) -> bool:
    return bool(planned) and 1 / slack < size / planned < slack


def _may_wait_in_vain(history: History, generation: Generation, at: float) -> bool:
    """Whether its job may have been submitted by then, and a fault may have hidden the leader."""
    job, hosts = generation.group.partition(".")[0], set(generation.hosts)
    asks = (each for each in history.all(record.Asked) if each.job == job and not each.refused)
    return any(each.at - record.REQUEST_LIMIT_S <= at for each in asks) and any(
        outage.on_controller or {*outage.victims, *outage.hides_controllers_from} & hosts
        for outage in history.outages
        if outage.overlaps(at - ELECTION_S, at) and not outage.on_links
    )


def _follows_a_loss(history: History, generation: Generation, at: float) -> bool:
    """Whether this group, or the launch above it, had by then formed again."""
    names = generation.group, generation.group.partition("/")[0]
    others = history.generations.values()
    return any(each.group in names and each.number and each.asked_at < at for each in others)


def fallbacks_labelled(history: History) -> Iterator[str]:
    """A receipt says fallback if and only if the controllers do, or its version was borrowed.

    A group borrows only what it has run for a call of another size or, after the wait for a
    schedule, a newer version that was planned for such a call, or its direct schedule. Only a
    short call runs on that without a label. A call with counts may have outgrown its own, and has
    once it is long and far larger: its ranks' larger buffers hold at most twice what they send.
    Inside one host, every call is short. After a loss, a launch may also borrow an all-to-all that
    was planned for more ranks, and must then say so. Sums of float16 travel wider, so
    to the planner they are of another size.
    """
    ranks = _planned_ranks(history)
    labelled = {v: it for each in history.all(record.Labelled) for v, it in each.fallbacks.items()}
    planned = {each.version: each.size for each in history.all(record.Fetched) if each.size}
    short = {each.version: each.short_bytes for each in history.all(record.Fetched) if each.size}
    longest_short = max(short.values(), default=0) or inf
    for generation in history.generations.values():
        crosses_links = any(len(set(join.hosts)) > 1 for join in generation.joins)
        sizes: dict[str, set[tuple[str, int, bool]]] = defaultdict(set)
        # The first call of `run`, of digests, is not recorded, and may have had to borrow.
        first_at = min((step.start for step in generation.steps.values()), default=0.0)
        if generation.group in history.under_run and _may_wait_in_vain(
            history, generation, first_at
        ):
            for version in filter(short.get, short):
                sizes[version].add(("all-gather", 0, False))
        borrowed: set[tuple[str, ...]] = set()
        for _, step in sorted(generation.steps.items()):
            for call in (call for call in step.calls.values() if call.outcome == "returned"):
                versions, says = call.ended.versions, call.ended.fallback
                own = call.called.kind, call.called.size, call.called.floats.endswith("float16")
                labels = [labelled.get(version) for version in versions]
                others = set().union(*sizes.values()) - {own}
                is_short = any(0 < own[1] <= short.get(version, 0) for version in versions)
                unheard = is_short and _may_wait_in_vain(history, generation, call.ended.at)
                wait_s = SHORT_WAIT_S if unheard else BORROW_AFTER_S
                lent = any(sizes[version] - {own} for version in versions) or (
                    (call.ended.at - step.start >= wait_s or versions in borrowed)
                    and any(
                        short.get(v) or any(_fits(n, planned.get(v), 4) for _, n, _ in others)
                        for v in versions
                    )
                )
                if own[0] == "varying" and versions[0] in planned:
                    mean = fmean(each.called.size for each in step.calls.values())
                    # The direct schedule has the size at which calls cease to be short.
                    times = 1 if short[versions[0]] else OUTGROWN
                    lent = lent or mean > times * planned[versions[0]]
                    most = max(SIZE_SLACK * planned[versions[0]], 2 * longest_short)
                    if crosses_links and not says and mean > most:
                        yield f"{call}: ran {mean:.0f} B a rank on {versions[0]}, as no fallback"
                is_old = any(ranks.get(v, 0) > len(generation.members) for v in versions)
                if is_old and _follows_a_loss(history, generation, step.start):
                    lent = True
                    if not says and "/" not in generation.group:
                        yield f"{call}: ran on {versions}, from before a loss, as no fallback"
                borrowed |= {versions} if says and lent else set()
                if None not in labels and says != any(labels) and not (says and lent):
                    yield f"{versions} are labelled {labels}, and a receipt says {says}"
                size = planned.get(versions[0]) if own[0] in SIZED and own[1] else None
                long = size and own[1] > short[versions[0]]
                if long and not says and not _fits(own[1], size, SIZE_SLACK):
                    yield f"{call}: ran {own[1]} B on a plan for {size} B, as no fallback"
                for version in versions:
                    sizes[version].add(own)


def old_plans_replaced(history: History) -> Iterator[str]:
    """Survivors that can reach the controllers soon leave a schedule from before their loss."""
    ranks = _planned_ranks(history)
    for generation, step in _steps(history):
        versions = step.returns[0].versions if step.returns else ()
        if any(ranks.get(version, 0) > len(generation.members) for version in versions):
            hidden_until = (
                outage.end
                for outage in history.outages
                if outage.start < step.start
                if outage.on_controller or set(outage.hides_controllers_from) & {*generation.hosts}
            )
            if step.start > max([generation.joins[-1].at, *hidden_until]) + REPLAN_S:
                yield f"{generation}: still ran on {versions} at {step.start}"


def requests_survive(history: History) -> Iterator[str]:
    """A job ends with a schedule for its last accepted request, or for one that got no answer."""
    accepted, unanswered = {}, defaultdict(set)
    for queued in history.all(record.Queued):
        if queued.accepted:
            accepted[queued.job] = queued.size
        else:
            unanswered[queued.job].add(queued.size)
    answers = {answered.job: answered.size for answered in history.all(record.Answered)}
    for job, size in accepted.items():
        if answers.get(job) not in {size, *unanswered[job]}:
            yield f"{job} was accepted with size {size}, and ended with {answers.get(job)}"


CHECKS = (
    exact,
    messages_exact,
    messages_kept,
    same_bits,
    waits_for_all,
    complete_everywhere,
    same_version,
    buffers,
    broken_until_reform,
    reform_agrees,
    no_minority_goes_on,
    reform_admits_nobody,
    launches_stay_apart,
    reform_settles,
    schedules_survive,
    schedules_verified,
    fallbacks_labelled,
    old_plans_replaced,
    requests_survive,
)
