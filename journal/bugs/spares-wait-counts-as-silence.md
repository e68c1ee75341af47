# Beside a spare, an orderly restart failed a step and blamed a healthy rank

**Found by** a tester, which is a model, in a record of faults. With `silence_s=6`, a launch's first restart of an agent failed a step within 0.3 s in 2 of 5 launches. 0.5.0 has it too.

**Cause.** While a group resumes, the controller gives its members `silence_s` to come, from the meeting's oldest arrival. That was the spare, which had waited since the launch.

**Fix.** The time runs from the first arrival on a member's host that is no spare. The first fix went by the host alone, and another tester showed the same failure with a spare process beside a member.

**Test.** `test_a_spares_wait_does_not_count_as_a_members_silence_in_a_restart`.
