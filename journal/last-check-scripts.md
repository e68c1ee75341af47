# The last check: the reporters' scripts

The models that found bugs in earlier releases each left a script that shows the bug and states the right outcome. Those scripts are not part of the project.
A model that had written none of the code ran them on 0.5.0. It then made the one fix below, so it is not an independent judge of that fix.

Unless a row says otherwise, each ran once at 0d4a41f1, up to 15 at a time on six cores. Samples showed those cores 30% to 100% busy. No failure was run again to get a pass.

## Counts

| Subject | Scripts | Right as written | Use a removed call, and their port is right | Differ by design |
|---|---|---|---|---|
| Calls | 10 | 10 | | |
| Deadlines | 29 | 28 | 1 | |
| Groups | 26 | 14 | 12 | |
| Jobs | 16 | 15 | | 1 |
| Messages | 10 | 9 | 1 | |
| Networks | 7 | 6 | | 1 |
| Recovery | 4 | 2 | 2 | |
| The store | 16 | 16 | | |
| PyTorch | 25 | 25 | | |
| All | 143 | 125 | 16 | 2 |

Another 22 runs used the variants that the scripts describe, such as a freeze in place of a cut. All were right.
So was the trial of deterministic sums: no bit changed in 66 rounds on six hosts, while an uplink fell to 10%.

## The two that differ by design

| Script | What it saw | Why |
|---|---|---|
| `steps_exceed_max_gbps` | A payload of 2.85 times the ceiling, where 0.4.0 gives 0.99 | It sends zeros, which pack, and the ceiling now counts bytes on the wire. By the kernel's counters the same case gives 1.00, and with noise it gives 0.99. The changelog has the upgrade step |
| `two_one_way_losses_fail_step` | The step fails after 25 s, as was reported of 0.4.0 | The promise changed, and not the code: a cable is dead if either direction is. Its control is right |

## Packing made some passes empty

Most scripts send one repeated number, which now packs to a third. So a bond passed at 0.74 times its lower bound, a step that was meant to take 13 s took 4,
and a slowed step finished before its host was lost. Such a pass shows nothing, so these ran again.

| How | Result |
|---|---|
| `bonded_ports`, with noise | 1.16 times the bound, against a limit of 1.3 |
| `two_ports_one_subnet`, with noise | 1.08 times the bound, against a limit of 1.6 |
| 17 runs of the scripts with large, timed payloads, unchanged, on a copy of the code that never packs | All were right. The step of 13 s outlasted its two pauses |

## Ports

These scripts call `reform(admit=True)` or read `newcomers`. Their ports in `tests/recovery` use `timeweave.run`, and all passed. CI does not run `slow.py`.
The five with a star also passed as copies that only call the private `_reform` and do not read `newcomers`, with their own faults and limits.

| Script | File | Test |
|---|---|---|
| `planned_reform_evicts_paused_rank`\* | `test_admission.py` | `test_a_process_that_is_stopped_for_ten_seconds_stays` |
| `planned_reform_evicts_waking_host`\* | `slow.py` | `test_so_it_does_thirty_times_over` |
| `reform_during_restart`\* | `slow.py` | `test_a_rank_whose_agent_restarts_during_an_admission_stays` |
| `busy_rank_left_out`\* | `slow.py` | `test_a_busy_rank_stays_though_the_root_has_frozen` |
| `left_out_step_forgotten` | `slow.py` | `test_a_rank_that_was_left_out_for_300_generations_gets_the_state` |
| `stale_exit_fails_restart` | `slow.py` | `test_the_exit_of_a_process_that_was_replaced_long_ago_fails_no_restart` |
| `replacement_hides_dead_rank` | `slow.py` | `test_a_replacement_does_not_hide_a_dead_rank_from_an_old_subgroup` |
| `left_out_message` | `slow.py` | `test_a_message_counts_at_both_ends_though_one_is_left_out_and_comes_back` |
| `relaunch_never_has_state` | `test_relaunches.py` | `test_a_relaunch_does_not_go_back_to_its_checkpoint_at_a_reform` |
| `one_process_launch_forgets_name` | `test_relaunches.py` | `test_a_launch_of_one_process_starts_again_under_its_name` |
| `waiting_launch_evicts_running_one`\* | `test_relaunches.py` | `test_a_launch_that_waits_for_its_name_leaves_the_running_one_alone` |
| `newcomer_after_barrier` | `test_second_faults.py` | `test_a_host_dies_when_the_new_rank_has_made_only_a_barrier` |
| `newcomer_subgroup_broadcast` | `test_second_faults.py` | `test_a_rank_dies_in_the_new_ranks_first_broadcast_in_a_subgroup` |
| `newcomer_half_counted_call` | `test_second_faults.py` | `test_a_host_dies_while_the_state_is_copied` |
| `counted_newcomer_applies_twice` | `test_second_faults.py` | `test_a_new_ranks_agent_crashes_as_its_first_step_commits` |
| `left_out_rank_applies_stale_sum` | `test_second_faults.py` | `test_a_rank_that_was_left_out_does_not_apply_its_old_update` |

