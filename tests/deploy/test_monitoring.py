"""The shipped dashboard and alert rules, on a real Prometheus that scrapes a real controller."""

import json
import re
import shutil
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest
import yaml

from tests.client.ranks import Job, everywhere, run_checked, star, succeed
from tests.waiting import eventually
from timeweave import CollectiveError
from timeweave.model.faults import Fault
from timeweave.remote.telemetry import HEARTBEAT_EVERY_S
from timeweave.testbed import api

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.skipif(not shutil.which("prometheus"), reason="Prometheus is not installed"),
]

DEPLOY = Path(__file__).parents[2] / "examples/deploy"
RULES = yaml.safe_load((DEPLOY / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
BLOCK = 100_000  # of int32, from each rank to each


@contextmanager
def metrics_port(bed):
    """The testbed's controller is in another network namespace, behind a Unix socket."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            with bed.controllers() as controllers:
                body = controllers.call("GET", self.path, into=bytes)
            self.send_response(200)
            self.send_header("Content-Type", "text/plain; version=0.0.4")
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, ThreadPoolExecutor(1) as thread:
        thread.submit(server.serve_forever)
        try:
            yield server.server_port
        finally:
            server.shutdown()


@contextmanager
def prometheus(folder, target_port):
    """Gives a function from a query to its values."""
    job = {"job_name": "timeweave", "static_configs": [{"targets": [f"127.0.0.1:{target_port}"]}]}
    config = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}}
    config |= {"rule_files": [str(DEPLOY / "alerts.yml")], "scrape_configs": [job]}
    (folder / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as unused:
        address = f"127.0.0.1:{unused.getsockname()[1]}"

    def query(text):
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': text})}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
            values = [float(each["value"][1]) for each in json.load(answer)["data"]["result"]]
        return [value for value in values if not np.isnan(value)]

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    server = subprocess.Popen(["prometheus", *flags, f"--web.listen-address={address}"], cwd=folder)
    try:
        eventually(lambda: query("up == 1"), 60, despite=OSError)
        yield query
    finally:
        server.terminate()
        server.wait()


def queries():
    """The dashboard's, as Grafana fills them in, and what each alert compares with its limit."""
    for panel in PANELS:
        for target in panel["targets"]:
            yield target["expr"].replace("$__rate_interval", "5m").replace("$job", ".*")
    for rule in RULES:
        yield re.sub(r" [<>] [\d.]+$", "", rule["expr"])


def test_every_query_has_data_and_only_the_slow_links_alert_fires(tmp_path):
    with (
        api.up(star(1, 1, 1), tmp_path / "bed", slowdown=1000, workers=2) as bed,
        metrics_port(bed) as port,
        prometheus(tmp_path, port) as query,
        Job(bed, [1, 1, 1], name="train").groups() as groups,
        ThreadPoolExecutor(1) as thread,
    ):
        unanswered, steps = set(queries()), 0

        def note_answers():
            unanswered.difference_update(list(filter(query, unanswered)))
            return True

        def step():
            nonlocal steps
            run_checked(groups, "all-to-all", steps, BLOCK)
            steps += 1
            return note_answers()

        for _ in range(10):
            step()
        eventually(lambda: query('timeweave_job_step_seconds_count{call="all-to-all"}') == [10])
        # Each step puts two blocks on a host's link, which has 100 Gb/s over the slowdown.
        wire_s = 10 * 2 * 4 * BLOCK / (100e9 / 8 / 1000)
        busy = 'timeweave_link_busy_seconds_total{name="h0->switch"}'
        time.sleep(2 * HEARTBEAT_EVERY_S)  # this comes from the coordinator, and not the root
        assert 0.5 * wire_s < eventually(lambda: query(busy))[0] < 1.2 * wire_s
        assert query("timeweave_job_step_seconds_sum")[0] > 0.5 * wire_s
        assert query('timeweave_job_lost_seconds_total{cause="failure"}') == [0]

        early = thread.submit(succeed, lambda group: group.barrier(), groups[:2])
        eventually(lambda: query("timeweave_job_waiting_seconds") and note_answers())
        groups[2].barrier()
        early.result()

        began_s = time.monotonic()
        errors = everywhere(
            lambda g: g.all_gather(np.empty(3 + 3 * g.rank), np.ones(1 + g.rank)), groups
        )
        assert all(isinstance(error, CollectiveError) for error in errors)
        time.sleep(2)
        succeed(lambda group: group.reform(), groups)
        step()
        outage_s = time.monotonic() - began_s
        lost = 'timeweave_job_lost_seconds_total{cause="failure"}'
        eventually(lambda: query(lost + " > 2"))

        bed.fault(Fault("degrade-link", tail="h0", head="switch", factor=0.2))
        firing = 'ALERTS{alertname="TimeweaveLinkSlow",alertstate="firing",name=~".*h0.*"}'
        eventually(lambda: step() and query(firing), 180)
        assert query(lost)[0] < outage_s, "three hosts reported one outage"
        assert query('timeweave_job_lost_seconds_total{cause="bad_link"}')[0] > 0
        assert not query('ALERTS{alertstate="firing",alertname!="TimeweaveLinkSlow"}')
        assert not unanswered
