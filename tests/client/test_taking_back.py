"""An array that is taken back from a frozen agent keeps all that its owner writes meanwhile."""

import threading

import numpy as np
import pytest

from timeweave.agent import mapping
from timeweave.client.buffers import memory

PAGE = 4096


class OldLinux:
    """Before 5.14 it knows no advice that fills pages."""

    def __getattr__(self, name, libc=mapping._libc):
        return (lambda *_: -1) if name == "madvise" else getattr(libc, name)


@pytest.fixture
def lent(monkeypatch):
    """An array, a region at the end of each of its pages, and an agent's view of it all."""
    monkeypatch.setattr(mapping, "_libc", OldLinux())
    array = memory.allocate(8192 * PAGE)
    regions = [memory.locate(page[-64:]) for page in array.reshape(-1, PAGE)]
    return array, regions, np.asarray(mapping.Mapping(regions[0].file.descriptor, len(array)))


def test_no_write_to_the_rest_is_lost(lent):
    array, regions, agents = lent
    counters, rounds, done = array.view(np.int64)[PAGE // 8 :: PAGE // 8], 0, threading.Event()
    taker = threading.Thread(target=lambda: (memory.take_back(regions, regions), done.set()))
    while not done.is_set():
        counters += 1
        rounds += 1
        if rounds == 1:
            taker.start()
    agents[:] = 255
    assert (counters == rounds).all() and not array[:PAGE].any()


def test_one_that_a_fork_has_made_private_is_out_of_the_agents_reach_too(lent):
    array, regions, agents = lent
    regions[0].segment.make_private()
    memory.take_back(regions, regions)
    agents[:] = 255
    assert not array.any()


def test_only_the_pages_that_were_lent_are_copied(lent):
    array, regions, agents = lent
    memory.take_back(regions[:2], regions[:1])
    agents[:] = 255  # a page that has not been copied is still the file's
    assert not array[:PAGE].any() and array[PAGE:].all()
