# 37 places where the documents disagreed, or promised less than was asked

A model listed them from the manual of 0.5.0. Another compared each with the manual, the source and the tests of 0.6.0, by reading. *Open* means that the README's known issues had it then,
and a *limit* is one that the manual states and that stays.

| | What was said | Outcome |
|---|---|---|
| 1 | The 30 s run from a fault, and a slowed step may finish later | Limit. A healthy step can take over 30 s, so the time cannot run from the call |
| 2 | A slowed step that then loses a host has 30 s from the loss | Open: `test_so_does_one_that_loses_it_just_before_they_end` |
| 3 | An idle group notices no freeze | Limit. No collective is under way |
| 4 | A rank that does not call is reported at the arrival timeout | Limit, since the program sets that timeout. Opposite orders now fail early in simple PyTorch programs, and are otherwise open: `test_calls_in_opposite_orders_fail_in_30_s_whatever_the_timeout` |
| 5 | A distant rank of a mesh never hears of a loss | [Fixed](mesh-rank-never-hears.md) |
| 6 | Two errors come minutes late | Open: `test_a_harmless_slowing_hides_no_later_cut` and the row after it |
| 7 | A sharded job or a spare waits 300 s, and a silent launch keeps its name for a day | Limit. The call has failed by then. The wait is for a replacement, and `rejoin_timeout_s` sets it. A second launch under the name fails at its arrival timeout |
| 8 | `OutcomeUnknown` and `discard` | Limit. A rank that is cut off before the verdict cannot know it. It raises, so nothing is silent |
| 9 | Float sums are exact for one version, and `combine` rounds at each hop | Limit. "Rounded once" is said of the reductions. `reproducible` and `wide` give the rest |
| 10 | Some failed calls' outputs are not marked | Limit for a buffer that is also the input, which must survive. Open under PyTorch: `test_a_failed_calls_output_is_marked_though_another_reads_it` |
| 11 | A closed subgroup's messages are dropped | [Fixed](closed-subgroup-drops-message.md) |
| 12 | A message and a collective on one buffer are not ordered | [Fixed](messages-bypass-buffer-guard.md) |
| 13 | `apply` can run twice | The manual agrees with itself now. [Its own entry](sharded-apply-runs-twice.md) has the bug |
| 14 | A `Job` keeps a failed pass's gradients in a wrapped model | [Fixed](wrapped-model-unseen.md) |
| 15 | No encryption of frames, and a grant restricts no hosts | Limit. Neither was asked for |
| 16 | A restarted majority waits for all, and a lone controller cannot tell an old or foreign disk | The wait is a limit: without it one old disk loses an acknowledged schedule. [Foreign](lone-controller-takes-foreign-store.md) and [old](snapshot-goes-on-twice.md) disks are fixed |
| 17 | A launch goes on twice after a snapshot | [Fixed](snapshot-goes-on-twice.md), unless [the hosts are rolled back too](copied-cache-goes-on-twice.md) |
| 18 | Unused versions are deleted, and pins are set aside | No version that was given out is deleted now. A pin gives way only while its links are slow, dead, drained or gone |
| 19 | A trimmed schedule is checked host by host | Limit. The whole was verified, each part is again, and it is labelled |
| 20 | Agents keep a schedule's paths, and not its times | Limit. Following the plan blindly is what overflows relays |
| 21 | Short calls, near sizes and nearly finished flows are not labelled | Limit. The first two are the usual answer with no overload. The third is within a tenth of its bound |
| 22 | `verify` skips the service's message costs | [Fixed](streams-had-no-message-cost.md) |
| 23 | The exact solver's 16 hosts, 5,000 hosts in a collective, and `--time-limit` | Two limits. Groups that are planned on their shares pass the time limit, which is open |
| 24 | A slow relay or a tiny buffer is slow, and sockets hold more | The times are limits. The sockets' frames are open |
| 25 | Jobs or groups can overfill a relay | Excess frames are dropped and sent again. Partial sums are open: `test_a_new_group_that_is_solved_alone_takes_only_what_the_others_have_left` |
| 26 | No step survives its host, or barely working links | Limit: the step reports its failure. The harmless faults that fail steps are open |
| 27 | Frames cross drained or capped links | [Frames now leave in seconds](ecmp-ignores-drain.md). Acknowledgements, and many groups past `max_gbps`, are open. `survey` floods on purpose |
| 28 | 65,535 ranks in a call, but 32,768 in a launch | The words were wrong, and both pages now give the launch's limit |
| 29 | Overlapping pauses may last 27 s, but some shorter ones fail | Open: `test_two_short_cuts_that_overlap_cost_only_time_too` and its neighbours |
| 30 | A rank's death before its first message takes 20 s | [Fixed](death-before-first-message.md). A receive from any rank is open: `test_a_receive_from_any_rank_hears_of_a_death_within_seconds` |
| 31 | Errors blame healthy ranks | Open, under "Misleading words" |
| 32 | After a restart, a receive from any rank needs a controller | Narrowed, and open: `test_no_unused_route_needs_a_controller_long_after_a_restart` |
| 33 | A restart is a slower step, with no conditions | The guarantee links to its three conditions |
| 34 | `bench` checks every byte | True of the default payload. The same page gives the exception |
| 35 | Rows come by rank, or by host | Both are right. DeepEP's interface asks for the order of ranks, and `dispatch` does not |
| 36 | Choosing routes needs static routes | The README's words were wrong: small clusters learn their routes |
| 37 | The fault check allows 10 s to go on, and no guarantee does | It is the check's own target, and no promise. Slow recoveries are open |

**A fallback's label.** It no longer depends on the 32 ended groups that a host remembers: see `test_a_larger_groups_direct_schedule_stays_outdated_however_many_groups_end`.
The one false label, on a short call just after a resumption that had waited for the controllers, was not reproduced. The source labels a short call only if it runs on a larger group's direct schedule,
or if no controller has answered and the submitted job's own schedule might have served it. The manual gives both, and the second fits what was seen.
