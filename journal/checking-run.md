# Checking `run`

## The problem

`timeweave.run` and launch ids replaced `reform(admit=True)`, on which [the recorder](promises.md) and 17 reproductions of earlier bugs were built.
They had to move to the new calls without getting weaker, and the new promises needed checks. A model that wrote none of the product's code did this, and judged the records.

## What is promised, and how it is checked

The list comes from the project's brief and from the manual. A name with no file is a check in `tests/promises/states.py`.

| Promise | Check |
|---|---|
| All ranks have one state at each step, a rank that was copied to among them | `one_state_a_step`: a digest at each `compute`, and before and after each `apply` |
| `apply` runs once for each step that counts | `applied_once`: the state counts its own updates, and no two attempts at a step have the same update |
| A step is `compute`, one commit of the whole launch, and `apply` | `only_whole_steps_count` |
| The arrays that a program passes in count only in the first generation | The first two checks: a restarted process passes in random arrays |
| A rank that was left out holds nothing, and a part counts only when it is whole | The same, and `tests/recovery/test_second_faults.py`, which kills a host during the copy |
| Two groups of one launch never both go on | `one_group_goes_on`, `safety.reform_agrees`. After a restore: `tests/recovery/slow.py` |
| `run` returns at its last step, with one state | `one_state_at_the_end` |
| A rank that comes back after the end is told so, and no other is | `late_ranks_told`: every record ends with a host down. Under a later leader: `slow.py` |
| A second launch is never admitted, and keeps no replacement out | `second_launch_stays_out`, `liveness.everyone_rejoins`: one with the same name and ranks tries throughout |
| Admitting a rank evicts nobody who has only paused | `harmless_faults_cost_only_time`, `tests/recovery/test_admission.py`, `slow.py` |
| An error in 30 s and going on in 10 s, for `run`'s own calls too | `liveness.reported_in_time`, `liveness.survivors_go_on`, `commits_end_in_time` |
| Any failure ends the generation's subgroups | `slow.py`, and `--subgroups` |
| A checkpoint is loaded at the start, and not at a reform | `tests/recovery/test_relaunches.py` |
| A program that only shrinks keeps working, and nobody enters its group | Every earlier check, and `safety.reform_admits_nobody` |

These promises are left to the tests of those who wrote the code: the read-only state in `compute`, refused calls in `apply`, `StateError`, loading a checkpoint when all holders are lost,
`min_size`, the errors of the removed calls, and the same bits under deterministic algorithms.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| `run` hides `counted`, `committed_step` and `unreceived` | Each job is two launches on the same hosts. One is under `run`. The other shrinks by itself, and starts again once healed. It doubles the ranks | Tapping `run`'s private reform would record what no user sees. A separate run for each would double the time |
| `run` needs its number of steps, and nobody knows how long the faults will take | Four steps a fault, and a job that is ahead makes more calls in a step. So one launch meets every fault | A new launch at each end would never show one state after 200 faults |
| Reproductions that made a planned reform | The job is held in `apply` just before a real admission | Two keep the private `_reform(admit=True)`, since they need 10 and 30 reforms with nobody to admit |

A second recorder had faults that this one lacked: of an agent without its ranks, and of a rank without its agent. They are now `--processes`.

## Planted bugs

`tests/promises/test_states.py` doctors a right record in 22 ways, and each check must catch its own. These bugs were also planted in the product, and run on 8 real hosts.

| Bug | Faults | Caught by |
|---|---|---|
| Step 7 is applied twice | 4 | `applied_once`, `one_state_a_step` |
| `apply` runs before the commit has ended | 5 | `only_whole_steps_count` |
| A copy of the state arrives changed | 4 | `one_state_a_step`, `applied_once`, `one_state_at_the_end` |
| Launch ids are ignored | 4 | `second_launch_stays_out`, but only after two repairs of the recorder, below |
| A late rank is not told, as before that was built | 22 | `late_ranks_told`, `no_hang` |
| A failed commit is always applied | 8 | **Not caught**: no fault fell into a commit |

Few faults do. Only four commits failed in the first two records, and one of them counted. The next step is a mode whose steps are little but their commits.
Until then, that case rests on the client's simulator, and on two tests of `test_second_faults.py` that kill a far agent as a step commits.

## The records

All ran on 8 hosts with three controllers, and 11 ranks in each launch. They shared three cores with each other and with other tests, so those were overloaded throughout.

```sh
python -m tests.promises run out/a --hosts 8 --faults 200 --seed 1 --messages
python -m tests.promises run out/b --hosts 8 --faults 70 --seed 3 --processes --subgroups --messages --brief-s 14
python -m tests.promises run out/c --hosts 8 --faults 130 --seed 5 --messages --subgroups
python -m tests.promises run out/d --hosts 8 --faults 45 --seed 6 --processes --subgroups --messages --brief-s 14
```

