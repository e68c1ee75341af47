# A call that one host had begun kept its old schedule

Found by a tester, a model that had written none of the code. After recabling by the book, a message failed in 24 s if its receive had been posted before, or an earlier receive from any rank had left its route listening.

**Cause.** Only a group with no call open changed versions without a commit. And a group that some host had yet to make kept the direct schedule that its root had inherited, however long ago.

**Fix.** The root closes the table whenever some host has not called. No host votes on a closed table, and no witness counts that step's votes any more, so only the root can commit it.
Once all have answered, the root voids the votes, and the hosts begin again on the new version. A group inherits afresh once all its hosts have made it.

**Not chosen.** Letting every voter begin again. Its ranks have been told that they hold the result, so a resumption could count a step that ran on two versions, or sums that were being made anew.
A host that only sends is safe, since none of its receivers is whole before it has begun again.

**Still open.** With counts or tokens, a host can receive its whole result while another has not called. That call keeps its version.
It was given up. With such hosts made to begin again, the simulation finds a step on two versions: that is the planted bug `let_receivers_begin_again`. A sound fix must first take the result back from ranks that
may be frozen, which would be a new round in the commit.

**Cost.** What was sent ahead, at most 16 MiB for each host, is sent again. That one step takes no shortcut, and may wait a round trip for the table. No message has changed.

**Tests.** In `tests/simulation/test_idle_versions.py`, from `test_a_call_that_waits_for_a_late_rank_moves_to_the_new_version` on. The last is expected to fail.
