"""Functions are judged by the globals that they read, and by no others."""

import pytest

from timeweave.client.likeness import likeness

rate = 1


class Trainer:
    def read(self):
        return rate

    def apply(self):
        return self.read()


TRAINER = Trainer()


@pytest.mark.parametrize(
    ("function", "reads_it"),
    [
        (lambda values: sum(rate * each for each in values), True),
        (TRAINER.apply, True),
        (lambda _: TRAINER.apply(), True),
        (lambda other: other.rate, False),
    ],
)
def test_a_globals_new_value_counts_only_where_it_is_read(function, reads_it, monkeypatch):
    before = likeness(function)
    assert likeness(function) == before
    monkeypatch.setitem(globals(), "rate", 2)
    assert (likeness(function) != before) == reads_it
