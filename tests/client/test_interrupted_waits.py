"""A wait that raises has ended its call, wherever the exception landed."""

import contextlib
import cProfile

import pytest

from tests.client.test_channel import agent, buffers, reform, state  # noqa: F401
from tests.client.test_entry import interrupt, signals  # noqa: F401
from timeweave import CollectiveError

# ruff: noqa: F811


@pytest.mark.parametrize("name", ["wait", "join"])
@pytest.mark.parametrize("is_message", [False, True])
@pytest.mark.parametrize("profiled", [False, True])
def test_a_wait_that_is_interrupted_as_it_begins_breaks_the_group(
    agent, signals, name, is_message, profiled
):
    out, data = buffers()
    pending = agent.group.irecv(out, 0) if is_message else agent.group.start.all_to_all(out, data)
    with cProfile.Profile() if profiled else contextlib.nullcontext():
        interrupt(signals, getattr(pending, name))
    assert pending.error and "KeyboardInterrupt" in agent.group.failure


def test_an_interrupt_as_a_subgroup_begins_breaks_the_group_under_a_profiler(agent, signals):
    with cProfile.Profile():
        interrupt(signals, agent.group.subgroup, [0, 1])
    assert "KeyboardInterrupt" in agent.group.failure


@pytest.mark.parametrize("then", ["done", "wait", "wait in a broken group"])
def test_an_interrupted_wait_of_a_call_that_returned_hides_no_later_failure(
    agent, state, signals, then
):
    first = agent.group.start.all_to_all(*buffers())
    agent.commit()
    assert first.join(10)
    if "broken" in then:
        agent.group.abort()
    interrupt(signals, first.wait)
    assert first.done() if then == "done" else first.wait()
    agent.group.abort()
    with pytest.raises(CollectiveError):
        agent.group.barrier()
    assert reform(agent, state, 0)[0].counted is False


@pytest.mark.parametrize("goes_on", [False, True])
def test_such_a_wait_is_the_first_error_until_another_call_starts(agent, state, signals, goes_on):
    first = agent.group.start.all_to_all(*buffers())
    agent.commit()
    assert first.join(10)
    second = None if goes_on else agent.group.start.barrier()
    interrupt(signals, first.wait)
    second = second or agent.group.start.barrier()
    agent.group.abort()
    with pytest.raises(CollectiveError):
        second.wait()
    assert reform(agent, state, 0)[0].counted is not goes_on
