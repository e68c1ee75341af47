"""No thread of a forked child can end a call that was open at the fork."""

import os
import signal

import pytest

from tests.client.test_channel import agent, buffers, state  # noqa: F401
from timeweave import CollectiveError

# ruff: noqa: F811


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("name", ["wait", "join", "done"])
@pytest.mark.parametrize("is_message", [False, True])
def test_a_child_that_waits_for_one_is_told_so(agent, name, is_message):
    out, data = buffers()
    pending = agent.group.irecv(out, 0) if is_message else agent.group.start.all_to_all(out, data)
    if not (pid := os.fork()):
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(10)
            getattr(pending, name)()
        except CollectiveError as error:
            os._exit("forked" not in str(error))
        finally:
            os._exit(1)
    status = os.waitpid(pid, 0)[1]
    failure = agent.group.failure
    agent.group.abort()
    assert (status, failure) == (0, None)
