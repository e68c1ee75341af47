"""Steps reach the metrics though their agent ends before any controller has heard of them."""

import signal
import subprocess
import sys
import time

import pytest

import timeweave
from benchmarks.clusters import leaf_spine
from benchmarks.service import LocalService
from tests.open_bugs import still_open
from tests.simulation.job import require
from timeweave.client.session.agent_socket import AgentSocket
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S

STEPS = 5
UNWRITTEN = still_open("no step writes to a disk", "^steps are missing")


@pytest.mark.cluster
@pytest.mark.parametrize("ending", [signal.SIGTERM, pytest.param(signal.SIGKILL, marks=UNWRITTEN)])
def test_the_metrics_have_the_steps_of_an_agent_that_has_ended(tmp_path, monkeypatch, ending):
    def steps():
        lines = service.call("GET", "/metrics", into=bytes).decode().splitlines()
        return sum(float(it.split()[-1]) for it in lines if "job_step_seconds_count{" in it)

    monkeypatch.setenv("CACHE_DIRECTORY", str(tmp_path / "cache"))
    service = LocalService(tmp_path, leaf_spine(1, 2, 1), "--workers=1")
    words = "-m", "timeweave", "agent", "--dir", service.state.path, "--port=0", "--host=r0s0"
    with service, subprocess.Popen([sys.executable, *words]) as agent:
        try:
            AgentSocket(service.state, "r0s0", timeout_s=120).close()
            place = {"host": "r0s0", "ranks": [0], "size": 1, "launch": "train"}
            with timeweave.connect(state_dir=service.state.path, **place) as group:
                group.barrier()  # which either leader may count
                service.kill(0)
                for _ in range(STEPS):
                    group.barrier()
            agent.send_signal(ending)
            agent.wait(60)
        finally:
            agent.kill()
    with service, service.agents(["r0s0"]):
        due_s = time.monotonic() + (HEARTBEAT_EVERY_S if ending == signal.SIGKILL else 60)
        while steps() < STEPS and time.monotonic() < due_s:
            time.sleep(0.2)
        counted = steps()
    assert counted <= STEPS + 1
    require(counted >= STEPS, "steps are missing")
