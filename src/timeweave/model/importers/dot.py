"""A cabling plan in Graphviz's DOT language, as Cumulus Linux's PTM and NVIDIA Air read it."""

from __future__ import annotations

import re

from timeweave.errors import InputError
from timeweave.model.documents import require
from timeweave.model.importers.cabling import Cabling, Port, Role
from timeweave.model.importers.survey import brief

_COMMENT = r"/\*(?s:.*?)(?:\*/|\Z)"
_GAP = rf"(?>\s|{_COMMENT}|(?://|#).*)*+"
SIGNATURE = re.compile(
    rf'^(?>[ \t]|{_COMMENT})*+(strict\b{_GAP})?((?:di)?graph{_GAP}(?:"[^"\n]*"|\w+)?{_GAP}\{{)',
    re.M | re.I,
)
FUNCTIONS: dict[str, Role] = {
    **dict.fromkeys(("host", "server"), "host"),
    **dict.fromkeys(("leaf", "tor", "spine", "superspine", "exit", "switch"), "switch"),
    **dict.fromkeys(("oob-switch", "oob-server"), "other"),
    "fake": "fake",  # it only gives uncabled ports a far end
}


def read_dot(text: str) -> Cabling:
    import pygraphviz

    require(len(SIGNATURE.findall(text)) == 1, "it holds several graphs; import one")
    try:
        # Graphviz would merge a strict graph's parallel cables.
        graph = pygraphviz.AGraph(string=SIGNATURE.sub(r"\2", text))
    except pygraphviz.DotError:
        raise InputError("not valid DOT; Graphviz's message above names the line") from None
    cabling = Cabling()
    for node in graph.nodes_iter():
        if role := FUNCTIONS.get((node.attr.get("function") or "").lower()):
            cabling.roles[str(node)] = role
    for edge in graph.edges_iter():
        tail, head = (edge.attr.get(key) or "" for key in ("tailport", "headport"))
        cabling.add(Port(str(edge[0]), tail), Port(str(edge[1]), head))
    if bare := [str(node) for node in graph.nodes_iter() if not graph.degree(node)]:
        cabling.notes.append(f"left out devices with no cables: {brief(bare)}")
    return cabling
