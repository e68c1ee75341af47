"""Calls on lists of arrays, each as one collective on a packed buffer.

A row is what goes to, or comes from, one rank: a list of arrays.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain

import numpy as np

from timeweave.client.arguments import poison
from timeweave.client.group import Group
from timeweave.client.pending import Pending
from timeweave.client.torch.tensors import one_dtype, pack, unpack
from timeweave.client.torch.work import Part
from timeweave.errors import CollectiveError, InputError

Row = list[np.ndarray]


def all_reduce(group: Group, datas: Row, outs: Row, op: str) -> Part:
    flat = pack(datas, np.empty(_length(datas), one_dtype(datas)))
    start = partial(group.start.all_reduce, flat, flat, op)
    return _part(start, lambda: unpack(flat, outs), outs, datas)


def all_gather(group: Group, out_rows: Sequence[Row], datas: Row) -> Part:
    """Rows may differ in length; each is padded to the longest."""
    outs = _check_rows(group, out_rows, datas)
    whole = np.empty((group.size, max(map(_length, out_rows))), one_dtype(outs + datas))
    shard = pack(datas, np.zeros_like(whole[0]))

    def deliver() -> None:
        for flat, row in zip(whole, out_rows, strict=True):
            unpack(flat, row)

    return _part(partial(group.start.all_gather, whole, shard), deliver, outs, datas)


def reduce_scatter(group: Group, outs: Row, data_rows: Sequence[Row], op: str) -> Part:
    """Rows may differ in length; each is padded to the longest."""
    datas = _check_rows(group, data_rows, outs)
    whole = np.zeros((group.size, max(map(_length, data_rows))), one_dtype(outs + datas))
    for flat, row in zip(whole, data_rows, strict=True):
        pack(row, flat)
    shard = np.empty_like(whole[0])
    start = partial(group.start.reduce_scatter, shard, whole, op)
    return _part(start, lambda: unpack(shard, outs), outs, datas)


def all_to_all(group: Group, out_rows: Sequence[Row], data_rows: Sequence[Row]) -> Part:
    outs, datas = list(chain(*out_rows)), list(chain(*data_rows))
    dtype = one_dtype(outs + datas)
    out, data = np.empty(_length(outs), dtype), pack(datas, np.empty(_length(datas), dtype))
    counts = [[_length(row) for row in rows] for rows in (out_rows, data_rows)]
    start = partial(group.start.all_to_all, out, data, *counts)
    return _part(start, lambda: unpack(out, outs), outs, datas)


def _part(start: Callable[[], Pending], deliver: Callable[[], None], outs: Row, datas: Row) -> Part:
    try:
        return Part(start(), deliver, outs, datas)
    except CollectiveError:
        poison(outs, datas)  # the group has marked only the packed buffer
        raise


def _length(row: Row) -> int:
    return sum(array.size for array in row)


def _check_rows(group: Group, rows: Sequence[Row], own: Row) -> Row:
    if len(rows) != group.size:
        raise InputError(f"the list has {len(rows)} tensors, for {group.size} ranks")
    listed, given = ([array.size for array in row] for row in (rows[group.rank], own))
    if listed != given:
        raise InputError(f"this rank's place in the list has {listed} elements, not {given}")
    return list(chain(*rows))
