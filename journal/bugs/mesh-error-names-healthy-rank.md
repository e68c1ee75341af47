# A distant rank's error named a healthy rank

A tester, which was a model that had written none of the code, found it. The lost rank's neighbours had destroyed their groups before shrinking.

**Cause.** Leaving passed on the loss in words alone, and the backend dropped any rank outside the group from an error's fields.

**Fix.** The fields use the whole launch's ranks. A destroyed or aborted group passes on the loss, as does one that fails since an earlier call on its tensor did.

**Test.** `test_after_a_loss[ending_a_group_passes_on_the_loss]` in `tests/torch_backend/test_losing.py`.
