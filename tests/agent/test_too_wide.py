"""An agent refuses a group for which it would run out of sockets or memory."""

import resource
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.clusters import leaf_spine
from tests.pump.test_short_of_memory import leave_only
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


def attach_with_little_memory():
    topology = leaf_spine(racks=1, servers=2)
    membership = Membership("job", "world", 0, (Member(topology.names[0], 1, (0,)),))
    leave_only(48 << 20)
    check_membership(ipc.Attach(membership, (0,)), topology)
    leave_only(12 << 20)
    with pytest.raises(InputError, match="too little memory for another group"):
        check_membership(ipc.Attach(membership, (0,)), topology)


def test_a_group_is_refused_while_the_agent_still_has_memory_for_the_others():
    program = "from tests.agent.test_too_wide import attach_with_little_memory as it; it()"
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[2], check=True)
