# A module read a frozen copy of an object from before the loop

**Open.** The change that this describes [was undone](filling-in-place-broke-ordinary-loops.md).

**Found by** a tester, which is a model, on real processes. The loop gave it to the module in step 2, and went on changing it. After one kill the weights were wrong, with no error.

**Cause.** A load gave the module a copy.

**The try.** It is [filled in place](loops-list-comes-back-as-copy.md) if a `forward` or a hook reads an attribute of that name.

**Cost.** It is then put back as if the module had held it from the start, so the loop must repeat a failed try's change to it.

**Test.** `test_an_older_object_that_a_module_reads_keeps_its_other_name` in `tests/torch_backend/test_ordinary_loops.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `older_object` in `tests/torch_backend/job/habits.py` gives the same bits.
