# Under plain DDP, an error had no `ranks`

A tester, which was a model that had written none of the code, found it. The manual's `shrink_group(list(error.ranks))` crashed every survivor.

**Cause.** PyTorch's C++ turns a future's error into a bare `RuntimeError` that quotes it.

**Fix.** The backward pass and a future's `wait` and `value` raise the quoted error again (`client/torch/interop/through_cpp.py`).

**Not built.** Waiting for each future in the autograd engine's last callback would also wait for calls that a program means to leave open.

**Test.** `test_after_a_loss[ddp_shrinks_by_two]` in `tests/torch_backend/test_losing.py`.
