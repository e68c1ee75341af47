# What a frame costs, in a plan

A plan cut 4 MiB on 32 hosts into as many as 16,000 sends, to gain a percent on the links. On the testbed a frame costs the
agents about 150 us of processor, with its acknowledgement and the kernel's work, so such a step is bound by frames.

| Option | |
|---|---|
| Make the agents' message cost the default of `plan` | It is a least time between sends, which spoils floods ([periods](periods.md)), and would turn plans of 5 us into 300. Not built |
| Cut no stream below 64 KiB, beyond 4,096 sends in all | On TE-CCL's cases it lost up to 8% of the finish, all in steps of a few microseconds |
| **The same, but for steps shorter than one frame's cost; and for agents, as many chunks as repay their frames** | Chosen; `plan/frames.py` has the rule |

An all-gather of 4 MiB on 32 hosts, as sends and the planned ratio:

| Fabric | `plan` before | After | For agents at slowdown 100, before | After |
|---|---|---|---|---|
| `tangle` | 15,872; 1.01 | 3,968; 1.02 | 3,968; 1.02 | 1,984; 1.06 |
| A random mesh of switches | 7,936; 1.02 | 3,968; 1.03 | 3,968; 1.02 | 1,984; 1.05 |
| Racks with dead ports | 3,968; 1.00 | 3,968; 1.00 | 15,872; 1.00 | 4,960; 1.00 |

A tree's frames on slow links also went from 32 to 64 KiB, since its plan has paid for whole chunks at every hop. The two changes
were not timed apart.

## What still misses, on 8 cores

| Case | Real | Simulated | Cores busy | Cause |
|---|---|---|---|---|
| `small-torus-gather` | 1.14, from 1.36 | 1.04 before | 6.6 | 36 agents share 8 cores |
| `tangle-gather`, `tangle-reduce` | 2.2 | 1.11 | 8.0 | The same. A step takes each agent 27 ms of processor, of which its 62 frames explain a third |
| `starved-torus` | 2.5 | 1.72 | 6.9 | A frame keeps its credit at every relay until it is acknowledged ([trees](trees.md#small-relay-buffers)). The buffers also force small frames, whose cost lengthens that round trip |

With the same bytes at slowdown 3000, so that the agents have processor time to spare, `small-torus-gather` later took 1.04 and both tangles 1.12.

Later figures are among [the benchmarks](earlier-figures.md#other-collectives-relays-and-groups). A plan cannot know how many agents share a core, so its prediction is for one that has its own.
