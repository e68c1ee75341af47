# An unnamed module that started empty was never refused

A tester, which is a model, found it. Its running mean began as None, and was lost with its host.

**Cause.** Only attributes that had numbers at first were compared.

**Fix.** Filling a persistent buffer is refused. Any other attribute may be filled once, as a cache, and is then compared too.

**Test.** `test_an_unnamed_module_that_starts_empty_may_only_fill_a_cache`, in `tests/torch_backend/`.
