# A rank's lack of memory in a dispatch was once not named on every rank

**Open.** `test_a_failure_between_two_steps_is_told_to_every_rank` failed once, in a full run at 3de19ce6. It did not print the errors, and the agents' logs were not kept.

**Tried.** None of these failed: 7,800 repeats on crowded cores, 120 with random delays in the client, 865 with the agents stopped at random, and 16 runs of its file side by side.

**Cause.** Unknown. One guess, from reading: the rank sends its reason and hangs up at once, and `last_words` in `agent/clients.py` looks at only the first message that waits.

**Test.** That test now shows the error that does not match.
