"""How roots divide links among the groups that are busy on them."""

import numpy as np
import pytest

from timeweave.protocol.datagrams import Claim
from timeweave.protocol.sharing import CONTESTED_FILL, SPARE_FILL, share_of_first

LINKS = 30


def claim(job, use, weight=1.0, steady=True):
    """`use` maps links to how busy the group keeps them, out of 255."""
    links = np.array(list(use), np.int32).tobytes()
    return Claim(0, 0, "", weight, links, job, bytes(list(use.values())) * steady)


def shares(claims):
    return [share_of_first([*claims[i:], *claims[:i]], LINKS) for i in range(len(claims))]


@pytest.mark.parametrize("seed", range(30))
def test_no_link_is_overfilled_and_nobody_is_slower_than_its_weight_allows(seed):
    draw = np.random.default_rng(seed)
    count = int(draw.integers(2, 12))
    use = draw.integers(1, 256, (count, LINKS)) * (draw.random((count, LINKS)) < 0.3)
    use[np.arange(count), draw.integers(LINKS, size=count)] = 255
    weight, steady = draw.uniform(0.5, 4, count), draw.random(count) < 0.8
    claims = [
        claim(f"job{i}", {k: row[k] for k in np.flatnonzero(row)}, weight[i], bool(steady[i]))
        for i, row in enumerate(use)
    ]
    share, use, claimed = np.array(shares(claims)), use / 255, use > 0
    speed = np.divide(share, use, out=np.full(use.shape, np.inf), where=claimed).min(axis=1)
    taken = np.where(steady[:, None], speed[:, None] * use, share * claimed).sum(axis=0)
    assert (taken <= np.where(claimed.sum(axis=0) > 1, CONTESTED_FILL, 1) + 1e-9).all()
    by_weight = weight[:, None] * claimed / np.maximum(weight @ claimed, 1e-9)
    assert (share >= CONTESTED_FILL * by_weight - 1e-9).all()


def test_what_one_job_cannot_use_goes_to_another():
    held_up, free = claim("a", {0: 255, 1: 51}), claim("b", {1: 255})
    assert shares([held_up, free])[1][1] == pytest.approx(SPARE_FILL - 0.2)
    in_bursts = claim("a", {0: 255, 1: 51}, steady=False)
    assert shares([in_bursts, free])[1][1] == pytest.approx(CONTESTED_FILL / 2)


def test_a_job_gains_nothing_by_running_more_groups():
    claims = [claim(job, {0: 255}) for job in "aaab"]
    found = [share[0] / CONTESTED_FILL for share in shares(claims)]
    assert found == pytest.approx([1 / 6, 1 / 6, 1 / 6, 1 / 2])
