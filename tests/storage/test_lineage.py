"""Which of several disks is in force, whatever a minority of them holds."""

import random
from itertools import product

import pytest
from msgspec.structs import replace

from timeweave.control.storage.lineage import (
    KEPT_ERAS,
    Copy,
    Position,
    eras_of,
    in_force,
    pending_restore,
    with_abandoned,
)
from timeweave.control.storage.replicated import recovery
from timeweave.control.storage.replicated.peers import GENERATION_SHIFT, Phase, Report
from timeweave.errors import Unavailable

EMPTY = Copy(Position())


def after(copy, revision, cluster="ours"):
    return Copy(Position(copy.position.continued(cluster), revision))


def later(copy, revision):
    return Copy(replace(copy.position, revision=revision))


def choice(*copies):
    return in_force(dict(enumerate(copies)), "ours")


MONDAY = after(EMPTY, 10)
FRIDAY = after(after(later(MONDAY, 15), 20), 30)
RESTORED = after(MONDAY, 20)


def test_a_disk_from_before_a_restore_is_outvoted_even_by_a_promise():
    assert choice(FRIDAY, RESTORED, later(RESTORED, 21)) == 2
    assert choice(FRIDAY, RESTORED, replace(EMPTY, promise=RESTORED.position.lineage)) == 1
    assert choice(later(MONDAY, 99), RESTORED, MONDAY) == 1


def test_another_clusters_disk_has_no_say_once_any_disk_has_this_secret():
    foreign = after(EMPTY, 99, "theirs")
    assert choice(foreign, foreign, MONDAY) == 2
    assert choice(EMPTY, foreign, EMPTY) == 1  # as after `rekey`, or in growing


def test_another_clusters_disk_does_not_descend_from_this_ones_earlier_release():
    earlier, foreign = Copy(Position((), 7)), after(Copy(Position((), 50)), 99, "theirs")
    assert choice(foreign, earlier, earlier) == 1
    assert choice(earlier, earlier, after(earlier, 9)) == 2
    with pytest.raises(Unavailable, match="different histories"):
        choice(foreign, earlier, EMPTY)


def test_a_clone_that_went_its_own_way_is_outvoted():
    assert choice(after(MONDAY, 99), later(MONDAY, 12), later(MONDAY, 11)) == 1


def test_a_founder_that_the_others_gave_up_is_no_rival_of_theirs():
    alone = after(MONDAY, 20)
    others = [replace(MONDAY, promise=alone.position.lineage)] * 2
    since = replace(after(MONDAY, 30), overruled=with_abandoned(others[0], others))
    assert choice(alone, since, EMPTY) == 1
    assert not with_abandoned(alone, [alone, *others])


def pending(backup, checksum=b"backup", over=FRIDAY):
    """As `timeweave restore` leaves it, on a disk that held `over`."""
    position = Position(backup.position.continued("ours", True), backup.position.revision + 1)
    return Copy(
        position, pending=checksum, overruled=backup.overruled, replaced=over.position.token
    )


def refuses(disks):
    try:
        choice(*disks)
    except Unavailable as error:
        return "have gone on without that disk" in str(error)
    return False


def founded(*disks):
    """What they all hold once they have started."""
    source = disks[choice(*disks)]
    is_restore = pending_restore(dict(enumerate(disks)), "ours") is not None
    position = Position(source.position.continued("ours", is_restore), source.position.revision + 5)
    return Copy(position, overruled=eras_of(disks) if is_restore else source.overruled)


@pytest.mark.parametrize("other", [FRIDAY, later(MONDAY, 99), EMPTY, replace(EMPTY, damaged=True)])
def test_a_restored_backup_outranks_every_other_disk_then_and_later(other):
    backup = pending(MONDAY, over=other)
    assert choice(other, backup, other) == 1
    restored = founded(other, backup, other)
    if not other.damaged:
        assert choice(other, other, restored) == choice(other, other, founded(restored)) == 2


