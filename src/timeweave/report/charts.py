"""The pictures of the HTML page, as inline SVG. All text passes through `tag`, which escapes it."""

from __future__ import annotations

from html import escape
from math import ceil, sqrt

import numpy as np

from timeweave.model.topology import BYTES_PER_S_PER_GBPS, Topology
from timeweave.model.units import format_time
from timeweave.report.explanation import Explanation
from timeweave.report.measured import Measured
from timeweave.report.upgrades import cable_name

WIDTH = 1200
LABEL_PX, LABEL_CHARACTERS = 12, 26  # the room that a label needs across, and its longest text
NAMED_ROWS, POOLED_ROWS = 12, 8
LOAD_COLOURS = {
    0.0: (222, 229, 236),
    0.35: (126, 178, 214),
    0.7: (243, 196, 90),
    0.9: (232, 120, 48),
    1.0: (178, 24, 43),
}
SERIES_COLOURS = ("#1f6fb5", "#b2182b", "#7a5195", "#2a8c5a", "#c77c00", "#555555", "#d45087")


class Markup(str):
    """Text that is already HTML."""


def tag(name: str, *children: str, **attributes: object) -> Markup:
    """An element. A trailing underscore in an attribute's name is dropped; others become dashes."""
    shown = (
        f' {key.rstrip("_").replace("_", "-")}="{escape(_plain(value))}"'
        for key, value in attributes.items()
    )
    inside = (child if isinstance(child, Markup) else escape(child) for child in children)
    return Markup(f"<{name}{''.join(shown)}>{''.join(inside)}</{name}>")


def _plain(value: object) -> str:
    return f"{value:.1f}" if isinstance(value, float) else str(value)


def _svg(label: str, height: float, parts: list[Markup], width: int = WIDTH) -> Markup:
    return tag("svg", *parts, viewBox=f"0 0 {width} {height:.0f}", role="img", aria_label=label)


def _short(name: str, most: int = LABEL_CHARACTERS) -> str:
    return name if len(name) <= most else f"{name[: most // 2]}…{name[1 - most // 2 :]}"


def load_colour(load: float) -> str:
    channels = zip(*LOAD_COLOURS.values(), strict=True)
    return "#" + "".join(f"{int(np.interp(load, list(LOAD_COLOURS), c)):02x}" for c in channels)


def legend() -> Markup:
    parts = [
        tag("rect", x=40 + 5 * k, y=4, width=5, height=12, fill=load_colour(k / 39))
        for k in range(40)
    ]
    parts += [tag("text", "idle", x=34, y=14, class_="end"), tag("text", "full", x=246, y=14)]
    parts += [
        tag("path", d="M300 10h36", stroke=load_colour(1), stroke_width=3.5),
        tag("text", "bottleneck", x=342, y=14),
        tag("path", d="M440 10h36", stroke="#333", stroke_width=2, stroke_dasharray="5 3"),
        tag("text", "slower than its neighbours", x=482, y=14),
    ]
    return _svg("Legend", 22, parts)


def _layout(topology: Topology) -> tuple[np.ndarray, np.ndarray, list[np.ndarray]]:
    """Each node's x and y, and the rows of nodes.

    Hosts are the lowest row, or a grid if most cables join two hosts. Each switch goes one row
    above the nodes that it joins, over their middle.
    """
    hosts, tail, head = len(topology.hosts), topology.tail, topology.head
    meshed = np.mean(np.maximum(tail, head) < hosts) > 0.5
    across = ceil(sqrt(hosts)) if meshed else hosts
    rows = np.split(np.arange(hosts), range(across, hosts, across))[::-1]
    x, y = np.full(len(topology.names), np.nan), np.zeros(len(topology.names))
    x[:hosts] = (np.arange(hosts) % across + 0.5) / across
    while (waiting := np.isnan(x)).any():
        joins = waiting[head] & ~waiting[tail]
        count = np.bincount(head[joins], minlength=len(x))
        row = np.flatnonzero(count if count.any() else waiting)
        middle = np.bincount(head[joins], x[tail[joins]], len(x))[row] / np.maximum(count[row], 1)
        row = row[np.argsort(middle, kind="stable")]
        x[row] = (np.arange(len(row)) + 0.5) / len(row)
        rows.append(row)
    for level, row in enumerate(rows[::-1]):
        y[row] = 26 + level * (max(34, 300 / len(rows)) if meshed else 150)
    return 16 + x * (WIDTH - 32), y, rows


