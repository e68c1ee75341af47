"""SONiC's list of links: `sonic_lab_links.csv`, and the others of sonic-mgmt's connection graph."""

from __future__ import annotations

import csv
import io
import re
from math import inf

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, naming, require
from timeweave.model.importers.cabling import Cabling, Port

# Its header, and the delimiter beside that word.
SIGNATURE = re.compile(r'^(?:.*([,;\t|]))?[ "]*Start[ _]?Device[ "]*(?:([,;\t|])|$)', re.M | re.I)
ENDS = ("StartDevice", "StartPort", "EndDevice", "EndPort")
# Not a spreadsheet's 100.000, which could be a hundred or a hundred thousand.
_WHOLE = r"\d+(\.0{1,2})?|\d(\.\d+)?e\+?\d+"


def read_sonic(text: str) -> Cabling:
    found = SIGNATURE.search(text)
    assert found
    lines_above = text.count("\n", 0, found.start())
    delimiter = found[1] or found[2] or ","
    table = io.StringIO(text[found.start() :])
    reader = csv.reader(table, delimiter=delimiter, skipinitialspace=True, strict=True)
    cabling = Cabling()
    try:
        header = [_key(cell) for cell in next(reader)]
        repeated = first_repeat(filter(None, header))
        require(repeated is None, f"the column {repeated!r} appears twice")
        for column in ENDS:
            require(_key(column) in header, f"it has no column {column}")
        for row in reader:
            cells = [cell.strip() for cell in row]
            if any(cells) and not cells[0].startswith("#") and list(map(_key, cells)) != header:
                with naming(f"line {lines_above + reader.line_num}"):
                    require(not any(cells[len(header) :]), "it has more cells than the header")
                    _add(cabling, dict(zip(header, cells, strict=False)))
    except csv.Error as error:
        raise InputError(f"line {lines_above + reader.line_num}: {error}") from None
    return cabling


def _add(cabling: Cabling, row: dict[str, str]) -> None:
    for column in ENDS:
        require(row.get(_key(column)), f"{column} is empty")
    start, start_port, end, end_port = (row[_key(column)] for column in ENDS)
    cabling.add(Port(start, start_port), Port(end, end_port), _gbps(row.get("bandwidth", "")))


def _gbps(megabits: str) -> float | None:
    if not megabits:
        return None
    is_whole = re.fullmatch(_WHOLE, megabits, re.A | re.I) and 0 < float(megabits) < inf
    require(is_whole, f"BandWidth is {megabits[:40]!r}; give whole megabits a second, as in 100000")
    return float(megabits) / 1000


def _key(heading: str) -> str:
    return re.sub(r"[\s_]", "", heading).lower()
