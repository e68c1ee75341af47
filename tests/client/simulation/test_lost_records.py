"""A restore takes a group's record back to before a reform."""

import pytest

from tests.client.simulation.programs import staged
from timeweave import CollectiveError


@pytest.mark.parametrize("is_heard", [True, False], ids=["heard", "unheard"])
def test_two_generations_with_one_number_are_never_merged(is_heard):
    assert restore_and_reform(is_heard) == [[(0, 1)]] * 2 + [[] if is_heard else [(2, 3)]] * 2


def restore_and_reform(is_heard):
    """Ranks 0 and 1 go on while the others are frozen, and those wake after the restore."""

    def work(group):
        stage.sleep(5)
        group.arrival_timeout_s, seen = 10, []
        with pytest.raises(CollectiveError, match="no record of this group"):
            seen.append(group.reform().members)
            stage.sleep(due_s - stage.kernel.now())
            group.reform(admit=True)
        return seen

    with staged(4) as stage:
        cluster, due_s = stage.cluster, stage.kernel.now() + 150
        programs = stage.launch(work, range(4))
        hosts = [(each, cluster.agents[f"h{i}"]) for i, each in enumerate(programs)]
        stage.kernel.run(2)
        backup = dict(cluster.entries)
        for each in *hosts[2], *hosts[3]:
            each.freeze()
            cluster.world.after(60, each.thaw)
        stage.kernel.run(50)
        cluster.kill_leader()
        cluster.entries.update(backup)
        for each in () if is_heard else (*hosts[0], *hosts[1]):
            each.freeze()
            cluster.world.after(60, each.thaw)
        return stage.results(programs)
