"""Which of a loop's own variables stop a resume, and when. No process is started.

Each loop is run twice: from step 0, and from step 6 with what the first run had noted by then.
"""

import time
from collections import defaultdict, deque
from pathlib import Path
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from timeweave.client.torch.job.search import is_variable  # noqa: E402
from timeweave.client.torch.job.variables import Variables  # noqa: E402

RESUME, LOSSES = 6, [5.5, 3.5, 1.5, 2.5, 4.5, 6.5, 7.5, 8.5]
BEFORE, AFTER, NEVER = "before its step", "after its step", "never"
EXPECTED, NAMED = {}, []


def verdict(loop, unchecked=(), is_moved=False):
    """When the resume is stopped, and what the error or the advice says."""
    seen = SimpleNamespace(noted={}, digests=[], advice="", refusal="", stale=())

    def steps(first):
        variables = Variables(noted := dict(seen.noted), {})
        variables.find([seen, *NAMED], unchecked, is_step_read=True)
        if first and is_moved:
            variables.take_along()
        seen.refusal, seen.stale = variables.refusal(first, 0), variables.stale
        for number in range(first, RESUME + 1):
            if number == RESUME:
                seen.noted = dict(noted)
            yield number
            if first:
                variables.catch_up(lambda now: [k for k, it in now if it != seen.digests[0][k]])
            digests, advice = variables.update()
            seen.advice += advice
        seen.digests.append(dict(digests))

    loop(steps(0), 0)
    loop(steps(RESUME), RESUME)
    if seen.refusal:
        assert seen.advice, "the healthy job was not told"
        return BEFORE, seen.refusal
    differing = [it for it in seen.stale if seen.digests[0][it] != seen.digests[1][it]]
    return AFTER if differing else NEVER, " ".join(differing)


def stopped(when, label=""):
    def note(loop):
        EXPECTED[loop] = when, label
        return loop

    return note


@stopped(BEFORE, "`running`")
def running_loss(steps, _):
    running = 0.0
    for step in steps:
        running += LOSSES[step]
        if step % 4 == 3:
            running = 0.0


@stopped(BEFORE, "`best`")
def best_score(steps, _):
    best = None
    for step in steps:
        if best is None or LOSSES[step] < best - 0.1:
            best = LOSSES[step]


@stopped(BEFORE, "`scores['best']`")
def best_score_in_a_dict(steps, _):
    scores = {"best": 9.0, "last": 0.0}
    for step in steps:
        scores["last"] = LOSSES[step]
        scores["best"] = min(scores["best"], scores["last"])


@stopped(BEFORE, "`counts`")
def counts_by_any_key(steps, _):
    counts = defaultdict(int)
    for step in steps:
        counts[step % 2] += 1


@stopped(BEFORE, "`counts['tokens']`")
def counts_by_one_key(steps, _):
    counts = defaultdict(int)
    for _ in steps:
        counts["tokens"] += 1


@stopped(BEFORE, "`recent`")
def history(steps, _):
    recent = deque(maxlen=3)
    for step in steps:
        recent.append(LOSSES[step])


@stopped(BEFORE, "`average`")
def average_in_a_tensor(steps, _):
    average = torch.zeros(2)
    for step in steps:
        average.mul_(0.9).add_(LOSSES[step])


class Stopping:
    best = 9.0

    def __init__(self):
        self.waited = 0

    def __call__(self, loss):
        if loss < self.best:
            self.best, self.waited = loss, 0
        else:
            self.waited += 1


@stopped(BEFORE, "`stopping.best`, `stopping.waited`")
def helper_object(steps, _):
    stopping = Stopping()
    for step in steps:
        stopping(LOSSES[step])


class Learner:
    def __init__(self):
        self.tokens, self.loss, self.total = 0, 0.0, 0.0

    def step(self, number):
        self.loss, self.total = LOSSES[number], 0.0
        for _ in range(2):
            self.total += self.loss
        self.log()

    def log(self):
        return self.loss, self.total

    def count(self):
        self.tokens += 8

    def fit(self, steps, counts):
        for step in steps:
            self.step(step)
            if counts:
                self.count()


@stopped(BEFORE, "variable `self.tokens` of")
def trainer_that_counts(steps, _):
    Learner().fit(steps, counts=True)


@stopped(NEVER)
def trainer_that_overwrites(steps, _):
    Learner().fit(steps, counts=False)


class Meter:
    total = 0.0

    def reset(self):
        self.total = 0.0

    def add(self, value):
        self.total += value


class Warming:
    def __init__(self):
        self.number, self.meter = 0, Meter()

    def rate(self):
        return 0.1 if self.number < 4 and self.meter.total > 1 else 1

    def step(self, number):
        self.number = number
        self.meter.reset()
        self.meter.add(LOSSES[number])
        self.rate()


@stopped(NEVER)
def one_method_writes_what_another_reads(steps, _):
    train = Warming().step
    for step in steps:
        train(step)


@stopped(BEFORE, "`add.__self__.total`")
def meter_that_is_seldom_reset(steps, _):
    meter = Meter()
    add, reset = meter.add, meter.reset
    for step in steps:
        add(LOSSES[step])
        if step % 4 == 3:
            reset()


