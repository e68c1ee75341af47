"""The share of this host's TCP packets that the network loses, by the kernel's counts."""

from __future__ import annotations

from pathlib import Path

FILES = Path("/proc/self/net/snmp"), Path("/proc/self/net/netstat")
LEAST_PACKETS = 200  # fewer could not tell a loss of 1% from chance


def _counts() -> dict[str, int]:
    try:
        rows = [line.split() for file in FILES for line in file.read_text().splitlines()]
    except OSError:
        return {}
    rows = [row[1:] for row in rows if row[0] in ("Tcp:", "TcpExt:")]
    return {
        name: int(value)
        for names, values in zip(rows[::2], rows[1::2], strict=True)
        for name, value in zip(names, values, strict=True)
    }


class PacketLoss:
    def __init__(self) -> None:
        self._sent = self._lost = 0
        self.take()

    def take(self) -> float:
        """Since the last call that had enough packets; 0 if this one has too few."""
        count = _counts().get
        # TCP also repeats packets that were only late, and their receivers then say so.
        sent, lost = count("TCPOrigDataSent", 0), count("RetransSegs", 0) - count("TCPDSACKRecv", 0)
        if sent < self._sent + LEAST_PACKETS:
            return 0.0
        share = (lost - self._lost) / (sent - self._sent)
        self._sent, self._lost = sent, lost
        return min(max(share, 0.0), 1.0)
