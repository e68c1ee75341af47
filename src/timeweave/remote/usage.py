"""What an agent's heartbeat adds to the metrics of jobs and links. Each is sent once."""

from __future__ import annotations

from typing import Literal, NamedTuple

import msgspec
import numpy as np

# The upper ends of the histogram's buckets. Steps of 0.1 to 2 s matter most, so those are finest.
STEP_BUCKETS_S = (
    *(0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.07),
    *(0.1, 0.12, 0.15, 0.2, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, 0.6, 0.7, 0.8),
    *(1.0, 1.2, 1.5, 2.0, 3.0, 5.0, 10.0, 20.0, 30.0),
)
BUSY = np.dtype([("link", "<i4"), ("busy_s", "<f4")])
REPEATED_USAGES = 8  # that an agent may have to send again, and the leader knows again

Cause = Literal["failure", "bad_link"]


class StepTimes(msgspec.Struct):
    """Of one job's calls of one kind, in the groups that an agent is the root of."""

    job: str
    call: str
    counts: dict[int, int] = {}  # by bucket; the one after the last is for longer steps
    total_s: float = 0.0
    planned_s: float = 0.0


class Loss(NamedTuple):
    """Time that a fault cost a job. Both ends are on the agent's clock."""

    job: str
    cause: Cause
    began_s: float
    ended_s: float


class Usage(msgspec.Struct, omit_defaults=True):
    steps: list[StepTimes] = []
    losses: list[Loss] = []
    links: dict[str, bytes] = {}  # from a coordinator: BUSY records, by wiring
    taken_s: float = 0.0  # on the agent's clock. One that is sent again has the same
