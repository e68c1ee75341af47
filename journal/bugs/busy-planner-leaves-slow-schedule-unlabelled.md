# A busy planner gives a slower schedule with no label

**Found by.** A model tester.

**How it showed.** While other jobs' submits wait, a small all-gather gets a verified schedule that takes 1.34 times as long as on an idle controller. It is not called a fallback.

**Cause.** Under load a submit gets only the scalable method. Only a search that ran out of time is labelled, and the second look waits for calm.

**Fix.** None yet. Labelling every hasty schedule that is far from its bound was considered and not built. Every running group's first schedule is hasty, and a fallback is planned again in haste, so it would be labelled for good.

**Test.** `test_so_is_one_that_a_busy_planner_solves_by_its_quickest_method_alone`, which is expected to fail.
