"""Reading the files that people write, so that each error names the file, entry and cause."""

from __future__ import annotations

import difflib
import json
import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from timeweave.errors import InputError
from timeweave.model.limits import MAX_TEXT_BYTES
from timeweave.model.units import format_size

T = TypeVar("T")
PathLike = str | os.PathLike[str]


@contextmanager
def naming(place: object) -> Iterator[None]:
    """Put a file's or an entry's name in front of any input error."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{place}: {error}") from None


def require(holds: object, problem: str) -> None:
    if not holds:
        raise InputError(problem)


def unknown(kind: str, name: str, known: Iterable[str]) -> InputError:
    close = difflib.get_close_matches(name[:256], list(known), 1)
    hint = f" (did you mean {close[0]!r}?)" if close else ""
    return InputError(f"unknown {kind} {name[:256]!r}{hint}")


def first_repeat(items: Iterable[T]) -> T | None:
    return next((item for item, count in Counter(items).items() if count > 1), None)


def read_bytes(path: PathLike, limit_bytes: int = MAX_TEXT_BYTES) -> bytes:
    """A file's or a pipe's contents. Errors leave the path out: call this inside `naming`."""
    too_large = f"the file is larger than the limit of {format_size(limit_bytes)}"
    require("\0" not in os.fspath(path), "a file's name cannot hold a null byte")
    try:
        with open(path, "rb") as file:
            size = os.fstat(file.fileno()).st_size
            require(size <= limit_bytes, too_large)
            data = file.read((size or limit_bytes) + 1)
    except OSError as error:
        raise InputError(error.strerror) from None
    require(len(data) <= limit_bytes, too_large)
    return data


def read_text(path: PathLike, limit_bytes: int = MAX_TEXT_BYTES) -> str:
    try:
        return read_bytes(path, limit_bytes).decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"byte {error.start} is not UTF-8; save the file as UTF-8") from None


def write_atomically(path: PathLike, data: bytes | memoryview) -> None:
    """Replace a file whole or not at all. A pipe or device is written in place."""
    if os.path.exists(path) and not os.path.isfile(path):
        Path(path).write_bytes(data)
        return
    target = Path(path).resolve()
    partial = target.with_name(f".timeweave-{os.urandom(6).hex()}.partial")
    try:
        target.parent.mkdir(parents=True, exist_ok=True)
        partial.write_bytes(data)
        partial.replace(target)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None
    finally:
        with suppress(OSError):
            partial.unlink()


def parse_json(data: bytes | str) -> Any:
    require(data and not data.isspace(), "it is empty")
    try:
        return json.loads(data, object_pairs_hook=_without_repeats)
    except json.JSONDecodeError as error:
        place = f"line {error.lineno}, column {error.colno}"
        raise InputError(f"not valid JSON at {place}: {error.msg}") from None
    except InputError:
        raise
    except (ValueError, RecursionError) as error:
        raise InputError(f"not valid JSON: {error}") from None


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    entry = dict(pairs)
    if len(entry) < len(pairs):
        key = first_repeat(key for key, _ in pairs)
        raise InputError(f"the key {key!r} appears twice in {repr(entry)[:100]}")
    return entry


def convert(document: Any, into: type[T]) -> T:
    """Check a parsed document against a struct. Numbers may be spelt as text."""
    try:
        return msgspec.convert(document, into, strict=False)
    except UnicodeError:
        raise InputError("some text is not valid Unicode") from None
    except msgspec.ValidationError as error:
        problem, _, place = str(error).partition(" - at `$")
        problem = problem[0].lower() + problem[1:]
        place = place.strip(".`")
        schemas = msgspec.json.schema_components([into])[1].values()
        keys = {
            key: rule for schema in schemas for key, rule in schema.get("properties", {}).items()
        }
        if match := re.fullmatch(r"object contains unknown field `(.*)`", problem, re.DOTALL):
            problem = str(unknown("key", match[1], sorted(keys.keys() - {match[1]})))
        elif choices := keys.get(place.rpartition(".")[2], {}).get("enum"):
            problem += f"; use one of {', '.join(choices)}"
        problem = problem.replace("object missing required field", "missing the key")
        raise InputError(f"{place}: {problem}" if place else problem) from None
