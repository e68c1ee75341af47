# torchft's replicas never met if they were launched one by one

**Found by** a tester, which is a model, with no fault. Each quorum waited 30 s and failed. Gloo worked.

**Cause.** The ranks agreed on a name through PyTorch's store, but each took its job and its launch's id from its own environment. The controllers keep jobs and launches apart.

**Fix.** They agree on those too. If any differ, all go in rank 0's job, under a new id. A shrink keeps the old group's, and `_reconfigure` takes the job from the first handle.

**Cost.** One more request to the store on each rank, as a launch forms.

**Test.** `test_ranks_of_separate_launchers_form_a_group` in `tests/torch_backend/test_losing.py`.
