"""An agent refuses a group for which it would run out of sockets."""

import resource

import pytest

from benchmarks.clusters import leaf_spine
from timeweave.agent import ipc
from timeweave.agent.requests import check_membership
from timeweave.errors import InputError
from timeweave.model.membership import Member, Membership


def test_a_group_that_is_too_wide_for_the_limit_on_files_is_refused(monkeypatch):
    topology = leaf_spine(racks=17, servers=16)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (1024, 1024))

    def attach(count):
        members = (
            Member(host.name, 1, (rank,)) for rank, host in enumerate(topology.hosts[:count])
        )
        check_membership(ipc.Attach(Membership("job", "world", 0, tuple(members)), (0,)), topology)

    attach(256)
    with pytest.raises(InputError, match=r"257 hosts needs 1,024 sockets .* only 1,024 .* 8,224"):
        attach(257)
