"""A matrix as text: its numbers, and the labels beside and above them.

A line above the numbers is a title only if it could not hold labels. Otherwise it is followed, or
the file is refused.
"""

from __future__ import annotations

import csv
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import naming, require
from timeweave.model.limits import MAX_MATRIX_RANKS
from timeweave.model.matrix_labels import (
    RANK_WORDS,
    Labeller,
    Seating,
    rank_order,
    require_senders_in_rows,
)

_MAX_HEADING_LINES = 16
# But not a spreadsheet's #DIV/0!, a corner that is just the sign, or the one in gpu#3.
_COMMENT = re.compile(r"(?<![A-Za-z])#(?![A-Z/0]+[!?]|N/A|#*[,;\t]).*")
_GROUPED = re.compile(r"(?<!\S)[1-9]\d{0,2}\.\d{3}(?!\S)")
_SPACED_CELL = re.compile(rf"(?:(?:{RANK_WORDS})\s+){{0,2}}\S+", re.I)


class Table(NamedTuple):
    numbers: np.ndarray
    rows: list[str]  # their labels, if they have any
    columns: list[str]


class _Line(NamedTuple):
    number: int
    text: str
    cells: list[str]


def check_ranks(count: int) -> None:
    require(count <= MAX_MATRIX_RANKS, f"a matrix may have at most {MAX_MATRIX_RANKS:,} ranks")


def parse_table(text: str, seating: Seating) -> Table:
    lines, labeller = text.splitlines(), Labeller(seating.known_hosts)
    table = list(_split(lines))
    check_ranks(len(table) - _MAX_HEADING_LINES)
    first = next((place for place, line in enumerate(table) if _is_row(line, table[-1])), None)
    advice = "write plain bytes, with no marks between thousands"
    require(first is not None, "the file holds no numbers" + f"; {advice}" * (len(table) > 1))
    assert first is not None
    first = _past_numbered_heading(table, first, labeller)
    above, body = table[:first], table[first:]

    firsts, width = [line.cells[0] for line in body], len(body[0].cells)
    numbered = width == len(body) + 1 and labeller.are_numbers(firsts)
    labels = firsts if width > 1 and (numbered or not any(map(_is_number, firsts))) else []
    for column in range(1, width if len(body) > 1 else 0):
        if all(len(line.cells) == width and _is_text(line.cells[column]) for line in body):
            raise InputError(
                f"column {column + 1} holds only text, such as {body[0].cells[column][:40]!r}; "
                "make it the first if it labels the rows, or else remove it"
            )
    rows = []
    for number, _, cells in body:
        with naming(f"line {number}"):
            require(len(cells) == width, f"{len(cells)} entries, but the first row has {width}")
            rows.append(_parse_cells(cells[bool(labels) :]))
    if len(rows) < width - bool(labels) and above and len(above[-1].cells) == width:
        with naming(f"line {above[-1].number}"):  # a row that was taken for a title
            if any(map(_is_number, above[-1].cells[1:])):
                _parse_cells(above[-1].cells[bool(labels) :])
    if len(rows) != width - bool(labels) or len(rows) == 1:
        return Table(np.stack(rows), [], [])
    corner, columns = _heading(above, len(rows), labeller)
    is_index_name = bool(columns) and len(above[-1].cells) < len(columns)
    below = above[-1].text if is_index_name else ""
    require_senders_in_rows(" ".join(corner), below, labels, columns, seating)
    if not columns:
        _refuse_hidden_heading(lines[: body[0].number - 1], labels, len(rows), seating)
    return Table(np.stack(rows), labels, columns)


def _past_numbered_heading(table: Sequence[_Line], first: int, labeller: Labeller) -> int:
    """Where the rows start, if the first line of numbers only numbers the columns."""
    rest = (place for place in range(first + 1, len(table)) if _is_row(table[place], table[-1]))
    second = next(rest, len(table))
    count, words = len(table) - second, table[first].text.split()
    for cells in (table[first].cells, words) if count > 1 else ():
        numbered = len(cells) >= count and labeller.are_numbers(cells[-count:])
        if numbered and not any(map(_is_number, cells[:-count])):
            return second
    corner, *numbers = table[first].cells
    numbered_rows = second < len(table) and _is_number(table[second].cells[0])
    numbered = numbered_rows and not _is_number(corner) and labeller.are_numbers(numbers)
    return second if numbered else first


