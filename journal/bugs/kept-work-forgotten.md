# A `Work`, a loader or a route that a module kept vanished after a lost host

A tester, which is a model, found it. An update was skipped with no error, an old loader came back, and a missing route raised `AttributeError`.

**Cause.** All three were taken for things that the program makes again.

**Fix.** A `Work` comes back as a finished one, since its step has committed. A loader is pickled. A route belongs to its group's generation, so using one that the state has kept from an earlier step is refused, with or without a failure.

**Not built.** Refusing a route as it is saved would refuse layers that only keep it from their dispatch to their combine.

**Test.** `test_a_call_that_a_module_keeps_is_put_back_finished`, in `tests/torch_backend/`.
