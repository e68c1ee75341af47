# The 44 limits that were added or eased

A reader, which was a model, listed every promise and test limit that was added or eased between 4ff020d and 0.5.0. A weaker promise is no fix, so another model took each one back to today's code.

| Outcome | Meaning |
|---|---|
| Restored | The first form holds again |
| Open | A system could keep the first form, and this one does not. The named test is expected to fail |
| Impossible | No system could keep it together with the other guarantees. The row has the argument |
| No loss | The change took nothing that a user had been promised. The row says why |

S is `silence_s`. Several arguments use one fact: until a host is heard again, a pause, a partition and a loss of power look the same.

| # | Commit | What was added or eased | Outcome | Test or argument |
|---|---|---|---|---|
| L1 | 2acef345 | Half a cable is of no use | Partly restored, else open | [An agent that may add routing rules joins the two halves](bugs/two-half-cables.md). Open without that right, without installed routes, and on separate rails: `test_steps_go_out_by_one_port_and_come_in_by_the_other` |
| L2 | a9b4ba4b | After a harmless slowing, the 30 s run from the loss of a host | Impossible for a late loss, else open | Take a step that is slowed to 40 s, inside its limit. It must finish, so at 30 s it has not failed. If a host is lost at 31 s, the history is the same until then, so the error comes over 30 s after the slowing. For a loss shortly before 30 s: `test_so_does_one_that_loses_it_just_before_they_end` |
| L3 | b996cf2c | `too slow` comes in 22 to 28 s, not 24 to 26. Past that, a step may finish while it moves | Open | The new range is inside the 30 s. But a spared step can still fail late: `test_a_port_that_all_but_stops_late_in_a_slow_first_step_fails_the_call_in_time` |
| L4 | b996cf2c | A round trip of over 5 s, or trouble from before a restart, fails a step inside its limit | Open | `test_a_call_that_keeps_to_its_limit_behind_one_finishes`, and `test_a_pause_of_the_restarted_host_as_a_long_restart_ends_costs_no_error` |
| L5 | a9b4ba4b | No 30 s behind a long queue | Restored | The exception was removed before 0.5.0. `tests/simulation/test_crawling_ports.py`. L4 is its cost |
| L6 | 67d6e63d | A step's limit grows with the steps that share a host | Impossible | Thirty steps of 1.5 s that share one port need 45 s of it. In any order the last ends after its old limit of 30 s, with no fault. So either a healthy step fails, or the limit grows |
| L7 | d12ae859 | `got no data through` comes in up to 25 s, not 24 | No loss | The figure describes a timer. The promise is the 30 s |
| L8 | a9b4ba4b | After several faults, ranks give up in 29.5 s, not 27.5 | No loss | As for L7. The later time lets longer pauses pass |
| L9 | a9b4ba4b | `fell silent; too slow` comes 22 to 33 s into the step | No loss | It comes at most 7 s after the host fell silent. From the slowing, it is L2 |
| L10 | 68381764 | While a rank is late, pauses may last only 24 s, and those under 4 s apart count as one | Partly restored, else open | Pauses that are 2 s apart pass again: `test_two_pauses_while_a_rank_is_late_cost_only_time`. Overlapping ones of 26.9 s failed in 2 of 44 simulated cases: `test_pauses_may_last_27_s_while_a_rank_is_late` |
| L11 | c7f6e635 | S grows by 9 s while an agent restarts | Open | [The wait of 22 s](bugs/power-loss-in-a-restart.md) is fixed. But the count of a silence still starts again with the resumption, so it can take 2 S + 3 s, which passes even the eased figure if S is over 6 s: `test_a_restart_does_not_start_a_short_limit_on_silence_again` |
| L12 | 720a400b | In a group of over 64 hosts, an agent that is held up allows its root 3 s more. S needs 1 s for every 256 hosts | Impossible; open with no test | The 3 s apply only while the listener is itself short of processor time. A healthy root that does not run for longer than S looks frozen, so keeping S fails healthy work on busy hosts. `tests/simulation/test_overload.py` has both cases, and an idle listener keeps S. The second limit is this design's: a tree of heartbeats would lift it. A test needs hundreds of real agents |
| L13 | ead9c069 | A dead process is noticed at once only if it had made the group | Restored, but for one call | `test_a_death_before_a_first_message_or_subgroup_is_not_taken_for_a_silence`. Open: `test_a_receive_from_any_rank_hears_of_a_death_within_seconds` |
| L14 | 63e7442c | In a small job, each group's sums may fill a relay's buffer | Partly restored, else open | Every job divides its buffers: `test_groups_that_are_solved_alone_divide_every_buffer_that_they_use`. Open until its replans end: `test_a_new_group_that_is_solved_alone_takes_only_what_the_others_have_left` |
| L15 | dd1807d2 | Frames grow with a large call, and one of over a million small frames is refused | Open | An agent that laid out frames as it went would need neither: `test_a_large_call_has_no_frame_over_its_relays_buffer` |
| L16 | dd1807d2 | A later call on the same buffer fails too. An agent that is refused memory fails the call that holds the most | Impossible; open with no test | A call that reads a failed call's output has no right input, so it can only fail or be wrong. A call whose memory is refused cannot run, and some call must give way. Partly open: [a cgroup's limit](bugs/cgroup-kills-agent.md) |
| L17 | f2150a4a | The guarantees hold except for the known issues | Open | Every test in the README's known issues. The sentence goes with the last of them |
| L18 | ce49b340 | After a loss, a part of the old schedule runs unverified | Restored | Each host verifies its part: `test_survivors_never_run_a_part_that_fails_its_check` |
| L19 | a9b4ba4b | With no controller, a submitted job's first short call of a kind is labelled after 1 s, and so is a call that has outgrown its schedule | Impossible | Both calls run, and are exact. Their own schedules are with the controllers, or unplanned. So they can wait, or run on another schedule, which must be labelled. Dropping the label would break the promise on fallbacks |
| L20 | b5267f0a | A job that has reformed since a backup cannot reform after its restore | Impossible for a part of the job, else restored | The silent ranks may have gone on in a generation that the backup lacks, so letting the rest go on could run the job twice. If every rank comes, that cannot be so: `test_a_job_that_has_reformed_since_the_backup_reforms_with_every_rank` |
| L21 | b5594f3f | Delete `origin` after every rollback | Restored, but for one case | Nothing is deleted now: `tests/control/test_snapshots.py`. Open: `test_a_launch_goes_on_once_though_its_hosts_caches_are_rolled_back_too` |
| L22 | 74fe8a15 | A restore empties every `--data`, and not only the others' | No loss | The last folder was always to be replaced by the backup. The old words let a copy mix with a crash's files |
| L23 | 8df83e2f | A lone controller cannot tell a foreign or old store. Revoke again after a restore. Growing voids grants | Partly restored; impossible; no loss | A foreign store is refused, unless 0.5.0 wrote it and so left no mark: `test_a_lone_controller_takes_another_clusters_data_only_if_told_to`. An old store of its own has the same bytes as a backup, which it must take. Revocations outlast a restore, except in `test_a_revocation_outlasts_the_loss_of_every_reason_to_wait_for_its_host`. Growing had always made a new secret |
| L24 | d7f553db | A closed subgroup's messages may be dropped | Restored | `test_a_parents_reform_hands_over_what_is_left_in_a_closed_subgroup` |
| L25 | e64b9f59 | Keep the buffers of messages and collectives apart. The largest side goes on only if it has half of the group | Restored; impossible | They may share a buffer: `tests/client/simulation/test_buffers.py`. A step may have returned on the missing majority while a smaller side knows nothing of its verdict, so that side cannot go on unasked. `min_size` asks for it |
| L26 | 907f8e36 | Once the program meets an exit's error, all of its messages fail | Open | `test_a_message_to_a_live_rank_follows_the_error_of_an_exit`. A fix must still tell the ranks that wait for a program which has given up |
| L27 | 4006f872 | A launch whose hosts are all silent keeps its name for a day | Impossible | A job keeps stepping with no controller. So hosts that have lost power look just like a running job behind a partition, and giving its name away would run the launch twice |
| L28 | c29442d7 | Close a subgroup before its parent reforms. After a restart, some subgroups need a controller | Restored; open | [The first is fixed](bugs/reform-and-used-subgroup-wait-for-each-other.md), with two cases left that have no test. The second: `test_no_unused_route_needs_a_controller_long_after_a_restart` |
| L29 | 87f70f36 | Keep checkpoints where all can read them. `run` raises if a rank is lost before it has looked | Impossible | If only the lost rank can read the latest checkpoint, nobody can load it, or know that it exists. The job can wait, raise, or go back in silence. It waits, and then raises |
| L30 | 176b6efd | Starting a call on a busy buffer can block | Open | `test_a_call_on_a_busy_buffer_starts_at_once` |
| L31 | c4e13da3 | `counted` may be unknown. Only `run` admits ranks | Impossible | Suppose that all hosts which know a step's verdict are lost. The rest have seen the same whether it committed or not, so either answer is wrong in one case. And outside `run` the library does not hold the program's state, so it cannot know whether a newcomer's is current. [More](state.md) |
| L32 | bd00bbce | Versions are deleted past a cap | Restored | `test_at_its_limit_the_leader_refuses_new_work_and_deletes_nothing` |
| L33 | Not traced | `max_gbps` counts bytes on the wire, and not the payload | No loss | The ceiling protects a link, which carries bytes on the wire. The script that still measures 2.83 times the ceiling counts zeros before they are packed. With noise it measures 0.99. Two real excesses are fixed: `test_so_do_the_first_calls_of_new_groups_that_need_over_ten_seconds` and `test_a_hundred_groups_with_small_calls_keep_to_it` |
| L34 | de4ef302 | The check's 10 s to go on leave out the time for which the driver holds back a survivor's agent | Impossible | Hold that agent back for 12 s. Its ranks cannot step without it, and an orderly restart may not evict them. So no step of the survivors comes in 10 s. Only that time is left out, and at most 22 s |
| L35 | 809402ac | The check accepts a short call's label after 1 s, not 5 | No loss | It follows L19, and only for a submitted job within 10 s of a fault that can hide the leader. A missing label is caught as before |
| L36 | 84ae5fff | The check accepts a label on a call of over 4 times its plan | No loss | Such a call runs on a schedule that was not made for it, so the label is true. The check also demands the label past 16 times |
| L37 | 9b1dc9f6 | No label is demanded inside one host. Sums of float16 may borrow | No loss | Inside one host no byte crosses a link, so no schedule could be better. Sums of float16 travel wider, so they are a call of another size, and that rule only accepts a label |
| L38 | f23b7d83 | `no_hang` exempts a waiting spare | Impossible | A spare waits until a host is lost, which may be never. Its wait is exempt only if it had no place 60 s before the wait ended |
| L39 | c1b7b0e1 | A spare is timed from the job's end. A restarted host may take another's place | Impossible; no loss | Nobody can be told of an end before it happens. A new process holds no shard, so it is a spare, and the check still compares each rank's shard with its place |
| L40 | 9c65044e | 30 s for each of the calls that were noted together | Restored | `short_calls_end` in `tests/promises/liveness.py` allows 30 s |
| L41 | 408c790b | A short call no longer outlasts a restart of 20 s with a pause of 14.5 s, or a port at 8% with a restart | Impossible; open | In the first, some host is away from 0 to 34 s. If the paused one never wakes, the error is due at 30 s, and until then the histories are the same. The bound of `test_a_short_call_has_no_time_for_both` is back at 30 s. In the second, the data needs only 12.5 s and the restart 1 s, but it failed on 8 of 8 courses: `test_a_short_call_outlasts_a_port_at_8_percent_and_a_restart` |
| L42 | ab53778a | A long step's two pauses last at most 27 s together | Open | Two of 14.5 s pass if they are 4 s apart: `test_a_long_step_outlasts_two_pauses_of_29_s_in_all`. Closer ones failed in 5 of 6 cases, once 31 s after the first began: `test_a_long_step_outlasts_them_if_they_are_close_together` |
| L43 | d5a17b1e | A slowed step lasts at most 10 times its plan | Restored | `pause_in_a_slowed_step` in `tests/simulation/healing.py` draws up to 50 s |
| L44 | 2b0b7cce | The blame beside a cut spine was expected to fail | Restored | `test_no_healthy_link_is_named_beside_the_cut_one` passes on its own seed. [Other times of the cut](bugs/healthy-links-rated-slow.md#beside-a-cut) were not run again |

## A tester's verdict

Another model, which wrote none of this, checked the arguments. It accepted L2 (for a late loss only), L19, L20, L23, L25, L27, L29, L34, L38, L39 and L41. These are therefore still open:

- L6: the example needs 45 s, but the rule allows 900 s. `test_steps_that_share_a_slow_port_end_by_their_own_limit`
- L12: the manual already allows that false alarm, so it excuses no longer wait. `test_members_that_are_late_themselves_keep_a_short_limit_on_silence`
- L16: a later call that only overwrites the buffer need not fail. `test_a_later_call_that_only_overwrites_the_buffer_does_not_fail`
- L31: admitting ranks only under `run` is a choice. It has no test, since a program has no call with which to ask for an admission.
- [The held heartbeat's last case](bugs/held-heartbeat.md): the frozen rank's agent lives, and could tell the relays.
