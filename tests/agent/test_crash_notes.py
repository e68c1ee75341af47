"""An agent learns where the ranks of a crashed one ended, and only from this machine's memory."""

import os
import socket
from pathlib import Path

import pytest

from timeweave.agent import crash_notes
from timeweave.agent.beacon import Beacon, own_beacon
from timeweave.agent.crash_notes import CrashNotes
from timeweave.model.membership import Membership


@pytest.fixture(autouse=True)
def memory(tmp_path, monkeypatch):
    (boot := tmp_path / "boot").write_text("first")
    monkeypatch.setattr(crash_notes, "MEMORY", tmp_path)
    monkeypatch.setattr(crash_notes, "BOOT_ID", boot)


@pytest.fixture
def rank():
    """Its marker, which closes when the process ends."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as beacon:
        yield beacon


def note(notes: CrashNotes, rank, generation: int) -> None:
    notes.note(Beacon(rank.fileno()), Membership("job", "g", generation, ()), (3,))


def agent(*generations, of=None, host="h0") -> CrashNotes:
    notes = CrashNotes(host)
    notes.inherit()
    for generation in generations:
        note(notes, of, generation)
    return notes


def ends(notes):
    return [(it.membership.generation, it.ranks) for it in notes.look()]


def test_it_names_a_ranks_last_generation_once_the_process_has_ended(rank):
    agent(0, 1, of=rank)
    assert ends(second := agent()) == []
    rank.close()
    assert (ends(second), ends(second)) == ([(1, (3,))], [])
    assert (ends(agent()), ends(agent(host="h1"))) == ([(1, (3,))], [])


def test_a_rank_that_outlives_its_agent_is_noted_anew(rank):
    agent(0, of=rank)
    agent(1, of=rank)
    rank.close()
    assert ends(agent()) == [(1, (3,))]


def test_a_note_that_cannot_be_brought_up_to_date_is_gone(rank, monkeypatch):
    def full(*_):
        raise OSError("no space left")

    first = agent(0, of=rank)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "write_bytes", full)
        note(first, rank, 1)
    rank.close()
    assert ends(agent()) == []


def test_notes_of_another_boot_claim_nothing(rank):
    agent(0, of=rank)
    rank.close()
    crash_notes.BOOT_ID.write_text("second")
    assert ends(agent()) == []


def test_nor_does_a_marker_that_has_been_removed(rank, tmp_path):
    agent(0, of=rank)
    next(it for it in tmp_path.rglob("*") if it.is_socket()).unlink()
    assert ends(agent()) == []


def test_nor_does_a_folder_that_other_users_can_write_to(rank):
    agent(0, of=rank)._folder.chmod(0o777)
    rank.close()
    assert ends(agent()) == []


def test_a_marker_leaves_the_beacon_for_an_orderly_stop_to_name():
    assert own_beacon(is_marker=True) == own_beacon(is_marker=True) != own_beacon()


def test_nothing_outlasts_an_orderly_stop_once_its_ranks_have_ended(rank, tmp_path):
    notes = agent(0, of=rank)
    rank.close()
    notes.close()
    assert [it.name for it in tmp_path.iterdir()] == ["boot"]


def test_what_a_crashed_agent_has_left_goes_after_an_hour(rank):
    left = agent(0, of=rank)._folder
    agent(host="h1")
    os.utime(left, (0, 0))
    agent(host="h1")
    assert not left.exists()
