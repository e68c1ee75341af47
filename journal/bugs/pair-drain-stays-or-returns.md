# A pair's drain closed an opened cable again, or outlasted its undo

Found by a tester, a model that had written none of the code. Both were regressions of [the fix before](pair-undo-wrong-cables.md).

**Cause.** An opened cable that a new topology left in doubt was closed again, which cut its job off. And a pair that 0.3.0 had stored as its links no longer looked whole once it had one more cable.

**Fix.** That topology is refused. A pair whose links are all stored takes its new ones too, as a switch does.

**Cost.** 0.3.0's drain of the only cable between two nodes, by its index, now also covers cables that are added there.

**Test.** `test_an_earlier_releases_drain_of_a_pair_ends_with_its_undo_after_a_new_cable` and the next two, in `tests/control/test_operator.py`.
