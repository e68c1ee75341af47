# An unnamed module that started empty was never refused

A tester, which is a model, found it. Its running mean began as None, and was lost with its host.

**Cause.** Only attributes that had numbers at first were compared.

**Fix.** Filling a persistent buffer is refused. Any other attribute may be filled once, as a cache, and is then compared too. Most are [now put back](unnamed-cache-refused.md) instead.

**Test.** `test_an_unnamed_module_may_not_fill_a_buffer_that_starts_empty`, in `tests/torch_backend/`.
