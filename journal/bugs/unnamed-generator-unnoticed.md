# An unnamed module's generator or mode changed unnoticed

A tester, which is a model, found it. The weights were wrong after a lost host.

**Cause.** Only its numbers and tensors were compared.

**Fix.** Both are [put back](unnamed-cache-refused.md). Where a spare could not tell which module is meant, a change to either is refused.

**Test.** `test_twins_that_a_spare_could_not_tell_apart_must_not_change`, in `tests/torch_backend/`.
