# A rank's exit failed messages between two others

A tester, which was a model that had written none of the code, found it. It was a regression.

**How it showed.** Rank 0 had a receive from rank 2 open, and never waited for it. Rank 2 closed, and a message from rank 1 to rank 0 failed.

**Cause.** Any transfer that needed an ended route failed all of its process's messages.

**Fix.** After an exit, only the transfers on that route fail. The rest do once the program waits for one of those or sees its error, so
that a rank which is held up by a crash still tells those who wait for it.

**Test.** `test_an_exit_fails_other_messages_only_once_the_program_has_met_its_error` in `tests/client/simulation/test_lost_agent.py`.
