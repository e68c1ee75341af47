# After a drain, groups' shares added up to more than a link

Found by a tester, a model that had written none of the code. They came to 1.17 times the rate, and in random cases to twice.

**Cause.** Only the groups that had crossed the link were replanned. The others kept shares that left no room for them. The whole flow got a second look only after new groups came.

**Fix.** Once a job has settled, the leader sums its shares, and asks for a second look if they pass a link by 5%. A group keeps its version there only if none of its shares is over 5% too large.

**Failed try.** A second look after every repair. When one of two drains ended, groups went back to versions of different flows with no repair at all.

**Cost.** One more flow after such a change, at the lowest priority, and more groups change version in it.

**Test.** `test_shares_fit_the_links_after_a_drain_and_after_its_end`.
