# A `Job` refused an unnamed module's temperature or growing cache

A tester, which is a model, found it. 0.5.0 ran both programs exactly.

**Cause.** Every change to an unnamed module was refused, since a spare had no name for that module.

**Fix.** Such a module is named by its class, and by a digest of its first values if there are several. Its plain attributes and non-persistent buffers are put back.

**Not built.** Allowing a value that is written before it is read. A cache is read first.

**Tests.** `test_an_unnamed_module_may_be_given_a_value_for_one_step`, and the case `in_an_unnamed_modules_cache` in `tests/torch_backend/test_unnamed.py`.
