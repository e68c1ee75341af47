"""`run`, and the manual's two loops as printed, on real agents and controllers."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import timeweave
from tests.client.ranks import Job, star, succeed
from tests.docs.pages import ROOT, printed
from timeweave.client.elastic import loop
from timeweave.model.faults import Fault
from timeweave.testbed import api


class Crash(Exception):
    pass


def apply(state, total):
    assert total[0] == total[1] * state["digest"][0]
    state["digest"] = (31 * state["digest"] + total[1]) % 1_000_003


@pytest.mark.cluster
def test_all_end_with_one_state_though_a_rank_is_replaced_and_an_agent_restarts(tmp_path):
    with api.up(star(1, 1, 1), tmp_path, shaped=False, workers=1) as bed:
        job = Job(bed, [1, 1, 1], arrival_timeout_s=60)

        def before_step(step):
            if step == 5:
                raise Crash

        def restart_an_agent(step):
            if step == 30:
                bed.fault(Fault("restart-agent", host="h1"))

        def run(process, before_step):
            state, members = timeweave.State({"digest": np.zeros(1, np.int64)}), []

            def compute(group, state):
                before_step(state.step)
                time.sleep(0.02 if group.size == 3 else 0.2)
                members[:] = group.members
                group.all_reduce(total := np.array([state["digest"][0], 1]), total)
                return total

            where = {"host": process[0], "ranks": process[1], "launch_id": "id"}
            timeweave.run(state, compute, apply, 40, **where, **job.settings)
            return members, state.step, state["digest"].tolist()

        def crash_and_return(process):
            with pytest.raises(Crash):
                run(process, before_step)
            loop.launches_run.clear()  # as in a new process
            return run(process, restart_an_agent)

        with ThreadPoolExecutor(3) as threads:
            ends = [threads.submit(run, each, lambda _: None) for each in job.processes[:2]]
            ends.append(threads.submit(crash_and_return, job.processes[2]))
            first, *others = (each.result() for each in ends)
    assert others == [first, first]
    assert first[:2] == ([0, 1, 2], 40)


@pytest.mark.cluster
def test_the_manuals_loops_run_as_printed(tmp_path):
    example = ROOT / "examples" / "elastic.py"
    assert example.read_text().strip().endswith(printed("docs/elastic.md", "elastic.py").strip())

    def shrink(group):
        def apply(total):
            sums.append(int(total[0]))
            if group.rank == 2 and len(sums) == 2:
                group.close()
                names["steps"] = 0

        sums, arrays = [], {"total": np.zeros(1), "gradient": np.ones(1)}
        names = {"timeweave": timeweave, "group": group, "apply": apply, "step": 0, "steps": 4}
        names |= arrays
        exec(printed("docs/failures.md", "shrinking.py"), names)
        return sums

    with api.up(star(1, 1, 1), tmp_path / "state", shaped=False, workers=1) as bed:
        with open(tmp_path / "out", "w") as out:
            codes = bed.launch([sys.executable, str(example)], stdout=out).wait()
        assert set(codes.values()) == {0}
        assert (tmp_path / "out").read_text().count("[3. 1.]") == 3
        with Job(bed, [1, 1, 1]).groups() as groups:
            assert succeed(shrink, groups) == [[3, 3, 2, 2]] * 2 + [[3, 3]]