## The reporters' recorder

It makes random calls, messages and subgroups on 11 ranks of 8 hosts under random faults, checks every result with NumPy, and then judges the record.
Its port admits ranks through the private calls that `run` uses, and drops the check of `newcomers`.

| Seed | Faults | Calls | Messages | Findings |
|---|---|---|---|---|
| 1 | 60 kills and restarts | 1,535 | 6,012 | Going on took 20 s three times, against its limit of 10 s. The port also crashed four ranks, as it lacked the upgrade step for `counted`. One of those crashes set off two more alarms |
| 2 | 63 harmless ones, with ECMP | 1,281 | 5,863 | None |
| 3 | 45 of all kinds | 935 | 3,712 | Going on took 19 s once |
| 4 | 26 freezes, cuts and others, with ECMP | 468 | 1,749 | None |

No result or verdict was wrong. The four slow recoveries had two causes.

**A regression, fixed in 6294ebd3.** A rank and the leading controller died, and during the election an agent crashed whose rank was already in `reform()`.
A new leader waits 20 s for a host that it has not heard, since that may be a pause. A rank repeated the news of its agent's crash only if the crash had been its call's failure.
Now it does so too if the agent ends unannounced during the reform. A script of just that case took 5.9 s on 0.4.0, 21.3 s before the fix and 4.9 s after it, in one run each.
By the code, the wait remains if the whole host dies in that moment, or if the agent dies between the rank's error and its `reform()`.
Another model read the fix, and found one narrow cost: an orderly stop that closes a socket before its greeting is taken for a crash, if the leader changes too.

The first try read the agent's last words as soon as the connection broke. That took them from an interrupted reform that had already been admitted, and a simulated test caught it.

The fix's guard test, an orderly restart at the same moment, failed without the fix as well. The next agent's first heartbeat ended the leader's wait 10 ms before the rank
found that agent, and a healthy rank was left out. Ranks now get 2.5 s for that. Both tests are in `tests/client/simulation/test_unseen_crash.py`.

**Still open.** If a rank dies before it has made a new route or subgroup, a first message or call there fails only after 20 s of silence, and the others' reform waits for that.
It is within the promised 30 s, and `first_message_cascade` takes the same 19 s on 0.4.0. 694f6782 ends that wait for subgroups under `run`, but not for messages.

## After the last fixes

At 6294ebd3, the recorder's seed 1 ran with the mended port, and found nothing in 59 faults, 1,938 calls and 7,093 messages. It was stopped after 241 s of 300, to free the machine.
Its timing differs from run to run, so that does not show that the open wait is gone. Eight scripts on groups were right there too.

These ran at f53da6b7, the final source, on six cores that other runs shared and that were full.

| What | Result |
|---|---|
| The 127 scripts that need no port | The same 125 were right, and the same two differed |
| The ports of 9 of the other 16: all of `slow.py`, and the five copies | All passed. The other seven ports are part of CI |
| 7 of the 22 variants | All were right |
| The bond, one subnet and the ceiling, with noise | 1.14 and 1.08 times the bound, and 0.99 of the ceiling |
| Deterministic sums | No bit changed in 43 rounds |
| The fixed regression | Going on took 3.9 s |

The other 15 variants, the runs without packing and the recorder were not repeated there.

## At scale, and not run

Other models ran these, and reported the results.

| Case | Commit | Result |
|---|---|---|
| A herd of 1,024 hosts connects and makes a barrier | f53da6b7 | Right in one run on 32 cores, with a barrier of 8.6 s. At about 720a400b on five cores, 512 hosts passed, and 768 and 1,024 failed with a starved root |
| A herd of 256 hosts with late peers, on five cores | About 720a400b | Right, though its all-reduce took 19.8 s |
| `every_rank_connects` | About 720a400b | Right with 64 hosts. With 256, only its port `benchmarks.launching` ran, and passed three times of three on 32 cores |

Only one script's control was run.
