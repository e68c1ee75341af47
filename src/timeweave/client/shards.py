"""How a sharded state outlives the ranks that hold its shards.

The state is divided into *sections*. A process holds one *shard* of each, and processes with the
same shard are its *replicas*. An *image* is a shard's bytes, with the number of its step.

1. A shard with no replica in another rack is copied to one, while `compute` runs. That step's
   commit waits for the copy.
2. Such a copy lags, so each process keeps images of its own shards at the last two numbers.
3. A generation goes on from the greatest number at which every shard has an image. It drops all
   later images before its first commit, so that a number never stands for two values.
4. Images of one shard with one number must have one digest.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from timeweave.client.group import Group
from timeweave.client.pending import Pending, Receipt
from timeweave.client.recovery import Keeper, gather, odd_ones, start_transfer
from timeweave.client.state import NOT_HELD, Number, Section, State
from timeweave.errors import OutcomeUnknown, StateError
from timeweave.model.membership import LEAST_PRIORITY
from timeweave.remote.rendezvous import name_ranks

Place = tuple[int, str]  # a rack and a host


class Label(NamedTuple):
    """What other processes are told of an image."""

    origin: int = NOT_HELD.origin
    step: int = NOT_HELD.step
    shard: int = -1
    layout: int = -1  # a digest of the names, shapes and dtypes where the image was made
    size_bytes: int = 0

    @property
    def number(self) -> Number:
        return Number(self.origin, self.step)


class Image:
    """It has a label only while it is whole."""

    def __init__(self) -> None:
        self.label, self._memory = Label(), np.empty(0, np.uint8)

    @property
    def data(self) -> np.ndarray:
        return self._memory[: self.label.size_bytes]

    def open(self, size_bytes: int) -> np.ndarray:
        """Memory to fill, which the agent uses in place."""
        self.label = Label()
        if len(self._memory) < size_bytes:  # pages that are never written cost nothing
            self._memory = Group.empty(size_bytes + size_bytes // 8, np.uint8)
        return self._memory[:size_bytes]


class Shards(Keeper):
    def __init__(self, group: Group, state: State) -> None:
        super().__init__(group, state)
        self._shelves = [_Shelf(group, section) for section in state.sections]
        self._background: Group | None = None  # that carries this generation's copies
        self._number = NOT_HELD  # that the last comparison chose

    def compare(self) -> Number:
        group, state = self._group, self._state
        names = _digest(repr([each.name for each in state.sections]).encode())
        summary = np.array([group.rank, names, group._channel.agent.rack])
        firsts, layouts, racks = gather(group, summary).T
        processes = np.unique(firsts).tolist()
        if odd := odd_ones(group, processes, layouts[processes]):
            raise StateError(f"the names or the sharding of the state differ {odd}: here {state}")
        if list(group.members) != sorted(group.members):
            raise StateError("a sharded state needs each host's ranks to be consecutive")
        self._keep()
        places = {rank: (int(racks[rank]), group.hosts[rank]) for rank in processes}
        whole = [shelf.compare(places) for shelf in self._shelves]
        self._number = max(set.intersection(*whole), default=NOT_HELD)
        if self._number == NOT_HELD:
            latest = max(max(shelf.holders, default=NOT_HELD) for shelf in self._shelves)
            lacking = {rank for shelf in self._shelves for rank in shelf.lacking(latest)}
            self.lost = f"the shards of {name_ranks(lacking)}"
        return self._number

    def share(self) -> None:
        for shelf in self._shelves:
            shelf.fetch(self._number)
        self._state.mark(NOT_HELD)
        self._state.is_torn = True
        for shelf in self._shelves:
            shelf.go_back_to(self._number)
        self._background = None
        if any(shelf.lags for shelf in self._shelves):
            everybody = range(self._group.size)
            self._background = self._group.subgroup(everybody, "+copies", priority=LEAST_PRIORITY)
        else:
            self.forget()

    def forget(self) -> None:
        super().forget()
        for shelf in self._shelves:
            shelf.clear()

    def start_copies(self) -> None:
        if self._background:
            self._keep()
            sizes: Sequence[np.ndarray | None] = [None] * len(self._shelves)
            if any(section.varies for section in self._state.sections):
                own = [len(shelf.own_at(self._state.number).data) for shelf in self._shelves]
                sizes = list(gather(self._group, np.array(own)).T)
            for shelf, sizes_bytes in zip(self._shelves, sizes, strict=True):
                shelf.start_copy(self._background, self._state.number, sizes_bytes)

    def note_copies(self) -> None:
        for shelf in self._shelves:
            shelf.note_arrival()

    def holdings(self) -> list[bool]:
        return [each for shelf in self._shelves for each in shelf.held(self._state.number)]

    def _keep(self) -> None:
        if (number := self._state.number) != NOT_HELD:
            for shelf in self._shelves:
                shelf.keep(number)


class _Shelf:
    """The images of one section. A process is named by its first rank."""

    def __init__(self, group: Group, section: Section) -> None:
        self._group, self._section = group, section
        self.clear()
        # From the last comparison:
        self.holders: dict[Number, dict[int, set[int]]] = {}  # of each shard
        self.lags = False  # some shard has no replica far enough away
        self._wanted: dict[int, Label] = {}  # each process's own shard and layout
        self._sizes_bytes: dict[tuple[Number, int], int] = {}  # by number and shard
        self._wards: dict[int, int] = {}  # whose copy each process keeps
        self._own_wards: dict[int, int] = {}  # those entries that name this process
        self._first = NOT_HELD  # the number from which this generation went on

    def clear(self) -> None:
        self._own, self._copies = [Image(), Image()], [Image(), Image()]
        self._arriving: tuple[Pending, Image, Label] | None = None

    def keep(self, number: Number) -> None:
        if all(image.label.number != number for image in self._own):
            image = min(self._own, key=lambda each: each.label)
            size_bytes = self._section.save(image.open)
            image.label = Label(*number, *self._own_shard(), size_bytes)

    def own_at(self, number: Number) -> Image:
        return next(image for image in self._own if image.label.number == number)

    def compare(self, places: dict[int, Place]) -> set[Number]:
        """Returns the numbers at which every shard has an image."""
        rows = [(*Label(*NOT_HELD, *self._own_shard()), 0)]
        rows += [(*image.label, _digest(image.data.data)) for image in self._own + self._copies]
        table = gather(self._group, np.array(rows, np.int64))
        self._wanted = {rank: Label(*table[rank, 0, :-1].tolist()) for rank in places}
        self.holders, self._sizes_bytes = defaultdict(lambda: defaultdict(set)), {}
        layouts, digests, replicas = defaultdict(list), defaultdict(list), defaultdict(list)
        for rank, wanted in self._wanted.items():
            replicas[wanted.shard].append(rank)
            layouts[wanted.shard].append((rank, wanted.layout))
            for *fields, digest in table[rank, 1:].tolist():
                if (label := Label(*fields)).number != NOT_HELD:
                    self.holders[label.number][label.shard].add(rank)
                    self._sizes_bytes[label.number, label.shard] = label.size_bytes
                    layouts[label.shard].append((rank, label.layout))
                    digests[label.number, label.shard].append((rank, digest))
        for values in layouts.values():
            self._require_equal(values, "in shape or dtype")
        for (number, _), values in digests.items():
            self._require_equal(values, f"at step {number.step}, though they hold the same shard")
        exposed = without_far_replicas(list(replicas.values()), places)
        self.lags, self._wards = bool(exposed), choose_wards(exposed, places)
        self._own_wards = dict(pair for pair in self._wards.items() if self._group.rank in pair)
        return {number for number, held in self.holders.items() if held.keys() >= replicas.keys()}

    def lacking(self, number: Number) -> list[int]:
        held = self.holders.get(number, {})
        return [rank for rank, wanted in self._wanted.items() if wanted.shard not in held]

    def held(self, number: Number) -> list[bool]:
        """`number` is the state's. An image counts only if all ranks could go back to it."""
        oldest = max(self._first, Number(number.origin, number.step - 1))
        own = {each.label.shard for each in self._own + self._copies if each.label.number >= oldest}
        if number != NOT_HELD and self._wanted:
            own.add(self._own_shard()[0])
        return [shard in own for shard in sorted({each.shard for each in self._wanted.values()})]

    def fetch(self, number: Number) -> None:
        """Each holder serves one process in a round, so a shard's holders double."""
        holders, lacking = self.holders[number], defaultdict(list)
        has = {(shard, rank) for shard, ranks in holders.items() for rank in ranks}
        for rank, wanted in self._wanted.items():
            if (wanted.shard, rank) not in has:
                lacking[wanted.shard].append(rank)
        while any(lacking.values()):
            moves: dict[int, tuple[int, Label]] = {}
            for shard, ranks in lacking.items():
                for source in sorted(each for each in holders[shard] if each not in moves)[
                    : len(ranks)
                ]:
                    holders[shard].add(target := ranks.pop())
                    moves[source] = target, self._label(target, number)
            self._start(self._group, moves, self._own).wait()
            self.note_arrival()

    def go_back_to(self, number: Number) -> None:
        self._first, label = number, self._label(self._group.rank, number)
        if label not in (image.label for image in self._own):  # it was keeping a replica's copy
            self._own.sort(key=lambda each: each.label)
            self._copies.sort(key=lambda each: each.label != label)
            self._own[0], self._copies[0] = self._copies[0], self._own[0]
        for image in self._own + self._copies:
            if image.label.number > number:
                image.label = Label()
        self._section.load(self.own_at(number).data)

    def start_copy(self, group: Group, number: Number, sizes_bytes: np.ndarray | None) -> None:
        """A copy that survives from the last generation is not sent again, over the one before."""
        pairs = self._own_wards
        if number == self._first:
            held = self.holders[number]
            pairs = {k: w for k, w in self._wards.items() if k not in held[self._wanted[w].shard]}
        moves = {}
        for keeper, ward in pairs.items():
            *_, shard, layout, size_bytes = self._label(ward, self._first)
            size_bytes = size_bytes if sizes_bytes is None else int(sizes_bytes[ward])
            moves[ward] = keeper, Label(*number, shard, layout, size_bytes)
        if moves or (self._wards and number != self._first):
            self._start(group, moves, self._copies)

    def note_arrival(self) -> None:
        if self._arriving:
            (call, image, label), self._arriving = self._arriving, None
            if isinstance(call.outcome, Receipt | OutcomeUnknown):
                image.label = label

    def _start(
        self, group: Group, moves: dict[int, tuple[int, Label]], room: list[Image]
    ) -> Pending:
        """`moves` gives each source its target, and the image to send."""
        sent = received = image = None
        if move := moves.get(group.rank):
            images = self._own + self._copies
            sent = move[0], next(each.data for each in images if each.label == move[1])
        source = next((each for each, (to, _) in moves.items() if to == group.rank), None)
        if source is not None:
            label = moves[source][1]
            image = min(room, key=lambda each: (each.label.shard == label.shard, each.label))
            received = source, image.open(label.size_bytes)
        call = start_transfer(group, sent, received)
        self._arriving = (call, image, label) if image else None
        return call

    def _own_shard(self) -> tuple[int, int]:
        first_id = self._group.members[self._group.rank]
        return self._section.shard_of(first_id), _digest(self._section.layout.encode())

    def _label(self, rank: int, number: Number) -> Label:
        _, _, shard, layout, _ = self._wanted[rank]
        return Label(*number, shard, layout, self._sizes_bytes[number, shard])

    def _require_equal(self, values: list[tuple[int, int]], how: str) -> None:
        if len({value for _, value in values}) > 1:
            ranks, found = np.array(values).T
            odd = odd_ones(self._group, ranks.tolist(), found)
            raise StateError(f"{self._section.name} of the state differs {odd}, {how}")


