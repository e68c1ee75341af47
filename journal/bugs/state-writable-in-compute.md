# A repeated step left its writes in the state

Found by a tester, a model that had written none of the code.

**How it showed.** Writes through a view, a tensor or `np.add.at` gave 21 after 20 steps.

**Cause.** Only numpy's flag guarded the state.

**Fix.** Each process copies the state before a step, and puts it back unless the step counts. That costs a copy in each step, and its memory. Protecting the pages was not tried: arrays share them with other data.

**Test.** `test_what_compute_writes_is_put_back_unless_its_step_counts` in `tests/client/simulation/test_custody.py`.
