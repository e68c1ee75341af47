"""What one round's reports say of the links."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from timeweave.protocol.coordinate.blame import Samples
from timeweave.protocol.coordinate.throughput import Counts


@dataclass
class Evidence:
    samples: Samples
    counts: Counts
    offered: np.ndarray  # the bytes a second that paces asked of each link
    unpaced: np.ndarray  # whether it also had frames that keep to no pace
    left_s: np.ndarray  # until the last of the timetables across it ends
    unheard: np.ndarray  # whether a host at either end has sent no report
    excused: np.ndarray  # whether a stall of such a host may explain its delays
    waiting_bytes: float  # at the hosts
    noise_s: float  # the delay that hosts add to a frame
    began: bool  # some host's step began since its report before
    lossy: bool  # some host is losing packets
    round_trip_s: float
    took_s: float  # since the round before
    vacated: np.ndarray | np.bool_ = np.False_  # by a held step, and filled by no other
