# A step that prunes for one pass was refused when it was repeated

**Found by** a tester, which is a model, on real processes. One kill ended the job with an `InputError`.

**Cause.** The check of a repeat counted the hooks that it had added and removed again, but not such parameters or layers.

**Fix.** Those are counted too, as PyTorch registers them.

**Limits.** They are counted by name, so one can hide the loss of its namesake in another module.

**Test.** `test_a_parameter_or_layer_for_one_pass_is_not_refused` in `tests/torch_backend/test_bystanders.py`.
