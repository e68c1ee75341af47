"""Testbeds that run at once never get the same port."""

import socket

import pytest

from benchmarks.service import free_addresses
from timeweave.errors import TimeweaveError
from timeweave.testbed.ports import free_ports


@pytest.fixture
def address():
    return free_addresses(1)[0].partition(":")[0]


def test_a_port_is_given_once_though_nothing_listens_on_it(address):
    assert free_ports(address, 1, 3, range(19000, 19001)) == [19000]
    socket.create_server((address, 19001)).close()
    with pytest.raises(TimeweaveError, match="no free port"):
        free_ports(address, 1, 1, range(19000, 19003))


def test_a_run_with_a_port_in_use_is_passed_over_and_not_kept(address):
    with socket.create_server((address, 19001)):
        assert free_ports(address, 1, 2, range(19000, 19003)) == [19002]
    assert sorted(free_ports(address, 2, 1, range(19000, 19004))) == [19000, 19001]
