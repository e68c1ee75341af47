# Two pauses with under 2 s between them failed a call that had time

Models saw it once on real processes, and often in simulations. In 0.7.0 the tests accepted the error, though the manual promised otherwise.

**Cause.** The proof that all hosts were alive between the pauses reached a member only when it next asked, once a second. The root also did not deny the first pause while frames to that host
were still unanswered. And a host counted its own pause as time in which its peers were deaf.

**Fix.** When a proof that was over 8 s old is renewed, the root tells all members at once, and they tell their ranks. It also sends proofs to a paused host, which finds them as it wakes.
An agent that has stalled asks its ranks for a sign of life again after 10 ms, and leaves its own stall out of a peer's deafness while some host is silent.

| Story, with an ample `timeout_s` | 0.7.0 | Now |
|---|---|---|
| A member's 14.5 s, and 0.5 s later the root's, in a long step | Fails | Passes on 24 of 24 courses |
| One host's 12 s twice, 0.6 s apart | 23 of 24 | 24 of 24 |
| Any two hosts' 14.9 s, 0.2 s apart, with no queues | Not run | Passes |
| A pause 0.5 s after a long restart | Fails on some courses | Fails on 8 of 24 |
| The root's pause first, 0.5 s apart, behind queues of 0.5 s | Fails | Fails |

**Cost.** One more message to each member after a long silence, and one every 2 s to a paused host.

**What failed.** Always leaving an agent's own stall out of a deafness put off the error of a real cut, from 35 s to 41.5 s, as a second tester found.
Telling all members after any silence of 3 s added orders behind full queues, where such silences are usual.
On a way so thin that questions are spaced out, the orders failed one history on 10 of 12 courses, against 2 without them, so none is sent there. Dating silences by the proof of life alone was not built:
that proof is one-way, so a host that sends but does not hear would have gone unreported beside a stall.

**Left.** A gap that is shorter than a round trip through the queues shows nothing. Pauses that overlap for over 27 s look like [two hosts that are gone](two-pauses.md).

**Tests.** `test_it_outlasts_them_if_they_are_half_a_second_apart`, `test_on_ways_with_no_queue_a_fifth_of_a_second_is_enough` and `test_two_pauses_of_12_s_that_are_under_a_second_apart_cost_only_time`.
These are expected to fail: `test_so_is_half_a_second_after_a_pause_of_the_root_in_a_long_step`, `test_a_pause_just_after_a_long_restart_costs_only_time`,
`test_pauses_may_last_27_s_while_a_rank_is_late` and `test_two_pauses_of_nearly_fifteen_seconds_each`.