def test_it_does_so_only_once_so_its_disk_may_come_back_as_an_old_one():
    restored = founded(backup := pending(MONDAY), FRIDAY, FRIDAY)
    assert choice(backup, restored, later(restored, 99)) == 2
    again = founded(restored, restored, pending(MONDAY, over=restored))
    assert choice(backup, backup, again) == 2


def test_a_restore_that_a_power_cut_interrupts_goes_on():
    restored = founded(backup := pending(MONDAY), FRIDAY, FRIDAY)
    backup, old = (replace(it, promise=restored.position.lineage) for it in (backup, FRIDAY))
    assert (choice(old, backup, old), choice(old, backup, restored)) == (1, 2)


def test_two_controllers_may_be_given_the_same_backup_but_not_two():
    assert choice(FRIDAY, pending(MONDAY), pending(MONDAY)) == 1
    with pytest.raises(Unavailable, match=r"different backups .* \[1, 2\]"):
        choice(FRIDAY, pending(MONDAY), pending(RESTORED, b"another"))


def test_a_backup_on_a_disk_that_the_others_went_on_without_is_not_put_in_force_by_itself():
    backup, since = pending(MONDAY), after(FRIDAY, 40)
    for old, other in product([backup, pending(MONDAY, over=EMPTY)], [since, after(since, 50)]):
        with pytest.raises(Unavailable, match=r"controller 2, but the others have gone on"):
            choice(since, other, old)
    assert choice(since, since, pending(MONDAY, over=since)) == 2
    assert choice(since, since, since, pending(RESTORED, b"another", since), backup) == 3


def test_nor_is_one_that_has_waited_for_long_unless_no_data_is_at_stake():
    backup = replace(pending(MONDAY), has_expired=True)
    with pytest.raises(Unavailable, match=r"over an hour ago.* one of controllers \[1\]"):
        choice(backup, FRIDAY, EMPTY)
    assert choice(backup, EMPTY, EMPTY) == 0
    assert choice(backup, *[founded(pending(FRIDAY), FRIDAY, backup)] * 2) == 1


def test_nor_is_another_clusters_just_after_a_rekey():
    theirs = replace(after(FRIDAY, 99, "theirs"), pending=b"it")
    with pytest.raises(Unavailable, match="under another secret"):
        in_force({0: FRIDAY, 1: FRIDAY, 2: theirs}, "our new secret")


def test_another_clusters_restore_overrules_nothing_here():
    theirs = replace(after(FRIDAY, 99, "theirs"), pending=b"it", overruled=eras_of([FRIDAY]))
    assert choice(theirs, later(FRIDAY, 31), FRIDAY) == 1


def test_most_disks_outvote_one_of_an_earlier_restore():
    first = founded(pending(MONDAY), FRIDAY, FRIDAY)
    second = founded(pending(MONDAY, over=first), first, first)
    assert (choice(first, second, second), choice(first, first, second)) == (1, 2)
    assert choice(first, *[founded(pending(MONDAY), EMPTY, EMPTY)] * 2) == 1


def test_most_disks_from_before_a_restore_that_it_never_met_do_not_outrank_it():
    restored = founded(pending(MONDAY), EMPTY, EMPTY)
    for new in restored, founded(restored):
        with pytest.raises(Unavailable, match=r"controllers \[0\] hold a history that began after"):
            choice(new, FRIDAY, FRIDAY)
        assert choice(FRIDAY, new, new) == 1


def test_of_equal_copies_with_no_checksum_the_odd_one_is_passed_over():
    assert choice(*(Copy(Position((), 7), digest=digest) for digest in (1, 2, 2))) == 1


