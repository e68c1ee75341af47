"""Makes each port's address use its own port.

Linux routes by destination alone, so of two ports in one subnet only the first ever sends, and with
a strict `rp_filter` only the first receives. No socket option changes that. The cure is a routing
rule for each address, and `arp_filter`, so that each port answers ARP only for itself.
"""

from __future__ import annotations

import json
import logging
import shlex
import shutil
import socket
import struct
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from ipaddress import IPv4Address, IPv4Interface, IPv4Network
from pathlib import Path

from timeweave.model.addresses import PORT_RULE_PRIORITY
from timeweave.model.routes import RouteTable
from timeweave.model.topology import Topology
from timeweave.remote.addressing import interfaces

log = logging.getLogger(__name__)

FIRST_TABLE = 7421_000  # plus the interface's index: clear of any table that people number by hand
PRIORITY = 32000  # after the operator's own rules, and before the main table
JOINING = "priority", str(PORT_RULE_PRIORITY - 1), "protocol", "74"  # which marks them as ours
_SETTINGS = Path("/proc/sys/net/ipv4/conf")
_ARP = 0x0806


def separate_ports(topology: Topology, table: RouteTable, host: int) -> bool:
    """Give rules to the ports that lack them, if this process may. False if some still do."""
    peers = _peers(topology, table, host)
    ports = {name: own for name, own in interfaces().items() if str(own.ip) in peers}
    if len(ports) < 2:
        return True
    try:
        for name in _astray(ports, peers):
            _mend(name, ports[name])
        return not _astray(ports, peers)
    except (OSError, subprocess.SubprocessError) as error:
        log.warning("cannot ask iproute2 where the ports lead", extra={"error": str(error)})
        return True


def join_ports(sending: str, receiving: str) -> None:
    """Make one port's addresses leave by another. Each port is given by one of its addresses.

    It touches only those of the address plan, which no other program uses.
    """
    fields = {"sending": sending, "receiving": receiving}
    try:
        rules = _rules("priority", str(PORT_RULE_PRIORITY))
        tables = {its: rules[net] for its in fields.values() for net in rules if _has(net, its)}
        old, new = tables[receiving], tables[sending]
        for source in (source for source in rules if rules[source] == old):
            _ip("rule", "add", "from", source, "table", new, *JOINING).check_returncode()
    except (OSError, subprocess.SubprocessError, LookupError, ValueError):
        log.warning("joining two half ports needs installed routes and CAP_NET_ADMIN", extra=fields)
    else:
        log.warning("joined a port that only sends to one that only receives", extra=fields)


def part_ports() -> None:
    """Undo `join_ports`, whichever agent called it."""
    with suppress(OSError, subprocess.SubprocessError, ValueError):
        for source, table in _rules(*JOINING).items():
            _ip("rule", "del", "from", source, "table", table, *JOINING)


def _rules(*selectors: str) -> dict[str, str]:
    """The table of each source prefix."""
    listed = json.loads(_ip("-json", "rule", "list", *selectors).stdout)
    plain = (rule for rule in listed if rule.get("src", "all") != "all" and "table" in rule)
    return {f"{rule['src']}/{rule.get('srclen', 32)}": rule["table"] for rule in plain}


def _has(prefix: str, address: str) -> bool:
    return IPv4Address(address) in IPv4Network(prefix, strict=False)


def _peers(topology: Topology, table: RouteTable, host: int) -> dict[str, set[str]]:
    """For each of a host's port addresses, those that it sends to on one other host."""
    address = topology.address
    peers: dict[str, set[str]] = {a: set() for k in table.links_in[host] if (a := address[k])}
    for other in range(table.host_count if len(peers) > 1 else 0):
        if not (lacking := {own for own, found in peers.items() if not found}):
            break
        for route in table.routes(host, other) if other != host else ():
            if (own := address[route[0] ^ 1]) in lacking and (far := address[route[-1]]):
                peers[own].add(far)
    return peers


def _astray(ports: Mapping[str, IPv4Interface], peers: Mapping[str, set[str]]) -> list[str]:
    """The interfaces that leave sending to another port, or answer ARP for another."""
    found = []
    for name, own in ports.items():
        others = {other: each.network for other, each in ports.items() if other != name}
        exits = {_exit(str(own.ip), peer) for peer in peers[str(own.ip)]}
        if exits & others.keys() or (own.network in others.values() and _answers_for_all(name)):
            found.append(name)
    return found


def _exit(source: str, destination: str) -> str:
    """The interface by which Linux sends between these addresses; empty if it has no route."""
    done = _ip("-json", "route", "get", destination, "from", source)
    return "" if done.returncode else json.loads(done.stdout)[0].get("dev", "")


def _answers_for_all(name: str) -> bool:
    def setting(key: str) -> int:
        return max(int((_SETTINGS / scope / key).read_text()) for scope in ("all", name))

    return not (setting("arp_filter") or setting("arp_ignore") or setting("rp_filter") == 1)


def _mend(name: str, own: IPv4Interface) -> None:
    """It touches only what this address sends to its own subnet, and lasts until a reboot."""
    number = str(FIRST_TABLE + socket.if_nametoindex(name))
    rule = "from", str(own.ip), "table", number, "priority", str(PRIORITY)
    route = "route", "replace", str(own.network), "dev", name, "table", number
    cure = [shlex.join(["ip", *route]), shlex.join(["ip", "rule", "add", *rule])]
    cure.append(shlex.join(["sysctl", f"net/ipv4/conf/{name}/arp_filter=1"]))
    fields = {"interface": name, "commands": "; ".join(cure)}
    try:
        _ip(*route).check_returncode()
        if not _ip("rule", "list", *rule).stdout:
            _ip("rule", "add", *rule).check_returncode()
        if _answers_for_all(name):
            (_SETTINGS / name / "arp_filter").write_text("1")
    except (OSError, subprocess.CalledProcessError):
        log.warning("a port needs a routing rule, which this agent may not add", extra=fields)
    else:
        log.warning("gave a port a routing rule", extra=fields)
        _announce(name, own.ip)


def _announce(name: str, address: IPv4Address) -> None:
    """Peers may have this address down as the other port's. Untold, they find out in a minute."""
    with suppress(OSError), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as sock:
        sock.bind((name, _ARP))
        own, ip = sock.getsockname()[4], address.packed
        request = struct.pack("!HHBBH6s4s6x4s", 1, 0x0800, 6, 4, 1, own, ip, ip)
        sock.sendto(request, (name, _ARP, 0, 0, b"\xff" * 6))


def _ip(*words: str) -> subprocess.CompletedProcess[str]:
    program = shutil.which("ip") or shutil.which("ip", path="/usr/sbin:/sbin") or "ip"
    return subprocess.run([program, *words], capture_output=True, text=True, timeout=5)
