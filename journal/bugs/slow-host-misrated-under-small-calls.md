# Under small calls, a slow host's ports are misrated, and the job stays

A model ran six hosts and a spare of `examples/small` under `run`, and slowed both ports of one host to 10%. With all-to-alls of 384 KiB at a slowdown of 100, no host was sick after 65 to 85 s.
Healthy uplinks were rated at 0 to 25%, and the slow ports were called dead or flapping. At a slowdown of 1,000 the job moved, but for calling last. With 3 MiB it moved in about 10 s, for its ports.
A second model saw both small cases again. All of these runs had two cores of a crowded machine.

Release 0.6.0 rated no better: in one real run it blamed the same healthy uplink for about a minute, and rated the slow ports only at the end. But it called nothing dead.

These runs are simulated, with four seeds each, and have 100 steps after the fault:

| Slowdown | Release | Of the last 60 steps, those with both ports rated slow | Steps with a link called dead | Those 60 over the bound |
|---|---|---|---|---|
| 100 | 0.6.0 | 21, 25, 26, 25 | None | 1.64 to 1.65 |
| | Now | 23, 23, 25, 25 | None | 1.63 to 1.67 |
| 1,000 | 0.6.0 | 0, 1, 37, 60 | None | 1.27 to 2.26 |
| | Now | 25, 0, 0, 33 | 12, 6, 6, 9 | 1.94 to 2.19 |

**Cause.** Such a step has no pace, and puts five to ten frames on a port. Traces of the simulator show three faults.

1. *The port is not found.* `Late` needs a run of twelve late frames. A step's first frame meets no queue, and at 10% it is late by only about the patience of the path's slowest link, an uplink of half the port's rate.
   So it ends the run in most steps. Once one port is rated, all frames go to the other, and steps take twice as long.
   A link further on that gets only that host's later frames has an unbroken run, which is the likely reason why healthy links are blamed. That last part was not traced.
2. *It is cleared again.* Samples carry no sizes. After a replan, some frames take 2.3 ms where the link's mean frame of 64 KiB should add 5.7 ms, as frames of half the size would. `Quick` takes them for healing.
   A full link has a wider margin for that, but a link with no pace never counts as full.
3. *The cable is called dead.* Answers wait in the slow port's queue, so the link towards the host seems silent for most of each step. In all 21 such deaths of three runs, the other direction was known to have crawled.
   `Flaps`, which 0.6.0 lacks, sets a cable aside at its second death. That is not the whole difference, as the first try below shows.

A host is sick for its ports only by these ratings, so it runs up no lasting account.

**Fix.** Open. These were tried, simulated at a slowdown of 1,000 unless the row says otherwise:

| Rule | Result |
|---|---|
| (a) A cable that has crawled is never set aside | Links were still called dead on 4 seeds of 6 |
| (b) A link whose other direction has crawled may be silent for 1.5 s longer | Dead links on 2 seeds of 9. The ports were rated even less, probably since a false death had led to their rating |
| (b), and (c): a link that a sample has crossed is not silent | On 2 seeds of 6, a healthy uplink was called dead in the port's place |
| (b), and overdue frames accuse only a cable that has crawled | No death on 6 seeds, but both ports were never rated, and steps took 2.04 to 2.26 |
| (b), and (d): only a frame within a link's own patience ends its run | Both ports stayed rated on 3 seeds of 4, and steps took 1.31 to 1.46. On the fourth, a healthy port was rated slow |
| (b), (c), (d), and a link with unpaced frames counts as full for `Quick` | Right on 3 seeds of 3, and on 2 of 3 at a slowdown of 100. **One real run was not mended:** no move in 45 s, a healthy uplink at 11%, and a slow port called dead |

None was kept. Rule (d) is the most promising, but it makes every fast link easier to blame, and wrong ratings on busy hosts [have moved healthy hosts before](../sick-hosts.md#slow-ports-and-evidence-that-was-lost).
A sound mend probably needs each sample's size, and a rate from the spacing of one burst's arrivals.

**Tests.** `test_a_slow_hosts_ports_stay_rated_slow_under_small_calls` and `test_a_slow_hosts_cables_are_not_called_dead_under_small_calls`, which are expected to fail.
