"""No request holds the leader up for long, or stays in its memory."""

import asyncio
import socket
import ssl
import struct
import time

import pytest
import uvloop

from benchmarks.service import new_state
from tests.control.test_credentials import status_of
from timeweave.control.api import tls
from timeweave.control.state.cluster import ClusterState
from timeweave.model.names import named_links
from timeweave.remote.admin import MAX_JOB_ITEMS, JobRequest
from timeweave.remote.connection import Refused


def test_a_job_with_too_many_items_is_refused_unread(service):
    body = b'{"avoid_links": [%s' % (b"1," * MAX_JOB_ITEMS + b"1,")  # which is no JSON
    assert status_of(service.state, "PUT", "/v1/jobs/many", body) == 413


def test_a_link_that_is_named_again_and_again_is_looked_up_once(service, monkeypatch):
    looked_up, links_named = [], ClusterState.links_named
    monkeypatch.setattr(
        ClusterState, "links_named", lambda *it: looked_up.append(1) or links_named(*it)
    )
    assert service.submit(
        "train", size=1 << 20, avoid_links=(named_links(service.topology)[-1],) * 100_000
    ).version
    assert len(looked_up) < 1000


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"no_relay": ("",) * 100_000}, "no_relay: .* limit"),
        ({"hosts": ("",) * 100_000}, "hosts: .* limit"),
        ({"hosts": (" " * (20 << 20),)}, "hosts: .* longer than"),
        ({"avoid_links": (("x" * (20 << 20), "spine0", 0),)}, "has no .{,1000}$"),
    ],
    ids=["no_relay", "hosts", "a long host list", "a long name"],
)
def test_lists_that_no_cluster_could_need_are_refused(service, fields, words):
    with pytest.raises(Refused, match=words):
        service.call("PUT", "/v1/jobs/many", JobRequest("all-to-all", size=1, **fields))


class Reader(asyncio.Protocol):
    def __init__(self):
        self.is_lost = asyncio.Event()

    def connection_lost(self, error):
        self.is_lost.set()


async def connected(folder):
    """A client's socket, and the controller's transport for it."""
    state, context = (
        new_state(folder, tls=True),
        ssl.create_default_context(ssl.Purpose.CLIENT_AUTH),
    )
    context.load_cert_chain(state.cert_file, state.key_file)
    trust, handshakes = ssl.create_default_context(cafile=state.ca_file), tls.Handshakes(context)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        raw = socket.create_connection(listener.getsockname())
        client, transport = await asyncio.gather(
            asyncio.to_thread(trust.wrap_socket, raw, server_hostname="127.0.0.1"),
            handshakes.accept(Reader, listener.accept()[0]),
        )
    handshakes.close()
    return client, transport


@pytest.mark.parametrize("records", [1, 3 * tls.RECORDS_A_TURN])
def test_a_connection_is_let_go_if_its_reset_comes_right_behind_its_data(tmp_path, records):
    async def run():
        client, transport = await connected(tmp_path)
        for _ in range(records):
            client.sendall(b"x" * 100)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
        time.sleep(0.05)  # the loop is busy, so it sees both at once
        await asyncio.wait_for(transport.get_protocol().is_lost.wait(), 10)

    uvloop.run(run())


def test_so_is_one_whose_client_does_not_read_its_last_answer(tmp_path, monkeypatch):
    async def run():
        client, transport = await connected(tmp_path)
        with client:
            transport.write(bytes(64 << 20))
            transport.close()
            await asyncio.wait_for(transport.get_protocol().is_lost.wait(), 10)

    monkeypatch.setattr(tls, "CLOSING_S", 0.1)
    uvloop.run(run())
