"""Tell the kinds of cluster description apart."""

from __future__ import annotations

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click

from timeweave.errors import InputError
from timeweave.model.documents import PathLike, first_repeat, naming, parse_json, read_text, require
from timeweave.model.importers import clouds, dot, ibnetdiscover, lldp, slurm, slurm_yaml, sonic
from timeweave.model.importers.survey import Survey
from timeweave.model.limits import MAX_NODE_LIST_BYTES, MAX_TEXT_BYTES
from timeweave.model.yaml_text import parse_yaml_dump

STANDARD_INPUT = "/dev/stdin"
_KUBERNETES_YAML = re.compile(r"^kind:\s*(Node)?(List)?\s*$", re.M)
_UNKNOWN = (
    "not the output of ibnetdiscover, scontrol show topology, lldpctl -f json, kubectl get nodes "
    "-o json or aws ec2 describe-instance-topology, nor Slurm's topology.conf or topology.yaml, "
    "a cabling plan in DOT or SONiC's list of links"
)


@dataclass(frozen=True)
class Choices:
    """The flags that change how a file is read."""

    hosts: Sequence[str] = ()
    keep_unnamed: bool = False
    topology: str | None = None
    labels: Sequence[str] = ()
    merged: Sequence[str] = ()
    without: Sequence[str] = ()

    def require_only(self, flag: str = "") -> None:
        for name, is_given, kind in (
            ("--topology", self.topology is not None, "Slurm's topology.yaml"),
            ("--keep-unnamed", self.keep_unnamed, "ibnetdiscover's output"),
            ("--labels", self.labels, "Kubernetes' nodes"),
            ("--merge", self.merged, "lldpctl's output"),
        ):
            require(not is_given or name == flag, f"{name} goes only with {kind}")


def read_survey(paths: Sequence[PathLike], choices: Choices) -> Survey:
    """Only lldpctl's output comes as several files, one from each machine."""
    if len(paths) == 1:
        with naming(paths[0]):
            return _read(paths[0], choices)
    twice = first_repeat(map(_machine, paths))
    require(twice is None, f"two files are named for the machine {twice!r}")
    documents = {}
    for path in paths:
        with naming(path):
            text = _text(path)
            document = parse_json(text) if _is_json(text) else None
            require(lldp.is_lldp(document), "several files must each be from `lldpctl -f json`")
            documents[_machine(path)] = document
    return _read_document(documents, choices)


def _read(path: PathLike, choices: Choices) -> Survey:
    text = _text(path, MAX_NODE_LIST_BYTES)
    is_document = _is_json(text) or _KUBERNETES_YAML.search(text)
    require(
        is_document or len(text) <= MAX_TEXT_BYTES, "the file is larger than the limit of 64 MiB"
    )
    if slurm_yaml.SIGNATURE.search(text):
        choices.require_only("--topology")
        return slurm_yaml.read_slurm_yaml(text, choices.topology)
    if is_document:
        document = parse_json(text) if _is_json(text) else parse_yaml_dump(text)
        if lldp.is_lldp(document):
            document = {_machine(path): document}
        return _read_document(document, choices)
    if ibnetdiscover.SIGNATURE.search(text) and not slurm.SIGNATURE.search(text):
        choices.require_only("--keep-unnamed")
        return ibnetdiscover.read_ibnetdiscover(text, choices.keep_unnamed)
    choices.require_only()
    if slurm.SIGNATURE.search(text):
        return slurm.read_slurm(text)
    if dot.SIGNATURE.search(text):
        return dot.read_dot(text).survey(choices.hosts)
    if sonic.SIGNATURE.search(text):
        return sonic.read_sonic(text).survey(choices.hosts)
    raise InputError(_UNKNOWN)


def _read_document(document: Any, choices: Choices) -> Survey:
    require(isinstance(document, dict) and document, _UNKNOWN)
    if all(map(lldp.is_lldp, document.values())):
        choices.require_only("--merge")
        return lldp.read_lldp(document, choices.merged, choices.hosts, choices.without)
    if "Instances" in document:
        choices.require_only()
        return clouds.read_ec2(document)
    require("items" in document or "kind" in document, _UNKNOWN)
    choices.require_only("--labels")
    return clouds.read_kubernetes(document, choices.labels)


def _text(path: PathLike, limit_bytes: int = MAX_TEXT_BYTES) -> str:
    return "\n".join(click.unstyle(read_text(path, limit_bytes)).splitlines())


def _is_json(text: str) -> bool:
    return text.lstrip().startswith("{")


def _machine(path: PathLike) -> str:
    require(path != STANDARD_INPUT, "lldpctl does not name its machine; save it as MACHINE.json")
    return Path(path).stem
