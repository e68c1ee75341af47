# Records of faults on the fast paths

A model that wrote none of the product's code made these records on real processes, with new seeds. The causes given here are model-labelled.
No seed was run again after it failed. They cover datagrams, leases, the tree of wide groups, moves of sick hosts and guests in joint plans.

**No record has a wrong byte, a late call or a needless failure.** The nine main runs met 210 faults, and 210,017 calls returned. The checker reported seven violations.
One is the product's: a version that ran could no longer be fetched. Six come from the harness. Two things that cost only time were also found, both on hashed fabrics.

## The records

Each ran on two to seven cores, which other work often shared. A copy of the source was used, with two added lines that log when a lease begins and ends.

`python -m tests.promises run OUT --seed SEED`, with these options:

| Seed | Commit | Options | Faults | Calls returned | Longest return; error | Violations |
|---|---|---|---|---|---|---|
| 204 | 0a0c22aa | `--hosts 8 --ecmp --torch --messages --faults 100 --limit-s 400 --slowdown 1000 --brief-s 8` | 58 | 35,120 | 11.7 s; 23.7 s | **1** |
| 206 | d6eca785 | `--hosts 8 --ecmp --spare --sick --slowdown 2000 --faults 40 --limit-s 300 --silence-s 8` | 14 | 24,052 | 2.8 s; 1.0 s | 0 |
| 214 | 3cc1a7f7 | `--hosts 72 --large --ecmp --faults 18 --limit-s 270 --slowdown 1000 --burst 1` | 22 | 6,038 | 5.5 s; 1.5 s | 0 |
| 218 | 326330e9 | `--hosts 8 --ecmp --processes --experts --in-flight --faults 60 --limit-s 180 --slowdown 500 --silence-s 4 --brief-s 2` | 39 | 10,486 | 2.9 s; 5.6 s | 0 |
| 219 | 326330e9 | `--hosts 8 --ecmp --pods --fabric --packing --faults 60 --limit-s 170 --slowdown 500 --silence-s 8 --burst 1` | 28 | 6,669 | 8.1 s; 9.7 s | 0 |
| 220 | 326330e9 | `--hosts 4 --short --slowdown 1 --faults 100 --limit-s 150 --silence-s 4 --brief-s 1 --burst 1` | 8 | 51,906 | 1.0 s; 0.4 s | **2** |
| 221 | 326330e9 | `--hosts 8 --ecmp --spare --sick --slowdown 300 --faults 40 --skip 1 --limit-s 190 --silence-s 8 --burst 1` | 13 | 14,077 | 1.4 s; 0.9 s | **4** |
| 222 | 7f3dde35 | As 220, with `--faults 20 --skip 6 --limit-s 85` | 17 | 36,859 | 7.0 s; 5.5 s | 0 |
| 223 | 7f3dde35 | As 220, with `--ecmp --faults 20 --limit-s 85` | 11 | 24,810 | 1.0 s; 5.9 s | 0 |

On 72 hosts, 1,859 calls returned from a tree: all-gathers, reduce-scatters, barriers and broadcasts. The hosts lost a rack and two switches there.

Five more runs tried out `--short` and `--sick`. Seed 201 ended with no violation. Seeds 205, 207, 209 and 217 were stopped by hand, because they leased or moved next to nothing.
In their 29 faults and 40,356 returned calls, the checker found only that the run was cut short and that schedules and jobs were not read back at its end. A 24 s run with seed 208 only traced leases, and was not checked.

| Other records | Commit | Faults | Result |
|---|---|---|---|
| `tests.promises.paired run OUT --faults 40 --beds 2 --seed 212` | d6eca785 | 41 of hosts, 12 of controllers | 776 steps with an undisturbed run's bits. No checkpoint was needed. At most 16 s between steps |
| `tests.torch_backend.job.storm OUT --storms 2 --seed 213 --pairs 6` | d6eca785 | 24 | PyTorch's `Job`: no wrong or missing step |
| Guests, static and hashed (seeds 202, 203) | 0a0c22aa | 16 | 8,840 exact calls, none failed, the longest 1.2 s |
| Tight loops, static (211) | d6eca785 | 56, all within 0.25 s of leased steps | About 138,000 exact calls, 89% leased. Errors came within 3.7 s |
| Tight loops, hashed (210, 215) | d6eca785, 3cc1a7f7 | 44, of which 33 as near to leased steps | About 106,000 exact calls, 33% leased. Errors came within 3.4 s |

The last three came from scripts that were not kept.

- **Guests.** Four groups made all-to-alls and sums on `bridged()` of `tests/plan/test_service_flows.py`, with `JOINT_FROM_GROUPS` at 4. The busier guest was killed, paused, cut off or restarted. Its cables had carried 6 to 59 MB in the 2 s before.
- **Tight loops.** Four hosts repeated blocking calls of 768 bytes, with `silence_s` at 3. Each launch met three harmless faults and a fatal one. No harmless fault failed a call, and each reform's step agreed with what every rank had seen.

## What was found

