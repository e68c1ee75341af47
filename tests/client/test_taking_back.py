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
    """An array, the region of its first page, and an agent's view of it all."""
    monkeypatch.setattr(mapping, "_libc", OldLinux())
    array = memory.allocate(8192 * PAGE)
    region = memory.locate(array[:PAGE])
    return array, region, np.asarray(mapping.Mapping(region.file.descriptor, len(array)))


def test_no_write_to_the_rest_is_lost(lent):
    array, region, agents = lent
    counters, rounds, done = array.view(np.int64)[PAGE // 8 :: PAGE // 8], 0, threading.Event()
    taker = threading.Thread(target=lambda: (memory.take_back([region]), done.set()))
    while not done.is_set():
        counters += 1
        rounds += 1
        if rounds == 1:
            taker.start()
    agents[:] = 255
    assert (counters == rounds).all() and not array[:PAGE].any()


def test_one_that_a_fork_has_made_private_is_out_of_the_agents_reach_too(lent):
    array, region, agents = lent
    region.segment.make_private()
    memory.take_back([region])
    agents[:] = 255
    assert not array.any()
