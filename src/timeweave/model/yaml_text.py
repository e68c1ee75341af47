"""YAML within limits, with repeated keys refused."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import yaml

from timeweave.errors import InputError
from timeweave.model.documents import first_repeat, require

MAX_YAML_BYTES = 1 << 20
MAX_YAML_VALUES = 2_000_000  # once aliases are followed
MAX_DUMP_DEPTH = 100
NULLS = "", "~", "null", "Null", "NULL"


class _Alias(Exception):
    """Only `parse_yaml` limits what an alias may expand to."""


class _Loader(yaml.SafeLoader):
    """Leaves numbers as text, since YAML would read the name `007` as 7 and `1:30` as 90."""

    def compose_node(self, parent: Any, index: Any) -> Any:
        is_alias = isinstance(self.peek_event(), yaml.AliasEvent)  # type: ignore[no-untyped-call]
        node: Any = super().compose_node(parent, index)
        if not hasattr(node, "size"):
            children = [] if isinstance(node, yaml.ScalarNode) else node.value
            line = f"line {node.start_mark.line + 1}"
            require(not is_alias, f"{line}: an entry contains itself")
            if isinstance(node, yaml.MappingNode):
                key = first_repeat(str(key.value) for key, _ in children)
                require(key is None, f"{line}: the key {key!r} appears twice")
                children = [child for pair in children for child in pair]
            node.size = 1 + sum(child.size for child in children)
            require(node.size <= MAX_YAML_VALUES, f"{line}: more than {MAX_YAML_VALUES:,} values")
        return node


for _tag in ("int", "float", "timestamp"):
    _Loader.add_constructor(f"tag:yaml.org,2002:{_tag}", lambda _, node: node.value)


def parse_yaml(data: bytes) -> Any:
    require(len(data) <= MAX_YAML_BYTES, "the file is larger than the limit of 1 MiB; use JSON")
    with _errors_explained():
        return yaml.load(data, _Loader)


def parse_yaml_dump(text: str) -> Any:
    """For a program's output, which may be large. Its values are text, or None.

    A text with aliases has the limits of `parse_yaml`.
    """

    def value(event: yaml.Event, depth: int) -> Any:
        line = f"line {event.start_mark.line + 1}" if event.start_mark else "a line"
        if isinstance(event, yaml.ScalarEvent):
            return None if event.value in NULLS and event.implicit[0] else event.value
        if isinstance(event, yaml.AliasEvent):
            raise _Alias
        require(depth < MAX_DUMP_DEPTH, f"{line}: it nests more than {MAX_DUMP_DEPTH} deep")
        items = []
        while not isinstance(inner := next(events), yaml.CollectionEndEvent):
            items.append(value(inner, depth + 1))
        if isinstance(event, yaml.SequenceStartEvent):
            return items
        keys = [str(key) for key in items[::2]]
        if len(mapping := dict(zip(keys, items[1::2], strict=True))) < len(keys):
            raise InputError(f"{line}: the key {first_repeat(keys)!r} appears twice")
        return mapping

    try:
        with _errors_explained():
            # PyYAML has its fast parser only if it was built with libyaml.
            events = yaml.parse(text, getattr(yaml, "CBaseLoader", yaml.BaseLoader))
            documents = [value(it, 0) for it in events if isinstance(it, yaml.NodeEvent)]
    except _Alias:
        return parse_yaml(text.encode())
    require(len(documents) == 1, f"it holds {len(documents)} YAML documents, and not one")
    return documents[0]


@contextmanager
def _errors_explained() -> Iterator[None]:
    try:
        yield
    except yaml.MarkedYAMLError as error:
        mark = error.problem_mark
        place = f" at line {mark.line + 1}, column {mark.column + 1}" if mark else ""
        hint = "; quote names that hold [ ] { } or commas" * ("flow" in (error.context or ""))
        raise InputError(f"not valid YAML{place}: {error.problem}{hint}") from None
    except InputError:
        raise
    except (yaml.YAMLError, RecursionError, KeyError, ValueError) as error:
        raise InputError(f"not valid YAML: {str(error).splitlines()[0]}") from None
