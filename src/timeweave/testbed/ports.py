"""Chooses ports on the machine's loopback, which all unshaped testbeds share."""

from __future__ import annotations

import secrets
import socket
from contextlib import ExitStack, suppress

from timeweave.errors import TimeweaveError

RENDEZVOUS_PORTS = range(20000, 30000)  # below the ephemeral ones

_claims = ExitStack()  # they end with the process


def free_ports(address: str, count: int, run: int, among: range = RENDEZVOUS_PORTS) -> list[int]:
    """The first ports of `count` free runs of consecutive ports, which no other testbed gets.

    A port also looks free while its server is starting or down. So each is claimed, by a name
    that only one socket on the machine can have.
    """
    found: list[int] = []
    for _ in range(1000):
        first = secrets.choice(among)
        with suppress(OSError), ExitStack() as claims:
            for port in range(first, first + run):
                claim = claims.enter_context(socket.socket(socket.AF_UNIX))
                claim.bind(f"\0timeweave-testbed-{address}:{port}")
                with socket.socket() as probe:
                    probe.bind((address, port))
            _claims.push(claims.pop_all())
            found.append(first)
        if len(found) == count:
            return found
    raise TimeweaveError("found no free port on the loopback")
