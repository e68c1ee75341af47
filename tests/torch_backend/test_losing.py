"""Failures that once left some rank waiting for its group's timeout."""

import sys

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import require
from tests.torch_backend.test_backend import HERE, pytestmark, run
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.testbed import api

pytestmark = [*pytestmark, pytest.mark.any_torch]


@pytest.fixture(scope="module")
def bed(tmp_path_factory):
    links = tuple(Link(host, "switch", 100, 1) for host in "abcd")
    star = Topology(tuple(map(Host, "abcd")), links, (Switch("switch"),))
    with api.up(star, tmp_path_factory.mktemp("state"), shaped=False, workers=1) as bed:
        yield bed


def output(bed, folder, program):
    return run(bed, folder, [sys.executable, HERE / "losing.py", program, folder])


@pytest.mark.parametrize(
    "program",
    [
        "ddp_shrinks_by_two",
        "a_distant_rank_hears",
        "so_it_does_under_a_default_group_of_gloo",
        "a_message_that_fails_alone_names_the_rank",
        "no_receive_marks_after_the_error",
        "a_monitored_barrier_names_the_rank",
        "a_rank_is_lost_between_the_meeting_and_the_launch",
        "survivors_keep_their_groups",
        "every_way_of_waiting_ends",
        "a_second_loss_is_heard_too",
        "a_call_withdraws_the_alarm",
        "ending_a_group_passes_on_the_loss",
    ],
)
def test_after_a_loss(bed, tmp_path, program):
    output(bed, tmp_path, program)


def test_ranks_of_separate_launchers_form_a_group(bed, tmp_path):
    output(bed, tmp_path, "ranks_of_separate_launchers_meet")


def test_blocking_calls_in_opposite_orders_fail_before_their_timeout(bed, tmp_path):
    assert "[0, 1, 2, 3] wait for each other" in output(bed, tmp_path, "opposite_orders")


def test_so_do_calls_that_the_backends_own_thread_makes(bed, tmp_path):
    output(bed, tmp_path, "opposite_orders_with_a_queued_call")


def test_so_do_messages_that_nothing_else_can_answer(bed, tmp_path):
    output(bed, tmp_path, "opposite_messages")


def test_a_running_callback_or_a_signals_handler_may_yet_send(bed, tmp_path):
    output(bed, tmp_path, "a_callback_or_a_handler_sends")


@still_open("a future might have a callback", "was not answered within")
def test_a_ring_beside_an_open_future_fails_before_its_timeout(bed, tmp_path):
    said = output(bed, tmp_path, "a_ring_beside_a_future")
    require("wait for each other" in said, said)


def test_so_does_one_after_rank_0_has_finished(bed, tmp_path):
    said = output(bed, tmp_path, "a_ring_after_rank_0")
    require("wait for each other" in said, said)
