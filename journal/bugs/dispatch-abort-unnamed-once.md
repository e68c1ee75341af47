# A rank's lack of memory in a dispatch was once not named on every rank

**How it showed.** `test_a_failure_between_two_steps_is_told_to_every_rank` failed once, in a full run at 3de19ce6. It did not print the errors, and 8,800 repeats by itself all passed.

**Cause.** Forcing each order found two ways to lose the name. Which of them struck in that run is not known, but only the first fits that test's messages.

1. A process that holds 256 shared arrays gets ordinary ones from `empty`, which can happen late in a full run: one test of reforms alone leaves over 220. The rows are then staged before the first step, and the rank's own error was "no shared memory for dispatch: ", with no rank, cause or fields.
2. An agent that found a client gone looked for its reason only in the first unread message, and took no notice of `LastWords`.

**Fix.** That error names the rank and the cause, and has the fields. The agent looks at every unread message.

**Test.** That test with rows that are not shared, and `test_a_step_that_finds_a_client_gone_learns_why_before_the_agent_has_read_it`.
