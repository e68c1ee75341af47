"""An agent restarts just before a host's loss would be reported."""

from tests.client.simulation.programs import staged
from tests.client.simulation.test_hearsay import there_and_back
from tests.simulation.job import require
from timeweave import CollectiveError


def errors_of_a_pipeline(seed):
    def work(group):
        while True:
            there_and_back(group)
            stage.sleep(0.7)

    with staged(4, seed) as stage:
        programs = stage.launch(work, range(4), timeout_s=600)
        stage.kernel.run(3)
        programs[3].freeze()
        stage.cluster.agents["h3"].freeze()
        stage.kernel.run(15)
        stage.cluster.restart_agent("h1", away_s=8)
        return stage.results(programs[:3])


def test_a_messages_error_has_the_lost_host_though_an_agent_restarts_15_s_later():
    for seed in range(80):
        for error in errors_of_a_pipeline(seed):
            assert isinstance(error, CollectiveError)
            require("h3" in error.hosts, f"seed {seed}: {error}")
