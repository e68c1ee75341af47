"""The elastic loop of docs/client.md, as printed, on real agents and controllers."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.client.ranks import Job, star
from tests.docs.pages import printed
from timeweave.model.faults import Fault
from timeweave.testbed import api


class Crash(Exception):
    pass


class Model:
    def __init__(self, group, before_step):
        self.state = np.zeros(2, np.int64)  # the step, and a digest of every sum
        self._group, self._before_step = group, before_step

    @property
    def step(self):
        return self.state[0]

    def gradient(self):
        self._before_step(self.step)
        time.sleep(0.02 if self._group.size == 3 else 0.2)
        return np.array([self.state[1], 1])

    def apply(self, total):
        assert total[0] == total[1] * self.state[1]
        self.state[:] = self.step + 1, (31 * self.state[1] + total[1]) % 1_000_003


@pytest.mark.cluster
def test_all_end_with_one_state_though_a_rank_is_replaced_and_an_agent_restarts(tmp_path):
    loop = {}
    exec(printed("docs/client.md", "elastic.py"), loop)
    with api.up(star(1, 1, 1), tmp_path, shaped=False, workers=1) as bed:
        job = Job(bed, [1, 1, 1], arrival_timeout_s=60)

        def before_step(step):
            if step == 5:
                raise Crash

        def restart_an_agent(step):
            if step == 30:
                bed.fault(Fault("restart-agent", host="h1"))

        def run(process, before_step):
            with job.connect(process) as group:
                loop["train"](group, model := Model(group, before_step), 40, admit_every=3)
                return group.members, model.state.tolist()

        def crash_and_return(process):
            with pytest.raises(Crash):
                run(process, before_step)
            return run(process, restart_an_agent)

        with ThreadPoolExecutor(3) as threads:
            ends = [threads.submit(run, each, lambda _: None) for each in job.processes[:2]]
            ends.append(threads.submit(crash_and_return, job.processes[2]))
            first, *others = (each.result() for each in ends)
    assert others == [first, first]
    assert (first[0], first[1][0]) == ((0, 1, 2), 40)
