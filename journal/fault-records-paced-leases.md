# Records of faults on paced leases and moves

A model that wrote none of the product's code made these records on real processes, with new seeds. The causes given here are model-labelled. No seed was run again.

**No record has a wrong byte, a call that passed its deadline, or a needless failure.** The 23 main runs met 590 faults, and 493,527 calls returned.
Five violations are the product's, in two episodes with a port at under 1%. Three times the survivors took 10 to 15 s to go on, which is a known issue, and two errors did not name the slow host.
None of these is mended. The other violations came from the checker.

## The records

Each ran on two to six cores of its own, from a copy of the source with one added line that logs leased steps. The first rows have the source of e466456b, and already the options `--paced` and `--short --experts`.
The command is `python -m tests.promises run OUT --seed SEED`, with these options. Violations are as first reported.

| Seed | Commit | Options | Faults | Calls returned | Longest return; error | Violations |
|---|---|---|---|---|---|---|
| 301 | e466456b | `--hosts 72 --large --ecmp --faults 24 --limit-s 270 --slowdown 1000 --burst 1` | 27 | 8,130 | 10.6 s; 19.6 s | 0 |
| 302 | e466456b | `--hosts 20 --spare --sick --slowdown 300 --faults 40 --limit-s 280 --silence-s 8 --burst 1` | 17 | 38,559 | 4.7 s; 1.0 s | 0 |
| 303 | e466456b | `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1 --paced --ecmp --slowdown 50 --limit-s 300` | 21 | 44,677 | 11.7 s; 5.1 s | 0 |
| 304 | e466456b | `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1 --experts --ecmp --slowdown 1 --limit-s 280` | 27 | 59,248 | 3.1 s; 5.5 s | 0 |
| 305 | e466456b | `--hosts 8 --restarts --messages --subgroups --faults 100 --limit-s 280 --slowdown 500 --silence-s 8 --burst 3` | 31 | 10,914 | 9.2 s; 9.7 s | 0 |
| 308 | e466456b | `--hosts 8 --ecmp --faults 100 --limit-s 240 --slowdown 500 --silence-s 4 --brief-s 2 --burst 1` | 37 | 16,412 | 14.2 s; 5.1 s | 0 |
| 309 | 3a81f6c3 | `--hosts 8 --ecmp --pods --fabric --packing --experts --in-flight --torch --faults 100 --limit-s 300 --slowdown 500 --silence-s 4 --burst 2` | 44 | 19,657 | 4.3 s; 5.4 s | 0 |
| 310 | 3a81f6c3 | `--hosts 8 --gateways --packing --faults 100 --limit-s 300 --slowdown 500 --silence-s 4 --brief-s 2 --burst 1` | 57 | 13,906 | 6.4 s; 1.7 s | 0 |
| 311 to 313 | e466456b | `deadlines --faults 100 --testbeds 3 --limit-s 330` | 59 | 15,236 | 32.3 s; 29.0 s | 2 |
| 314 | 3a81f6c3 | `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1 --paced --ecmp --slowdown 50 --limit-s 300 --skip 7` | 17 | 35,644 | 12.5 s; 4.9 s | 0 |
| 315 | 3a81f6c3 | `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1 --slowdown 1 --limit-s 240` | 32 | 79,284 | 7.3 s; 5.6 s | 0 |
| 316 | 4eb3433f | `--hosts 8 --spare --sick --ecmp --slowdown 300 --faults 40 --limit-s 300 --silence-s 8 --burst 1` | 19 | 34,296 | 3.9 s; 0.6 s | 1 |
| 317 | 4eb3433f | `--hosts 8 --spare --slowdown 500 --faults 100 --limit-s 240 --silence-s 4 --brief-s 2 --burst 1` | 46 | 15,592 | 3.3 s; 4.9 s | 20 |
| 318 | 4eb3433f | `--hosts 72 --large --faults 30 --limit-s 170 --slowdown 1000 --burst 1` | 34 | 9,351 | 6.2 s; 19.3 s | 0 |
| 319 | 4eb3433f | `--hosts 8 --ecmp --processes --torch --messages --siblings --faults 100 --limit-s 190 --slowdown 500 --silence-s 6 --brief-s 3 --burst 1` | 22 | 23,469 | 5.0 s; 8.2 s | 0 |
| 320 | 4eb3433f | `--hosts 9 --torus --faults 100 --limit-s 190 --slowdown 500 --silence-s 8 --brief-s 3 --burst 1` | 30 | 16,518 | 3.3 s; 9.8 s | 0 |
| 321 | 4eb3433f | `--hosts 4 --short --faults 100 --silence-s 4 --brief-s 1 --burst 1 --paced --ecmp --slowdown 50 --limit-s 190 --skip 14` | 12 | 26,287 | 0.5 s; 5.0 s | 0 |
| 322 | 4eb3433f | `--hosts 8 --slowdown 4000 --brief-s 14 --faults 20 --limit-s 130 --long-s 2 --torch --ecmp --skip 3` | 6 | 3,935 | 12.6 s; 29.1 s | 4 |
| 323 | 4eb3433f | `--hosts 8 --slowdown 4000 --brief-s 14 --faults 20 --limit-s 130 --long-s 2 --experts --ecmp --skip 11` | 10 | 2,161 | 11.4 s; 20.8 s | 0 |
| 324 | 4eb3433f | `--hosts 8 --ecmp --restarts --experts --in-flight --priorities --faults 100 --limit-s 170 --slowdown 500 --silence-s 8 --burst 2` | 26 | 8,517 | 6.0 s; 3.6 s | 0 |
| 325 | 7ee30d56 | `--hosts 8 --spare --ecmp --slowdown 300 --faults 20 --limit-s 70 --silence-s 4 --brief-s 2 --burst 1` | 16 | 11,734 | 2.0 s; 4.8 s | 0 |