**A receipt named a version that could not be fetched** (seed 204, `schedules_verified`). A host was unplugged just as its job took up a repair's schedule. The job failed 20 s later, and a second after that the leader
collected the schedule as an old replan. The survivors then ran two steps on their part of it. The bytes were exact, and the planner had made that version 150 s before. But the record cannot show that it was verified,
and `schedule get` would have failed. A failed group's versions should count as in use until its survivors have new ones.

**A job never became whole** (seed 220, `everyone_rejoins` and `run_is_whole`). The new deck killed a rank's process, and the driver had no supervisor to start it again. Seeds 222 and 223 have one, and met the same fault.

**Ranks that were left out of a healthy host** (seed 221, `healthy_ranks_stay` and `harmless_faults_cost_only_time`, twice each). These are the two moves that the controllers logged, both from a host that had been made sick.
The checker does not know of moves yet, and was not eased for them. Neither move failed a step. The other three sick hosts were not left in their 25 s, and the reasons were not sought.

**On hashed fabrics with crowded cores, most short calls are not leased.** This costs only time. The likely cause is that a late answer makes a group wary, and that each late copy of a vote or order then ends a lease.
Each row is one run of the tight loop on two cores, with its faults.

| Routing | Commit | Leased | Median call |
|---|---|---|---|
| Static | d6eca785 | 89% | 3.5 ms |
| Hashed | d6eca785 | 25%, and 10% in its first half minute | 7.7 ms |
| Hashed | 3cc1a7f7 | 53% | 4.3 ms |
| Hashed, with `may_copy` forced off | 3cc1a7f7 | 90% | 2.0 ms |

At 7f3dde35, hosts leased 19,103 steps in seed 222 (static, four cores), and only 679 in seed 223 (hashed, three cores).

**On a hashed fabric, small steps beside a slow host get healthy links rated slow** (seed 206). While six hosts were at 10 to 14%, 191 ratings were under 0.7. Four named the slow host's ports, 20 other hosts' healthy ports, and 167 uplinks,
of which one was really slow in the last episode. On static routes (seed 217, its first three slow hosts) nothing was rated at all. No rank moved in either run, but the slow ports cost such steps only about a third. So `--sick` now makes the host's ranks late as well.

## Promises

| Promise | Covered by |
|---|---|
| A collective is exact at every receiver, or fails within 30 s. One verdict, one version, no old data | All runs of `tests.promises run` |
| A published schedule survives a minority of controllers, and none is unverified | The same, with the one violation above |
| Datagrams go round cuts, dead switches and losses, and a stopped agent is noticed at once | The `--ecmp` runs |
| Every guarantee holds for a leased call | The tight loops, and seeds 220 and 222 |
| A wide group's small calls run on a tree | Seed 214, for bytes and deadlines. The checker cannot fetch a tree, so it does not verify one |
| A sick host's ranks move, and no step fails | Seed 221, with two moves |
| A guest's loss costs only time | Seeds 202 and 203 |

No record covers these:

- `tw.empty` and FSDP2's shared buffers, a `Job`'s sums by hosts, and short dispatches and combines.
- Firewalls, a path's smaller MTU, bonds, and drains of hashed links.
- Moves for the symptoms `ports`, `packets` and `stalls`, the limits on moves, and hosts' rests.
- Calls near their deadline on datagrams, more than 72 hosts, and separate machines.

## The changes to existing tests

Every change to an existing test from 86ca5ad3 to a6bcdae6 was read. No limit of the three main promises was eased, and no test became an expected failure that had not been one.

After that, 7f3dde35 and 01643e7b marked three tests that used to pass as expected failures. Their limits and seeds are the same, but the system was not fixed.
One is a fault test: in the history with gateways of seed 2041, a storm now outlasts a call. The others pass a limit on time by about 2% at most: `siblings-32`, and a job that has a spine's links to itself.

| Change | Judgement |
|---|---|
| The tests of fans were deleted | Weaker: one way in eight that works, ways that die under frames, and 30 s of silence had no equal. They are now in `test_datagrams.py` with the old limits, and pass |
| Leased histories put both fatal faults in one step, after a seed failed | Weaker, though the cause was the harness: it counted 30 s from a freeze that had been survived. The faults are apart again, and such a freeze begins no count. Seeds 364 and 465 failed without that, and pass with it |
| A host that is no longer busy need not probe six times a second | Weaker, and since restored |
| No test of blaming the leaf and not the core on three tiers | Weaker, and since replaced |
| Idle hosts may send 1.3 probes a second, not 1.1 | Eased, because the check for a new hash now always runs |
| The cases of unstated bonds, and the real `unsteady` switch, were deleted | They went with their mechanisms. But no test shows that datagrams spread over a bond |
| The checker does not fetch `tree-` versions of over 64 hosts | Needed, but it trusts the name, whatever the call's kind and size |
| `rank.py` notes a call's end in a callback | Sound: a late call still shows |
| `test_overload.py` also lowers `FEW_HOSTS` | Sound: its eight hosts stand for over 64, where that rule applies |
| `test_credentials.py` excepts a job's path | Sound: the promise changed, and `test_own_jobs.py` tests the new one |
| `test_handlers.py` ignores a scripted agent's silence | Sound: it tests locks, with the same limits, and silence has its own tests |
| `test_experts.py` turns short calls off | Sound: it tests the same path as before, and four of its cases also run on the short one |
