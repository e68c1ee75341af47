# After a relaunch, a subgroup's receive rolled the job back

A tester, which was a model that had written none of the code, found it in the first fix of [the rule for
newcomers](newcomer-after-barrier.md). 0.3.0 did not have it.

**How it showed.** Every rank kept a receive open, or was in one when a host died. All were still newcomers after 20 steps, and
loaded the checkpoint again.

**Cause.** Any receive, however late, might have been the state's. That doubt costs one more copy if there are keepers, but it
loses steps if there are none.

**Fix.** If all are newcomers, a receive that has not raised is ignored, and the sharing is over once a collective counts after a
broadcast or a receive. Ignoring all of them would miss a checkpoint that one rank loads and fails to broadcast.

**Test.** `a_receive_stays_open_beside_the_steps` and `a_later_step_fails_in_its_broadcast` in
`tests/client/simulation/test_programs.py`.

**What is left.** The rule reads a program's calls, not its intent. One that shares a checkpoint in turns of broadcasts and other
collectives, or whose steps have only messages, should pass `has_state`.
