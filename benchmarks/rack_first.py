"""A trial: the simulator, with every frame for another rack first passed within its own rack.

    python -m benchmarks.rack_first WORKLOAD_DIR [the simulator's options]

A frame goes to the host that has the same place in the sender's rack as its receiver has in the
other, so a host needs connections only to its own rack and to one host of each other. It crosses
the same trunks as the plan has it cross. Racks must have 16 hosts, listed together.
"""

from __future__ import annotations

from unittest.mock import patch

from benchmarks.simulated.__main__ import main
from timeweave.protocol.send.paths import Paths
from timeweave.protocol.slices import Path

RACK_HOSTS = 16
_number = Paths.number


def by_own_rack(paths: Paths, path: Path, stripe: int = 0, throughout: bool = False) -> int:
    table = paths.fabric.table
    relay = paths.me // RACK_HOSTS * RACK_HOSTS + table.head[path[-1]] % RACK_HOSTS
    if len(path) > 2 and relay != paths.me and len(paths.fabric.legs(path)) == 1:
        port = next(k for k in table.links_out[relay] if table.head[k] == table.head[path[0]])
        path = path[0], port ^ 1, port, *path[1:]
    return _number(paths, path, stripe, throughout)


if __name__ == "__main__":
    with patch.object(Paths, "number", by_own_rack):
        main()
