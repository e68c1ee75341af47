# Behind a long queue, the verdict came late

Found in the simulator, and then on real agents by a tester, a model that had written none of the code. With the root's port at 12 to 25 KB/s, the other ranks
had their error after 33 to 38 s. 0.3.0 has it too.

**Cause.** The verdict, and the heartbeats that date a trouble, waited up to 19 s behind the step's frames.

**Fix.** Both ends of a way see its queue in their own heartbeats. A round trip of over 5 s, on a way whose rate cannot explain it, is a trouble that each
end times by itself (`Lookout.jam`). Behind a shorter queue the root decides up to 2 s sooner.

**Failed try.** Deciding up to 7 s sooner did not get the verdict through in time. It also [failed steps whose port had healed](healed-queue-fails-step-early.md).

**Costs.** A step behind such a queue fails, even if it might have finished. With a port at 5% both ways, a tester saw 7 of 10 real steps fail so, far inside
their limit. The code before failed there too, but later.

**What that left.** Of 300 simulated calls behind ports at 10 to 80 KB/s, 47 failed late before and 15 with this fix, most of them of two steps. With stalls and restarts as well,
about 1 in 6 stories of a port at 1% is still late, mostly by under 2 s; story 9180 of `tests.simulation.timed` is by 23 s.
That one was in time before: its port hides a host as a pause would, so the rerun is spared, and then starves. On real agents the same tester saw one error after 36 s, and a root's port at 1.3% or 2.5% tell the others after 33 to 35 s.

**Test.** `test_hosts_that_no_verdict_can_reach_in_time_keep_the_deadline_themselves` in `tests/simulation/test_healing.py`.

## One date for a call

Each trouble had its own date, and its own rule for being spared. In 2b0b7cc `agree/pace.py` gives a call one date, through both steps and any restart, and each host times a trouble of that date by itself.
`test_a_call_of_two_steps_behind_a_crawling_port_fails_in_time` and `test_nor_does_one_whose_rerun_starves_behind_a_crawling_port` now pass.

| Seeds 1000 to 1119, on which it was not tuned | 91d8843 | 2b0b7cc |
|---|---|---|
| `tests.simulation.crawling`: late errors | 12 | 1, by 1.4 s |
| The same: steps failed inside their limit | 1 | 2 |
| `tests.simulation.timed` with only `slow_down` as its fault: late errors | 13 | 2, by under 2 s |

**What that left.** Those, and 12 of seeds 0 to 149 of the second kind, of which 39 and 111 failed after 53 to 55 s shortly before that commit.

The client's one timer has since ended the second kind: seeds 39, 111 and 1000 to 1059 all fail in time. In the one late story of the first kind, old news of progress came out of the queue and moved the call's date past the slowing.
The date now stands still while the queue lasts. That story fails in time on all 24 courses, and 29 others with a step of 12 s end as before.

**Open.** Steps that fail inside their limit: `test_a_call_that_keeps_to_its_limit_behind_one_finishes` is expected to fail.

**Cost.** A status has three more fields, and the root's answer two. Four simulated cases that had passed then [failed one assertion each](healthy-links-rated-slow.md#beside-a-cut).
