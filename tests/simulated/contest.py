"""Token calls that come and go beside long calls of other groups, on simulated links."""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

import numpy as np

from benchmarks import clusters
from benchmarks.simulated import Scene, ranks
from benchmarks.simulated.run import Simulation
from timeweave.bench.judge import AMPLE_S
from timeweave.model.mix import Call, Mix
from timeweave.model.workload import Workload


class Caller:
    def __init__(self, simulation, name, workload, priority, job, timeout_s):
        self._network, self._calls = simulation.network, ranks.calls_of(workload)
        with patch.object(ranks, "JOB", job):
            hosts = simulation.sender.hosts
            self._group = ranks.Group(name, workload, hosts, workload.hosts, timeout_s)
        for client in self._group.clients:
            client._group.context.roster.priority = priority

    def start(self, calls=1, late_s=0):
        """`late_s` is for all hosts, or for each."""
        self._began_s = self._network.now
        called_s = np.full(len(self._network.hosts), self._began_s) + late_s
        self._group.call([self._calls] * calls, called_s)
        return self

    def wait_s(self):
        clients = self._group.clients
        self._network.run(self._began_s + 300, lambda: not any(it.waiting for it in clients))
        assert [it.failure or it.waiting for it in clients] == [False] * len(clients)
        return max(it.returned_s for it in clients) - self._began_s


class Contest:
    def __init__(self, simulation, topology):
        self.simulation, self._topology, self._callers = simulation, topology, []

    def group(self, collective, hosts, size, priority=0, job="job", timeout_s=AMPLE_S):
        workload = Workload(self._topology, collective, tuple(hosts), (1,) * len(hosts), size)
        name = f"{job}/{len(self._callers)}"
        self._callers.append(Caller(self.simulation, name, workload, priority, job, timeout_s))
        return self._callers[-1]

    def begin_faults(self):
        """Those of the scene's step 0."""
        self.simulation._faults.begin_step(0)
        self.simulation._faults.arm(0, self.simulation.network.now, 0.1)

    def idle(self, for_s):
        self.simulation.network.run(self.simulation.network.now + for_s)

    def alone_s(self, *callers):
        """Each one's time, once it has its plan."""
        for _ in range(3):
            self.simulation.sender.await_plans()
            self.idle(2)
            times_s = [caller.start().wait_s() for caller in callers]
        return times_s

    def spaced_s(self, caller, calls, gap_s):
        return [(self.idle(gap_s), caller.start().wait_s())[1] for _ in range(calls)]


@contextmanager
def contest(topology, **options):
    whole = clusters.whole_cluster(topology, "all-to-all", 1 << 20)
    mix = Mix(whole.hosts, whole.ranks, (Call("all", "all", whole.hosts, whole),))
    with ExitStack() as stack:
        yield Contest(Simulation(Scene(mix, **options), stack), topology)
