"""An explanation as one HTML file that needs no network and runs no script."""

from __future__ import annotations

from timeweave.report import charts
from timeweave.report.charts import Markup, tag
from timeweave.report.explanation import Explanation, Table
from timeweave.report.mix import MixExplanation

STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1d2730; background: #fff;
       max-width: 1200px; margin: 20px auto; padding: 0 20px; overflow-wrap: anywhere }
h1 { font-size: 24px; margin: 0 } h2 { font-size: 17px; margin: 20px 0 6px }
ul { margin: 8px 0; padding-left: 20px } p { color: #56636f; font-size: 13px; margin: 2px 0 6px }
.pair { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(480px, 100%), 1fr));
        gap: 0 28px }
table { border-collapse: collapse; width: 100%; font-size: 13px }
th, td { padding: 3px 6px; border-bottom: 1px solid #e3e7eb; text-align: right;
         white-space: nowrap }
th:first-child, td:first-child { text-align: left; white-space: normal }
svg { display: block; width: 100% } text { font-size: 11px; fill: #1d2730 }
.end { text-anchor: end } .middle, .name { text-anchor: middle }
.name { paint-order: stroke; stroke: #fff; stroke-width: 3px }
.cable { fill: none } .cable:hover { stroke: #000; stroke-width: 4 } .slow { stroke-dasharray: 5 3 }
.host { fill: #1d2730 } .outside { fill: #b9c2ca } .switch { fill: #fff; stroke: #1d2730 }
"""


def _table(table: Table) -> Markup:
    heading = tag("tr", *(tag("th", cell) for cell in table[0]))
    return tag("table", heading, *(tag("tr", *(tag("td", c) for c in row)) for row in table[1:]))


def _section(heading: str, note: str, *content: Markup) -> Markup:
    return tag("section", tag("h2", heading), tag("p", note), *content)


def _sections(explanation: Explanation) -> list[Markup]:
    senders = _section(
        "Against topology-blind senders",
        "Fluid models with no queues or losses; a real library takes longer.",
        charts.sender_chart(explanation),
    )
    upgrades = _section(
        "What would help",
        "Recomputed on the changed topology. Repairs first, by saving for each cable.",
        _table(explanation.upgrade_table()),
    )
    sections = [
        _section(
            "Load on each cable",
            "The busier direction, over the whole schedule. Hover for names and rates.",
            charts.topology_chart(explanation),
            charts.legend(),
        ),
        tag("div", senders, *[upgrades] * bool(explanation.upgrades), class_="pair"),
        _section(
            "Links over time",
            "The bottleneck first, then the other links from the busiest down.",
            charts.timeline_chart(explanation),
        ),
    ]
    if explanation.copies:
        note = "The busiest link's time on the best routes, under each rule for copying tokens."
        sections.insert(0, _section("What copying gains", note, _table(explanation.copies.table())))
    if explanation.measured:
        note = "Each step's time over its own lower bound."
        chart = charts.measured_chart(explanation.measured, explanation.verdict.ratio)
        sections.append(_section("Planned against measured", note, chart))
    if len(explanation.bottleneck):
        note = "The links whose rates prove the lower bound."
        sections.append(_section("The bottleneck", note, _table(explanation.bottleneck_table())))
    return sections


def render_page(explanation: Explanation | MixExplanation) -> str:
    if isinstance(explanation, MixExplanation):
        sections = [tag("div", *map(_table, explanation.tables()), class_="pair")]
    else:
        sections = _sections(explanation) if explanation.limit != "nothing" else []
    head = tag(
        "head",
        Markup('<meta charset="utf-8"><meta name="viewport" content="width=device-width">'),
        tag("title", f"Timeweave: {explanation.title()}"),
        tag("style", Markup(STYLE)),
    )
    body = tag(
        "body",
        tag("h1", explanation.title()),
        tag("ul", *(tag("li", line) for line in explanation.summary())),
        *sections,
    )
    return f"<!doctype html>\n{tag('html', head, body, lang='en')}\n"