- **Leases.** In seeds 303 and 314, 35 of 38 faults came within 0.25 s of paced steps that ran in C. In seeds 304 (short dispatches and combines) and 315, 58 of 59 came as near to leased steps. Their calls of over 9 s waited for an agent that was stopped in order.
- **Trees.** On 72 hosts (seed 301), 2,723 calls returned from a tree. Seed 308 had `CHEAP_PLAN_HOSTS`, `MOST_DIRECT_HOSTS` and the checker's limit at 3, so that eight hosts stood for over 512. There 1,428 all-to-alls and broadcasts ran with no plan.
- **Moves.** Seeds 302 and 316 moved eight sick hosts' ranks, and no step failed for a move. Beside seed 317, a script gave 15 orders with `job move`, among the faults.
- **Deadlines.** The call of 32.3 s had a `timeout_s` of 45.

| Other records, on the source of e466456b | Faults | Result |
|---|---|---|
| `tests.promises.paired run OUT --faults 40 --beds 2 --seed 306` | 42 of hosts, 11 of controllers | 468 steps and no violation. Eight shards came from checkpoints. At most 27 s between two steps |
| Guests that add terms (307): four groups' reduce-scatters on `bridged()`, with `JOINT_FROM_GROUPS` at 4. The busier guest, or both, was killed, paused, cut off or restarted | 24, all while the schedules had guests add | 2,206 exact calls, none failed, the longest 0.9 s. The script was not kept |
| Forged groups files: overlapping shares, negative ones, and a link listed twice | | Each was refused, unless the last entry for each link was the true one. The sum of shares and the schedule's own check both take the last |

## What was found

