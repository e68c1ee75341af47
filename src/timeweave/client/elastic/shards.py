"""How a sharded state outlives the ranks that hold its shards.

The state is divided into *sections*. A process holds one *shard* of each, and processes with the
same shard are its *replicas*. An *image* is a shard's bytes, with the number of its step.

1. A shard with no replica in another rack is copied to one, while `compute` runs. That step's
   commit waits for the copy.
2. Such a copy lags, so each process also keeps an image of its own shards from before each step.
3. A generation goes on from the greatest number at which every shard has an image.
4. Images are dropped only at a commit, which shows that every shard is held twice at the number
   from which its step began. A process that is left out, or given another rank, keeps all of them.
5. Images of one shard with one number must have one digest.
6. The state's shards are those of the processes that began the launch, whoever is present later.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from timeweave.client.elastic.recovery import (
    COPY_TIMEOUT_S,
    Keeper,
    Misfits,
    digest_of,
    gather,
    odd_ones,
    start_transfer,
)
from timeweave.client.elastic.state import Section, State
from timeweave.client.group import Group
from timeweave.client.session.pending import Pending, Receipt
from timeweave.errors import OutcomeUnknown, StateError
from timeweave.model.custody import NOT_HELD, Held, Number
from timeweave.model.membership import LEAST_PRIORITY
from timeweave.remote.rendezvous import COPIES, name_ranks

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
    def __init__(self, state: State, from_floor: bool = False) -> None:
        """With `from_floor`, a generation goes on from the floor if that is whole. Its first step
        is then one that has counted already."""
        super().__init__(state)
        self._from_floor = from_floor
        self._shelves = [_Shelf(state, section) for section in state.sections]
        self._background: Group | None = None  # that carries this generation's copies
        self._number = NOT_HELD  # that the last comparison chose

    def kind(self) -> tuple[str, str]:
        return "the names or the sharding", repr([each.name for each in self.state.sections])

    def compare(self) -> Number:
        group = self.group
        self.keep()
        most = max(len(shelf.images) for shelf in self._shelves)
        table = gather(group, np.array([group.rank, group._channel.agent.rack, most]))
        firsts, racks, counts = table.T
        places = {
            rank: (int(racks[rank]), group.hosts[rank]) for rank in sorted({*firsts.tolist()})
        }
        self._require_same_shards(firsts.tolist())
        whole = [shelf.compare(group, places, int(counts.max())) for shelf in self._shelves]
        numbers = set.intersection(*whole)
        self._number = max([NOT_HELD, *numbers])
        if self._from_floor and self.floor in numbers:
            self._number = self.floor
        latest = max(max(shelf.holders, default=NOT_HELD) for shelf in self._shelves)
        lacking = {
            rank for shelf in self._shelves for rank in shelf.lacking(max(latest, self.floor))
        }
        self.lost = f"the shards of {name_ranks(lacking)}"
        misfits = {rank for shelf in self._shelves for rank in shelf.misfits(self._number)}
        if misfits:
            reason = f"its arrays differ in shape or dtype from its rank's shard: here {self.state}"
            raise Misfits(reason, misfits, anywhere=False)
        return self._number

    def _launched_firsts(self) -> list[int]:
        """For each rank, the first rank of the process that had it when the launch began."""
        firsts = self.group._channel.seat.admission.firsts
        return [firsts.get(rank, rank) for rank in range(self.group._identity.size)]

    def _require_same_shards(self, firsts: list[int]) -> None:
        """Rule 6. A process holds only the shard of its first rank, which `firsts` gives."""
        launched = self._launched_firsts()
        ways = (section.shard_of for section in self.state.sections)
        if firsts != launched and any({*map(it, firsts)} != {*map(it, launched)} for it in ways):
            odd = (pair for pair in zip(firsts, launched, strict=True) if pair[0] != pair[1])
            misfits = {firsts[rank] for pair in odd for rank in pair}
            reason = "its host's ranks are divided among processes in another way than at the start"
            raise Misfits(reason, misfits, anywhere=False)

    def share(self) -> None:
        self.revive(self._number)
        self._background = None
        if any(shelf.lags for shelf in self._shelves):
            everybody = range(self.group.size)
            self._background = self.group.subgroup(everybody, COPIES, priority=LEAST_PRIORITY)

    def fallback(self) -> Number:
        return self._number

    def revive(self, number: Number) -> bool:
        for shelf in self._shelves:
            shelf.fetch(self.group, number)
        self._load(number)
        return True

    def keep(self) -> None:
        if (number := self.state.number) != NOT_HELD:
            for shelf in self._shelves:
                shelf.keep(number)

    def put_back(self) -> None:
        self._load(self.state.number)

    def take_rank(self, rank: int) -> None:
        if rank != self.state.place:
            self.keep()
            self.state.mark(NOT_HELD)
        super().take_rank(rank)

    def start_copies(self) -> None:
        self.keep()
        if self._background:
            self.follow_timeout()
            sizes: Sequence[np.ndarray | None] = [None] * len(self._shelves)
            if any(section.varies for section in self.state.sections):
                own = [len(shelf.own_at(self.state.number).data) for shelf in self._shelves]
                sizes = list(gather(self.group, np.array(own)).T)
            for shelf, sizes_bytes in zip(self._shelves, sizes, strict=True):
                shelf.start_copy(self._background, self.state.number, sizes_bytes)

    def follow_timeout(self) -> None:
        if self._background:
            self._background.arrival_timeout_s = self.group.arrival_timeout_s
            self._background.timeout_s = max(self.group.timeout_s, COPY_TIMEOUT_S)

    def note_copies(self) -> None:
        for shelf in self._shelves:
            shelf.note_arrivals()

    def note_commit(self) -> None:
        super().note_commit()
        for shelf in self._shelves:
            shelf.drop_all_but(self.state.number)

    def held(self, numbers: Collection[Number]) -> tuple[Held, ...]:
        first_ids = set(self._launched_firsts())
        parts, count = defaultdict(set), 0
        for shelf in self._shelves:
            shards = sorted(set(map(shelf.section.shard_of, first_ids)))
            had = [(image.label.number, image.label.shard) for image in shelf.images]
            for number, shard in had + [(number, shelf.own_shard) for number in numbers]:
                if shard in shards:
                    parts[number].add(count + shards.index(shard))
            count += len(shards)
        return tuple(Held(number, tuple(sorted(its)), count) for number, its in parts.items())

    def _load(self, number: Number) -> None:
        self.state.mark(NOT_HELD)
        self.state.is_torn = True
        for shelf in self._shelves:
            shelf.section.load(shelf.own_at(number).data)
        self.state.mark(number)


class _Shelf:
    """The images of one section. A process is named by its first rank."""

    def __init__(self, state: State, section: Section) -> None:
        self._state, self.section = state, section
        self.images: list[Image] = []  # that are whole
        self.unused: list[Image] = []
        self._arriving: list[tuple[Pending, Image, Label]] = []
        self._layout = digest_of(section.layout.encode())
        # From the last comparison:
        self.holders: dict[Number, dict[int, set[int]]] = {}  # of each shard
        self.lags = False  # some shard has no replica far enough away
        self._wanted: dict[int, Label] = {}  # each process's own shard and layout
        self._labels: dict[tuple[Number, int], Label] = {}  # by number and shard
        self._rounds: list[dict[int, int]] = []  # whose copy each process keeps
        self._own_rounds: list[dict[int, int]] = []  # those entries that name this process
        self._first = NOT_HELD  # the number from which this generation went on

    @property
    def own_shard(self) -> int:
        return self.section.shard_of(self._state.place)

    def keep(self, number: Number) -> None:
        if not self._find(number, shard := self.own_shard):
            size_bytes = self.section.save((image := self._new_image()).open)
            image.label = Label(*number, shard, self._layout, size_bytes)
            self.images.append(image)

    def own_at(self, number: Number) -> Image:
        image = self._find(number, self.own_shard)
        assert image
        return image

    def drop_all_but(self, number: Number) -> None:
        """Rule 4."""
        dropped = [image for image in self.images if image.label.number != number]
        self.images = [image for image in self.images if image.label.number == number]
        self.unused = (dropped + self.unused)[: len(self.images)]

    def compare(self, group: Group, places: dict[int, Place], most_images: int) -> set[Number]:
        """Returns the numbers at which every shard has an image."""
        rows = [(*Label(*NOT_HELD, self.own_shard, self._layout), 0), *map(_row, self.images)]
        rows += [(*Label(), 0)] * (most_images - len(self.images))
        table = gather(group, np.array(rows, np.int64))
        self._wanted = {rank: Label(*table[rank, 0, :-1].tolist()) for rank in places}
        self.holders, self._labels = defaultdict(lambda: defaultdict(set)), {}
        layouts, digests, replicas = defaultdict(list), defaultdict(list), defaultdict(list)
        for rank, wanted in self._wanted.items():
            replicas[wanted.shard].append(rank)
            for *fields, digest in table[rank, 1:].tolist():
                if (label := Label(*fields)).number != NOT_HELD:
                    self.holders[label.number][label.shard].add(rank)
                    self._labels[key := (label.number, label.shard)] = label
                    layouts[key].append((rank, label.layout))
                    digests[key].append((rank, digest))
        for values in layouts.values():
            self._require_equal(group, values, "in shape or dtype")
        for (number, _), values in sorted(digests.items(), reverse=True):
            how = f"at step {number.step}, though they hold the same shard"
            self._require_equal(group, values, how)
        exposed = without_far_replicas(list(replicas.values()), places)
        self.lags, self._rounds = bool(exposed), choose_wards(exposed, places)
        self._own_rounds = [
            dict(pair for pair in wards.items() if group.rank in pair) for wards in self._rounds
        ]
        return {number for number, held in self.holders.items() if held.keys() >= replicas.keys()}

    def lacking(self, number: Number) -> list[int]:
        held = self.holders.get(number, {})
        return [rank for rank, wanted in self._wanted.items() if wanted.shard not in held]

    def misfits(self, number: Number) -> list[int]:
        """Those whose arrays cannot take their shards."""
        return [
            rank
            for rank, wanted in self._wanted.items()
            if self._labels.get((number, wanted.shard), wanted).layout != wanted.layout
        ]

    def fetch(self, group: Group, number: Number, only: Collection[int] | None = None) -> None:
        """Each holder serves one process in a round, so a shard's holders double."""
        self._first, holders, lacking = number, self.holders[number], defaultdict(list)
        for rank, wanted in self._wanted.items():
            if rank not in holders[wanted.shard] and (only is None or rank in only):
                lacking[wanted.shard].append(rank)
        while any(lacking.values()):
            moves: dict[int, tuple[int, Label]] = {}
            for shard, ranks in lacking.items():
                for source in sorted(each for each in holders[shard] if each not in moves)[
                    : len(ranks)
                ]:
                    holders[shard].add(target := ranks.pop())
                    moves[source] = target, self._labels[number, shard]
            self._start(group, moves).wait()
            self.note_arrivals()

    def start_copy(self, group: Group, number: Number, sizes_bytes: np.ndarray | None) -> None:
        """A copy that survives from the last generation is not sent again."""
        for wards, pairs in zip(self._rounds, self._own_rounds, strict=True):
            if number == self._first:
                held = self.holders[number]
                pairs = {k: w for k, w in wards.items() if k not in held[self._wanted[w].shard]}
            moves = {}
            for keeper, ward in pairs.items():
                *_, shard, layout, size_bytes = self._labels[self._first, self._wanted[ward].shard]
                size_bytes = size_bytes if sizes_bytes is None else int(sizes_bytes[ward])
                moves[ward] = keeper, Label(*number, shard, layout, size_bytes)
            if moves or number != self._first:
                self._start(group, moves)

    def note_arrivals(self) -> None:
        arriving, self._arriving = self._arriving, []
        for call, image, label in arriving:
            if isinstance(call.outcome, Receipt | OutcomeUnknown):
                image.label = label
                self.images.append(image)

    def _start(self, group: Group, moves: dict[int, tuple[int, Label]]) -> Pending:
        """`moves` gives each source its target, and the image to send."""
        sent = received = image = None
        if move := moves.get(group.rank):
            sent = move[0], next(each.data for each in self.images if each.label == move[1])
        source = next((each for each, (to, _) in moves.items() if to == group.rank), None)
        if source is not None:
            label, image = moves[source][1], self._new_image()
            received = source, image.open(label.size_bytes)
        call = start_transfer(group, sent, received)
        self._arriving += [(call, image, label)] if image else []
        return call

    def _new_image(self) -> Image:
        return self.unused.pop(0) if self.unused else Image()

    def _find(self, number: Number, shard: int) -> Image | None:
        return next((it for it in self.images if it.label[:3] == (*number, shard)), None)

    def _require_equal(self, group: Group, values: list[tuple[int, int]], how: str) -> None:
        if len({value for _, value in values}) > 1:
            ranks, found = np.array(values).T
            odd = odd_ones(group, ranks.tolist(), found)
            raise StateError(f"{self.section.name} of the state differs {odd}, {how}")


