"""Slurm host lists, such as `r[0-3]s[00-15],login1`."""

from __future__ import annotations

import re
from collections.abc import Iterable
from itertools import groupby, product
from math import prod

from timeweave.errors import InputError
from timeweave.model.limits import MAX_NAME_LENGTH, MAX_NODES

MAX_LENGTH = MAX_NODES * (MAX_NAME_LENGTH + 3)  # each name with its quotes and a comma

_QUOTED = re.compile(r'"(?:[^"]|"")*"')
_PATTERN = re.compile(rf"{_QUOTED.pattern}(?![^\s,])|(?:[^\s,\[\]]|\[[^\[\]]*\])+")
_NEEDS_QUOTES = re.compile(r'[\s,\[\]"]')
_RANGE = re.compile(r"(\d{1,18})-(\d{1,18})", re.ASCII)
_NUMBERED = re.compile(r"(.*?)(\d{1,18})", re.ASCII)


def expand(text: str) -> list[str]:
    """The names in a host list, in order; the last bracket varies fastest.

    Commas or white space separate names. A bracket holds numbers, ranges or words. A range is as
    wide as its first number, so `[08-10]` gives 08, 09 and 10. A name in double quotes stands
    as it is, with `""` for a quote.
    """
    if len(text) > MAX_LENGTH:
        raise InputError(f"{text[:80]!r} is longer than a list of {MAX_NODES:,} names may be")
    if _PATTERN.sub("", text).replace(",", "").strip():
        raise InputError(f"the brackets in {text[:80]!r} do not match")
    names: list[str] = []
    for pattern in _PATTERN.findall(text):
        if _QUOTED.fullmatch(pattern):
            _check_count(len(names) + 1, text)
            names.append(pattern[1:-1].replace('""', '"'))
            continue
        pieces = re.split(r"\[(.*?)\]", pattern, flags=re.DOTALL)
        if len(pieces) > MAX_NAME_LENGTH or max(map(len, pieces[::2])) > MAX_NAME_LENGTH:
            raise InputError(f"{pattern[:80]!r} is longer than a name may be")
        choices = [_choices(piece) if i % 2 else [piece] for i, piece in enumerate(pieces)]
        _check_count(len(names) + prod(map(len, choices)), text)
        names += map("".join, product(*choices))
    return names


def _choices(bracket: str) -> list[str]:
    choices: list[str] = []
    for item in map(str.strip, bracket.split(",")):
        if match := _RANGE.fullmatch(item):
            first, last = int(match[1]), int(match[2])
            if first > last:
                raise InputError(f"the range [{item}] runs backwards")
            _check_count(len(choices) + last - first + 1, bracket)
            choices += (str(number).zfill(len(match[1])) for number in range(first, last + 1))
        elif item.isalnum() and len(item) <= MAX_NAME_LENGTH:
            choices.append(item)
        else:
            raise InputError(f"[{bracket[:80]}] is not a list of numbers, ranges or words")
    return choices


def _check_count(count: int, text: str) -> None:
    if count > MAX_NODES:
        raise InputError(f"{text[:80]!r} has more than the limit of {MAX_NODES:,} names")


def compress(names: Iterable[str]) -> str:
    """A host list that expands to exactly these names, in this order."""
    parts = []
    names = ['"{}"'.format(n.replace('"', '""')) if _NEEDS_QUOTES.search(n) else n for n in names]
    split = [(m[1], m[2]) if (m := _NUMBERED.fullmatch(name)) else (name, "") for name in names]
    for (prefix, numbered), group in groupby(split, lambda pair: (pair[0], bool(pair[1]))):
        numbers = [number for _, number in group]
        if not numbered or len(numbers) == 1:
            parts += [prefix + number for number in numbers]
            continue
        runs = [[numbers[0]] * 2]
        for number in numbers[1:]:
            first, last = runs[-1]
            if number == str(int(last) + 1).zfill(len(first)):
                runs[-1][1] = number
            else:
                runs.append([number, number])
        ranges = (first if first == last else f"{first}-{last}" for first, last in runs)
        parts.append(f"{prefix}[{','.join(ranges)}]")
    return ",".join(parts)
