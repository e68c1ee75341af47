"""Reads a request to join, and refuses one that no client would send."""

from __future__ import annotations

from itertools import chain

import msgspec

from timeweave.errors import InputError
from timeweave.model.membership import Membership
from timeweave.remote.connection import Refused
from timeweave.remote.credentials import foreign
from timeweave.remote.rendezvous import Join

MAX_RANKS = 1 << 15  # so that a group's record fits in one commit
MAX_NAME_LENGTH = 900

_DECODER = msgspec.json.Decoder(Join)


def read_join(body: bytes, owner: str) -> Join:
    """Raises InputError, or Refused if the group is not the owner's."""
    try:
        join = _DECODER.decode(body)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"not a request to join a group: {error}") from None
    if join.run or join.asks_run:
        raise InputError(
            "since release 0.7 a launch makes one run(): upgrade the program's timeweave package, "
            "and see docs/elastic.md#phases"
        )
    size = join.launch_size + join.spares if join.launch_size else MAX_RANKS
    if not 0 <= join.spares < size <= MAX_RANKS:
        raise InputError(f"a launch has 1 to {MAX_RANKS} ranks, not {size}")
    if not join.ranks or min(join.ranks) < 0 or max(join.ranks) >= size:
        raise InputError(f"ranks {list(join.ranks)} on {join.host} are not among 0 to {size - 1}")
    if len(set(join.ranks)) < len(join.ranks):
        raise InputError(f"a process on {join.host} holds a rank twice")
    if len(join.origins) < len(join.ranks):
        raise InputError(f"a process on {join.host} holds more ranks than it was launched with")
    names = join.job + join.group + join.host + join.ticket + join.launch + join.epoch
    if max(len(names), len(join.launch_id)) > MAX_NAME_LENGTH:
        raise InputError(f"a launch's names have over {MAX_NAME_LENGTH} characters")
    if not _are_in_range(_numbers_in(join)):
        raise InputError("a number in the request to join a group is out of range")
    if not join.launch_size and join.generation < 0:
        raise InputError("a request to join names neither a launch nor a subgroup")
    if not all(_is_subgroup(each.membership, join.group) for each in join.questions):
        raise InputError("a request to join asks about a group that is not one of its subgroups")
    if not all(join.first_members):
        raise InputError("a subgroup's host has no ranks")
    if join.first_hosts and len(join.first_hosts) != len(join.first_members):
        raise InputError("a subgroup's hosts and members differ in number")
    if refusal := foreign(owner, join.group):
        raise Refused(refusal, 403)
    return join


def _numbers_in(join: Join) -> list[int]:
    numbers = [join.incarnation, join.generation, join.protocol, join.ends or 0]
    numbers += join.progress.committed, join.progress.held
    numbers += chain(*join.first_members, *join.messages, *join.doubts, join.unused or ())
    numbers += join.launched_as
    if join.custody:
        numbers += chain(join.custody.floor, *(each.number for each in join.custody.held))
    for each in join.subgroups:
        numbers += each.key, each.progress.committed
    for question in join.questions:
        numbers += question.own.key, question.own.progress.committed, *(question.message or ())
    return numbers


def _are_in_range(numbers: list[int]) -> bool:
    return min(numbers) >= -1 and max(numbers) < 1 << 62


def _is_subgroup(its: Membership, parent: str) -> bool:
    ranks = [rank for member in its.members for rank in member.ranks]
    is_named = its.group.startswith(f"{parent}/") and len(its.group) <= MAX_NAME_LENGTH
    numbers = [its.generation, its.committed_step, *ranks]
    return is_named and 0 < len(ranks) <= MAX_RANKS and _are_in_range(numbers)
