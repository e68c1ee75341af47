# A call that one host has begun keeps its old schedule

Found by a tester, a model that had written none of the code. After recabling by the book, a message failed in 24 s if its receive had been posted before, or an earlier receive from any rank had left its route listening.

**Cause.** Only a group with no call open changes versions without a commit.

**Fix.** **Open.** No fix has been built. A host that has not voted could begin again, as it does for a recount. One that has voted cannot, so the root must first learn that none has.

**Test.** `test_a_call_that_waits_for_a_late_rank_moves_to_the_new_version`, which is expected to fail.
