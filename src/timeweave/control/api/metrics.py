"""A controller's Prometheus metrics."""

from __future__ import annotations

from collections import Counter as Tally
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
from prometheus_client import REGISTRY, Counter, Histogram, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector, CollectorRegistry

from timeweave.control.groups.metrics.totals import Totals
from timeweave.model.topology import Topology
from timeweave.remote.admin import Health, Status
from timeweave.remote.telemetry import Counters
from timeweave.remote.usage import STEP_BUCKETS_S

REQUESTS = Counter("timeweave_requests", "API requests", ["route", "status"])
SOLVES = Counter("timeweave_solves", "Solves that ended", ["kind", "outcome"])
SOLVE_SECONDS = Histogram(
    "timeweave_solve_seconds",
    "From the start of a solve to its publication",
    ["kind"],
    buckets=(0.05, 0.1, 0.25, 0.5, 1, 2, 4, 8, 16, 32, 64, 128),
)
PORT_COUNTS = (  # written directly, as the links' are
    ("sent_packets", "sent", "Packets of data that left by a host's port"),
    ("lost_packets", "lost", "Those of them that were lost on their way"),
    ("damaged_frames", "damaged", "Frames that came in by the port, and failed their check"),
)


def _gauge(name: str, text: str, labels: list[str], values: Mapping) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(f"timeweave_{name}", text, labels=labels)
    for label_values, value in values.items():
        gauge.add_metric(label_values, value)
    return gauge


@dataclass(eq=False)
class _Snapshot(Collector):
    health: Health
    status: Status | None  # only the leader has one
    agents: Mapping[str, Counters]

    def collect(self) -> Iterator[Metric]:
        status = self.status
        yield _gauge("ready", "1 if this controller is ready", [], {(): self.health.ready})
        yield _gauge("leader", "1 if this controller leads", [], {(): status is not None})
        if status is None:
            return
        states = Tally(host.state for host in status.hosts)
        hosts = {(state,): states[state] for state in ("live", "silent", "drained")}
        yield _gauge("hosts", "Hosts by state", ["state"], hosts)
        factors = {
            (str(k.link), k.name): k.measured_gbps / k.file_gbps
            for k in status.links
            if k.file_gbps
        }
        yield _gauge(
            "link_factor", "A link's measured rate over the file's", ["link", "name"], factors
        )
        labels, ranks = (
            ["name", "rank", "host"],
            {(r.job, str(r.rank), r.host): r for r in status.late_ranks},
        )
        late_s = {rank: it.late_s for rank, it in ranks.items()}
        yield _gauge("rank_late_seconds", "How long after most hosts a rank calls", labels, late_s)
        steps = {rank: it.late_s / it.planned_s for rank, it in ranks.items() if it.planned_s > 0}
        yield _gauge("rank_late_steps", "The same, over the planned time of a step", labels, steps)
        waits_s = {(wait.job,): wait.waited_s for wait in reversed(status.waits)}
        yield _gauge("job_waiting_seconds", "A job's longest wait now", ["name"], waits_s)
        sick = {(it.job, it.host, it.symptom): it.share for it in status.sick_hosts}
        text = "The share of a job's time that it loses to a sick host"
        yield _gauge("sick_host_lost_share", text, ["name", "host", "symptom"], sick)
        moves = Tally((it.job,) for it in status.moves if it.to)
        yield _gauge("job_moves", "Hosts that a job has left for spares in a day", ["name"], moves)
        shares = {(job.name,): job.share for job in status.jobs}
        yield _gauge("job_share", "A job's share of its most contended link", ["name"], shares)
        for name, text, value in (
            ("jobs", "Active jobs", len(status.jobs)),
            ("groups", "Running groups", sum(job.groups for job in status.jobs)),
            ("versions", "Stored versions", status.versions),
            ("fallbacks", "Fallback schedules that jobs have now", status.fallbacks),
            ("queue_waiting", "Schedules waiting for a worker", status.queue.waiting),
            ("queue_solving", "Solves under way", status.queue.solving),
            ("queue_unanswered", "Requests with no version yet", status.queue.unanswered),
            ("workers", "Solves that may run at once", status.queue.workers),
        ):
            yield _gauge(name, text, [], {(): value})
        agents = {h.name: self.agents[h.name] for h in status.hosts if h.name in self.agents}
        times_s = {(host,): counters.last_step_s for host, counters in agents.items()}
        yield _gauge("agent_last_step_seconds", "From call to commit", ["host"], times_s)
        for name, text in (
            ("steps", "Steps that committed"),
            ("failures", "Steps that failed"),
            ("sent_bytes", "Payload sent in steps that committed"),
            ("saved_bytes", "Bytes that packing took off that payload"),
            ("resends", "Frames sent again in steps that committed"),
        ):
            family = CounterMetricFamily(f"timeweave_agent_{name}", text, labels=["host"])
            for host, counters in agents.items():
                family.add_metric([host], getattr(counters, name))
            yield family


