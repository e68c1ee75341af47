"""The program's own variables, which a resume must not lose without a word.

A variable is *watched* if it exists when the loop begins, and a step may read it before writing it.
Each image notes the digests of those that the steps have changed. A resumed worker in which one has
another value is *stale* in it:

1. A number that the loop adds to or ranks by, such as a running loss or a best score, can never
   catch up. The job stops before the step, which might overwrite the best checkpoint.
2. Anything else may be a flag by which the loop catches up, so loading it first could let the flag
   come back without the hook that it stands for. It is loaded after the step, if the step has left
   it alone, and is then compared.

A move must not stop a healthy job. So a moved worker loads the numbers of rule 1 too.
"""

from __future__ import annotations

import logging
import time
from collections import deque
from collections.abc import Callable, Collection, Container, Iterable
from contextlib import suppress
from numbers import Number
from operator import length_hint
from pathlib import PurePath
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor, nn
from torch.utils.data import DataLoader

from timeweave.client.elastic.recovery import digest_of
from timeweave.client.torch.job import values
from timeweave.client.torch.job.pickling import from_bytes, to_pieces
from timeweave.client.torch.job.places import MISSING, Place, read_scopes, skipping_odd_objects
from timeweave.client.torch.job.search import CONTAINERS, MOST_DEPTH, MOST_ITEMS, Search
from timeweave.client.torch.job.unnamed import digest

MOST_ELEMENTS = 4096  # of a tensor or an array. A larger one shows in the weights if it matters
MOST_KEPT_ITEMS = 1 << 14  # of a list that a move carries over, and that each image holds
CLOCKS = time.time, time.monotonic, time.perf_counter
REMEDY = (
    "Keep it in a dict that is named in steps(), or derive it from job.step. If it may start "
    "again, list it in `unchecked`. See docs/pytorch-jobs.md#name-your-state"
)
LOST = "a resume at step {step} would lose {names} of rank {rank}, which the loop reads. " + REMEDY
ADVICE = (
    "the loop has changed {names}, which a resume would lose. The job may then stop, unless the "
    "program sets the same value again. " + REMEDY
)
LEFT_BEHIND = "a move cannot take %s along, which starts again"

log = logging.getLogger(__name__)


class Note(NamedTuple):
    digest: int
    has_number: bool
    value: bytes = b""  # pickled, if it is plain data


Noted = dict[str, Note]  # by key
Digests = tuple[tuple[str, int], ...]


class Variables:
    """The arguments are part of the image, and are kept up to date.

    `left` is the number of items that each of the loop's iterators has yet to give, if it tells.
    """

    def __init__(self, noted: Noted, left: dict[str, int]) -> None:
        self._left, self._iterators = left, list[Place]()
        self._noted, self._first = noted, Noted()
        self._watched: dict[str, Place] = {}
        self._carried, self._lasting = set[str](), set[str]()
        self._named: dict[int, Any] = {}
        self._values: dict[str, Any] = {}  # as last read
        self._read_s = [clock() for clock in CLOCKS]
        self.stale: tuple[str, ...] = ()
        self.restarted = ""

    def find(self, named: Collection[Any], unchecked: Collection[str], is_step_read: bool) -> None:
        """Call it from the loop's first turn."""
        self._named = {id(it): it for it in named}
        search = Search(named, unchecked)
        self._watched = {it.key: it for it in search.places if it.is_read}
        self._carried, self._lasting = search.carried, search.lasting
        self._first = now = self._read()
        self._watched = {key: self._watched[key] for key in now}
        self.stale = self._stale_in(now, self._noted)
        self._values.clear()
        if not any(isinstance(it, DataLoader) for it in named):
            self._iterators = search.iterators
            left = self._count_left()
            if again := [it for it, count in left.items() if 0 < self._left.get(it, 0) < count]:
                self.restarted = f"the iterator `{again[0]}`"
            elif not is_step_read:
                self.restarted = search.name_iterator()

    def _count_left(self) -> dict[str, int]:
        scopes, left = read_scopes() if self._iterators else {}, {}
        for place in self._iterators:
            with skipping_odd_objects():
                it = place.slot.get(scopes)
                left[place.label] = length_hint(it) - getattr(it, "_num_yielded", 0)  # a loader's
        return left

    def take_along(self) -> None:
        """For a move, before its first step. Objects cannot be loaded, and are given up."""
        carried = [it for it in self.stale if it in self._carried]
        self._load(carried)
        self.stale = self._stale_in(self._read(), self.stale)
        if lost := [it for it in carried if it in self.stale]:
            log.warning(LEFT_BEHIND, self._name(lost))
            self.stale = tuple(it for it in self.stale if it not in lost)

    def catch_up(self, find_wrong: Callable[[Digests], Collection[str]]) -> None:
        """Rule 2, after a resumed worker's first steps. They may have set a first value again."""
        if self.stale:
            wrong = find_wrong(self._digests(now := self._read()))
            self._load([it for it in self.stale if it in wrong and now.get(it) == self._first[it]])

    def _digests(self, now: Noted) -> Digests:
        return tuple((key, now.get(key, it).digest) for key, it in sorted(self._noted.items()))

    def _load(self, keys: list[str]) -> None:
        for key in (it for it in keys if it in self._noted and self._noted[it].value):
            with skipping_odd_objects():
                _put(self._watched[key], self._noted[key].value)

    def _stale_in(self, now: Noted, keys: Iterable[str]) -> tuple[str, ...]:
        both = (it for it in keys if it in now and it in self._noted)
        return tuple(it for it in both if now[it].digest != self._noted[it].digest)

    def refusal(self, step: int, rank: int) -> str:
        """Rule 1. Empty if the resumed step may be made."""
        lost = [it for it in self.stale if self._cannot_catch_up(it)]
        return LOST.format(step=step, names=self._name(lost), rank=rank) if lost else ""

    def update(self) -> tuple[Digests, str]:
        """For a new image. Returns the digests of those that the last one noted, and any advice."""
        now = self._read()
        digests = self._digests(now)
        self._left |= self._count_left()
        new = [key for key, it in now.items() if key not in self._noted and it != self._first[key]]
        for key, it in now.items():
            if key in new or (key in self._noted and self._noted[key].digest != it.digest):
                self._noted[key] = it._replace(value=_pickled(self._values[key]))
        lost = [it for it in new if it in self._lasting and not isinstance(self._values[it], bool)]
        self._values.clear()
        return digests, ADVICE.format(names=self._name(lost)) if lost else ""

    def _cannot_catch_up(self, key: str) -> bool:
        return key in self._carried and (self._noted[key].has_number or self._first[key].has_number)

    def _name(self, keys: list[str]) -> str:
        labels = sorted({f"`{self._watched[key].label}`" for key in keys})
        return f"the variable{'s' * (len(labels) > 1)} {', '.join(labels)}"

    def _read(self) -> Noted:
        """A variable that has just got a reading of a clock is no longer watched."""
        scopes, found = read_scopes() if self._watched else {}, Noted()
        windows = [(since, clock()) for since, clock in zip(self._read_s, CLOCKS, strict=True)]
        self._read_s = [now for _, now in windows]
        for key, place in list(self._watched.items()):
            with skipping_odd_objects():
                if (value := place.slot.get(scopes)) is not MISSING or key not in self._first:
                    numbers: list[object] = []
                    text = ascii(_plain(value, numbers, self._named, 0))
                    found[key] = Note(digest_of(text.encode()), bool(numbers))
                    self._values[key] = value
                    is_new = found[key] != self._first.get(key, found[key])
                    if is_new and any(_is_reading(it, windows) for it in numbers):
                        del found[key], self._watched[key]
                        self._noted.pop(key, None)
        return found


