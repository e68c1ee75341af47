"""An error's fields name all of its culprits."""

import msgspec

from timeweave.agent import ipc
from timeweave.model.membership import Member, Membership
from timeweave.protocol.agree.messages import Verdict
from timeweave.protocol.agree.reasons import spelled_out
from timeweave.protocol.calls import Roster


def test_every_rank_of_half_the_largest_launch_is_named_and_fits_in_an_answer():
    members = tuple(Member(f"gpu{n}", 1, tuple(range(8 * n, 8 * n + 8))) for n in range(4096))
    lost = tuple(member.host for member in members[2048:])
    cause = spelled_out(Verdict("", lost), Roster(Membership("j", "g", 0, members), "gpu0"), list)
    assert cause.hosts == lost and cause.ranks == tuple(range(16384, 32768))
    answer = ipc.Failed("x" * ipc.MAX_REASON_LENGTH, True, lost, cause=cause)
    assert len(msgspec.msgpack.encode(answer)) <= ipc.MAX_ANSWER_BYTES
