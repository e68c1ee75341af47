# The variables of an `autograd.Function` were not put back

A tester, which is a model, found it. A running scale on such a class was lost on a spare.

**Cause.** The caller names `apply`, so `forward` was not followed.

**Fix.** Its `forward`, `backward` and `setup_context` are followed.

**Test.** The case `HasAFunction` of `test_survivors_and_spares_agree_with_the_plain_trainer`, in `tests/torch_backend/test_reached.py`.
