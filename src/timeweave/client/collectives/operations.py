"""One call: a program, compiled once and kept, applied to the caller's arrays. No I/O."""

from __future__ import annotations

import threading
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import numpy as np

from timeweave.client.buffers import arguments, copying
from timeweave.client.buffers.copying import Copy
from timeweave.client.buffers.feeding import Feeder
from timeweave.client.buffers.marks import Copies
from timeweave.client.buffers.memory import Region, locate
from timeweave.client.buffers.scratch import Scratch
from timeweave.client.collectives.counted import Counted, room_for
from timeweave.client.collectives.programs import (
    Arguments,
    Compiler,
    Fed,
    Program,
    Staged,
    SumOrder,
)

MAX_KEPT_PROGRAMS = 256
MAX_KEPT_BYTES = 64 << 20  # of their scratch memory
MAX_PROGRAM_BYTES = 20 << 20  # a larger call hides the time to compile, and gains by warm memory
MAX_SEEN_KEYS = 4096

_ALL_TO_ALL = Compiler.all_to_all


class Operation:
    """It reads small inputs as it is made, and large ones during its first step."""

    own_blocks: Copy | None = None  # goes on beside the steps, straight into `outs`
    replaced: Copies = ()  # other groups' results in `outs`, which a failure puts back
    _inputs: Mapping[int, Feeder] = {}
    _outputs: Mapping[int, Feeder] = {}

    def __init__(self, program: Program, key: Hashable, given: Arguments) -> None:
        self.program, self.key = program, key
        self.outs, self.datas = given.outs, given.datas
        self.overwrites_input = given.overwrites_input
        self.lent_outs: list[Region] = []
        self.lent: list[Region] = []  # the caller's own memory, which the agent uses in place
        for position in program.lent_outs:
            self.lent_outs.append(given.out_places[position])  # type: ignore[arg-type]
        for position in program.lent_datas:
            self.lent.append(given.data_places[position])  # type: ignore[arg-type]
        self.lent += self.lent_outs
        if program.own_blocks:
            ends = zip(self.outs, self.datas, program.own_blocks, strict=True)
            moves = [(o.reshape(-1)[to], d.reshape(-1)[of]) for o, d, (to, of) in ends]
            self.own_blocks = Copy(moves, threads=2)
        self._is_large = bool(self.own_blocks) or program.scratch_bytes >= copying.SHARE_BYTES
        if self._is_large:
            self._inputs = _feeders(program.fed_datas, self.datas, is_input=True)
            self._outputs = _feeders(program.fed_outs, self.outs, is_input=False)
            loads = (each for each in program.loads if each.position not in self._inputs)
            copying.copy([(each.twin, _part(self.datas, each)) for each in loads])
        else:
            for twin, position, _ in program.loads:
                twin[...] = self.datas[position]

    def start_feeds(self) -> None:
        """The agent has the scratch memory, and is about to get a step."""
        if self._inputs or self._outputs:
            for feeder in (*self._inputs.values(), *self._outputs.values()):
                feeder.start()

    def rewind(self) -> None:
        """Its steps may run again, on scratch memory that is moved for another agent."""
        for feeder in self._inputs.values():
            feeder.finish()
        for feeder in self._outputs.values():
            feeder.cancel()

    def cancel(self) -> None:
        """Returns once nothing more is copied, unless it is delivered after all."""
        for feeder in (*self._inputs.values(), *self._outputs.values()):
            feeder.cancel()

    def deliver(self) -> None:
        """Complete the result in the caller's arrays. It may be repeated."""
        for region in self.lent_outs:
            region.catch_up()
        if then := self.program.steps[-1].then:
            then()
        if self._is_large:
            for feeder in self._inputs.values():
                feeder.finish()
            done = {position for position, feeder in self._outputs.items() if feeder.finish()}
            stores = (each for each in self.program.stores if each.position not in done)
            copying.copy([(_part(self.outs, each), each.twin) for each in stores])
            if self.own_blocks:
                self.own_blocks.finish()
        else:
            for twin, position, _ in self.program.stores:
                self.outs[position][...] = twin
        if self.program.finish:
            self.program.finish()

    def deliver_apart(self) -> list[tuple[np.ndarray, np.ndarray]]:
        """In place of `deliver` for a call that overwrites an input, and may not count.

        It writes only the outputs that overwrite none, as some of a process's ranks' may be.
        Returns each other output, with the scratch memory that has its result.
        """
        if then := self.program.steps[-1].then:
            then()
        results = [(self.outs[each.position], each.twin) for each in self.program.stores]
        copying.copy([it for it in results if not arguments.overlap([it[0]], self.datas)])
        return [it for it in results if arguments.overlap([it[0]], self.datas)]

    def result(self, apart: list[tuple[np.ndarray, np.ndarray]]) -> Any:
        """For its error. `apart` is from `deliver_apart`, and those results are copied."""
        copies = {id(out): twin.copy() for out, twin in apart}
        arrays = self.outs if len(self.outs) == len(self.datas) else self.datas  # a root has no out
        results = [copies.get(id(each), each) for each in arrays] or [np.empty(0)]
        return results if len(results) > 1 else results[0]


