"""A process whose rank has gone to another, but which lives on in its old subgroup."""

from tests.client.simulation.programs import Program, staged
from tests.open_bugs import still_open
from tests.simulation.job import require


@still_open("an agent that is away lists no process as alive", "it has exited")
def test_a_replaced_process_is_not_called_exited_while_its_own_agent_restarts():
    def work(group):
        part = group.subgroup(range(3))
        part.barrier()
        if part.rank < 2:
            stage.sleep(5)
            group.arrival_timeout_s = 5
            assert group.reform().members == (0, 1)
            stage.sleep(3)
            group._reform(admit=True)
        stage.sleep(due_s + 10 * (part.rank == 2) - stage.kernel.now())
        return bool(part.barrier())

    with staged(4) as stage:
        due_s = stage.kernel.now() + 50
        programs = stage.launch(work, range(3))
        stage.kernel.run(3)
        Program(stage.cluster, lambda _: stage.sleep(1000), 2, 3, 3, 600, admit=True)
        stage.kernel.run(40)
        stage.cluster.restart_agent("h2", away_s=10)
        results = stage.results(programs)
    require("it has exited" not in str(results), str(results))
    assert results == [True] * 3
