"""The short form of a topology: YAML in which one entry stands for many hosts, switches or links.

Names are Slurm host lists. `for` repeats an entry over variables, which `{braces}` insert into its
names. A link entry joins every `from` to every `to`.
"""

from __future__ import annotations

import ast
import operator
import re
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import product
from typing import Any, Literal

import msgspec

from timeweave.errors import InputError
from timeweave.model import hostlist
from timeweave.model.documents import convert, naming, require, unknown
from timeweave.model.limits import MAX_LINKS, MAX_NODES
from timeweave.model.topology import Host, Link, Switch, Topology
from timeweave.model.topology_checks import host_problem, link_problem, name_problem
from timeweave.model.units import parse_size
from timeweave.model.yaml_text import parse_yaml

MAX_OVERRIDDEN = 4 * MAX_LINKS

Entry = dict[str, Any]
_DIRECTED_KEYS = {"back_gbps", "duplex", "from_address", "to_address"}

_OPERATORS: dict[type, Callable[[int, int], int]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.FloorDiv: operator.floordiv,
    ast.Mod: operator.mod,
}


class _Defaults(msgspec.Struct, forbid_unknown_fields=True):
    hosts: Entry = {}
    links: Entry = {}


class _ShortForm(msgspec.Struct, forbid_unknown_fields=True):
    hosts: str | list[str | Entry]
    switches: str | list[str | Entry] | None = None
    links: list[Entry] | None = None
    overrides: list[Entry] | None = None
    defaults: _Defaults = msgspec.field(default_factory=_Defaults)
    routing: Literal["static", "ecmp"] = "static"


def expand_short_form(data: bytes) -> Topology:
    document = parse_yaml(data)
    require(document is not None, "it is empty")
    require(
        not isinstance(document, list),
        "it is a list, as Slurm's topology.yaml is; convert that with `timeweave import`",
    )
    form = convert(document, _ShortForm)
    require(form.links or not form.defaults.links, "defaults.links: there are no links")
    require("name" not in form.defaults.hosts, "defaults.hosts: a name cannot be a default")
    names: dict[str, int] = {}
    hosts = _nodes("hosts", form.hosts, form.defaults.hosts, names)
    switches = _nodes("switches", form.switches or [], {}, names)
    links: list[Link] = []
    for number, entry in enumerate(form.links or []):
        with naming(f"links[{number}]"):
            fields = form.defaults.links | entry
            before = len(links)
            for tail, head in _pairs(fields, names):
                links.append(_link(fields, tail, head, names))
                require(len(links) <= MAX_LINKS, f"more than the limit of {MAX_LINKS:,} links")
            require(len(links) > before, "it joins no two different nodes")
    between: dict[frozenset[str], list[int]] = {}
    for index, link in enumerate(links):
        between.setdefault(frozenset((link.tail, link.head)), []).append(index)
    named = 0
    for number, entry in enumerate(form.overrides or []):
        with naming(f"overrides[{number}]"):
            named += sum(1 for _ in _pairs(entry, names))
            require(named <= MAX_OVERRIDDEN, f"overrides name more than {MAX_OVERRIDDEN:,} pairs")
            _override(entry, links, between, names)
    return Topology(tuple(hosts), tuple(links), tuple(switches), form.routing)


def _nodes(
    section: str, entries: str | list[str | Entry], defaults: Entry, names: dict[str, int]
) -> list[Any]:
    nodes: list[Any] = []
    for number, entry in enumerate([entries] if isinstance(entries, str) else entries):
        with naming(f"{section}[{number}]"):
            fields = defaults | ({"name": entry} if isinstance(entry, str) else entry)
            loops = fields.pop("for", {})
            if "relay_buffer_bytes" in fields:
                fields["relay_buffer_bytes"] = parse_size(fields["relay_buffer_bytes"])
            model: Any = convert(fields, Host if section == "hosts" else Switch)
            if section == "hosts" and (problem := host_problem(model)):
                raise InputError(problem)
            for values in _rounds(loops):
                for name in _names(model.name, values):
                    require(not (problem := name_problem(name)), f"{name[:80]!r}: {problem}")
                    require(name not in names, f"duplicate name {name!r}")
                    require(len(names) < MAX_NODES, f"more than the limit of {MAX_NODES:,} nodes")
                    names[name] = len(names)
                    nodes.append(msgspec.structs.replace(model, name=name))
    return nodes


