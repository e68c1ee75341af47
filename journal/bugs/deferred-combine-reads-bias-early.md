# A deferred combine added its bias too early

Found by a tester, a model that had written none of the code. A bias that was computed while the tokens travelled was missed.

**Cause.** The bias was added when the call settled. DeepEP adds it at the wait.

**Fix.** The wait's hook adds it, after any call that still writes it.

**Test.** `test_an_argument_is_honoured_or_refused[a_deferred_combine_reads_its_bias_at_the_wait]` in `tests/torch_backend/test_deep_ep.py`.
