"""Each host's place in a tree of switches, from Kubernetes' node labels or from EC2."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from timeweave.model.documents import convert, first_repeat, require, unknown
from timeweave.model.importers.survey import Cable, Survey, brief, natural_order, unused_name
from timeweave.model.limits import MAX_HOSTS

# The first family that a node has is used. Each lists its labels from the top of the tree down.
LABEL_FAMILIES = (
    [f"fabric.topograph.run/tier-{tier}" for tier in range(7, -1, -1)],
    [
        f"network.topology.nvidia.com/{tier}"
        for tier in ("datacenter", "core", "spine", "block", "leaf")
    ],
    [f"topology.k8s.aws/network-node-layer-{layer}" for layer in range(1, 5)],
    [f"cloud.google.com/gce-topology-{tier}" for tier in ("block", "subblock")],
    [f"topology.kubernetes.io/{tier}" for tier in ("region", "zone", "rack")],
)
Place = tuple[str, ...]  # a node's value for each label of a family, or an empty one


class _Instance(msgspec.Struct, rename="pascal"):
    instance_id: str
    network_nodes: list[str] = []  # from the top down


class _Instances(msgspec.Struct, rename="pascal"):
    instances: list[_Instance]
    next_token: str | None = None


class _Metadata(msgspec.Struct):
    name: str
    labels: dict[str, Any] = {}


class _Node(msgspec.Struct):
    metadata: _Metadata
    kind: str = "Node"


class _Nodes(msgspec.Struct):
    items: list[_Node]
    metadata: dict[str, Any] = {}


def read_ec2(document: Any) -> Survey:
    """The answer of `aws ec2 describe-instance-topology`."""
    answer = convert(document, _Instances)
    require(not answer.next_token, "it has a NextToken, so it is only one page of the instances")
    survey = _tree([(it.instance_id, it.network_nodes) for it in answer.instances])
    survey.notes.append("hosts are named by instance id: set TIMEWEAVE_HOST to it on each")
    return survey


def read_kubernetes(document: Any, labels: Sequence[str]) -> Survey:
    """The answer of `kubectl get nodes -o json`. `labels` go from the top of the tree down."""
    nodes = convert(document if "items" in document else {"items": [document]}, _Nodes)
    require(not nodes.metadata.get("continue"), "it is only one page of the nodes")
    for item in nodes.items:
        require(item.kind == "Node", f"it lists a {item.kind[:40]}; use `kubectl get nodes`")
    present = {label for node in nodes.items for label in node.metadata.labels}
    for label in labels:
        if label not in present:
            raise unknown("label", label, present)
    families = [labels] if labels else LABEL_FAMILIES
    family = next(filter(None, ([it for it in each if it in present] for each in families)), None)
    require(family, "no node has a known topology label; name yours with --labels")
    assert family
    given = [(it.metadata.name, _values(it.metadata.labels, family)) for it in nodes.items]
    places = _completed({place for _, place in given})
    survey = _tree([(name, [*filter(None, places[place])]) for name, place in given])
    survey.notes.append(f"the switches are the values of {', '.join(family)}")
    odd = sorted(
        (it for it in given if any(it[1]) > all(it[1])), key=lambda it: natural_order(it[0])
    )
    if names := [name for name, place in odd if all(places[place])]:
        survey.notes.append(f"these lack a label, and got that of their neighbours: {brief(names)}")
    if names := [name for name, place in odd if not all(places[place])]:
        survey.notes.append(f"these lack a label, so that tier is skipped for them: {brief(names)}")
    return survey


def _values(labels: Mapping[str, Any], family: Sequence[str]) -> Place:
    return tuple(str(labels.get(label) or "") for label in family)


def _completed(places: set[Place]) -> dict[Place, Place]:
    """One that lacks only upper labels is the whole one that it matches, if there is just one."""
    below = defaultdict(list)
    for place in filter(all, places):
        below[place[-1]].append(place)

    def completed(own: Place) -> Place:
        known = [tier for tier, value in enumerate(own) if value]
        like = [it for it in below[own[-1]] if all(it[tier] == own[tier] for tier in known)]
        return like[0] if len(like) == 1 else own

    return {place: place if all(place) else completed(place) for place in places}


def _tree(paths: Sequence[tuple[str, Sequence[str]]]) -> Survey:
    """Each host comes with the switches above it, from the top down."""
    require(len(paths) <= MAX_HOSTS, f"more than the limit of {MAX_HOSTS:,} hosts")
    twice = first_repeat(host for host, _ in paths)
    require(twice is None, f"the host {twice!r} is listed twice")
    survey = Survey(hosts={host for host, path in paths if path})
    if unplaced := sorted((host for host, path in paths if not path), key=natural_order):
        survey.notes.append(f"left out hosts whose place is not given: {brief(unplaced)}")
    places = {tuple(path[: depth + 1]) for _, path in paths for depth in range(len(path))}
    # Two zones may each have a rack "1".
    uses = Counter([*(place[-1] for place in places), *survey.hosts])
    names = {place: place[-1] if uses[place[-1]] == 1 else "-".join(place) for place in places}
    clash = first_repeat([*names.values(), *survey.hosts])
    require(clash is None, f"{clash!r} would name two hosts or switches")
    survey.switches = set(names.values())
    survey.cables += (Cable(host, names[tuple(path)]) for host, path in paths if path)
    survey.cables += (
        Cable(name, names[place[:-1]], tier=f"{100 - len(place):03}")
        for place, name in names.items()
        if place[:-1]
    )
    if len(tops := [name for place, name in names.items() if not place[:-1]]) > 1:
        core = unused_name("core", survey.switches | survey.hosts)
        survey.switches.add(core)
        survey.cables += (Cable(top, core, tier="100") for top in tops)
        survey.notes.append(f"nothing joins the top switches, so each has one uplink to {core}")
    return survey
