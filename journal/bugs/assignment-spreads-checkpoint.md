# A smaller checkpoint was spread over its array

Found by a tester, a model that had written none of the code.

**How it showed.** By reading: `state[name] = value` broadcast and cast its value.

**Cause.** It was numpy's own assignment.

**Fix.** In `restore`, only a scalar is spread, and an integer part refuses values that it cannot hold. My first fix held everywhere, and a tester found that it broke `state[name] = row` in `apply`.

**Test.** `test_a_checkpoint_that_does_not_fit_its_part_is_refused` in `tests/client/test_state.py`.
