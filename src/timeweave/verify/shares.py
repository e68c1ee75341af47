"""Whether what schedules take of the links and relays is there to be had."""

from __future__ import annotations

import numpy as np

from timeweave.errors import InvalidSchedule
from timeweave.model.topology import Topology

SHARE_SLACK = 1e-8  # for rounding; with a schedule's own slack it stays under a millionth


def check_shares(whole: Topology, usable: np.ndarray, rate: np.ndarray, room: np.ndarray) -> None:
    """`usable` is the rate of each of the whole's links that the job may have."""
    if (over := rate > usable * (1 + SHARE_SLACK)).any():
        link = whole.link_name(int(over.argmax()))
        raise InvalidSchedule(f"the shares of link {link} exceed its rate")
    if (over := room > whole.relay_buffer).any():
        raise InvalidSchedule(f"the shares of {whole.names[over.argmax()]} exceed its relay buffer")
