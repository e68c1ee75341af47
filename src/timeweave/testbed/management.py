"""The unshaped star that joins agents and controllers, with the supervisor's namespace as hub."""

from __future__ import annotations

from collections.abc import Collection, Sequence

from timeweave.testbed.linux import Namespace, run_batches, set_sysctls
from timeweave.testbed.wires import GATEWAY, MANAGEMENT_NETWORK, SYSCTLS, Commands, neighbour

SIDE_TABLES = 1000


def sides(partitions: Sequence[Collection[str]]) -> dict[str, int]:
    """A number for each node that is cut off. Two nodes can talk if theirs are equal or absent."""
    numbers: dict[tuple[bool, ...], int] = {}
    return {
        node: numbers.setdefault(tuple(node in group for group in partitions), len(numbers))
        for node in sorted(set().union(*partitions))
    }


class Management:
    def __init__(self) -> None:
        self.hub = Namespace()
        set_sysctls(SYSCTLS)
        run_batches("ip", [(self.hub, ["link set lo up"])])
        self.addresses: dict[str, str] = {}
        self._routes: dict[str, str] = {}
        self._isolation: list[tuple[str, str]] = []  # the (`ip` object, arguments) in force

    def attach(self, node: str, namespace: Namespace, commands: Commands) -> None:
        number = len(self.addresses) + 1
        self.addresses[node] = address = str(MANAGEMENT_NETWORK[number])
        self._routes[node] = f"{address} via {GATEWAY} dev m{number} onlink"
        commands.wire(self.hub, f"m{number}", namespace, "management")
        commands.ip[self.hub] += [neighbour(f"m{number}"), f"route add {self._routes[node]}"]
        commands.ip[namespace] += [
            "link set lo up",
            f"address add {address}/32 dev management",
            neighbour("management"),
            f"route add {MANAGEMENT_NETWORK} via {GATEWAY} dev management onlink",
        ]

    def partition(self, partitions: Sequence[Collection[str]], commands: Commands) -> None:
        """From now on the hub silently drops what would enter or leave any of these groups."""
        wanted = []
        for node, side in sides(partitions).items():
            address, table = self.addresses[node], SIDE_TABLES + side
            wanted += [
                ("route", f"{self._routes[node]} table {table}"),
                ("rule", f"from {address} lookup {table} priority 10"),
                ("rule", f"from {address} blackhole priority 20"),
                ("rule", f"to {address} blackhole priority 20"),
            ]
        old, new = set(self._isolation), set(wanted)
        lines = commands.ip[self.hub]
        lines += (f"{kind} add {rest}" for kind, rest in wanted if (kind, rest) not in old)
        lines += (
            f"{kind} delete {rest}" for kind, rest in self._isolation if (kind, rest) not in new
        )
        self._isolation = wanted
