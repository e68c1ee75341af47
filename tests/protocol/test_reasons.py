"""An error's fields name all of its culprits."""

import msgspec
import pytest

from timeweave.agent import ipc
from timeweave.model.membership import Member, Membership
from timeweave.protocol.agree.deadline.reasons import late_ranks, spelled_out
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.calls import Roster


def test_every_rank_of_half_the_largest_launch_is_named_and_fits_in_an_answer():
    members = tuple(Member(f"gpu{n}", 1, tuple(range(8 * n, 8 * n + 8))) for n in range(4096))
    lost = tuple(member.host for member in members[2048:])
    cause = spelled_out(Verdict("", lost), Roster(Membership("j", "g", 0, members), "gpu0"), list)
    assert cause.hosts == lost and cause.ranks == tuple(range(16384, 32768))
    answer = ipc.Failed("x" * ipc.MAX_REASON_LENGTH, True, lost, cause=cause)
    assert len(msgspec.msgpack.encode(answer)) <= ipc.MAX_ANSWER_BYTES


def test_an_error_names_every_late_rank_of_a_large_job_and_one_datagram_carries_them():
    members = tuple(Member(f"gpu{i}", 1, tuple(range(8 * i, 8 * i + 8))) for i in range(4096))
    late = tuple(rank for rank in range(32768) if rank % 8)
    sent = msgspec.msgpack.encode(late_ranks("some", late, 1, 60))
    verdict = msgspec.msgpack.decode(sent, type=Verdict)
    cause = spelled_out(verdict, Roster(Membership("j", "g", 0, members), "gpu0"), list)
    assert cause.ranks == late and len(cause.hosts) == 4096 and len(sent) < 1200
    assert cause.to_pass_on().ranks[:256] == late[:256]
    answer = ipc.Failed("x" * ipc.MAX_REASON_LENGTH, True, (), cause=cause)
    assert len(msgspec.msgpack.encode(answer)) <= ipc.MAX_ANSWER_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only agents pack the further ranks")
def test_an_error_that_is_passed_to_another_group_names_every_late_rank():
    members = tuple(Member(f"gpu{i}", 1, (2 * i, 2 * i + 1)) for i in range(300))
    roster, late = Roster(Membership("j", "g", 0, members), "gpu0"), tuple(range(0, 600, 2))
    told = spelled_out(late_ranks("some", late, 1, 60), roster, list).to_pass_on()
    assert spelled_out(Verdict("", cause=told), roster, list).ranks == late