def _pickled(it: Any) -> bytes:
    """Empty unless it is plain data. A long container is judged by one item."""

    def is_data(it: Any, depth: int) -> bool:
        if isinstance(it, Tensor | np.ndarray):
            return depth < MOST_DEPTH and np.prod(it.shape) <= MOST_ELEMENTS and it.dtype != object
        if not isinstance(it, CONTAINERS):
            return it is None or isinstance(it, Number | str | PurePath | np.generic)
        items = iter(it.values() if isinstance(it, dict) else it)
        if len(it) > MOST_ITEMS:  # all else takes longer to pickle than a number does
            is_flat = isinstance(first := next(items), Number | str)
            return len(it) <= MOST_KEPT_ITEMS // (1 if is_flat else 32) and is_data(
                first, depth + 1
            )
        return depth <= MOST_DEPTH and all(is_data(each, depth + 1) for each in items)

    with skipping_odd_objects():
        return np.concatenate(to_pieces(it)).tobytes() if is_data(it, 0) else b""
    return b""


def _put(place: Place, pickled: bytes) -> None:
    """In place where it can, since the value may have other names."""
    scopes, value = read_scopes(), from_bytes(np.frombuffer(pickled, np.uint8))
    old = place.slot.get(scopes)
    if isinstance(old, Tensor) and isinstance(value, Tensor):
        values.fill(old, value)
    elif type(old) is type(value) and isinstance(old, list | deque):
        old.clear()
        old.extend(value)
    elif type(old) is type(value) and isinstance(old, dict | set):
        old.clear()
        old.update(value)
    else:
        place.slot.put(scopes, value)


def _is_reading(it: object, windows: list[tuple[float, float]]) -> bool:
    """Of one of the clocks, in seconds or nanoseconds. A count may well equal a host's uptime."""
    if isinstance(it, float) and not it.is_integer():
        return any(since <= it <= now for since, now in windows)
    is_large = isinstance(it, int) and 1e9 < it < 1e20
    return is_large and any(
        since - 1 <= it / unit <= now  # type: ignore[operator]
        for since, now in windows
        for unit in (1, 1e9)
    )


def _plain(it: Any, numbers: list[object], named: Container[int], depth: int) -> Any:
    """What is compared of a value. That is None for any object. It collects the `numbers` in it."""
    if id(it) in named or isinstance(it, nn.Parameter):  # which are compared with the image
        return None
    if isinstance(it, str | bool | PurePath):
        return str(it)
    if isinstance(it, Tensor | np.ndarray):
        numbers.append(it)
        return digest(it) if np.prod(it.shape) <= MOST_ELEMENTS else tuple(it.shape)
    if isinstance(it, int | float):
        numbers.append(it)
        return repr(float(it)) if abs(it) < 1 << 53 else repr(it)  # so that 0 is 0.0
    if isinstance(it, Number | np.generic):
        numbers.append(it)
        return repr(it)
    if isinstance(it, CONTAINERS) and depth < MOST_DEPTH:
        if len(it) > MOST_ITEMS:
            sample = next(iter(it.values() if isinstance(it, dict) else it))
            return None if _plain(sample, numbers, named, depth + 1) is None else len(it)
        with suppress(RuntimeError):  # another thread has changed it meanwhile
            items = list(it.items() if isinstance(it, dict) else it)
            found = [_plain(each, numbers, named, depth + 1) for each in items]
            if any(each is not None for each in found):  # not just handles, such as futures
                return sorted(found, key=repr) if isinstance(it, set | frozenset) else found
    return None
