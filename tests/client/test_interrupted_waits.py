"""A wait that raises has ended its call, wherever the exception landed."""

import contextlib
import cProfile
from unittest.mock import Mock

import pytest

from tests.client.test_channel import agent, buffers, reform, state  # noqa: F401
from tests.client.test_entry import interrupt, signals  # noqa: F401
from timeweave import CollectiveError
from timeweave.client import memory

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


@pytest.mark.parametrize("place", ["agent.send_packet", "programs.apply"])
def test_a_watchdogs_timeout_is_not_taken_for_the_systems_error(agent, place, monkeypatch):
    def watchdog(*_):
        raise TimeoutError

    owner, name = place.split(".")
    monkeypatch.setattr(getattr(agent.group._channel, owner), name, watchdog)
    with pytest.raises(TimeoutError):
        agent.group.all_to_all(*buffers())
    assert "TimeoutError" in agent.group.failure


def test_an_interrupt_as_a_subgroup_begins_breaks_the_group_under_a_profiler(agent, signals):
    with cProfile.Profile():
        interrupt(signals, agent.group.subgroup, [0, 1])
    assert "KeyboardInterrupt" in agent.group.failure


@pytest.mark.xfail(strict=True, reason="it is taken for a lack of shared memory")
def test_a_watchdogs_timeout_is_not_lost_as_an_array_is_allocated(monkeypatch):
    monkeypatch.setattr(memory, "Segment", Mock(side_effect=TimeoutError))
    with pytest.raises(TimeoutError):
        memory.allocate(1 << 20)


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
