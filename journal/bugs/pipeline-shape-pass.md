# New pipeline stages erased what a `Job` had just put back

A tester, which was a model that had written none of the code, found it. Accumulated FSDP gradients were lost after a failure, and BatchNorm counted a batch too many.

**Cause.** A new schedule finds its shapes by a real pass, and then clears FSDP's gradients.

**Fix.** `client/torch/pipelines.py` undoes that pass if the undisturbed run would not have made it. A schedule that is made again for no failure, and whose pass changes the state, is refused.

**Not built.** Undoing every such pass would differ from the loop with no `Job`, in step 0 and at each turn to evaluation.

**Test.** `test_pipelines_and_fsdps_options_outlive_failed_steps_and_a_rank` in `tests/torch_backend/test_outliving.py`.
