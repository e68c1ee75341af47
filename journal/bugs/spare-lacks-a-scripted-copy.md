# A spare lacks a copy of the model that a step has scripted at once

Found on the testbed by a tester, a model that had written none of the code. One step made `target = torch.jit.script(deepcopy(model))`, and later steps trained against it. After one lost host the job's losses differed, with no error.

**Cause.** A copy gets [its guard](guard-of-a-copy-is-exported-with-it.md) only after the step that made it. The scripted module never has one.

**Open.** No fix has been tried.

**Test.** `test_a_later_step_may_not_run_a_copy_of_the_model_that_was_scripted_at_once` in `tests/torch_backend/test_open_bugs.py` is expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `scripted_copy` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
