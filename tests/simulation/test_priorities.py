"""A background group, such as the one that copies shards, uses the time that others leave."""

from tests.simulation.job import Job
from tests.simulation.test_promises import finish, star, start

BLOCK = 80_000  # elements, for steps of about a second


def durations_s(steps: int, priority: int) -> tuple[float, float]:
    """Of a job's first step, and of a like step in another of its groups, over one alone."""
    alone = start(star(), "all-to-all", BLOCK)
    assert not any(finish(alone))
    job = start(star(), "all-to-all", BLOCK, steps)
    other = Job(job.network, 1, lambda _: BLOCK, group="world/0.other.1", priority=priority)
    assert not any(finish(job) + finish(other))
    first_s, second_s = (each.steps[0].duration_s for each in (job, other))
    return first_s / alone.steps[0].duration_s, second_s / alone.steps[0].duration_s


def test_it_hardly_slows_a_step_and_then_has_the_links():
    assert durations_s(1, 0)[0] > 1.7
    first, background = durations_s(1, -1)
    assert first < 1.2 and background < 2.2


def test_it_ends_in_time_on_links_that_are_never_idle():
    assert durations_s(40, -1)[1] < 12
