"""Functions are judged by the globals that they read, and by no others."""

import argparse
import inspect
import logging
from dataclasses import dataclass
from unittest.mock import Mock

import numpy as np
import pytest

from timeweave.client import contents as looking
from timeweave.client.contents import MAX_OBJECTS, contents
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


@dataclass(slots=True)
class Schedule:
    rates: list
    unread: int = 0

    @property
    def first(self):
        return self.rates[0]


@pytest.mark.parametrize(
    ("change", "is_seen"),
    [
        (lambda it: setattr(it, "rate", 2), True),
        (lambda it: it.groups[0].update(rate=2), True),
        (lambda it: it.weights.fill(2), True),
        (lambda it: it.schedule.rates.reverse(), True),
        (lambda it: setattr(it.schedule, "unread", 1), False),
        (lambda it: it.log.debug("an epoch has ended"), False),
    ],
)
def test_a_change_inside_an_object_counts_if_it_can_be_read(change, is_seen):
    def apply():
        return options.schedule.first

    options = argparse.Namespace(rate=1, groups=[{"rate": float("nan")}], weights=np.ones(4)[::2])
    options.schedule, options.log = Schedule([1, 2]), logging.getLogger(__name__)
    options.itself = options
    before = contents(apply)
    change(options)
    assert (contents(apply) != before) == is_seen


def test_a_look_works_out_a_kind_of_object_once_and_hashes_an_array_once_in_place(monkeypatch):
    samples, table = [argparse.Namespace(rate=it) for it in range(1000)], np.ones((3, 5)).T
    monkeypatch.setattr(inspect, "getattr_static", lookup := Mock(wraps=inspect.getattr_static))
    monkeypatch.setattr(looking, "xxh3_64_intdigest", digest := Mock(return_value=0))
    contents(lambda: (samples[0].rate, table.size))
    assert lookup.call_count < 100
    assert [np.shares_memory(call.args[0], table) for call in digest.call_args_list] == [True]


def test_what_is_too_large_to_look_at_counts_as_changed():
    samples = [0] * MAX_OBJECTS
    assert contents(lambda: samples) != contents(lambda: samples)
