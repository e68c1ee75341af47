"""A wide group whose hosts are all short of processor time. Eight hosts stand in for it."""

from __future__ import annotations

import pytest

from tests.open_bugs import still_open
from tests.simulation.job import Job, require
from tests.simulation.test_silence import HOSTS, LOSSES, cables_of, cut, keeps_stepping, stepping
from timeweave.protocol.liveness import timing
from timeweave.protocol.send import overload
from timeweave.protocol.send.repair import Repair

TURN_S = 0.2


@pytest.fixture(autouse=True)
def wide(monkeypatch):
    monkeypatch.setattr(timing, "FEW_HOSTS", 4)
    monkeypatch.setattr(timing, "MANY_HOSTS", 4)
    monkeypatch.setattr(overload, "MANY_HOSTS", 4)


def starve(job: Job, for_s: float, but: int = -1) -> None:
    """Each host runs only for a moment in each turn."""
    network = job.network
    for index in set(range(HOSTS)) - {but}:
        for turn in range(round(for_s / TURN_S)):
            at_s = network.now + TURN_S * (turn + index / HOSTS)
            network.at(at_s + 0.001, job.hosts[index].pause)
            network.at(at_s + TURN_S, job.hosts[index].resume)


@pytest.mark.parametrize("seed", range(3))
def test_members_that_are_late_themselves_wait_longer_for_their_root(seed):
    job = stepping(seed)
    starve(job, 3, but=0)
    job.hosts[0].pause()
    job.network.at(job.network.now + 3, job.hosts[0].resume)
    assert keeps_stepping(job, 7)


@pytest.mark.parametrize("is_starved", [False, True], ids=["idle", "starved"])
@pytest.mark.parametrize("victim", [0, 5])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_loss_is_still_named(loss, victim, is_starved):
    job = stepping(victim, 2)
    starve(job, 8 * is_starved, but=victim)
    LOSSES[loss](job, victim)
    late_s = (timing.STALL_S if victim else timing.OVERLOAD_S) + 3 * TURN_S
    job.network.run(job.network.now + 1.25 * (2 + late_s * is_starved) + 0.2)
    assert {each.cause.ranks for each in job.clients if each.ranks != (victim,)} == {(victim,)}


def test_frames_that_are_late_for_no_other_reason_do_not_time_out(monkeypatch):
    job, struck, strike = stepping(1, 20), [], Repair._strike
    starve(job, 8)
    job.network.run(job.network.now + 1)
    monkeypatch.setattr(Repair, "_strike", lambda *each: struck.append(1) or strike(*each))
    job.network.run(job.network.now + 6)
    assert not struck


def test_a_cut_is_repaired_however_long_the_overload_lasts():
    job = stepping(1, 20)
    starve(job, 20)
    job.network.run(job.network.now + 1)
    cut(job, cables_of(5)[:2])
    before = len(job.steps)
    job.network.run(job.network.now + 18)
    assert len(job.steps) > before + 2 and not any(each.failure for each in job.clients)


@still_open("they allow their root 3 s more", "^some were told late")
def test_members_that_are_late_themselves_keep_a_short_limit_on_silence():
    job = stepping(0, 2)
    starve(job, 8, but=0)
    job.hosts[0].pause()
    job.network.run(job.network.now + 1.15 * (2 + timing.STALL_S) + 3 * TURN_S)
    is_prompt = all(each.failure for each in job.clients[1:])
    job.network.run(job.network.now + 3)
    assert all(each.failure for each in job.clients[1:])
    require(is_prompt, "some were told late")
