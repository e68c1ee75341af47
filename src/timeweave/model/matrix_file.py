"""Traffic matrices: bytes from each rank (row) to each rank (column)."""

from __future__ import annotations

import csv
import tokenize
from pathlib import Path

import numpy as np

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, naming, read_text, require
from timeweave.model.limits import MAX_MATRIX_RANKS, MAX_MATRIX_TEXT_BYTES, MAX_TOTAL_BYTES


def load_matrix(path: PathLike) -> np.ndarray:
    """Read `.npy`, `.csv`, or (under any other name) rows of numbers parted by white space."""
    with naming(path):
        suffix = Path(path).suffix.lower()
        if suffix == ".npy":
            return check_matrix(_map_npy(path))
        text = read_text(path, MAX_MATRIX_TEXT_BYTES)
        return check_matrix(_parse_rows(text, commas=suffix == ".csv"))


def check_matrix(matrix: np.ndarray) -> np.ndarray:
    """The matrix as int64, if it is square and holds whole numbers of bytes."""
    shape = " x ".join(map(str, matrix.shape)) or "a single number"
    square = matrix.ndim == 2 and matrix.shape[0] == matrix.shape[1] > 0
    require(square, f"the matrix is {shape}, but must be ranks x ranks")
    _check_ranks(len(matrix))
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


def _check_ranks(count: int) -> None:
    require(count <= MAX_MATRIX_RANKS, f"a matrix may have at most {MAX_MATRIX_RANKS:,} ranks")


def _map_npy(path: PathLike) -> np.ndarray:
    """Mapping checks the header against the file's length, reads nothing and never unpickles."""
    try:
        return np.lib.format.open_memmap(path, "r")
    except OSError as error:
        raise InputError(error.strerror) from None
    except (ValueError, OverflowError, SyntaxError, tokenize.TokenError) as error:
        raise InputError(f"not a complete .npy file of numbers ({error})") from None


def _parse_rows(text: str, commas: bool) -> np.ndarray:
    rows: list[np.ndarray] = []
    for number, line in enumerate(text.splitlines(), 1):
        line = line.partition("#")[0].strip().rstrip(", \t")
        if not line:
            continue
        with naming(f"line {number}"):
            try:
                cells = next(csv.reader([line], skipinitialspace=True)) if commas else line.split()
            except csv.Error as error:
                raise InputError(str(error)) from None
            _check_ranks(max(len(cells), len(rows) + 1))
            rows.append(_parse_cells(cells))
            width = len(rows[0])
            require(len(cells) == width, f"{len(cells)} entries, but the first row has {width}")
    require(rows, "the file holds no numbers")
    return np.stack(rows)


def _parse_cells(cells: list[str]) -> np.ndarray:
    # Floats, because numpy.savetxt and spreadsheets write whole numbers as 1.6e+04 or 16384.0.
    try:
        row = np.array(cells, float)
    except ValueError as error:
        cell = str(error).rpartition(": ")[2][:40]
        raise InputError(f"{cell} is not a number; a matrix has no headings or gaps") from None
    require(not (row >= 2**53).any(), "an entry is past the limit of 2^53 bytes")
    return row
