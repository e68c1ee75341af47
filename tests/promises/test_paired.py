"""The check of paired faults passes a right record, and catches each way of losing the state."""

from itertools import islice

import pytest
from xxhash import xxh3_64_intdigest

from tests.promises import paired


def shown(what, step, generation):
    shards = next(islice(paired.undisturbed(), step, None))
    common = {"what": what, "step": step, "generation": generation}
    return [
        common | {"rank": rank, "host": f"h{rank}", "digest": xxh3_64_intdigest(shard.tobytes())}
        for rank, shard in enumerate(shards)
    ]


def killed(host):
    return {"what": "fault", "kind": "kill", "host": host}


def violations(*middle):
    episode = {"what": "episode"}, killed("h0")
    events = [*shown("computes", 5, 0), *episode, *middle, *shown("finished", 9, -1)]
    return list(paired.violations(events))


LOADED = {"what": "loaded", "step": 0}
WRONG = {
    "loaded its checkpoint": [LOADED],
    "went back": shown("computes", 3, 1),
    "has stopped": [{"what": "raised"}],
    "differs": [shown("computes", 6, 1)[0] | {"rank": 1}],
}


def test_a_job_may_go_back_one_step_and_to_its_checkpoint_if_both_holders_die():
    assert not violations(*shown("computes", 4, 1))
    assert not violations(*shown("computes", 5, 1), killed("h2"), LOADED, *shown("computes", 0, 2))


def test_other_pairs_of_deaths_excuse_no_checkpoint():
    a_commit = *shown("computes", 5, 1), *shown("computes", 6, 1)
    later = {"what": "episode"}, killed("h2")
    for events in [killed("h1")], [killed("h4")], [*a_commit, killed("h2")], later:
        assert "loaded its checkpoint" in violations(*events, LOADED)[0]


@pytest.mark.parametrize("words", WRONG)
def test_any_other_loss_is_a_violation(words):
    assert words in violations(*WRONG[words])[0]


@pytest.mark.cluster
def test_a_short_run_keeps_its_state(tmp_path):
    paired.record(tmp_path, faults=6, seed=1, silence_s=2)
    assert not list(paired.violations(paired.read(tmp_path)))
