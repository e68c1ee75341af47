"""A leader that its clients cannot reach gives way, but not for one client among many."""

from types import SimpleNamespace

import pytest

from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from timeweave.control.storage.replicated import candidacy
from timeweave.control.storage.replicated.neighbours import Neighbours
from timeweave.control.storage.replicated.peers import Phase, Report
from timeweave.control.storage.store import FORMAT_VERSION
from timeweave.control.waking import Signal
from timeweave.remote.connection import Controllers


def leader_of(*reports, stored_format=b"%d" % FORMAT_VERSION):
    neighbours = Neighbours([SimpleNamespace(index=index) for index in range(3)], 0, Signal())
    neighbours.reports = {
        index: Report(index, "", Phase.VOTING, 1, 1, 1, True, hears=[], **fields)
        for index, fields in enumerate(reports, 1)
    }
    mirror = SimpleNamespace(value={"format": stored_format, "leader": b"0"}.get)
    own = candidacy.Candidacy(neighbours, mirror)
    own.rank({0, 1, 2}, None)
    return own


@pytest.mark.parametrize(
    ("heard", "stranded", "rival", "stays"),
    [
        (0, 0, True, True),
        (0, 1, True, False),
        (1, 1, True, True),
        (1, 9, True, False),
        (0, 1, False, True),
    ],
)
def test_a_leader_stands_back_only_for_most_callers(heard, stranded, rival, stays, monkeypatch):
    monkeypatch.setattr(candidacy, "OUT_OF_REACH_S", -1.0)
    own = leader_of({"ready": rival, "format": FORMAT_VERSION, "stranded": stranded})
    own.note_callers(heard, 0)
    assert own.stands() == stays


def test_a_new_release_leads_only_once_the_old_need_not_and_then_they_may_not():
    old, new, stopping = (
        {"ready": True},
        {"ready": False, "format": FORMAT_VERSION},
        {"ready": False},
    )
    assert not leader_of(new, old, stored_format=b"1").stands()
    assert not leader_of(stopping, stopping, stored_format=b"1").stands()
    assert leader_of(new, stopping, stored_format=b"1").stands()
    assert leader_of(new, old).stands() and not leader_of(new, old).rivals()


@pytest.mark.cluster
def test_a_client_that_reaches_only_followers_is_served(tmp_path):
    with LocalService(tmp_path, leaf_spine(1, 2, 1), "--workers=1", count=3) as service:
        cut_off, client = service.status().leader, Controllers(service.state)

        def connect(index, timeout_s, real=client._connect):
            if index == cut_off:
                raise ConnectionRefusedError
            return real(index, timeout_s)

        client._connect = connect
        assert client.call("GET", "/v1/status", timeout_s=60)["leader"] != cut_off


def test_release_0_4_keeps_the_lead_during_a_rolling_upgrade():
    """It cannot read this release's plans, and would drop a job's groups from its record."""
    old, new = {"ready": True, "format": 2}, {"ready": True, "format": FORMAT_VERSION}
    assert not leader_of(new, old, stored_format=b"2").stands()
    assert leader_of(new, new, stored_format=b"2").stands()
    assert not leader_of(old, old).rivals()