@pytest.mark.parametrize(
    ("copies", "words"),
    [
        ([FRIDAY, RESTORED, EMPTY], "different histories"),
        ([replace(EMPTY, damaged=True), EMPTY, EMPTY], "once had data"),
        ([replace(EMPTY, has_files=True), EMPTY, EMPTY], "once had data"),
        ([MONDAY, *[replace(EMPTY, damaged=True)] * 2], "are damaged"),
    ],
)
def test_nothing_is_guessed(copies, words):
    with pytest.raises(Unavailable, match=words):
        choice(*copies)


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("seed", range(10))
def test_no_minority_of_disks_from_any_past_undoes_or_repeats_a_restore(seed, count):
    rng, disks, past = random.Random(seed), [MONDAY] * count, [MONDAY]
    for _ in range(100):
        wanted = disks[0]
        for index in rng.sample(range(count), count // 2):
            disks[index] = rng.choice([EMPTY, *past])
        if rng.random() < 0.2:
            index, backup = rng.randrange(count), rng.choice(past)
            past.append(pending(backup, over=disks[index]))
            disks[index] = past[-1]
            if refuses(disks):  # only for a bad disk, and the operator then takes a good one
                assert past[-1].replaced != wanted.position.token
                index = disks.index(wanted)
                past.append(pending(backup, over=wanted))
            wanted = disks[index] = past[-1]
        assert disks[choice(*disks)].position == wanted.position
        disks = [founded(*disks)] * count
        past.append(disks[0])


@pytest.mark.parametrize("count", [3, 5])
@pytest.mark.parametrize("seed", range(10))
def test_no_minority_of_disks_from_any_past_takes_back_a_commit(seed, count):
    rng, majority = random.Random(seed), count // 2 + 1
    disks, acknowledged = [EMPTY] * count, Position()
    past = [EMPTY, replace(EMPTY, damaged=True), after(EMPTY, 1 << 40, "theirs")]
    bad, number = set(), 0
    for _ in range(3 * KEPT_ERAS):
        if acknowledged.revision and rng.random() < 0.05:
            backup = rng.choice([copy for copy in past[3:] if copy.position.revision])
            disks, bad = [EMPTY] * count, set()
            disks[rng.randrange(count)], acknowledged = backup, Position()
            if backup.promise:
                disks = [replace(disk, promise=()) for disk in disks]
        overruled = with_abandoned(chosen := disks[choice(*disks)], disks)
        source = chosen.position
        assert acknowledged.leads_to(source)

        lineage = source.continued("ours")
        disks = [replace(disk, promise=lineage, damaged=False) for disk in disks]
        number = 1 + max(disk.position.revision >> 20 for disk in disks)
        joined = rng.sample(range(count), rng.randrange(count + 1))  # until the power fails
        revisions = {index: (number << 20) + rng.randrange(3) for index in joined}
        for index, revision in revisions.items():
            disks[index] = Copy(Position(lineage, revision), overruled=overruled)
        if len(joined) >= majority:
            acknowledged = Position(lineage, sorted(revisions.values())[-majority])
            bad -= set(joined)
        past += disks

        if acknowledged.revision:
            bad.update(rng.sample(range(count), count - majority - len(bad)))
            for index in bad:
                disks[index] = rng.choice(past[:3] if rng.random() < 0.3 else past)


def test_an_earlier_releases_disk_is_a_stranger_if_most_never_heard_of_its_generation():
    def chosen(*generations_and_promises):
        reports = [
            Report(index, "", Phase.WAITING, number << GENERATION_SHIFT, heard, 0, False, False, [])
            for index, (number, heard) in enumerate(generations_and_promises)
        ]
        copies = {report.index: Copy(Position((), report.mirrored)) for report in reports}
        return in_force(recovery._without_strangers(copies, reports), "ours")

    assert chosen((3, 3), (3, 3), (9, 9)) == 0
    assert chosen((3, 3), (3, 9), (9, 9)) == 2
    assert chosen((0, 0), (0, 0), (9, 9)) == 2  # a restore


def test_an_earlier_releases_disk_is_a_stranger_if_most_lack_its_old_records():
    def chosen(*rows):
        copies = [Copy(Position((), max(it)[0]), rows=frozenset(it)) for it in rows]
        reports = [
            Report(index, "", Phase.WAITING, 1, 0, 0, False, False, []) for index in range(3)
        ]
        return in_force(recovery._without_strangers(dict(enumerate(copies)), reports), "ours")

    ours = [(1, 10), (2, 20), (3, 30)]
    assert chosen(ours, ours[:2], [(1, 10), (2, 21), (9, 90)]) == 0
    assert chosen(ours, ours[:2], [(1, 10), (3, 30), (9, 90)]) == 2
