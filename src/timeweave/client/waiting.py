"""Gives a spare the replicated states that wait while another has its run.

The program may yet save them, from whichever process then has the rank.

1. A waiting state is *agreed* once every rank has shown the same digest of it in this run. So no
   rank that is lost later had made a change of its own since that state's run.
2. A process that has passed over that run gets the values, if no holder's have changed since.
3. They get no number, so a further run of that state takes the others' in their place.
4. Nothing is written to memory that another state needs.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.client.bystanders import Bystanders
from timeweave.client.group import Group
from timeweave.client.recovery import digest_of, gather, share_flag, start_transfer
from timeweave.client.state import Fingerprint, Part, State

NONE = -1


class Row(NamedTuple):
    """What a process tells of one waiting state."""

    run: int = NONE  # its last
    process: int = NONE
    kind: int = NONE  # a digest of its step and layout
    pieces: int = 0
    digest: int = NONE  # as this run was called, if it holds the values
    agreed: int = NONE


def hand_on(group: Group, running: State, bystanders: Bystanders) -> None:
    """All processes call, once they hold the running state."""
    if not bystanders.most_waiting:
        return
    states = bystanders.waiting(running)  # since they were counted, some may have been dropped
    rows = [_row(group, run, state, bystanders) for run, state in states.items()]
    rows += [Row()] * (bystanders.most_waiting - len(rows))
    table = gather(group, np.array(rows, np.int64))
    told = [Row(*row) for row in table.reshape(-1, len(Row._fields)).tolist()]
    for run in sorted({row.run for row in told} - {NONE}):
        its, state = [row for row in told if row.run == run], states.get(run)
        is_agreed = len(its) == group._identity.size and len({row.digest for row in its}) == 1
        agreed = its[0].digest if is_agreed else max(row.agreed for row in its)
        holders = [row for row in its if row.digest == agreed != NONE]
        if not holders:
            continue
        bystanders.agreed[run] = agreed
        sources = sorted({row.process for row in holders})
        takers = {row.process for row in its if (row.digest, row.kind) == (NONE, holders[0].kind)}
        if state is not None and group.rank in sources:
            state.rank = running.rank
        if not takers:
            continue
        is_changed = group.rank in sources and not _has(state, agreed)
        if any(share_flag(group, is_changed)):
            continue
        taken = state if group.rank in takers else None
        try:
            _copy(group, state, holders[0].pieces, sources, sorted(takers), bystanders, running)
        finally:
            if taken is not None:
                bystanders.note_filling(running)
        if taken is not None and _has(taken, agreed):
            bystanders.lent.add(taken)
            taken.rank = running.rank


def _digest(fingerprint: Fingerprint | None) -> int:
    return digest_of(repr(fingerprint).encode()) if fingerprint else NONE


def _has(state: State | None, digest: int) -> bool:
    return state is not None and _digest(state.fingerprint()) == digest


def _pieces(state: State | None) -> list[tuple[Part, slice]]:
    return [] if state is None else [(it, piece) for it in state.parts for piece in it.pieces()]


def _row(group: Group, run: int, state: State, bystanders: Bystanders) -> Row:
    kind = digest_of(repr((state.step, [part.layout for part in state.parts])).encode())
    digest, agreed = _digest(bystanders.as_called(state)), bystanders.agreed.get(run, NONE)
    return Row(run, group.rank, kind, len(_pieces(state)), digest, agreed)


def _copy(
    group: Group,
    state: State | None,
    count: int,
    sources: list[int],
    takers: list[int],
    bystanders: Bystanders,
    running: State,
) -> None:
    pieces, needed = _pieces(state), bystanders.needed_arrays(running)
    for first in range(0, len(takers), len(sources)):
        source_of = dict(zip(takers[first:], sources, strict=False))
        source = source_of.get(group.rank)
        target = next((taker for taker, its in source_of.items() if its == group.rank), None)
        for index in range(count):
            if source is None and target is None:
                start_transfer(group, None, None).wait()
                continue
            part, piece = pieces[index]
            memory = part.read(piece)
            if target is not None:
                start_transfer(group, (target, memory), None).wait()
            elif source is not None:
                start_transfer(group, None, (source, data := np.empty_like(memory))).wait()
                is_needed = any(np.may_share_memory(part.array, each) for each in needed)
                if part.array.flags.writeable and not is_needed:
                    memory[:] = data
                    part.write(piece, memory)
