# After a load, a method that the loop had added as a hook read a copy of its object

**Found by** a tester, which is a model.

**Cause.** The object was not given, so it was pickled with the hook.

**Fix.** It is [filled again in place](layer-parted-from-alias.md). A spare finds its own by its class, or else by its first values. Of a trainer, only the attributes that the hook names count.

**Limits.** A spare still gets a copy of one of two objects that began alike.

**Cost.** Three more searches of all objects as the loop begins.

**Test.** The cases `in_the_object_of_a_later_hook` and `in_the_trainer_of_a_later_hook` in `tests/torch_backend/test_unnamed.py`.
