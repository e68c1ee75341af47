"""Traffic matrices: bytes from each rank (row) to each rank (column)."""

from __future__ import annotations

import os
import tokenize
from pathlib import Path

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, naming, read_text, require
from timeweave.model.limits import MAX_MATRIX_TEXT_BYTES, MAX_TOTAL_BYTES
from timeweave.model.matrix_labels import UNSEATED, Seating, rank_order
from timeweave.model.matrix_text import check_ranks, parse_table


def load_matrix(path: PathLike, seating: Seating = UNSEATED) -> np.ndarray:
    """Read a `.npy` file or, under any other name, CSV or rows parted by white space.

    Rows and columns are put in rank order by their labels. Labels on one side serve for both.
    """
    with naming(path):
        if Path(path).suffix.lower() == ".npy":
            return check_matrix(_map_npy(path))
        text = read_text(path, MAX_MATRIX_TEXT_BYTES)
        table, *sides = parse_table(text, seating)
        matrix = check_matrix(table)
        orders = [rank_order(labels, seating) for labels in sides if labels]
        return matrix[np.ix_(orders[0], orders[-1])] if orders else matrix


def check_matrix(matrix: np.ndarray) -> np.ndarray:
    """The matrix as int64, if it is square and holds whole numbers of bytes."""
    shape = " x ".join(map(str, matrix.shape)) or "a single number"
    square = matrix.ndim == 2 and matrix.shape[0] == matrix.shape[1] > 0
    require(square, f"the matrix is {shape}, but must be ranks x ranks")
    check_ranks(len(matrix))
    require(matrix.dtype.kind in "iuf", f"the matrix holds {matrix.dtype}, not numbers of bytes")
    if matrix.dtype.kind == "f" or matrix.min() < 0:
        bad = ~(np.isfinite(matrix) & (matrix >= 0) & (matrix == np.floor(matrix)))
        row, column = np.unravel_index(bad.argmax(), bad.shape)
        entry = f"the entry from rank {row} to rank {column} is {matrix[row, column]}"
        require(not bad.any(), f"{entry}, but must be a whole number of bytes, 0 or more")
    total = matrix.sum(dtype=float)
    require(total <= MAX_TOTAL_BYTES, "the matrix holds more than the limit of 2^60 bytes in all")
    # A mapped file is copied, since it could change under us.
    return np.array(matrix, np.int64, order="C", copy=isinstance(matrix, np.memmap) or None)


def _map_npy(path: PathLike) -> np.ndarray:
    """Mapping checks the header against the file's length, reads nothing and never unpickles."""
    try:
        matrix = np.lib.format.open_memmap(path, "r")
    except OSError as error:
        raise InputError(error.strerror) from None
    except (ValueError, OverflowError, SyntaxError, tokenize.TokenError) as error:
        raise InputError(f"not a complete .npy file of numbers ({error})") from None
    whole = matrix.offset + matrix.nbytes == os.path.getsize(path)
    require(whole, "more follows its array; save one array to a file")
    return matrix
