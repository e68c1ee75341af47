# Autograd misses a write by a list `all_to_all` or a coalesced all-reduce

A tester, a model, saw the first. Comparing every call with Gloo showed the second. If autograd had saved the output, the backward pass used the new values
with no error, where on Gloo it raises.

**Cause.** Gloo writes these outputs with `copy_`, which raises their version. The backend did so only for gathers and reduce-scatters.

**Fix.** It does for these two as well. The other calls leave the version alone, as on Gloo.

**Test.** `test_autograd_notices_a_write_into_a_saved_tensor_as_on_gloo` in `tests/torch_backend/test_queued.py`.