def without_far_replicas(shards: list[list[int]], places: dict[int, Place]) -> list[int]:
    """One process for each shard that has all of its replicas in one rack.

    If the whole job is in one rack, another host is far enough, and if on one host, any process.
    """

    def spread(ranks: Sequence[int]) -> tuple[bool, bool, bool]:
        hosts = {places[rank] for rank in ranks}
        return len({rack for rack, _ in hosts}) > 1, len(hosts) > 1, len(ranks) > 1

    enough = max(spread(list(places)), (False, False, True))
    return [ranks[0] for ranks in shards if spread(ranks) < enough]


def choose_wards(exposed: list[int], places: dict[int, Place]) -> dict[int, int]:
    """Whose copy each process keeps. It keeps at most one, which bounds its memory.

    The processes stand in a ring, rack by rack, and a copy moves on by the largest rack's length.
    So it leaves its rack, unless that has more than half of the job.
    """
    ring = sorted(places, key=places.__getitem__)
    racks = Counter(rack for rack, _ in places.values())
    shift = min(max(racks.values()), len(ring) // 2)
    keepers = dict(zip(ring, ring[shift:] + ring[:shift], strict=True))
    return {keepers[ward]: ward for ward in exposed if shift}


def _digest(data: bytes | memoryview) -> int:
    return xxh3_64_intdigest(data) >> 1
