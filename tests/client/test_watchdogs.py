"""A signal's handler may raise `TimeoutError`, which is an `OSError` but not the system's."""

import signal
import socket
from functools import partial

import pytest

from tests.client.test_channel import agent, buffers, state  # noqa: F401
from timeweave.client.buffers import memory
from timeweave.client.session import agent_socket
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.errors import Unavailable
from timeweave.remote.connection import Controllers
from timeweave.remote.rendezvous import Join
from timeweave.remote.statedir import StateDir
from timeweave.signals import ignoring_system_errors

# ruff: noqa: F811


class Bark(TimeoutError):
    pass


def with_names(number, frame):
    raise Bark


def without_names(*_):
    raise Bark


def deleting(number, frame):
    del number, frame
    raise Bark


def only_once(number, frame):
    signal.signal(number, signal.SIG_IGN)
    del number, frame
    raise Bark


def only_once_without_names(*arguments):
    signal.signal(arguments[0], signal.SIG_IGN)
    del arguments
    raise Bark


def only_once_walking(number, frame):
    signal.signal(number, signal.SIG_IGN)
    while frame:
        frame = frame.f_back
    raise Bark


def only_once_naming(number, frame, *, verbose=False):
    signal.signal(number, signal.SIG_IGN)
    number, frame = signal.strsignal(number), str(frame)
    raise Bark


class Dog:
    def __call__(self, number, frame, depth=100):
        while frame and depth:  # as if to print the stack
            frame, depth = frame.f_back, depth - 1
        raise Bark


HANDLERS = [with_names, without_names, deleting, only_once, only_once_without_names]
HANDLERS += [only_once_walking, only_once_naming]
HANDLERS += [Dog(), Dog().__call__, partial(Dog(), depth=2)]


@pytest.fixture
def bark():
    """A function in which the handler runs."""
    before = signal.signal(signal.SIGUSR1, without_names)
    yield lambda *_, **__: signal.raise_signal(signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("place", ["agent.send_packet", "programs.apply"])
def test_a_watchdogs_timeout_is_not_taken_for_the_systems_error(agent, place, bark, monkeypatch):
    owner, name = place.split(".")
    monkeypatch.setattr(getattr(agent.group._channel, owner), name, bark)
    with pytest.raises(Bark):
        agent.group.all_to_all(*buffers())
    assert "Bark" in agent.group.failure


@pytest.mark.parametrize("handler", HANDLERS)
def test_a_watchdogs_timeout_is_not_lost_as_an_array_is_allocated(bark, handler, monkeypatch):
    signal.signal(signal.SIGUSR1, handler)
    monkeypatch.setattr(memory, "Segment", bark)
    with pytest.raises(Bark):
        memory.allocate(1 << 20)


def test_an_error_of_a_function_that_rebinds_its_argument_is_still_the_systems(tmp_path):
    def read(folder, name):
        name = folder / name
        return name.read_text()

    with ignoring_system_errors():
        read(tmp_path, "missing")


@pytest.mark.parametrize("place", [(agent_socket, "own_pulse"), (AgentSocket, "_connect")])
def test_nor_as_a_subgroup_is_made(agent, bark, place, monkeypatch):
    monkeypatch.setattr(*place, bark)
    with pytest.raises(Bark):
        agent.group.subgroup([0, 1])
    assert "Bark" in agent.group.failure


def test_nor_as_a_reform_greets_the_agent(agent, bark, monkeypatch):
    joiner = agent.group._joiner
    monkeypatch.setattr(joiner, "_find_agent", lambda *_: agent.client)
    monkeypatch.setattr(agent.client, "greet", bark)
    with pytest.raises(Bark):
        joiner.join(Join("job", "g", "", "a", 1, (0,), 2, patience_s=0))


@pytest.mark.parametrize("barks", [None, *HANDLERS])
def test_nor_while_a_controller_is_silent(tmp_path, bark, barks, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        controllers = Controllers(
            StateDir.create(tmp_path, [f"127.0.0.1:{silent.getsockname()[1]}"])
        )
        if barks:
            signal.signal(signal.SIGUSR1, barks)
            monkeypatch.setattr(socket.SocketIO, "readinto", bark)
        with pytest.raises(Bark if barks else Unavailable):
            controllers.call("GET", "/", timeout_s=1 if barks else 0.1)
