"""What a job does about the results that `check` has compared: it goes on, warns or stops."""

from __future__ import annotations

import logging
from collections.abc import Sequence

import numpy as np

from timeweave.client.group import Group
from timeweave.client.supervision import check
from timeweave.client.supervision.images import Image
from timeweave.client.supervision.messages import Saved
from timeweave.client.supervision.sharing import share_text
from timeweave.errors import StateError
from timeweave.remote.rendezvous import name_ranks

UNNAMED = (
    "a resume at step {step} gave another result than the run that it resumed: {entries} differed "
    "on {ranks}. Something that lasts from step to step is not named in steps(), or is not built "
    "the same way each time. See docs/pytorch-jobs.md#name-your-state"
)
RESTARTED = (
    "a resume at step {step} may have begun its data again: {iterator} is not named in steps(), "
    "and seems not to start at job.step. The Job cannot tell, since {entries} came out "
    "differently in each of three tries. Start the data at job.step, and seed all generators"
)
UNREPEATABLE = (
    "a resume at step %d cannot be checked for unnamed state: %s came out differently, which "
    "chance, the clock, a signal or an unnamed variable may explain. Seed all generators, keep the "
    "time out of the state, and name what lasts"
)
OTHER_MACHINE = "the processor or the number of threads has changed for {ranks}"
OTHER_BITS = (
    "a resume at step {step} gave other bits than the run that it resumed: {entries} differed, and "
    "{why}. Give the job spares of its hosts' kind, or list those names in `unchecked`"
)
UNCHECKABLE = "a resume at step %d cannot be checked for unnamed state in %s: %s"
NO_TRIAL = "the trial of step %d could not be made, so the job goes on without it: %s"

log = logging.getLogger(__name__)


def needs_second_try(original: np.ndarray, result: np.ndarray) -> bool:
    unexcused = check.differences(original, result) & ~check.excused(original, result)
    return bool(unexcused.any())


def pronounce(
    group: Group,
    step: int,
    original: np.ndarray,
    tries: Sequence[np.ndarray],
    image: Image,
    report: Saved,
) -> None:
    """Raises StateError if the job must stop. All ranks call it. `report` is the last try's."""

    def name(flags: np.ndarray) -> str:
        """A rank knows only its own variables, so the first one that has a flag speaks."""
        names = check.name_entries(flags.max(axis=0), image, report)
        return share_text(group, names, flags.max(axis=1))

    unnamed, unrepeatable = check.judge(original, *tries)
    if unnamed.any() and (others := check.with_other_arithmetic(original, tries[-1])):
        entries, why = name(unnamed), OTHER_MACHINE.format(ranks=name_ranks(others))
        if np.delete(unnamed, check.PLAIN, axis=1).any():
            raise StateError(OTHER_BITS.format(step=step, entries=entries, why=why))
        if group.rank == 0:  # the training has its bits, and only a record of it differs
            log.warning(UNCHECKABLE, step, entries, why)
    elif unnamed.any():
        ranks = name_ranks(np.flatnonzero(unnamed.any(axis=1)).tolist())
        raise StateError(UNNAMED.format(step=step, entries=name(unnamed), ranks=ranks))
    if not unrepeatable.any():
        return
    entries, restarted = name(unrepeatable), tries[-1][:, check.RESTARTED]
    if unrepeatable[:, check.FIRM].any() and restarted.any():
        iterator = share_text(group, report.restarted, restarted)
        raise StateError(RESTARTED.format(step=step, iterator=iterator, entries=entries))
    if group.rank == 0:
        log.warning(UNREPEATABLE, step, entries)


def give_up_trial(group: Group, step: int, why: str, is_fatal: bool) -> None:
    """The real worker is good, so only a fault that a real resume would meet too stops the job."""
    if is_fatal:
        raise StateError(why)
    if group.rank == 0:
        log.warning(NO_TRIAL, step, why)
