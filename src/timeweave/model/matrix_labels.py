"""What the labels beside and above a matrix say: which rank each row and column belongs to."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, require
from timeweave.model.limits import MAX_NAME_LENGTH

_WORD = re.compile(r"[^\W_]+")
_SENDER, _RECEIVER = "src|source|from|sender", "dst|dest|destination|to|receiver"
_AXIS = "ranks?|hosts?|gpus?|nodes?|peers?|ids?|idx|index"
RANK_WORDS = f"r|rank|gpu|p|proc|row|col|{_SENDER}|{_RECEIVER}"
_RANK = re.compile(rf"(?:(?:{RANK_WORDS})[ _:=#-]*){{0,2}}(\d{{1,18}})", re.I | re.ASCII)
_ADVICE = "label each with its host's name or its rank's number, or leave the labels out"


class Seating(NamedTuple):
    host_of_rank: Sequence[str] = ()  # empty where the job has no hosts yet
    known_hosts: Sequence[str] = ()  # all of the topology's


UNSEATED = Seating()


class Labeller:
    """Tells what might be a label, before it is known to be one."""

    def __init__(self, hosts: Sequence[str]) -> None:
        self._names = _spellings(hosts)

    def host(self, label: str) -> str:
        return (_host_in(label, self._names) or ("",))[0]

    def are_numbers(self, cells: Sequence[str]) -> bool:
        """Whether these are plain numbers that can be labels: ranks in any order, or hosts."""
        cells = [cell.strip() for cell in cells]
        if not all(cell.isdecimal() and len(cell) < 19 for cell in cells):
            return False
        return _counts_ranks(list(map(int, cells))) or all(cell in self._names for cell in cells)

    def marks(self, text: str, count: int) -> list[str]:
        """The words of a line that could each name one of so many ranks, or its host."""
        words = re.findall(r"[^\s,;\"']+", text)
        return [word for word in words if _could_number(word, count) or self.host(word)]

    def may_be_in(self, text: str, count: int) -> bool:
        marks = self.marks(text, count)
        return len(marks) > max(count / 2, 1) or sum(word in self._names for word in marks) > 1


def _could_number(word: str, count: int) -> bool:
    if number := re.fullmatch(r"\W*(\d{1,18})\W*", word):
        return int(number[1]) <= count
    return bool(re.search(r"[^\W\d_].*\d", word[: 2 * MAX_NAME_LENGTH]))


def require_senders_in_rows(
    corner: str, below: str, rows: Sequence[str], columns: Sequence[str], seating: Seating
) -> None:
    """Refuses a table that says itself that it is the other way round.

    As pandas writes them, a corner names the rows, unless a line `below` it does: then the columns.
    """

    def all_say(side: str, labels: Sequence[str]) -> bool:
        words = re.compile(rf"\s*({side})(?![a-z])", re.I)
        return bool(labels) and all(words.match(it) and it not in hosts for it in labels)

    hosts = set(seating.known_hosts)
    turned = bool(re.match(rf"\s*({_RECEIVER})s?[\W_]+({_SENDER})", corner, re.I))
    if not (all_say(_SENDER, rows) or all_say(_RECEIVER, columns)):
        side, other = _side_named(corner), _side_named(below)
        turned |= other == _RECEIVER or (side == _SENDER and other == "")
        turned |= list(map(_side_named, re.split(r"[/\\]", corner, maxsplit=2))) == [
            _RECEIVER,
            _SENDER,
        ]
        require(
            side != _RECEIVER or other is not None,
            f"its corner {corner[:80]!r} says that rows receive, but a row must be a sender; turn "
            "it, or if the corner names the columns, write src/dst",
        )
    require(
        not (turned or all_say(_RECEIVER, rows) or all_say(_SENDER, columns)),
        "its labels say that rows receive and columns send, but a row must be a sender; turn it",
    )


def _side_named(text: str) -> str | None:
    """By an axis's name, such as `dst_rank` or `FromHost`. Empty for `rank`; None if it is none."""
    for side, more in (("", ""), (_SENDER, "|send|tx"), (_RECEIVER, "|recv|receive|rx|target")):
        name = rf"\W*({_AXIS})?[\W_]*({side}{more})s?[\W_]*({_AXIS})?\W*"
        name += rf"|\W*({side}{more})_\w+\W*" * bool(side)
        if text.strip() and re.fullmatch(name, text[:MAX_NAME_LENGTH], re.I):
            return side
    return None


