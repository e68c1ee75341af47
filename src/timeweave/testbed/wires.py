"""The commands and settings from which the testbed's networks are made."""

from __future__ import annotations

import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from ipaddress import IPv4Network
from math import ceil

from timeweave.testbed.linux import Namespace, has_sysctl, run_batches
from timeweave.testbed.static_routes import NODE_SYSCTLS, ROUTER_SYSCTLS

MTU, LEAST_MTU = 9000, 576
FRAME_BYTES = MTU + 14
PAYLOAD_EFFICIENCY = (MTU - 52) / FRAME_BYTES  # TCP with timestamps, in full frames

# Both come from the range that RFC 2544 sets aside for benchmarks, so they hide no real host.
PLAIN_NETWORK = IPv4Network("198.18.0.0/16")
MANAGEMENT_NETWORK = IPv4Network("198.19.0.0/16")
PLAIN_INTERFACE = "plain"

# Every interface has one MAC address and no ARP. Frames sent to another are dropped on arrival.
MAC, WRONG_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
GATEWAY = "169.254.0.1"  # stands for the far end of a wire that needs no address of its own

# TCP keeps the machine's defaults: whatever a program needs, it must set on its own sockets.
SYSCTLS = {
    "ipv6.conf.all.disable_ipv6": 1,
    "ipv6.conf.default.disable_ipv6": 1,
    "ipv4.ip_default_ttl": 255,
    **{
        f"ipv4.conf.{scope}.{name}": value
        for scope in ("all", "default")
        for name, value in (("accept_local", 1), ("send_redirects", 0))
    },
    **NODE_SYSCTLS,
    **ROUTER_SYSCTLS,
}
if not has_sysctl("ipv4.fib_multipath_hash_fields"):  # before Linux 5.14
    SYSCTLS["ipv4.fib_multipath_hash_policy"] = 1
SWITCH_SYSCTLS = {"ipv4.ip_early_demux": 0}  # a switch has no socket to look for

# A bucket makes up for its timer's lateness. But what it lets through at once takes no place in
# the queue, so a link's must be small beside that.
BURST_S, LINK_BURST_BYTES = 2e-3, 128 << 10
LUMP_FRAMES = 8  # hold the 64 KiB that TCP sends as one
LOSS_STEPS = 10**9  # a lossy link drops a whole number of packets in so many
SWITCH_QUEUE_BYTES = 1 << 20
HOST_QUEUE_BYTES = 1000 * FRAME_BYTES  # Linux's default; a host seldom drops its own packets


def bucket_bytes(
    bytes_per_s: float, frame: int = FRAME_BYTES, most_burst_bytes: int = LINK_BURST_BYTES
) -> int:
    return int(min(max(2 * frame, bytes_per_s * BURST_S), most_burst_bytes))


