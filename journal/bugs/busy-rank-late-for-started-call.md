# A rank that had started its call was reported late

A tester, which was a model, showed it with a rank that held Python's lock for 35 s after it had started an all-reduce.

**Cause.** A thread of the rank sent the second step, once the first was held.

**Fix.** Both steps go to the agent at once. It begins a queued step only when it holds the one before, so the second still reads whole data.

**Still open.** A reproducible all-reduce, a dispatch and a long message need their rank's own work between two steps.

**Not built.** The agent could spare a rank that has begun its call. But one that never gives up the lock would then hang the others, so some timeout must stay, and the arrival timeout is the program's own.
Only moving that work out of Python would mend it.

**Test.** `test_a_rank_that_has_started_its_call_is_not_late_while_it_holds_pythons_lock`, of which one case is expected to fail.
