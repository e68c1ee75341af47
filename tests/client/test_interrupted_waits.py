"""A wait that raises has ended its call, wherever the exception landed."""

import pytest

from tests.client.test_channel import agent, buffers, state  # noqa: F401
from tests.client.test_entry import interrupt, signals  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("name", ["wait", "join"])
@pytest.mark.parametrize("is_message", [False, True])
def test_a_wait_that_is_interrupted_as_it_begins_breaks_the_group(agent, signals, name, is_message):
    out, data = buffers()
    pending = agent.group.irecv(out, 0) if is_message else agent.group.start.all_to_all(out, data)
    interrupt(signals, getattr(pending, name))
    assert pending.error and "KeyboardInterrupt" in agent.group.failure
