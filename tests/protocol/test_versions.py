"""When a version comes in, and when it may not."""

from types import SimpleNamespace

from timeweave.model.membership import Member, Membership
from timeweave.protocol.advice import Steering
from timeweave.protocol.agree.versions.choice import REGROWTH, Versions
from timeweave.protocol.calls import VARYING_KEY, Roster
from timeweave.remote.messages import Assignment

KEY = "reduce-scatter 1024"
OLD = SimpleNamespace(
    version="old", collective="reduce-scatter", size=1024, pass_size=1024, most_passes=4, domains=[]
)
SLICES = {"old": SimpleNamespace(summary=OLD)}


def offer(versions, version, key=KEY):
    versions.assign([Assignment(versions.wanted[key], version)], Steering(), False)
    return versions.table.revision


def fresh():
    members = Member("a", 1, (0,)), Member("b", 1, (1,))
    return Versions(Roster(Membership("job", "world", 0, members), "a"), SLICES)


def running(version="old"):
    versions = fresh()
    versions.want(KEY, 1024)
    versions.activate(offer(versions, version), replace=False)
    assert versions.table.active == {KEY: version}
    return versions


def test_a_version_replaces_another_only_at_a_commit_and_once_all_hold_it():
    versions = running()
    revision = offer(versions, "new")
    assert not versions.activate(revision - 1, replace=True)
    assert not versions.activate(revision, replace=False)
    assert versions.in_use == ["new", "old"]
    assert versions.activate(revision, replace=True)
    assert versions.in_use == ["new"]


def test_holding_a_superseded_version_does_not_count():
    versions = running()
    revision = offer(versions, "new")
    offer(versions, "newer")
    assert not versions.activate(revision, replace=True)


def test_a_rollback_cancels_what_was_coming():
    versions = running()
    offer(versions, "new")
    assert not versions.activate(offer(versions, "old"), replace=True)
    assert versions.in_use == ["old"]


def test_a_call_borrows_from_its_own_kind_if_that_can_carry_it():
    versions = running()
    for key, lent in {
        "reduce-scatter 512": True,
        "reduce-scatter 4096": True,
        "reduce-scatter 8192": False,
        "all-gather 512": False,
    }.items():
        versions.want(key, int(key.split()[1]))
        assert versions.borrow(key) == lent
        assert (versions.table.active.get(key) == "old") == lent
        assert (key in versions.table.borrowed) == lent
    assert versions.activate(offer(versions, "own", "reduce-scatter 512"), replace=True)
    assert versions.table.borrowed == ["reduce-scatter 4096"]


def test_changing_counts_are_planned_again_only_when_far_larger():
    versions = fresh()
    asked = [versions.want(VARYING_KEY, size) for size in (64, 16, 128, 64 * REGROWTH)]
    assert asked == [True, False, False, True]
