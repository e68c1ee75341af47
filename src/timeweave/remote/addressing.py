"""Which of this machine's addresses a controller or an agent binds, and gives to its peers.

Debian's /etc/hosts maps a machine's own name to 127.0.1.1. Such a name means "this machine" to
whoever typed it, so it never confines a process to loopback, and is never handed to a peer.
"""

from __future__ import annotations

import fcntl
import socket
import struct
from collections.abc import Iterable
from contextlib import suppress
from ipaddress import IPv4Address, IPv4Interface
from pathlib import Path

from timeweave.errors import InputError
from timeweave.remote.statedir import StateDir, is_loopback, split_address

ANY = "0.0.0.0"
_SIOCGIFADDR, _SIOCGIFNETMASK = 0x8915, 0x891B
_NEIGHBOUR_LIMIT = Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3")


def interfaces() -> dict[str, IPv4Interface]:
    """The first IPv4 address of each interface that has one, apart from loopback."""
    found = {}
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        for _, name in socket.if_nameindex():
            request = struct.pack("40s", name.encode())
            with suppress(OSError):
                address, mask = (
                    socket.inet_ntoa(fcntl.ioctl(sock, ask, request)[20:24])
                    for ask in (_SIOCGIFADDR, _SIOCGIFNETMASK)
                )
                if not is_loopback(address):
                    found[name] = IPv4Interface(f"{address}/{mask}")
    return found


def is_own_alias(name: str) -> bool:
    """Whether this is a machine's name, which resolves to loopback only on that machine."""
    with suppress(OSError):
        return not is_loopback(name) and is_loopback(socket.gethostbyname(name))
    return False


def agent_addresses(state: StateDir, listen: str | None, advertise: str | None) -> tuple[str, str]:
    """The IPv4 address that an agent binds, and the one that it registers. Raises InputError."""
    controllers = [split_address(address) for address in state.controllers]
    is_local = all(is_loopback(host) for host, _ in controllers)
    listen = listen or ("127.0.0.1" if is_local else ANY)
    bound = ANY if is_own_alias(listen) else _resolve("--listen", listen)
    if advertise and not is_own_alias(advertise):
        return bound, _resolve("--advertise", advertise)
    if bound != ANY:
        return bound, bound
    return bound, "127.0.0.1" if is_local else _outward_address(controllers)


def check_neighbour_table(address: str, peers: int, ports: Iterable[str | None] = ()) -> None:
    """Refuse a flat network on which an agent may need more ARP entries than Linux will keep.

    `address` is the one that it registers, `peers` counts the hosts, and `ports` has the addresses
    that the topology gives. Each interface keeps its own entries, and all share one limit.
    """
    given = {IPv4Address(each) for each in ports if each}
    needed, subnets = 0, []
    for own in interfaces().values():
        if own.ip in given or str(own.ip) == address:
            beside = sum(each in own.network for each in given) if own.ip in given else peers
            needed += min(beside, max(own.network.num_addresses - 2, 1))
            subnets.append(str(own.network))
    with suppress(FileNotFoundError):  # only the machine's own network namespace shows the limit
        if needed > (limit := int(_NEIGHBOUR_LIMIT.read_text())):
            raise InputError(
                f"this host may have {needed:,} neighbours in {', '.join(dict.fromkeys(subnets))}, "
                f"but Linux drops packets beyond {limit:,}: run "
                f"`sysctl net.ipv4.neigh.default.gc_thresh3={2 * needed}`"
            )


def _resolve(flag: str, name: str) -> str:
    try:
        return socket.gethostbyname(name)
    except (OSError, UnicodeError) as error:
        raise InputError(
            f"{flag} {name}: agents need an IPv4 address, or a name that has one ({error})"
        ) from error


def _outward_address(controllers: list[tuple[str, int]]) -> str:
    """The address that faces a controller on another machine, else that of the default route."""
    for controller in controllers:
        with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.connect(controller)  # picks a route, and sends nothing
            if not is_loopback(address := sock.getsockname()[0]):
                return address
    own = interfaces()
    if not own and not all(is_loopback(host) or is_own_alias(host) for host, _ in controllers):
        raise InputError(
            "this machine has no IPv4 address but loopback, which no peer can reach. Agents talk "
            "to each other over IPv4 only, even if they reach the controllers over IPv6"
        )
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()]
    default = [name for name, target, *_ in routes if target == "00000000" and name in own]
    if not default and len(own) > 1:
        choices = ", ".join(str(each.ip) for each in own.values())
        raise InputError(
            "this machine's name and its way to the controllers are loopback, which no peer can "
            f"reach: give --advertise one of {choices}"
        )
    return next((str(own[name].ip) for name in (*default, *own)), "127.0.0.1")