def could_jam(old_bytes_per_s: float, new_bytes_per_s: float) -> bool:
    """Segments wait in a queue as one, and a lump that no longer fits the bucket never leaves."""
    old, new = (bucket_bytes(rate) // FRAME_BYTES for rate in (old_bytes_per_s, new_bytes_per_s))
    return new < min(old, LUMP_FRAMES)


def splitting(shaping: str, new_bytes_per_s: float) -> str:
    """That shaper, with a second bucket that delays nothing but has larger lumps split."""
    return f"{shaping} peakrate 1000000tbit mtu {bucket_bytes(new_bytes_per_s)}"


def shaper(
    interface: str,
    bytes_per_s: float,
    queue_bytes: int,
    frame: int = FRAME_BYTES,
    most_burst_bytes: int = LINK_BURST_BYTES,
    place: str = "root",
) -> str:
    """The `tc` command for a token bucket with a drop-tail queue."""
    burst = bucket_bytes(bytes_per_s, frame, most_burst_bytes)
    bits_per_s = max(round(8 * bytes_per_s), 8)
    bucket = f"rate {bits_per_s}bit burst {burst} limit {queue_bytes}"
    return f"qdisc replace dev {interface} {place} tbf {bucket}"


def cable_places(bond: int) -> list[str]:
    """Where the shaper of each of a link's cables goes."""
    return ["root"] if bond == 1 else [f"parent 1:{k:x}" for k in range(1, bond + 1)]


def bonding(interface: str, bond: int) -> list[str]:
    """The `tc` commands that give an interface a class for each cable. Those hold nothing back."""
    if bond == 1:
        return []
    unlimited = f"htb rate 1tbit burst 16m cburst 16m quantum {FRAME_BYTES}"
    return [
        f"qdisc add dev {interface} root handle 1: htb default 1",
        *(f"class add dev {interface} classid 1:{k:x} {unlimited}" for k in range(1, bond + 1)),
    ]


def hashing(node: str, bonds: Mapping[str, int]) -> list[str]:
    """Input for `nft`: a flow's addresses and ports choose its cable, as with LACP's layer3+4."""
    flow, seed = "ip saddr . ip daddr . th sport . th dport", zlib.crc32(node.encode())
    return _chain(
        "bonds",
        "postrouting",
        (
            f'oifname "{interface}" meta priority set jhash {flow} mod {bond} seed {seed} '
            f"map {{ {', '.join(f'{k} : 1:{k + 1:x}' for k in range(bond))} }}"
            for interface, bond in bonds.items()
        ),
    )


def losing(losses: Mapping[str, float]) -> list[str]:
    """Input for `nft`: drop at random these shares of what each interface receives, and no more."""
    return _chain(
        "losses",
        "prerouting",
        (
            f'iifname "{interface}" '
            f"numgen random mod {LOSS_STEPS} < {min(ceil(loss * LOSS_STEPS), LOSS_STEPS - 1)} drop"
            for interface, loss in losses.items()
        ),
    )


def _chain(name: str, hook: str, rules: Iterable[str]) -> list[str]:
    """It replaces the rules that the chain had."""
    return [
        "add table ip wires",
        f"add chain ip wires {name} {{ type filter hook {hook} priority 0; }}",
        f"flush chain ip wires {name}",
        *(f"add rule ip wires {name} {rule}" for rule in rules),
    ]


def neighbour(interface: str, address: str = GATEWAY, mac: str = MAC) -> str:
    return f"neigh replace {address} lladdr {mac} dev {interface} nud permanent"


class Commands:
    """Work for `ip`, `tc` and `nft`, gathered so that each namespace needs one process of each."""

    def __init__(self) -> None:
        self.ip: defaultdict[Namespace, list[str]] = defaultdict(list)
        self.tc: defaultdict[Namespace, list[str]] = defaultdict(list)
        self.nft: defaultdict[Namespace, list[str]] = defaultdict(list)
        self._pairs: list[tuple[Namespace, str]] = []

    def wire(
        self, one: Namespace, name: str, other: Namespace, other_name: str, mtu: int = MTU
    ) -> None:
        """Join two namespaces by a veth pair."""
        ends = (one, name), (other, other_name)
        near, far = (
            f"name {interface} netns {namespace.path} address {MAC} mtu {mtu} "
            "numtxqueues 1 numrxqueues 1"
            for namespace, interface in ends
        )
        self._pairs.append((one, f"link add {near} type veth peer {far}"))
        for namespace, interface in ends:
            self.ip[namespace].append(f"link set {interface} arp off up")

    def run(self) -> None:
        run_batches("ip", self._pair_batches())
        run_batches("ip", self.ip.items())
        run_batches("tc", self.tc.items())
        if self.nft:  # the program is needed for nothing else
            run_batches("nft", self.nft.items())

    def _pair_batches(self, size: int = 64) -> Iterable[tuple[Namespace, list[str]]]:
        """Short batches, because `ip` keeps a file open for every namespace that it is given."""
        for start in range(0, len(self._pairs), size):
            batch = self._pairs[start : start + size]
            yield batch[0][0], [command for _, command in batch]
