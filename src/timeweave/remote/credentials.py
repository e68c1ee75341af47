"""Credentials for launching, which admit their holder to its own groups and to nothing else.

A token is `NAME:ID-SIGNATURE`, signed under the cluster's secret. `NAME:ID` is its *grant*, which
must also be in the controllers' list of allowed grants. The id is random, so a later grant to the
same name revives no earlier one. The name is the holder's identity: it begins the names of its
groups, and stays the same from one grant to the next.

`timeweave launch` holds a stand-in cluster's secret, and gives its ranks a token for `NAME+LAUNCH`.
That is no grant, and lasts as long as that cluster. That launch's groups are its alone. Launches
that programs name themselves are NAME's, so that a relaunch finds the one before it.
"""

from __future__ import annotations

import hmac
import re
import secrets

from timeweave.errors import InputError

REVOKED = "has been revoked: ask for a new grant"
NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
GRANT = re.compile(rf"{NAME.pattern}:[0-9a-f]{{16}}")


def check_name(name: str) -> None:
    if not NAME.fullmatch(name):
        raise InputError(
            f"the name {name[:100]!r} must be 1 to 64 letters, digits and the marks _.-, "
            "and start with a letter or digit"
        )


def check_grants(*grants: str) -> None:
    for grant in grants:
        if not GRANT.fullmatch(grant):
            raise InputError(f"{grant[:100]!r} is not a grant: a name, a colon and 16 hex digits")


def sign(key: bytes, name: str, launch: str = "") -> str:
    """A new token. Without `launch`, it works only once its grant is allowed."""
    check_name(name)
    return _signed(key, f"{name}{launch and '+' + launch}:{secrets.token_hex(8)}")


def _signed(key: bytes, claim: str) -> str:
    return f"{claim}-{hmac.digest(key, claim.encode(), 'sha256').hex()}"


def named_in(token: str) -> str:
    """Whom a token or a grant claims to be for. The administrator's token names nobody."""
    return token.rpartition(":")[0]


def grant_in(token: str) -> str:
    """What the list must allow. Empty for the administrator, and for `timeweave launch`."""
    owner = named_in(token)
    return token.rsplit("-", 1)[0] if owner and "+" not in owner else ""


def owner_of(key: bytes, token: str) -> str | None:
    """None unless this key signed the token."""
    if not (owner := named_in(token)) or ":" in owner or not token.isascii():
        return None
    return owner if hmac.compare_digest(token, _signed(key, token.rpartition("-")[0])) else None


def group_prefix(owner: str, launch: str) -> str:
    """The administrator, whose name is empty, may be in any group."""
    name, _, own_launch = owner.partition("+")
    return owner and f"[{owner if launch == own_launch else name}]"


def foreign(owner: str, group: str) -> str:
    """Why the owner may not be in this group, if so."""
    if not owner or group.startswith((f"[{owner}]", f"[{owner.partition('+')[0]}]")):
        return ""
    return f"the credential {owner!r} admits only to its own launches, and not to {group[:200]!r}"
