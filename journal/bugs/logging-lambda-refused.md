# A lambda that only logs was refused as a hook

**Found by** a tester, which is a model, on real processes. With no fault, `lambda *_: console.log(...)` raised `InputError`.

**Cause.** A lambda returns what its call does, which counted as reading the object.

**Fix.** It counts only if the call really returns something other than `None`.

**Test.** `test_a_lambda_may_tell_a_packages_object_what_it_does_not_answer` in `tests/torch_backend/test_bystanders.py`.
