"""Mutual TLS between controllers, and between their etcd members."""

from __future__ import annotations

import os
import ssl

from timeweave.machine import memory_file
from timeweave.remote.certificates import make_certificates
from timeweave.remote.statedir import StateDir, split_address


class Credentials:
    """Each controller derives the same authority from the secret, and signs its own certificate.

    The files are in memory, so that a controller whose disk is full can still talk to the others.
    """

    def __init__(self, state: StateDir) -> None:
        hosts = [split_address(address)[0] for address in state.controllers]
        self.descriptors = []
        for pem in make_certificates(hosts, state.key("replication")):
            self.descriptors.append(memory_file("pem"))
            os.write(self.descriptors[-1], pem)
        self.ca_file, self.cert_file, self.key_file = (
            f"/proc/self/fd/{descriptor}" for descriptor in self.descriptors
        )

    def close(self) -> None:
        while self.descriptors:
            os.close(self.descriptors.pop())

    def context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        context = ssl.create_default_context(purpose, cafile=self.ca_file)
        context.load_cert_chain(self.cert_file, self.key_file)
        context.verify_mode = ssl.CERT_REQUIRED
        return context
