# After a load, a method that the loop had added as a hook read a copy of its object

**Found by** a tester, which is a model.

**Cause.** The object was not given, so it was pickled with the hook.

**Open.** Filling the object again in place [was tried and undone](load-fills-programs-object-with-copies.md). It is fixed only for a trainer, of which the attributes that the hook names count. A spare finds its own by its class, or else by its first values.

**Limits.** A spare still gets a copy of one of two objects that began alike.

**Cost.** Three more searches of all objects as the loop begins.

**Test.** `test_a_later_hook_stays_bound_to_its_plain_object`, which is expected to fail, and the case `in_the_trainer_of_a_later_hook` in `tests/torch_backend/test_unnamed.py`.
