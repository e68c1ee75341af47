# Naming the usual checkpoint wrapper gave Adam an extra step

A tester, which was a model that had written none of the code, found it. The weights differed from the plain loop's, with no fault.

**Cause.** `get_state_dict` steps an optimizer that has no state, and the `Job` calls it before step 0.

**Fix.** While it saves or loads, the `Job` gives each parameter without moments an empty dict of them.

**Not built.** Only suppressing the step would make `set_state_dict` raise for each parameter that has had no gradient.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[NamesOnlyClosures]` in `tests/torch_backend/test_saving.py`.
