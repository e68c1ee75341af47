# Others heard only that a healthy rank had left

**How it showed.** In a recorded run on overloaded cores, by a model, one rank gave up at its own deadline and named the slow links. All others were told "rank 20 has left".

**Cause.** Its agent lagged, and tried to tell it of the step before reading its last message. The failed send ended the group first.

**Fix.** The agent looks at that message before it words the verdict.

**Test.** `test_a_step_that_finds_a_client_gone_learns_why_before_the_agent_has_read_it`. The cause comes from reading the code; the recorded run was not repeated.
