# A hook that never runs can make a `Job` refuse another

Found by a model, when a new test's helper made an older test fail. A hook that only tells an installed package's object something was refused, as if it depended on the answer.

**Cause.** The `Job` reads every living function of the program that could add a hook, in any module. `Unkept` keeps the names that those read in one set, so a hook that reads some other `table` makes every `table` count as read.

**Not fixed.** No fix has been tried. Renaming either variable avoids it.

**For tests.** All files of tests are imported together. So a function that adds a hook must not read a name under which another test's hook tells an object something, such as `table`, `logger` or `ledger`.

**Test.** `test_so_it_may_though_an_unused_hook_reads_a_variable_of_that_name` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `hook_that_only_logs` in `tests/torch_backend/job/habits.py` gives the same bits.