| Record | Product | Faults | Steps of `run` | Collectives | Wrong answers or split states | Other violations | Longest wait for an error | Longest to go on |
|---|---|---|---|---|---|---|---|---|
| a | 7ace231 | 201 | 840 | 3,393 | 0 | 2 | 23.5 s | **14.4 s** |
| b | 0be6e67 | 72 | 320 | 1,337 | 0 | 9, of which 3 are one failure | 24.6 s | **13.1 s** |
| c | 1daef08 | 132 | 560 | 1,915 | 0 | 1 | 23.2 s | **10.2 s** |
| d | 1daef08 | 47 | 220 | 827 | 0 | 0 | 23.0 s | 9.0 s |

In each, one launch met every fault. Nine ranks ended with one state, and the two that came back later were told that the job had ended. Only c and d had a second launch that could meet the first.
Two more tries gave no evidence: one was stopped to repair the recorder, and in the other a starved cluster never got to its first fault.

Of 87 other reproductions of earlier bugs, 85 were right, on four commits from 0be6e67 on. Two gave no verdict on the overloaded cores:
one of 1,000 subgroups, and one of a paused follower.

## On the last source

These ran on dcd2936, each on five cores of its own, with `--hosts 8 --faults 40`. Each launch made 200 steps of `run`, and ended with one state in which each was applied once.

| Flags | Faults | Collectives | Violations | Longest wait for an error | Longest to go on |
|---|---|---|---|---|---|
| `--seed 11 --messages --subgroups` | 43 | 721 | 0 | 23.2 s | 7.4 s |
| `--seed 12 --processes --subgroups --messages --brief-s 14` | 41 | 743 | 0 | 22.8 s | 8.2 s |
| `--seed 13 --ecmp --experts` | 43 | 469 | 0 | 23.0 s | 4.0 s |
| `--seed 14 --restarts --messages` | 41 | 489 | 0 | 16.8 s | 6.3 s |
| `--seed 15 --torch --controllers 5` | 43 | 2,286 | 0 | 23.0 s | 5.0 s |

## What the first four found

- **A new group can wait for ever for a schedule that has been collected.** A pair of ranks inherited an old subgroup's direct schedule 9 s after the controllers had collected it.
  The fetch was refused again and again, the pair's own schedule was held back behind it, and a step failed after 28 s with no fault in force. Only a long job has enough versions.
  Four short reproductions with `schedule collect` did not show it. Since 87f70f3 a group gives such a schedule up.
- **Going on can take over 10 s.** Three times a reform waited for an agent's orderly restart of 10 s, beside a kill. Once a second host died during the reform, and once the root was unplugged.
  And under `run` a new set of hosts waits for the planner twice in a row: for the direct schedule that compares the digests, and then for the program's first call. That first wait took 5.6 s once.
- **An error named a healthy rank.** A host was cut off for 18 s while an agent restarted, and the held call took 9 s more. Ranks that were blocked behind it were then late for a message.

## Wrong guesses

- The first port dropped the fallback to an error's own `counted` after a refused start, and so reported a missing verdict. It is back.
- `fallbacks_labelled` objected to a label that is right. A call may borrow a version that has served a call of another size, and `run`'s unrecorded comparison is such a call.
  The first excuse for it passed any false label on a direct schedule under `run`, as a reviewing model showed. It now needs a fault that hid the leader.
- The second launch had a credential of its own, under which its name was another, so it never met the first. It also died and came back with the real rank. The planted bug showed that.
- The second launch also ended for good once both of its hosts were killed at once, early in the first record. It is now started again, and the check fails if it has stopped trying.
- A record whose driver had given up before its first fault had no violations. It now has one.
- The port of the waiting launch first put it under `run`, which has other names than `connect()`, and then on a plain `connect()`, which is never admitted anyway. A reviewing model caught the second.

## With packing, spares and a short limit on silence

A model that wrote none of those recorded 341 faults in nine launches on 8 hosts. No answer was wrong, but four things went badly:

- A slow orderly restart soon after a crash on the same host was taken for a death. 844b86ff mends that.
- A root that was cut off briefly blamed healthy hosts, and one of them was left out.
- With a limit of 2 s, a freeze during another agent's restart was reported after 22 s.
- Going on took 22 to 26 s when an agent, a rank elsewhere and the leader died together. A leader remembers deaths only for its term, and a rank reports its agent's crash once, so the
  new leader takes that agent for paused. Having the ranks repeat the notice cured six simulated cases, but has not run on a testbed, and is not merged.

Another model then recorded 161 faults and 4,504 steps in five launches of 151efea0, with seeds 9101 to 9105, and found no violation. None of those five had `--processes`, which had shown the last fault.

## A false alarm of the random stories

Seed 233 on 94b63813 reports "a step that counts was not applied". A rank whose agent had crashed came back three generations later, applied the step that it had missed, and then copied the later state from the others.
The check took that late `apply` for proof that the rank had never left. Its state had the right digest, and all other checks held. Seed 116 gave the same words once on a later tree. It no longer does, and was not looked into.