def _heading(above: Sequence[_Line], count: int, labeller: Labeller) -> tuple[list[str], list[str]]:
    """The cells of the corner, and the labels of the columns."""
    headings = [line for line in above if labeller.may_be_in(line.text, count)]
    advice = "put a # before it if it is a title"
    if len(headings) > 1:
        one, other = (line.number for line in headings[-2:])
        raise InputError(f"line {one} may hold labels, as line {other} does; {advice}")
    for line in headings or reversed(above):
        for cells in _readings(line):
            corner = cells[:-count]
            wordy = bool(headings) and not labeller.marks(" ".join(corner), count)
            if len(cells) >= count and (len(corner) < 2 or wordy):
                return corner, cells[-count:]
    if headings:
        found = labeller.marks(headings[0].text, count)
        kind = "hosts" if all(map(labeller.host, found)) else "ranks"
        raise InputError(
            f"line {headings[0].number}: the heading names {len(found)} {kind}, but there are "
            f"{count} rows; {advice}"
        )
    return [], []


def _readings(line: _Line) -> Iterator[list[str]]:
    """A heading may be parted by other marks than the numbers under it."""
    if "\t" in line.text:
        yield line.text.split("\t")
    yield line.cells


def _refuse_hidden_heading(
    lines: Sequence[str], labels: Sequence[str], count: int, seating: Seating
) -> None:
    """numpy.savetxt writes its header as a comment."""
    for number, line in list(enumerate(lines, 1))[-_MAX_HEADING_LINES:]:
        text = line.strip()
        if not text.startswith("#"):
            continue
        text = text.lstrip("# ")
        cells = re.split(r"[,;\t]", text) if re.search(r"[,;\t]", text) else _words(text)
        order = None
        with suppress(InputError):
            order = rank_order(cells[-count:], seating) if len(cells) >= count else None
        taken = rank_order(labels, seating) if labels else np.arange(count)
        require(
            order is None or np.array_equal(order, taken),
            f"line {number} is a comment, but reads as labels that put the columns in another "
            "order; remove its # if they do, or else the line",
        )


def _split(lines: Sequence[str]) -> Iterator[_Line]:
    """The first of ; tab and comma that the data holds parts the cells, or else white space."""
    lines = [_COMMENT.sub("", line).rstrip(" \t,;") for line in lines]
    last = " ".join([line.strip() for line in lines if line][-2:])
    delimiter = next((mark for mark in ";\t," if mark in last), None)
    if delimiter == "\t" and all(map(_is_number, last.split())):
        delimiter = None  # tabs only line the numbers up
    for number, line in enumerate(lines, 1):
        try:
            cells = next(csv.reader([line], delimiter=delimiter)) if delimiter else _words(line)
        except csv.Error as error:
            raise InputError(f"line {number}: {error}") from None
        if cells:
            check_ranks(len(cells) - _MAX_HEADING_LINES)
            yield _Line(number, line, cells)


def _words(line: str) -> list[str]:
    """`rank 3` is one cell."""
    return _SPACED_CELL.findall(line) if re.search(r"[a-df-z]", line, re.I) else line.split()


def _is_number(cell: str) -> bool:
    return bool(re.match(r"\s*[-+]?(\.?\d[\d.,eE+-]*|nan|inf)\s*$", cell, re.I))


def _is_text(cell: str) -> bool:
    return cell.strip()[:1].isalpha() and not _is_number(cell)


def _is_row(line: _Line, last: _Line) -> bool:
    numbers = list(map(_is_number, line.cells))
    as_wide = len(numbers) == len(last.cells) > 1
    return 2 * sum(numbers) > len(numbers) or (as_wide and all(numbers[1:]))


def _parse_cells(cells: list[str]) -> np.ndarray:
    # Floats, because numpy.savetxt and spreadsheets write whole numbers as 1.6e+04 or 16384.0.
    try:
        row = np.array(cells, float)
    except ValueError as error:
        cell = str(error).rpartition(": ")[2][:40]
        raise InputError(f"{cell} is not a number; write plain bytes, and 0 for none") from None
    if "." in (line := " ".join(cells)) and (grouped := _GROUPED.search(line)):
        raise InputError(f"the point in {grouped[0]} may mark thousands or decimals; leave it out")
    require(not (row >= 2**53).any(), "an entry is past the limit of 2^53 bytes")
    return row
