"""A table that cannot be read as a matrix is refused for its real cause."""

import pytest

from timeweave.errors import InputError
from timeweave.model.matrix_labels import UNSEATED
from timeweave.model.matrix_text import parse_table


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("1,2,3,r{}", "column 4 holds only text"),
        ("r{},1,2,3,checked", "column 5 holds only text"),
        ("r{},1 000,2 000,3 000", "no marks between thousands"),
    ],
)
def test_the_message_names_what_to_change(row, cause):
    with pytest.raises(InputError, match=cause):
        parse_table("\n".join(map(row.format, range(3))), UNSEATED)
