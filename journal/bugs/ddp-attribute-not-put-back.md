# An attribute of the DDP model itself was not put back

A tester, which is a model, found it. A counter on the wrapper counted a repeated step twice.

**Cause.** Only a list of DDP's attributes was saved, and likewise a `GradScaler`'s.

**Fix.** All are saved except those that PyTorch's class sets for itself.

**Test.** `test_an_attribute_of_ddp_itself_is_put_back`, in `tests/torch_backend/`.
