"""How long a round is, and the constants of gathering. journal/gathering.md has their figures."""

from __future__ import annotations

from typing import NamedTuple

from timeweave.protocol import tuning

GATHER_FROM = 64  # hosts; so many can all report to the coordinator in the shortest round
LEAST_GATHERED = 4  # hosts of a block; a digest costs the coordinator as much as a few reports
GATHER_ROUNDS = 0.15  # that a gatherer waits for its last reports; less than LATE_ROUNDS
GATHERER_TRIES = 2  # reports that a host leaves unanswered before it turns to the coordinator
RECEIPTS_S = 0.6  # for which a gatherer keeps its hosts from a coordinator that is silent
SEED_TURNS = 8  # rounds, over which a large job's roots pass on what the controllers believe
BUSY_SHARE = 0.4  # of a round, for a large coordinator's own work; its datagrams take a tenth more
LONGEST_BUSY_ROUND_S = 0.2  # it takes more of its core rather than leave steps with no advice
MOVED_BYTES = 2400  # of a digest, after which no further flow tells what dealing has moved
MOST_SAMPLES = 4096  # frames' delays in a round: two a host at 2,048, which convict a dead port
SHALLOW_ROUND_S = 0.044  # a longer round saves processor time, which is not worth lost packets
# What the coordinator spends on each in a round, where a host that reports to it directly costs 1.
GATHERER_COST, GATHERED_COST, LINK_COST, CELL_COST = 0.5, 0.03, 0.0025, 0.002


class Work(NamedTuple):
    """A coordinator's in one round."""

    direct: int  # hosts
    gathered: int
    gatherers: int
    largest_block: int  # of the hosts that one of those has
    links: int
    cells: int

    @property
    def least_round_s(self) -> float:
        """For it, and each gatherer, to need no more than half of a core."""
        own = self.direct + GATHERER_COST * self.gatherers + GATHERED_COST * self.gathered
        tables = LINK_COST * self.links + CELL_COST * self.cells
        return max(own + tables, self.largest_block) / tuning.MOST_REPORTS_PER_S

    def thrifty_round_s(self, step_s: float, is_shallow: bool) -> float:
        """For hosts to spend little on reports, if a step then still has enough rounds."""
        round_s = (self.direct + self.gathered) / tuning.REPORTS_PER_S
        return min(round_s, step_s / tuning.STEP_ROUNDS, SHALLOW_ROUND_S if is_shallow else 1)
