# A rank that waited for a first message never heard of a crash

Found by a tester, a model that had written none of the code. It held up the others' reform until the arrival timeout.

**Cause.** The exit had ended the group's collectives, so nothing was left to tell it that its sender had failed in one.

**Fix.** As for [the pipeline](first-message-cascade.md). A collective that fails ends the process's messages at once, through
`Channel.on_failure`.

**Test.** `the_sender_of_a_first_message_fails_in_a_collective` in `tests/client/simulation/test_messages.py`.