def topology_chart(explanation: Explanation) -> Markup:
    topology = explanation.schedule.workload.topology
    x, y, rows = _layout(topology)
    load = explanation.usage.mean(axis=1).reshape(-1, 2)
    limiting = np.isin(np.arange(len(load)), explanation.bottleneck // 2)
    slow = set(np.flatnonzero(explanation.healthy_rate > topology.rate) // 2)
    cabled = (np.maximum(topology.tail, topology.head) < len(topology.hosts)).any()
    thin = 0.8 if len(load) > 200 else 1.6
    parts = []
    for cable in np.lexsort((load.max(axis=1), limiting)):
        a, b = topology.tail[2 * cable], topology.head[2 * cable]
        # A cable along a row or column bows out, so that it does not hide those that it passes.
        bow_y = min(100, abs(x[a] - x[b]) / 8) * (y[a] == y[b])
        bow_x = abs(y[a] - y[b]) / 10 * (x[a] == x[b] and max(a, b) < len(topology.hosts))
        middle = f"{(x[a] + x[b]) / 2 + bow_x:.1f} {(y[a] + y[b]) / 2 + bow_y:.1f}"
        about = (
            f"{cable_name(topology, cable)}: {topology.rate[2 * cable] / BYTES_PER_S_PER_GBPS:.4g} "
            f"Gb/s, {load[cable, 0]:.0%} out, {load[cable, 1]:.0%} back"
        )
        parts.append(
            tag(
                "path",
                tag("title", about),
                class_="cable slow" if cable in slow else "cable",
                d=f"M{x[a]:.1f} {y[a]:.1f}Q{middle} {x[b]:.1f} {y[b]:.1f}",
                stroke=load_colour(load[cable].max()),
                stroke_width=3.0 if limiting[cable] and limiting.sum() <= 64 else thin,
            )
        )
    for row in rows:
        parts += _row_of_nodes(explanation, row, x, y)
    return _svg("The topology, coloured by load", y.max() + (60 if cabled else 28), parts)


def _row_of_nodes(
    explanation: Explanation, row: np.ndarray, x: np.ndarray, y: np.ndarray
) -> list[Markup]:
    """Names are written for as many of the nodes as fit; every node has its own as a tooltip."""
    workload = explanation.schedule.workload
    names, pitch = workload.topology.names, (WIDTH - 32) / len(row)
    room = 7 * max(len(_short(names[node], 16)) for node in row) + 8
    every, parts = ceil(room / pitch), []
    for place, node in enumerate(row):
        is_host = node < len(workload.in_job)
        kind = "switch" if not is_host else "host" if workload.in_job[node] else "host outside"
        radius = float(np.clip(pitch / 2.4, 0.6, 4 if is_host else 6))
        title = tag("title", names[node])
        parts.append(tag("circle", title, class_=kind, cx=x[node], cy=y[node], r=radius))
        if place % every == every // 2 and room / 2 <= x[node] <= WIDTH - room / 2:
            below = y[node] + (17 if is_host else -10)
            parts.append(tag("text", _short(names[node], 16), class_="name", x=x[node], y=below))
    return parts


def timeline_chart(explanation: Explanation) -> Markup:
    """The bottleneck and the busiest links by name, then all the others in pools."""
    topology, usage = explanation.schedule.workload.topology, explanation.usage
    limiting = np.isin(np.arange(len(usage)), explanation.bottleneck)
    order = np.lexsort((-usage.mean(axis=1), ~limiting))
    order = order[topology.rate[order] > 0]
    named = len(order) if len(order) <= NAMED_ROWS + 2 * POOLED_ROWS else NAMED_ROWS
    rows = [(_short(topology.link_name(link)), usage[link]) for link in order[:named]]
    for pool in np.array_split(order[named:], POOLED_ROWS) if named < len(order) else ():
        rows.append((f"next {len(pool):,} links, mean", usage[pool].mean(axis=0)))
    left, span, parts = 200, WIDTH - 250, []
    width = span / usage.shape[1]
    for index, (name, loads) in enumerate(rows):
        top = index * (LABEL_PX + 3)
        parts.append(tag("text", name, class_="end", x=left - 8, y=top + 11))
        parts += (
            tag(
                "rect", x=left + k * width, y=top, width=width + 0.4, height=14, fill=load_colour(v)
            )
            for k, v in enumerate(loads)
        )
        parts.append(tag("text", f"{loads.mean():.0%}", class_="end", x=WIDTH - 8, y=top + 11))
    bottom = len(rows) * (LABEL_PX + 3) + 16
    for share in np.linspace(0, 1, 6):
        moment = format_time(float(f"{share * explanation.verdict.finish_s:.3g}"))
        parts.append(tag("text", moment, class_="middle", x=left + share * span, y=bottom))
    return _svg("Links over time", bottom + 6, parts)


def sender_chart(explanation: Explanation) -> Markup:
    """Bars are cut off at five times the schedule's, so that one outlier does not flatten them."""
    times_s, bound_s = explanation.senders_s(), explanation.verdict.bound_s
    longest_s = min(max(times_s.values()), 5 * explanation.verdict.finish_s)
    left, span, parts = 270, 200, []
    for index, (name, time_s) in enumerate(times_s.items()):
        top, width = 4 + 24 * index, span * min(1.0, time_s / longest_s)
        colour = "#a9b4bf" if index else SERIES_COLOURS[0]
        figures = f"{format_time(time_s)}, {time_s / bound_s:.2f}x"
        parts += [
            tag("text", name, class_="end", x=left - 8, y=top + 13),
            tag("rect", x=left, y=top, width=width, height=17, fill=colour),
            tag("text", figures, x=left + width + 6, y=top + 13),
        ]
    at, bottom = left + span * bound_s / longest_s, 24 * len(times_s) + 4
    parts.append(tag("path", d=f"M{at:.1f} 0V{bottom}", stroke="#222", stroke_dasharray="3 2"))
    parts.append(tag("text", "lower bound", class_="middle", x=at, y=bottom + 13))
    return _svg("This schedule and topology-blind senders", bottom + 18, parts, WIDTH // 2)


def measured_chart(measured: Measured, planned_ratio: float) -> Markup:
    runs = [run for run in (measured, *measured.baselines) if run.ratios()]
    points = [point for run in runs for point in run.ratios()]
    last, top = max(1, *(step for step, _ in points)), max(planned_ratio, *(r for _, r in points))
    low = min(1.0, *(ratio for _, ratio in points))
    left, span, height = 56, WIDTH - 300, 180

    def y_of(ratio: float) -> float:
        return 10 + height * (1 - (ratio - low) / max(0.05, 1.05 * (top - low)))

    parts = []
    for ratio in np.linspace(low, max(top, low + 0.04), 5):
        parts.append(tag("path", d=f"M{left} {y_of(ratio):.1f}h{span}", stroke="#e3e7eb"))
        parts.append(tag("text", f"{ratio:.2f}", class_="end", x=left - 10, y=y_of(ratio) + 4))
    line = f"M{left} {y_of(planned_ratio):.1f}h{span}"
    parts.append(tag("path", d=line, stroke="#222", stroke_dasharray="6 3"))
    parts.append(tag("text", f"- - planned {planned_ratio:.3f}", x=left + span + 20, y=20))
    for index, run in enumerate(runs):
        colour = SERIES_COLOURS[index % len(SERIES_COLOURS)]
        for step, ratio in run.ratios():
            title = tag("title", f"{run.sender}, step {step}: {ratio:.3f}")
            at = left + span * step / last
            parts.append(
                tag("circle", title, class_="step", cx=at, cy=y_of(ratio), r=3.5, fill=colour)
            )
        key = f"● {_short(run.sender, 16)}, median {run.median_ratio():.3f}"
        parts.append(
            tag("text", key, x=left + span + 20, y=40 + 20 * index, style=f"fill:{colour}")
        )
    for step in sorted({round(value) for value in np.linspace(0, last, 6)}):
        at = left + span * step / last
        parts.append(tag("text", f"step {step}", class_="middle", x=at, y=height + 30))
    return _svg("Planned against measured", height + 36, parts)
