# A scheduler that the loop made was not refused

A tester, which is a model, found it. After a lost host, replicas drifted apart until the end.

**Cause.** New schedulers were ignored, since a program may make one whenever the state is restored.

**Fix.** The loop watches schedulers being made. Only those of the last restored step may change.

**Test.** `test_a_scheduler_that_the_loop_makes_must_be_made_again_when_restored`, in `tests/torch_backend/`.
