"""A signal that comes during `a @ b` is handled only as the next function begins."""

import contextlib
import ctypes
import signal
from collections import defaultdict
from functools import partial

import pytest

from tests.client.test_channel import agent, buffers, reform, state  # noqa: F401
from timeweave.agent import ipc

# ruff: noqa: F811


@pytest.fixture
def signals():
    """A lookup in it is such an operation."""
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield defaultdict(partial(ctypes.CDLL(None)["raise"], signal.SIGUSR1))
    signal.signal(signal.SIGUSR1, before)


def interrupt(signals, call, *arguments):
    with pytest.raises(KeyboardInterrupt) as raised:
        signals[0]
        call(*arguments)
    assert any("timeweave/client" in str(each.path) for each in raised.traceback[1:])


@pytest.mark.parametrize("name", ["all_to_all", "start.all_to_all", "start.all_reduce", "send"])
def test_a_call_that_is_interrupted_as_it_begins_does_not_count(agent, state, signals, name):
    out, data = buffers()
    call = getattr(agent.group.start if "." in name else agent.group, name.split(".")[-1])
    interrupt(signals, call, out, 1 if name == "send" else data)
    assert isinstance(agent.receive(), ipc.Abort)
    assert reform(agent, state, -1)[0].counted is False


def test_so_is_the_making_of_a_subgroup(agent, state, signals):
    interrupt(signals, agent.group.subgroup, [0, 1])
    assert reform(agent, state, -1)[0].counted is False


@pytest.mark.parametrize("name", ["wait", "join"])
@pytest.mark.parametrize("is_message", [False, True])
def test_so_is_a_wait(agent, state, signals, name, is_message):
    out, data = buffers()
    pending = agent.group.irecv(out, 0) if is_message else agent.group.start.all_to_all(out, data)
    interrupt(signals, getattr(pending, name))
    with contextlib.suppress(BrokenPipeError):  # it has aborted, and hung up
        agent.send(ipc.Failed("host b is dead"))
    assert reform(agent, state, -1)[0].counted is False
