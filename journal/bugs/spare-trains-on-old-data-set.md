# A spare trained on an earlier phase's data set

A tester, which is a model, found it. A trainer had a method as a logging hook. The spare got its `phase` but not its `dataset`, with no error. It came with [the search through hooks' variables](hooks-variables-not-put-back.md).

**Cause.** A load wrote the savable half of an object, and kept the other half as each process had it.

**Fix.** Of a trainer that a hook leads to, only the attributes that the hook names count. If it names one of a pair that the code assigns only together, both are loaded, or neither is.

**Limits.** The pair must be assigned in a method, a hook or the loop itself. The same rule for plain variables [was undone](loops-variables-wrongly-paired.md): see the expected failures `test_the_loops_own_variables_stay_in_step_though_a_hook_names_one` and `test_a_phase_that_a_hook_prints_stays_with_its_data`. A branch between the two assignments hides the pair.

**Another failed try.** A variable that a hook only prints was not followed. In one process, that kept a phase with its list of data. But a count of tokens that the loop adds to, and a hook prints, then kept a failed try's tokens. Today it is put back.

**Test.** The case `Phases` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `phase_and_its_data` in `tests/torch_backend/job/habits.py` gives the same bits.