@stopped(AFTER, "kept")
def keeps_its_last_files(steps, _):
    kept = []
    for step in steps:
        kept.append(Path(str(step)))


@stopped(NEVER)
def keeps_futures(steps, _):
    futures = []
    for _ in steps:
        futures.append(object())


@stopped(BEFORE, "`losses`")
def keeps_many_tensors(steps, _):
    losses = []
    for step in steps:
        losses += torch.full([20], step).unbind()


@stopped(BEFORE, "`saves`")
def closure(steps, _):
    def save():
        nonlocal saves
        saves += 1

    saves = 0
    for _ in steps:
        save()


@stopped(BEFORE, "`best`")
def script(steps, _):
    source = (
        "def evaluate():\n"
        "    global best\n"
        "    if loss < best: best = loss\n"
        "best, loss = 9.0, 0.0\n"
        "for step in steps:\n"
        "    loss = LOSSES[step]\n"
        "    evaluate()\n"
    )
    exec(source, {"__name__": "__main__", "steps": steps, "LOSSES": LOSSES})


@stopped(BEFORE, "`total`")
def calls_next_itself(steps, _):
    total = 0
    while (step := next(steps, None)) is not None:
        total += step


@stopped(NEVER)
def flag_that_one_step_sets(steps, _):
    is_frozen = False
    for step in steps:
        if step == 2 and not is_frozen:
            is_frozen = True


@stopped(NEVER)
def prints_a_score_that_is_seldom_new(steps, _):
    score = None
    for step in steps:
        if step % 5 == 0:
            score = LOSSES[step]
        repr(score)


@stopped(BEFORE, "`callbacks[0].best`")
def callbacks_in_a_list(steps, _):
    callbacks = [Stopping()]
    for step in steps:
        for callback in callbacks:
            callback(LOSSES[step])


class Wrapper(Stopping):
    def state_dict(self):
        return self.waited


@stopped(BEFORE, "the variable `wrapper.best` of")
def named_object_that_saves_only_a_part(steps, _):
    NAMED[:] = [wrapper := Wrapper()]
    for step in steps:
        wrapper(LOSSES[step])


@stopped(NEVER)
def sets_its_first_value_again(steps, _):
    is_odd = False
    for step in steps:
        repr(is_odd)
        is_odd = step % 2 == 1


@stopped(BEFORE, "`best`")
def passes_the_time_to_its_score(steps, _):
    best = 9.0
    for step in steps:
        loss = min(LOSSES[step], time.time())
        if loss < best:
            best = loss


@stopped(NEVER)
def catches_up(steps, _):
    added, epoch, stage, done = False, -1, 0, []
    for step in steps:
        if step >= 2 and not added:
            added = True
        if step // 4 != epoch:
            epoch = step // 4
        while stage < step // 2:
            stage += 1
        for at in 1, 3:
            if step >= at and at not in done:
                done.append(at)


@stopped(NEVER)
def derives_from_the_first_step(steps, first):
    tokens = 8 * first
    for _ in steps:
        tokens += 8


@stopped(NEVER)
def writes_before_it_reads(steps, _):
    loss, score, total, metrics, parts = None, None, 0.0, {"loss": 0.0}, []
    for step in steps:
        total = 0.0
        parts.clear()
        for _ in range(2):
            loss = LOSSES[step]
            total += loss
            parts.append(loss)
        metrics["loss"] = loss
        if step == 2:
            score = total
            repr(score)
        repr((loss > 9, metrics["loss"] > 9, sum(parts)))
    repr(score)


@stopped(NEVER)
def times_itself(steps, _):
    due_s = 0.0
    last_s, spent_s, stamp, stamps = time.monotonic(), 0.0, 0, []
    for _ in steps:
        spent_s += time.monotonic() - last_s
        now_s, now = time.monotonic(), time.time_ns()
        repr((now_s - last_s > 1, now - stamp > 1))
        last_s, stamp = now_s, now
        if now_s >= due_s:
            due_s = now_s + 1000
        stamps.append(now_s)


class Proxy:
    def __getattribute__(self, name):
        raise ConnectionError


@stopped(NEVER)
def holds_an_object_that_raises(steps, _):
    proxy = Proxy()
    proxies = [proxy]
    for _ in steps:
        assert proxy is proxies[0]


@stopped(NEVER)
def keeps_a_handle(steps, _):
    saving = None
    for step in steps:
        if step == 2 and not saving:
            saving = object()


@pytest.mark.parametrize("loop", EXPECTED, ids=lambda it: it.__name__)
def test_a_resume_stops_only_for_what_it_would_lose(loop):
    (when, words), (expected, label) = verdict(loop), EXPECTED[loop]
    assert when == expected and label in words, words


@pytest.mark.parametrize("loop", EXPECTED, ids=lambda it: it.__name__)
def test_a_move_loses_nothing(loop):
    assert verdict(loop, is_moved=True) == (NEVER, "")


@pytest.mark.parametrize("label", ["scores", "scores['best']", "scores.best", "best"])
def test_unchecked_takes_a_variable_or_a_part_of_one(label):
    assert is_variable(label) and not is_variable("no_such_thing")
    assert verdict(best_score_in_a_dict, [label])[0] == NEVER
