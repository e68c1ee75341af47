# A model that was pruned in the loop could not outlive a host

A tester, which was a model that had written none of the code, found it. The spare raised as it loaded.

**Cause.** Its `state_dict` had new keys.

**Fix.** [The module's contents](module-attributes-not-put-back.md), with the new parameter and hook, are put back before that is loaded.

**Test.** `test_survivors_and_spares_end_as_the_plain_loop_does[Prunes]` in `tests/torch_backend/test_saving.py`.
