"""Each host's place in a tree of switches, from Kubernetes' node labels or from EC2."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

from timeweave.model.documents import convert, first_repeat, require, unknown
from timeweave.model.importers.survey import Cable, Survey, brief, natural_order, unused_name
from timeweave.model.limits import MAX_HOSTS

ZONES = [f"topology.kubernetes.io/{tier}" for tier in ("region", "zone")]
# These say in which zone or fabric a node stands, and not what it is cabled to.
AREAS = {
    *ZONES,
    "oci.oraclecloud.com/rdma.hpc_island_id",
    *(f"{network}.coreweave.cloud/fabric" for network in ("backend", "ib")),
    "topology.nebius.com/gpu-cluster-id",
}
# The first family that gives more than areas is used. Each lists its labels from the top down.
LABEL_FAMILIES = (
    [f"fabric.topograph.run/tier-{tier}" for tier in range(7, -1, -1)],
    [
        f"network.topology.nvidia.com/{tier}"
        for tier in ("datacenter", "core", "spine", "block", "leaf")
    ],
    [f"topology.k8s.aws/network-node-layer-{layer}" for layer in range(1, 5)],
    [f"cloud.google.com/gce-topology-{tier}" for tier in ("block", "subblock")],
    [
        f"oci.oraclecloud.com/rdma.{tier}_id"
        for tier in ("hpc_island", "network_block", "local_block")
    ],
    *(
        [f"{network}.coreweave.cloud/{tier}" for tier in ("fabric", "superpod", "leafgroup")]
        for network in ("backend", "ib")
    ),
    [f"topology.nebius.com/{tier}" for tier in ("gpu-cluster-id", "tier-3", "tier-2", "tier-1")],
    [*ZONES, "topology.kubernetes.io/rack"],
)
NO_VALUE = "no-imds-data"  # what Oracle's labeler writes where it does not know a node's place
MOST_NAMED_LABELS = 8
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
    values = [_stated(node.metadata.labels) for node in nodes.items]
    present = set().union(*values)
    for label in labels:
        if label not in present:
            raise unknown("label", label, present)
    known = filter(None, ([it for it in each if it in present] for each in LABEL_FAMILIES))
    family = labels or min(known, key=AREAS.issuperset, default=[])
    unused = "" if labels else _other_groupings(values, family)
    require(
        labels or (family and not (unused and AREAS.issuperset(family))),
        "no node has a known label for its switch; name yours with --labels"
        + f". These labels divide the nodes: {unused}" * bool(unused),
    )
    names = [node.metadata.name for node in nodes.items]
    given = [(name, _place(own, family)) for name, own in zip(names, values, strict=True)]
    places = _completed({place for _, place in given})
    survey = _tree([(name, [*filter(None, places[place])]) for name, place in given])
    survey.notes.append(f"the switches are the values of {', '.join(family)}")
    if unused:
        survey.notes.append(f"these divide the nodes too; use --labels if any is a tier: {unused}")
    odd = sorted(
        (it for it in given if any(it[1]) > all(it[1])), key=lambda it: natural_order(it[0])
    )
    if names := [name for name, place in odd if all(places[place])]:
        survey.notes.append(f"these lack a label, and got that of their neighbours: {brief(names)}")
    if names := [name for name, place in odd if not all(places[place])]:
        survey.notes.append(f"these lack a label, so that tier is skipped for them: {brief(names)}")
    return survey


def _stated(labels: Mapping[str, Any]) -> dict[str, str]:
    return {key: str(value) for key, value in labels.items() if value not in (None, "", NO_VALUE)}


def _place(labels: Mapping[str, str], family: Sequence[str]) -> Place:
    return tuple(labels.get(label, "") for label in family)


def _other_groupings(nodes: Sequence[Mapping[str, str]], family: Sequence[str]) -> str:
    """Names the labels that group the nodes as no tier of the family does, finest first.

    Any of them may be a tier of the fabric, and nothing in the file says which.
    """
    columns: dict[str, dict[int, str]] = defaultdict(dict)
    for number, labels in enumerate(nodes):
        for label, value in labels.items():
            columns[label][number] = value
    tiers = [
        _groups(enumerate(_place(it, family[: n + 1]) for it in nodes)) for n in range(len(family))
    ]
    counts = {}
    for label in columns.keys() - {*family, *ZONES}:
        groups = _groups(columns[label].items())
        if 1 < len(groups) < len(columns[label]) and not any(groups <= it for it in tiers):
            counts[label] = len(groups)
    ranked = sorted(counts, key=lambda label: (-counts[label], label))
    named = [f"{label[:100]} ({counts[label]} values)" for label in ranked[:MOST_NAMED_LABELS]]
    return ", ".join(named) + f" and {len(ranked) - len(named)} more" * (len(ranked) > len(named))


def _groups(values: Iterable[tuple[int, object]]) -> set[tuple[int, ...]]:
    """The numbers of the nodes that share each value."""
    sharing = defaultdict(list)
    for number, value in values:
        sharing[value].append(number)
    return set(map(tuple, sharing.values()))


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
