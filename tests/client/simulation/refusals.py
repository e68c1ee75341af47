"""A job that ends with a clear error, as opposed to one that hangs or has a wrong shard."""

from timeweave import StateError
from timeweave.client.idle import Deserted

OUTDATED = "may have changed since the last run()"


def raise_if_refused(ends: list, why: str = OUTDATED) -> None:
    """The members' StateError, if each has one with these words. Idle spares may have ended too."""
    members = [end for end in ends if not isinstance(end, Deserted)]
    if members and all(isinstance(end, StateError) and why in str(end) for end in members):
        raise members[0]
