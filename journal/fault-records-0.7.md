# Two records of faults for 0.7

A model that wrote none of the code made these records on real processes, with seeds that the authors had not used. The causes given here are model-labelled.
No record was made again after it failed.

**Neither record has a wrong byte, and neither is clean.** The record of deadlines has 34 violations. Two of them are calls noted as open for over 30 s, which seems to be the recorder's error.
In the record of a sharded job, two of the four jobs had to be launched again.

## Deadlines: 606 faults

`python -m tests.promises deadlines OUT`, with these options. Each testbed has eight hosts.

| Commit | Options | Cores | Faults | Violations |
|---|---|---|---|---|
| 78d02f65 | `--faults 500 --testbeds 12 --seed 101` | 15, shared with other work | 368 | 24 |
| 11b1bb55 | `--faults 180 --testbeds 6 --seed 113 --limit-s 720` | 15, shared | 190 | 4 |
| b20fcee1 | `--faults 44 --testbeds 2 --seed 119 --limit-s 420` | 4 | 48 | 6 |

Four testbeds of the first run gave up early, so the second made up the count with new seeds. The third ran after the last fix.

There were 42 single faults and 274 pairs, and 16 more faults that no episode's count holds, such as the kill at each run's end.

| Faults of | Kinds |
|---|---|
| Links | 132 crawls at 0.5 to 8% of the rate, 29 milder slowings, 17 cuts, 35 partitions (5 of them of a controller) |
| Hosts | 105 pauses, 79 kills |
| Agents | 48 stops, 39 restarts, 29 pauses, 11 kills |
| Ranks' processes | 34 pauses, 31 kills |
| Controllers | 10 kills, 7 pauses |

16,937 collectives returned, in 161,062 calls with 18.1 GB of buffers, and 15,478 messages arrived. All were exact. 5,936 calls failed, and 494 raised `OutcomeUnknown`.

### The longest calls

A separate script, which shares no code with the checker, took these from the raw lines. They agree with the checker's.
A call counts from when every rank had made it and the calls ahead had ended, less any pause of its own process. 2,150 calls were open for over 15 s.

| `timeout_s` | Longest that returned | Longest that raised |
|---|---|---|
| 30 | 30.5 s as noted (see below), and otherwise under 30 s | 29.55 s |
| 45 | 39.6 s | 26.0 s |

The longest wait with a needed host down was 28.1 s. By the wall clock, 29 more calls took over 30 s, and up to 53 s, because their own process was paused.

### Every violation

| Count | Seeds | Check | What happened |
|---|---|---|---|
| 2 | 102 | `calls_end_in_time` | Two ranks noted one call's return after 30.3 and 30.5 s. Both were blocked in a receive, and the recorder looks at a call only after that, unless it is chained. Three ranks with exact times saw it return after 24 s, one of them on the same host. So it was very likely in time, but the record cannot prove that |
| 1 | 102 | `culprit_named` | In that step a sender was called late, and the crawling hosts were not named. It was in fact late, as a chained call had blocked it |
| 12 | 105, 107, 109, 111, 117, 120 | `survivors_go_on` | One agent was frozen while another restarted. The call failed in time, but the reform took 18 to 24 s, where the limit is 10 s. The likely cause, from reading only, is that `is_calm` in `attendance.py` takes a failed resumption for one with no known fault |
| 3 | 106, 120 | `survivors_go_on` | Behind a port at 0.5 to 1.4%, going on took 10.1, 10.3 and 29.3 s |
| 4 | 105, 117 | `culprit_named` | The root's port was at 0.6%. The error named a rank whose short pause had ended 15 or 23 s before, and not the root. In seed 105 it also called healthy agents "frozen: 0 s silent", which b20fcee1 addresses |
| 3 | 120 | `culprit_named`, `run_names_culprit` | The root was cut off for 17 s while another agent was stopped in order for 17 s. Most ranks were told that this agent was dead, and nothing of the root |
| 9 | 101, 104, 108, 110 | `everyone_rejoins`, `run_is_whole` | A job was not whole within 90 s of a heal, so the testbed gave up. The load average was 360, and new processes took up to 75 s or more to make their first call. The likely cause is that the run had under half of the cores that it asks for |

