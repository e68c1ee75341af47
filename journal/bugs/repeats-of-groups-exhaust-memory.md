# `plan` and `verify` wrote out every repeat of every group

Found by a tester, a model that had written none of the code, by reading. With a message cost, a file of a few kilobytes could become 100 million sends for each of its groups.

**Cause.** The limit on sends was checked for each group, and is far more than most machines can hold.

**Fix.** Repeats may add 2 million sends to all groups that run at once, and are counted first. `plan` runs groups with more one after another, and those need no check together.

**Cost.** Such a plan takes the sum of its groups' times.

**Test.** `test_millions_of_repeats_are_written_out_neither_to_plan_nor_to_verify`.
