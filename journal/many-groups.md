# A call's cost among many groups

**Problem.** Four hosts had 800 groups, each with two tiny calls open. With no fault, calls failed and a live rank was called frozen. A tester, which is a model, found it.

**What the profiles showed,** at the root with 600 groups:

| Cause | Share | Change |
|---|---|---|
| The loop read every client's call before it looked at anything else, so one turn took many seconds | 72% of the first 12 s | Clients get 10 ms of a turn, or as long as the other work took (`agent/turns.py`) |
| Each step scanned all groups for forbidden links, and each table rerouted all open steps | 17%, and 12% with some overlap | Counts in place of the scan, and no reroute if nothing has changed |
| Each vote scanned the other groups' steps since its last, to excuse a late rank | 12% with 20 groups open at a time | The latest 64 are scanned, and a running total stands for the rest |
| Each step compared all open steps' priorities | 5% | A count of each priority |
| Once any rank was in doubt, every heartbeat assessed every group, which made the next heartbeat late | 31%, once the above were mended | The budget below |

Each open call also asked its root and looked at its deadline several times a second. A host's groups now share one budget of 500 such chores a second (`protocol/liveness/chores.py`).
Beyond it a question may wait 2 s, and a look 1 s. A call near its deadline, or with a short `timeout_s`, keeps the usual pace. Under about 50 open calls nothing changes.

**Result.** With 600 groups, 0.7.0 failed 242 calls in a round of 42 s. With 800, no call fails now. In a simulation, a call among 450 groups took 23,247 lines of Python and takes 6,822.

The budget was not enough behind a slow link. There 400 groups sent five copies of each repeat, and each probed the queue: 33 times their payload in a simulation, and the calls failed.
Commit 5286b9c4 copied and probed nothing while the budget was overdrawn. They then sent 1.5 times their payload, and took 10.5 s. It was [undone](bugs/busy-root-with-short-silence-seems-cut-off.md), so this is open. The commit holds a test for it.

**A wrong guess** was that the agent held all of the growth. With its scans gone a round still took 17 to 24 s, and two thirds of each rank's time was its search of all open calls for shared buffers.

**Costs.** Among hundreds of open calls, a lost message may be repeated up to 2 s later, and a silent host is reported up to 1 s later. A cut of their frames alone is reported at their `timeout_s`, and not after 24 s. `why` names the group that held a rank up from the latest 64 steps only.
