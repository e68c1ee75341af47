# Two of five controllers answered with old data

**Found by.** A model tester.

**How it showed.** Two controllers of a generation with three voters were cut off. They listed a job that the others had removed, and gave 404 for a version that the others had acknowledged.

**Cause.** A read asked only etcd's quorum, which was two of three.

**Fix.** See [the design](../ended-generations.md).

**Test.** `test_it_neither_answers_nor_gains_a_majority_from_an_empty_disk`.
