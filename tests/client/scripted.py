"""An agent that does only what a test tells it to, so that any moment can be staged."""

import mmap
import os
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from timeweave.agent import ipc
from timeweave.client.group import Group
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.client.session.environment import Identity
from timeweave.model.membership import Member, Membership
from timeweave.remote.rendezvous import Answer, Join

MEMBERS = (Member("a", 1, (0,)), Member("b", 1, (1,)))


class ScriptedAgent:
    """`group` is rank 0 of 2, attached to this agent, unless `attach` is False."""

    def __init__(self, state, rank_bytes_per_s=0.0, name="g", attach=True, next_step=0):
        self.segments, self.next_step = {}, next_step
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(state.agent_socket("a"))
            listener.listen()
            with ThreadPoolExecutor(1) as thread:
                client = thread.submit(AgentSocket, state, "a", 10)
                self.socket, _ = listener.accept()
                self.socket.settimeout(10)
                assert self.receive() == ipc.Hello(state.key("ipc").hex(), ipc.PROTOCOL)
                self.send(ipc.Welcome("a", 1, ipc.PROTOCOL))
        self.client = client.result()
        if attach:
            identity = Identity(state, "a", "job", name, (0,), 2, rank_bytes_per_s)
            request = Join("job", name, "", "a", 1, (0,), 2)
            answer = Answer(Membership("job", name, 0, MEMBERS))
            self.group = Group(identity, request, (self.client, answer))
            self.group._joiner.ask_to_be_waited_for = lambda request: False
            assert isinstance(self.receive(), ipc.Attach)

    def send(self, message):
        self.socket.send(msgspec.msgpack.encode(message))

    def receive(self):
        """The next message that is not about memory, or about routes that were never made."""
        while True:
            data, descriptors, _, _ = socket.recv_fds(self.socket, ipc.MAX_MESSAGE_BYTES, 1)
            message = msgspec.msgpack.decode(data, type=ipc.ToAgent)
            if isinstance(message, ipc.Share):
                self.segments[message.segment] = mmap.mmap(descriptors[0], message.length)
                os.close(descriptors[0])
            elif isinstance(message, ipc.SharePulse):
                os.close(descriptors[0])
            elif isinstance(message, ipc.Unshare):
                del self.segments[message.segment]
            elif not isinstance(message, ipc.EndMessages):
                return message

    def view(self, span):
        return np.frombuffer(self.segments[span.segment], np.uint8, span.length, span.offset)

    def hold(self, value=7):
        """Take the next call, fill its output and say that it is held. That is `self.step`."""
        call, self.step = self.receive(), self.next_step
        self.next_step += 1
        self.view(call.buffers[0].out)[:] = value
        self.send(ipc.Held(self.step, f"v{self.step}", False))
        return call

    def commit(self, value=7):
        call = self.hold(value)
        self.send(ipc.Committed(self.step))
        return call
