"""Credentials for launching, which admit their holder to its own groups and to nothing else.

A token is a name and the number of its grant, signed under the cluster's secret. So controllers and
agents check it with no record but the list of revocations. The groups of its launches all begin
with that name.

A revocation voids a name's grants up to a number, and a later grant takes the number after it. So a
grant counts only if it knew of the name's last revocation, whatever any clock says.

The name may be `NAME+LAUNCH`, for one launch of a launcher. That launch's groups are its alone.
Launches that programs name themselves are NAME's, so that a relaunch finds the one before it.
"""

from __future__ import annotations

import hmac
import re
import time
from collections.abc import Mapping

from timeweave.errors import InputError

Revocations = Mapping[str, int]  # by name: its grants up to this number

_PAST_ALL_DATES = 1 << 62  # a grant that knows of no revocation is numbered by its date
REVOKED = "has been revoked: ask for a new grant"
NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")


def now_us() -> int:
    return time.time_ns() // 1000


def next_revocation(last: int) -> int:
    """Past every grant so far. The date only keeps numbers growing if a restore has lost `last`."""
    return max(last + 1, _PAST_ALL_DATES + now_us())


def later_than(known: Revocations, noted: Revocations) -> dict[str, int]:
    """Those of `noted` that void more than is known."""
    return {name: number for name, number in noted.items() if number > known.get(name, 0)}


def check_name(name: str) -> None:
    if not NAME.fullmatch(name):
        raise InputError(
            f"the name {name[:100]!r} must be 1 to 64 letters, digits and the marks _.-, "
            "and start with a letter or digit"
        )


def sign(key: bytes, name: str, launch: str = "", revoked_up_to: int = 0, era: str = "") -> str:
    """`era` is the controllers', if a restore makes older grants wait."""
    check_name(name)
    number = max(now_us(), revoked_up_to + 1)
    return _token(key, f"{name}+{launch}" if launch else name, f"{number}-{era and era + '.'}")


def _token(key: bytes, owner: str, number: str) -> str:
    signed = f"{owner}:{number}" if number else owner
    return f"{owner}:{number}{hmac.digest(key, signed.encode(), 'sha256').hex()}"


def _number_in(token: str) -> str:
    """With its dash, and any era with its dot. The tokens of release 0.2 have none."""
    found = re.search(r":([0-9]{1,19}-(?:\w+\.)?)[^:]*\Z", token)
    return found[1] if found else ""


def era_in(token: str) -> str:
    return _number_in(token).partition("-")[2][:-1]


def named_in(token: str) -> str:
    """Whom a token claims to be for. The administrator's names nobody."""
    return token.rpartition(":")[0]


def owner_of(key: bytes, token: str) -> str | None:
    """None unless this key signed the token."""
    if not (owner := named_in(token)) or ":" in owner or not token.isascii():
        return None
    return owner if hmac.compare_digest(token, _token(key, owner, _number_in(token))) else None


def revoked(token: str, revocations: Revocations) -> str:
    """Why a token that the secret signed no longer counts, if so."""
    name = named_in(token).partition("+")[0]
    if name in revocations and int(_number_in(token).partition("-")[0] or 0) <= revocations[name]:
        return f"the credential {name!r} {REVOKED}"
    return ""


def group_prefix(owner: str, launch: str) -> str:
    """The administrator, whose name is empty, may be in any group."""
    name, _, own_launch = owner.partition("+")
    return owner and f"[{owner if launch == own_launch else name}]"


def foreign(owner: str, group: str) -> str:
    """Why the owner may not be in this group, if so."""
    if not owner or group.startswith((f"[{owner}]", f"[{owner.partition('+')[0]}]")):
        return ""
    return f"the credential {owner!r} admits only to its own launches, and not to {group[:200]!r}"