def _feeders(fed: dict[int, Fed], arrays: list[np.ndarray], is_input: bool) -> dict[int, Feeder]:
    return {
        position: Feeder(arrays[position], twin.array, feed.array, is_input)
        for position, (twin, feed) in fed.items()
    }


def _part(arrays: list[np.ndarray], staged: Staged) -> np.ndarray:
    array = arrays[staged.position]
    return array if staged.part is ... else array.reshape(-1)[staged.part]


def _describe(option: Any) -> Hashable:
    """Equal only for options that compile alike."""
    if option is None or type(option) in (str, bool, int, SumOrder):
        return option
    if arguments.is_int_list(option):
        return tuple(option)
    try:
        array = np.asarray(option)
    except ValueError:
        return object()
    is_exact = array.dtype.kind in "biu"  # numpy may cut a text short
    return (array.dtype, array.shape, array.tobytes()) if is_exact else object()


class Programs:
    """One group's compiled calls. A program, with its scratch memory, serves one call at a time.

    Only a call that keeps coming is kept, so that counts which are new at every step go on
    reusing the same warm memory.
    """

    def __init__(self, size: int, ranks: tuple[int, ...]) -> None:
        self._size, self._ranks = size, ranks
        self._pool = Scratch()
        self._idle: dict[Hashable, list[Program]] = {}  # the longest unused first
        self._idle_count = self._idle_bytes = 0
        self._seen: dict[int, int] = {}  # how often, by the hash of its key
        self._lock = threading.Lock()

    def apply(
        self,
        kind: Callable[..., None],
        outs: list[np.ndarray],
        datas: list[np.ndarray],
        options: tuple[Any, ...],
        label: str = "",
    ) -> Operation:
        """Raises InputError."""
        if len(outs) > 1:
            arguments.check_apart(outs)
        elif kind is _ALL_TO_ALL and (room := room_for(outs[0], datas[0], self._size, *options)):
            return self._apply_counts(outs, datas, options, label, room)
        overwrites = arguments.overlap(outs, datas) and not self._gathers_around(kind, outs, datas)
        given = Arguments(outs, datas, [], [], overwrites)
        described: list[Hashable] = [kind, label, given.overwrites_input, *map(_describe, options)]
        for arrays, places in (outs, given.out_places), (datas, given.data_places):
            for array in arrays:
                places.append(place := locate(array))
                where = place and (place.file.number, place.offset)
                described += array.dtype, array.shape, array.strides, array.flags.writeable, where
        key: Hashable = tuple(described)
        program = None
        with self._lock:
            if idle := self._idle.get(key):
                program = self._take(key, idle)
        if program is None:
            compiler = Compiler(self._pool, self._size, self._ranks, given, label)
            kind(compiler, *options)
            program = compiler.program
            if (sightings := self._seen.get(digest := hash(key), 0) + 1) < program.kept_from:
                if len(self._seen) >= MAX_SEEN_KEYS:
                    self._seen.clear()
                self._seen[digest] = sightings
                key = None
        return Operation(program, key, given)

    def _apply_counts(
        self,
        outs: list[np.ndarray],
        datas: list[np.ndarray],
        counts: tuple[Any, ...],
        label: str,
        room_bytes: int,
    ) -> Operation:
        key, program = (dtype := outs[0].dtype, label, room_bytes), None
        with self._lock:
            if idle := self._idle.get(key):
                program = self._take(key, idle)
        if not isinstance(program, Counted):
            program = Counted(self._pool, self._size, dtype, label, room_bytes)
        program.fit(outs[0], datas[0], *counts)
        overwrites = arguments.overlap(outs, datas)
        return Operation(program, key, Arguments(outs, datas, [None], [None], overwrites))

    def give_back(self, operation: Operation) -> None:
        """Its call has returned, so the agent has let go of the scratch memory."""
        program = operation.program
        if (
            operation.key is None
            or not program.reusable
            or program.scratch_bytes > MAX_PROGRAM_BYTES
        ):
            self._recycle(program)
            return
        with self._lock:
            self._idle.setdefault(operation.key, []).append(program)
            self._idle_count += 1
            self._idle_bytes += program.scratch_bytes
            while self._idle_count > MAX_KEPT_PROGRAMS or self._idle_bytes > MAX_KEPT_BYTES:
                self._recycle(self._take(*next(iter(self._idle.items()))))

    def clear(self) -> None:
        with self._lock:
            self._idle, self._idle_count, self._idle_bytes = {}, 0, 0
        self._pool.clear()

    def _gathers_around(
        self, kind: Callable[..., None], outs: list[np.ndarray], datas: list[np.ndarray]
    ) -> bool:
        """Whether each input is its own block of its output, as in FSDP. Then none changes."""
        return kind is Compiler.all_gather and all(
            data.ctypes.data == out.ctypes.data + rank * data.nbytes
            and out.flags.c_contiguous
            and data.flags.c_contiguous
            for rank, out, data in zip(self._ranks, outs, datas, strict=True)
        )

    def _take(self, key: Hashable, idle: list[Program]) -> Program:
        if len(idle) == 1:
            del self._idle[key]
        program = idle.pop()
        self._idle_count -= 1
        self._idle_bytes -= program.scratch_bytes
        return program

    def _recycle(self, program: Program) -> None:
        self._pool.give_back(program.scratch)
