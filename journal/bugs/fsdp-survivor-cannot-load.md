# A survivor under FSDP could not load its own state

A tester, which is a model, found it. After step 0 had been repeated, a step that ended with an evaluation saved whole weights, and the next load raised.

**Cause.** FSDP adds its `state_dict` hooks once, in its first pass. The return to step 0 took them away.

**Fix.** They are added before the first image.

**Test.** `test_fsdp_still_saves_shards_after_a_return_to_step_0`, in `tests/torch_backend/`.
