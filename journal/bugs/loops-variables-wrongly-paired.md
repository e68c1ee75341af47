# Following the variables beside a hook's number gave wrong weights

**Found by** a tester, which is a model, on real processes. After one kill, a spare lacked an `epoch` that was set beside a progress bar, and a survivor's list or buffer that was set beside it became a copy.

**Cause.** Plain variables that were assigned together were [loaded together or not at all](spare-trains-on-old-data-set.md). The code does not show whether they depend on each other.

**Fix.** That is undone for plain variables. A trainer's attributes are still paired.

**Cost.** If a hook names one of two such variables, only that one is put back again.

**Test.** `test_a_spare_gets_a_number_that_the_loop_sets_beside_its_own_lock` and `test_a_list_that_is_set_beside_a_logged_number_keeps_its_other_name` in `tests/torch_backend/test_bystanders.py`.
