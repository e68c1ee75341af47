"""Divides a job's part of each link among its steps, by their groups' priorities.

That part is what `share` gave the job's steps with no regard to priorities, and what no job wanted.
So other jobs keep their speeds.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.protocol.coordinate.columns import distinct
from timeweave.protocol.coordinate.shares import FULL, Claims, share


class Ranked(NamedTuple):
    """Each has a row for each flow."""

    speed: np.ndarray
    free: np.ndarray  # its speed once the steps above it have left its links
    held_s: np.ndarray  # until then


def are_outranked(job: np.ndarray, priority: np.ndarray, counts: np.ndarray) -> np.ndarray:
    """Whether each flow's job has one of a higher priority, among those that count."""
    job = np.unique(job, return_inverse=True)[1]
    top = np.full(len(job), priority.min())
    np.maximum.at(top, job[counts], priority[counts])
    return priority < top[job]


def rank(
    claims: Claims,
    allowance: np.ndarray,
    queue_s: np.ndarray,
    fair: np.ndarray,
    priority: np.ndarray,
    owed: np.ndarray,
) -> Ranked:
    """`queue_s` is how long each link stays busy after a step's last frame has been sent.

    No flow gets less than the speed that it is `owed`, unless its `fair` one is less.
    """
    everyone = np.ones(len(fair), bool)
    is_below, is_above = (are_outranked(claims.job, it, everyone) for it in (priority, -priority))
    ranked = Ranked(fair.copy(), fair.copy(), np.zeros(len(fair)))
    if not is_below.any():
        return ranked
    taken = np.bincount(claims.link, claims.load * fair[claims.owner], len(allowance))
    at = (is_below | is_above)[claims.owner]
    owner, load, owed = claims.owner[at], claims.load[at], np.minimum(owed, fair)
    # A *part* is one job's of one link.
    keys, part = np.unique(claims.job[owner] * len(taken) + claims.link[at], return_inverse=True)
    link = keys % len(taken)
    unwanted = (allowance - taken).clip(0)[link] / np.bincount(link)[link]
    whole = unwanted + np.bincount(part, load * (fair - owed)[owner])
    above, busy_s = np.zeros((2, len(link)))
    for level in distinct(priority[owner])[::-1]:
        at = priority[owner] == level
        flows, own = np.unique(owner[at], return_inverse=True)
        some = Claims(own, part[at], load[at], *(column[flows] for column in claims[3:]))
        whole += np.bincount(some.link, some.load * owed[flows][own], len(link))
        least = FULL**2 * whole.clip(1)
        speed = free = np.maximum(share(some, np.maximum(whole, least)), owed[flows])
        if above.any():
            speed = share(some, np.maximum(whole - above, least)).clip(owed[flows], free)
            wanted = np.bincount(some.link, some.load * free[own], len(link))
            in_the_way_s = busy_s * (above + wanted > (1 + FULL) * whole)
            np.maximum.at(ranked.held_s, owner[at], in_the_way_s[some.link])
        ranked.speed[flows], ranked.free[flows] = speed, free
        above += np.bincount(some.link, some.load * speed[own], len(link))
        left_s = (1 - some.position) / speed.clip(1e-9)
        np.maximum.at(busy_s, some.link, left_s[own] + queue_s[link[some.link]])
    return ranked
