"""The totals behind the metrics of jobs and links."""

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from timeweave.control.api.metrics import render_totals
from timeweave.control.groups.metrics.totals import Spans, Totals
from timeweave.model.topology import Host, Link, Topology
from timeweave.protocol.telemetry.meter import MAX_LINKS, Meter


def test_time_that_several_report_as_lost_counts_once():
    spans = Spans()
    for span in [(10, 13), (1, 2), (11, 14), (10, 13), (0, 12)]:
        spans.add(*span)
    assert spans.total_s == 14


def test_links_that_do_not_fit_in_a_heartbeat_come_in_the_next():
    meter, totals = Meter(), Totals()
    busy_s = np.arange(MAX_LINKS + 100.0)
    meter.busy_s("w", len(busy_s))[:] += busy_s
    totals.add(meter.take(0), 0)
    assert np.count_nonzero(totals.busy_s("w")) == MAX_LINKS
    for _ in range(2):
        totals.add(meter.take(0), 0)
    assert np.array_equal(totals.busy_s("w"), busy_s)


def test_the_metrics_parse_whatever_the_names():
    odd = 'a"\\n}'
    topology = Topology((Host(odd), Host("b")), (Link(odd, "b", 1, 0),), ())
    meter, totals = Meter(), Totals()
    for took_s in (0.41, 0.45, 99):
        meter.time_step(odd, "barrier", took_s, 0.25)
        meter.busy_s(topology.wiring, 2)[1] += 0.5
        totals.add(meter.take(0), 0)
    families = text_string_to_metric_families(render_totals(totals, topology).decode())
    found = {
        (sample.name.removeprefix("timeweave_"), sample.labels["name"], sample.labels.get("le")): (
            sample.value
        )
        for family in families
        for sample in family.samples
    }
    assert [found["job_step_seconds_bucket", odd, le] for le in ("0.4", "0.45", "+Inf")] == [
        0,
        2,
        3,
    ]
    assert found["job_step_seconds_sum", odd, None] == pytest.approx(99.86)
    assert found["job_planned_seconds_total", odd, None] == 0.75
    assert found["link_busy_seconds_total", f"b->{odd}", None] == 1.5
