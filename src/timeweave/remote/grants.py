"""The list of allowed grants, and the messages that carry it."""

from __future__ import annotations

from functools import cached_property

import msgspec
from xxhash import xxh3_128_hexdigest

from timeweave.remote.credentials import REVOKED, named_in

PATH = "/v1/grants"
HOSTS_DOWN_PATH = "/v1/grants/hosts-down"  # the operator states that silent hosts run no agent
REVOCATIONS_PATH = "/v1/revocations"
MAX_GRANTS = 4096  # allowed ones, and as many revoked: the list must fit in one of etcd's requests
APPLY = "`timeweave grants apply`"


class GrantList(msgspec.Struct, frozen=True, dict=True):
    """Each grant is `NAME:ID`."""

    allowed: tuple[str, ...] = ()
    revoked: tuple[str, ...] = ()  # the latest, oldest first. They stay out whoever lists them
    keepers: tuple[str, ...] = ()  # host lists: the topology's, and earlier ones in a handover

    @cached_property
    def tag(self) -> str:
        return xxh3_128_hexdigest(msgspec.msgpack.encode(self))

    @cached_property
    def _verdicts(self) -> dict[str, bool]:
        return dict.fromkeys(self.allowed, True) | dict.fromkeys(self.revoked, False)

    def has_revoked(self, grant: str) -> bool:
        return self._verdicts.get(grant) is False

    def refusal(self, grant: str) -> str:
        """Why this grant is not allowed, if so. The empty one, of `grant_in`, needs no list."""
        if not grant or self._verdicts.get(grant):
            return ""
        if self.has_revoked(grant):
            return f"the credential {named_in(grant)!r} {REVOKED}"
        return (
            f"the credential {named_in(grant)!r} is not in the list of allowed grants. Either the "
            f"operator has yet to run {APPLY}, or it {REVOKED}"
        )


class Holding(msgspec.Struct):
    """An agent tells the leader, down its line, which list it has in its memory."""

    host: str
    incarnation: int
    tag: str = ""  # empty if it has none
    grants: GrantList | None = None  # only when the leader asks


class HoldingAnswer(msgspec.Struct):
    asks: bool = False  # for the list itself
    grants: GrantList | None = None  # to hold from now on


class Allow(msgspec.Struct, forbid_unknown_fields=True):
    """POST /v1/grants."""

    grant: str  # a new one, which no list has ever had
    is_first: bool = False  # in the operator's file, so it may begin a list if there is none


class Revoke(msgspec.Struct, forbid_unknown_fields=True):
    """POST /v1/revocations."""

    name: str
    grants: list[str] = []  # of that name in the operator's file, which the list may lack


class Apply(msgspec.Struct, forbid_unknown_fields=True):
    """PUT /v1/grants."""

    allowed: list[str]
    revoked: list[str] = []
    prune: bool = False  # revoke the grants that are in neither


class GrantsInfo(msgspec.Struct):
    """GET /v1/grants, and the answer to each change."""

    has_list: bool  # without one, every grant is kept out
    allowed: list[str]
    revoked: list[str]
    confirmed: bool  # so many hosts hold this list that no earlier one can come back
    unaware: list[str]  # the hosts that are not known to hold it
    awaited: list[str]  # those of them whose agents are running
