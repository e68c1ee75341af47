"""A host dies after its agent has announced a restart, and before that agent has stopped."""

import pytest

from tests.client.simulation.programs import staged
from timeweave import CollectiveError


def test_its_next_agent_says_at_once_that_its_rank_has_ended():
    def work(group):
        with pytest.raises(CollectiveError) as raised:
            while True:
                group.barrier()
        return raised.value.kind, raised.value.hosts, stage.kernel.now()

    with staged(3) as stage:
        programs, agent = stage.launch(work, range(3)), stage.cluster.agents["h2"]
        stage.kernel.run(5)
        agent.send_heartbeat(stopping=True)
        agent.die()
        programs[2].die()
        stage.cluster.world.after(3, stage.cluster.start_agent, "h2")
        due_s = stage.kernel.now() + 13
        for kind, hosts, at_s in stage.results(programs[:2]):
            assert kind in ("left", "dead") and hosts == ("h2",) and at_s < due_s