def _pairs(entry: Entry, names: dict[str, int]) -> Iterator[tuple[str, str]]:
    """Each `from` with each `to`. Where the two lists overlap, each cable comes once."""
    for key in ("from", "to"):
        require(isinstance(entry.get(key), str), f"`{key}` must be a name or a host list")
    with naming("duplex"):
        duplex = convert(entry.get("duplex", True), bool)
    count = 0
    for values in _rounds(entry.get("for", {})):
        tails, heads = _names(entry["from"], values), _names(entry["to"], values)
        for name in (*tails, *heads):
            if name not in names:
                raise unknown("node", name, names)
        count += len(tails) * len(heads)
        require(count <= 2 * MAX_LINKS, f"more than the limit of {MAX_LINKS:,} links")
        both = set(tails) & set(heads) if len(tails) * len(heads) > 1 else set()
        for tail, head in product(tails, heads):
            repeated = tail == head or (duplex and names[tail] > names[head])
            if not (repeated and tail in both and head in both):
                yield tail, head


def _link(entry: Entry, tail: str, head: str, names: dict[str, int]) -> Link:
    fields = {key: value for key, value in entry.items() if key != "for"}
    link = convert(fields | {"from": tail, "to": head}, Link)
    if problem := link_problem(link, names):
        raise InputError(f"{tail} to {head}: {problem}")
    return link


def _override(
    entry: Entry, links: list[Link], between: dict[frozenset[str], list[int]], names: dict[str, int]
) -> None:
    changes = {key: value for key, value in entry.items() if key != "link"}
    with naming("link"):
        only = convert(entry["link"], int) if "link" in entry else None
    require(changes.keys() - {"from", "to", "for"}, "it changes nothing")
    matched: set[str] = set()
    named: dict[str, None] = {}
    for tail, head in _pairs(entry, names):
        named |= {tail: None, head: None}
        for index in between.get(frozenset((tail, head)), ()):
            if only in (None, index):
                link = links[index]
                matched |= {tail, head}
                one_way = _DIRECTED_KEYS | ({"gbps"} if link.back_gbps else set())
                require(
                    link.tail == tail or one_way.isdisjoint(changes),
                    f"this link runs from {head} to {tail}; name it that way round",
                )
                links[index] = _link(
                    msgspec.to_builtins(link) | changes, link.tail, link.head, names
                )
    require(matched, f"no such link joins {entry['from']} and {entry['to']}")
    for name in named if only is None else ():
        require(name in matched, f"no link joins {name} to the other side")


def _rounds(loops: object) -> Iterator[dict[str, str]]:
    """Every combination of a `for` entry's values, the last variable varying fastest."""
    with naming("for"):
        choices, count = {}, 1
        for variable, text in convert(loops, dict[str, str | list[str]]).items():
            listed = text if isinstance(text, str) else ",".join(text)
            choices[variable] = hostlist.expand(f"[{listed}]")
            count *= len(choices[variable])
            require(count <= MAX_LINKS, f"more than {MAX_LINKS:,} rounds")
    return (dict(zip(choices, values, strict=True)) for values in product(*choices.values()))


def _names(pattern: str, values: dict[str, str]) -> list[str]:
    def insert(match: re.Match[str]) -> str:
        text, _, width = map(str.strip, match[1].partition(":"))
        with naming(match[0][:80]):
            require(re.fullmatch(r"(0\d)?", width), "after a colon comes a width such as 02")
            value = values[text] if text in values else str(_evaluate(_formula(text), values))
            return value.zfill(int(width or 0))

    names = hostlist.expand(re.sub(r"\{([^{}]*)\}", insert, pattern))
    require(names, "a name is empty")
    return names


@lru_cache(maxsize=64)
def _formula(text: str) -> ast.expr:
    require(len(text) <= 100, "the formula is too long")
    try:
        return ast.parse(text, mode="eval").body
    except (SyntaxError, ValueError):
        raise InputError("not a variable or a formula") from None


def _evaluate(formula: ast.expr, values: dict[str, str]) -> int:
    match formula:
        case ast.Constant(value=int(number)):
            return number
        case ast.Name(id=variable):
            if variable not in values:
                raise unknown("variable", variable, values)
            require(values[variable].isdecimal(), f"{variable} is not a number")
            require(len(values[variable]) <= 20, f"{variable} has more than 20 digits")
            return int(values[variable])
        case ast.BinOp(left, sign, right) if type(sign) in _OPERATORS:
            try:
                return _OPERATORS[type(sign)](_evaluate(left, values), _evaluate(right, values))
            except ZeroDivisionError:
                raise InputError("division by zero") from None
    raise InputError("a formula may use only whole numbers, variables and + - * // %")
