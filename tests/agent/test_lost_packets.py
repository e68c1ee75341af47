"""The controllers move the host whose count of lost packets stands out."""

import socket
from collections import Counter
from contextlib import ExitStack

from tests.agent.test_carrier import SIZE, Agent, deliver, until
from tests.open_bugs import still_open
from tests.pump.rig import noise
from tests.simulation.job import require


@still_open("a loss is charged to the sending port, wherever it happened", "^only the sender")
def test_packets_that_a_receiver_loses_are_not_charged_to_their_sender_alone():
    def has_lost() -> bool:
        for address, _, count, _ in sender.pump.tallies():
            lost[socket.inet_ntoa(address)] += count
        return lost.total() > 0

    with ExitStack() as stack:
        sender, deaf = Agent(stack, 0), Agent(stack, 1)
        lost = Counter()
        deliver(sender, deaf)
        sender.pump.tallies()
        deaf.pump.close()
        sender.send(deaf, noise(SIZE), 1)
        assert until([sender], has_lost)
    require(lost[deaf.address] > 0, f"only the sender is charged: {dict(lost)}")