### The checker's new excuses

Of 357 generations that failed, 320 had lost a host or a rank.

| Excuse | Uses | Judgement |
|---|---|---|
| A link under 10% for 15 s may fail a call | 37 failures, and 14 ranks left out | It hides no wrong byte or late call, since those checks do not ask it. But it is wider than the guarantee, by which a slow link costs only time inside `timeout_s`. Behind ports of about 1%, some calls failed well before their limit: after 26 s of 45, or 4 s of 30 |
| A long call may run out of time under harmless faults | 0 | Sound |
| With long calls, going on is timed only to the reform | Hid one time of 10.4 s | Looser than before. Nothing but the deadline and the driver's 90 s then limits the first step |
| A pause of the rank's own process does not count | 29 calls | As documented, and stricter than before |

## A sharded job: 301 faults

`python -m tests.promises.paired run OUT --faults 300 --beds 4 --seed 101`, at 11b1bb55, on five cores for 11 minutes.

The four jobs met 97 kills, 70 drains, 55 pauses, 28 kills of an agent, 26 cuts and 25 partitions, as 47 single faults and 127 pairs.
The controllers had 76 outages. The leader was wiped 19 times, killed 16 times, cut off 15 times and paused 12 times, and a majority was killed 14 times.

The jobs made 4,598 steps, with 3.4 GB of all-to-alls. All 27,984 states that ranks computed from, and all final states, had an undisturbed run's bits.
Checkpoints were loaded seven times after both holders of a shard had died, and twice in a new launch.

**Two violations.** In two jobs, two of the four hosts were killed while most controllers were down, and [the reform was refused](bugs/half-lost-while-controllers-restart.md).
The hosts and new processes were back within 12 s, but each job stood still for over 130 s, until the driver launched it again. The other two jobs never stopped for over 20 s.

The checker at 11b1bb55 excused both, and printed no violation. That excuse hid no wrong bit, but it was unsound, since a job that must be launched again has not outlived its faults.
31e41eb4 removed it, and the same record then shows both. In both cases the dead hosts held each other's copies, so the checkpoint was needed anyway.

## Would the checkers notice?

Copies of real records were doctored.

| Record | Noticed | Not noticed |
|---|---|---|
| Deadlines | One wrong block, two swapped blocks, a term summed twice, a step that lacks a rank, another version on one rank, a return or an error 0.1 s late, an unmarked output, a wrong message | None |
| Sharded job | One wrong state, a wrong final state, a step that lacks a rank's data, a rank that never finishes, a needless checkpoint, a refusal | That spares were never told of the end. That faults were taken out of the record, so read the printed counts |

## Promises

| Promise | Covered by |
|---|---|
| Exact results, one verdict, one version, no old data, marked outputs, unchanged inputs | Deadlines |
| A call ends within `timeout_s`, and within 30 s of a loss | Deadlines, but for `run`'s own calls and for sends, which have only looser limits |
| Published schedules survive, are verified, and are labelled | Deadlines: 12,543 acknowledged requests, but only 22 faults of controllers |
| Each step counts once, and a second launch stays out | Deadlines, for a replicated state |
| Spares take over, with an undisturbed run's bits, and go back at most one step | Sharded job |

Neither record covers these:

- A `timeout_s` under 30, the refusal of a call that is too long, mismatched calls, and an error's `kind`.
- Relays' buffers, limits on memory, damaged packets, and the time to mark large outputs.
- A replicated job with spares, a spare that joins later, and PyTorch's `Job`.
- That spares hear of the end. The driver stops as soon as the members finish, and only one job's spares had been told by then.
- The sharded job's deadlines, and its default limit on silence. It ran with 2 s.
- More than eight hosts.

## What to do next

1. Have `tests/promises/rank.py` note the end of every call in a callback, so that a blocked receive cannot make a call look late.
2. Mend the reform after a frozen agent and a restart.
3. Narrow the excuse for crawling links to calls that have used up their time, and list what then fails.
