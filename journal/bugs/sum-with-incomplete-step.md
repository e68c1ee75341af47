# `committed_step + 1` could be compared though the step's result was missing

The model that made comparisons raise listed it, and a tester, also a model, asked about them.

**Cause.** A sum or a difference was a plain number, so `receipt.step < committed_step + 1` said that the step counted.

**Fix.** Comparing those raises too, and so does testing one for truth. `int()` and `range()` still take the number: Python asks no subclass of `int` there.

**Test.** `test_a_step_is_not_said_to_be_committed_while_its_result_is_missing` in `tests/client/simulation/test_buffers.py`.

**Since 0.7** that class is gone: [reading `committed_step` raises](../buffer-owners.md).
