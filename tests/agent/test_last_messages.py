"""An agent that finds a client gone still reads what that client said last."""

import asyncio
import socket
from unittest.mock import Mock

import msgspec
import pytest
import uvloop

from timeweave.agent import ipc
from timeweave.agent.clients import EXITED, Connection
from timeweave.model.cause import Cause
from timeweave.model.membership import Departure


def first_reason(before):
    """Why a member leaves, if `before(client, connection)` runs while the agent reads nothing."""

    async def run():
        client, own = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with client:
            connection = Connection(own, Mock())
            member = connection._member = Mock()
            before(client, connection)
            async with asyncio.timeout(10):
                while own.fileno() >= 0:
                    await asyncio.sleep(0)
        call = member.leave.call_args_list[0]
        return call.args[1], call.kwargs.get("departure")

    return uvloop.run(run())


@pytest.mark.parametrize("is_answered", ["before it closes", "afterwards"])
def test_a_rank_that_was_killed_has_left(is_answered):
    def before(client, connection):
        if is_answered == "afterwards":
            client.close()
        connection.held(0, "v", False)
        client.close()

    assert first_reason(before) == (EXITED, Departure.EXITED)


@pytest.mark.parametrize("is_answered", ["before it closes", "afterwards"])
def test_an_abort_is_heard(is_answered):
    def before(client, connection):
        for message in ipc.SetTimeout(5), ipc.Abort("it aborted"):
            client.send(msgspec.msgpack.encode(message))
        if is_answered == "afterwards":
            client.close()
        connection.committed(0)
        client.close()

    assert first_reason(before)[0] == "gave up: it aborted"


def test_a_client_that_reads_nothing_is_closed():
    def before(client, connection):
        while connection.decided(0):
            pass

    assert first_reason(before) == ("has stopped reading from its agent", Departure.NONE)


def test_so_is_one_that_shuts_only_its_reading_side():
    def before(client, connection):
        client.shutdown(socket.SHUT_RD)
        assert not connection.decided(0)

    assert first_reason(before)


@pytest.mark.parametrize("has_unread", [False, True])
@pytest.mark.parametrize(
    ("said", "words"),
    [
        ([ipc.Abort("too slow")], "gave up: too slow"),
        ([ipc.SetTimeout(1, 1), ipc.SetTimeout(2, 2), ipc.Abort("too slow")], "gave up: too slow"),
        ([ipc.LastWords("gave up: no way", Cause())], "gave up: no way"),
        ([], "has left"),
    ],
)
def test_a_step_that_finds_a_client_gone_learns_why_before_the_agent_has_read_it(
    said, words, has_unread
):
    def before(client, connection):
        for message in said:
            client.send(msgspec.msgpack.encode(message))
        if has_unread:  # then Linux reports a reset ahead of the messages
            connection.decided(0)
            client.close()
        else:
            client.shutdown(socket.SHUT_RDWR)
            assert not connection.held(0, "v", False)
        assert connection.last_words() == words

    assert first_reason(before)[0].startswith(words)