| Seed | Violation | Cause |
|---|---|---|
| 311 | The survivors took 15.4 s to go on, and the limit is 10 | **The product's, and not mended.** A port was at 0.56%, and another host was killed 9 s before the call failed as too slow. The reform took 10 s, probably to find that host silent. The job then began its step only once the port had healed |
| 322 | The survivors took 14.1 and 10.1 s to go on. Two ranks were told that the call was too slow, with no link or a healthy one named | **The product's, and not mended.** The root's port was at 0.72%, and another agent was stopped in order for 16 s. The calls failed in time, and other ranks' errors named the root's links |
| 312 | A receive was open for 31.5 s | The checker's. The message was third in line, and open for 22 s after the first had ended. The checker forgot that end, since the second's outcome was unknown. Mended |
| 316 | A rank spent 43.6 s between two steps | The checker's. Its sick host had given way, and it waited as a spare. Mended, for just such a process |
| 317 | 20 reports of healthy ranks that were left out | They are 11 moves, each 3 to 26 s after an order for that very host, and none after an error. The checker does not know of orders, and was not eased for them |
| An earlier run of paced calls | A receipt said fallback, and its version did not | The checker's. A call with counts that is no longer short runs on the direct schedule with that label, as the manual says. Mended |

Each mend of the checker has a right and a doctored record as its test. The records of seeds 312 and 316 were then checked again, and have no violation.

## Promises

| The manual promises | Checked by |
|---|---|
| Exact results or an error in 30 s, one verdict, one version, no old data, the culprit's name, and no failure from a harmless fault | Every run |
| A published schedule survives a minority of controllers, is verified, and is labelled if it is a fallback | Every run |
| All of that for leased calls, short and paced | Seeds 303, 304, 314, 315 and 321 |
| Wide groups' calls run with no plan | Seeds 301, 308 and 318, for bytes and deadlines. The checker trusts the name of a tree, and cannot verify it |
| A move fails no step, repeats none, and keeps each shard | Seeds 302, 316 and 317 |

The checker does not cover these promises, so only other tests do:

- That a sick host moves at all, or in 10 to 20 s. It only permits a move. Eight of 16 slow hosts were left, with one spare and among other faults, and all for lateness.
- The limits on moves, opting out, hosts' rests, the choice of a spare, and a coordinator that gives way.
- That an order of `job move` is carried out or survives its leader, added spares, drains, pins, revisions and `topology apply`.
- An error's `kind`, its arrival "at once", and that a late rank is not called lost.
- Relays' buffers, an agent's limit on memory, and damaged packets.
- That a call is leased, and what metrics, `status` and `why` say.
- A reproducible combine by teams, PyTorch's shared tensors, firewalls, bonds, over 72 hosts and separate machines.

## The changes to existing tests

Every change from 7f3dde35 to 965abf95 was read.

| Change | Judgement |
|---|---|
| `test_ignored_ports.py` let an expected failure excuse a slow step beside a slow uplink too (0f7a19aa) | **Weaker**, and a plain assertion again. But the test stops at its first seed, 6. Of seeds 6 to 29, 7 and 11 miss that limit, and both meet it in 0.6.0. No test reaches them |
| `test_packets.py` sets the clock between two reads | It lost the case of a clock that is set before the first read. Restored |
| `shared_tensors.py` waits 0.02 s, not 0.2 s a rank, for a call to stay open | Weaker in timing. Restored for the earlier case |
| `leases.py` and `network.py`: a freeze that is over, and failed nobody, begins no 30 s | As strict. That host's ranks lose their excuse too |
| `test_leases.py` has a further seed | Sound. The old ten stay, and the new one only meets the demand that some history completes |
| The checker permits a move | Sound: only from a slowed host, to a spare in the same place. Failures and repeats still count |
| `--short` and `--sick` | They only add workloads and faults |
| `interrupting` does not count events in finalizers | As strict, since its points are denser. All three cases also pass at every point, in place of every ninth |
| The simulated kernel polls stopped processes' sockets too | The same events, in the same order |
| `test_quiet_rounds.py` runs on hashed routes | Sound: the limits are the same, and static routes no longer have such rounds |
| `test_moves.py` accepts a replanned version | A little looser, and rightly: shares had changed. It must be the job's own, and no fallback |
| `test_fitting.py`, `test_credentials.py`, `test_sanitized.py`, `test_flows.py` and the planted bugs | Sound. They follow the code, with the same assertions |
