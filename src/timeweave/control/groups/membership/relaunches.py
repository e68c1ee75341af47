"""Ends a launch under `run` that has been launched again while it was cut off. No I/O.

A scheduler that loses a job's hosts starts the job on others, from its checkpoint. If the old hosts
had lost only their way to the controllers, both launches would then write that job's files.

1. A launch is *superseded* by a new one of the same user, job and size, if no member is heard of,
   and one of its hosts is silent for longer than a pause while other hosts are heard. Launches that
   share only the default job's name need have nothing to do with each other.
2. Its record then has no members, so none of its processes can reform.
3. Its first rank hears of that when it next asks for replacements, and ends its generation.
"""

from __future__ import annotations

from collections.abc import Collection
from math import inf

from msgspec.structs import replace

from timeweave.control.groups.liveness.presence import Sightings
from timeweave.control.groups.membership.generations import Record

_SUPERSEDED = "superseded"  # in place of the launch's token, so no process is a member


def silent_since_s(group: str, hosts: Collection[str], sightings: Sightings) -> float:
    """Rule 1: since when one of its hosts has been silent. Inf if none is, or if one lists it."""
    listings = {host: sightings.holdings(host, group) for host in hosts}
    silent = () if any(listings.values()) else [it for it in hosts if listings[it] is None]
    return max(min(map(sightings.heard_s, silent), default=inf), sightings.listening_s)


def superseded(old: Record, new: Record) -> Record:
    """Rule 2."""
    reason = (
        f"its job was launched again, with the id {new.launch_id!r}, while the controllers heard "
        "nothing of this launch. If the two are separate jobs, give each its own TIMEWEAVE_JOB"
    )
    membership = replace(old.membership, members=(), launch=_SUPERSEDED)
    known = {"launch_size": old.launch_size, "superseded": old.membership.launch}
    return replace(Record(membership, broken=reason), **known)
