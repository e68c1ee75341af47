# With `torch.set_warn_always(True)`, calls printed a deprecation

Found by a tester, a model that had written none of the code. [Taking a call out of PyTorch's registry](clearing-waits-for-gloo.md) said each time that
`Work::synchronize` is deprecated. No release had it.

**Cause.** The backend uses up that warning, which does only if it comes once.

**Fix.** That setting is off while the backend calls `synchronize()`.

**Test.** `test_no_deprecation_is_shown_even_if_pytorch_always_warns` in `tests/torch_backend/test_registry.py`.
