"""How often each fault strikes a job of 2,048 servers, and how long it lasts if nothing is done.

The sources:

- Llama: Grattafiori et al., "The Llama 3 Herd of Models" (2024), table 5. In 54 days, a job on
  2,048 servers had 419 unexpected interruptions: 35 for switches and cables, 7 for NICs and 7 for
  collectives that hung.
- Azure: Singh et al., "Surviving switch failures in cloud datacenters" (2021). A switch has a
  chance of 2% to fail within three months, and half of the failures last under 6 minutes.
- HPN: "Alibaba HPN" (SIGCOMM 2024), section 2.3. Its clusters together have 5,000 to 60,000 flaps
  of links a day. It does not say how many links they have.
- Greyhound: Wu et al., "Greyhound: Hunting Fail-Slows in Hybrid-Parallel Training at Scale" (2025),
  by its abstract and a summary. Of 27 large jobs, 16 met a slow part. Slow computing lasted
  10 minutes on average, and slow communication 24.

None of them gives a rate of slow hosts, of flaps per link or of lost controllers. Those rates are
assumptions, and are marked so.
"""

from typing import NamedTuple

DAYS = 54
SWITCHES = 256 + 64  # two leaves for each 16 servers, and the spines
DEATHS = (419 - 35 - 7) / DAYS
SLOW = DEATHS / 5  # for each of five kinds, so that as many hosts slow down as die


class Rate(NamedTuple):
    a_day: float
    lasts_s: float  # 0 if a spare or an election ends it
    source: str


RATES = {
    "dead-host": Rate(DEATHS, 0, "Llama"),
    "frozen-host": Rate(7 / DAYS, 0, "Llama"),
    "late-rank": Rate(SLOW, 600, "assumed; Greyhound"),
    "starved-agent": Rate(SLOW, 600, "assumed; Greyhound"),
    "pausing-host": Rate(SLOW, 600, "assumed; Greyhound"),
    "slow-ports": Rate(SLOW, 1440, "assumed; Greyhound"),
    "lossy-ports": Rate(SLOW, 1440, "assumed; Greyhound"),
    "dead-switch": Rate(max(35 / DAYS, SWITCHES * 0.02 / 91), 360, "Llama; Azure"),
    "flap": Rate(500, 0, "assumed: a tenth of HPN's least"),
    "lost-controller": Rate(3 * DEATHS / 2048 + 1, 0, "assumed: a server's rate, and one restart"),
}
