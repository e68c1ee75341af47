"""A rank that reads nothing for long loses neither its place nor any word of its calls."""

import asyncio
import socket
from math import inf
from unittest.mock import Mock

from timeweave.agent import ipc
from timeweave.agent.clients import Connection
from timeweave.client.session.agent_socket import decode
from timeweave.client.session.channel import MAX_OPEN_CALLS


def test_beats_leave_room_for_all_that_open_calls_are_owed():
    async def run():
        connection = Connection(ours, Mock())
        for step in range(MAX_OPEN_CALLS):
            for _ in range(50):
                connection.beat(inf)
            connection.all_called(step)
            assert connection.held(step, "v" * 64, False) and connection.decided(step)
            connection.committed(step)
        kinds = []
        while kinds.count(ipc.Committed) < MAX_OPEN_CALLS:
            kinds.append(type(decode(ranks.recv(1000, socket.MSG_DONTWAIT))))
        connection.beat(5.0)
        assert decode(ranks.recv(1000, socket.MSG_DONTWAIT)).left_s == 5.0

    ours, ranks = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, ranks:
        asyncio.run(run())