def _row(image: Image) -> tuple[int, ...]:
    return *image.label, digest_of(image.data.data)


def without_far_replicas(shards: list[list[int]], places: dict[int, Place]) -> list[int]:
    """One process for each shard that has all of its replicas in one rack.

    If the whole job is in one rack, another host is far enough, and if on one host, any process.
    """

    def spread(ranks: Sequence[int]) -> tuple[bool, bool, bool]:
        hosts = {places[rank] for rank in ranks}
        return len({rack for rack, _ in hosts}) > 1, len(hosts) > 1, len(ranks) > 1

    enough = max(spread(list(places)), (False, False, True))
    return [ranks[0] for ranks in shards if spread(ranks) < enough]


def choose_wards(exposed: list[int], places: dict[int, Place]) -> list[dict[int, int]]:
    """Whose copy each process keeps, in rounds of at most one for each.

    The processes stand in a ring, rack by rack, and a copy moves on by the largest rack's length.
    So it leaves its rack, unless that has more than half of the job. It always leaves its host,
    so a host with more than half of the job needs more than one round.
    """
    ring = sorted(places, key=places.__getitem__)
    racks = Counter(rack for rack, _ in places.values())
    shift = min(max(racks.values()), len(ring) // 2)
    keepers = dict(zip(ring, ring[shift:] + ring[:shift], strict=True))
    stuck = [ward for ward in exposed if places[keepers[ward]] == places[ward]]
    others = [rank for rank in ring if places[rank] != places[stuck[0]]] if stuck else []
    stuck *= bool(others)
    rounds = [{keepers[ward]: ward for ward in exposed if shift and ward not in stuck}]
    while stuck:
        rounds.append(dict(zip(others, stuck, strict=False)))
        stuck = stuck[len(others) :]
    return list(filter(None, rounds))
