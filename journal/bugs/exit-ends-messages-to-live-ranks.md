# After the error of a rank's exit, messages to live ranks fail too

A model found it among the [eased limits](../eased-limits.md). It is open.

**Cause.** The error ends all of the process's messages on purpose, so that ranks which wait for it hear at once.

**A try that was undone** failed only the messages that need the rank that left. The bug's test passed, and `test_a_send_just_after_a_failed_receive_is_refused_and_hides_nothing` failed,
which guards against [a wrong `counted`](isend-after-failed-receive-says-counted.md). And nothing would tell a rank that waits for a program which has caught the error and given up.

**Test.** `test_a_message_to_a_live_rank_follows_the_error_of_an_exit` is expected to fail.
