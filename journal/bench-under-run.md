# The benchmark under `timeweave.run`

`bench` used to tell its ranks when to reform and whom to admit, so it tested a loop that no user would write. It also refused to lose a host among
several groups, and injected faults one at a time, so a step could fail between two that were meant to strike together.

Each attempt at a step is now one call of `compute`, which waits for the conductor's orders: fill, call at a given moment, check. The commit follows,
and is not timed. The state is a hash of the attempts that counted, and the conductor compares every host's with its own after each.

- Using `run` only for workloads that lose hosts would have left two paths, and the usual one would not have been the users'. It was not needed: see below.
- The conductor must not wait for all members of a turn for ever. Some may have seen a commit succeed while others are reforming, and those wait for the first.
  So after a second it lets the waiting ones commit an empty turn.
- A fault can land between the call and the commit. That attempt now counts as failed, since the library repeats it, and `settled` is gone.

`examples/small`, 20 steps, three alternating runs on three shared cores. Ratio: median (worst step).

| Size | 0.4.0 | Under `run` |
|---|---|---|
| 512 KiB | 1.061 (1.065), 1.060 (1.070), 1.061 (1.069) | 1.064 (1.073), 1.060 (1.068), 1.063 (1.077) |
| 4 KiB | 4.21 (5.3), 4.37 (4.9), 3.53 (3.8) | 3.94 (6.2), 3.83 (7.8), 3.42 (5.2) |

The medians agree. The worst short step was slower in all three runs, and the cause was not found.

`examples/lost-host` has 64 hosts, and loses one and then a rack of 16. In two runs, all 10,268,180,480 bytes were right, the survivors went on 3.3 to 3.6 s after
each error, and all hosts came back. The rack's loss was reported after 22 and 26 s, since nothing answers for it. Five cores were too few for ratios to mean much.
