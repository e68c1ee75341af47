# The last check of 0.5.0

## The problem

The [earlier checks](promises.md) never met three tiers, a dead switch, a lost rack or TLS, and [those of `run`](checking-run.md) had only 8 hosts.
The tester here is a model that wrote none of the product's code. It listed the promises from the project's brief and from the manual, recorded what real clients sent and got
while a testbed broke under them, and judged the records with a program that imports nothing of the product. No seed was run twice.

On f53da6b7, 479 faults struck clusters of 8 hosts, and 21 struck one of 256. No answer was wrong, no state was split, nothing hung, and the slowest error took 28.5 s.
The large run had no violation. **Six of the seven small runs had some**, which come to [seven findings](#findings). Findings 1, 2 and 7 were then mended, and the other four are open.
[A shorter repeat](#the-repeat) on bd00bbce had 152 faults and no wrong answer, but going on once took 31.4 s.

## What is promised, and how it is checked

The checks are functions in `tests/promises`. *Kept* means that no final record broke the promise.

| From | Promise | Check | On f53da6b7 |
|---|---|---|---|
| Brief | A result is byte-exact, with each contribution once | `exact`, `waits_for_all` | Kept |
| Brief | No partial data: success anywhere is success everywhere, and a failed output cannot pass for a result | `complete_everywhere`, `buffers` | Kept |
| Brief | A failure is reported within 30 s, and nothing hangs | `reported_in_time`, `no_hang`, `commits_end_in_time` | Kept |
| Brief | A published schedule survives any minority of the controllers | `schedules_survive` | None was lost to a fault, but see finding 2 |
| Brief | All hosts of a step run one version | `same_version` | Kept |
| Brief | No schedule is unverified, and a fallback is labelled | `schedules_verified`, `fallbacks_labelled` | **Finding 1**. One version went unchecked: finding 7 |
| Guarantees | A step has one verdict, and old frames stay out of later results | `reform_settles`, `exact` on fresh data in every call | Kept |
| Guarantees | A short call ends within 30 s whatever happens | `short_calls_end` | Kept |
| Guarantees | The error names the culprit | `culprit_named`, `run_names_culprit` | **Finding 3** |
| Guarantees | Short pauses, orderly restarts, lost controllers, and dead links or switches with a way round cause no error | `harmless_faults_complete`, `harmless_faults_cost_only_time` | Kept, but **broken in two rehearsals** |
| Guarantees | With `silence_s`, a silent host is reported that much sooner | `reported_in_time` | **Finding 4** |
| Guarantees | Survivors start on an old schedule, say so, and soon get a new one | `fallbacks_labelled`, `old_plans_replaced` | **Finding 1** |
| Guarantees | No call ends an agent | `nothing_crashes` | Kept |
| Client | An error breaks the group until it reforms, and destroys no input | `broken_until_reform`, `buffers` | Kept |
| Client | A reform gives one group, never a minority, admits no stranger and leaves out no healthy rank | `reform_agrees`, `no_minority_goes_on`, `reform_admits_nobody`, `healthy_ranks_stay` | Kept |
| Client | A message arrives once and in order, and counts at both ends or at neither | `messages_exact`, `messages_kept` | Kept |
| Client, packing | A version fixes the bits of a sum, and packing changes no bit | `same_bits`, `exact` | Kept |
| Client | Under `run`, all ranks have one state, and each step is applied once | `one_state_a_step`, `applied_once`, `only_whole_steps_count`, `one_group_goes_on`, `one_state_at_the_end` | Kept |
| Client | Lost ranks rejoin, late ones are told of the end, and another launch stays out | `everyone_rejoins`, `late_ranks_told`, `second_launch_stays_out`, `launches_stay_apart` | Kept |
| Client | A spare takes a lost host's place and its shard, even if a whole rack is lost | `spares_take_places` | Kept |
| Experts, PyTorch | The same holds for `dispatch` and `combine` in flight, and for the PyTorch backend | The checks above | Kept |
| Replication | A majority answers, every answer is current, and an accepted request survives | `controllers_answer`, `schedules_survive`, `requests_survive` | Kept |
| Benchmarks | Survivors go on within 10 s. This is an aim, and no guarantee | `survivors_go_on` | **Findings 5 and 6** |

## The final runs

```sh
tests/promises/last_check.sh out/last 77000 small
tests/promises/last_check.sh out/last 77000 large
```

The script has every option. The seven small runs went side by side for ten minutes, each on three to six cores, at a slowdown of 500. Each has one launch under `run` and one that
reforms by itself, and both call without a break. An operator submits and rolls back schedules meanwhile. In one sample 26 of the 32 cores were busy.
Other work shared cores with seeds 77006 and 77007, and those cores were full. The large run took four minutes. Other work kept six cores full then too, and about 70% of the machine was busy.

| Seed | Faults aimed at | With | Faults | Steps | Longest wait for an error | Longest to go on | Findings |
|---|---|---|---|---|---|---|---|
| 77001 | Switches and racks | Packing, messages, subgroups | 57 | 1,093 | 23.1 s | 4.1 s | 3 |
| 77002 | Switches and racks | Packing, a rack of spares, `silence_s=2` | 99 | 3,780 | 6.7 s | **16.8 s** | 5, 7 |
| 77003 | Switches and racks | Packing, PyTorch, experts, priorities, `silence_s=4` | 86 | 3,987 | **21.9 s** | 6.3 s | 4 |
| 77004 | Single agents and ranks | Messages, subgroups | 56 | 1,056 | 25.4 s | **26.6 s** | 1, 3, 5, 6 |
| 77005 | Hosts, links and controllers | Packing, PyTorch, messages | 87 | 5,294 | 23.2 s | 8.7 s | 3 |
| 77006 | Restarts and reboots | Experts, priorities, sibling groups, bursts of 60 submits | 65 | 3,948 | 16.3 s | 8.8 s | 2 |
| 77007 | Timeouts and quorums | Messages | 29 | 736 | 28.5 s | 5.3 s | None |
| All seven | | | 479 | 19,894 | 28.5 s | **26.6 s** | 236 lines |
| 77008 | A little of all | 256 hosts, 284 ranks with a process each, TLS, five controllers | 21 | 72 | 19.4 s | 7.0 s | None |

A fault counts only if the testbed accepted it, or its process was there to be hit. None missed. Of the 479, 472 began while a call was open, and so did 16 of the 21.
The small runs had 142,897 calls that returned, 3,841 that failed and 488 with an unknown outcome, as well as 30,813 messages and 4,114 acknowledged submits and rollbacks. The median time to go on was 2.6 s.

| Ingredient, on 8 hosts | Faults that it met | Evidence that it was at work |
|---|---|---|
| Packing | 329 | It made about 17,300 calls smaller |
| ECMP on three tiers | 385 | 73 dead switches and 45 lost racks |
| Spares | 99 | A sharded job kept its size through 24 lost racks and 440 steps |
| Calls in flight | 479, and 151 for `dispatch` and `combine` | 2,824 calls raised while behind another |
| PyTorch | 173 | 23,153 calls returned, and 127 raised |
| Five controllers, with TLS | 357 | Two fail at a time |

| Kind of fault | 8 hosts | 256 hosts |
|---|---|---|
| A host is killed; paused or frozen; cut off | 67; 34; 13 | 3; 2; 0 |
| A rack loses power | 45 | 1 |
| A switch dies | 73 | 2 |
| A link is cut; is slowed; flaps; loses packets | 27; 11; 16; 17 | 2; 1; 0; 0 |
| A host is slowed; cannot reach the controllers | 14; 7 | 2; 1 |
| An agent restarts in order, at once; after some seconds | 52; 6 | 1; 0 |
| An agent alone is killed; paused | 4; 5 | 0 |
| A rank alone is killed; paused | 7; 2 | 0 |
| A controller is killed, and returns with its disk; an empty one; an old one | 22; 16; 19 | 3; 0; 0 |
| A controller is paused; cut off | 14; 8 | 1; 2 |

### Findings

The causes come from reading the records, the logs and the code. No check was changed after these runs.

1. **A fallback had no label** (seed 77004). A group of 11 ranks shrank to 8, and reformed again 0.4 s later. In that generation and the next 13, 21 calls ran on the direct schedule of the 11 ranks,
   and their receipts did not say `fallback`. The schedule was a verified one, and the results were exact. The second reform probably forgets that the schedule was borrowed.
2. **22 acknowledged versions were gone at the end** (seed 77006). The leader's log shows that it collected each on purpose: it keeps 2,048 unused versions, and this run queued 2,220 submits.
   The manual says that old versions are deleted, but a version's age seems to run from its first publication. One was deleted 8 s and five changes after a rollback to it had been acknowledged.
3. **An error named a healthy rank, three times.** In seeds 77001 and 77005 a host was killed, and one rank heard only that its neighbour in the ring of messages "has left". In seed 77004 a group could not
   resume after a restart, and some ranks heard that a rank had left, and not that the root was silent. The other ranks' errors named the right host.
4. **A short `silence_s` was not kept** (seed 77003). With a limit of 4 s, a rack lost power just after the root's agent had restarted, and was back in 2 s without its ranks. The error took 21.9 s, where the manual allows about 14.
   Rehearsal 66016 had the same. Another wait beside a restart, of 10.6 s, is over the check's limit but within the manual's.
5. **A stopping agent held up a reform.** In seed 77002 it waited 16 s after its root's rack was lost, and two groups went on after 16.2 and 16.8 s. So 32302be1 does not cover every case. In seed 77004 a restart of 8 s made it 10.7 s.
6. **A cut just after a kill was found only by its silence** (seed 77004), so the job went on 20.1 and 26.6 s after the kill's error. That misses the aim, and breaks no guarantee.
7. **One version that ran was never fetched, and so not verified by us** (seed 77002). This is the recorder's fault. Its only receipts came 5 ms before the driver stopped that launch, and the driver ignores a stopped launch's last events.
   The controllers still listed the version. `Driver._stop` now follows the record once more.

## The repeat

132887eb mends finding 1, and bd00bbce mends finding 2. Four fresh seeds then ran side by side on bd00bbce, for six minutes. No answer was wrong, nothing hung, and the slowest error took 28 s. `reported_in_time` does not see `run`'s own calls after a reform, so other runs' times may be too low.

| Seed | Options | Faults | Steps | Longest to go on | Violations |
|---|---|---|---|---|---|
| 88002 | As 77002 | 51 | 1,718 | 4.3 s | With `silence_s=2`, a lost rack was reported after 7.1 s. The check allows 7.05 |
| 88004 | As 77004 | 34 | 564 | **31.4 s** | That wait |
| 88006 | As 77006, with bursts of 150 | 52 | 2,911 | **10.6 s** | That wait |
| 88009 | As rehearsal 66006: 64 hosts on three tiers with ECMP, now on 20 cores | 15 | 239 | 6.8 s | None |

Findings 1 and 2 did not come again, but that says little for their fixes. The first needs a rare timing. For the second, seed 88006 queued only 1,950 submits, and so may not have reached the cap.

## The rehearsals

Twenty runs with 489 faults came first, on commits from 0d4a41f1 to 720a400b. They shared seven cores, two runs at a time, and the larger ones ran alone. No answer was wrong, and no state was split.
Their options were like those of the final runs, with `--edges` in seed 66018. These found something:

| Seed | What happened | Likely cause | Now |
|---|---|---|---|
| 66004 | With `silence_s=4`, a rack that was lost during an agent's restart was reported after 9.7 s | The manual allows 9 s more there, and the check does not | The check stays stricter |
| 66005 | Going on took 21.7 s after a rank was killed | One rank waited in a new subgroup that the dead rank had not made yet | 694f6782 mends it under `run`. Elsewhere the documented 20 s remain |
| 66006 | On 64 hosts with three tiers and ECMP, **one dead leaf failed both launches** 45 s later, with calls of 38 KB | The cores were full. Healthy links were already rated at 3 to 9%, nearly every step had a new version, and the leaf was learned cable by cable | Open. That fabric passed [on 20 cores](#the-repeat), but was not run on seven again |
| 66006 | Most ranks were then told only that a healthy rank had left | That rank gave up on its own clock, and its reason was not passed on | e84b35e8 is meant to mend it, but see finding 3 |
| 66008 | On 128 hosts, going on took 10.6 and 11.8 s | On full cores, `run` needed 9 to 12 s from the error to its next `compute` | Open |
| 66012, 66016 | With `silence_s=2`, going on took 15.6 to 17.5 s | An agent that got SIGTERM just after its root was lost waited 16 s for that root, and the reform waited for the agent | Partly mended by 32302be1. Seeds 66061 and 66074, which were picked to have that episode, took 4.5 and 8.4 s, but see finding 5 |
| 66016 | With `silence_s=2`, an error took 21 s, where the manual allows about 12 | A rack lost power as the group resumed after a restart. Its agents were back in 3 s without their ranks, and the group seems to have taken them for alive | Open |
| 66018 | Two pauses of one host, of 12.5 and 12.2 s and 0.4 s apart, failed a step, and that host was left out. The manual allows 27 s | `Pulse.silent_s` needs two questions after a wake, and the second may not have come in time | Open |
| 66018 | Going on took 22.9 s | A second host froze during the reform, and finding that out has its own 20 s | As the manual says |

Seeds 66006 and 66007 were stopped after 3 and 4 faults, so their schedules were not read back. Seed 66007 had 128 hosts and two launches, and needed 95 s for an episode.
That is why `--large` has one launch, fewer steps and more faults in an episode. The run of 256 hosts has static routes on two tiers, which we chose **after** seed 66006 had failed on three tiers with ECMP.
With 32 hosts on the same cores, that fabric passed 25 faults in seed 66009.

### Where the check itself was wrong

Another model read the last two changes. The first follows its proposal, but it did not read the final code.

- `short_calls_end`, which is new, reported 40 s for a barrier. The rank was blocked in starting a later call on a shared buffer, and noted several ends at once. Our first repair allowed 30 s for each of those calls,
  and the reader showed that a real 40 s would then pass. As it proposed, a callback now stamps those ends, and the limit is 30 s again.
- `spares_take_places` objected when a killed host came back as a new process and took its neighbour's place. Such a host is a spare. A process that stays may still not move.
- `late_ranks_told` timed an idle spare from when it began to wait, long before the job's end. It is now timed from the end.

`run_names_culprit` closes a gap of the earlier checks, which could not see errors in `run`'s own calls. On the kept record of seed 55102 it finds the false alarm that they missed.

## What was not covered

- The large run had 284 ranks and not 2,048, since only four hosts had eight. It had one launch, 72 steps and static routes on two tiers, with no PyTorch, spares or experts.
- Three tiers with ECMP ran with at most 64 hosts. The 256 hosts and PyTorch were not run again after the last two fixes.
- Everything ran on one machine, with one clock and one disk. A killed controller loses no unsynced writes there.
- The final runs had no `--edges`, tori, gateways, small relay buffers or groups inside one host.
- Under PyTorch, only plain collectives on three hosts were recorded, and not `Job`, DDP or `shrink_group`.
- Nothing checks the order that priorities promise, the fill of relay buffers, an error's typed fields, drains, checkpoints, damaged frames, late ranks, or a link that only trickles.
- A seed fixes the faults, but not the machine's timing.
