# A parent's reform said that a step counts, which its subgroup's reform had dropped

A tester, which was a model that had written none of the code, found it. 0.3.0 has it too.

**How it showed.** One rank of four was cut off as the step committed. The other three reformed the subgroup and were told no. All then
reformed the parent, which told the fourth yes.

**Cause.** Every reform worked a subgroup's last step out afresh, from those who had come to it. So the reverse happened too, and so did
a split between two parents, or two reforms of one parent: 13 of 40 random stories had two verdicts.

**Fix.** A generation's end is decided once, by compare-and-swap on its own group's record (`control/groups/membership/subgroup_steps.py`). A parent's
reform reads it there, or writes it there before it answers. The subgroup's own reform and resumption then keep to it.

**The same mistake elsewhere.** A route's resumption could count a message, from which one end returned, and the group's reform then told
the other end no. A rank that has left a resumption now has the reform read the route's record. And a subgroup whose record had been
dropped from the store could be settled again, so it now leaves a trace, and such a late reform fails.

**Not chosen.** Ranks could bring the verdicts that they were told. But the next reform may have none of those ranks.

**Cost.** A read and a write of the store for each subgroup in doubt, in a parent's reform only.

**Test.** `tests/client/simulation/test_one_verdict.py`. All ten cases fail without the fix.