def _counts_ranks(numbers: Sequence[int]) -> bool:
    return sorted(numbers) in ([*range(len(numbers))], [*range(1, len(numbers) + 1)])


def rank_order(labels: Sequence[str], seating: Seating) -> np.ndarray:
    """For each rank, the position of its label. Labels that do not settle that are refused."""
    labels = [label.strip() for label in labels]
    names = _spellings(seating.known_hosts)
    found = [_host_in(label, names) for label in labels]
    seats = [seat for seat in found if seat]
    numbers = [int(match[1]) for label in labels if (match := _RANK.fullmatch(label))]
    counts_ranks = len(numbers) == len(labels) and _counts_ranks(numbers)
    if len(seats) == len(labels):
        order = _by_host(seats, seating.host_of_rank)
        if counts_ranks and all(map(str.isdecimal, labels)):
            agree = np.array_equal(order, np.argsort(numbers))
            require(agree, "the labels may name hosts or number ranks; write rank0, rank1, ...")
        return order
    if counts_ranks:
        return np.argsort(numbers)
    if len(numbers) == len(labels) and not seats:
        raise InputError(f"the labels do not count the ranks from 0 or 1, each once; {_ADVICE}")
    stranger = labels[found.index(None)]
    raise InputError(f"the label {stranger[:80]!r} names no host of the job; {_ADVICE}")


def _spellings(hosts: Sequence[str]) -> dict[str, str]:
    """Each name as it is and, where only one host could be meant, in lower case or undotted."""
    loose = [(text, h) for h in hosts for text in {h.lower(), h.lower().partition(".")[0]}]
    uses = Counter(text for text, _ in loose)
    return {text: host for text, host in loose if uses[text] == 1} | {h: h for h in hosts}


def _host_in(label: str, names: dict[str, str]) -> tuple[str, tuple[int, ...]] | None:
    """The host that the longest run of a label's words names, and the label's other numbers."""
    label = label[: 2 * MAX_NAME_LENGTH]
    words = list(_WORD.finditer(label))[:16]
    spans = [(0, len(label)), *((a.start(), b.end()) for a in words for b in words)]
    for start, end in sorted(spans, key=lambda span: span[0] - span[1]):
        text = label[start:end]
        if host := names.get(text) or names.get(text.lower()):
            rest = f"{label[:start]} {label[end:]}"
            return host, tuple(map(int, re.findall(r"\d{1,18}", rest)))
    return None


def _by_host(seats: list[tuple[str, tuple[int, ...]]], host_of_rank: Sequence[str]) -> np.ndarray:
    """A host's ranks go by the numbers in their labels, or else in the file's order."""
    require(host_of_rank, "the labels name hosts, but this job's are still to be chosen")
    wanted, given = Counter(host_of_rank), Counter(host for host, _ in seats)
    for host in (*given, *wanted):
        require(
            wanted[host] == given[host],
            f"{given[host]} labels name {host!r}, but it has {wanted[host]} of these ranks",
        )
    if twice := first_repeat(seat for seat in seats if seat[1]):
        raise InputError(f"two labels name the same rank of {twice[0]!r}")
    order = np.empty(len(seats), np.int64)
    ranks = sorted(range(len(seats)), key=host_of_rank.__getitem__)
    order[ranks] = sorted(range(len(seats)), key=seats.__getitem__)
    return order
