# After a load, a method that the loop had added as a hook read a copy of its object

**Found by** a tester, which is a model.

**Cause.** The object was not given, so it was pickled with the hook.

**Fix.** The object and all its members are [filled in place](loops-list-comes-back-as-copy.md). A spare tells two that began alike apart by the variables that lead to them. If a load takes the hook away, its object becomes as it was when the hook was added. Of a trainer, only the attributes that the hook names count.

**Cost.** Three more searches of all objects as the loop begins. What the object shares with the loop is put back too, as for a hook from before the loop.

**Tests.** `test_a_later_hook_stays_bound_to_its_plain_object`, `test_a_spare_binds_a_later_hook_to_the_right_twin` and the case `in_the_trainer_of_a_later_hook` in `tests/torch_backend/test_unnamed.py`.
