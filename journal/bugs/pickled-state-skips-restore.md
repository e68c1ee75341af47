# A new launch that ran an unpickled State never called `restore`

**Fixed. Grade 1, with no fault, and new since 0.5.0.** Found by a tester (a model). A program pickled its `State` after a warm-up, and a later launch loaded it for the main run.
That began at the pickle's step 5, and not at the checkpoint of step 20.

**Cause.** The pickle kept the parts' numbers, which say that an earlier run of this process made them. A checkpoint never replaces such a state.

**Fix.** A `State` names the process that last ran it. A run in any other drops the numbers, and keeps the arrays and the step.

**Failed try.** At first unpickling dropped them. A second tester (a model) passed a `State` through a pool's worker and back, and the next run replaced its change with a checkpoint.

**Test.** `test_only_the_process_that_ran_a_state_holds_it_through_a_pickle`.