def render(health: Health, status: Status | None, agents: Mapping[str, Counters]) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Snapshot(health, status, agents))
    return generate_latest(REGISTRY) + generate_latest(registry) + _render_ports(agents)


def _render_ports(agents: Mapping[str, Counters]) -> bytes:
    ports, lines = [port for counters in agents.values() for port in counters.ports], []
    labels = [f'{{link="{port.link}",name="{_escaped(port.name)}"}}' for port in ports]
    for name, field, text in PORT_COUNTS if ports else ():
        metric = f"timeweave_port_{name}_total"
        lines.append(f"# HELP {metric} {text}\n# TYPE {metric} counter\n")
        lines += (
            f"{metric}{it} {getattr(p, field)}\n" for it, p in zip(labels, ports, strict=True)
        )
    return "".join(lines).encode()


def _escaped(name: str) -> str:
    return name.replace("\\", "\\\\").replace('"', '\\"')


@dataclass(eq=False)
class _Jobs(Collector):
    totals: Totals

    def collect(self) -> Iterator[Metric]:
        labels, bounds = ["name", "call"], [*map(str, STEP_BUCKETS_S), "+Inf"]
        took = HistogramMetricFamily(
            "timeweave_job_step_seconds", "From the last rank's call to the commit", labels=labels
        )
        planned = CounterMetricFamily(
            "timeweave_job_planned_seconds", "What those steps were planned to take", labels=labels
        )
        lost = CounterMetricFamily(
            "timeweave_job_lost_seconds", "Time lost to faults", labels=["name", "cause"]
        )
        for name, job in self.totals.jobs.items():
            for call, times in job.steps.items():
                counts = accumulate(times.counts.get(bucket, 0) for bucket in range(len(bounds)))
                took.add_metric([name, call], list(zip(bounds, counts, strict=True)), times.total_s)
                planned.add_metric([name, call], times.planned_s)
            for cause, spans in job.lost.items():
                lost.add_metric([name, cause], spans.total_s)
        return iter((took, planned, lost))


def render_totals(totals: Totals, topology: Topology) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Jobs(totals))
    return generate_latest(registry) + _render_links(totals.busy_s(topology.wiring), topology)


def _render_links(busy_s: np.ndarray, topology: Topology) -> bytes:
    """Written directly, since the library would hold up a leader for a second on 100,000 links."""
    metric = "timeweave_link_busy_seconds_total"
    names = list(map(_escaped, topology.names))
    links = np.flatnonzero(busy_s)
    columns = (links, topology.tail[links], topology.head[links], busy_s[links])
    lines = (
        f'{metric}{{link="{link}",name="{names[tail]}->{names[head]}"}} {value:.6f}\n'
        for link, tail, head, value in zip(*(column.tolist() for column in columns), strict=True)
    )
    text = "What paced steps sent, as time at the file's rate"
    return f"# HELP {metric} {text}\n# TYPE {metric} counter\n{''.join(lines)}".encode()
