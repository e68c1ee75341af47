# An attribute that a hook first gave a trainer was not put back

A tester, which is a model, found it. A hook counted from a default on the class, and a spare began at 0.

**Cause.** Only the attributes that existed before the loop were followed.

**Fix.** Those that the hook assigns are followed too.

**Test.** The case `CountsFromItsClass` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
