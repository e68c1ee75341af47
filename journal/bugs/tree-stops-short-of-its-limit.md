# A wide group's calls left the tree well below 256 KiB

A tester, which is a model, found it. On 65 hosts an all-gather of 133,185 bytes waited for a plan. Its result was right.

**Cause.** The limit was compared with the size that is planned for, whose blocks are rounded up to a power of two.

**Fix.** The limit is rounded up in the same way. That of an all-to-all, which the manual does not state, stays as it was.

**Cost.** Some calls of up to 512 KiB start on the tree too. They get their own plan once the tree has lost as long as that takes.

**Test.** `test_the_limit_on_a_trees_calls_holds_for_their_size_and_not_the_planned_one`.
