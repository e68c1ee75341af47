# After a load, a method that the loop had added as a hook read a copy of its object

**Found by** a tester, which is a model.

**Cause.** The object was not given, so it was pickled with the hook.

**Open.** Filling the object again in place [was tried and undone](load-fills-programs-object-with-copies.md). It is fixed only for a trainer, of which the attributes that the hook names count. A spare finds its own by its class, or else by its first values.

**Limits.** A spare still gets a copy of one of two objects that began alike. Telling them apart by the variables that lead to them was part of [a second try](filling-in-place-broke-ordinary-loops.md), which was undone too. Tried alone, it left `test_a_spare_binds_a_later_hook_to_the_right_twin` failing, since a plain object is copied even if it has a name.

**Cost.** Three more searches of all objects as the loop begins.

**Test.** `test_a_later_hook_stays_bound_to_its_plain_object`, which is expected to fail, and the case `in_the_trainer_of_a_later_hook` in `tests/torch_backend/test_unnamed.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `twins` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
