"""Which releases work together: release 0.N.x speaks protocol N, and no other.

Raise N with any change that an agent or a program of the release before could misread.
"""

from __future__ import annotations

RELEASE = "0.8.0"
PROTOCOL = 8
PROTOCOL_HEADER = "Timeweave-Protocol"  # on every answer of a controller
UNSTATED = 2  # controllers named no protocol up to this one


def name_release(protocol: int) -> str:
    return "release 0.2 (which calls itself 0.1.0)" if protocol == 2 else f"release 0.{protocol}"


def mismatch(one: str, its_protocol: int, other: str, others_protocol: int) -> str:
    return (
        f"{one} speaks protocol {its_protocol} of {name_release(its_protocol)}, but {other} speaks "
        f"{others_protocol} of {name_release(others_protocol)}: "
        f"upgrade {one if its_protocol < others_protocol else other}"
    )
