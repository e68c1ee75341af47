# A hook is lost if its flag is in a `defaultdict` or is removed from a set

**Found by** a tester, which is a model, by comparing a `Job` with a plain run.

**Cause.** Only added entries of exact types are flags.

**Fix.** No further kind of flag is looked for. `client/torch/repeats.py` notes the hooks, layers, parameters and parameter groups that each try gains. A repeat that does not gain them raises, before its commit if the try had failed before that. So it does not matter how the flag is kept.

**A failed try.** Hooks were first matched by name alone, so a lambda for one pass hid the loss of another. Their lines now count too.

**Not built.** Refusing as the hook is first added. Nothing shows then whether a flag or the step's number has decided.

**Limits.** A try that fails after setting such a flag, and before adding its hook, shows nothing: `test_a_failure_between_a_hidden_flag_and_its_hook_loses_no_hook` is expected to fail.

**A failed try at that.** A failure cleared each true variable of a closure that the functions in its traceback had assigned. In one process that test passed. But such a flag may as well guard a change that no load undoes, and a scale that is halved once was halved twice, with no error.

**Cost.** Such a program ends at that failure, even if its hook only logs. Each step walks the model's layers once more.

**Test.** `test_a_step_that_does_not_add_a_part_again_is_refused` in `tests/torch_backend/test_repeats.py`. Two expected failures still ask for the flag to be cleared.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `flags_in_containers` in `tests/torch_backend/job/habits.py` gives the same bits.
