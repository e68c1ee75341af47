# After a drain, groups' shares added up to more than a link

Found by a tester, a model that had written none of the code. They came to 1.17 times the rate, and in random cases to twice.

**Cause.** Only the groups that had crossed the link were replanned. The others kept shares that left no room for them. The whole flow got a second look only after new groups came.

**Fix.** It gets one after any flow that was laid beside others. A group keeps its version there only if none of its shares is over 5% too large.

**Cost.** One more flow after each repair, at the lowest priority, and more groups change version in it.

**Test.** `test_shares_fit_the_links_after_a_drain_and_after_its_end`.
